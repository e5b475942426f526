//! The lab's tests, as one program.

mod breakdowns;
mod changes;
mod deadlines;
mod gateways;
mod links;
mod made_up;
mod metrics;
mod mirrors;
mod packets;
mod payments;
mod placed;
#[path = "../../../cli/tests/cluster/port_claims.rs"]
mod port_claims;
mod promises;
mod report;
mod runs;
mod scenarios;
mod traffic;
mod wire;

/// Whole runs share the machine's cores. A test that measures with the real clock has them alone.
///
/// This works only under `cargo test`. Nextest gives each test a process, so a test that takes the
/// lock for writing must also be named in `.config/nextest.toml`.
static CORES: tokio::sync::RwLock<()> = tokio::sync::RwLock::const_new(());
