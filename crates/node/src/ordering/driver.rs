//! The `ordering` thread: hands the orderer all inputs that are ready, and then polls it once.
//!
//! Under load, more arrives during each poll, so signatures are verified in larger batches and more
//! messages share a packet just when that matters.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use tidelog_core::{Handover, ValidatorId};
use tidelog_net::pacing::Bandwidth;
use tidelog_net::{Event, Mesh, Offence};
use tidelog_protocol::{ClockReading, Input, Ordering, Testimony, VotingState};
use tidelog_store::{Error, Store};
use tokio::sync::{mpsc, oneshot, watch};

use super::Outlet;
use super::commit::{Committer, Failed};
use super::cover::Covered;
use super::inbound::{self, Inbound};
use super::trace;
use crate::clock::{self, Confirmation};
use crate::epochs::{Epochs, Known};
use crate::notice::Notice;
use crate::reading::Inlet;
use crate::status::StatusBoard;
use crate::witnessing::Keeper;

/// The longest that inputs are taken without a poll, so that a flood cannot hold back the answers.
const LONGEST_WITHOUT_POLL: Duration = Duration::from_millis(10);
/// How old the summary on the board may be.
const SUMMARY_AGE: Duration = Duration::from_millis(50);

/// What an orderer is connected to.
pub(crate) struct Environment {
    pub store: Arc<Store>,
    pub board: Arc<StatusBoard>,
    pub peers: Inbound,
    pub clients: mpsc::Receiver<Input>,
    pub testimony: watch::Receiver<Option<Testimony>>,
    pub witness: Option<Arc<Keeper>>,
    pub outlet: Outlet,
}

/// One incarnation of the orderer, from its start until a commit fails. Dropping this stops it, and
/// waits for its last commit.
pub(crate) struct Incarnation {
    ended: oneshot::Receiver<(Error, Inbound)>,
    thread: Option<thread::JoinHandle<()>>,
}

/// Starts the threads. The orderer's time is zero now.
pub(crate) fn begin(
    orderer: Box<dyn Ordering>,
    environment: Environment,
) -> io::Result<Incarnation> {
    let Environment { store, board, peers, clients, testimony, witness, outlet } = environment;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let (on_covered, covered) = watch::channel(None);
    let mut driver = Driver {
        epoch: orderer.summary().epoch,
        orderer,
        start: Instant::now(),
        confirmation: board.confirmation.subscribe(),
        reading: outlet.reading.clone(),
        notice: outlet.notice.clone(),
        mesh: outlet.mesh.clone(),
        epochs: outlet.epochs.clone(),
        known: outlet.epochs.watch_known(),
        committer: Committer::start(store, witness, outlet, board.clone(), on_covered)?,
        covered,
        board,
        peers,
        clients,
        testimony,
        disk_was_old: 0,
        ignored: Vec::new(),
        state: VotingState::Checking,
        next_summary: Duration::ZERO,
        busy_since: None,
    };
    let (mut end, ended) = oneshot::channel();
    let thread = thread::Builder::new().name("ordering".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                Err(Failed) = driver.run() => {}
                () = end.closed() => {}
            }
        });
        driver.board.clock_keeper.iter().for_each(|it| it.keep(&driver.orderer.summary()));
        if let Err(error) = driver.committer.finish() {
            let _ = end.send((error, driver.peers));
        }
    })?;
    Ok(Incarnation { ended, thread: Some(thread) })
}

impl Incarnation {
    /// Waits until a commit has failed, and hands back the inbox. `None` follows a panic.
    pub async fn ended(&mut self) -> Option<(Error, Inbound)> {
        (&mut self.ended).await.ok()
    }
}

impl Drop for Incarnation {
    fn drop(&mut self) {
        self.ended.close();
        // A thread that panicked has said so already.
        let _ = self.thread.take().map(thread::JoinHandle::join);
    }
}

struct Driver {
    orderer: Box<dyn Ordering>,
    start: Instant,
    confirmation: watch::Receiver<Option<Confirmation>>,
    board: Arc<StatusBoard>,
    peers: Inbound,
    clients: mpsc::Receiver<Input>,
    testimony: watch::Receiver<Option<Testimony>>,
    reading: Inlet,
    notice: watch::Sender<Option<Notice>>,
    mesh: Mesh,
    /// The orderer's epoch.
    epoch: u64,
    epochs: Arc<Epochs>,
    known: watch::Receiver<Arc<Known>>,
    committer: Committer,
    covered: watch::Receiver<Option<Covered>>,
    state: VotingState,
    /// As in the last summary.
    disk_was_old: u64,
    ignored: Vec<ValidatorId>,
    next_summary: Duration,
    busy_since: Option<Instant>,
}

impl Driver {
    async fn run(&mut self) -> Result<Infallible, Failed> {
        let stored = || self.board.clock_keeper.as_ref()?.stored();
        if let Some(memory) = self.board.summary().and_then(|it| it.clock_memory).or_else(stored) {
            self.handle(Input::ClockMemory(memory));
        }
        self.hear_witness();
        loop {
            self.missed_handover().into_iter().for_each(|it| self.handle(Input::Handover(it)));
            self.read_clock();
            if self.covered.has_changed().is_ok_and(|it| it) {
                self.hear_of_cover();
            }
            let step = self.orderer.poll(self.start.elapsed());
            self.epoch = step.epoch;
            if let Some(epoch) = &step.entered {
                self.epochs.on_entered(epoch);
                // There may be another epoch to enter, and the status must show this one at once.
                self.known.mark_changed();
                self.next_summary = Duration::ZERO;
            }
            trace::step(&step);
            step.shown_uplink.into_iter().for_each(|rate| self.mesh.on_burst(rate));
            let wake = self.orderer.deadline().min(self.summarise());
            let (has_time, awaits_cover) = (!step.vote_delay.is_zero(), step.awaits_cover);
            let held_until = self.committer.carry_out(self.start.elapsed(), step).await?;
            let wake = wake.min(held_until.unwrap_or(wake));
            // It will soon wake up for the votes that are held, and each wake-up costs about as much as a signature check.
            let can_wait =
                (has_time && held_until.is_some()).then(|| inbound::dispersal(self.epoch));
            // Yields to Tokio now and then, so that a busy loop still notices a request to stop.
            tokio::task::consume_budget().await;
            self.note_busyness();
            tokio::select! {
                biased;
                Err(failed) = self.committer.failed() => return Err(failed),
                Ok(()) = self.testimony.changed() => self.hear_witness(),
                Ok(()) = self.covered.changed(), if awaits_cover => self.hear_of_cover(),
                Ok(()) = self.known.changed() => {}
                Ok(()) = self.confirmation.changed() => {}
                event = self.peers.recv_urgent(can_wait) => {
                    // This may be a proposal, and the machine may have been suspended since the last reading.
                    self.read_clock();
                    self.hear(event)
                }
                Some(input) = self.clients.recv() => self.handle(input),
                () = tokio::time::sleep_until((self.start + wake).into()) => {}
            }
            self.take_what_is_ready();
        }
    }

    /// Tells the orderer for how long its peers' messages have left this thread no rest.
    fn note_busyness(&mut self) {
        match (self.peers.ordering.is_empty(), self.busy_since) {
            (true, _) => self.busy_since = None,
            (false, None) => self.busy_since = Some(Instant::now()),
            (false, Some(since)) => self.handle(Input::Busy(since.elapsed())),
        }
    }

    /// Peers and clients take turns, so that neither can starve the other.
    fn take_what_is_ready(&mut self) {
        let until = Instant::now() + LONGEST_WITHOUT_POLL;
        loop {
            let heard = self.peers.try_recv().map(|event| self.hear(event)).count();
            let asked = self.clients.try_recv().ok().map(|input| self.handle(input));
            if (heard == 0 && asked.is_none()) || Instant::now() >= until {
                return;
            }
        }
    }

    /// What has ended the orderer's epoch, if the node has learnt that in another way.
    fn missed_handover(&self) -> Option<Arc<Handover>> {
        self.known.borrow().cluster.handovers().get(self.epoch as usize).cloned()
    }

    /// The mesh has the keys of the newest known epoch, which must count in no earlier one. Entering an epoch
    /// makes every peer send again what is dropped here.
    fn hear(&mut self, event: Event) {
        if self.missed_handover().is_none()
            && let Some(input) = self.peers.input(event, self.epoch)
        {
            self.handle(input);
        }
    }

    fn read_clock(&mut self) {
        let reading = clock::read();
        let is_confirmed = self.board.always_believes_clock
            || self.confirmation.borrow().is_some_and(|it| it.covers(&reading));
        self.handle(Input::Clock(ClockReading { is_confirmed, ..reading }));
    }

    fn hear_witness(&mut self) {
        let testimony = self.testimony.borrow_and_update().clone();
        testimony.into_iter().for_each(|it| self.handle(Input::Witness(it)));
    }

    fn hear_of_cover(&mut self) {
        let covered = *self.covered.borrow_and_update();
        covered.into_iter().for_each(|(stamp, took)| self.handle(Input::Covered(stamp, took)));
    }

    fn handle(&mut self, input: Input) {
        trace::input(&input);
        self.orderer.handle(self.start.elapsed(), input);
    }

    /// Tells the orderer of the links, and posts its summary on the status board. If the last is still
    /// fresh, returns when the next is due instead.
    fn summarise(&mut self) -> Duration {
        let now = self.start.elapsed();
        if now < self.next_summary
            && matches!(self.state, VotingState::Voting | VotingState::Mirroring)
        {
            return self.next_summary;
        }
        let Bandwidth { uplink, downlink, downlinks, .. } = self.mesh.bandwidth();
        self.handle(Input::Bandwidth { uplink, downlink, downlinks });
        let summary = self.orderer.summary();
        if summary.state == VotingState::Voting && self.state != VotingState::Voting {
            tracing::info!(block = summary.block.0, "voting");
        }
        self.state = summary.state;
        if summary.state == VotingState::Voting && !summary.has_ended {
            self.notice.send_replace(Some(Notice { epoch: summary.epoch, at: self.start + now }));
        }
        // Only once, or the end of the ignoring could fall just after the start of another shunning.
        for peer in summary.ignored.iter().filter(|it| !self.ignored.contains(it)) {
            if self.missed_handover().is_none() {
                self.mesh.shun(*peer, Offence::Falsehood);
            }
        }
        self.ignored.clone_from(&summary.ignored);
        if summary.disk_was_old > std::mem::replace(&mut self.disk_was_old, summary.disk_was_old) {
            self.board.note_old_disk();
        }
        self.next_summary = now + SUMMARY_AGE;
        self.reading.summary(&summary);
        self.board.post(summary);
        Duration::MAX
    }
}
