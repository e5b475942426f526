//! Rule K1 on the real threads, which the simulator replaces with a loop of its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_core::{BatchId, ValidatorId};
use tidelog_node::Hooks;
use tidelog_protocol::wire::{DispersalMessage, Message};
use tidelog_protocol::{Input, Ordering, Step, Summary};
use tokio::sync::RwLock;

use crate::cluster::{Cluster, eventually};
use crate::slow_disk::{Access, before_each};

const VOTER: ValidatorId = ValidatorId(2);

#[tokio::test]
async fn a_vote_does_not_leave_before_its_sync_has_returned() {
    let (gate, votes) = (Arc::<RwLock<()>>::default(), Arc::<Mutex<BTreeSet<_>>>::default());
    let mut cluster = Cluster::start();
    [0, 2, 3].into_iter().for_each(|id| cluster.stop(id));
    cluster.run_with(0, listening(votes.clone()));
    cluster.run_with(2, gated(gate.clone()));
    let client = cluster.pinned(0);
    client.submit("needs all three votes".into()).await.unwrap();
    let before = votes.lock().clone();
    assert!(!before.is_empty());

    let held = gate.write().await;
    let mut payment = Box::pin(client.submit("pay alice 10".into()));
    let stuck = async || client.status(VOTER).await.ok().filter(|it| it.stalled_ms > 2000);
    tokio::select! {
        _ = &mut payment => panic!("it was saved without a durable quorum"),
        _ = eventually(stuck) => assert_eq!(*votes.lock(), before),
    }

    drop(held);
    payment.await.unwrap();
    assert!(votes.lock().len() > before.len());
}

fn listening(votes: Arc<Mutex<BTreeSet<BatchId>>>) -> Hooks {
    Hooks {
        ordering: Some(Box::new(move |orderer, _| Box::new(Listener(orderer, votes.clone())))),
        ..Hooks::default()
    }
}

/// Syncs of chunks wait while the gate is held. Holding all syncs would stop the validator at some earlier
/// commit, before it has a vote to let out.
fn gated(gate: Arc<RwLock<()>>) -> Hooks {
    before_each(move |access, path| {
        if access == Access::Sync && path.starts_with("chunks/") {
            drop(futures::executor::block_on(gate.read()));
        }
    })
}

/// Notes the batches that [`VOTER`] has voted for.
struct Listener(Box<dyn Ordering>, Arc<Mutex<BTreeSet<BatchId>>>);

impl Ordering for Listener {
    fn handle(&mut self, now: Duration, input: Input) {
        if let Input::Message {
            from: VOTER,
            message: Message::Dispersal(DispersalMessage::Vote(id, ..)),
        } = &input
        {
            self.1.lock().insert(*id);
        }
        self.0.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        self.0.poll(now)
    }

    fn deadline(&self) -> Duration {
        self.0.deadline()
    }

    fn summary(&self) -> Summary {
        self.0.summary()
    }
}
