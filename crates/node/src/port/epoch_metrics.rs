//! The metrics about a node's epoch, and what the charter makes of the node.

use std::fmt;

use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use tidelog_api::Membership::{Leaving, Left, Member, Newcomer, Outdated};
use tidelog_api::Status;

pub fn encode(encoder: &mut DescriptorEncoder, status: &Status) -> fmt::Result {
    let help = "1 for its standing under the charter, and 0 for the other standings. One that has left may be switched off.";
    let mut family = encoder.encode_descriptor("membership", help, None, MetricType::Gauge)?;
    for membership in [Member, Newcomer, Leaving, Left, Outdated] {
        let value = i64::from(membership == status.membership());
        family.encode_family(&[("membership", membership.name())])?.encode_gauge(&value)?;
    }
    Ok(())
}

/// Each with its name and its help.
pub fn gauges(status: &Status) -> [(&'static str, &'static str, f64); 7] {
    [
        ("epoch", "The epoch that it is in.", status.epoch as f64),
        ("protocol", "The protocol of that epoch.", status.protocol.into()),
        (
            "newest_protocol",
            "The newest protocol that its release speaks.",
            status.newest_protocol.into(),
        ),
        (
            "log_timestamp_seconds",
            "The agreed time of its newest block, or 0 if that has none.",
            status.log_time_s as f64,
        ),
        (
            "clock_in_doubt",
            "1 if it does not believe its clock, which its operator must correct or confirm.",
            status.clock_in_doubt.into(),
        ),
        (
            "clock_ahead_seconds",
            "By how much its clock is ahead of its peers' clocks, or if negative, behind them.",
            status.clock_ahead_ms as f64 / 1000.0,
        ),
        (
            "lacks_coin_share",
            "1 if it holds a seat without a share of the coin.",
            status.lacks_coin_share.into(),
        ),
    ]
}
