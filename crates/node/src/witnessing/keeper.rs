//! A running validator's [`Gate`], which the commit thread writes to, and which is read while nothing vouches for the disk.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidelog_core::Protocol;
use tidelog_protocol::Testimony;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Commit, Error, Store};
use tokio::sync::watch;

use super::evidence::Evidence;
use super::former::Former;
use super::gate::Gate;
use super::gates::{Gates, LeftBehind};
use super::place::{Folder, HANGS_AFTER, prepare};
use crate::status::StatusBoard;

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Keeper {
    state: Mutex<State>,
    health: Mutex<Health>,
    /// `None` for a bucket.
    folder: Option<Folder>,
    gates: Gates,
    /// Whether 0.3.0 can run the cluster. That release needs no witness, and may have voted on the original of a copy.
    can_roll_back: bool,
    store: Weak<Store>,
    evidence: Arc<Evidence>,
    board: Arc<StatusBoard>,
    /// The newest stamp that the witness covers.
    pub(super) covered: watch::Sender<Option<WitnessStamp>>,
}

struct State {
    gate: Gate,
    former: Vec<Former>,
    standing: Standing,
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
    /// Whether that call is a write, which the commit thread is in.
    holds_up_votes: bool,
    failure: Option<String>,
    /// Why the last write has failed. A read that works says nothing against that.
    failed_write: Option<String>,
}

impl Keeper {
    pub(super) fn new(
        gates: Gates,
        protocol: Protocol,
        folder: Option<Folder>,
        store: &Arc<Store>,
        evidence: Arc<Evidence>,
        board: Arc<StatusBoard>,
    ) -> Self {
        let gate = gates.present(folder.as_ref());
        let state = State { gate, former: Vec::new(), standing: Standing::Open }.into();
        let (health, covered) = Default::default();
        Self {
            state,
            health,
            folder,
            gates,
            can_roll_back: protocol <= Protocol::TIMED,
            store: Arc::downgrade(store),
            evidence,
            board,
            covered,
        }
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

    fn read(&self, state: &mut State, store: &Arc<Store>) -> io::Result<Testimony> {
        prepare(self.folder.as_ref(), store)?;
        let mut testimony = state.gate.consult(store)?;
        testimony.for_a_copy.take_if(|_| self.folder.as_ref().is_some_and(|it| !it.is_named));
        // A rehearsal's witness may go back with its disk anyway, and must need no set-up.
        testimony.needs_all_peers = (store.witnessed().is_none()
            || self.can_roll_back && store.is_copy())
            && !self.folder.as_ref().is_some_and(|it| it.may_share_the_disk);
        for site in state.gate.former(store).map_err(io::Error::other)? {
            if state.former.iter().all(|it| it.site != site) {
                let refusal = |it| io::Error::other(format!("{it}: {}", LeftBehind::REMEDY));
                state.former.push(Former::ask(self.gates.at(&site).map_err(refusal)?, store));
            }
        }
        for said in state.former.iter_mut().filter_map(Former::testimony) {
            testimony.stamps.extend(&said.stamps);
            testimony.is_lost &= said.is_lost;
        }
        Ok(testimony)
    }

    /// See [`Gate::stage`].
    pub fn stage(&self, commit: &mut Commit) {
        self.state.lock().gate.stage(commit);
    }

    /// See [`Gate::cover`]. After an error the next incarnation of ordering judges the witness anew, as a start does.
    pub fn cover(&self, store: &Store, stamp: WitnessStamp) -> Result<(), Error> {
        let mut state = self.state.lock();
        let former = state.former.iter().filter_map(Former::unretired).collect();
        let outcome = self.watched(true, || {
            state.gate.list(store, former)?;
            state.gate.cover(store, stamp)
        });
        if outcome.is_err() {
            state.standing = Standing::Open;
            self.evidence.update(|it| it.witness = None);
            return outcome;
        }
        if std::mem::replace(&mut state.standing, Standing::Covers) != Standing::Covers {
            state.former.iter().for_each(|it| it.retire(stamp));
            let vouch = |it: &mut Testimony| (it.is_lost, it.needs_all_peers) = (false, false);
            self.evidence.update(|it| it.witness.iter_mut().for_each(vouch));
        }
        self.covered.send_replace(Some(stamp));
        Ok(())
    }

    /// Whether the last call to the witness has failed.
    pub(super) fn has_failed(&self) -> bool {
        self.health.lock().failure.is_some()
    }

    fn watched<T, E: ToString>(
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
        if holds_up_votes {
            health.failed_write = failure.clone();
            self.board.set_uncovered(failure.clone());
        }
        (health.waited, health.failure) = (None, failure);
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
        let hang = health.hangs().then(|| format!("it has not answered for {HANGS_AFTER:?}"));
        if let Some(hang) = hang.clone().filter(|_| health.holds_up_votes) {
            self.board.halt(&Error::Witness(io::Error::other(hang)));
        }
        let failure = hang.or(health.failure.clone()).or(health.failed_write.clone());
        let warning = failure.is_some().then(|| "it cannot use its witness".into());
        match (failure, self.board.set_warning("witness", warning)) {
            (Some(why), false) => tracing::error!("cannot use the witness: {why}"),
            (None, true) => tracing::info!("the witness answers again"),
            _ => {}
        }
    }
}

impl Health {
    fn hangs(&self) -> bool {
        self.waited.is_some_and(|it| it > HANGS_AFTER)
    }
}
