//! What every port reports about itself, in a validator as in a gateway.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::access_list::AccessList;
use crate::client::Role;
use crate::socket::Traffic;

/// The figures of one port.
pub struct PortMetrics<R> {
    pub(crate) access: Arc<AccessList<R>>,
    pub(crate) traffic: Traffic,
}

impl<R: Role> PortMetrics<R> {
    /// Adds them to a server's metrics, under its prefix.
    pub fn register(self, registry: &mut Registry) {
        let help = "Bytes sent to clients and readers, with TLS but without TCP/IP";
        registry.register("client_sent_bytes", help, self.traffic.sent.clone());
        let help = "Bytes received from clients and readers, with TLS but without TCP/IP";
        registry.register("client_received_bytes", help, self.traffic.received.clone());
        registry.register_collector(Box::new(self));
    }
}

impl<R: Role> Collector for PortMetrics<R> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut gauge = |name, help, value: i64| {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
        };
        let help =
            "When the first certificate of the port's chain to expire does so, or 0 without TLS.";
        let expiry = self.access.tls().and_then(|tls| tls.expiry).unwrap_or_default();
        gauge("certificate_expiry_timestamp_seconds", help, expiry.as_secs() as i64)?;
        let is_rejected = self.access.certificate_problem().is_some();
        let help = "1 while clients would reject the port's certificate.";
        gauge("certificate_rejected", help, is_rejected.into())
    }
}

impl<R> fmt::Debug for PortMetrics<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PortMetrics")
    }
}
