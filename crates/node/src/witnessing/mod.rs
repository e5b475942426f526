//! What tells a validator whether its disk is its newest (rule X18).
//!
//! The *witness* is a folder off the disk, or else the bucket. The `cover` thread writes each stamp there before it
//! releases any vote. The trail, and a bucket beside a folder, get a stamp each second from threads of their own.
//! A start reads all of them, and the orderer judges what they say before it hands out a stamp to write.

mod backing;
mod evidence;
mod gate;
mod gone;
mod keeper;
mod place;
mod sites;
mod succession;
mod trail;
mod trailing;
mod words;

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use tidelog_protocol::Testimony;
use tidelog_protocol::wire::last_counter;
use tidelog_store::{Archive, Found, Store};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use self::evidence::{Evidence, Parts};
pub use self::gate::Gate;
pub(crate) use self::keeper::Keeper;
use self::place::{Folder, HANGS_AFTER};
use self::sites::Sites;
pub use self::succession::{Appointment, Surroundings};
use self::trail::Trail;
use self::trailing::{INTERVAL, LOOK_EVERY, Note, stops_within};
pub use self::words::{appoint, appoint_founders, check_witness, take_word};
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
        found: &Found,
        board: Arc<StatusBoard>,
    ) -> Result<Self, Error> {
        let (testify, testimony) = watch::channel(None);
        let mut witnessing = Self { testimony, keeper: None, threads: Vec::new() };
        if config.me.is_mirror() {
            return Ok(witnessing);
        }
        let (folder, cluster) = (Folder::of(config)?, config.store_settings().owner().cluster);
        let sites = Arc::new(Sites::new(config, bucket)?);

        let trailing = folder.as_ref().and_then(|_| sites.in_bucket());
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

        let last_counter = match found {
            Found::Intact(records) => last_counter(&Vec::from_iter(records.values().cloned())),
            Found::Empty | Found::Damaged => None,
        };
        let keeper =
            Keeper::new(sites, folder, store, last_counter, evidence.clone(), board.clone());
        let keeper = Arc::new(keeper);
        tokio::spawn(Keeper::report(Arc::downgrade(&keeper)));
        let mut keep = |note: Note, part: fn(&mut Parts) -> &mut Option<_>| {
            let (evidence, board, newest) =
                (evidence.clone(), board.clone(), keeper.covered.subscribe());
            let found = move |stamps| evidence.update(|it| *part(it) = Some(stamps));
            witnessing.spawn(move |stopped| note.keep(found, newest, board, stopped))
        };
        keep(Note::Trail(Trail::new(config.data(), cluster)), |it| &mut it.trail)?;
        if let Some(witness) = trailing {
            let note = Note::Bucket(witness.without_patience(), Arc::downgrade(store));
            keep(note, |it| &mut it.bucket)?;
        }
        witnessing.keeper = Some(keeper.clone());
        witnessing.spawn(move |stopped| {
            let mut next_reading = Instant::now();
            loop {
                if Instant::now() >= next_reading {
                    keeper.consult();
                    next_reading = Instant::now() + INTERVAL;
                }
                // A witness that fails has raised its own alarm, or will at the next vote.
                let pause = if keeper.keep_findings() { LOOK_EVERY } else { INTERVAL };
                if stops_within(&stopped, pause) {
                    keeper.keep_findings();
                    return;
                }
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
