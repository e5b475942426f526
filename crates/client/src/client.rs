//! The handle from which everything starts.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_api::{
    MAX_SMALL_RESPONSE_BYTES, Overview, ReadRequest, ReceiptRequest, Status, StatusRequest,
};
use tidelog_core::{
    Addresses, ApprovedCharter, Cluster, Committee, NodeId, Operator, Position, Receipt, Signers,
    Slot, Timestamp, ValidatorId, Verifier,
};
use tokio::time::{Instant, timeout};

use crate::chains::Chains;
use crate::confirmation::Confirmed;
use crate::connection::{Stub, answered};
use crate::members::numbered;
use crate::race::first_answer;
use crate::read::Scope;
use crate::recent_head::Head;
use crate::validators::{ATTEMPT_TIMEOUT, Validators};
use crate::{
    Alerts, Delivery, EntryReader, Error, ForkWatch, Landmark, Options, Reached, Read, Reader,
    Receipts, Saved, Saves, Scan, Select, Sender, StatementWriter, Traffic, ViewKeys, audit,
    charters, fresh_acks, period, pipeline, text,
};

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
    confirmed: Confirmed,
}

impl Client {
    /// A client of `cluster`, which follows its handovers from the newest epoch that it knows. It connects to
    /// nobody yet.
    pub fn of(cluster: Cluster, options: Options) -> Result<Self, Error> {
        let (head, confirmed) = Default::default();
        Ok(Self { validators: Validators::new(cluster, options)?, head, confirmed })
    }

    /// The same, given the founders' `committee`. It finds founder `i` at `addresses[i]`: a URL or `host:port`.
    pub fn new(
        committee: Arc<Committee>,
        addresses: Vec<String>,
        options: Options,
    ) -> Result<Self, Error> {
        let n = committee.thresholds().n;
        if addresses.len() != n {
            return Err(Error::Setup(format!("{} addresses for {n} validators", addresses.len())));
        }
        let addresses =
            addresses.into_iter().map(|client| Addresses { peer: String::new(), client });
        let mut cluster =
            Cluster::new(committee, addresses.collect(), vec![Operator::default(); n]);
        cluster.mirrors = options.mirrors.clone();
        Self::of(cluster, options)
    }

    /// The cluster with all the handovers that this client has followed. It verifies receipts of all those epochs.
    pub fn cluster(&self) -> Arc<Cluster> {
        self.validators.epochs.members().cluster.clone()
    }

    /// The keys with which it and its clones open sealed payments.
    pub fn view_keys(&self) -> &ViewKeys {
        &self.validators.view_keys
    }

    /// The cluster, after asking the validators for later handovers. It fails only if none of them answers. No other
    /// call needs this, since each notices a handover by itself.
    pub async fn update(&self) -> Result<Arc<Cluster>, Error> {
        self.validators.epochs.update().await.map(|()| self.cluster())
    }

    /// A cluster that `has_it`, or else one whose newest epoch is proven to have lasted until this call. Only that
    /// shows that no charter has something, since all nodes that answer [`Self::update`] may have missed one.
    pub async fn look_for(&self, has_it: impl Fn(&Cluster) -> bool) -> Result<Arc<Cluster>, Error> {
        charters::look_for(&self.validators, false, has_it).await
    }

    /// Has it ask for later handovers every few seconds, for as long as it or a clone exists. A client that can be
    /// idle for long needs this, or all the validators that it knows may have left. This needs a tokio runtime.
    pub fn keep_up(&self) {
        tokio::spawn(charters::keep_up(Arc::downgrade(&self.validators.epochs)));
    }

    /// Gives `charter` to home and one other validator, to be ordered. Success is only their word, so repeat this
    /// every few seconds until [`Self::update`] shows the next epoch. [`Error::Refused`] says why they will not.
    pub async fn propose(&self, charter: &ApprovedCharter) -> Result<(), Error> {
        charters::propose(&self.validators, charter).await
    }

    /// A slot that is proven to be ordered, and to come after all that was saved 10 s ago.
    /// While calls keep coming it is renewed in the background, and they do not wait.
    pub async fn head(&self) -> Result<Slot, Error> {
        self.head.recent(&self.validators).await
    }

    /// A slot that is proven to be ordered, and to come after all that was saved before this call.
    pub async fn fresh_head(&self) -> Result<Slot, Error> {
        self.head.fresh(&self.validators).await
    }

    /// Starts a read of what counts: each payment once, with its payer.
    pub fn entries(&self, select: Select) -> EntryReader {
        let delivery = self.delivery(&select);
        EntryReader::new(self.validators.clone(), select, Some(delivery))
    }

    /// The same for a caller that holds pages back before it gives them out. It must review them with
    /// a [`Self::delivery`] of its own, since this reader never fails with [`Error::Misled`].
    pub fn read_ahead(&self, select: Select) -> EntryReader {
        EntryReader::new(self.validators.clone(), select, None)
    }

    /// What keeps track of the pages that such a caller gives out.
    pub fn delivery(&self, select: &Select) -> Delivery {
        Delivery::new(self.validators.clone(), select.topic.is_some(), select.from)
    }

    /// Adds the slots of `topic` before `until` to those that have been `seen`, so that a
    /// [`Tail`](crate::Tail) of another client can be compared with them.
    pub async fn read_tail(
        &self,
        topic: bytes::Bytes,
        seen: &mut crate::Seen,
        until: Slot,
    ) -> Result<(), Error> {
        crate::tail::read(&self.validators, topic, seen, until).await
    }

    /// The slot of the newest [`Error::Misled`] that any of its reads may have been given.
    pub fn last_refuted(&self) -> Option<Slot> {
        self.validators.reviews.record.borrow().refutations.last().map(|it| it.slot)
    }

    /// If so many signers are proven faulty that no read by topic will be attested again: the last
    /// slot about which one of them was found to lie.
    pub fn signers_lost_at(&self) -> Option<Slot> {
        let findings = self.validators.epochs.members().findings.clone().ok()??;
        findings.borrow().signers_lost_at()
    }

    /// A watch over a read of entries that continues the log in which `last` was read. One that `follows` outlasts failures.
    pub fn fork_watch(&self, last: Option<Landmark>, follows: bool) -> ForkWatch {
        ForkWatch::new(self.validators.beside_pages(), last, follows)
    }

    /// Where the log's time reaches `time`, or that it has not yet. Both are proven.
    pub async fn find_time(&self, time: Timestamp) -> Result<Reached, Error> {
        period::find(&self.validators, time, false).await
    }

    /// The same for the end of a period. If `until` has passed by this machine's clock, it waits for
    /// the log to reach it, or fails.
    pub async fn find_end(&self, until: Timestamp) -> Result<Reached, Error> {
        period::find_end(&self.validators, until).await
    }

    /// Starts the statement of `topic` for a `period` that is over.
    pub async fn statement(
        &self,
        topic: Bytes,
        period: Range<Timestamp>,
    ) -> Result<StatementWriter, Error> {
        StatementWriter::start(self.validators.clone(), topic, period).await
    }

    /// Submits one plain transaction, and waits until it is saved. The timeout does not run while its upload is moving.
    pub async fn submit(&self, transaction: Bytes) -> Result<Saved, Error> {
        let (mut sender, mut saves) = self.pipeline();
        match sender.send(vec![transaction]).await {
            // If it has stopped already, `saves` says why.
            Ok(_) | Err(Error::Stopped) => {}
            Err(error) => return Err(error),
        }
        let (after, began) = (self.validators.options.timeout, Instant::now());
        while let Some(left) = after.checked_sub(saves.stalled_for(began.elapsed())) {
            if let Ok(saved) = timeout(left, saves.next()).await {
                return saved.unwrap_or(Err(Error::Stopped));
            }
        }
        Err(Error::Timeout { after, trouble: saves.trouble().map(Box::new) })
    }

    /// Starts a stream of submissions. What goes into the [`Sender`] is retried until it comes out
    /// of the [`Saves`] with a verified proof. This needs a tokio runtime.
    pub fn pipeline(&self) -> (Sender, Saves) {
        pipeline::start(self.validators.clone())
    }

    /// The calls with which a payer has its signed batches carried, and reads its chain.
    pub fn chains(&self) -> Chains {
        Chains::new(self.validators.clone())
    }

    /// Starts a read of the log as it is, with all that does not count.
    pub fn read(&self, read: Read) -> Reader {
        Reader::new(self.validators.clone(), read, Scope::default())
    }

    /// Starts a verified read of `slots` that misses nothing under `topic`. While the proof of the topic
    /// is late it reads them whole, so it needs only one validator that has downloaded them.
    pub fn scan(&self, topic: &[u8], slots: Range<Slot>) -> Scan {
        Scan::new(self.validators.clone(), topic, slots)
    }

    /// The verified receipt of any position. It is a page receipt, unless the batch is a liar's.
    /// One that keeps arriving is waited for, however thin the link. That of a sealed payment has
    /// its disclosure, if the client's view keys open it.
    pub async fn receipt(&self, position: Position) -> Result<Receipt, Error> {
        self.disclosed(self.find_receipt(None, position).await?)
    }

    /// The same, but with failover it asks validator `first` before any other.
    pub async fn receipt_from(
        &self,
        first: ValidatorId,
        position: Position,
    ) -> Result<Receipt, Error> {
        self.disclosed(self.find_receipt(Some(NodeId::founder(first)), position).await?)
    }

    fn disclosed(&self, mut receipt: Receipt) -> Result<Receipt, Error> {
        self.view_keys().disclose(&self.cluster(), &mut receipt).map(|()| receipt)
    }

    /// The same `receipt` with acks of the newest epoch, or [`Error::Forged`]. Any f + 1 keys of a former epoch can
    /// forge a receipt of that epoch. A compact one is renewed only while validators sign checkpoints.
    pub async fn renew(&self, receipt: Receipt) -> Result<Receipt, Error> {
        fresh_acks::renew(&self.validators, receipt).await
    }

    /// Succeeds if the keys of the newest epoch prove all that `receipt` says. Unlike renewing, that needs no checkpoint.
    /// Many receipts are confirmed fastest in the order of the log, since one answer then serves hundreds of blocks.
    pub async fn confirm(&self, receipt: &Receipt) -> Result<(), Error> {
        self.confirmed.confirm(&self.validators, receipt).await
    }

    async fn find_receipt(
        &self,
        first: Option<NodeId>,
        position: Position,
    ) -> Result<Receipt, Error> {
        let request = ReceiptRequest { slot: position.slot.0, index: position.index };
        let ask = |source, mut stub: Stub| async move {
            let (source, answer) = (numbered(source), stub.get_receipt(request).await);
            let answer = answer.map_err(|status| Error::from_status(source, &status))?.into_inner();
            audit::receipt(
                (&*self.validators.epochs.committee()?, self.validators.past()),
                position,
                answer,
            )
            .map_err(|it| it.by(source))
        };
        first_answer(&self.validators, || self.validators.readers(first), ask).await
    }

    /// Whether `validator` lets this client use `right` now. Nothing is submitted, and nothing is read.
    pub async fn try_right(&self, validator: ValidatorId, right: Right) -> Result<(), Error> {
        self.validators.require_member(validator)?;
        let stub = self.lasting_stub(validator);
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

    /// What the reads by topic of this client and its clones have found wrong with signers and payers.
    pub fn alerts(&self) -> Alerts {
        self.validators
            .epochs
            .members()
            .findings
            .iter()
            .flatten()
            .next()
            .map(|it| it.borrow().alerts())
            .unwrap_or_default()
    }

    /// The validator that it asks first.
    pub fn home(&self) -> ValidatorId {
        self.validators.home()
    }

    /// Whether it asks others than home. Without [`Options::failover`] it does so once its chosen node has left, though
    /// not for plain submissions.
    pub fn fails_over(&self) -> bool {
        self.validators.fails_over()
    }

    /// Makes `home` the validator that it and its clones ask first from now on, for a client that had to be made
    /// before that was known. Only the first call counts, and only with failover. The token does not move.
    pub fn settle_home(&self, home: ValidatorId) {
        self.validators.settle_home(home);
    }

    /// What `validator` says about itself, or the mirror with that id. Nothing in it can be verified.
    pub async fn status(&self, validator: ValidatorId) -> Result<Status, Error> {
        self.validators.require_node(validator)?;
        let stub = self.lasting_stub(validator);
        let mut stub = stub.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
        let answer = answered(validator, ATTEMPT_TIMEOUT, stub.get_status(StatusRequest {}));
        let mut status = answer.await?.into_inner();
        text::clean_status(&mut status);
        Ok(status)
    }

    /// A clone on the same connections, with other [`Options::receipts`] and [`Options::memos`].
    #[must_use]
    pub fn with(&self, receipts: Receipts, memos: Option<PathBuf>) -> Self {
        let mut clone = self.clone();
        let options = Arc::make_mut(&mut clone.validators.options);
        (options.receipts, options.memos) = (receipts, memos);
        clone
    }

    /// A client whose reads by topic can confirm a statement for a verifier that relies on `agree` of the `chosen`
    /// nodes, though some of those may have left. [`Signers::confirming`] says who attests then.
    pub fn confirming(&self, chosen: &[NodeId], agree: usize) -> Result<Self, Error> {
        let signers = Signers::confirming(&self.cluster(), chosen, agree).map_err(|_| {
            Error::Unattested(format!(
                "{agree} signers must attest, but fewer are left among the chosen ones and the listed mirrors; \
                 lower `agree`, or ask for a new statement with other signers"
            ))
        })?;
        let mut clone = self.clone();
        let Validators { epochs, options, reviews, late_check, .. } = &mut clone.validators;
        (*reviews, *late_check) = Default::default();
        Arc::make_mut(options).signers = signers;
        *epochs = epochs.with(options.clone());
        Ok(clone)
    }

    /// A clone on the same connections, whose reads list every sealed payment as unreadable.
    pub fn without_view_keys(&self) -> Result<Self, Error> {
        let (mut clone, options) = (self.clone(), Options { sealed: true, ..Options::default() });
        clone.validators.view_keys = Arc::new(ViewKeys::new(&self.cluster(), options.into())?);
        Ok(clone)
    }

    /// A clone with connections of its own. Readers that are not polled fill their connection's
    /// flow-control window, and would hold up the receipts of a pipeline that shared it.
    pub fn separate(&self) -> Self {
        Self { validators: self.validators.separate(), ..self.clone() }
    }

    /// What `validator` has heard of all of them. That cannot be verified either.
    pub async fn overview(&self, validator: ValidatorId) -> Result<Overview, Error> {
        self.validators.require_node(validator)?;
        let mut stub = self.lasting_stub(validator);
        let answer = answered(validator, ATTEMPT_TIMEOUT, stub.get_overview(StatusRequest {}));
        let mut overview = answer.await?.into_inner();
        text::clean_overview(&mut overview);
        Ok(overview)
    }

    /// What this client and its clones have exchanged with the holders of each seat so far, and then with each mirror.
    pub fn traffic(&self) -> Vec<Traffic> {
        self.validators.epochs.members().traffic()
    }

    fn lasting_stub(&self, node: ValidatorId) -> Stub {
        let source = NodeId(node.0);
        self.validators.open_on(source, self.validators.lasting_connection(source)).0
    }
}
