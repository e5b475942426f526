//! The instances that are open, and the messages that came too early for them.
//!
//! A validator takes part in instance i only once it has block i − W itself and has seen q
//! validators ack that block or a later one (rule A11), and only beyond its horizon (rule K4).

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidelog_core::{BlockNumber, Digest, Tip, ValidatorId, ValidatorSet, View};

use super::instance::Instance;
use super::{AgreementMessage, Cut, Says};
use crate::context::Context;
use crate::lane::Lanes;
use crate::ledger::Ledger;
use crate::record::Record;

/// The most early messages that are kept of one peer. Older ones are dropped, and come again.
const MOST_EARLY: usize = 16;

pub(crate) struct Agreement {
    instances: BTreeMap<BlockNumber, Instance>,
    /// The instances that it may take part in.
    open: RangeInclusive<BlockNumber>,
    early: Vec<VecDeque<AgreementMessage>>,
    /// The open range and each instance's view when the early messages were last tried.
    tried_at: (RangeInclusive<BlockNumber>, Vec<View>),
    next_start: Duration,
}

impl Agreement {
    pub fn new(cx: &Context, records: &[Record]) -> Self {
        let mut papers = BTreeMap::<BlockNumber, Vec<&Record>>::new();
        for record in records {
            let instance = match record {
                Record::Progress(instance, _) => *instance,
                Record::Proposal(own) => own.ballot.instance,
                Record::LockVote(ballot, _) => ballot.instance,
                Record::CommitVote(lock) => lock.ballot.instance,
                _ => continue,
            };
            papers.entry(instance).or_default().push(record);
        }
        let restore =
            |(number, records): (_, Vec<_>)| (number, Instance::restore(cx, number, &records));
        let none = BlockNumber(1)..=BlockNumber(0);
        Self {
            instances: papers.into_iter().map(restore).collect(),
            open: none.clone(),
            early: vec![VecDeque::new(); cx.thresholds.n],
            tried_at: (none, Vec::new()),
            next_start: Duration::ZERO,
        }
    }

    /// A cut that this validator voted for.
    pub fn cut(&self, instance: BlockNumber, digest: &Digest) -> Option<&Cut> {
        self.instances.get(&instance)?.cut(digest)
    }

    /// Drops the instances up to a new head, with their records.
    pub fn on_block(&mut self, cx: &mut Context, head: BlockNumber) {
        self.instances
            .extract_if(..=head, |_, _| true)
            .for_each(|(_, instance)| instance.close(cx));
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        ledger: &Ledger,
        from: ValidatorId,
        message: AgreementMessage,
    ) {
        let number = message.instance;
        if ledger.has_decided(number) || number < *self.open.start() {
            return;
        }
        if number > *self.open.end() {
            return self.keep_early(from, message);
        }
        let instance = self.instances.entry(number).or_insert_with(|| Instance::new(cx, number));
        instance.follow(cx, from, &message);
        if message.view == instance.view() {
            instance.handle(cx, lanes, from, message.says);
        } else if message.view > instance.view() && cx.listens_to(from) {
            self.keep_early(from, message);
        }
    }

    fn keep_early(&mut self, from: ValidatorId, message: AgreementMessage) {
        // A full cut is large, and only ever answers a question from the current view.
        if !matches!(message.says, Says::Cut(..)) {
            let early = &mut self.early[from.index()];
            early.push_front(message);
            early.truncate(MOST_EARLY);
        }
    }

    pub fn resend(&self, cx: &mut Context, ledger: &Ledger, to: &ValidatorSet) {
        let live =
            |number: &BlockNumber| self.open.contains(number) && !ledger.has_decided(*number);
        self.instances
            .iter()
            .filter(|it| live(it.0))
            .for_each(|(_, instance)| instance.resend(cx, to));
    }

    /// Does what is due in every open instance, and hands their decisions to the ledger.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        ledger: &mut Ledger,
        horizon: BlockNumber,
    ) {
        let head = ledger.head().block.number;
        self.open = head.max(horizon).next()..=head.min(ledger.quorum_block()).plus(cx.window());
        loop {
            self.start_next(cx, lanes, ledger);
            for (number, instance) in &mut self.instances {
                if self.open.contains(number)
                    && !ledger.has_decided(*number)
                    && let Some(decision) = instance.drive(cx, lanes)
                {
                    ledger.decide(cx, decision);
                }
            }
            if !self.retry_early(cx, lanes, ledger) {
                return;
            }
        }
    }

    /// Starts an instance when there is a certificate that it has not proposed, or when a later
    /// instance is under way, since blocks are applied in order.
    fn start_next(&mut self, cx: &mut Context, lanes: &Lanes, ledger: &Ledger) {
        let numbers = (self.open.start().0..=self.open.end().0).map(BlockNumber);
        let mut idle = numbers
            .clone()
            .filter(|it| !self.instances.contains_key(it) && !ledger.has_decided(*it));
        let Some(number) = idle.next() else { return };
        let covered = |tip: &Tip| self.instances.values().any(|it| it.proposed().contains(tip));
        let overtaken =
            self.instances.range(number..).next().is_some() || ledger.has_decided_after(number);
        if overtaken || (!lanes.claimed().all(covered) && cx.reached(self.next_start)) {
            self.instances.insert(number, Instance::new(cx, number));
            self.next_start = cx.now + cx.tuning.block_interval(cx.thresholds);
            cx.wake_at(self.next_start);
        }
    }

    /// Tries the early messages again if an instance or view has opened, and says whether so.
    fn retry_early(&mut self, cx: &mut Context, lanes: &mut Lanes, ledger: &Ledger) -> bool {
        let at = (self.open.clone(), self.instances.values().map(Instance::view).collect());
        if self.tried_at == at {
            return false;
        }
        self.tried_at = at;
        for from in cx.thresholds.validators() {
            for message in std::mem::take(&mut self.early[from.index()]).into_iter().rev() {
                if cx.listens_to(from) {
                    self.handle(cx, lanes, ledger, from, message);
                }
            }
        }
        true
    }
}
