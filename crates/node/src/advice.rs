//! Tells the operator of a node that keeps falling behind the log what to do about it.
//!
//! docs/operations.md, "Download, only vote, or run a mirror", gives the same advice beforehand.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::status::StatusBoard;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// It keeps falling behind if its backlog has grown over so many looks, and its lag is as long.
const LOOKS: usize = 6;
/// A link keeps up if it carries this many times the log's rate. The rest is for votes, chunks, paths
/// and the slack that pacing leaves.
const HEADROOM: f64 = 1.5;

#[derive(Clone, Copy)]
struct Look {
    /// In slots.
    backlog: u64,
    lag: Duration,
    ordered_bytes: u64,
    downlink_bits_per_s: u64,
}

/// Watches `board` for ever.
pub(crate) async fn run(board: Arc<StatusBoard>, is_mirror: bool) {
    let mut looks = VecDeque::new();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let status = board.status();
        looks.push_back(Look {
            backlog: status.ordered.saturating_sub(status.retrieved),
            lag: Duration::from_millis(status.lag_ms),
            ordered_bytes: board.quota_use.bytes(),
            downlink_bits_per_s: status.downlink_bits_per_s,
        });
        if looks.len() > LOOKS {
            let advice =
                looks.pop_front().and_then(|first| advise(first, looks[LOOKS - 1], is_mirror));
            if !board.set_warning("lag", advice.clone())
                && let Some(advice) = advice
            {
                tracing::warn!("{advice}");
            }
        }
    }
}

/// The advice for a node that has gone from `first` to `last` in [`LOOKS`] looks.
fn advise(first: Look, last: Look, is_mirror: bool) -> Option<String> {
    let span = LOOK_EVERY * LOOKS as u32;
    if last.lag < span || last.backlog <= first.backlog {
        return None;
    }
    let log = 8e-6 * (last.ordered_bytes - first.ordered_bytes) as f64 / span.as_secs_f64();
    let (link, needed) = (1e-6 * last.downlink_bits_per_s as f64, (HEADROOM * log).ceil());
    let remedy = match (link < needed, is_mirror) {
        (true, false) => {
            format!("get a link of {needed} Mbps, or set `vote_only` and read from a mirror")
        }
        (true, true) => format!("move it to a link of {needed} Mbps"),
        (false, false) => {
            "look at its disk and processor, or set `vote_only` and read from a mirror".into()
        }
        (false, true) => "look at its disk and processor".into(),
    };
    Some(format!(
        "it keeps falling behind, with a log of {log:.0} Mbps and a downlink of about {link:.0}: {remedy}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The advice after half a minute of a log of 300 Mbps, which began with a backlog of 1,000.
    fn advice(backlog: u64, lag_s: u64, link_mbps: u64) -> Option<String> {
        let (lag, downlink_bits_per_s) = (Duration::from_secs(lag_s), link_mbps * 1_000_000);
        let first = Look { backlog: 1000, lag, ordered_bytes: 0, downlink_bits_per_s };
        advise(first, Look { backlog, ordered_bytes: 1_125_000_000, ..first }, false)
    }

    #[test]
    fn only_a_member_that_is_far_behind_and_losing_ground_is_advised() {
        assert_eq!(advice(900, 600, 100), None, "it is catching up");
        assert_eq!(advice(2000, 10, 100), None, "its link has only just dropped");
        let thin = advice(2000, 60, 100).unwrap();
        assert!(
            thin.ends_with("get a link of 450 Mbps, or set `vote_only` and read from a mirror")
        );
        assert!(advice(2000, 60, 1000).unwrap().contains("look at its disk"));
    }
}
