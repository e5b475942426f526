//! Holding each page of a read by topic until its signers have attested to it (rules U5 and X15).
//!
//! [`Payee`](tidelog_core::Payee) decides. This gets it the attestations and batches that it asks for, and says why a read waits.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_core::{
    Attestation, Block, Charter, Claim, ClaimedSlot, Committee, Culprit, Digest, NodeId, Ruling,
    Signers, Slot, Stance,
};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::attestations::{FromSigner, Received, Subscription};
use crate::fallbacks::Shortage;
use crate::findings::SharedFindings;
use crate::judging::{judge_batch, judge_block};
use crate::members::numbered;
use crate::reviews::has_stance;
use crate::unserved::cause;
use crate::validators::Validators;
use crate::{Error, late_check};

/// How long a read waits in silence for signers that are down or late.
const PATIENCE: Duration = Duration::from_secs(3);
/// How often it looks whether that time is up.
const TICK: Duration = Duration::from_millis(250);
/// A source that attests this much later than enough other signers holds its readers up.
const LAG: Duration = Duration::from_millis(500);
/// For how many accepted claims a slower signer's dissent is still noticed.
const REVIEWED: usize = 64;

/// An accepted claim, with the ranks of the signers whose attestations have yet to come.
type Accepted = (Claim, Vec<usize>);

/// What becomes of the claims that a read accepts before all signers are heard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Unheard {
    /// The client [reviews](crate::reviews) them, and a [`Delivery`](crate::Delivery) tells the application.
    Reviewed,
    /// The read calls [`Vetting::hear_all`] after each page.
    Awaited,
    /// Nothing, since the read gives its pages to nobody.
    Dropped,
}

/// All requests of one read in one epoch share it. Dropping it ends the requests to the signers.
pub(crate) struct Vetting {
    /// With connections that carry no pages, behind which attestations would queue.
    validators: Validators,
    epoch: u64,
    committee: Arc<Committee>,
    charter: Arc<Charter>,
    findings: SharedFindings,
    signers: Signers,
    received: watch::Sender<Received>,
    _subscriptions: JoinSet<Infallible>,
    /// Since when a page has been held, and its last claim, without the payments.
    held: Mutex<Option<(Instant, Claim)>>,
    /// The last accepted claims to which not every signer agrees so far.
    accepted: Mutex<VecDeque<Accepted>>,
    unheard: Unheard,
    /// The start of the first block whose accepted claim has been refuted, unless the client is told that.
    misled_at: OnceLock<Slot>,
    /// How far enough signers had attested at some recent time.
    pacemaker: Mutex<(Instant, Slot)>,
    /// Keeps this read's wait among the findings.
    alert: Mutex<Option<Arc<str>>>,
}

impl Vetting {
    /// Begins to follow the signers at `from`. It is `None` for a client that relies on checkpoints.
    pub fn start(
        validators: &Validators,
        from: Slot,
        unheard: Unheard,
    ) -> Result<Option<Arc<Self>>, Error> {
        let (members, validators) = (validators.epochs.members(), validators.beside_pages());
        let Some(findings) = members.findings.clone()? else { return Ok(None) };
        late_check::start(&validators);
        let signers = findings.borrow().payee.signers().clone();
        let received = watch::Sender::new(Received::new(from, signers.iter().count()));
        let subscriptions = signers.iter().enumerate().map(|(rank, signer)| {
            let (validators, received) = (validators.clone(), received.clone());
            Subscription { validators, received, signer: signer.id, rank, epoch: members.epoch() }
                .run()
        });
        let (_subscriptions, (held, accepted, misled_at, alert)) =
            (subscriptions.collect(), Default::default());
        Ok(Some(Arc::new(Self {
            validators,
            epoch: members.epoch(),
            committee: members.committee.clone(),
            charter: members.cluster.charter(),
            findings,
            signers,
            received,
            _subscriptions,
            held,
            accepted,
            unheard,
            misled_at,
            pacemaker: Mutex::new((Instant::now(), from)),
            alert,
        })))
    }

    /// The slots of `claim` once they are believed, or none if another source has given them meanwhile.
    pub async fn vet(&self, source: NodeId, mut claim: Claim) -> Result<Vec<ClaimedSlot>, Error> {
        let (mut received, mut findings) = (self.received.subscribe(), self.findings.subscribe());
        let slots = claim.take_slots();
        self.received.send_if_modified(|it| it.want(claim.block()));
        self.validators.ranking.on_proven(source, claim.end());
        while claim.end() > self.received.borrow().next() {
            self.review()?;
            self.hear(&mut claim, 0..self.signers.iter().count());
            match self.findings.update(|it| it.payee.rule(source, &claim)) {
                Ruling::Accept => {
                    let ranks = (0..self.signers.iter().count()).collect();
                    self.accepted.lock().push_back((claim, ranks));
                    return Ok(slots);
                }
                Ruling::Refuse => {
                    self.validators.require_unconvicted(source)?;
                    let reason = self.explain(Some(&claim));
                    return Err(Error::FalseAnswer { validator: numbered(source), reason });
                }
                Ruling::Judge(slot) => {
                    judge_batch(&self.validators, &self.findings, (source, claim.clone()), slot);
                }
                Ruling::JudgeBlock => self.judge_block(),
                Ruling::Wait => {}
            }
            let since = self.held.lock().as_ref().map_or_else(Instant::now, |(since, _)| *since);
            *self.held.lock() = Some((since, claim.clone()));
            tokio::select! {
                _ = received.changed() => {}
                _ = findings.changed() => {}
            }
        }
        Ok(Vec::new())
    }

    /// The attestations to `root` for a `block` whose claim was just accepted, each with its signer's node id.
    pub fn attestations(&self, block: &Block, root: Digest) -> Vec<(NodeId, Attestation)> {
        let (received, charter) = (self.received.borrow(), &self.charter);
        let words = self.signers.iter().zip(&received.signers).filter_map(|(signer, from)| {
            // A client knows a validator by its seat. The mirrors of epoch 0 are in no charter.
            let node = charter.terms().nodes().find(|(_, key)| **key == signer.key);
            Some((node.map_or(signer.id, |(node, _)| node.id), from.on(block)?))
        });
        words.filter(|(_, word)| word.topics == root).collect()
    }

    /// The end of the furthest block that a page of this read has proven to be ordered, attested or not.
    pub fn proven_end(&self) -> Slot {
        self.received.borrow().wanted()
    }

    /// Whether enough signers say that they have attested to `slot` or a later one.
    pub fn has_word_of(&self, slot: Slot) -> bool {
        let received = self.received.borrow();
        received.signers.iter().filter(|it| it.has_passed(slot)).count() >= self.signers.agree()
    }

    /// A signer that is ahead of `source`, if that lags behind enough of them. Its pages may then keep
    /// coming, and yet be the only thing that the read waits for.
    pub fn quicker_than(&self, source: NodeId) -> Option<NodeId> {
        let (received, mut pacemaker) = (self.received.borrow(), self.pacemaker.lock());
        let rank = self.signers.iter().position(|it| it.id == source)?;
        if pacemaker.0.elapsed() < LAG {
            return None;
        }
        let reaches = self.signers.iter().zip(&received.signers);
        let mut reaches = Vec::from_iter(reaches.map(|(signer, from)| (from.reach(), signer.id)));
        reaches.sort_unstable();
        let (reach, signer) = reaches[reaches.len() - self.signers.agree()];
        let (_, due) = std::mem::replace(&mut *pacemaker, (Instant::now(), reach));
        let lags = received.signers[rank].reach().max(received.wanted()) < due;
        (lags && received.is_drained(rank)).then_some(signer)
    }

    /// The read has all slots before `next`.
    pub fn advance_to(&self, next: Slot) {
        if next <= self.received.borrow().next() {
            return;
        }
        (*self.held.lock(), *self.alert.lock()) = (None, None);
        let oldest = self.first_unsettled();
        self.received.send_modify(|it| it.advance_to(next, oldest.unwrap_or(next)));
    }

    /// Waits for up to `patience` until every signer that is not proven faulty agrees to the
    /// slots that the read has given, and returns whether they do. It does not wait for a signer that
    /// is down, and waits as long as it takes for a dissent to be judged.
    pub async fn hear_all(&self, patience: Duration) -> Result<bool, Error> {
        let (mut received, mut findings) = (self.received.subscribe(), self.findings.subscribe());
        let (began, next) = (Instant::now(), self.received.borrow().next());
        loop {
            self.review()?;
            let is_all = self.accepted.lock().iter().all(|(it, _)| it.block().first_slot >= next);
            if !self.findings.borrow().is_contested() {
                if is_all || began.elapsed() >= patience || !self.may_hear_more() {
                    if self.unheard == Unheard::Awaited {
                        // Later claims are of a page that another source has yet to give.
                        self.accepted.lock().retain(|(it, _)| it.end() > next);
                    }
                    return Ok(is_all);
                }
            } else if self.cannot_judge_since(began) {
                return Err(self.give_up());
            }
            self.judge_block();
            tokio::select! {
                _ = received.changed() => {}
                _ = findings.changed() => {}
                () = sleep(TICK) => {}
            }
        }
    }

    /// Ends once the signers cannot serve the read: with why it is to download whole batches, if it
    /// `may_fall_back`, or else with its error. One that `follows` outlasts signers that are down or
    /// late, and raises an alert meanwhile. Cancelling this loses nothing.
    pub async fn failure(&self, follows: bool, may_fall_back: bool) -> Result<Shortage, Error> {
        let mut findings = self.findings.subscribe();
        loop {
            self.review()?;
            self.judge_block();
            if self.findings.borrow().payee.has_too_few_signers() {
                return Err(self.give_up());
            }
            let (left, is_held) = (self.signers_left(), self.held.lock().is_some());
            let mut are_down = left < self.signers.agree();
            if may_fall_back && self.findings.borrow().allow_a_fallback() {
                if self.is_held_for(PATIENCE) || (are_down && is_held) {
                    return Ok(self.shortage());
                }
                // While any signer is left, the next slot can be read whole.
                are_down = left == 0;
            }
            if !follows && (are_down || self.are_overdue()) {
                return Err(self.give_up());
            }
            let was_raised = self.alert.lock().is_some();
            let mut alert = None;
            if are_down || self.is_held_for(PATIENCE) {
                let why = self.explain_wait();
                if !was_raised {
                    tracing::warn!(%why, "a read by topic waits for its signers");
                }
                alert = Some(self.findings.update(|it| it.note_waiting(&why)));
            }
            *self.alert.lock() = alert;
            let _ = timeout(TICK, findings.changed()).await;
        }
    }

    /// Why the page that it holds is not attested, if it holds one.
    pub fn shortage_of_page(&self) -> Option<Shortage> {
        let is_held = self.held.lock().is_some();
        is_held.then(|| self.shortage())
    }

    fn shortage(&self) -> Shortage {
        let (why, received) = (self.explain_wait(), self.received.borrow());
        let signers = self.signers.iter().zip(&received.signers);
        let failing = signers.filter(|(_, from)| from.failure().is_some()).map(|(it, _)| it.id);
        Shortage { why, failing: failing.collect() }
    }

    /// What to say of a read that has ended with `error`. Its sources are not to blame for a page that was held.
    pub fn blame(&self, error: Error) -> Error {
        if let Err(misled) = self.review() {
            return misled;
        }
        let is_cause =
            self.is_held_for(PATIENCE) || self.findings.borrow().payee.has_too_few_signers();
        if is_cause { self.give_up() } else { error }
    }

    /// Gives `claim` the attestations that have come from the signers with these `ranks`, and
    /// returns the ranks of the others.
    fn hear(&self, claim: &mut Claim, ranks: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let mut unheard = Vec::new();
        for rank in ranks {
            let word = self.received.borrow().signers[rank].on(claim.block());
            match self.signers.iter().nth(rank).zip(word) {
                Some((signer, word)) => _ = claim.hear(&*self.committee, signer, &word),
                None => unheard.push(rank),
            }
        }
        unheard
    }

    /// Gives the accepted claims the attestations that have come since. Unless the client reviews
    /// those claims, it fails for good once one of them is refuted.
    pub fn review(&self) -> Result<(), Error> {
        let mut accepted = self.accepted.lock();
        let kept = if self.unheard == Unheard::Awaited { usize::MAX } else { REVIEWED };
        let mut surplus = accepted.len().saturating_sub(kept);
        accepted.retain_mut(|(claim, unheard)| {
            let awaited = std::mem::take(unheard);
            *unheard = self.hear(claim, awaited.iter().copied());
            if *unheard != awaited {
                self.findings.update(|it| it.payee.review(claim));
            }
            let payee = &self.findings.borrow().payee;
            if payee.refutes(claim) {
                match self.unheard {
                    Unheard::Reviewed => self.validators.reviews.refute(claim),
                    _ => _ = self.misled_at.get_or_init(|| claim.block().first_slot),
                }
            }
            let has = |stance| has_stance(payee, claim, stance);
            let is_old = surplus > 0;
            surplus = surplus.saturating_sub(1);
            has(Stance::Dissents) || (has(Stance::Silent) && !is_old)
        });
        self.misled_at.get().map_or(Ok(()), |slot| Err(Error::Misled(*slot)))
    }

    /// The start of the first accepted block to which not every signer agrees so far.
    pub fn first_unsettled(&self) -> Option<Slot> {
        self.accepted.lock().iter().map(|(claim, _)| claim.block().first_slot).min()
    }

    /// Whether an accepted claim lacks the attestation of a signer that is neither down nor faulty.
    fn may_hear_more(&self) -> bool {
        let accepted = self.accepted.lock();
        let (findings, received) = (self.findings.borrow(), self.received.borrow());
        self.signers.iter().zip(&received.signers).enumerate().any(|(rank, (signer, from))| {
            from.failure().is_none()
                && !findings.payee.is_proven(Culprit::Node(signer.id))
                && accepted.iter().any(|(_, unheard)| unheard.contains(&rank))
        })
    }

    fn judge_block(&self) {
        judge_block(&self.validators, &self.findings);
    }

    fn give_up(&self) -> Error {
        self.findings.update(|it| it.unattested_reads += 1);
        Error::Unattested(self.explain_wait())
    }

    fn is_held_for(&self, time: Duration) -> bool {
        self.held.lock().as_ref().is_some_and(|(since, _)| since.elapsed() >= time)
    }

    /// Whether a disputed batch cannot be fetched, and a whole timeout has passed since `began`.
    fn cannot_judge_since(&self, began: Instant) -> bool {
        began.elapsed() >= self.validators.options.timeout
            && self.findings.borrow().fetch_failure.is_some()
    }

    /// Whether a page has waited a whole timeout for enough signers to say anything, or for a batch
    /// that nobody serves. Other sources may go on sending that page, so the read does not run out
    /// of patience by itself.
    fn are_overdue(&self) -> bool {
        let since = self.held.lock().as_ref().map(|(since, _)| *since);
        if since.is_some_and(|it| self.cannot_judge_since(it)) {
            return true;
        }
        let block = self.held.lock().as_ref().map(|(_, claim)| *claim.block());
        let heard =
            |block| self.received.borrow().signers.iter().filter_map(|it| it.on(&block)).count();
        self.is_held_for(self.validators.options.timeout)
            && block.is_some_and(|it| heard(it) < self.signers.agree())
    }

    /// How many signers may attest to what the read needs next. The others are faulty, or have been failing for a while.
    fn signers_left(&self) -> usize {
        let held = self.held.lock().as_ref().map(|(_, claim)| claim.block().first_slot);
        let (findings, received) = (self.findings.borrow(), self.received.borrow());
        let needed = received.next().max(held.unwrap_or_default());
        let is_down = |it: &FromSigner| {
            !it.has_passed(needed)
                && it.failure().is_some_and(|(since, _)| since.elapsed() >= PATIENCE)
        };
        let left = (self.signers.iter().zip(&received.signers)).filter(|(signer, from)| {
            !is_down(from) && !findings.payee.is_proven(Culprit::Node(signer.id))
        });
        left.count()
    }

    fn explain_wait(&self) -> String {
        let mut held = self.held.lock().clone().map(|(_, claim)| claim);
        held.iter_mut().for_each(|claim| _ = self.hear(claim, 0..self.signers.iter().count()));
        self.explain(held.as_ref())
    }

    /// Where each signer stands, on `claim` if there is one.
    fn explain(&self, claim: Option<&Claim>) -> String {
        let (findings, received) = (self.findings.borrow(), self.received.borrow());
        let payee = &findings.payee;
        let parts = self.signers.iter().zip(&received.signers).map(|(signer, from)| {
            let (name, stance) = (&signer.name, claim.map(|it| payee.stance(signer.id, it)));
            match (stance, from.failure()) {
                _ if payee.is_proven(Culprit::Node(signer.id)) => {
                    format!("{name} is proven faulty")
                }
                (Some(Stance::Agrees), _) => format!("{name} attests"),
                (Some(Stance::Dissents), _) => format!("{name} attests to other contents"),
                (_, Some((_, error))) => format!("{name} is missing ({})", cause(error)),
                (Some(_), None) => format!("{name} is missing (no valid attestation has come)"),
                (None, None) => format!("{name} has not failed"),
            }
        });
        let obstacle = findings.fallbacks.obstacle().map(String::from);
        let parts =
            Vec::from_iter(parts.chain(findings.fetch_failure.clone()).chain(obstacle)).join("; ");
        let slot = received.next().max(claim.map(|it| it.block().first_slot).unwrap_or_default());
        format!("{} of the signers must attest to slot {slot}: {parts}", self.signers.agree())
    }
}

impl Drop for Vetting {
    fn drop(&mut self) {
        drop(self.review());
        if self.unheard == Unheard::Reviewed {
            let Validators { reviews, epochs, .. } = &self.validators;
            let claims = self.accepted.get_mut().drain(..).map(|(claim, _)| claim).collect();
            reviews.take_over(&epochs.members(), (self.epoch, &self.signers), claims);
        }
    }
}
