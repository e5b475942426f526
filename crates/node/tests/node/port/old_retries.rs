//! Retries of transactions in old blocks, whose acks a validator has to ask of its peers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::{Position, Slot};
use tidelog_node::Hooks;
use tidelog_protocol::{Input, Ordering, Setup, Step, Summary};

use crate::cluster::{Cluster, eventually, payments, positions, save};

/// The port asks about 20 old blocks a second, which is half of what a peer answers.
const TURN: Duration = Duration::from_millis(50);
/// Acks on the newest blocks take no turn. This is more than those.
const RECENT_BLOCKS: usize = 20;
/// A request that is not answered is repeated every second.
const SILENCE: Duration = Duration::from_secs(3);

/// When the port asked its orderer for acks, and on which slot.
type Asked = Arc<Mutex<Vec<(Instant, Slot)>>>;

/// An orderer that notes those requests, and may leave them unanswered.
struct Watched {
    honest: Box<dyn Ordering>,
    asked: Asked,
    answers: bool,
}

impl Ordering for Watched {
    fn handle(&mut self, now: Duration, input: Input) {
        if let Input::Prove { slot, .. } = input {
            self.asked.lock().push((Instant::now(), slot));
            if !self.answers {
                return;
            }
        }
        self.honest.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        self.honest.poll(now)
    }

    fn deadline(&self) -> Duration {
        self.honest.deadline()
    }

    fn summary(&self) -> Summary {
        self.honest.summary()
    }
}

/// Saves each transaction in a block of its own, and restarts validator 0, which so forgets the acks.
async fn save_and_forget(transactions: &[Bytes], answers: bool) -> (Cluster, Vec<Position>, Asked) {
    let mut cluster = Cluster::start();
    let (client, mut saved, asked) = (cluster.pinned(0), Vec::new(), Asked::default());
    for transaction in transactions {
        saved.push(client.submit(transaction.clone()).await.unwrap().position);
    }
    cluster.stop(0);
    let noted = asked.clone();
    let watch = move |honest, _: &Setup| -> Box<dyn Ordering> {
        Box::new(Watched { honest, asked: noted.clone(), answers })
    };
    cluster.run_with(0, Hooks { ordering: Some(Box::new(watch)), ..Hooks::default() });
    cluster.wait_until_ready().await;
    (cluster, saved, asked)
}

#[tokio::test]
async fn retries_from_more_blocks_than_the_orderer_tracks_take_turns_and_all_get_receipts() {
    let transactions = payments(0..300);
    let (cluster, saved, asked) = save_and_forget(&transactions, true).await;
    let began = Instant::now();
    assert_eq!(positions(&save(&cluster.pinned(0), &transactions).await), saved);

    let (asked, recent) = (asked.lock(), saved[saved.len() - RECENT_BLOCKS].slot);
    for (turns, (when, _)) in (0..).zip(asked.iter().filter(|(_, slot)| *slot < recent)) {
        assert!(*when - began + TURN >= TURN * turns, "{turns} requests in {:?}", *when - began);
    }
}

#[tokio::test]
async fn nothing_more_is_asked_for_a_client_that_has_gone() {
    let transactions = payments(0..RECENT_BLOCKS);
    let (cluster, _, asked) = save_and_forget(&transactions, false).await;
    let client = cluster.pinned(0);
    let is_repeating = async || (asked.lock().len() > transactions.len()).then_some(());
    tokio::select! {
        _ = save(&client, &transactions) => panic!("they were saved without acks"),
        () = eventually(is_repeating) => {}
    }
    drop(client);
    eventually(async || asked.lock().last().copied().filter(|(at, _)| at.elapsed() > SILENCE))
        .await;
}
