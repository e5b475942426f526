//! A call to stamp waits for payments, so that they need one sync and not two.

use std::sync::Arc;

use futures::poll;
use tempfile::TempDir;
use tidelog_core::Digest;
use tidelog_gateway::outbox::Outbox;
use tidelog_gateway::outbox::folder::Folder;

use crate::fixture::{LIMITS, validity};

async fn accept(outbox: &Folder, key: &str) {
    let draft = outbox.identity().draft(&key.parse().unwrap(), &[], b"data").unwrap();
    outbox.accept(Arc::new([draft])).await.unwrap();
}

// The paused clock sends no tick, which would end the wait.
#[tokio::test(start_paused = true)]
async fn payments_are_stamped_as_they_are_accepted_unless_the_courier_has_gone() {
    let (_hold, held) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || held.recv());
    let folder = TempDir::new().unwrap();
    let outbox = Folder::open(folder.path(), true, Digest::ZERO, LIMITS).await.unwrap();
    tokio::task::yield_now().await;
    outbox.unsettled().await.unwrap();

    let mut stamp = outbox.stamp(validity(1));
    assert!(poll!(&mut stamp).is_pending());
    accept(&outbox, "a").await;
    assert_eq!(outbox.unsettled().await.unwrap(), stamp.await.unwrap());
    assert_eq!(outbox.unsettled().await.unwrap().len(), 1);

    assert!(poll!(outbox.stamp(validity(2))).is_pending());
    accept(&outbox, "b").await;
    assert_eq!(outbox.stamp(validity(3)).await.unwrap()[0].validity(), validity(3));
}
