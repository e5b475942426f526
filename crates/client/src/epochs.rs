//! Following the cluster from epoch to epoch (rule H9).
//!
//! Only a handover proof takes the client forward, and nothing takes it back. It looks for proofs in two cases:
//!
//! - A source names a later epoch. Its answers are then held until it has been asked for the proofs, so a false
//!   claim delays only the liar's own answers.
//! - A source cannot be reached, and so may have left. Another is then asked, at most once in [`SEARCH_EVERY`]. That is
//!   also so for a client that keeps to one node, since a leaver that is switched off cannot tell it.
//!
//! A source that has named no epoch is first asked for that alone. The proofs of several epochs are large, so
//! sources [take turns](crate::downloads) to send those.
//!
//! A client with a store takes answers only in an epoch that its next start would know of.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tidelog_api::{self as api, Handovers, HandoversRequest};
use tidelog_core::{Cluster, Committee, NodeId, ValidatorId, Verifier};
use tokio::sync::{Mutex as Turn, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{Connection, Stub, answered};
use crate::downloads::Downloads;
use crate::error::Lie;
use crate::members::{Members, numbered};
use crate::{Error, Options};

/// How long a source gets for one page of proofs. That has about 1 MiB, and the link may be thin.
const FETCH_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a caller waits for one source, while no proofs are arriving or being verified.
const ASK_TIMEOUT: Duration = Duration::from_secs(5);
/// A disk that hangs keeps the client in the old epoch no longer than this.
const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time between two searches in one epoch.
const SEARCH_EVERY: Duration = Duration::from_secs(5);
/// After how long a search asks one more source.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// A search ends after this many denials, since many clients are admitted only at home.
const MOST_DENIALS: usize = 3;
/// How many sources [`Epochs::update`] asks at once.
const ASKED_AT_ONCE: usize = 64;

/// One client's progress through the epochs, which all its clones share.
pub(crate) struct Epochs {
    members: watch::Sender<Arc<Members>>,
    options: Arc<Options>,
    /// Once it is set, this takes the place of the home in `options`.
    pub later_home: OnceLock<ValidatorId>,
    /// The newest epoch for which the store had a file at the start, sound or not.
    stored: u64,
    /// The newest epoch that the cluster file has, or that the store has a file for by now.
    durable: Arc<AtomicU64>,
    /// Whether an attempt to store the proofs has failed, and has not been repeated.
    is_unstored: Arc<AtomicBool>,
    /// Held while proofs are verified, so that none is verified twice.
    entering: Turn<()>,
    /// Held while the node with that id is asked.
    fetching: Mutex<BTreeMap<NodeId, Arc<Turn<()>>>>,
    downloads: Downloads,
    /// Held during a search. It has the epoch in which the last one ended, and when.
    searching: Arc<Turn<Option<(u64, Instant)>>>,
}

impl Epochs {
    pub fn new(mut cluster: Cluster, options: Arc<Options>) -> Result<Arc<Self>, Error> {
        let stored = options.proofs.as_ref().map_or(Ok(0), |store| store.load(&mut cluster))?;
        // The next start may have an older cluster file.
        let has_failed = options.proofs.as_ref().is_some_and(|store| store.save(&cluster).is_err());
        let is_unstored = Arc::new(has_failed.into());
        let durable = Arc::new(stored.max(cluster.epoch()).into());
        let members = Members::first(cluster, &options)?;
        if members.epoch() < stored {
            members.require_safe_token(&options)?;
        }
        let members = watch::Sender::new(Arc::new(members));
        let (later_home, entering, fetching, searching) = Default::default();
        Ok(Arc::new(Self {
            members,
            options,
            later_home,
            stored,
            durable,
            is_unstored,
            entering,
            fetching,
            downloads: Downloads::default(),
            searching,
        }))
    }

    /// Goes on from the same epoch by itself, with other `options`. The token stays with the node that it is for.
    pub fn with(&self, options: Arc<Options>) -> Arc<Self> {
        let members = self.members();
        let members = members.next((*members.cluster).clone(), &options);
        let (entering, fetching, searching) = Default::default();
        Arc::new(Self {
            members: watch::Sender::new(Arc::new(members)),
            options,
            later_home: self.later_home.clone(),
            stored: self.stored,
            durable: self.durable.clone(),
            is_unstored: self.is_unstored.clone(),
            entering,
            fetching,
            downloads: Downloads::default(),
            searching,
        })
    }

    pub fn members(&self) -> Arc<Members> {
        self.members.borrow().clone()
    }

    pub fn newest(&self) -> u64 {
        self.members.borrow().epoch()
    }

    /// The source that is asked first.
    pub fn home(&self) -> ValidatorId {
        self.members().home(*self.later_home.get().unwrap_or(&self.options.home), &self.options)
    }

    /// The only keys by which a live answer may be signed.
    pub fn committee(&self) -> Result<Arc<Committee>, Error> {
        let members = self.members();
        if members.epoch() < self.stored {
            return Err(Error::LostProof(members.epoch() + 1));
        }
        self.require_durable(members.epoch())?;
        match members.unknown_protocol() {
            Some(protocol) => Err(Error::Setup(format!(
                "the cluster has moved to protocol {}, which this release does not speak; upgrade it",
                protocol.0
            ))),
            None => Ok(members.committee.clone()),
        }
    }

    /// Fails if the next start would forget `epoch`, though the client has a store.
    pub fn require_durable(&self, epoch: u64) -> Result<(), Error> {
        let store = self.options.proofs.as_ref().filter(|_| epoch > self.durable.load(Relaxed));
        store.map_or(Ok(()), |it| Err(Error::Unstored(it.0.clone())))
    }

    /// Returns once the client is in an epoch whose members `are_wanted`.
    pub async fn wait_for(&self, are_wanted: impl Fn(&Members) -> bool) {
        drop(self.members.subscribe().wait_for(|it| are_wanted(it)).await);
    }

    /// Asks `source` for its proofs, if the epoch that it has `claimed` is news.
    pub async fn hear(self: &Arc<Self>, source: NodeId, connection: &Connection, claimed: u64) {
        if claimed > self.newest()
            && let Err(error) =
                Box::pin(self.fetch_in_turn(source, connection.clone(), Some(claimed))).await
        {
            tracing::debug!(%error, claimed, "a later epoch is claimed, and not proven");
            self.start_search();
        }
    }

    /// Asks `source` for its proofs. Those that come after this has given up are followed all the same.
    pub async fn ask(
        self: &Arc<Self>,
        source: NodeId,
        connection: Connection,
    ) -> Result<(), Error> {
        let mut fetch = pin!(async { Ok(self.fetch_in_turn(source, connection, None).await) });
        let progress = || (self.downloads.moves(), self.newest());
        loop {
            let before = progress();
            match answered(numbered(source), ASK_TIMEOUT, &mut fetch).await {
                Err(_) if progress() != before || self.entering.try_lock().is_err() => {}
                outcome => return outcome?,
            }
        }
    }

    /// Waits until `source` is not being asked, and then asks it unless the `claimed` epoch is known. That goes on
    /// if this is cancelled, since on a thin link the proofs may take longer than any one caller waits.
    async fn fetch_in_turn(
        self: &Arc<Self>,
        source: NodeId,
        connection: Connection,
        claimed: Option<u64>,
    ) -> Result<(), Error> {
        let turn = self.fetching.lock().entry(connection.way().0).or_default().clone();
        let (turn, epochs) = (turn.lock_owned().await, self.clone());
        if claimed.is_some_and(|it| it <= self.newest()) {
            return Ok(());
        }
        let fetch =
            tokio::spawn(async move { (epochs.fetch(source, &connection, claimed).await, turn).0 });
        fetch.await.unwrap_or(Err(Error::Stopped))
    }

    /// Has some source asked in the background whether there is a later epoch, unless that was just done.
    pub fn start_search(self: &Arc<Self>) {
        let Ok(mut last) = self.searching.clone().try_lock_owned() else { return };
        let is_recent =
            |(epoch, at): (u64, Instant)| epoch == self.newest() && at.elapsed() < SEARCH_EVERY;
        let is_confined = self.members().has_one_port && self.options.spares == Some(Vec::new());
        if !is_confined && !last.is_some_and(is_recent) {
            let epochs = self.clone();
            tokio::spawn(async move {
                // One that has left knows only the handovers up to its own.
                let mut searched = None;
                while searched.replace(epochs.newest()) != searched {
                    epochs.search().await;
                }
                *last = Some((epochs.newest(), Instant::now()));
            });
        }
    }

    /// Returns when no search is under way.
    pub async fn end_of_search(&self) {
        drop(self.searching.lock().await);
    }

    /// Asks one source after another, until one answers.
    async fn search(self: &Arc<Self>) {
        let (mut left, mut open, mut denials) =
            (self.questions(self.sources()), FuturesUnordered::new(), 0);
        let members = self.members();
        if let Some(home) = left.pop_if(|_| members.has_one_port)
            && let (_, Err(Error::Unavailable { .. })) = home.await
        {
            left = self.questions(members.without_token(&self.options));
        }
        while denials < MOST_DENIALS {
            open.extend(left.pop());
            tokio::select! {
                outcome = open.next() => match outcome {
                    Some((_, Err(error))) => denials += usize::from(matches!(error, Error::Denied { .. })),
                    Some((_, Ok(()))) | None => return,
                },
                () = sleep(HEDGE_AFTER), if !left.is_empty() => {}
            }
        }
    }

    /// Asks all sources, until a quorum of the newest epoch knows no later one. It fails only if none answers.
    pub async fn update(self: &Arc<Self>) -> Result<(), Error> {
        let (mut has_answer, mut failure) = (false, None);
        loop {
            let members = self.members();
            let (thresholds, mut level) = (members.committee.thresholds(), 0);
            let mut outcomes = futures::stream::iter(self.questions(self.sources()))
                .buffer_unordered(ASKED_AT_ONCE);
            while level < thresholds.q
                && self.newest() == members.epoch()
                && let Some((source, outcome)) = outcomes.next().await
            {
                has_answer |= outcome.is_ok();
                level += usize::from(outcome.is_ok() && thresholds.contains(numbered(source)));
                if failure.is_none() || numbered(source) == self.home() {
                    failure = outcome.err();
                }
            }
            if self.newest() == members.epoch() {
                return failure.filter(|_| !has_answer).map_or(Ok(()), Err);
            }
        }
    }

    /// A new connection to each source that the client uses.
    fn sources(&self) -> BTreeMap<NodeId, Connection> {
        let (members, home) = (self.members(), self.home());
        let used =
            members.sources().filter(|(it, _)| !members.has_one_port || numbered(*it) == home);
        used.map(|(it, way)| (it, way.separate())).collect()
    }

    /// A question to each of `sources`, in random order. None is asked until it is polled.
    fn questions(
        self: &Arc<Self>,
        sources: BTreeMap<NodeId, Connection>,
    ) -> Vec<impl Future<Output = (NodeId, Result<(), Error>)> + use<>> {
        let mut sources = Vec::from_iter(sources);
        sources.shuffle(&mut rand::rng());
        let question = |(source, connection): (NodeId, Connection)| {
            let epochs = self.clone();
            async move { (source, epochs.ask(source, connection).await) }
        };
        sources.into_iter().map(question).collect()
    }

    /// Follows all the proofs that `source` has. It may have `claimed` an epoch already.
    async fn fetch(
        &self,
        source: NodeId,
        connection: &Connection,
        claimed: Option<u64>,
    ) -> Result<(), Error> {
        if self.is_unstored.swap(false, Relaxed) {
            drop(self.store(self.members().cluster.clone()).await);
        }
        let source = numbered(source);
        let mut claimed = match claimed {
            Some(epoch) => epoch,
            None => page(source, connection.open(None).0, u64::MAX).await?.epoch,
        };
        while claimed > self.newest() {
            let is_far = claimed > self.newest() + 1;
            // Only closing its connection stops the rest of a page that has lost its turn.
            let (stub, arrived) =
                if is_far { connection.separate().open(None) } else { connection.open(None) };
            let download = self.fetch_page(source, stub, claimed);
            claimed = match is_far {
                true => self.downloads.run_in_turn(&arrived, download).await.unwrap_or(Ok(claimed)),
                false => self.downloads.run(&arrived, download).await,
            }?;
        }
        Ok(())
    }

    /// Follows one page of the proofs that lead to the `claimed` epoch, unless another source's come
    /// first. Returns the epoch that `source` claims now.
    async fn fetch_page(
        &self,
        source: ValidatorId,
        stub: Stub,
        claimed: u64,
    ) -> Result<u64, Error> {
        drop(self.entering.lock().await);
        let from = self.newest();
        if claimed <= from {
            return Ok(claimed);
        }
        let Handovers { handovers, epoch, .. } = tokio::select! {
            page = page(source, stub, from) => page?,
            () = self.wait_for(|it| it.epoch() > from) => return Ok(claimed),
        };
        if handovers.is_empty() && epoch > from {
            return Err(Lie::UnprovenEpoch(epoch).by(source));
        }
        self.follow(source, from, handovers).await.map(|()| epoch)
    }

    /// Enters the last epoch of `handovers`, of which the first ends the epoch `from`.
    async fn follow(
        &self,
        source: ValidatorId,
        from: u64,
        handovers: Vec<api::Handover>,
    ) -> Result<(), Error> {
        let _turn = self.entering.lock().await;
        let (before, options) = (self.members(), self.options.clone());
        let mut news = handovers.into_iter().skip((before.epoch() - from) as usize).peekable();
        if news.peek().is_none() {
            return Ok(());
        }
        let verify = move || {
            let mut cluster = Cluster::clone(&before.cluster);
            for handover in news {
                cluster.follow(Arc::new(handover.try_into()?))?;
            }
            Ok::<_, Lie>(before.next(cluster, &options))
        };
        let members = spawn_blocking(verify).await.map_err(|_| Error::Stopped)?;
        let members = members.map_err(|lie| lie.by(source))?;
        if let Err(error) = self.store(members.cluster.clone()).await {
            let folder = self.options.proofs.as_ref().map(|it| it.0.display().to_string());
            tracing::warn!(%error, folder, "cannot store a handover proof");
        }
        tracing::info!(epoch = members.epoch(), "the cluster has entered a new epoch");
        self.members.send_replace(Arc::new(members));
        Ok(())
    }

    async fn store(&self, cluster: Arc<Cluster>) -> std::io::Result<()> {
        let Some(store) = self.options.proofs.clone() else { return Ok(()) };
        let (durable, is_unstored) = (self.durable.clone(), self.is_unstored.clone());
        let save = move || {
            let saved = store.save(&cluster).inspect_err(|_| is_unstored.store(true, Relaxed));
            // A save that fails may still have left an empty file.
            let newest =
                saved.as_ref().map(|()| cluster.epoch()).or_else(|_| store.newest(&cluster));
            durable.fetch_max(newest.unwrap_or(0), Relaxed);
            saved
        };
        timeout(STORE_TIMEOUT, spawn_blocking(save)).await??
    }
}

/// The proofs that `source` has from the one that ends this epoch on, or the first of them.
async fn page(source: ValidatorId, stub: Stub, from_epoch: u64) -> Result<Handovers, Error> {
    let mut stub = stub.max_decoding_message_size(Handovers::MAX_BYTES);
    let call = stub.get_handovers(HandoversRequest { from_epoch });
    Ok(answered(source, FETCH_TIMEOUT, call).await?.into_inner())
}
