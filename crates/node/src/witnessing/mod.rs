//! What tells a validator whether its disk is its newest (rule X18).
//!
//! The *witness* is a folder off the disk, or else the bucket. The commit thread writes each stamp there before it
//! releases anything. The trail, and a bucket beside a folder, get a stamp each second from threads of their own.
//! A start reads all of them, and the orderer judges what they say before it hands out a stamp to write.

mod evidence;
mod former;
mod gate;
mod gates;
mod keeper;
mod place;
mod trail;
mod trailing;

use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use tidelog_protocol::Testimony;
use tidelog_store::{Archive, Commit, Store};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use self::evidence::{Evidence, Parts};
pub use self::gate::Gate;
use self::gates::{Gates, LeftBehind};
pub(crate) use self::keeper::Keeper;
use self::place::{Folder, HANGS_AFTER};
use self::trail::Trail;
use self::trailing::{INTERVAL, Note, stops_within};
use crate::status::StatusBoard;
use crate::{Config, Error};

/// How long a start looks at the witness's folder before it opens its ports. Each reading looks again.
const FIRST_LOOK: Duration = Duration::from_secs(5);

/// Refuses a validator that has no witness, or one that would be put back together with its data.
pub(crate) async fn check(config: &Config) -> Result<(), Error> {
    if !config.me.is_mirror()
        && let Some(folder) = Folder::of(config)?
        && let Ok(Ok(Ok(Some(fault)))) =
            timeout(FIRST_LOOK, spawn_blocking(move || folder.fault())).await
    {
        return Err(fault.refusal(config).into());
    }
    Ok(())
}

/// Refuses a validator that would leave behind a bucket which is, or was, its witness.
pub(crate) fn check_former(
    config: &Config,
    bucket: Option<Arc<dyn Archive>>,
    store: &Store,
) -> Result<(), Error> {
    let gates = Gates::new(config, bucket);
    // The keeper reads the list again, and waits while it cannot.
    for site in store.witnesses().unwrap_or_default() {
        gates.at(&site).map_err(|it| config.refuse(it, LeftBehind::REMEDY))?;
    }
    Ok(())
}

/// See [`Gate::take_word`].
pub fn take_word(
    config: &Config,
    archive: Arc<dyn Archive>,
    store: &Store,
    last: u64,
    commit: &mut Commit,
) -> Result<(), Error> {
    let folder = Folder::of(config)?;
    place::prepare(folder.as_ref(), store).map_err(tidelog_store::Error::Witness)?;
    let gates = Gates::new(config, Some(archive));
    let mut gate = gates.present(folder.as_ref());
    let mut former = gate.former(store)?;
    let warn = |it: &LeftBehind| {
        tracing::warn!("{it}: delete the object `witness-…` there, unless that bucket is gone")
    };
    former.retain(|site| gates.at(site).inspect_err(warn).is_ok());
    gate.consult(store).map_err(tidelog_store::Error::Witness)?;
    gate.list(store, former)?;
    Ok(gate.take_word(store, last, commit)?)
}

/// Dropping this writes the last trailing notes, and waits for that.
pub(crate) struct Witnessing {
    /// `None` while the orderer is to wait.
    pub testimony: watch::Receiver<Option<Testimony>>,
    /// A mirror has none.
    pub keeper: Option<Arc<Keeper>>,
    threads: Vec<(mpsc::Sender<()>, thread::JoinHandle<()>)>,
}

impl Witnessing {
    pub fn start(
        config: &Config,
        bucket: Option<Arc<dyn Archive>>,
        store: &Arc<Store>,
        board: Arc<StatusBoard>,
    ) -> Result<Self, Error> {
        let (testify, testimony) = watch::channel(None);
        let mut witnessing = Self { testimony, keeper: None, threads: Vec::new() };
        if config.me.is_mirror() {
            return Ok(witnessing);
        }
        let (folder, cluster) = (Folder::of(config)?, config.store_settings().owner().cluster);
        check_former(config, bucket.clone(), store)?;
        let gates = Gates::new(config, bucket);

        let trailing = folder.as_ref().and_then(|_| gates.in_bucket());
        let awaits_bucket = trailing.is_some() && config.file.witness.wait;
        let parts = Parts { bucket: (!awaits_bucket).then(Vec::new), ..Parts::default() };
        let evidence = Arc::new(Evidence::new(parts, testify));
        // A folder that is kept apart from the disk is enough, so a bucket's outage stops nobody who has one.
        if awaits_bucket && folder.as_ref().is_some_and(|it| it.is_named) {
            let evidence = evidence.clone();
            tokio::spawn(async move {
                sleep(HANGS_AFTER).await;
                evidence.update(|it| _ = it.bucket.get_or_insert_default());
            });
        }

        let protocol = config.cluster.charter().terms().protocol;
        let keeper =
            Arc::new(Keeper::new(gates, protocol, folder, store, evidence.clone(), board.clone()));
        tokio::spawn(Keeper::report(Arc::downgrade(&keeper)));
        let mut keep = |note: Note, part: fn(&mut Parts) -> &mut Option<_>| {
            let (evidence, board, newest) =
                (evidence.clone(), board.clone(), keeper.covered.subscribe());
            let found = move |stamps| evidence.update(|it| *part(it) = Some(stamps));
            witnessing.spawn(move |stopped| note.keep(found, newest, board, stopped))
        };
        keep(Note::Trail(Trail::new(config.data(), cluster)), |it| &mut it.trail)?;
        if let Some(witness) = trailing {
            keep(Note::Bucket(witness, Arc::downgrade(store)), |it| &mut it.bucket)?;
        }
        witnessing.keeper = Some(keeper.clone());
        witnessing.spawn(move |stopped| {
            keeper.consult();
            while !stops_within(&stopped, INTERVAL) {
                keeper.consult();
            }
        })?;
        Ok(witnessing)
    }

    /// Waits while the witness has failed, and has not been read since.
    pub async fn works(&self) {
        while self.keeper.as_ref().is_some_and(|it| it.has_failed()) {
            sleep(INTERVAL / 10).await;
        }
    }

    fn spawn(&mut self, work: impl FnOnce(mpsc::Receiver<()>) + Send + 'static) -> io::Result<()> {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::Builder::new().name("witness".into()).spawn(|| work(stopped))?;
        self.threads.push((stop, thread));
        Ok(())
    }
}

impl Drop for Witnessing {
    fn drop(&mut self) {
        // All are told before any is waited for, since one may hang.
        let threads = Vec::from_iter(self.threads.drain(..).map(|(_stop, thread)| thread));
        // A thread that panicked has said so already.
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}
