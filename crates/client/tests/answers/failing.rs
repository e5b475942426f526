//! No request goes first to a validator that is known to be failing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidelog_client::{Client, Options};
use tidelog_core::Position;
use tokio::time::{sleep, timeout};

use crate::log::COMMITTEE;
use crate::validator::Script;

const LONG: Duration = Duration::from_secs(60);

/// A client whose home is down, whether that is up, and how many receipts it was asked for.
fn homeless() -> (Client, Arc<AtomicBool>, Arc<AtomicUsize>) {
    let (asked, is_up) = (Arc::<AtomicUsize>::default(), Arc::<AtomicBool>::default());
    let home = Script::Counting { asked: asked.clone(), is_up: is_up.clone() }.serve();
    let other = Script::Counting { asked: Arc::default(), is_up: Arc::new(true.into()) }.serve();
    let addresses = vec![home, other.clone(), other.clone(), other];
    (Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap(), is_up, asked)
}

#[tokio::test]
async fn a_home_that_has_failed_one_request_gets_no_other_until_it_answers_again() {
    let (client, is_up, asked) = homeless();
    for _ in 0..20 {
        client.separate().receipt(Position::default()).await.unwrap_err();
    }
    assert_eq!(asked.load(Relaxed), 1);

    is_up.store(true, Relaxed);
    let back = async {
        while asked.load(Relaxed) == 1 {
            client.receipt(Position::default()).await.unwrap_err();
        }
    };
    timeout(LONG, back).await.unwrap();
}

#[tokio::test]
async fn a_home_whose_stream_has_fallen_silent_does_not_get_even_the_first_request() {
    let (client, _, asked) = homeless();
    let (mut sender, _saves) = client.pipeline();
    sender.send(vec!["x".into()]).await.unwrap();
    let moved_on = async {
        while client.traffic()[1..].iter().all(|it| it.received_bytes == 0) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(LONG, moved_on).await.unwrap();
    // By then home has been silent for longer than any validator may be.
    sleep(Duration::from_millis(1500)).await;
    client.receipt(Position::default()).await.unwrap_err();
    assert_eq!(asked.load(Relaxed), 0);
}
