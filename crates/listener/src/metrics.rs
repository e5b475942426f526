//! What every server shows in `/metrics`: its version, and when its certificate expires.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType::Gauge;

use crate::access_list::AccessList;
use crate::client::Role;

/// Collects `build_info` and `certificate_expiry_timestamp_seconds` for the port with this list.
pub struct ServerMetrics<R>(pub Arc<AccessList<R>>);

impl<R> fmt::Debug for ServerMetrics<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ServerMetrics")
    }
}

impl<R: Role> Collector for ServerMetrics<R> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "1, with the release that is running as a label.";
        let mut build = encoder.encode_descriptor("build_info", help, None, Gauge)?;
        build.encode_family(&[("version", env!("CARGO_PKG_VERSION"))])?.encode_gauge(&1_i64)?;

        let name = "certificate_expiry_timestamp_seconds";
        let help = "The earliest expiry in the chain that its port serves, or 0 without TLS.";
        let expiry = self.0.tls().and_then(|tls| tls.expiry).unwrap_or(0);
        encoder.encode_descriptor(name, help, None, Gauge)?.encode_gauge(&(expiry as i64))
    }
}
