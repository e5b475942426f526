//! The thread that runs the [`Payer`](tidelog_chain::Payer) on the folder and the network.
//!
//! It works in rounds: it takes all requests and news that are waiting, stores what follows from them, syncs,
//! and only then sends and answers. So there is one sync for each batch and none for a payment, and nobody
//! sees what a power cut could undo. Another thread writes and syncs, while this one goes on with the next
//! [`rounds`]. If the disk fails, everything is refused, and the machine starts again from the folder once that works.

mod calls;
mod exposure;
mod merging;
mod messages;
mod packer;
mod rounds;
mod sequence;
mod session;
mod signatures;
mod uploads;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use tidelog_chain::{KeyHash, Request, Role};
use tidelog_core::{Block, Slot};
use tokio::sync::{mpsc, oneshot, watch};

pub use self::exposure::Exposure;
use self::messages::Message;
pub use self::messages::{Condition, Fit, Known, Offered, Settled, State, Vetting, wall_clock};
pub use self::sequence::Sequence;
use self::session::Session;
pub use self::session::Setup;
use crate::queue::Application;
use crate::{Error, Refusal};

/// Requests that can wait for the thread.
const MESSAGES: usize = 1024;
const HALTED: &str = "the folder is halted, and is opened again when it can be";
const REOPEN_AFTER: Duration = Duration::from_secs(1);
/// How soon another poll is asked for, since the last one's validator may lag or lie.
const DOUBT_AGAIN: Duration = Duration::from_millis(100);

/// The way to the thread, which ends when all clones are gone.
#[derive(Clone)]
pub struct Handle {
    messages: mpsc::Sender<Message>,
    condition: watch::Receiver<Condition>,
}

impl Handle {
    /// Opens the folder, which blocks, and starts the thread. On a full disk it begins halted.
    pub fn start(setup: Setup) -> Result<Self, Error> {
        let session = match Session::open(&setup, None) {
            Err(error) if error.is_for_room() => {
                tracing::error!(%error, "{HALTED}");
                Err(error.to_string())
            }
            opened => Ok(opened?),
        };
        let (messages, inbox) = mpsc::channel(MESSAGES);
        let (report, condition) =
            watch::channel(session.as_ref().map(Session::state).map_err(String::clone));
        // It waits with this, whose one other thread makes the writes. Its calls run on the runtime of the port.
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().max_blocking_threads(1).thread_name("folder");
        let runtime = runtime.build().map_err(Error::Thread)?;
        let work = move || runtime.block_on(run(&setup, session, inbox, &report));
        std::thread::Builder::new().name("payer".into()).spawn(work).map_err(Error::Thread)?;
        Ok(Self { messages, condition })
    }

    /// Takes those of `requests` that have new keys, and puts a cancellation in the place of a pending payment.
    /// It takes none if it says that it is busy or starting.
    pub async fn offer(
        &self,
        application: Application,
        requests: &Arc<Vec<Request>>,
        sequence: Option<Sequence>,
        vetting: Vetting,
    ) -> Result<Offered, Refusal> {
        let requests = Arc::downgrade(requests);
        self.call(|reply| Message::Offer(application, requests, sequence, vetting, reply)).await
    }

    /// What is known of `key`. If that is pending, it is durable.
    pub async fn status(&self, key: KeyHash) -> Result<Option<Known>, Refusal> {
        self.call(|reply| Message::Status(key, reply)).await
    }

    /// Takes over unless it is the writer, and returns the slot of a batch of its own that counts.
    pub async fn claim(&self) -> Result<Slot, Refusal> {
        loop {
            self.call(Message::Claim).await?;
            let is_writer = |state: &State| state.role == Role::Writer;
            if let Ok(state) = tokio::time::timeout(REOPEN_AFTER, self.wait_for(is_writer)).await {
                return Ok(state?.next_slot.minus(1));
            }
        }
    }

    /// Waits until it has read the chain up to `end`, which that is known to reach.
    pub async fn catch_up(&self, end: Slot) -> Result<(), Refusal> {
        let has_read = |state: &State| state.next_slot >= end;
        while !has_read(&self.condition().map_err(Refusal::Halted)?) {
            self.call(Message::Doubt).await?;
            _ = tokio::time::timeout(DOUBT_AGAIN, self.wait_for(has_read)).await;
        }
        Ok(())
    }

    /// Tells it that the log is proven to have reached the beat and the time of `block`.
    pub async fn note_block(&self, block: Block) -> Result<(), Refusal> {
        self.call(|reply| Message::Beat(block.beat(), block.time(), reply)).await
    }

    /// Waits for a state that `is_wanted`. It fails if the folder is halted.
    pub async fn wait_for(&self, is_wanted: impl Fn(&State) -> bool) -> Result<State, Refusal> {
        let mut condition = self.condition.clone();
        let _ = condition.wait_for(|it| it.as_ref().map_or(true, &is_wanted)).await;
        self.condition().map_err(Refusal::Halted)
    }

    pub fn condition(&self) -> Condition {
        self.condition.borrow().clone()
    }

    /// What to tell somebody whose request the thread has dropped.
    pub fn why_dropped(&self) -> Refusal {
        let exclusion =
            self.condition().map_or_else(|why| Some(Refusal::Halted(why)), |it| it.dismissal());
        exclusion.unwrap_or(Refusal::Halted("its disk has just failed".into()))
    }

    async fn call<T>(
        &self,
        message: impl FnOnce(oneshot::Sender<Result<T, Refusal>>) -> Message,
    ) -> Result<T, Refusal> {
        let (reply, result) = oneshot::channel();
        self.messages.send(message(reply)).await.map_err(|_| self.why_dropped())?;
        result.await.map_err(|_| self.why_dropped())?
    }
}

async fn run(
    setup: &Setup,
    mut opened: Result<Session, String>,
    mut inbox: mpsc::Receiver<Message>,
    report: &watch::Sender<Condition>,
) {
    let mut remains = None;
    loop {
        // The session outlives the report, so that those whom it drops are told why.
        let outcome = match &mut opened {
            Ok(session) => session.serve(&mut inbox, report).await.map_err(|it| it.to_string()),
            Err(reason) => Err(String::clone(reason)),
        };
        let Err(reason) = outcome else { return };
        let before = report.send_replace(Err(reason.clone()));
        remains = opened.map(Session::close).ok().or(remains);
        setup.metrics.halts.inc_by(before.is_ok().into());
        if before.err().as_ref() != Some(&reason) {
            tracing::error!(error = reason, "{HALTED}");
        }
        let refuse = async { while inbox.recv().await.is_some() {} };
        if tokio::time::timeout(REOPEN_AFTER, refuse).await.is_ok() {
            return;
        }
        opened = Session::open(setup, remains.as_ref()).map_err(|error| error.to_string());
        remains.take_if(|_| opened.is_ok());
    }
}
