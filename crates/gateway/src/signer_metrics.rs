//! The metrics of whose signatures count: the epoch, and the signers of reads by topic (rule X15).
//! They are taken from the client at each scrape.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use tidelog_client::{Alerts, Client};

pub struct SignerMetrics(pub Client);

impl Collector for SignerMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Alerts { faulty, lying_keys, dissenting, waiting, reading_whole, unattested_reads } =
            self.0.alerts();
        let mut show = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        let gauges = [
            (
                "faulty_mirrors",
                "Mirrors or validators that have misreported a batch.",
                faulty.len(),
            ),
            (
                "lying_payer_keys",
                "Payers' keys that have signed a false topics root.",
                lying_keys.len(),
            ),
            (
                "dissenting_signers",
                "Signers that contradict each other about a block that is yet to be judged.",
                dissenting.len(),
            ),
            (
                "waiting_for_signers",
                "1 while a read by topic lacks attestations.",
                waiting.iter().len(),
            ),
            (
                "reading_whole_batches",
                "1 while reads by topic download whole batches for lack of attestations.",
                reading_whole.iter().len(),
            ),
        ];
        for (name, help, value) in gauges {
            show(name, help, &ConstGauge::new(value as i64))?;
        }
        let epoch = self.0.cluster().epoch() as i64;
        show("epoch", "The newest epoch that it has proof of.", &ConstGauge::new(epoch))?;
        let help = "Payments for its party that do not open, counted each time that one is read.";
        show("broken_payments", help, &ConstCounter::new(self.0.view_keys().broken_payments()))?;
        let help = "Reads by topic that have failed for lack of attestations.";
        show("unattested_reads", help, &ConstCounter::new(unattested_reads))
    }
}

impl fmt::Debug for SignerMetrics {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.alerts().fmt(f)
    }
}
