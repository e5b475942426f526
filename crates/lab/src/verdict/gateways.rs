//! What the gateways of a run cost.

use serde::Serialize;

use super::Run;
use crate::record::GatewayProcess;

/// The memory, processors and disk that the gateways used during the load.
#[derive(Clone, Debug, Serialize)]
pub struct GatewayUse {
    /// How many gateways ran.
    pub count: usize,
    /// The highest peak of resident memory among them.
    pub rss_mb: f64,
    /// The mean use of processors by the busiest.
    pub cpu_cores: f64,
    /// The same for all together.
    pub all_cpu_cores: f64,
    /// The peak size of the largest outbox.
    pub disk_mb: f64,
    /// The peak sizes of all outboxes together.
    pub all_disk_mb: f64,
}

impl GatewayUse {
    pub(super) fn of(run: &Run) -> Option<Self> {
        let load = run.whole_load();
        let peak_mb = |kb: &[u64]| load.of(kb).iter().max().map_or(0.0, |kb| *kb as f64 / 1e3);
        let cores = |it: &GatewayProcess| load.per_second(load.total(&it.cpu_percent)) / 100.0;
        let disk_mb = |it: &GatewayProcess| peak_mb(&it.disk_kb);
        Some(Self {
            count: run.gateways().count(),
            rss_mb: run.gateways().map(|it| peak_mb(&it.rss_kb)).reduce(f64::max)?,
            cpu_cores: run.gateways().map(cores).reduce(f64::max)?,
            all_cpu_cores: run.gateways().map(cores).sum(),
            disk_mb: run.gateways().map(disk_mb).reduce(f64::max)?,
            all_disk_mb: run.gateways().map(disk_mb).sum(),
        })
    }
}
