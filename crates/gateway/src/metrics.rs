//! What `/metrics` shows. All names start with `tidelog_gateway_`.

use std::sync::Arc;
use std::time::SystemTime;

use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::hold::Hold;
use crate::outbox::{Condition, Limits, Standing};

/// Clones share their values.
#[derive(Clone)]
pub struct Metrics {
    registry: Arc<Registry>,
    pub accepted: Counter,
    pub recognised: Counter,
    pub conflicts: Counter,
    pub refused: Counter,
    pub saved: Counter,
    pub expired: Counter,
    pub searched: Counter,
    pub unknown: Counter,
    pub entries_read: Counter,
    pub halts: Counter,
    pub answer_seconds: Histogram,
    pub searching: Gauge,
    pub cannot_read: Gauge,
    halted: Gauge,
    full: Gauge,
    moved: Gauge,
    outdated: Gauge,
    pending: Gauge,
    pending_bytes: Gauge,
    disk_bytes: Gauge,
    disk_free_bytes: Gauge,
    oldest_time: Gauge,
}

impl Metrics {
    /// `register_others` adds the metrics that other parts keep themselves.
    pub fn new(limits: Limits, register_others: impl FnOnce(&mut Registry)) -> Self {
        let mut registry = Registry::with_prefix("tidelog_gateway");
        register_others(&mut registry);
        let mut family = |name, help| {
            let family = Family::<[(&str, &str); 1], Counter>::default();
            registry.register(name, help, family.clone());
            move |outcome| family.get_or_create(&[("outcome", outcome)]).clone()
        };
        let help =
            "Payments from applications: accepted, recognised as a retry, in conflict or refused";
        let payments = family("payments", help);
        let settled = family("settled", "Payments that were found to be saved, or to have expired");

        let mut counter = |name, help| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        let searched = counter("searched", "Payments that were looked for in the log");
        let help = "Payments in the name of a converted outbox that it does not know";
        let unknown = counter("unknown", help);
        let entries_read = counter("entries_read", "Verified entries sent to applications");
        let halts = counter("halts", "How often the outbox's disk has begun to fail");

        let mut gauge = |name, help| {
            let gauge = Gauge::<i64>::default();
            registry.register(name, help, gauge.clone());
            gauge
        };
        let halted = gauge("halted", "1 while the outbox's disk fails");
        let cannot_read = gauge("cannot_read", "1 while no validator lets the gateway read");
        let searching = gauge("searching", "Pending payments that wait for a search of the log");
        let full = gauge("full", "1 while the outbox is full of keys that are too young to forget");
        let help = "1 while a moved, upgraded or long stopped outbox waits for the log";
        let moved = gauge("moved", help);
        let outdated = gauge("outdated", "1 if the log has shown the outbox to be old or copied");
        let pending = gauge("pending", "Payments without an outcome");
        let pending_bytes = gauge("pending_bytes", "Their memory");
        gauge("pending_limit_bytes", "The limit of that").set(limits.pending_bytes as i64);
        let disk_bytes = gauge("disk_bytes", "The outbox's records, and the excess of their index");
        gauge("disk_limit_bytes", "The limit of that").set(limits.disk_bytes as i64);
        let disk_free_bytes = gauge("disk_free_bytes", "The room on the outbox's disk");
        let help = "When the keys that will be forgotten next were settled, or 0";
        let oldest_time = gauge("oldest_keys_timestamp_seconds", help);
        gauge("keep_seconds", "The least that a key is remembered")
            .set(limits.keep.as_secs() as i64);

        let answer_seconds = Histogram::new(exponential_buckets(0.01, 2.0, 14));
        let help = "From taking a request to the outcomes of all its payments";
        registry.register("answer_seconds", help, answer_seconds.clone());
        Self {
            registry: Arc::new(registry),
            accepted: payments("accepted"),
            recognised: payments("recognised"),
            conflicts: payments("conflict"),
            refused: payments("refused"),
            saved: settled("saved"),
            expired: settled("expired"),
            searched,
            unknown,
            entries_read,
            halts,
            answer_seconds,
            searching,
            cannot_read,
            halted,
            full,
            moved,
            outdated,
            pending,
            pending_bytes,
            disk_bytes,
            disk_free_bytes,
            oldest_time,
        }
    }

    pub fn render(&self, outbox: &Condition, hold: &Hold) -> String {
        self.halted.set(outbox.is_err().into());
        if let Ok(usage) = outbox {
            self.pending.set(usage.pending as i64);
            self.pending_bytes.set(usage.pending_bytes as i64);
            self.disk_bytes.set(usage.disk_bytes as i64);
            self.disk_free_bytes.set(usage.disk_free_bytes.try_into().unwrap_or(i64::MAX));
            let today = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let oldest_time = usage.oldest_age.map(|age| today.saturating_sub(age).as_secs());
            self.oldest_time.set(oldest_time.unwrap_or(0) as i64);
            self.full.set(usage.is_full.into());
            let is_moved = matches!(usage.standing, Standing::Moved | Standing::Converted);
            self.moved.set((is_moved || hold.check().is_err()).into());
            let is_outdated =
                matches!(usage.standing, Standing::Outdated(_) | Standing::Suspect(_));
            self.outdated.set(is_outdated.into());
        }
        let mut text = String::new();
        prometheus_text::encode(&mut text, &self.registry).expect("a string has room");
        text
    }
}
