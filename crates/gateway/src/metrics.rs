//! What `/metrics` shows. All names start with `tidelog_gateway_`.

use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

const CAN_PAY: &str = "1 while it would take and pay a new payment";

/// Clones share their values.
#[derive(Clone)]
pub struct Metrics {
    registry: Arc<Mutex<Registry>>,
    pub accepted: Counter,
    pub recognised: Counter,
    pub conflicts: Counter,
    pub refused: Counter,
    pub saved: Counter,
    pub cancelled: Counter,
    pub expired: Counter,
    pub takeovers: Counter,
    pub hedges: Counter,
    pub batches_read: Counter,
    pub entries_read: Counter,
    pub halts: Counter,
    pub failed_logins: Counter,
    pub cannot_read: Gauge,
    pub audit_log_failing: Gauge,
    pub audit_log_rationed: Gauge,
    pub answer_seconds: Histogram,
    pub gauges: Gauges,
}

/// Those of a gateway that pays. They are set at each scrape.
#[derive(Clone)]
pub struct Gauges {
    pub can_pay: Gauge,
    pub longest_wait_seconds: Gauge,
    pub halted: Gauge,
    pub full: Gauge,
    pub writer: Gauge,
    pub cut_off: Gauge,
    pub behind_seconds: Gauge,
    pub carrier: Gauge,
    pub carriers: Gauge,
    pub unanswered: Gauge,
    pub pending: Gauge,
    pub pending_bytes: Gauge,
    pub pending_limit_bytes: Gauge,
    pub disk_bytes: Gauge,
    pub disk_batch_bytes: Gauge,
    pub disk_limit_bytes: Gauge,
    pub disk_free_bytes: Gauge,
    pub disk_wait_seconds: Gauge,
    pub oldest_time: Gauge,
    pub keep_seconds: Gauge,
}

impl Metrics {
    /// `register_others` adds the metrics that other parts keep themselves.
    pub fn new(pays: bool, register_others: impl FnOnce(&mut Registry)) -> Self {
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
        let settled = family(
            "settled",
            "Payments that this gateway's batches have saved, cancelled or let expire",
        );

        let mut counter = |name, help| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        let takeovers =
            counter("takeovers", "How often it has taken over the writing of its account's chain");
        let hedges = counter(
            "hedges",
            "Batches that it has sent again, since they were late, dropped or stale",
        );
        let batches_read =
            counter("batches_read", "Batches of its account that it has read from the log");
        let entries_read = counter("entries_read", "Verified entries sent to applications");
        let halts = counter("halts", "How often its disk has begun to fail");
        let failed_logins = counter("failed_logins", "Requests that have had no known credential");
        let cannot_read = Gauge::default();
        let help = "1 while it is meant to read, and no node serves it the log";
        registry.register("cannot_read", help, cannot_read.clone());
        let audit_log_failing = Gauge::default();
        let help = "1 while it cannot write its audit log";
        registry.register("audit_log_failing", help, audit_log_failing.clone());
        let audit_log_rationed = Gauge::default();
        let help = "Applications that have used up their share of the audit log's disk";
        registry.register("audit_log_rationed", help, audit_log_rationed.clone());

        let answer_seconds = Histogram::new(exponential_buckets(0.01, 2.0, 14));
        let help = "From taking a request to the outcomes of all its payments";
        registry.register("answer_seconds", help, answer_seconds.clone());
        let gauges =
            if pays { Gauges::new(&mut registry) } else { Gauges::new(&mut Registry::default()) };
        Self {
            registry: Arc::new(Mutex::new(registry)),
            accepted: payments("accepted"),
            recognised: payments("recognised"),
            conflicts: payments("conflict"),
            refused: payments("refused"),
            saved: settled("saved"),
            cancelled: settled("cancelled"),
            expired: settled("expired"),
            takeovers,
            hedges,
            batches_read,
            entries_read,
            halts,
            failed_logins,
            cannot_read,
            audit_log_failing,
            audit_log_rationed,
            answer_seconds,
            gauges,
        }
    }

    /// For a gateway that is meant to pay, and so far only reads.
    pub fn show_that_it_cannot_pay(&self) {
        self.registry.lock().register("can_pay", CAN_PAY, Gauge::<i64>::default());
    }

    pub fn render(&self) -> String {
        let mut text = String::new();
        prometheus_text::encode(&mut text, &self.registry.lock()).expect("a string has room");
        text
    }
}

impl Gauges {
    fn new(registry: &mut Registry) -> Self {
        let mut gauge = |name, help| {
            let gauge = Gauge::default();
            registry.register(name, help, gauge.clone());
            gauge
        };
        Self {
            can_pay: gauge("can_pay", CAN_PAY),
            longest_wait_seconds: gauge(
                "longest_wait_seconds",
                "For how long its oldest payment has been pending",
            ),
            halted: gauge("halted", "1 while its disk fails"),
            full: gauge(
                "full",
                "1 while its folder is full of idempotency keys that are too young to forget",
            ),
            writer: gauge("writer", "1 while it is the one that writes its account's chain"),
            cut_off: gauge(
                "cut_off",
                "1 once a spare key or a charter has cut its signing key off",
            ),
            behind_seconds: gauge(
                "behind_seconds",
                "For how long it has had batches of its account to read",
            ),
            carrier: gauge(
                "carrier",
                "The id of the validator to which it has last sent a batch, or -1",
            ),
            carriers: gauge("carriers", "How many validators have its unanswered batches"),
            unanswered: gauge("unanswered_batches", "Its batches that may still count"),
            pending: gauge("pending", "Payments without an outcome"),
            pending_bytes: gauge(
                "pending_bytes",
                "The memory that payments without an outcome take",
            ),
            pending_limit_bytes: gauge(
                "pending_limit_bytes",
                "The most memory that payments without an outcome may take",
            ),
            disk_bytes: gauge("disk_bytes", "The size of the files in its folder"),
            disk_batch_bytes: gauge(
                "disk_batch_bytes",
                "The size of the batches in its folder, which it deletes first to make room",
            ),
            disk_limit_bytes: gauge(
                "disk_limit_bytes",
                "The limit of its folder, or what the disk allows",
            ),
            disk_free_bytes: gauge("disk_free_bytes", "The room on its disk"),
            disk_wait_seconds: gauge(
                "disk_wait_seconds",
                "How long the oldest unfinished call to its disk has lasted",
            ),
            oldest_time: gauge(
                "oldest_keys_timestamp_seconds",
                "When the oldest idempotency keys that it remembers were settled, or 0",
            ),
            keep_seconds: gauge(
                "keep_seconds",
                "For how long it remembers an idempotency key at least",
            ),
        }
    }
}
