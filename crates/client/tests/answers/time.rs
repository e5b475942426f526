//! Where a source says that the log reaches a time (rule T8).

use std::sync::Arc;

use ed25519_dalek::Signer as _;
use tidelog_api::{BarrierProof, FoundTime};
use tidelog_client::{Client, Error, Options, Reached, Select};
use tidelog_core::*;

use crate::assert_false;
use crate::log::{COMMITTEE, key};
use crate::validator::Script;

fn at(millis: u64) -> Timestamp {
    millis.try_into().unwrap()
}

/// The time of each block is ten times its number. All but the third have three slots.
struct Log {
    committee: Arc<Committee>,
    blocks: Vec<FullBlock>,
}

impl Log {
    fn new() -> Self {
        let mut membership = COMMITTEE.membership().clone();
        membership.rules.protocol = Protocol::CURRENT;
        let committee = Arc::new(Committee::new(membership).unwrap());
        let mut blocks = vec![FullBlock::genesis(committee.thresholds())];
        for (number, slots) in [(1, 3), (2, 3), (3, 0), (4, 3)] {
            let head = blocks.last().unwrap();
            let opening = |tip: &Tip| Header::opening(tip.lane, Generation(1));
            let headers = head.tips[..slots].iter().map(opening).collect();
            let (counting, tips) = (Counting::of(&*committee), head.tips.clone());
            let (cut, time) = (Digest::ZERO, Some(at(10 * number)));
            blocks.push(head.child(&counting, cut, time, headers, tips, Default::default()));
        }
        Self { committee, blocks }
    }

    fn proof(&self, parent: usize, block: usize) -> TimeProof {
        let is_child = parent + 1 == block;
        let (parent, block) = (self.blocks[parent].block, self.blocks[block].block);
        let parent_acks = if is_child { Vec::new() } else { self.acks(&parent) };
        TimeProof { parent, parent_acks, block, acks: self.acks(&block) }
    }

    fn acks(&self, block: &Block) -> Vec<Ack> {
        let sign =
            |id| Signature(key(id).sign(&self.committee.message(&block.statement())).to_bytes());
        let ack = |id: u8| Ack { signer: ValidatorId(id.into()), signature: sign(id), epoch: 0 };
        [1, 2].map(ack).into()
    }

    async fn find(&self, millis: u64, answer: impl Into<FoundTime>) -> Result<Reached, Error> {
        let addresses = vec![Script::Time(Box::new(answer.into())).serve(); 4];
        let options = Options { failover: false, ..Options::default() };
        Client::new(self.committee.clone(), addresses, options).unwrap().find_time(at(millis)).await
    }
}

#[tokio::test]
async fn nodes_of_an_earlier_release_are_named_as_such_and_not_called_liars() {
    let addresses = vec![Script::Time(Box::default()).serve(); 4];
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    let error = client.find_time(at(15)).await.unwrap_err().to_string();
    assert!(error.contains("a release before 0.4.0"), "{error}");
}

#[tokio::test]
async fn a_follower_with_a_period_fails_once_every_source_has_lied() {
    let addresses = vec![Script::Time(Box::default()).serve(); 4];
    let client = Client::new(Log::new().committee, addresses, Options::default()).unwrap();
    let select = Select { since: Some(at(15)), follow: true, ..Select::default() };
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
    let (from, until) = (Slot(3), Some(at(15)));
    let mut reader = client.entries(Select { from, until, follow: true, ..Select::default() });
    assert_eq!(reader.next().await.unwrap().unwrap().retrieved, from);
}

#[tokio::test]
async fn a_source_cannot_move_the_start_of_a_period_or_deny_that_it_has_come() {
    let log = Log::new();
    assert_eq!(log.find(15, log.proof(1, 2)).await.unwrap(), Reached::At(Slot(3)));

    assert_false(log.find(15, log.proof(0, 1)).await, "another position");
    assert_false(log.find(15, log.proof(2, 4)).await, "another position");
    assert_false(log.find(15, log.proof(1, 4)).await, "another position");
    let mut unlinked = log.proof(1, 2);
    unlinked.parent.cut = Digest::of(b"another");
    assert_false(log.find(15, unlinked).await, "chain");
    let mut dated_ahead = log.proof(0, 1);
    dated_ahead.block.timing.as_mut().unwrap().time = at(15);
    assert_false(log.find(15, dated_ahead).await, "ack");
    assert_false(log.find(15, FoundTime::default()).await, "missing");

    let old = log.blocks[1].prove(Slot(0), log.proof(0, 1).acks).unwrap();
    let barrier =
        Some(BarrierProof { order: Some((&old).into()), count: 1, ..BarrierProof::default() });
    assert_false(log.find(15, FoundTime { barrier, ..FoundTime::default() }).await, "old log");
}

#[tokio::test]
async fn a_time_is_reached_to_the_millisecond_and_a_block_without_slots_reaches_none() {
    let log = Log::new();
    assert_eq!(log.find(20, log.proof(1, 2)).await.unwrap(), Reached::At(Slot(3)));
    assert_false(log.find(21, log.proof(1, 2)).await, "another position");
    for millis in [21, 30, 31, 40] {
        assert_eq!(log.find(millis, log.proof(2, 4)).await.unwrap(), Reached::At(Slot(6)));
    }
    assert_false(log.find(30, log.proof(2, 3)).await, "another position");
    assert_false(log.find(40, log.proof(3, 4)).await, "another position");
}

#[tokio::test]
async fn a_source_cannot_date_the_slot_before_empty_blocks_back() {
    let log = Log::new();
    let mut dated_back = log.proof(2, 4);
    dated_back.parent.timing.as_mut().unwrap().time = at(10);
    assert_false(log.find(15, dated_back.clone()).await, "ack");
    dated_back.parent_acks.clear();
    assert_false(log.find(15, dated_back).await, "chain");
}

#[tokio::test]
async fn a_source_that_lags_ends_no_period_that_the_log_has_yet_to_reach() {
    let (log, committee) = (Log::new(), Log::new().committee);
    let barrier = move |challenge: bytes::Bytes| {
        let (head, batch) = (&log.blocks[4], Batch::default());
        let commitment = Encoding::of(log.committee.thresholds(), batch.bytes()).commitment();
        let header = Header::after(&head.tips[0], &batch, commitment, merkle::leaf(&challenge));
        let (counting, tips) = (Counting::of(&*log.committee), head.tips.clone());
        let full = head.child(
            &counting,
            Digest::ZERO,
            Some(at(50)),
            vec![header],
            tips,
            Default::default(),
        );
        let order = full.prove(Slot(9), log.acks(&full.block)).unwrap();
        BarrierProof { order: Some((&order).into()), count: 1, ..BarrierProof::default() }
    };
    let addresses = vec![Script::NotYet(Box::new(barrier)).serve(); 4];
    let options = Options { timeout: std::time::Duration::from_secs(2), ..Options::default() };
    let client = Client::new(committee, addresses, options).unwrap();
    let read = |until| client.entries(Select { until: Some(until), ..Select::default() });

    let outcome = read(at(60)).next().await.unwrap();
    assert!(matches!(outcome, Err(Error::TimeLags(time)) if time == at(50)), "{outcome:?}");
    let mut open = read("9999-01-01".parse().unwrap());
    assert_eq!(open.next().await.unwrap().unwrap().retrieved, Slot(10));
    assert!(open.next().await.unwrap().is_err());
}
