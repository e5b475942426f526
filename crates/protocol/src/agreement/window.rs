//! The instances that are open, and the messages that came too early for them.
//!
//! A validator takes part in instance i only once it has block i − W (rule A11), and only beyond its
//! horizon (rule K4).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidelog_core::{Ballot, BlockNumber, Digest, FullBlock, Tip, ValidatorId, ValidatorSet, View};

use super::instance::Instance;
use super::leaders::leaders;
use super::relay::Routes;
use crate::context::Context;
use crate::dispersal::{Claims, Lanes};
use crate::env::Env;
use crate::wire::{
    AgreementMessage, Complaint, Cut, Decision, ElectedCertificate, Leaders, Record, ViewMessage,
};

/// How many early messages are kept for each peer. Older ones are dropped, and resent (rule A10).
const MOST_EARLY: usize = 32;

pub(crate) struct Agreement {
    /// The newest block.
    head: BlockNumber,
    instances: BTreeMap<BlockNumber, Instance>,
    /// The instances after the head that are decided.
    decided: BTreeSet<BlockNumber>,
    /// The instances that it may take part in.
    open: RangeInclusive<BlockNumber>,
    /// The leaders of the W instances after the head.
    leaders: BTreeMap<BlockNumber, Leaders>,
    /// The leader views that it leaves at once, and so gives no vote in (rules V2 and V3).
    pub abandoned: Complaint,
    /// Where votes and certificates go besides the leader (rule V6).
    pub routes: Routes,
    early: Vec<VecDeque<AgreementMessage>>,
    /// The open range and each instance's view when the early messages were last tried.
    tried_at: (RangeInclusive<BlockNumber>, Vec<View>),
}

/// The leaders of `instance`, given the `decision` W before it. The first W instances of an epoch
/// have none, and the charter names their leader.
fn nominated(cx: &Context, instance: BlockNumber, decision: Option<&Decision>) -> Leaders {
    leaders(&cx.env, instance, decision.map_or(cx.env.first_leader, |decision| decision.cut.leader))
}

impl Agreement {
    /// Takes up the instances in `records`. The `recent` blocks end with the head.
    pub fn new(cx: &Context, records: &[Record], recent: &[&FullBlock]) -> Self {
        let mut stored = BTreeMap::<BlockNumber, Vec<&Record>>::new();
        for record in records {
            let instance = match record {
                Record::ViewState(instance, _) => *instance,
                Record::Proposal(own) => own.ballot.instance,
                Record::LockVote(ballot, _)
                | Record::UntimedLockVote(ballot, _)
                | Record::UntimedProposal(ballot, _) => ballot.instance,
                Record::CommitVote(certificate) => certificate.ballot.instance,
                _ => continue,
            };
            stored.entry(instance).or_default().push(record);
        }
        let (head, window) = (recent[recent.len() - 1].block.number, cx.env.window());
        let leaders_of = |number: BlockNumber| {
            let naming = recent.iter().find(|it| it.block.number == number.minus(window));
            nominated(cx, number, naming.and_then(|it| Decision::of(it)).as_ref())
        };
        let restore = |(number, records): (_, Vec<_>)| {
            (number, Instance::new(cx, number, leaders_of(number), &records))
        };
        let none = BlockNumber(1)..=BlockNumber(0);
        Self {
            head,
            instances: stored.into_iter().map(restore).collect(),
            decided: BTreeSet::new(),
            open: none.clone(),
            leaders: (1..=window)
                .map(|ahead| head.plus(ahead))
                .map(|it| (it, leaders_of(it)))
                .collect(),
            abandoned: Complaint::default(),
            routes: Routes::default(),
            early: vec![VecDeque::new(); cx.thresholds().n],
            tried_at: (none, Vec::new()),
        }
    }

    /// Opens the instances that its head and its `horizon` allow, up to the epoch's `last` block (rule H4).
    pub fn open(&mut self, cx: &Context, horizon: BlockNumber, last: Option<BlockNumber>) {
        let end = self.head.plus(cx.env.window());
        self.open = self.head.max(horizon).next()..=last.map_or(end, |last| last.min(end));
    }

    /// Drops all votes, and begins anew from the `first` block of an epoch (rule H7).
    pub fn enter(&mut self, cx: &mut Context, first: &FullBlock) {
        let old = std::mem::replace(self, Self::new(cx, &[], &[first]));
        old.instances.into_values().for_each(|it| it.prune(cx));
    }

    /// Takes no further part in an instance whose decision a peer has proved.
    ///
    /// Liars can have a leader's commit certificate before it does. It still sends that to everybody, or
    /// they could make it look like a leader that hides its decisions (rule V2).
    pub fn on_decided(&mut self, cx: &mut Context, proof: &ElectedCertificate) {
        let Ballot { instance, view, proposer, .. } = *proof.ballot();
        if proposer == cx.me()
            && cx.rules().has_leader(view)
            && self.undecided().contains(&instance)
        {
            let body = ViewMessage::CommitCertificate(proof.certificate.clone());
            cx.broadcast(AgreementMessage { instance, view, body });
        }
        self.decided.insert(instance);
    }

    /// Prunes the instances up to a new `head`, and notes the leaders that its decision names.
    pub fn on_block(&mut self, cx: &mut Context, head: BlockNumber, decision: Option<&Decision>) {
        self.head = head;
        self.instances.extract_if(..=head, |_, _| true).for_each(|(_, it)| it.prune(cx));
        self.decided.retain(|number| *number > head);
        self.leaders.retain(|number, _| *number > head);
        let named_for = head.plus(cx.env.window());
        self.leaders.insert(named_for, nominated(cx, named_for, decision));
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        from: ValidatorId,
        message: AgreementMessage,
    ) {
        let number = message.instance;
        if self.is_decided(number) || number < *self.open.start() {
            return;
        }
        if number > *self.open.end() {
            return self.keep_early(from, message);
        }
        self.instance(cx, number).follow(cx, from, &message);
        // A proposal can open its own view, and its lock votes would bind all later views.
        self.leave_if_abandoned(cx, number);
        let instance = self.instance(cx, number);
        if message.view == instance.view() {
            instance.handle(cx, lanes, from, message.body);
        } else if message.view > instance.view() {
            self.keep_early(from, message);
        } else {
            instance.handle_late(cx, from, message);
        }
    }

    fn keep_early(&mut self, from: ValidatorId, message: AgreementMessage) {
        // A full cut is large, and only ever answers a question from the current view.
        if !matches!(message.body, ViewMessage::Cut(..)) {
            let early = &mut self.early[from.index()];
            early.push_front(message);
            early.truncate(MOST_EARLY);
        }
    }

    /// Retries the early messages if an instance or view has opened, and returns whether it did.
    pub fn retry_early(&mut self, cx: &mut Context, lanes: &mut Lanes) -> bool {
        let at = (self.open.clone(), self.instances.values().map(Instance::view).collect());
        if self.tried_at == at {
            return false;
        }
        self.tried_at = at;
        for from in cx.thresholds().validators() {
            for message in std::mem::take(&mut self.early[from.index()]).into_iter().rev() {
                if cx.env.listens_to(from) {
                    self.handle(cx, lanes, from, message);
                }
            }
        }
        true
    }

    /// Does what is due in every open instance, and returns the new decisions.
    pub fn drive(&mut self, cx: &mut Context, lanes: &mut Lanes) -> Vec<ElectedCertificate> {
        self.undecided().into_iter().for_each(|number| self.leave_if_abandoned(cx, number));
        let drive = |number| self.instances.get_mut(&number)?.drive(cx, lanes, &self.routes);
        let undecided = undecided(&self.open, self.head, &self.decided);
        let decisions: Vec<_> = undecided.filter_map(drive).collect();
        self.decided.extend(decisions.iter().map(|it| it.ballot().instance));
        decisions
    }

    /// Proposes in an instance in which it [may](Self::may_propose).
    pub fn propose(
        &mut self,
        cx: &mut Context,
        lanes: &mut Lanes,
        number: BlockNumber,
        trust: (&[Tip], Claims),
        leader: ValidatorId,
    ) {
        self.instance(cx, number).propose(cx, lanes, trust, leader);
    }

    /// Whether a lock vote of this validator waits for a chunk or a certificate.
    pub fn lacks_a_tip(&self) -> bool {
        self.instances.values().any(Instance::lacks_a_tip)
    }

    /// Since when an own proposal with early tips has been waiting for lock votes (rule V5).
    pub fn early_since(&self) -> Option<Duration> {
        self.undecided().iter().filter_map(|it| self.instances.get(it)?.early_since()).min()
    }

    /// The same for the proposals with an unproven tip of an owner that it ignores.
    pub fn refuted_since(&self, cx: &Context, lanes: &Lanes) -> Option<Duration> {
        let is_refuted = |tip: &Tip| !cx.env.listens_to(tip.lane) && !lanes.is_proven(tip);
        let open = self.undecided().into_iter().filter_map(|it| self.instances.get(&it));
        open.filter_map(|it| it.early_since().filter(|_| it.proposed().iter().any(is_refuted)))
            .min()
    }

    /// Votes for each own proposal that lacks only that vote, if that `is_due`, which is told when the
    /// proposal was made and since when it has lacked it (rule V8).
    pub fn cast_spared_votes(
        &mut self,
        cx: &mut Context,
        is_due: impl Fn(&mut Env, Duration, Duration) -> bool,
    ) {
        self.instances.values_mut().for_each(|it| it.cast_spared_vote(cx, &is_due));
    }

    /// Helps such proposals on with the certificates, if they have all come.
    pub fn certify_early_tips(&mut self, cx: &mut Context, lanes: &mut Lanes) {
        self.instances.values_mut().for_each(|it| it.certify_early_tips(cx, lanes));
    }

    /// Leaves the views of all such proposals, which makes everybody leave them.
    pub fn withdraw(&mut self, cx: &mut Context) {
        for number in self.undecided() {
            if self.instances.get(&number).is_some_and(|it| it.early_since().is_some()) {
                tracing::info!(instance = %number, "withdrawing a proposal: a batch in it has no certificate");
                self.instance(cx, number).leave_view(cx, true);
            }
        }
    }

    fn leave_if_abandoned(&mut self, cx: &mut Context, number: BlockNumber) {
        let (view, _) = self.view(cx, number);
        // A leader that is passed over too cannot be relied on to open its view.
        let everybody = self.is_abandoned(cx, number, view.next());
        if self.is_abandoned(cx, number, view) || (everybody && self.has_stopped(number)) {
            self.instance(cx, number).leave_view(cx, everybody);
        }
    }

    pub fn resend(&self, cx: &mut Context, to: &ValidatorSet) {
        let begun = self.undecided().into_iter().filter_map(|number| self.instances.get(&number));
        begun.for_each(|instance| instance.resend(cx, to));
    }

    /// An open instance, which begins here if it has not yet.
    fn instance(&mut self, cx: &Context, number: BlockNumber) -> &mut Instance {
        assert!(self.open.contains(&number), "instance {number} is not open (rules A11 and K4)");
        let begin = || Instance::new(cx, number, self.leaders[&number], &[]);
        self.instances.entry(number).or_insert_with(begin)
    }

    fn is_decided(&self, number: BlockNumber) -> bool {
        number <= self.head || self.decided.contains(&number)
    }

    /// The open instances that are not decided, in order.
    pub fn undecided(&self) -> Vec<BlockNumber> {
        undecided(&self.open, self.head, &self.decided).collect()
    }

    /// The view that an open instance is in, and its leader if it has one.
    pub fn view(&self, cx: &Context, number: BlockNumber) -> (View, Option<ValidatorId>) {
        let first = || (View(0), cx.rules().has_leader(View(0)).then(|| self.leaders[&number][0]));
        self.instances.get(&number).map_or_else(first, |it| (it.view(), it.leader()))
    }

    /// The leaders of the W instances after the head.
    pub fn leaders(&self) -> &BTreeMap<BlockNumber, Leaders> {
        &self.leaders
    }

    fn is_abandoned(&self, cx: &Context, number: BlockNumber, view: View) -> bool {
        cx.rules().has_leader(view) && number <= self.abandoned.0[view.0 as usize]
    }

    /// A fresh cut that has this validator's vote, or waits for it.
    pub fn cut(&self, number: BlockNumber, digest: &Digest) -> Option<&Cut> {
        self.instances.get(&number)?.cut(digest)
    }

    /// Whether this validator is a proposer in the instance's current view, and has yet to propose.
    pub fn may_propose(&self, cx: &Context, number: BlockNumber) -> bool {
        let leads = || self.view(cx, number).1.is_none_or(|leader| leader == cx.me());
        self.instances.get(&number).map_or_else(leads, |it| it.may_propose(cx))
    }

    /// Whether any message of the instance has been sent or handled here.
    pub fn has_begun(&self, number: BlockNumber) -> bool {
        self.instances.contains_key(&number)
    }

    /// Whether a proposal has been made or heard in the instance's current view.
    pub fn has_proposal(&self, number: BlockNumber) -> bool {
        self.instances.get(&number).is_some_and(Instance::has_proposal)
    }

    /// Whether a later instance is decided or under way. Its block must wait for this one's.
    pub fn is_overtaken(&self, number: BlockNumber) -> bool {
        self.decided.range(number.next()..).next().is_some()
            || self.instances.range(number.next()..).any(|it| it.1.is_under_way())
    }

    /// Whether waiting to propose would gain nothing: others have proposed, or a lock dictates the cut.
    pub fn is_pressing(&self, number: BlockNumber) -> bool {
        self.instances.get(&number).is_some_and(Instance::has_voted) || self.is_dictated(number)
    }

    /// Whether this validator has sent its view change in the instance's current view.
    pub fn has_stopped(&self, number: BlockNumber) -> bool {
        self.instances.get(&number).is_some_and(Instance::has_stopped)
    }

    /// Whether a lock dictates the cut of the instance's current view.
    pub fn is_dictated(&self, number: BlockNumber) -> bool {
        self.instances.get(&number).is_some_and(|it| it.dictated().is_some())
    }

    /// Whether a proposal of this validator's that is still current reaches as far as `tip`.
    pub fn has_proposed(&self, tip: &Tip) -> bool {
        self.instances.values().map(Instance::proposed).any(|tips| {
            let place = tips.binary_search_by_key(&tip.lane, |it| it.lane);
            place.is_ok_and(|place| tips[place].id() >= tip.id())
        })
    }
}

fn undecided(
    open: &RangeInclusive<BlockNumber>,
    head: BlockNumber,
    decided: &BTreeSet<BlockNumber>,
) -> impl Iterator<Item = BlockNumber> {
    let open = (open.start().0..=open.end().0).map(BlockNumber);
    open.filter(move |number| *number > head && !decided.contains(number))
}
