//! What `/metrics` shows: the validator's status as it is when asked, and the port's own counts.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tidelog_api::{ChannelTraffic, State, Status};
use tidelog_listener::{PortMetrics, Role};

use super::epoch_metrics;
use super::member_metrics::{Members, OverviewSource};
use super::submissions::Place;
use super::timing::{STAGES, Timing, WeightedHistogram};

/// Says how the validator is doing.
pub type StatusSource = Arc<dyn Fn() -> Status + Send + Sync>;

pub struct Metrics {
    registry: Registry,
    pub accepted: Counter,
    pub refused: Counter,
    pub recognised: Counter,
    pub page_receipts: Counter,
    pub page_proof_bytes: Counter,
    pub topic_indexed_bytes: Counter,
    pub compact_receipts: Counter,
    pub save_seconds: WeightedHistogram,
    stage_seconds: Labelled<WeightedHistogram>,
    disk_wait_seconds: Gauge,
}

type Labelled<M = Counter> = Family<[(&'static str, &'static str); 1], M>;

impl Metrics {
    pub fn new(
        status: StatusSource,
        overview: OverviewSource,
        port: PortMetrics<impl Role>,
    ) -> Self {
        let (transactions, receipts): (Labelled, Labelled) = Default::default();
        let (page_proof_bytes, topic_indexed_bytes) = (Counter::default(), Counter::default());
        let save_seconds = WeightedHistogram::default();
        let stage_seconds = Labelled::<WeightedHistogram>::default();
        // A rate needs a series that is there from the start.
        STAGES.iter().for_each(|stage| drop(stage_seconds.get_or_create(&[("stage", *stage)])));

        let mut registry = Registry::with_prefix("tidelog");
        registry.register_collector(Box::new(Snapshot(status)));
        registry.register_collector(Box::new(Members(overview)));
        let help = "Transactions submitted here: accepted, refused, or recognised as a retry";
        registry.register("transactions", help, transactions.clone());
        registry.register("receipts", "Transactions whose receipt was sent", receipts.clone());
        let help = "Bytes of pages, paths and fingerprints that were streamed in page receipts";
        registry.register("page_proof_bytes", help, page_proof_bytes.clone());
        let help = "Bytes of the log that were read or indexed for readers of topics";
        registry.register("topic_indexed_bytes", help, topic_indexed_bytes.clone());
        let help = "From the arrival of a transaction to the order acks of its batch";
        registry.register("save_seconds", help, save_seconds.clone());
        let help =
            "What a transaction spent in each stage, from its arrival until its receipt left";
        registry.register("stage_seconds", help, stage_seconds.clone());
        let (help, disk_wait_seconds) =
            ("How long the oldest unfinished call to its disk has lasted", Gauge::default());
        registry.register("disk_wait_seconds", help, disk_wait_seconds.clone());
        port.register(&mut registry);
        tidelog_daemon::log::register(&mut registry);
        tidelog_daemon::release::register(&mut registry);

        let outcome = |name| transactions.get_or_create(&[("outcome", name)]).clone();
        let kind = |name| receipts.get_or_create(&[("kind", name)]).clone();
        Self {
            registry,
            accepted: outcome("accepted"),
            refused: outcome("refused"),
            recognised: outcome("recognised"),
            page_receipts: kind("pages"),
            page_proof_bytes,
            topic_indexed_bytes,
            compact_receipts: kind("compact"),
            save_seconds,
            stage_seconds,
            disk_wait_seconds,
        }
    }

    /// Notes that the receipts for `places` have just been handed to a client's connection.
    pub fn time_stages(&self, places: &[Place]) {
        places.iter().flat_map(|place| &place.timings).for_each(|timing| self.time(timing));
    }

    /// The same for transactions that arrived together.
    pub fn time(&self, timing: &Timing) {
        for (stage, wait) in STAGES.into_iter().zip(timing.stages(Instant::now())) {
            self.stage_seconds
                .get_or_create(&[("stage", stage)])
                .observe(wait, timing.transactions);
        }
    }

    /// The page in the Prometheus text format. In OpenMetrics a counter's help goes under another
    /// name than its samples, and `promtool` then finds none.
    pub fn render(&self, disk_wait: Duration) -> String {
        self.disk_wait_seconds.set(disk_wait.as_secs() as i64);
        let mut page = String::new();
        prometheus_text::encode(&mut page, &self.registry)
            .expect("writing to a string cannot fail");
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
        for state in
            [State::Starting, State::Voting, State::Recovering, State::Halted, State::Mirroring]
        {
            let value = i64::from(state == status.state());
            states.encode_family(&[("state", state.name())])?.encode_gauge(&value)?;
        }

        epoch_metrics::encode(&mut encoder, &status)?;

        let seconds = |ms: u64| ms as f64 / 1000.0;
        let gauges = [
            ("block", "The newest block that it knows.", status.block as f64),
            ("ordered_slots", "Slots that it knows the order of.", status.ordered as f64),
            ("retrieved_slots", "Slots that it has retrieved.", status.retrieved as f64),
            (
                "released_slots",
                "Slots whose chunks were released before 0.3.0.",
                status.released as f64,
            ),
            ("lag_seconds", "Age of the oldest batch not retrieved.", seconds(status.lag_ms)),
            ("vote_only", "1 if it does not download the log.", status.vote_only.into()),
            ("mirror", "1 if it is a mirror.", status.mirror.into()),
            ("first_slot", "The slot at which its log begins.", status.first_slot as f64),
            (
                "catching_up",
                "1 until a mirror has all that was saved before its start.",
                status.catching_up.into(),
            ),
            (
                "unheld_slots",
                "Slots that may be held by none of its shards.",
                status.unheld_slots as f64,
            ),
            ("stalled_seconds", "Time for which a block is overdue.", seconds(status.stalled_ms)),
            (
                "uplink_bytes_per_second",
                "Its estimate of its uplink.",
                status.uplink_bits_per_s as f64 / 8.0,
            ),
            (
                "downlink_bytes_per_second",
                "Its estimate of its downlink.",
                status.downlink_bits_per_s as f64 / 8.0,
            ),
            ("link_queue_seconds", "The queue on its link.", seconds(status.link_queue_ms)),
            ("peers", "Peers that it is connected to.", status.peers.into()),
            ("quorum", "Validators that it takes to order.", status.quorum.into()),
            ("queued_bytes", "Submitted bytes not yet in a batch.", status.queued_bytes as f64),
            ("chunk_store_bytes", "Size of the chunk store.", status.chunk_store_bytes as f64),
            (
                "chunk_store_full",
                "1 while the chunk store is too full to vote for new batches.",
                status.chunk_store_full.into(),
            ),
            ("whole_log_bytes", "Size of the whole log.", status.whole_log_bytes as f64),
            ("block_bytes", "Size of the blocks on the disk.", status.block_bytes as f64),
            ("archive_bytes", "Size of the archive.", status.archive_bytes as f64),
            ("accused_validators", "Validators proven to lie.", status.accused.len() as f64),
            (
                "unrestored_slots",
                "Slots whose chunk it has lost and has yet to restore from its peers.",
                status.unrestored_slots as f64,
            ),
            (
                "first_pass",
                "1 while tidelog_unrestored_slots is above 0 only because the first check of its stores since its start is still running.",
                status.first_pass.into(),
            ),
            (
                "disk_was_old",
                "1 for an hour after its peers showed that it had started on an old copy of its disk.",
                status.disk_was_old.into(),
            ),
            (
                "alarm",
                "1 while `tidelog status` shows a warning about it, other than that it has met damage.",
                f64::from(status.warnings > 0),
            ),
            (
                "uncopied_slots",
                "Slots whose batches its bucket lacks, although they are due.",
                status.uncopied_slots as f64,
            ),
            (
                "unproven_slots",
                "Slots whose proofs its bucket lacks, or has with too few attestations.",
                status.unproven_slots as f64,
            ),
        ];
        let free = |bytes| ("disk_free_bytes", "Room on its disk.", bytes as f64);
        for (name, help, value) in gauges
            .into_iter()
            .chain(epoch_metrics::gauges(&status))
            .chain(status.disk_free_bytes.map(free))
        {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }

        let counters = [
            ("read_bytes", "Bytes of transactions that it has retrieved.", status.bytes_read),
            (
                "useful_download_bytes",
                "Bytes from peers that went into the batches that it has retrieved.",
                status.useful_download_bytes,
            ),
            ("invalid_batches", "Batches that it marked invalid.", status.invalid_batches),
            ("damaged_files", "Files in which it has met damage, up to 100.", status.damaged_files),
            ("halts", "How often it has halted.", status.halts),
            ("sent_bytes", "Bytes sent to peers.", status.sent_bytes),
            ("received_bytes", "Bytes received from peers.", status.received_bytes),
        ];
        for (name, help, value) in counters {
            encoder
                .encode_descriptor(name, help, None, MetricType::Counter)?
                .encode_counter::<[(&str, &str); 0], _, u64>(&value, None)?;
        }
        let help = "Reloads of its configuration: applied, needs_restart or refused.";
        let mut reloads = encoder.encode_descriptor("reloads", help, None, MetricType::Counter)?;
        for (outcome, count) in &status.reloads {
            reloads
                .encode_family(&[("outcome", &**outcome)])?
                .encode_counter::<[(&str, &str); 0], _, u64>(count, None)?;
        }
        encode_channels(&mut encoder, &status.channels)?;
        encode_reconnects(&mut encoder, &status.channels)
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
    family("channel_sent_bytes", "Bytes sent to peers, by channel.", |it| it.sent_bytes)?;
    family("channel_received_bytes", "Bytes received from peers, by channel.", |it| {
        it.received_bytes
    })?;
    family("channel_sent_messages", "Messages sent to peers.", |it| it.sent_messages)?;
    family("channel_received_messages", "Messages from peers.", |it| it.received_messages)?;
    family("channel_writes", "Writes to peers' sockets.", |it| it.writes)?;
    family("channel_connections", "Connections made with peers.", |it| it.connections)
}

fn encode_reconnects(encoder: &mut DescriptorEncoder, channels: &[ChannelTraffic]) -> fmt::Result {
    let help = "Connections made with a peer after the first, by `channel` and `peer`. Only peers with any are listed.";
    let mut family = encoder.encode_descriptor("reconnects", help, None, MetricType::Counter)?;
    for channel in channels {
        for (peer, count) in &channel.reconnects {
            family
                .encode_family(&[("channel", &*channel.name), ("peer", &peer.to_string())])?
                .encode_counter::<[(&str, &str); 0], _, u64>(count, None)?;
        }
    }
    Ok(())
}
