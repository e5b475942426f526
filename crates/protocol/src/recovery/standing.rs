//! The way from a start to a vote, and the counters that a validator keeps for its peers.

use std::time::Duration;

use rand::RngExt;
use tidelog_core::{BlockNumber, FullBlock, Generation, Slot, ValidatorId, ValidatorSet};

use super::{Newest, RecoveryMessage, Stamp};
use crate::context::Context;
use crate::lane::Lanes;
use crate::ledger::{Decision, Ledger};
use crate::pace::Backoff;
use crate::record::Record;
use crate::{Outgoing, Standing};

const ASK_AGAIN: Duration = Duration::from_millis(250);
/// Peers' counters are written along with other records, or else after this long.
const SAVE_STAMPS: Duration = Duration::from_millis(500);
/// After a recovery the counter starts this far above the highest that anybody returned, so that
/// it is also above those kept by peers that did not answer.
const COUNTER_LEAP: u64 = 1 << 24;

pub(crate) struct Recovery {
    phase: Phase,
    counter: u64,
    /// It has recovered since it started, which made up for all that any counter could show.
    has_recovered: bool,
    stamps: Vec<Option<Stamp>>,
    /// Peers whose stamp is newer than the disk's, and since when there have been any.
    unsaved: (ValidatorSet, Duration),
}

enum Phase {
    /// Is the disk old?
    Checking(Inquiry),
    /// It is. How far may it have voted, and with which generation?
    Asking(Inquiry, BlockNumber, Generation),
    /// It may vote in the instances after this one.
    Beyond(BlockNumber),
}

/// A question to all others, repeated until enough have answered.
struct Inquiry {
    nonce: u64,
    answered: ValidatorSet,
    ask_again: Backoff,
    /// The horizon on disk.
    horizon: BlockNumber,
}

impl Inquiry {
    fn new(cx: &mut Context, horizon: BlockNumber) -> Self {
        let ask_again = Backoff::new(cx.now, ASK_AGAIN);
        Self { nonce: cx.rng.random(), answered: ValidatorSet::default(), ask_again, horizon }
    }
}

impl Recovery {
    pub fn new(cx: &mut Context, records: &[Record], blocks_intact: bool) -> Self {
        let (mut horizon, mut counter, mut stamps) = (None, 0, vec![None; cx.thresholds.n]);
        for record in records {
            match *record {
                Record::Horizon(stored) => horizon = stored,
                Record::Counter(stored) => counter = stored,
                Record::Stamp(peer, stamp) => stamps[peer.index()] = Some(stamp),
                _ => {}
            }
        }
        let phase = Phase::Checking(Inquiry::new(cx, horizon.unwrap_or_default()));
        let mut recovery =
            Self { phase, counter, has_recovered: false, stamps, unsaved: Default::default() };
        if horizon.is_none() || !blocks_intact {
            recovery.recover(cx, "its disk is empty or damaged");
        }
        recovery
    }

    /// The last instance that it abstains from. Until that is known it takes no part at all.
    pub fn horizon(&self) -> Option<BlockNumber> {
        match self.phase {
            Phase::Beyond(horizon) => Some(horizon),
            _ => None,
        }
    }

    pub fn standing(&self, head: BlockNumber) -> Standing {
        match self.phase {
            Phase::Checking(_) => Standing::Checking,
            Phase::Asking(..) => Standing::Recovering { horizon: None },
            Phase::Beyond(horizon) if head < horizon => {
                Standing::Recovering { horizon: Some(horizon) }
            }
            Phase::Beyond(_) => Standing::Voting,
        }
    }

    /// The end of the horizon's block, which unlike a count in memory survives a restart. While
    /// that block is not at hand, the whole log is in doubt.
    pub fn restore_to(&self, ledger: &Ledger) -> Slot {
        match &self.phase {
            Phase::Checking(Inquiry { horizon: BlockNumber(0), .. })
            | Phase::Beyond(BlockNumber(0)) => Slot(0),
            _ => {
                let last = self.horizon().and_then(|horizon| ledger.block(horizon));
                last.as_ref().unwrap_or(ledger.head()).block.end_slot()
            }
        }
    }

    /// "Recovering" is durable before the counter moves, or a second restart could find a counter
    /// that is high enough on a disk that is still old (rule K3).
    fn recover(&mut self, cx: &mut Context, why: &str) {
        tracing::warn!("this validator is recovering from its peers: {why}");
        cx.write(Record::Horizon(None).write());
        self.phase = Phase::Asking(Inquiry::new(cx, BlockNumber(0)), BlockNumber(0), Generation(0));
        self.ask(cx, &cx.everyone.clone());
    }

    /// Puts the open question to those of `whom` that have not answered it.
    pub fn ask(&self, cx: &mut Context, whom: &ValidatorSet) {
        let (inquiry, question): (_, fn(u64) -> _) = match &self.phase {
            Phase::Checking(inquiry) => (inquiry, RecoveryMessage::WantCounter),
            Phase::Asking(inquiry, ..) => (inquiry, RecoveryMessage::WantNewest),
            Phase::Beyond(_) => return,
        };
        cx.ask(
            whom.iter().filter(|peer| !inquiry.answered.contains(*peer)),
            question(inquiry.nonce),
        );
    }

    /// Takes a message. If it completes a recovery, returns the highest generation of this
    /// validator's lane that any peer showed.
    pub fn handle(
        &mut self,
        cx: &mut Context,
        lanes: &Lanes,
        head: &FullBlock,
        from: ValidatorId,
        message: RecoveryMessage,
    ) -> Option<Generation> {
        let kept = self.stamps[from.index()];
        match message {
            RecoveryMessage::Counter(stamp) if kept.is_none_or(|it| it.counter < stamp.counter) => {
                self.stamps[from.index()] = Some(stamp);
                if self.unsaved.0.is_empty() {
                    self.unsaved.1 = cx.now;
                }
                self.unsaved.0.insert(from);
            }
            // A peer may have started without this validator's answer.
            RecoveryMessage::Counter(stamp) if kept != Some(stamp) && cx.serves(from, 1) => {
                cx.ask([from], RecoveryMessage::YourCounter(0, kept));
            }
            RecoveryMessage::WantCounter(nonce) => {
                cx.ask([from], RecoveryMessage::YourCounter(nonce, kept))
            }
            RecoveryMessage::YourCounter(nonce, stamp) => self.on_counter(cx, from, nonce, stamp),
            // Short of its own horizon, it may have acked blocks that it no longer knows of.
            RecoveryMessage::WantNewest(nonce)
                if self.standing(head.block.number) == Standing::Voting && cx.serves(from, 4) =>
            {
                let decision = Decision::of(head).map(|decision| decision.proof);
                let newest = Newest { decision, header: lanes.highest_vote(from) };
                cx.send(from, RecoveryMessage::YourCounter(nonce, kept));
                cx.send(from, RecoveryMessage::Newest(nonce, Box::new(newest)));
            }
            RecoveryMessage::Newest(nonce, newest) => {
                return self.on_newest(cx, from, nonce, *newest);
            }
            _ => {}
        }
        None
    }

    fn on_counter(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        nonce: u64,
        stamp: Option<Stamp>,
    ) {
        let higher =
            stamp.filter(|it| it.counter > self.counter && cx.signer.seal(it.counter) == it.seal);
        match (&mut self.phase, higher) {
            (Phase::Beyond(_), Some(stamp)) if self.has_recovered => {
                // Or the next start would be taken for a roll-back.
                (self.counter, cx.promised) = (stamp.counter, true);
            }
            (Phase::Checking(_) | Phase::Beyond(_), Some(stamp)) => {
                self.counter = stamp.counter;
                self.recover(cx, "its disk is older than what it has told them");
            }
            (Phase::Checking(inquiry), None) if inquiry.nonce == nonce => {
                inquiry.answered.insert(from);
                if inquiry.answered.len() + 1 >= cx.thresholds.q {
                    let horizon = inquiry.horizon;
                    self.begin(cx, horizon);
                }
            }
            (Phase::Asking(..), Some(stamp)) => self.counter = stamp.counter,
            _ => {}
        }
    }

    fn on_newest(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        nonce: u64,
        newest: Newest,
    ) -> Option<Generation> {
        let Phase::Asking(inquiry, block, generation) = &mut self.phase else { return None };
        if inquiry.nonce != nonce || inquiry.answered.contains(from) {
            return None;
        }
        let decision = newest.decision.filter(|it| it.ballot().instance > *block);
        let header = newest.header.filter(|it| it.header.generation > *generation);
        if decision.as_ref().is_some_and(|it| !it.is_decision(&*cx.verifier))
            || header.is_some_and(|it| it.header.lane != cx.me || !it.verify(&*cx.verifier))
        {
            cx.distrust(from, "a false account of the newest block");
            return None;
        }
        *block = decision.map_or(*block, |it| it.ballot().instance);
        *generation = header.map_or(*generation, |it| it.header.generation);
        inquiry.answered.insert(from);
        if inquiry.answered.len() < cx.thresholds.q {
            return None;
        }
        let (horizon, generation) = (block.plus(cx.window()), *generation);
        tracing::info!(%horizon, "this validator will vote again after this block");
        self.counter = self.counter.saturating_add(COUNTER_LEAP);
        self.has_recovered = true;
        cx.remember(&Record::Horizon(Some(horizon)));
        self.begin(cx, horizon);
        Some(generation)
    }

    fn begin(&mut self, cx: &mut Context, horizon: BlockNumber) {
        self.phase = Phase::Beyond(horizon);
        cx.broadcast(RecoveryMessage::Resend);
    }

    pub fn drive(&mut self, cx: &mut Context) {
        if let Phase::Checking(inquiry) | Phase::Asking(inquiry, ..) = &mut self.phase
            && inquiry.ask_again.due(cx)
        {
            self.ask(cx, &cx.everyone.clone());
        }
    }

    /// Closes a step. If it holds a new promise, the counter rises with it, and whoever hears of
    /// the promise hears the counter first (rule K2).
    pub fn stamp(&mut self, cx: &mut Context) {
        let (unsaved, since) = &mut self.unsaved;
        if !unsaved.is_empty() && (!cx.step.writes.is_empty() || cx.reached(*since + SAVE_STAMPS)) {
            for peer in std::mem::take(unsaved).iter() {
                let stamp =
                    self.stamps[peer.index()].map(|stamp| Record::Stamp(peer, stamp).write());
                cx.step.writes.extend(stamp);
            }
        }
        if self.horizon().is_none() {
            return;
        }
        if std::mem::take(&mut cx.promised) {
            self.counter += 1;
            cx.write(Record::Counter(self.counter).write());
        }
        let told = cx.step.after_sync.iter().filter(|it| it.message.is_promise());
        let to: ValidatorSet = told.flat_map(|outgoing| outgoing.to.iter()).collect();
        if !to.is_empty() {
            let stamp = Stamp { counter: self.counter, seal: cx.signer.seal(self.counter) };
            let message = RecoveryMessage::Counter(stamp).into();
            // Lazy, so that it shares a packet with the promise that follows it.
            cx.step.after_sync.insert(0, Outgoing { to, message, lazy: true });
        }
    }
}
