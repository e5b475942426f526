//! Noticing that the disk is old (rule K2).
//!
//! A validator cannot tell by itself that its disk was rolled back. So it sends a *stamp* ahead of
//! every vote and ack, and its peers keep the highest. The stamp holds a counter, which rises with
//! its safety records, and the random name of its *incarnation*: the time from one start to the
//! next. The disk lists how far each incarnation got. A stamp that is not on that list is from a
//! history that the disk has lost, however far the counter has risen again since.
//!
//! A newer stamp would overwrite that evidence, so a peer gets no stamp, vote or ack from an
//! incarnation until it has shown the stamp that it keeps.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{BlockNumber, Signer, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::coverage::Wait;
use crate::wire::{Incarnation, Key, Record, RecoveryMessage, Stamp, WitnessStamp};

/// Peers' stamps are written along with other records, or else after this long.
const SAVE_STAMPS: Duration = Duration::from_millis(500);
/// After a recovery the counter starts this far above the highest that anybody returned, so that
/// it is also above those kept by peers that did not answer.
const LEAP: u64 = 1 << 24;
/// No stamp raises the counter beyond this many for each epoch so far, which no honest history reaches. So a
/// thief's stamp leaves room above it for the seat's next key.
const PER_EPOCH: u64 = 1 << 46;
/// How many earlier incarnations the disk lists.
const PAST_INCARNATIONS: usize = 1000;

/// This validator's own counter.
pub(super) struct Counter {
    /// The incarnations since the last recovery, oldest first, without the current one.
    past: VecDeque<Incarnation>,
    current: Incarnation,
    /// Whether `current` must be written even if the step promises nothing.
    unsaved: bool,
    /// The peers that have shown their stamp in this incarnation.
    pub heard: ValidatorSet,
    /// The highest counter that each peer has been sent, or will be once that is covered.
    sent: BTreeMap<ValidatorId, u64>,
}

impl Counter {
    pub fn new(cx: &mut Context, records: &[Record]) -> Self {
        let stored = |it: &Record| if let Record::Incarnation(it) = it { Some(*it) } else { None };
        let mut past: Vec<_> = records.iter().filter_map(stored).collect();
        past.sort_by_key(|it| it.last);
        let last = past.last().map_or(0, |it| it.last);
        let current = Incarnation { name: cx.env.rng.random(), first: last, last };
        let heard = [cx.me()].into_iter().collect();
        let sent = BTreeMap::new();
        let mut counter = Self { past: past.into(), current, unsaved: true, heard, sent };
        counter.forget_all_but(cx, PAST_INCARNATIONS);
        counter
    }

    /// The name of the current incarnation. A peer's answer must repeat it, since an answer to an
    /// earlier one could be too low.
    pub fn incarnation(&self) -> u64 {
        self.current.name
    }

    /// Whether this validator made `stamp` in a history that its disk has lost.
    pub fn is_forgotten(&self, cx: &Context, stamp: &Stamp) -> bool {
        self.is_ahead((*stamp).into())
            && make_stamp(&*cx.signer, stamp.incarnation, stamp.counter, stamp.block) == *stamp
    }

    /// The same for a stamp that is known to be this validator's.
    pub fn is_ahead(&self, stamp: WitnessStamp) -> bool {
        let listed =
            self.past.iter().chain([&self.current]).find(|it| it.name == stamp.incarnation);
        let oldest = self.past.front().unwrap_or(&self.current).first;
        stamp.counter > listed.map_or(oldest, |it| it.last)
    }

    /// Whether `stamp` is the last that was made on this disk before this start.
    pub fn ended_with(&self, stamp: WitnessStamp) -> bool {
        self.past.back().is_some_and(|it| (it.name, it.last) == (stamp.incarnation, stamp.counter))
    }

    /// From now on, no stamp up to `counter` counts as forgotten. That is safe only as part of a
    /// recovery, which covers all that was promised under those stamps.
    pub fn write_off(&mut self, cx: &mut Context, counter: u64) {
        self.forget_all_but(cx, 0);
        self.raise(cx, counter);
        self.current.first = self.current.last;
    }

    /// Whether the disk lists no earlier incarnation.
    pub fn is_written_off(&self) -> bool {
        self.past.is_empty()
    }

    /// Sees to it that the next start finds one, even if this step makes no stamp.
    pub fn list_an_incarnation(&self, cx: &mut Context) {
        if self.unsaved && self.is_written_off() {
            cx.store(&Record::Incarnation(self.current));
        }
    }

    /// Makes the next stamp higher than `counter`, so that a peer which keeps that takes it.
    pub fn raise(&mut self, cx: &Context, counter: u64) {
        let most = cx.epoch().saturating_add(1).saturating_mul(PER_EPOCH).min(u64::MAX / 2);
        self.current.last = self.current.last.max(counter.min(most));
        self.unsaved = true;
    }

    pub fn leap(&mut self, cx: &mut Context) {
        self.write_off(cx, self.current.last.saturating_add(LEAP));
    }

    fn forget_all_but(&mut self, cx: &mut Context, kept: usize) {
        let surplus = self.past.len().saturating_sub(kept);
        self.past.drain(..surplus).for_each(|it| cx.delete(Key::Incarnation(it.name)));
    }

    /// Closes a step. If it holds a new promise, the counter rises with it, and whoever hears of
    /// the promise gets the stamp first.
    pub fn close_step(&mut self, cx: &mut Context, head: BlockNumber) {
        let (promised, unsaved) = (cx.take_promised(), std::mem::take(&mut self.unsaved));
        if promised || unsaved {
            self.current.last += 1;
            cx.store(&Record::Incarnation(self.current));
        }
        // A process that cannot write to its witness may be one of two, and must never begin.
        if unsaved {
            cx.coverage.raise_basis();
        }
        let Incarnation { name: incarnation, last: counter, .. } = self.current;
        let stamp = WitnessStamp { incarnation, counter, block: head };
        cx.close_step((promised || unsaved).then_some(stamp));
        let [acked, promised] = cx.restrict_promises(&self.heard);
        // An ack runs ahead of its step's stamp, which would expose a disk that the witness passes.
        if let Some(basis) = cx.coverage.basis() {
            self.preface(cx, Wait::Disk, &acked, basis);
        }
        self.preface(cx, Wait::Witness, &promised, stamp);
    }

    /// Sends `stamp` to those of `peers` to which no later one is on its way.
    fn preface(&mut self, cx: &mut Context, wait: Wait, peers: &ValidatorSet, stamp: WitnessStamp) {
        let is_newest = |peer: &_| self.sent.get(peer).is_none_or(|it| *it <= stamp.counter);
        let to: ValidatorSet = peers.iter().filter(is_newest).collect();
        if !to.is_empty() {
            self.sent.extend(to.iter().map(|peer| (peer, stamp.counter)));
            let stamp = make_stamp(&*cx.signer, stamp.incarnation, stamp.counter, stamp.block);
            cx.preface(wait, to, RecoveryMessage::Stamp(stamp).into());
        }
    }
}

fn make_stamp(signer: &dyn Signer, incarnation: u64, counter: u64, block: BlockNumber) -> Stamp {
    let mac = signer.mac([incarnation, counter, block.0].map(u64::to_be_bytes).as_flattened());
    Stamp { incarnation, counter, block, mac }
}

/// The highest stamp of each peer.
pub(super) struct PeerStamps {
    stamps: Vec<Option<Stamp>>,
    /// The peers whose stamp is newer than the disk's, and since when there have been any.
    unsaved: (ValidatorSet, Duration),
}

impl PeerStamps {
    pub fn new(cx: &Context, records: &[Record]) -> Self {
        let mut stamps = vec![None; cx.thresholds().n];
        for record in records {
            if let Record::Stamp(peer, stamp) = *record {
                stamps[peer.index()] = Some(stamp);
            }
        }
        Self { stamps, unsaved: Default::default() }
    }

    pub fn of(&self, peer: ValidatorId) -> Option<Stamp> {
        self.stamps[peer.index()]
    }

    pub fn forget(&mut self, cx: &mut Context, peer: ValidatorId) {
        self.stamps.resize(self.stamps.len().max(cx.thresholds().n), None);
        self.stamps[peer.index()] = None;
        cx.delete(Key::Stamp(peer));
    }

    /// Shows `peer` its own stamp.
    pub fn show(&self, cx: &mut Context, peer: ValidatorId, nonce: u64) {
        if cx.admits(peer, 1) {
            cx.send_now([peer], RecoveryMessage::YourStamp(nonce, self.of(peer)));
        }
    }

    pub fn keep(&mut self, cx: &mut Context, peer: ValidatorId, stamp: Stamp) {
        let kept = &mut self.stamps[peer.index()];
        if kept.is_none_or(|it| it.counter < stamp.counter) {
            *kept = Some(stamp);
            if self.unsaved.0.is_empty() {
                self.unsaved.1 = cx.now();
            }
            self.unsaved.0.insert(peer);
        } else if *kept != Some(stamp) {
            // A machine that is restored together with its memory goes back without a restart.
            self.show(cx, peer, 0);
        }
    }

    pub fn save(&mut self, cx: &mut Context) {
        let (unsaved, since) = &mut self.unsaved;
        if !unsaved.is_empty() && (cx.has_writes() || cx.env.reached(*since + SAVE_STAMPS)) {
            for peer in std::mem::take(unsaved).iter() {
                if let Some(stamp) = self.stamps[peer.index()] {
                    cx.store(&Record::Stamp(peer, stamp));
                }
            }
        }
    }
}
