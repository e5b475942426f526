//! What `/metrics` shows: the validator's status as it is when asked, and the port's own counts.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tidelog_api::{ChannelTraffic, State};

use super::StatusSource;

pub struct Metrics {
    registry: Registry,
    pub accepted: Counter,
    pub refused: Counter,
    pub recognised: Counter,
    pub batch_receipts: Counter,
    pub compact_receipts: Counter,
    pub batch_receipt_bytes: Counter,
    pub save_seconds: Histogram,
}

type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

impl Metrics {
    pub fn new(status: StatusSource) -> Self {
        let (transactions, receipts) = (Labelled::default(), Labelled::default());
        let batch_receipt_bytes = Counter::default();
        let save_seconds = Histogram::new(exponential_buckets(0.02, 2f64.sqrt(), 22));

        let mut registry = Registry::with_prefix("tidelog");
        registry.register_collector(Box::new(Snapshot(status)));
        let help = "Transactions submitted here: accepted, refused, or recognised as a retry";
        registry.register("transactions", help, transactions.clone());
        registry.register("receipts", "Transactions whose receipt was sent", receipts.clone());
        let help = "Bytes of other clients' transactions that were streamed in batch receipts";
        registry.register("batch_receipt_bytes", help, batch_receipt_bytes.clone());
        let help = "From the arrival of a group of transactions to the order acks of its batch";
        registry.register("save_seconds", help, save_seconds.clone());

        let outcome = |name| transactions.get_or_create(&[("outcome", name)]).clone();
        let kind = |name| receipts.get_or_create(&[("kind", name)]).clone();
        Self {
            registry,
            accepted: outcome("accepted"),
            refused: outcome("refused"),
            recognised: outcome("recognised"),
            batch_receipts: kind("batch"),
            compact_receipts: kind("compact"),
            batch_receipt_bytes,
            save_seconds,
        }
    }

    pub fn render(&self) -> String {
        let mut page = String::new();
        text::encode(&mut page, &self.registry).expect("writing to a string cannot fail");
        page
    }
}

struct Snapshot(StatusSource);

impl fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Snapshot")
    }
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let status = (self.0)();
        let help = "1 for what the validator is doing, and 0 for the other states.";
        let mut states = encoder.encode_descriptor("state", help, None, MetricType::Gauge)?;
        for state in [State::Starting, State::Voting, State::Recovering, State::Halted] {
            let value = i64::from(state == status.state());
            states.encode_family(&[("state", state.name())])?.encode_gauge(&value)?;
        }

        let seconds = |ms: u64| ms as f64 / 1000.0;
        let gauges = [
            ("block", "The newest block that it knows.", status.block as f64),
            ("ordered_slots", "Slots that it knows the order of.", status.ordered as f64),
            ("retrieved_slots", "Slots that it has retrieved.", status.retrieved as f64),
            ("lag_seconds", "Age of the oldest batch not retrieved.", seconds(status.lag_ms)),
            ("stalled_seconds", "Time for which a block is overdue.", seconds(status.stalled_ms)),
            ("peers", "Peers that it is connected to.", status.peers.into()),
            ("quorum", "Validators that it takes to order.", status.quorum.into()),
            ("queued_bytes", "Submitted bytes not yet in a batch.", status.queued_bytes as f64),
            ("chunk_store_bytes", "Size of the chunk store.", status.chunk_store_bytes as f64),
            ("whole_log_bytes", "Size of the whole log.", status.whole_log_bytes as f64),
            ("archive_bytes", "Size of the archive.", status.archive_bytes as f64),
            ("accused_validators", "Validators proven to lie.", status.accused.len() as f64),
            (
                "unrestored_slots",
                "Slots whose chunk it must restore.",
                status.unrestored_slots as f64,
            ),
            (
                "alarm",
                "1 if its status has something to tell.",
                f64::from(!status.detail.is_empty()),
            ),
        ];
        for (name, help, value) in gauges {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }

        let counters = [
            ("read_bytes", "Transaction bytes added to its prefix.", status.bytes_read),
            ("invalid_batches", "Batches that it marked invalid.", status.invalid_batches),
            ("sent_bytes", "Bytes sent to peers.", status.sent_bytes),
            ("received_bytes", "Bytes received from peers.", status.received_bytes),
        ];
        for (name, help, value) in counters {
            encoder
                .encode_descriptor(name, help, None, MetricType::Counter)?
                .encode_counter::<[(&str, &str); 0], _, u64>(&value, None)?;
        }
        encode_channels(&mut encoder, &status.channels)
    }
}

fn encode_channels(encoder: &mut DescriptorEncoder, channels: &[ChannelTraffic]) -> fmt::Result {
    let mut family = |name, help, value: fn(&ChannelTraffic) -> u64| {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        channels.iter().try_for_each(|channel| {
            family
                .encode_family(&[("channel", &*channel.name)])?
                .encode_counter::<[(&str, &str); 0], _, u64>(&value(channel), None)
        })
    };
    family("channel_sent_bytes", "Bytes sent to peers.", |it| it.sent_bytes)?;
    family("channel_received_bytes", "Bytes received from peers.", |it| it.received_bytes)?;
    family("channel_sent_messages", "Messages sent to peers.", |it| it.sent_messages)?;
    family("channel_received_messages", "Messages from peers.", |it| it.received_messages)?;
    family("channel_writes", "Writes to peers' sockets.", |it| it.writes)?;
    family("channel_connections", "Connections made with peers.", |it| it.connections)
}
