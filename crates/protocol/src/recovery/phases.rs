//! The phases between a start and the first vote (rules K2 to K6, X18 and X19).

use std::cell::Cell;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{BlockNumber, FullBlock, Generation, Parking, Slot, ValidatorId, ValidatorSet};

use super::counter::{Counter, PeerStamps};
use crate::backoff::Backoff;
use crate::context::Context;
use crate::dispersal::Lanes;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::step::{Testimony, VotingState, Write};
use crate::wire::{Decision, Newest, Record, RecoveryMessage, Restoration, Stamp, WitnessStamp};

const ASK_AGAIN: Duration = Duration::from_millis(250);
/// These take nearly 4 s.
const ASKS_FOR_A_WORD: usize = 4;

pub(crate) struct Recovery {
    phase: Phase,
    counter: Counter,
    peer_stamps: PeerStamps,
    restoration: Restoration,
    /// The last answers of `restore_block` and `restore_to`, which spare it a search of old blocks.
    restored_end: Cell<(BlockNumber, Slot)>,
    /// The head that its records belong to, while it fetches the recent blocks that end with that.
    /// It has forgotten no vote, but stays in `Phase::Checking`, since its parts are at the genesis.
    lost_head: Option<BlockNumber>,
    /// The chunk store's count of losses when the lane votes were last checked against the store.
    chunk_losses: Option<u64>,
    ask_again: Backoff,
    /// `None` while it waits for its witness.
    testimony: Option<Testimony>,
    /// The peers that have answered `WantSureStamp` in this incarnation, and itself.
    sure: ValidatorSet,
    /// Those of them that have also shown that they vote, by naming their newest block.
    voters: ValidatorSet,
    /// Those to whom it has declined that answer.
    declined: ValidatorSet,
    /// Whether the folder is a copy that is not bound yet.
    is_copy: bool,
    /// How often a forgotten stamp has begun a recovery.
    pub disk_was_old: u64,
    /// Whether one has since it last took part. The disk shows that to a later start, since the
    /// step that begins such a recovery also writes off all incarnations.
    is_disk_old: bool,
}

enum Phase {
    /// It asks its peers and its witness for its stamps. If the disk is not old, this horizon from the disk holds.
    Checking(BlockNumber),
    /// The disk is old or empty. It asks how far it may have voted, and which generation it used.
    Asking(Inquiry),
    /// It may vote in the instances after this one.
    Beyond(BlockNumber),
}

/// A question to all others, and the highest of their answers so far.
struct Inquiry {
    nonce: u64,
    answered: ValidatorSet,
    block: BlockNumber,
    generation: Generation,
    /// The horizon on the disk, if it asks only because nothing vouches for that. The disk then does not say
    /// that it recovers: more than f folders may be moved or witnesses lost at once, and there must be a way back.
    stored_horizon: Option<BlockNumber>,
}

/// What the rest of the orderer must act on.
pub(crate) enum Change {
    /// A recovery has found its `horizon`, and no peer showed a higher `generation` of the own lane.
    Recovered { horizon: BlockNumber, generation: Generation },
    /// The sender may have missed messages.
    Missed,
}

/// The last instance that anybody can have taken part in while no quorum was beyond `block`. One W
/// is the participant's window, and the other that of the quorum which decided its head (rule K4).
fn horizon_from(cx: &Context, block: BlockNumber) -> BlockNumber {
    block.plus(2 * cx.env.window())
}

impl Recovery {
    pub fn new(
        cx: &mut Context,
        records: &[Record],
        records_intact: bool,
        lost_head: Option<BlockNumber>,
        is_copy: bool,
    ) -> Self {
        let (mut horizon, mut restoration) = (None, Restoration::NONE);
        for record in records {
            match *record {
                Record::Horizon(stored) => horizon = stored,
                Record::Restoration(stored) => restoration = stored,
                _ => {}
            }
        }
        let counter = Counter::new(cx, records);
        let mut recovery = Self {
            phase: Phase::Checking(horizon.unwrap_or_default()),
            is_disk_old: horizon.is_none() && counter.is_written_off(),
            counter,
            peer_stamps: PeerStamps::new(cx, records),
            restoration,
            restored_end: Cell::default(),
            lost_head,
            chunk_losses: None,
            ask_again: Backoff::new(cx.now(), ASK_AGAIN),
            testimony: None,
            voters: ValidatorSet::default(),
            declined: ValidatorSet::default(),
            sure: [cx.me()].into_iter().collect(),
            is_copy,
            disk_was_old: 0,
        };
        if horizon.is_none() || !records_intact {
            recovery.recover(cx, "its disk is empty or damaged");
        } else if let Some(head) = lost_head {
            tracing::warn!(%head, "a recent block is damaged, and must be fetched before this validator votes");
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

    /// The head that it must fetch before it takes part (rule K2).
    pub fn lost_head(&self) -> Option<BlockNumber> {
        self.lost_head
    }

    pub fn on_head_fetched(&mut self, cx: &mut Context) {
        self.lost_head = None;
        self.end_checking(cx);
    }

    /// Whether its disk has been exposed as old, and it has accepted nothing since.
    pub fn is_disk_old(&self) -> bool {
        self.is_disk_old
    }

    pub fn awaits_witness(&self) -> bool {
        self.testimony.is_none()
    }

    /// Whether it would go on from its disk, if only something vouched for that.
    pub fn is_unvouched(&self, env: &Env) -> bool {
        self.stored_horizon().is_some() && !self.awaits_witness() && !self.is_vouched_for(env)
    }

    /// The horizon on the disk, until it either takes part or has recorded that it recovers.
    fn stored_horizon(&self) -> Option<BlockNumber> {
        match self.phase {
            Phase::Checking(horizon) => Some(horizon),
            Phase::Asking(Inquiry { stored_horizon, .. }) => stored_horizon,
            Phase::Beyond(_) => None,
        }
    }

    fn is_vouched_for(&self, env: &Env) -> bool {
        self.is_witness_sound() && self.unsure_peers(env).next().is_none()
    }

    /// For a copy it must also have the disk's very last stamp.
    fn is_witness_sound(&self) -> bool {
        self.testimony.as_ref().is_some_and(|it| {
            let has_last = || it.for_a_copy.is_some_and(|stamp| self.counter.ended_with(stamp));
            !it.is_lost && (!self.is_copy || has_last())
        })
    }

    /// Those whose word a disk that has never had a witness still waits for. A quorum's is enough
    /// if f + 1 of them vote: a higher bar would stop the log beside f newcomers and f dead peers.
    fn unsure_peers(&self, env: &Env) -> impl Iterator<Item = ValidatorId> + use<'_> {
        let is_needed = self.stored_horizon().is_some()
            && self.testimony.as_ref().is_some_and(|it| it.is_first)
            && (self.sure.len() < env.thresholds.q || self.voters.len() <= env.thresholds.f);
        env.thresholds.validators().filter(move |it| is_needed && !self.sure.contains(*it))
    }

    /// The same, if their word is all that it lacks.
    pub fn awaited_peers(&self, env: &Env) -> Vec<ValidatorId> {
        self.unsure_peers(env).filter(|_| self.is_witness_sound()).collect()
    }

    pub fn state(&self, head: BlockNumber) -> VotingState {
        match self.phase {
            Phase::Checking(_) => VotingState::Checking,
            Phase::Asking(_) => VotingState::Recovering { horizon: None },
            Phase::Beyond(horizon) if head < horizon => {
                VotingState::Recovering { horizon: Some(horizon) }
            }
            Phase::Beyond(_) => VotingState::Voting,
        }
    }

    /// Whether it has caught up with the order as its peers knew it when it recovered. Only then
    /// does it vote on any lane, or take submissions (rule K5).
    pub fn knows_the_order(&self, cx: &Context, head: BlockNumber) -> bool {
        self.horizon().is_some_and(|horizon| horizon_from(cx, head) >= horizon)
    }

    pub fn restoration(&self) -> Restoration {
        self.restoration
    }

    /// The last block that may take a batch on a lost vote, once all such batches have slots by `head`.
    pub fn restore_block(&self, head: &FullBlock) -> Option<BlockNumber> {
        self.restoration.settled_block(head).filter(|_| !matches!(self.phase, Phase::Asking(_)))
    }

    /// The end of the first block by which they have. Until that is at hand, more than the whole log
    /// is in doubt.
    pub fn restore_to(&self, ledger: &Ledger) -> Slot {
        let head = &ledger.head().block;
        let last = match (self.restore_block(ledger.head()), self.restored_end.get()) {
            (None, _) => return head.end_slot().next(),
            (Some(last), (known, end)) if last == known => return end,
            (Some(last), _) => last,
        };
        let range = (last.minus(1), last.plus(Parking::BLOCKS).min(head.number));
        let is_settled = |it: &FullBlock| self.restoration.settled_block(it).is_some();
        let found = ledger.block(last).filter(|it| is_settled(it));
        let found =
            found.or_else(|| FullBlock::first_after(range, |it| ledger.block(it), is_settled));
        found.iter().for_each(|it| self.restored_end.set((last, it.block.end_slot())));
        found.map_or(*head, |it| it.block).end_slot()
    }

    /// Chunks are gone that it voted for, as of `block` at the latest (rule K6).
    fn on_lost_chunks(&mut self, cx: &mut Context, block: BlockNumber) {
        let earlier = match self.restoration {
            Restoration::Unfenced(earlier) => earlier,
            Restoration::UpTo(_) => BlockNumber(0),
        };
        self.set_restoration(cx, Restoration::Unfenced(block.max(earlier)));
    }

    pub fn on_block(&mut self, cx: &mut Context, head: &FullBlock) {
        if let Some(next) = self.restoration.after(cx.me(), head, cx.env.window()) {
            self.set_restoration(cx, next);
        }
    }

    /// Carries on into an epoch in which the `changed` seats have new keys (rules H7 and H10). The `lanes` and
    /// the `ledger` are still those of the epoch before. If it `owes_all`, it restores a share of every earlier slot.
    pub fn enter(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        ledger: &Ledger,
        changed: &ValidatorSet,
        owes_all: bool,
    ) {
        let first = cx.env.first_block;
        // The votes that show a loss are about to be dropped.
        self.check_chunks(cx, lanes, ledger);
        (self.lost_head, self.voters) = Default::default();
        for seat in changed.iter() {
            // A thief's counter would keep out every stamp of the new key.
            self.peer_stamps.forget(cx, seat);
            self.counter.heard.remove(seat);
            self.sure.remove(seat);
        }
        self.counter.heard.insert(cx.me());
        self.sure.insert(cx.me());
        self.ask_again = Backoff::new(cx.now(), ASK_AGAIN);
        if let (true, Restoration::UpTo(last)) = (owes_all, self.restoration) {
            self.set_restoration(cx, Restoration::UpTo(last.max(first)));
        }
        // The old epoch's answers say nothing of how far a lost disk has voted in this one.
        match self.horizon().or(self.stored_horizon()) {
            Some(horizon) if horizon >= first => {
                self.recover(cx, "an epoch has ended before its horizon");
                // If a recovery has ended in this very step, the disk would look like an exposed one.
                self.counter.list_an_incarnation(cx);
            }
            stored if matches!(self.phase, Phase::Asking(_)) => self.inquire(cx, stored),
            _ => self.ask(cx, &cx.env.everyone()),
        }
        self.end_checking(cx);
    }

    fn set_restoration(&mut self, cx: &mut Context, restoration: Restoration) {
        self.restoration = restoration;
        cx.promise(&Record::Restoration(restoration));
    }

    /// "Recovering" is durable before the counter moves, or a second restart could find a counter
    /// that is high enough on a disk that is still old (rule K3).
    pub fn recover(&mut self, cx: &mut Context, why: &str) {
        tracing::warn!("this validator is recovering from its peers: {why}");
        self.lost_head = None;
        cx.store(&Record::Horizon(None));
        // No stamp will cover the votes of this step.
        cx.retain_messages(|it| !it.is_vote());
        self.inquire(cx, None);
    }

    fn inquire(&mut self, cx: &mut Context, stored_horizon: Option<BlockNumber>) {
        self.phase = Phase::Asking(Inquiry {
            nonce: cx.env.rng.random(),
            answered: ValidatorSet::default(),
            block: cx.env.first_block,
            generation: Generation(0),
            stored_horizon,
        });
        self.ask_again = Backoff::new(cx.now(), ASK_AGAIN);
        self.ask(cx, &cx.env.everyone());
    }

    /// Puts the open questions to those of `whom` that have not answered them.
    pub fn ask(&self, cx: &mut Context, whom: &ValidatorSet) {
        let unheard = whom.iter().filter(|peer| !self.counter.heard.contains(*peer));
        cx.send_now(unheard, RecoveryMessage::WantStamp(self.counter.incarnation()));
        self.ask_the_unsure(cx, whom);
        self.ask_for_newest(cx, whom);
    }

    fn ask_the_unsure(&self, cx: &mut Context, whom: &ValidatorSet) {
        let unsure = self.unsure_peers(&cx.env).filter(|it| whom.contains(*it));
        cx.send_now(unsure, RecoveryMessage::WantSureStamp(self.counter.incarnation()));
    }

    /// The answers end the wait, so the question is put only once the witness has been heard, and
    /// all peers have had time to expose a disk that has never had one.
    fn ask_for_newest(&self, cx: &mut Context, whom: &ValidatorSet) {
        if let Phase::Asking(Inquiry { nonce, answered, .. }) = &self.phase
            && !self.awaits_witness()
            && (self.ask_again.attempts >= ASKS_FOR_A_WORD
                || self.awaited_peers(&cx.env).is_empty())
        {
            let silent = whom.iter().filter(|peer| !answered.contains(*peer));
            cx.send_now(silent, RecoveryMessage::WantNewest(*nonce));
        }
    }

    /// Judges the stamps like a peer's. A later testimony takes the place of this one, since a witness that seems
    /// lost may only be waiting for its mount (rule X18).
    pub fn on_witness(&mut self, cx: &mut Context, head: BlockNumber, testimony: Testimony) {
        let stamps = testimony.stamps.clone();
        if self.testimony.replace(testimony).is_none() {
            self.ask_the_unsure(cx, &cx.env.everyone());
            self.ask_for_newest(cx, &cx.env.everyone());
        }
        for stamp in stamps {
            if self.counter.is_ahead(stamp) {
                self.on_forgotten_stamp(cx, head, stamp);
            }
        }
        self.end_checking(cx);
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        lanes: &Lanes,
        head: &FullBlock,
        from: ValidatorId,
        message: RecoveryMessage,
    ) -> Option<Change> {
        match message {
            RecoveryMessage::Stamp(stamp) => self.peer_stamps.keep(cx, from, stamp),
            RecoveryMessage::WantStamp(nonce) => self.peer_stamps.show(cx, from, nonce),
            RecoveryMessage::YourStamp(nonce, stamp) => {
                return self.on_stamp(cx, head.block.number, from, nonce, stamp);
            }
            // Short of its own horizon, it may have acked blocks that it no longer knows of.
            RecoveryMessage::WantNewest(nonce)
                if self.state(head.block.number) == VotingState::Voting && cx.admits(from, 4) =>
            {
                let decision = Decision::of(head).map(|decision| decision.proof);
                let (header, stamp) = (lanes.highest_vote(from), self.peer_stamps.of(from));
                let newest = Newest { decision, header, stamp };
                cx.send(from, RecoveryMessage::Newest(nonce, Box::new(newest)));
            }
            RecoveryMessage::WantSureStamp(nonce) => {
                let is_sure = self.horizon().is_some()
                    || (self.stored_horizon().is_some() && self.is_witness_sound());
                if is_sure {
                    if cx.admits(from, 1) {
                        let stamp = self.peer_stamps.of(from);
                        cx.send_now([from], RecoveryMessage::SureStamp(nonce, stamp));
                    }
                } else if !self.awaits_witness() && self.declined.insert(from) {
                    tracing::info!(
                        "cannot vouch for the disk of validator {from} until it has recovered"
                    );
                }
            }
            RecoveryMessage::SureStamp(nonce, stamp) => {
                // The stamp is judged first, or the last answer would end the check on an old disk.
                let change = self.on_stamp(cx, head.block.number, from, nonce, stamp);
                if nonce == self.counter.incarnation() && self.sure.insert(from) {
                    self.end_checking(cx);
                }
                return change;
            }
            RecoveryMessage::Newest(nonce, newest) => {
                return self.on_newest(cx, head.block.number, from, nonce, *newest);
            }
            RecoveryMessage::WantNewest(_) => {}
            RecoveryMessage::Resend => return cx.admits(from, 20).then_some(Change::Missed),
        }
        None
    }

    fn on_stamp(
        &mut self,
        cx: &mut Context,
        head: BlockNumber,
        from: ValidatorId,
        nonce: u64,
        stamp: Option<Stamp>,
    ) -> Option<Change> {
        if let Some(stamp) = stamp.filter(|stamp| self.counter.is_forgotten(cx, stamp)) {
            self.on_forgotten_stamp(cx, head, stamp.into());
        }
        if nonce != self.counter.incarnation() || !self.counter.heard.insert(from) {
            return None;
        }
        match self.phase {
            Phase::Checking(_) | Phase::Asking(_) => {
                self.end_checking(cx);
                None
            }
            Phase::Beyond(_) => {
                // The votes for it were held back until now, so both sides must send again.
                cx.send(from, RecoveryMessage::Resend);
                Some(Change::Missed)
            }
        }
    }

    /// A peer or the witness has shown a stamp from a history that the disk has lost.
    fn on_forgotten_stamp(&mut self, cx: &mut Context, head: BlockNumber, stamp: WitnessStamp) {
        if !matches!(self.phase, Phase::Asking(Inquiry { stored_horizon: None, .. })) {
            // A liar can keep a stamp from before the last recovery, and show it to force another.
            if self.restoration.has_outlived(&cx.env, stamp.block, head) {
                return self.counter.raise(cx, stamp.counter);
            }
            self.disk_was_old += 1;
            self.is_disk_old = true;
            self.recover(
                cx,
                "its disk is older than what it has told them, or another process has used its key",
            );
        }
        self.counter.write_off(cx, stamp.counter);
    }

    fn on_newest(
        &mut self,
        cx: &mut Context,
        head: BlockNumber,
        from: ValidatorId,
        nonce: u64,
        newest: Newest,
    ) -> Option<Change> {
        let Phase::Asking(inquiry) = &mut self.phase else { return None };
        if inquiry.nonce != nonce || inquiry.answered.contains(from) {
            return None;
        }
        let Inquiry { answered, block, generation, .. } = inquiry;
        let decision = newest.decision.filter(|it| it.ballot().instance > *block);
        let header = newest.header.filter(|it| it.header.generation > *generation);
        if decision.as_ref().is_some_and(|it| !it.is_decision(&*cx.verifier))
            || header.is_some_and(|it| it.header.lane != cx.me() || !it.verify(&*cx.verifier))
        {
            cx.env.ignore(from, "a false account of the newest block");
            return None;
        }
        *block = decision.map_or(*block, |it| it.ballot().instance);
        *generation = header.map_or(*generation, |it| it.header.generation);
        answered.insert(from);
        let is_complete = answered.len() >= cx.thresholds().q;
        let (horizon, generation) = (horizon_from(cx, *block), *generation);
        self.on_stamp(cx, head, from, self.counter.incarnation(), newest.stamp);
        if !is_complete {
            self.sure.insert(from);
            self.voters.insert(from);
            self.end_checking(cx);
            return None;
        }
        tracing::info!(%horizon, "this validator will vote again after this block");
        self.counter.leap(cx);
        cx.promise(&Record::Horizon(Some(horizon)));
        self.on_lost_chunks(cx, horizon);
        self.begin(cx, horizon);
        Some(Change::Recovered { horizon, generation })
    }

    fn end_checking(&mut self, cx: &mut Context) {
        if let Some(horizon) = self.stored_horizon().filter(|_| self.is_vouched_for(&cx.env)) {
            self.phase = Phase::Checking(horizon);
        }
        if let Phase::Checking(horizon) = self.phase
            && self.counter.heard.len() >= cx.thresholds().q
            && self.lost_head.is_none()
            && !self.awaits_witness()
        {
            if self.is_unvouched(&cx.env) {
                let why = if self.is_copy { "its folder is a copy" } else { "its witness is lost" };
                match self.is_witness_sound() {
                    true => tracing::info!("its witness is new, so it waits for its peers"),
                    false => tracing::warn!("this validator is recovering from its peers: {why}"),
                }
                self.inquire(cx, Some(horizon));
            } else {
                self.begin(cx, horizon);
            }
        }
    }

    fn begin(&mut self, cx: &mut Context, horizon: BlockNumber) {
        if std::mem::take(&mut self.is_copy) {
            cx.write(Write::Bind);
        }
        (self.phase, self.is_disk_old) = (Phase::Beyond(horizon), false);
        cx.broadcast(RecoveryMessage::Resend);
    }

    /// At the start, and after each loss in the chunk store: withdraws the lane votes if any of
    /// their chunks may be gone (rule K6).
    fn check_chunks(&mut self, cx: &mut Context, lanes: &mut Lanes, ledger: &Ledger) {
        let (storage, losses) = (ledger.storage(), ledger.storage().chunk_losses());
        if self.chunk_losses.replace(losses) != Some(losses)
            && (lanes.forget_lost(cx, |it| storage.has_chunk(it)) > 0 || losses > 0)
        {
            tracing::warn!(
                "chunks that this validator voted for are damaged, and will be restored"
            );
            self.on_lost_chunks(cx, ledger.head().block.number);
            cx.write(Write::TakeOverLosses(losses));
        }
    }

    /// How many of the store's losses of chunks it has acted on.
    pub fn chunk_losses(&self) -> u64 {
        self.chunk_losses.unwrap_or(0)
    }

    pub fn drive(&mut self, cx: &mut Context, lanes: &mut Lanes, ledger: &Ledger) {
        // A loss is dated by the head. Dated at the genesis, an old fence would seem to make up for it.
        if self.lost_head.is_none() {
            self.check_chunks(cx, lanes, ledger);
        }
        let has_questions = self.horizon().is_none() || self.counter.heard != cx.env.everyone();
        if has_questions && self.ask_again.due(&mut cx.env) {
            self.ask(cx, &cx.env.everyone());
        }
    }

    /// Closes a step, with the stamps that it must carry and store (rule K2). It has no horizon,
    /// and so makes no stamp, before the one at the witness has been judged.
    pub fn close_step(&mut self, cx: &mut Context, head: BlockNumber) {
        self.peer_stamps.save(cx);
        let Some(horizon) = self.horizon() else { return cx.close_step(None) };
        // This stamp replaces those from before a loss, when its head may have been higher than
        // now, though never within W of the horizon.
        self.counter.close_step(cx, head.max(horizon.minus(cx.env.window())))
    }
}
