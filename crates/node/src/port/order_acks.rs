//! f + 1 order acks on any block, for reads, retries and the receipts of old positions (rule O3).
//!
//! Acks on the newest blocks keep coming once asked for. Those on an older one are asked of every
//! peer, and each peer has one budget for all this validator's requests (rule M5). Clients must not use
//! that up, or the validator could not catch up with the order. So they take turns at a fixed rate.

use std::num::NonZero;
use std::time::Duration;

use clru::CLruCache;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tidelog_core::{Ack, Block, BlockNumber, OrderProof};
use tidelog_protocol::Input;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, timeout};

use super::epochs::Epochs;
use super::permit::Permit;
use super::rejection::Rejection;

/// How many blocks' acks are remembered.
const REMEMBERED: NonZero<usize> = NonZero::new(256).unwrap();
/// A block is old once this many have followed it. The orderer keeps the acks of twice as many.
const RECENT_BLOCKS: u64 = 8;
/// The time between requests for old blocks, which so take at most half of a peer's budget.
const OLD_BLOCK_INTERVAL: Duration = Duration::from_millis(50);
/// How long the orderer has before it is asked again.
const ASK_AGAIN: Duration = Duration::from_secs(1);

enum Known {
    Asked(Instant),
    Acked(Vec<Ack>),
}

pub struct OrderAcks {
    orderer: mpsc::Sender<Input>,
    epochs: Epochs,
    known: Mutex<CLruCache<BlockNumber, Known>>,
    learned: watch::Sender<()>,
    /// A request that is given up while it waits here uses up nothing.
    old_blocks: tokio::sync::Mutex<Interval>,
}

impl OrderAcks {
    pub fn new(orderer: mpsc::Sender<Input>, epochs: Epochs) -> Self {
        let mut old_blocks = interval(OLD_BLOCK_INTERVAL);
        old_blocks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            orderer,
            epochs,
            known: Mutex::new(CLruCache::new(REMEMBERED)),
            learned: watch::Sender::new(()),
            old_blocks: old_blocks.into(),
        }
    }

    /// Takes the acks of a proof that the orderer has made, for whomever.
    pub fn learn(&self, proof: &OrderProof) {
        self.known.lock().put(proof.block.number, Known::Acked(proof.acks.clone()));
        self.learned.send_replace(());
    }

    /// Waits for the newest epoch's acks on `block`, which must have a slot, while the log ends with block `newest`.
    pub async fn on(
        &self,
        block: &Block,
        newest: BlockNumber,
        permit: &Permit,
    ) -> Result<Vec<Ack>, Rejection> {
        self.wait_for(block, is_old(block, newest), Some(permit)).await
    }

    /// The same for a client with a `permit`, or else for the node itself. A block that `is_old` takes a turn.
    pub async fn wait_for(
        &self,
        block: &Block,
        is_old: bool,
        permit: Option<&Permit>,
    ) -> Result<Vec<Ack>, Rejection> {
        let mut learned = self.learned.subscribe();
        loop {
            self.epochs.require_member()?;
            if let Some(acks) = self.at_hand(block.number) {
                return Ok(acks);
            }
            if self.must_ask(block.number) {
                self.ask(block, is_old, permit).await?;
            }
            let _ = timeout(ASK_AGAIN, learned.changed()).await;
        }
    }

    /// Whether the acks on `block` would have to wait for a turn.
    pub fn are_scarce(&self, block: &Block, newest: BlockNumber) -> bool {
        is_old(block, newest) && self.at_hand(block.number).is_none()
    }

    fn at_hand(&self, block: BlockNumber) -> Option<Vec<Ack>> {
        match self.known.lock().get(&block)? {
            Known::Acked(acks) if !self.epochs.are_stale(acks) => Some(acks.clone()),
            _ => None,
        }
    }

    /// Asks the orderer, unless somebody else has done so while this waited for its turn.
    async fn ask(
        &self,
        block: &Block,
        is_old: bool,
        permit: Option<&Permit>,
    ) -> Result<(), Rejection> {
        if is_old {
            let _turn = OptionFuture::from(permit.map(Permit::turn)).await;
            if !self.must_ask(block.number) {
                return Ok(());
            }
            self.old_blocks.lock().await.tick().await;
        }
        let input = self.orderer.reserve().await.map_err(|_| Rejection::away())?;
        if self.must_ask(block.number) {
            self.known.lock().put(block.number, Known::Asked(Instant::now()));
            input.send(Input::Prove { slot: block.first_slot, block: block.number });
        }
        Ok(())
    }

    fn must_ask(&self, block: BlockNumber) -> bool {
        match self.known.lock().peek(&block) {
            Some(Known::Asked(at)) => at.elapsed() >= ASK_AGAIN,
            Some(Known::Acked(acks)) => self.epochs.are_stale(acks),
            None => true,
        }
    }
}

fn is_old(block: &Block, newest: BlockNumber) -> bool {
    block.number.plus(RECENT_BLOCKS) < newest
}
