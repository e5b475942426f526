//! A running validator's [`Gate`], which the `cover` thread writes to, and which is read while nothing vouches for the disk.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tidelog_protocol::Testimony;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Error, Marked, NoteTrouble, Site, Store, Witnessed};
use tokio::sync::watch;

use super::evidence::Evidence;
use super::gate::{Gate, marked};
use super::gone::Lookout;
use super::place::{Folder, HANGS_AFTER};
use super::sites::Sites;
use super::succession::{Obstacle, Surroundings};
use crate::status::StatusBoard;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A failure is logged again when its reason changes, but not sooner than this, since a reason may
/// quote how long each attempt took.
const LOG_AGAIN_AFTER: Duration = Duration::from_secs(10);

pub(crate) struct Keeper {
    state: Mutex<State>,
    /// What the gate said after its last write, for commits that must not wait for the next.
    witnessed: Mutex<Option<Witnessed>>,
    health: Arc<Mutex<Health>>,
    /// `None` for a bucket.
    folder: Option<Folder>,
    sites: Arc<Sites>,
    store: Weak<Store>,
    evidence: Arc<Evidence>,
    board: Arc<StatusBoard>,
    /// The newest stamp that the witness covers.
    pub(super) covered: watch::Sender<Option<Marked<WitnessStamp>>>,
}

struct State {
    gate: Gate,
    lookouts: BTreeMap<Site, Lookout>,
    standing: Standing,
    trouble: Option<NoteTrouble>,
}

#[derive(PartialEq)]
enum Standing {
    /// It has not been read since the start or the last failure, or it was lost, and may yet be mounted.
    Open,
    Vouches,
    Covers,
}

#[derive(Default)]
struct Health {
    /// How long the present call has lasted. It counts looks, so that a pause of the process is no hang.
    waited: Option<Duration>,
    /// Whether that call is a write, which votes wait for.
    holds_up_votes: bool,
    /// The former witness that this call has last turned to.
    former: Option<Site>,
    failure: Option<String>,
    /// Whether only an operator's command can end that failure.
    needs_operator: bool,
    /// The reason that was last logged for it, and when.
    logged: Option<(String, Instant)>,
    /// Why the last write has failed. A read that works says nothing against that.
    failed_write: Option<String>,
}

impl Keeper {
    /// `last_counter` is that of the last stamp on the disk.
    pub(super) fn new(
        sites: Arc<Sites>,
        folder: Option<Folder>,
        store: &Arc<Store>,
        last_counter: Option<u64>,
        evidence: Arc<Evidence>,
        board: Arc<StatusBoard>,
    ) -> Self {
        let (health, covered): (Arc<Mutex<Health>>, _) = Default::default();
        let (its_health, its_sites) = (health.clone(), sites.clone());
        let open = Box::new(move |site: &Site| {
            its_health.lock().former = Some(site.clone());
            its_sites.at(site)
        });
        let surroundings = Surroundings { open, last_counter, ..sites.surroundings() };
        let gate = Gate::new(sites.present(folder.as_ref()), surroundings);
        let state =
            State { gate, lookouts: BTreeMap::new(), standing: Standing::Open, trouble: None }
                .into();
        let store = Arc::downgrade(store);
        let witnessed = Mutex::default();
        Self { state, witnessed, health, folder, sites, store, evidence, board, covered }
    }

    /// Reads the witness, unless there is no question left for it to answer.
    pub(super) fn consult(&self) {
        let (mut state, Some(store)) = (self.state.lock(), self.store.upgrade()) else { return };
        if state.standing == Standing::Open
            && let Ok(testimony) = self.watched(false, || self.read(&mut state, &store))
        {
            state.standing = if testimony.is_lost { Standing::Open } else { Standing::Vouches };
            // A lost note explains a failed write, and the orderer reports that loss.
            self.health.lock().failed_write.take_if(|_| testimony.is_lost);
            self.evidence.update(|it| it.witness = Some(testimony));
        }
    }

    /// See [`Gate::keep_findings`]. Returns whether that has worked.
    pub(super) fn keep_findings(&self) -> bool {
        let store = self.store.upgrade();
        store.is_none_or(|store| self.state.lock().gate.keep_findings(&store).is_ok())
    }

    fn read(&self, state: &mut State, store: &Store) -> io::Result<Testimony> {
        self.sites.prepare(self.folder.as_ref(), store)?;
        let mut testimony = state.gate.consult(store)?;
        testimony.for_a_copy.take_if(|_| self.folder.as_ref().is_some_and(|it| !it.is_named));
        // A rehearsal's witness may go back with its disk anyway, and must need no set-up.
        testimony.is_first = store.witnessed().is_none() && !self.sites.is_rehearsal;
        Ok(testimony)
    }

    /// See [`Gate::witnessed`].
    pub fn witnessed(&self) -> Option<Witnessed> {
        self.witnessed.lock().clone()
    }

    /// See [`Gate::cover`]. After an error the next incarnation of ordering judges the witness anew, as a start does.
    pub fn cover(&self, store: &Store, stamp: WitnessStamp) -> Result<(), Error> {
        let (mut state, note) = (self.state.lock(), marked(store, stamp));
        let outcome = self.watched(true, || state.gate.cover(store, stamp));
        *self.witnessed.lock() = state.gate.witnessed().filter(|_| outcome.is_ok());
        let trouble = state.gate.trouble();
        if std::mem::replace(&mut state.trouble, trouble) != trouble {
            trouble.inspect(|it| tracing::warn!("{it}"));
            self.board.set_warning("witness's bucket", trouble.map(|it| it.to_string()));
        }
        if outcome.is_err() {
            state.standing = Standing::Open;
            self.evidence.update(|it| it.witness = None);
            return outcome;
        }
        if std::mem::replace(&mut state.standing, Standing::Covers) != Standing::Covers {
            let State { gate, lookouts, .. } = &mut *state;
            for site in gate.gone() {
                if !lookouts.contains_key(site)
                    && let Ok(witness) = self.sites.at(site)
                {
                    lookouts.insert(site.clone(), Lookout::post(witness, gate.site(), note));
                }
            }
            let vouch = |it: &mut Testimony| (it.is_lost, it.is_first) = (false, false);
            self.evidence.update(|it| it.witness.iter_mut().for_each(vouch));
        }
        self.covered.send_replace(Some(note));
        Ok(())
    }

    /// Whether the last call to the witness has failed.
    pub(super) fn has_failed(&self) -> bool {
        self.health.lock().failure.is_some()
    }

    fn watched<T, E: Failure>(
        &self,
        holds_up_votes: bool,
        call: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let mut health = self.health.lock();
        (health.waited, health.holds_up_votes) = (Some(Duration::ZERO), holds_up_votes);
        let outcome = MutexGuard::unlocked(&mut health, call);
        if holds_up_votes && health.hangs() && outcome.is_ok() {
            self.board.resume();
        }
        let failure = outcome.as_ref().err().map(E::to_string);
        health.needs_operator = outcome.as_ref().is_err_and(E::needs_operator);
        if holds_up_votes {
            health.failed_write = failure.clone();
            self.board.set_uncovered(failure.clone());
        }
        (health.waited, health.former, health.failure) = (None, None, failure);
        outcome
    }

    /// Has the status show whether the witness works, and logs each change, for as long as there is a `keeper`.
    pub(super) async fn report(keeper: Weak<Self>) {
        while keeper.upgrade().map(|it| it.look()).is_some() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    fn look(&self) {
        let mut health = self.health.lock();
        // A leaver makes no stamp, so no later write could end that halt.
        if health.failed_write.take_if(|_| self.board.is_leaver()).is_some() {
            self.board.set_uncovered(None);
        }
        health.waited = health.waited.map(|it| it + LOOK_EVERY);
        let silent = health.former.clone().filter(|_| health.hangs()).map(Obstacle::OutOfReach);
        let hang = health.hangs().then(|| match &silent {
            Some(obstacle) => obstacle.to_string(),
            None => format!("it has not answered for {HANGS_AFTER:?}"),
        });
        if let Some(hang) = hang.clone().filter(|_| health.holds_up_votes) {
            self.board.halt(&Error::Witness(io::Error::other(hang)));
        }
        let failure = hang.or(health.failure.clone()).or(health.failed_write.clone());
        let warning = match silent.is_some() || health.needs_operator {
            true => "it needs the command `tidelog witness`, and its log says why",
            false => "it cannot use its witness",
        };
        let has_warned =
            self.board.set_warning("witness", failure.as_ref().map(|_| warning.into()));
        match (failure, has_warned) {
            (Some(why), _) if !has_warned || health.is_news(&why) => {
                tracing::error!("cannot use the witness: {why}");
                health.logged = Some((why, Instant::now()));
            }
            (None, true) => tracing::info!("the witness answers again"),
            _ => {}
        }
    }
}

impl Health {
    fn is_news(&self, why: &str) -> bool {
        self.logged.as_ref().is_none_or(|(said, at)| said != why && at.elapsed() > LOG_AGAIN_AFTER)
    }

    fn hangs(&self) -> bool {
        self.waited.is_some_and(|it| it > HANGS_AFTER)
    }
}

/// How a call to the witness has failed.
trait Failure: ToString {
    fn needs_operator(&self) -> bool;
}

impl Failure for io::Error {
    fn needs_operator(&self) -> bool {
        Obstacle::has_caused(self)
    }
}

impl Failure for Error {
    fn needs_operator(&self) -> bool {
        matches!(self, Self::Witness(cause) if cause.needs_operator())
    }
}
