//! Validators that run in this process, on clocks that a test sets, so that a day passes in seconds.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidelog_client::{Error, PeriodError, Reached};
use tidelog_core::{BlockNumber, Timestamp, ValidatorId, View};
use tidelog_node::Hooks;
use tidelog_protocol::wire::{AgreementMessage, Message, ViewMessage};
use tidelog_protocol::{ClockReading, Input, Ordering, Step, Summary};
use tokio::sync::oneshot;

use crate::gateway::harness::{cluster_file, run_hooked};
use crate::harness::{Cluster, until};
use crate::signing::block_on;

/// The end of a period that is open by a reader's clock too, which is the machine's.
pub const FAR_END: &str = "2999-01-01";

/// A time of one day, given as `09:00`.
pub fn at(time: &str) -> String {
    format!("2027-01-08T{time}:00.000Z")
}

pub fn timestamp_at(time: &str) -> Timestamp {
    at(time).parse().unwrap()
}

/// A liar's messages about every instance up to the `last`, each of which makes the leader propose.
#[derive(Default)]
struct Flood {
    last: BlockNumber,
    /// The newest block of any validator.
    head: BlockNumber,
}

/// Four validators whose clocks stand still. They show 09:00 at first.
pub struct Clocked {
    shown: Arc<Mutex<Timestamp>>,
    flood: Arc<Mutex<Flood>>,
    _validators: [oneshot::Sender<()>; 4],
}

impl Clocked {
    pub fn start(cluster: &Cluster) -> Self {
        let shown = Arc::new(Mutex::new(timestamp_at("09:00")));
        let flood = Arc::<Mutex<Flood>>::default();
        let _validators = [0, 1, 2, 3].map(|node| {
            let (shown, flood) = (shown.clone(), flood.clone());
            let wrap = move |orderer, _: &_| {
                Box::new(OnClock { orderer, shown: shown.clone(), flood: flood.clone() }) as _
            };
            run_hooked(cluster, node, Hooks { ordering: Some(Box::new(wrap)), ..Hooks::default() })
        });
        (0..4).for_each(|node| cluster.until_ready(node));
        Self { shown, flood, _validators }
    }

    pub fn set(&self, time: Timestamp) {
        *self.shown.lock().unwrap() = time;
    }

    /// Has a liar provoke `count` blocks, which have no slots unless a tick comes meanwhile.
    pub fn flood(&self, count: u64) {
        let last = self.flood.lock().unwrap().head.plus(count);
        self.flood.lock().unwrap().last = last;
        until("the blocks are ordered", || self.flood.lock().unwrap().head >= last);
    }

    /// Sets all clocks, and waits until the log has that time. The barriers of those questions wake the validators.
    pub fn reach(&self, cluster: &Cluster, time: &str) {
        self.reach_time(cluster, timestamp_at(time));
    }

    /// Ends the periods that last until [`FAR_END`].
    pub fn pass_far_end(&self, cluster: &Cluster) {
        let end: Timestamp = FAR_END.parse().unwrap();
        self.reach_time(cluster, end);
        self.reach_time(cluster, end.plus(Duration::from_secs(60)));
    }

    fn reach_time(&self, cluster: &Cluster, time: Timestamp) {
        self.set(time);
        let find = || async {
            tidelog_client::Client::of(cluster_file(cluster), Default::default())?
                .find_time(time)
                .await
        };
        until("the log has that time", || {
            matches!(
                block_on(find()),
                Ok(Reached::At(_)) | Err(Error::Period(PeriodError::BeforeTime(_)))
            )
        });
    }
}

struct OnClock {
    orderer: Box<dyn Ordering>,
    shown: Arc<Mutex<Timestamp>>,
    flood: Arc<Mutex<Flood>>,
}

impl Ordering for OnClock {
    fn handle(&mut self, now: Duration, mut input: Input) {
        if let Input::Clock(reading) = &mut input {
            let wall = *self.shown.lock().unwrap();
            *reading = ClockReading { wall, is_confirmed: true, ..*reading };
        }
        self.orderer.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        let head = self.orderer.summary().block;
        let mut flood = self.flood.lock().unwrap();
        flood.head = flood.head.max(head);
        if head < flood.last {
            let body = ViewMessage::WantCut(Default::default());
            let instance = head.plus(3).min(flood.last);
            let message = Message::from(AgreementMessage { instance, view: View(0), body });
            // Whoever leads must hear it from somebody else.
            for from in [2, 3].map(ValidatorId) {
                self.orderer.handle(now, Input::Message { from, message: message.clone() });
            }
        }
        drop(flood);
        self.orderer.poll(now)
    }

    fn deadline(&self) -> Duration {
        self.orderer.deadline()
    }

    fn summary(&self) -> Summary {
        self.orderer.summary()
    }
}
