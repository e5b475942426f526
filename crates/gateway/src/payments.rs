//! Paying, and asking about a payment: what HTTP and gRPC have in common.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::{FutureExt, StreamExt, stream};
use prometheus_client::metrics::gauge::Gauge;
use serde::Serialize;
use tidelog_chain::{KeyHash, Request, Role, Verdict};
use tidelog_client::{Client, check_key};
use tidelog_core::{Envelope, Position, Receipt, Sealed, Slot, Timestamp};
use tidelog_daemon::DiskWatch;
use tokio::sync::{OnceCell, oneshot, watch};
use tokio::time::{timeout, timeout_at};

use crate::Refusal;
use crate::budget::{Application, Pool};
use crate::chain_end::ChainEnd;
use crate::driver::{
    Exposure, Fit, Handle, Known, Offered, Sequence, Settled, Vetting, wall_clock,
};
use crate::earlier::{self, Fate, Import, Turn};
use crate::folder::Record;
use crate::metrics::Metrics;
use crate::readers::Readers;
use crate::receipts::Receipts;
use crate::request::{self, Draft, is_party, repeats};
use crate::reuse::{Age, Reuse};

/// How long a single request waits for the chain to be read.
const READ_WAIT: Duration = Duration::from_secs(5);

/// How long a cancellation waits for its outcome, which leaves time to answer that it is pending.
const CANCEL_WAIT: Duration = Duration::from_secs(10);

/// The pause before an import that has failed goes on.
const IMPORT_AGAIN: Duration = Duration::from_secs(5);

/// The pause before a group that has exceeded its application's share is offered again.
const OFFER_AGAIN: Duration = Duration::from_millis(10);

/// How many old keys of one group are looked up again at once.
const LOOKED_UP: usize = 512;

/// The requests that can wait for the driver, each of which counts [`KEY_BYTES`] more for its look-up.
pub const OFFERED_BYTES: usize = 16 << 20;
const KEY_BYTES: usize = 1024;

/// How long a comparison waits for one batch. Its download goes on for the retry.
const BATCH_WAIT: Duration = Duration::from_secs(60);

/// Each application has its own, and so waits only behind its own requests.
#[derive(Clone)]
pub struct Payments {
    pub application: Application,
    pub client: Client,
    pub driver: Handle,
    pub offers: Arc<Pool>,
    pub chain_end: ChainEnd,
    pub exposure: Exposure,
    pub receipts: Receipts,
    /// For the answers to payments, which must not wait behind questions about old keys.
    pub first_receipts: Receipts,
    pub reuse: Reuse,
    pub readers: Readers,
    /// The keys of an earlier release's outbox, which the chain does not know.
    pub import: Option<Import>,
    /// Tells the driver what the nodes say while none lets it submit.
    pub denial: watch::Sender<Option<Refusal>>,
    pub disk: DiskWatch,
    pub metrics: Metrics,
}

/// What has become of a key, for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Recorded(Record),
    /// It is saved there, as an earlier release's outbox has it.
    SavedEarlier(Position),
    /// That release has answered that it never counts.
    CancelledEarlier,
}

/// Why a key pays nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Reason {
    Late,
    Cancellation,
}

impl Reason {
    /// `None` for a key that has paid.
    pub fn of(verdict: Verdict) -> Option<Self> {
        match verdict {
            Verdict::Paid(_) => None,
            Verdict::Expired => Some(Self::Late),
            Verdict::Cancelled => Some(Self::Cancellation),
        }
    }

    pub fn detail(self) -> &'static str {
        match self {
            Self::Late => {
                "this payment was ordered after its deadline, and will never count; to try again, use a new key"
            }
            Self::Cancellation => {
                "this payment was cancelled, and will never count; to try again, use a new key"
            }
        }
    }
}

/// What has become of a key so far.
pub enum Status {
    Pending,
    Saved(Box<Receipt>),
    /// Only a key of an earlier release's outbox has no receipt.
    Cancelled(Reason, Option<Box<Receipt>>),
}

impl Status {
    pub fn receipt(&self) -> Option<&Receipt> {
        match self {
            Self::Pending => None,
            Self::Saved(receipt) => Some(receipt),
            Self::Cancelled(_, receipt) => receipt.as_deref(),
        }
    }

    /// The time of its block, in RFC 3339. A key from before protocol 5 was answered without one,
    /// and its answer stays the same (rule X12).
    pub fn time(&self) -> Option<String> {
        Some(self.receipt()?.slot_time().exact()?.time.to_string())
    }

    /// The deadline with which it was ordered, in RFC 3339.
    pub fn not_after(&self) -> Option<String> {
        let transaction = &self.receipt()?.transaction;
        let deadline = match Sealed::parse(transaction.clone()) {
            Some(sealed) => sealed.not_after(),
            None => Envelope::parse(transaction.clone())?.not_after(),
        };
        Some(deadline?.to_string())
    }

    /// Whether this gateway had uploaded it for a former list of parties.
    pub fn is_exposed(&self, exposure: &Exposure) -> bool {
        self.receipt().is_some_and(|it| exposure.has(it.position()))
    }

    /// Those for whom it is sealed, if it is saved.
    pub fn readers(&self, readers: &Readers) -> Vec<String> {
        let Self::Saved(receipt) = self else { return Vec::new() };
        readers.of(receipt)
    }
}

/// The outcome of one payment, or why it gets none. A refusal is rare and large, and so is boxed.
pub type Reply = Result<Outcome, Box<Refusal>>;

/// For how long new keys wait to be taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// For as long as the gateway is starting, or too much is pending. The caller sets a limit.
    ForRoom,
    /// Only for a start that ends soon.
    Briefly,
}

/// Whether the gateway was proven current after some payments had all arrived. Those share one proof, and
/// one wait for it, in however many parts they are accepted.
#[derive(Default)]
pub struct SharedProof(OnceCell<Result<(), Refusal>>);

/// Payments that are pending, settled or refused.
pub struct Accepted {
    /// `None` for those that are pending.
    replies: Vec<Option<Reply>>,
    /// Retries that differ from what their keys have paid, and have no reply yet.
    uncompared: Vec<Retry>,
    settled: oneshot::Receiver<Vec<Settled>>,
    since: Instant,
    /// The replies that an earlier outbox gave, by rising place among all requests.
    earlier: Vec<(usize, Reply)>,
}

/// A request at some place in its group, with the record of its key.
type Retry = (usize, Record, Request);

impl Accepted {
    fn nothing() -> Self {
        let (sender, settled) = oneshot::channel();
        _ = sender.send(Vec::new());
        let (replies, uncompared, earlier) = Default::default();
        Self { replies, uncompared, settled, since: Instant::now(), earlier }
    }
}

impl Payments {
    /// The same, with a share and turns of its own.
    pub fn for_another_application(&self) -> Self {
        let [receipts, first_receipts] = [(); 2].map(|()| self.receipts.for_another_application());
        Self { application: Application::unique(), receipts, first_receipts, ..self.clone() }
    }

    /// Checks what an application asks for, and puts it in an envelope. The parties that it pays
    /// `to` become topics.
    pub fn draft(
        &self,
        key: &str,
        (to, topics): (&[String], &[String]),
        data: &[u8],
        not_after: Option<Timestamp>,
    ) -> Result<Draft, Refusal> {
        self.check_key(key)?;
        let request = request::draft(key, to.iter().chain(topics), data, not_after)?;
        let unlisted = to.iter().filter(|name| !is_party(&self.client.cluster(), name));
        Ok(Draft { request, unlisted: unlisted.cloned().collect() })
    }

    /// Whether an earlier release has taken just this text as a key.
    pub fn is_earlier_key(&self, text: &str) -> bool {
        self.import.as_ref().is_some_and(|import| import.has_key(text))
    }

    /// To refuse an earlier key outside the alphabet would invite a second payment under a mended one.
    fn check_key(&self, key: &str) -> Result<(), Refusal> {
        let refusal = check_key(key).err().filter(|_| !self.is_earlier_key(key));
        refusal.map_or(Ok(()), |error| Err(Refusal::Invalid(error.to_string())))
    }

    /// Takes the new keys among `drafts`, and finds the settled ones. [`Self::compare`] must follow.
    pub async fn accept(
        &self,
        drafts: Vec<Draft>,
        wait: Wait,
        sequence: Option<&Sequence>,
        proof: &SharedProof,
    ) -> Result<Accepted, Refusal> {
        let Some(import) = &self.import else {
            return self.offer(drafts, wait, sequence, proof).await;
        };
        let (mut offered, mut earlier) = (Vec::with_capacity(drafts.len()), Vec::new());
        let mut turn = Turn::default();
        let has_refused = |earlier: &[(usize, Reply)]| matches!(earlier.last(), Some((_, Err(_))));
        for (place, Draft { request, unlisted }) in drafts.into_iter().enumerate() {
            if sequence.is_some() && has_refused(&earlier) {
                earlier.push((place, Err(Refusal::Skipped.into())));
                continue;
            }
            let is_unused = async { Ok(self.driver.status(request.key()).await?.is_none()) };
            let known = import.decided(request.envelope(), is_unused, &mut turn).await;
            let answers =
                |known: earlier::Known| known.answers(request.envelope()).then_some(known.fate);
            match known.map(|known| known.map(answers)) {
                Ok(None) => offered.push(Draft { request, unlisted }),
                Ok(Some(Some(Fate::Signed(envelope)))) => {
                    match request::redraft(&envelope, request.envelope()) {
                        Ok(request) => offered.push(Draft { request, unlisted }),
                        Err(refusal) => earlier.push((place, Err(refusal.into()))),
                    }
                }
                Ok(Some(Some(Fate::Saved(at)))) => {
                    earlier.push((place, Ok(Outcome::SavedEarlier(at))))
                }
                Ok(Some(Some(Fate::Expired))) => {
                    earlier.push((place, Ok(Outcome::CancelledEarlier)))
                }
                Ok(Some(Some(Fate::Undecided))) => unreachable!("it has waited for the search"),
                Ok(Some(None)) => earlier.push((place, Err(Refusal::Conflict.into()))),
                Err(refusal) => earlier.push((place, Err(refusal.into()))),
            }
        }
        self.count(earlier.iter().map(|(_, reply)| reply), earlier.len());
        let accepted = self.offer(offered, wait, sequence, proof).await?;
        sequence.filter(|_| has_refused(&earlier)).into_iter().for_each(Sequence::stop);
        Ok(Accepted { earlier, ..accepted })
    }

    /// The same, for keys that are the chain's to answer.
    async fn offer(
        &self,
        drafts: Vec<Draft>,
        wait: Wait,
        sequence: Option<&Sequence>,
        proof: &SharedProof,
    ) -> Result<Accepted, Refusal> {
        if drafts.is_empty() {
            return Ok(Accepted::nothing());
        }
        let (since, vetting) = (Instant::now(), self.vet(&drafts, proof).await);
        let requests = Arc::new(Vec::from_iter(drafts.into_iter().map(|it| it.request)));
        let offered = self.hand_over(&requests, vetting, wait, sequence).await;
        let refuse_all = |_: &Refusal| _ = self.metrics.refused.inc_by(requests.len() as u64);
        let Offered { mut answers, taken, contested, settled } = offered.inspect_err(refuse_all)?;
        self.confirm_old_keys(&mut answers, &requests, proof).await;
        let (mut replies, mut uncompared) = (Vec::with_capacity(answers.len()), Vec::new());
        for (place, (answer, request)) in answers.into_iter().zip(&*requests).enumerate() {
            replies.push(match answer {
                Ok(Known::Pending) => None,
                Ok(Known::Settled(record)) if request.differs_from(record.verdict) => {
                    uncompared.push((place, record, request.clone()));
                    None
                }
                Ok(Known::Settled(record)) => Some(Ok(Outcome::Recorded(record))),
                Err(refusal) => Some(Err(refusal)),
            });
        }
        self.metrics.accepted.inc_by(taken as u64);
        self.metrics.conflicts.inc_by(contested as u64);
        self.count(replies.iter().flatten(), replies.len() - taken - contested - uncompared.len());
        Ok(Accepted { replies, uncompared, settled, since, earlier: Vec::new() })
    }

    /// Answers the retries in all these `parts` that are not exact.
    pub async fn compare(&self, parts: &mut [Accepted]) {
        let retries = parts.iter_mut().enumerate().flat_map(|(part, it)| {
            let retries = std::mem::take(&mut it.uncompared).into_iter();
            retries.map(move |(place, record, request)| ((part, place), record, request))
        });
        let replies = self.replies_to(retries.collect()).await;
        self.count(replies.iter().map(|(_, reply)| reply), replies.len());
        for ((part, place), reply) in replies {
            parts[part].replies[place] = Some(reply);
        }
    }

    /// Replaces the `answers` whose keys another gateway may have used again since.
    async fn confirm_old_keys(
        &self,
        answers: &mut [Result<Known, Box<Refusal>>],
        requests: &[Request],
        proof: &SharedProof,
    ) {
        let settled = answers.iter().enumerate().filter_map(|(place, answer)| match answer {
            Ok(Known::Settled(record)) => Some((place, *record)),
            _ => None,
        });
        let (mut settled, mut old) = (Vec::from_iter(settled), Vec::new());
        settled.sort_unstable_by_key(|(_, record)| record.position);
        for batch in settled.chunk_by(|one, next| one.1.position.slot == next.1.position.slot) {
            match self.reuse.age(self.application, batch[0].1, wall_clock()).await {
                Age::Young => break,
                age => old.extend(batch.iter().map(|(place, _)| (*place, age))),
            }
        }
        let confirm = async |key, age: Age| {
            age.admit(proof.0.get_or_init(|| self.become_current()).await.clone())?;
            match self.driver.status(key).await? {
                Some(known @ Known::Settled(_)) => Ok(known),
                _ => Err(Refusal::Interrupted("the key has just been forgotten".into())),
            }
        };
        let mut confirmed = stream::iter(old)
            .map(|(place, age)| confirm(requests[place].key(), age).map(move |it| (place, it)))
            .buffer_unordered(LOOKED_UP);
        while let Some((place, answer)) = confirmed.next().await {
            answers[place] = answer.map_err(Box::new);
        }
    }

    /// Finds those of `drafts` that must be refused if their keys are new. This gateway's charter
    /// and its history may both be old, so a refusal is final only once both are proven current.
    async fn vet(&self, drafts: &[Draft], proof: &SharedProof) -> Vetting {
        let started = self.driver.condition().ok().filter(|it| !it.is_starting);
        let read_until = started.map_or(Slot(0), |it| it.next_slot);
        let find = || {
            let cluster = self.client.cluster();
            let objection = |(place, it): (_, &Draft)| Some((place, it.objection(&cluster)?));
            BTreeMap::from_iter(drafts.iter().enumerate().filter_map(objection))
        };
        let mut objections = find();
        if !objections.is_empty() {
            match proof.0.get_or_init(|| self.become_current()).await {
                Ok(()) => objections = find(),
                Err(doubt) => objections.values_mut().for_each(|it| it.clone_from(doubt)),
            }
        }
        Vetting { read_until, objections: Arc::new(objections) }
    }

    /// Succeeds once the gateway knows every charter that was in force before this call, and every
    /// key that had counted. One barrier proves both, since only the newest epoch can sign it.
    async fn become_current(&self) -> Result<(), Refusal> {
        let read = async { self.driver.catch_up(self.chain_end.fresh().await?).await.ok() };
        match timeout(READ_WAIT, read).await {
            Ok(Some(())) => Ok(()),
            _ => Err(Refusal::Behind(self.driver.condition().map_err(Refusal::Halted)?.next_slot)),
        }
    }

    async fn hand_over(
        &self,
        requests: &Arc<Vec<Request>>,
        vetting: Vetting,
        wait: Wait,
        sequence: Option<&Sequence>,
    ) -> Result<Offered, Refusal> {
        let bytes = requests.iter().map(|it| it.envelope().bytes().len() + KEY_BYTES).sum();
        let offer = || async {
            let _share = self.offers.take(self.application, bytes).await;
            self.driver.offer(self.application, requests, sequence.cloned(), vetting.clone()).await
        };
        self.patiently(wait, offer).await
    }

    /// Uses up `key` unless it is saved (rule X10), and says what has become of it. If that is
    /// still pending, its cancellation is on the disk.
    pub async fn cancel(&self, key: &str) -> Result<Status, Refusal> {
        let give_up_at = tokio::time::Instant::now() + CANCEL_WAIT;
        if let Some(name) = self.name_in_chain(key).await? {
            let requests = Arc::new(vec![request::cancellation(&name)?]);
            let Offered { mut answers, settled, .. } = self
                .hand_over(
                    &requests,
                    self.vet(&[], &SharedProof::default()).await,
                    Wait::Briefly,
                    None,
                )
                .await?;
            answers.remove(0).map_err(|refusal| *refusal)?;
            if let Ok(Err(_)) = timeout_at(give_up_at, settled).await {
                return Err(self.driver.why_dropped());
            }
        }
        self.status(key).await
    }

    /// The key under which the chain has the outcome of `key`, unless an earlier outbox has that.
    async fn name_in_chain(&self, key: &str) -> Result<Option<Vec<u8>>, Refusal> {
        self.check_key(key)?;
        let Some(import) = &self.import else { return Ok(Some(key.into())) };
        match import.look_up(key.as_bytes(), None).await?.map(|known| known.fate) {
            // Nothing may be called unpaid that a retry could still find saved.
            None if import.has_stray(key) => {
                let known = self.driver.status(KeyHash::of(key.as_bytes())).await?;
                known.map(|_| Some(key.into())).ok_or(Refusal::Stray)
            }
            None => Ok(Some(key.into())),
            Some(Fate::Signed(envelope)) => Ok(Some(envelope.key().into())),
            Some(Fate::Saved(_) | Fate::Expired) => Ok(None),
            Some(Fate::Undecided) => Err(Refusal::Importing),
        }
    }

    /// Counts the `replies` to some requests, `untaken` of which have added no key.
    fn count<'a>(&self, replies: impl Iterator<Item = &'a Reply> + Clone, untaken: usize) {
        let refusals = replies.filter_map(|reply| reply.as_ref().err());
        let conflicts = refusals.clone().filter(|it| ***it == Refusal::Conflict).count();
        let refused = refusals.count();
        self.metrics.recognised.inc_by((untaken - refused) as u64);
        self.metrics.conflicts.inc_by(conflicts as u64);
        self.metrics.refused.inc_by((refused - conflicts) as u64);
    }

    /// Waits for the outcome of each, or says why it gets none.
    pub async fn outcomes(&self, accepted: Accepted) -> Result<Vec<Reply>, Refusal> {
        let (Accepted { mut replies, settled, since, earlier, .. }, mut retries) =
            (accepted, vec![]);
        for Settled { place, fit, record, other } in
            settled.await.map_err(|_| self.driver.why_dropped())?
        {
            replies[place] = Some(match (record, other) {
                (None, _) => Err(Refusal::Skipped.into()),
                (Some(record), Some(request)) if fit == Fit::Same => {
                    retries.push((place, record, *request));
                    continue;
                }
                // The request itself was not kept, since nothing would bound such requests' memory.
                (Some(_), Some(_)) => {
                    Err(Refusal::Interrupted("another request has paid this key meanwhile".into())
                        .into())
                }
                (Some(Record { verdict: Verdict::Paid(_), .. }), None) if fit == Fit::Other => {
                    Err(Refusal::Conflict.into())
                }
                (Some(record), None) => Ok(Outcome::Recorded(record)),
            });
        }
        for (place, reply) in self.replies_to(retries).await {
            replies[place] = Some(reply);
        }
        self.metrics.answer_seconds.observe(since.elapsed().as_secs_f64());
        let mut all = Vec::with_capacity(replies.len() + earlier.len());
        let mut replies = replies.into_iter().map(|reply| reply.expect("all are settled"));
        for (place, reply) in earlier {
            all.extend(replies.by_ref().take(place - all.len()));
            all.push(reply);
        }
        all.extend(replies);
        Ok(all)
    }

    /// The status of a `key` that has just got this `outcome`, without another round of the driver. The first
    /// receipt too is made from the disk, so that all later ones are the same.
    pub async fn status_after(&self, key: &str, outcome: Outcome) -> Result<Status, Refusal> {
        match outcome {
            Outcome::Recorded(record) => settled(&self.first_receipts, record).await,
            Outcome::SavedEarlier(_) | Outcome::CancelledEarlier => self.status(key).await,
        }
    }

    /// A gateway that is cut off or shut out calls no key pending, since it may never finish one.
    pub async fn status(&self, key: &str) -> Result<Status, Refusal> {
        match (self.find(key).await?, self.driver.condition().ok().and_then(|it| it.exclusion())) {
            (Status::Pending, Some(exclusion)) => Err(exclusion),
            (status, _) => Ok(status),
        }
    }

    async fn find(&self, key: &str) -> Result<Status, Refusal> {
        // Text outside the alphabet is never called unknown, since HTTP may have paid it trimmed.
        self.check_key(key)?;
        let Some(import) = &self.import else { return self.status_in_chain(key.as_bytes()).await };
        let Some(known) = import.look_up(key.as_bytes(), None).await? else {
            return match self.status_in_chain(key.as_bytes()).await {
                Err(Refusal::UnknownKey) if import.has_stray(key) => Err(Refusal::Stray),
                status => status,
            };
        };
        match known.fate.clone() {
            Fate::Saved(at) => Ok(Status::Saved(Box::new(import.receipt(known, at).await?))),
            Fate::Expired => Ok(Status::Cancelled(Reason::Cancellation, None)),
            Fate::Undecided => Ok(Status::Pending),
            Fate::Signed(envelope) => self.status_in_chain(envelope.key()).await,
        }
    }

    async fn status_in_chain(&self, key: &[u8]) -> Result<Status, Refusal> {
        match self.look_up(KeyHash::of(key)).await? {
            Known::Pending => Ok(Status::Pending),
            Known::Settled(record) => settled(&self.receipts, record).await,
        }
    }

    /// A folder may be old or damaged, and another copy may pay. So the chain is read before
    /// a key is called unknown, and before one is answered that may have been used again.
    async fn look_up(&self, key: KeyHash) -> Result<Known, Refusal> {
        let ask = || self.patiently(Wait::Briefly, || self.driver.status(key));
        match ask().await? {
            Some(known @ Known::Settled(record)) => {
                match self.reuse.age(self.application, record, wall_clock()).await {
                    Age::Young => return Ok(known),
                    age => age.admit(self.become_current().await)?,
                }
                return ask().await?.ok_or(Refusal::UnknownKey);
            }
            Some(known) => return Ok(known),
            None => {}
        }
        let refusal = self.become_current().await.err().unwrap_or(Refusal::UnknownKey);
        ask().await?.ok_or(refusal)
    }

    /// Decides what an earlier outbox had left pending (rule X17).
    pub async fn import(&self) {
        let Some(import) = self.import.as_ref().filter(|it| it.needs_search()) else { return };
        while let Err(refusal) = async { import.search(self.driver.claim().await?).await }.await {
            tracing::warn!("the import of the earlier release's outbox waits: {refusal}");
            tokio::time::sleep(IMPORT_AGAIN).await;
        }
        tracing::info!("the earlier release's outbox is imported");
    }

    /// Succeeds if a new key would be taken and paid now. This never waits for the disk.
    pub fn readiness(&self) -> Result<(), Refusal> {
        self.disk.check().map_err(|hang| Refusal::Halted(hang.to_string()))?;
        let state = self.driver.condition().map_err(Refusal::Halted)?;
        let importing = self.import.as_ref().and_then(|import| import.readiness().err());
        state.unreadiness().or(importing).map_or(Ok(()), |why| Err(Refusal::NotReady(why.into())))
    }

    /// Brings the gauges up to date.
    pub fn measure(&self) {
        let (gauges, condition) = (&self.metrics.gauges, self.driver.condition());
        let set = |gauge: &Gauge, value: u64| _ = gauge.set(value.try_into().unwrap_or(i64::MAX));
        set(&gauges.disk_wait_seconds, self.disk.longest_wait().as_secs());
        set(&gauges.halted, condition.is_err().into());
        // A gateway that yields is a sound standby, for however long a balancer makes it do so.
        let yields = |why| why == Refusal::NotReady(Refusal::Yielding.into());
        set(&gauges.can_pay, self.readiness().err().is_none_or(yields).into());
        let Ok(state) = condition else { return };
        set(&gauges.longest_wait_seconds, state.longest_wait.as_secs());
        set(&gauges.full, state.usage.is_full.into());
        set(&gauges.writer, (state.role == Role::Writer).into());
        set(&gauges.cut_off, (state.role == Role::CutOff).into());
        set(&gauges.behind_seconds, state.behind.as_secs());
        gauges.carrier.set(state.carrier.map_or(-1, |it| it.0.into()));
        set(&gauges.unanswered, state.unanswered as u64);
        set(&gauges.pending, state.pending as u64);
        set(&gauges.pending_bytes, state.pending_bytes);
        set(&gauges.pending_limit_bytes, state.pending_limit);
        set(&gauges.disk_bytes, state.usage.bytes);
        set(&gauges.disk_batch_bytes, state.usage.batch_bytes);
        set(&gauges.disk_limit_bytes, state.usage.budget);
        set(&gauges.disk_free_bytes, state.usage.free_bytes);
        let today = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let oldest_time = state.usage.oldest_age.map(|age| today.saturating_sub(age).as_secs());
        set(&gauges.oldest_time, oldest_time.unwrap_or(0));
    }

    async fn patiently<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        wait: Wait,
        call: impl Fn() -> F,
    ) -> Result<T, Refusal> {
        loop {
            match (call().await, wait) {
                (Err(Refusal::Busy | Refusal::Starting(_)), Wait::ForRoom) => {
                    tokio::time::sleep(OFFER_AGAIN).await;
                    self.driver.wait_for(|it| it.role != Role::Starting).await?;
                }
                (Err(starting @ Refusal::Starting(_)), Wait::Briefly) => {
                    let started = self.driver.wait_for(|it| !it.is_starting);
                    timeout(READ_WAIT, started).await.map_err(|_| starting)??;
                }
                (result, _) => return result,
            }
        }
    }

    /// The reply to each of `retries`, which takes the payment that its key has paid. They go in the
    /// log's order, so each batch is loaded once. After one failure, no other is waited for.
    async fn replies_to<P>(&self, mut retries: Vec<(P, Record, Request)>) -> Vec<(P, Reply)> {
        retries.sort_unstable_by_key(|(_, record, _)| record.position);
        let (mut replies, mut last_batch, mut failure) = (Vec::new(), None, None::<Refusal>);
        for (place, record, request) in retries {
            let receipt = match failure.clone() {
                None => timeout(BATCH_WAIT, self.receipts.next(record, &mut last_batch)).await,
                Some(failure) => Ok(Err(failure)),
            };
            let late = || Refusal::Interrupted("the batch of that key is still on its way".into());
            let reply = receipt
                .unwrap_or_else(|_| Err(late()))
                .inspect_err(|it| failure = Some(it.clone()));
            let reply = reply.and_then(|receipt| match self.readers.paid(&receipt) {
                Some(paid) if repeats(request.envelope(), &paid) => Ok(Outcome::Recorded(record)),
                _ => Err(Refusal::Conflict),
            });
            replies.push((place, reply.map_err(Box::new)));
            tokio::task::coop::consume_budget().await;
        }
        replies
    }
}

async fn settled(receipts: &Receipts, record: Record) -> Result<Status, Refusal> {
    let receipt = Box::new(receipts.of(record).await?);
    Ok(match Reason::of(record.verdict) {
        None => Status::Saved(receipt),
        Some(reason) => Status::Cancelled(reason, Some(receipt)),
    })
}
