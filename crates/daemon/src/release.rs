//! Which release a daemon is, as a metric.
//!
//! The program names its commit when it starts. Built into this crate, it would have every commit
//! rebuild all that depends on it.

use std::sync::OnceLock;

use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

static COMMIT: OnceLock<&str> = OnceLock::new();

/// Says what this process was built from. Only the first call counts.
pub fn set_commit(commit: &'static str) {
    COMMIT.get_or_init(|| commit);
}

/// Adds the metric `build_info`.
pub fn register(registry: &mut Registry) {
    let commit = COMMIT.get().copied().unwrap_or("unknown");
    let labels = [("version", env!("CARGO_PKG_VERSION")), ("commit", commit)];
    registry.register(
        "build",
        "Its release, and the commit that it was built from",
        Info::new(labels),
    );
}
