//! A disk that takes a validator's votes, and not its whole log.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidelog_api::State;
use tidelog_core::ValidatorId;

use crate::cluster::{Cluster, eventually, payments, save};
use crate::slow_disk::{Access, unless_refused};

#[tokio::test]
async fn status_names_the_file_while_the_whole_log_cannot_be_written() {
    let mut cluster = Cluster::start();
    cluster.stop(0);
    let is_failing = Arc::new(AtomicBool::new(false));
    let fails = is_failing.clone();
    let hooks = unless_refused(move |access, path| {
        let is_hit = access == Access::Sync && path.starts_with("log/") && fails.load(SeqCst);
        if is_hit { Err(io::Error::other("worn out")) } else { Ok(()) }
    });
    cluster.run_with(0, hooks);
    cluster.wait_until_ready().await;
    let client = cluster.pinned(0);
    let status = async || client.status(ValidatorId(0)).await.ok();

    is_failing.store(true, SeqCst);
    let slot = save(&cluster.pinned(1), &payments(0..1)).await[0].position.slot;
    let says_so = |detail: &str| detail.contains("its download waits for the disk: cannot ");
    let stuck = eventually(async || status().await.filter(|it| says_so(&it.detail))).await;
    assert!(stuck.detail.contains(" log/") && stuck.detail.contains("worn out"), "{stuck:?}");
    assert_eq!(stuck.state(), State::Voting);

    is_failing.store(false, SeqCst);
    eventually(async || status().await.filter(|it| it.retrieved > slot.0 && !says_so(&it.detail)))
        .await;
}
