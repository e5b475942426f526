//! Congestion control: quinn's, with its window capped at what the link carries.
//!
//! quinn paces a connection at its window per round trip, so the cap does what a socket's maximum
//! pacing rate does for TCP. `TIDELOG_QUIC` may hold words that choose what is measured: `cubic` in
//! place of BBR, and `cap` for the cap alone. A backlog of downloads has its streams reset, unless
//! there is `keep`, which leaves it until the reader cancels, or `trickle`, which also lowers the cap.

use std::any::Any;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn::Connection;
use quinn::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use quinn_proto::RttEstimator;

/// More than the packets that one acknowledgement waits for.
const LEAST_PACKETS: u64 = 16;

pub(crate) fn resets_backlogs() -> bool {
    !is_chosen("keep") && !is_chosen("trickle")
}

fn is_chosen(word: &str) -> bool {
    static WORDS: LazyLock<String> =
        LazyLock::new(|| std::env::var("TIDELOG_QUIC").unwrap_or_default());
    WORDS.contains(word)
}

/// Pacing's hold on the connection to one peer.
#[derive(Default)]
pub(crate) struct Throttle {
    /// In bytes a second. Zero until pacing has set it.
    rate: Arc<AtomicU64>,
    /// With the packets that it had sent and lost when it was last asked.
    connection: Mutex<Option<(Connection, u64, u64)>>,
    /// The bytes of votes and chunks at the last tick, and their average rate.
    unasked: Mutex<(u64, f64)>,
}

impl Throttle {
    /// Sets the cap of this connection from now on.
    pub fn adopt(&self, connection: &Connection) {
        if let Ok(capped) = connection.congestion_state().into_any().downcast::<Capped>() {
            let _ = capped.rate.set(self.rate.clone());
        }
        *self.connection.lock() = Some((connection.clone(), 0, 0));
    }

    /// Called at each of pacing's ticks, with all the `unasked` bytes so far.
    pub fn set(&self, chunks: f64, bulk: f64, unasked: u64) {
        let mut known = self.unasked.lock();
        *known = (unasked, 0.9 * known.1 + 0.1 * 20.0 * (unasked - known.0) as f64);
        let trickles = is_chosen("trickle") && bulk < chunks;
        self.rate.store(if trickles { chunks.min(bulk + known.1) } else { chunks } as u64, Relaxed);
    }

    /// The packets sent and lost since the last call. They are counted by their bytes, so that
    /// acknowledgements do not dilute the share.
    pub fn new_packets(&self) -> (u32, u32) {
        let mut guard = self.connection.lock();
        let Some((connection, sent, lost)) = &mut *guard else { return (0, 0) };
        let stats = connection.stats();
        let (mtu, before) = (u64::from(stats.path.current_mtu), (*sent, *lost));
        (*sent, *lost) = (stats.udp_tx.bytes / mtu, stats.path.lost_bytes / mtu);
        (sent.saturating_sub(before.0) as u32, lost.saturating_sub(before.1) as u32)
    }
}

pub(crate) struct Factory;

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let inner = if is_chosen("cubic") {
            Arc::new(CubicConfig::default()).build(now, mtu)
        } else {
            Arc::new(BbrConfig::default()).build(now, mtu)
        };
        let (rate, round_trip) = (Arc::default(), Duration::from_millis(100));
        Box::new(Capped { inner, rate, round_trip, mtu, is_cap_alone: is_chosen("cap") })
    }
}

struct Capped {
    inner: Box<dyn Controller>,
    /// Set once it is known who the peer is.
    rate: Arc<OnceLock<Arc<AtomicU64>>>,
    round_trip: Duration,
    mtu: u16,
    is_cap_alone: bool,
}

impl Controller for Capped {
    fn on_sent(&mut self, now: Instant, bytes: u64, last: u64) {
        self.inner.on_sent(now, bytes, last);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
        // A queue must not raise the cap by much, or the cap would feed the queue.
        self.round_trip = rtt.get().min(rtt.min() + Duration::from_millis(25));
        self.inner.on_ack(now, sent, bytes, idle, rtt);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, idle: bool, largest: Option<u64>) {
        self.inner.on_end_acks(now, in_flight, idle, largest);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, persistent: bool, lost: u64) {
        self.inner.on_congestion_event(now, sent, persistent, lost);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu;
        self.inner.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        let rate = self.rate.get().map_or(0, |rate| rate.load(Relaxed));
        if rate == 0 {
            return self.inner.window();
        }
        let cap = (rate as f64 * self.round_trip.as_secs_f64()) as u64;
        let cap = cap.max(LEAST_PACKETS * u64::from(self.mtu));
        if self.is_cap_alone { cap } else { cap.min(self.inner.window()) }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { inner: self.inner.clone_box(), rate: self.rate.clone(), ..*self })
    }

    fn initial_window(&self) -> u64 {
        self.inner.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
