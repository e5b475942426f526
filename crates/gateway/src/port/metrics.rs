//! The port's part of `/metrics`.

use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// Clones share their values.
#[derive(Clone)]
pub struct PortMetrics {
    registry: Arc<Registry>,
    pub strangers: Counter,
    pub audit_failures: Counter,
    pub reload_refused: Gauge,
}

impl PortMetrics {
    /// `server` tells the version and the certificate's expiry.
    pub fn new(server: Box<dyn Collector>) -> Self {
        let (strangers, audit_failures) = (Counter::default(), Counter::default());
        let (reload_refused, mut registry) =
            (Gauge::default(), Registry::with_prefix("tidelog_gateway"));
        registry.register_collector(server);
        let help = "Requests that were refused since they showed no known credential";
        registry.register("stranger_requests", help, strangers.clone());
        let help = "Lines that the audit log could not take. Their requests were refused";
        registry.register("audit_failures", help, audit_failures.clone());
        let help = "1 if its last reload was refused, so that its files are not what is in force";
        registry.register("reload_refused", help, reload_refused.clone());
        Self { registry: Arc::new(registry), strangers, audit_failures, reload_refused }
    }

    pub fn render(&self) -> String {
        let mut text = String::new();
        prometheus_text::encode(&mut text, &self.registry).expect("a string has room");
        text
    }
}
