//! Where a source says that the log reaches a time (rule X16).

use std::sync::Arc;

use ed25519_dalek::Signer as _;
use tidelog_api::{BarrierProof, FoundTime};
use tidelog_client::{Client, Error, Options, Reached, Select};
use tidelog_core::*;

use crate::assert_false;
use crate::log::{COMMITTEE, key};
use crate::validator::Script;

fn minute(number: u32) -> Minute {
    number.try_into().unwrap()
}

/// Each block after the first has three ticks, and the minute of ten times its number.
struct Log {
    committee: Arc<Committee>,
    blocks: Vec<FullBlock>,
}

impl Log {
    fn new() -> Self {
        let mut membership = COMMITTEE.membership().clone();
        membership.rules.protocol = Protocol::TIMED;
        let committee = Arc::new(Committee::new(membership).unwrap());
        let mut blocks = vec![FullBlock::genesis(committee.thresholds())];
        for number in 1..=3 {
            let head = blocks.last().unwrap();
            let ticks =
                head.tips[..3].iter().map(|tip| Header::tick(tip, minute(10 * number), [0; 16]));
            let (counting, tips) = (Counting::of(&*committee), head.tips.clone());
            blocks.push(head.child(
                &counting,
                Digest::ZERO,
                None,
                ticks.collect(),
                tips,
                Default::default(),
            ));
        }
        Self { committee, blocks }
    }

    fn proof(&self, parent: usize, block: usize) -> TimeProof {
        let (parent, block) = (self.blocks[parent].block, self.blocks[block].block);
        let sign =
            |id| Signature(key(id).sign(&self.committee.message(&block.statement())).to_bytes());
        let acks =
            [1, 2].map(|id| Ack { signer: ValidatorId(id.into()), signature: sign(id), epoch: 0 });
        TimeProof { parent, block, acks: acks.into() }
    }

    async fn find_minute_15(&self, answer: impl Into<FoundTime>) -> Result<Reached, Error> {
        let addresses = vec![Script::Time(Box::new(answer.into())).serve(); 4];
        let options = Options { failover: false, ..Options::default() };
        Client::new(self.committee.clone(), addresses, options).unwrap().find_time(minute(15)).await
    }
}

#[tokio::test]
async fn a_follower_with_a_period_fails_once_every_source_has_lied() {
    let addresses = vec![Script::Time(Box::default()).serve(); 4];
    let client = Client::new(Log::new().committee, addresses, Options::default()).unwrap();
    let select = Select { since: Some(minute(15)), follow: true, ..Select::default() };
    let (mut reader, hang) = (client.entries(select), std::time::Duration::from_secs(60));
    assert_false(tokio::time::timeout(hang, reader.next()).await.unwrap().unwrap(), "missing");
}

#[tokio::test]
async fn a_follower_with_a_period_waits_for_the_only_validator_that_admits_it() {
    let log = Log::new();
    let refusing = |code, times: i32| {
        Script::LateTime(code, times.into(), Box::new(log.proof(1, 2).into())).serve()
    };
    let mut addresses = vec![refusing(tonic::Code::Unauthenticated, i32::MAX); 4];
    addresses[2] = refusing(tonic::Code::Unavailable, 3);
    let client = Client::new(log.committee.clone(), addresses, Options::default()).unwrap();
    let (from, until) = (Slot(3), Some(minute(15)));
    let mut reader = client.entries(Select { from, until, follow: true, ..Select::default() });
    assert_eq!(reader.next().await.unwrap().unwrap().retrieved, from);
}

#[tokio::test]
async fn a_source_cannot_move_the_start_of_a_period_or_deny_that_it_has_come() {
    let log = Log::new();
    assert_eq!(log.find_minute_15(log.proof(1, 2)).await.unwrap(), Reached::At(Slot(3)));

    assert_false(log.find_minute_15(log.proof(0, 1)).await, "another position");
    assert_false(log.find_minute_15(log.proof(2, 3)).await, "another position");
    assert_false(log.find_minute_15(log.proof(1, 3)).await, "chain");
    let mut dated_ahead = log.proof(0, 1);
    dated_ahead.block.minute = Some(minute(15));
    assert_false(log.find_minute_15(dated_ahead).await, "ack");
    assert_false(log.find_minute_15(FoundTime::default()).await, "missing");

    let old = log.blocks[1].prove(Slot(0), log.proof(0, 1).acks).unwrap();
    let barrier =
        Some(BarrierProof { order: Some((&old).into()), count: 1, ..BarrierProof::default() });
    assert_false(
        log.find_minute_15(FoundTime { barrier, ..FoundTime::default() }).await,
        "old log",
    );
}
