//! The handle from which everything starts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use tidelog_api::{
    MAX_SMALL_RESPONSE_BYTES, Overview, ReadRequest, ReceiptRequest, Status, StatusRequest,
};
use tidelog_core::{Committee, Payment, Position, Proof, Receipt, Slot, ValidatorId, Verifier};
use tokio::time::{Instant, timeout};

use crate::chains::Chains;
use crate::connection::Connection;
use crate::head::Head;
use crate::page_timer::{Interruption, PageTimer};
use crate::read::Scope;
use crate::rotation::Rotation;
use crate::validators::{ATTEMPT_TIMEOUT, Validators, answered};
use crate::{
    EntryReader, Error, Options, Outcome, Read, Reader, Saved, Saves, Scan, Search, Select, Sender,
    SlotContent, Traffic, audit, outcomes, pipeline, text,
};

/// A read of any topic proves a slot's leaf. One that few use downloads least.
const RARE_TOPIC: &[u8] = b"tidelog/no-topic";

/// What a validator may let a client do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// To submit transactions.
    Submit,
    /// To read the log and its receipts.
    Read,
}

/// A client of one cluster. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    validators: Validators,
    head: Head,
}

impl Client {
    /// A client that finds validator `i` at `addresses[i]`: a URL or `host:port`. It connects to
    /// none of them yet.
    pub fn new(
        committee: Arc<Committee>,
        addresses: Vec<String>,
        options: Options,
    ) -> Result<Self, Error> {
        Ok(Self {
            validators: Validators::new(committee, addresses, options)?,
            head: Head::default(),
        })
    }

    /// A slot from which to count a payment's lifetime. It is proven to be ordered, and to come after all
    /// that was saved 10 s ago. While calls keep coming it is renewed in the background, and they do not wait.
    pub async fn head(&self) -> Result<Slot, Error> {
        self.head.recent(&self.validators).await
    }

    /// A slot that is proven to be ordered, and to come after all that was saved before this call.
    pub async fn fresh_head(&self) -> Result<Slot, Error> {
        Ok(self.head.fresh(&self.validators).await?.0)
    }

    /// Submits a payment, and returns a receipt which shows that it counts: at that position, or at an
    /// earlier copy. If it never will, that is [`Error::Expired`]. Calling this again is always safe.
    pub async fn pay(&self, payment: &Payment) -> Result<Receipt, Error> {
        let began = Instant::now();
        let unpaid = |error| match error {
            Error::Timeout { after, trouble } => Error::Unpaid { after, trouble },
            error => error,
        };
        let saved = self.submit(payment.bytes().clone()).await.map_err(unpaid)?;
        // Some copy may count, so no denial or failure from here on means that nothing was paid.
        self.conclude(payment, saved, began).await.map_err(|error| match unpaid(error) {
            error @ (Error::Expired(_) | Error::Early(_) | Error::Unpaid { .. }) => error,
            error => Error::Unpaid { after: began.elapsed(), trouble: Some(Box::new(error)) },
        })
    }

    /// The rest of [`pay`](Self::pay), once a copy is `saved`.
    async fn conclude(
        &self,
        payment: &Payment,
        mut saved: Saved,
        began: Instant,
    ) -> Result<Receipt, Error> {
        let (validity, timeout) = (payment.validity(), self.validators.options.timeout);
        let mut home = self.home();
        let (head, witness) = loop {
            let slot = saved.position.slot;
            if validity.contains(slot) {
                return Ok(saved.receipt(0));
            }
            if slot >= validity.first() {
                break (slot, saved.validator);
            }
            // Anybody can have sent that copy, and its validator takes this for a retry (rule E4).
            let (head, witness) = self.head.fresh(&self.validators).await?;
            if head.next() < validity.first() {
                return Err(Error::Early(validity.first()));
            }
            home = self.another(saved.validator);
            if head >= validity.expiry || home == saved.validator || began.elapsed() > timeout {
                break (head, witness);
            }
            saved = self.submit_at(home, payment.bytes().clone()).await?;
        };
        let payments = std::slice::from_ref(payment);
        match outcomes::find(&self.validators, payments, head, witness).await?[0] {
            Outcome::Counted(position) => self.receipt_from(witness, position).await,
            Outcome::Never => Err(Error::Expired(validity.expiry)),
            Outcome::Open => {
                let early = Error::unavailable(home, "it proves only a copy that came too early");
                Err(Error::Unpaid { after: began.elapsed(), trouble: Some(Box::new(early)) })
            }
        }
    }

    /// What has become of each of `payments`, with proof. This reads one of their topics over the slots
    /// of their validity, so a payer on a thin link should give all its payments a topic of its own.
    pub async fn outcomes(&self, payments: &[Payment]) -> Result<Vec<Outcome>, Error> {
        let (head, witness) = self.head.fresh(&self.validators).await?;
        outcomes::find(&self.validators, payments, head, witness).await
    }

    /// Starts a search for the first valid copy of each of `payments`, up to and including slot `head`, which
    /// `witness` has shown to be ordered. It downloads least if they have a topic in common.
    pub fn search(&self, payments: &[Payment], head: Slot, witness: ValidatorId) -> Search {
        let topic = outcomes::common_topic(payments);
        Search::new(self.validators.clone(), topic, payments.iter(), head, witness)
    }

    /// Starts a read of what counts: each payment once, with its payer.
    pub fn entries(&self, select: Select) -> EntryReader {
        EntryReader::new(self.validators.clone(), select)
    }

    /// Submits one transaction, and waits until it is saved.
    pub async fn submit(&self, transaction: Bytes) -> Result<Saved, Error> {
        self.submit_at(self.validators.home(), transaction).await
    }

    async fn submit_at(&self, first: ValidatorId, transaction: Bytes) -> Result<Saved, Error> {
        let (mut sender, mut saves) = self.pipeline_at(first);
        sender.send(vec![transaction]).await?;
        let after = self.validators.options.timeout;
        match timeout(after, saves.next()).await {
            Ok(saved) => saved.unwrap_or(Err(Error::Stopped)),
            Err(_) => Err(Error::Timeout { after, trouble: saves.trouble().map(Box::new) }),
        }
    }

    /// Starts a stream of submissions. What goes into the [`Sender`] is retried until it comes out
    /// of the [`Saves`] with a verified proof. This needs a tokio runtime.
    pub fn pipeline(&self) -> (Sender, Saves) {
        self.pipeline_at(self.validators.home())
    }

    /// The same, but with failover it prefers validator `first` to home.
    pub fn pipeline_at(&self, first: ValidatorId) -> (Sender, Saves) {
        pipeline::start(self.validators.clone(), first)
    }

    /// The calls with which a payer has its signed batches carried, and reads its chain.
    pub fn chains(&self) -> Chains {
        Chains::new(self.validators.clone())
    }

    /// Any validator but `failed` that this client may use. Without failover that is home all the same.
    pub fn another(&self, failed: ValidatorId) -> ValidatorId {
        let others = self.validators.candidates().into_iter().filter(|it| *it != failed);
        others.choose(&mut rand::rng()).unwrap_or(failed)
    }

    /// Starts a read of the log as it is, with every copy of a payment.
    pub fn read(&self, read: Read) -> Reader {
        Reader::new(self.validators.clone(), read, Scope::default())
    }

    /// Follows every copy that is listed under `topic`, valid or not, with proof that none is missing.
    pub fn follow_topic(&self, topic: Bytes, from: Slot) -> Reader {
        let read =
            Read { from: Position { slot: from, index: 0 }, follow: true, ..Read::default() };
        let scope = Scope { topic: Some(topic), ..Scope::default() };
        Reader::new(self.validators.clone(), read, scope)
    }

    /// Starts a verified read of `slots` that misses no copy under `topic`. While the proof of the topic
    /// is late it reads them whole, so it needs only one validator that has downloaded them.
    pub fn scan(&self, topic: &[u8], slots: Range<Slot>) -> Scan {
        Scan::new(self.validators.clone(), Some(topic), slots, self.validators.home())
    }

    /// The verified receipt of any position. It is a page receipt, unless the batch is a liar's.
    /// One that keeps arriving is waited for, until the largest would have come at 4 KB/s.
    pub async fn receipt(&self, position: Position) -> Result<Receipt, Error> {
        self.receipt_from(self.validators.home(), position).await
    }

    /// The same, but with failover it asks validator `first` before home.
    pub async fn receipt_from(
        &self,
        first: ValidatorId,
        position: Position,
    ) -> Result<Receipt, Error> {
        self.receipt_patiently(first, position, Duration::ZERO).await
    }

    /// The same, but a validator may be silent for at least `patience`, as on a thin link that many calls share.
    pub async fn receipt_patiently(
        &self,
        first: ValidatorId,
        position: Position,
        patience: Duration,
    ) -> Result<Receipt, Error> {
        let request = ReceiptRequest { slot: position.slot.0, index: position.index };
        let limit = if self.validators.options.failover {
            ATTEMPT_TIMEOUT
        } else {
            self.validators.options.timeout
        };
        let mut candidates = self.validators.candidates();
        candidates.sort_by_key(|validator| *validator != first);
        let mut rotation = Rotation::new(candidates, Some(self.validators.tries()));
        let (mut timer, mut first_failure) =
            (PageTimer::new(self.validators.options.failover), None);
        loop {
            let validator = rotation.present();
            let mut stub = self.validators.stub(validator);
            // A single answer shows nothing of itself until it is whole.
            let arrived = self.validators.connections[validator.index()].arrived();
            let answer = stub.get_receipt(request);
            let error = match timer.wait(validator, limit.max(patience), &arrived, answer).await {
                Ok(it) => {
                    match audit::receipt(&self.validators.committee, position, it.into_inner()) {
                        Ok(receipt) => return Ok(receipt),
                        Err(lie) => lie.by(validator),
                    }
                }
                Err(Interruption::Failed(error)) => error,
                Err(Interruption::CutOff) => {
                    rotation.cut_off(self.home());
                    continue;
                }
            };
            if !rotation.fail(&error, false) {
                return Err(first_failure.unwrap_or(error));
            }
            if !matches!(error, Error::VoteOnly { .. }) {
                first_failure.get_or_insert(error);
            }
        }
    }

    /// All that is saved in the slot of `position`, which must hold a transaction. That takes one receipt and
    /// the batch, so it is the way to prove many of them. With failover it asks validator `first` before home.
    /// The receipt is fetched [with `patience`](Self::receipt_patiently).
    pub async fn saved_slot(
        &self,
        first: ValidatorId,
        position: Position,
        patience: Duration,
    ) -> Result<Saved, Error> {
        let content = self.content_of(first, position.slot);
        let (receipt, (content, validator)) =
            tokio::try_join!(self.receipt_patiently(first, position, patience), content)?;
        Saved::of_slot(self.validators.committee.thresholds(), receipt.proof, content, validator)
            .ok_or_else(|| Error::unavailable(first, "its receipt proves only part of the batch"))
    }

    /// The same for a valid `slot`, but always with compact receipts, whose size does not grow with the batch.
    /// It fails until f + 1 validators have downloaded the slot.
    pub async fn compact_slot(&self, first: ValidatorId, slot: Slot) -> Result<Saved, Error> {
        let topic = Some(Bytes::from_static(RARE_TOPIC));
        let scope = Scope { topic, keeps_first_leaf: true, ..Scope::default() };
        let mut reader = self.reader_of(first, slot, scope);
        let (log, witness) = loop {
            let page = reader.next().await.unwrap_or(Err(Error::Stopped))?;
            if let Some(log) = reader.first_leaf.take() {
                break (log, page.validator);
            }
        };
        drop(reader);
        let (content, validator) = self.content_of(witness, slot).await?;
        let proof = Proof::Compact { log, path: Vec::new() };
        Saved::of_slot(self.validators.committee.thresholds(), proof, content, validator)
            .ok_or_else(|| {
                Error::unavailable(validator, "its batch is not that of the slot's leaf")
            })
    }

    /// All of `slot`, verified, and who has served it.
    async fn content_of(
        &self,
        first: ValidatorId,
        slot: Slot,
    ) -> Result<(SlotContent, ValidatorId), Error> {
        let mut reader = self.reader_of(first, slot, Scope::default());
        loop {
            let page = reader.next().await.unwrap_or(Err(Error::Stopped))?;
            if let Some(content) = page.slots.into_iter().next() {
                return Ok((content, page.validator));
            }
        }
    }

    fn reader_of(&self, first: ValidatorId, slot: Slot, scope: Scope) -> Reader {
        let read = Read { from: Position { slot, index: 0 }, ..Read::default() };
        let scope = Scope { until: Some(slot.next()), first: Some(first), ..scope };
        Reader::new(self.validators.clone(), read, scope)
    }

    /// Whether a validator would serve this client a read: false if home only votes or denies that, and
    /// all others that it may use deny it. It is an error if home gives no answer.
    pub async fn may_read(&self) -> Result<bool, Error> {
        for validator in self.validators.candidates() {
            let request = ReadRequest { from: u64::MAX, ..ReadRequest::default() };
            let mut stub = self.validators.stub(validator);
            let is_home = validator == self.validators.home();
            match answered(validator, ATTEMPT_TIMEOUT, stub.read(request)).await {
                Err(Error::Denied { .. }) => {}
                Err(Error::VoteOnly { .. }) if is_home => {}
                Err(error) if is_home => return Err(error),
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Whether `validator` lets this client use `right` now. Nothing is submitted, and nothing is read.
    pub async fn try_right(&self, validator: ValidatorId, right: Right) -> Result<(), Error> {
        self.validators.require_member(validator)?;
        let stub = self.validators.connections[validator.index()].shared();
        let mut stub = stub.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
        // Each is read to its end, so that it no longer counts against this client's limit of requests.
        let call = async {
            match right {
                Right::Submit => {
                    let mut answers = stub.submit(futures::stream::empty()).await?.into_inner();
                    while answers.message().await?.is_some() {}
                }
                Right::Read => {
                    let request = ReadRequest { from: u64::MAX, ..ReadRequest::default() };
                    let mut pages = stub.read(request).await?.into_inner();
                    while pages.message().await?.is_some() {}
                }
            }
            Ok(())
        };
        answered(validator, ATTEMPT_TIMEOUT, call).await
    }

    /// The validator that it asks first.
    pub fn home(&self) -> ValidatorId {
        self.validators.home()
    }

    /// Makes `home` the validator that it and its clones ask first from now on, for a client that had to be made
    /// before that was known. Only the first call counts, and only with failover. The token does not move.
    pub fn settle_home(&self, home: ValidatorId) {
        self.validators.settle_home(home);
    }

    /// What `validator` says about itself. Nothing in it can be verified.
    pub async fn status(&self, validator: ValidatorId) -> Result<Status, Error> {
        self.validators.require_member(validator)?;
        let stub = self.validators.connections[validator.index()].shared();
        let mut stub = stub.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
        let answer = answered(validator, ATTEMPT_TIMEOUT, stub.get_status(StatusRequest {}));
        let mut status = answer.await?.into_inner();
        text::clean_status(&mut status);
        Ok(status)
    }

    /// A clone with connections of its own. Readers that are not polled fill their connection's
    /// flow-control window, and would hold up the receipts of a pipeline that shared it.
    pub fn separate(&self) -> Self {
        let mut clone = self.clone();
        clone.validators.connections =
            self.validators.connections.iter().map(Connection::separate).collect();
        clone
    }

    /// What `validator` has heard of all of them. That cannot be verified either.
    pub async fn overview(&self, validator: ValidatorId) -> Result<Overview, Error> {
        self.validators.require_member(validator)?;
        let mut stub = self.validators.connections[validator.index()].shared();
        let answer = answered(validator, ATTEMPT_TIMEOUT, stub.get_overview(StatusRequest {}));
        let mut overview = answer.await?.into_inner();
        text::clean_overview(&mut overview);
        Ok(overview)
    }

    /// What this client and its clones have exchanged with each validator so far, by id.
    pub fn traffic(&self) -> Vec<Traffic> {
        self.validators.connections.iter().map(Connection::traffic).collect()
    }
}
