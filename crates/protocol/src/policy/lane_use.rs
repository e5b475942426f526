//! What a client can expect of the own lane (rule X6), so that gateways need not find that out with
//! payments.
//!
//! It follows from the mesh's estimates and the quota, and so is known for an idle lane too.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use tidelog_core::{Header, LaneSpeed};

use super::parameters::ordering::batch_limit::OFFER_FRAME_BYTES;
use super::parameters::ordering::batch_timer::{BUSY, MOST_SLACK, QUOTA_SHARE, SLACK_EACH};
use super::turns::Sender;
use crate::env::Env;

/// The rates of the own link, in bytes a second.
pub(super) struct Link {
    pub uplink: f64,
    /// What the chunks of the whole log take of the downlink.
    pub chunks: f64,
    pub quorum_round_trip: Duration,
}

#[derive(Default)]
pub(super) struct LaneUse {
    /// The batches and the bytes a second of each busy sender, as of its last batch.
    senders: BTreeMap<Sender, ([f64; 2], Duration)>,
    /// In bytes a second.
    pub downlink: Option<f64>,
}

/// The rates are averaged over half of the time for which a sender is busy.
fn faded((rates, at): ([f64; 2], Duration), now: Duration) -> [f64; 2] {
    rates.map(|it| it * (-(now - at).div_duration_f64(BUSY / 2)).exp())
}

impl LaneUse {
    pub fn on_sealed(&mut self, now: Duration, sender: Sender, header: &Header) {
        self.senders.retain(|_, (_, at)| now < *at + BUSY);
        let [batches, bytes] = self.senders.get(&sender).map_or([0.0; 2], |it| faded(*it, now));
        let weight = 1.0 / (BUSY / 2).as_secs_f64();
        let rates = [batches + weight, bytes + weight * f64::from(header.length)];
        self.senders.insert(sender, (rates, now));
    }

    /// `sender` has what the others leave, and at least a share by the root of its load (rule D4).
    pub fn speed(&self, env: &Env, link: Link, sender: Sender) -> LaneSpeed {
        let busy = self.senders.iter().filter(|(_, (_, at))| env.now < *at + BUSY);
        let others = busy.clone().filter(|(it, _)| **it != sender).map(|it| faded(*it.1, env.now));
        let weight = |[_, bytes]: [f64; 2]| bytes.sqrt().max(1.0);
        let (count, weights) = (others.clone().count(), others.clone().map(weight).sum::<f64>());
        let own =
            busy.clone().find(|(it, _)| **it == sender).map(|it| weight(faded(*it.1, env.now)));
        let share = own.map_or(1.0 / (count + 1) as f64, |own| own / (own + weights));
        let left = |all: f64, kind: usize| {
            let all = all * (1.0 - (SLACK_EACH * count as f64).min(MOST_SLACK));
            (all - others.clone().map(|it| it[kind]).sum::<f64>()).max(all * share)
        };
        let (n, k) = (env.thresholds.n as f64, env.thresholds.k as f64);
        // A voter that is too thin for all chunks is left out of some, but its link stays full.
        let uploads = self.downlink.map_or(f64::INFINITY, |it| (it - link.chunks).max(it / 8.0));
        let quota = QUOTA_SHARE * env.own_quota().bytes_per_s as f64;
        let bytes_per_s = left((link.uplink * k / n).min(uploads).min(quota), 1);
        let frames = Duration::from_secs_f64(n * OFFER_FRAME_BYTES / link.uplink.max(1.0));
        LaneSpeed {
            bytes_per_s: NonZeroU32::new(bytes_per_s as u32).unwrap_or(NonZeroU32::MIN),
            pace: Duration::from_secs_f64(1.0 / left(QUOTA_SHARE * env.batches_per_s(env.me), 0)),
            delay: link.quorum_round_trip + frames,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Generation, Rules, Thresholds, ValidatorId};

    use super::*;
    use crate::carry::StreamId;

    fn env() -> Env {
        Env::new(ValidatorId(0), Thresholds::of(128), Rules::for_size(128), Duration::ZERO, 0)
    }

    fn stream(client: u64) -> Sender {
        Some(StreamId { client, number: 0 })
    }

    fn link(uplink: f64) -> Link {
        Link { uplink, chunks: 2e6, quorum_round_trip: Duration::ZERO }
    }

    #[test]
    fn the_rate_is_the_least_that_the_uplink_the_spare_downlink_and_the_quota_allow() {
        let rates = [(12.8e6, 1e9), (1e9, 5e6), (1e9, 1.6e6), (1e9, 1e9)].map(|(up, down)| {
            let lane = LaneUse { downlink: Some(down), ..LaneUse::default() };
            lane.speed(&env(), link(up), stream(0)).bytes_per_s.get()
        });
        assert_eq!(rates, [4_400_000, 3_000_000, 200_000, 14_400_000]);
    }

    #[test]
    fn a_client_has_what_the_busy_others_leave_and_at_least_its_share() {
        let (mut env, mut lane) = (env(), LaneUse::default());
        let header = Header { length: 100_000, ..Header::opening(env.me, Generation(1)) };
        for _ in 0..100 {
            env.now += Duration::from_millis(100);
            lane.on_sealed(env.now, stream(1), &header);
        }
        let speed = |lane: &LaneUse, env: &Env, client| {
            let it = lane.speed(env, link(12.8e6), stream(client));
            (it.bytes_per_s.get() / 100_000, it.pace.as_millis())
        };
        assert_eq!([speed(&lane, &env, 0), speed(&lane, &env, 1)], [(32, 453), (44, 222)]);
        lane.on_sealed(env.now, stream(0), &Header { length: 10_000, ..header });
        assert_eq!([speed(&lane, &env, 0).1, speed(&lane, &env, 1).1], [2551, 248]);
        env.now += BUSY;
        assert_eq!(speed(&lane, &env, 0), (44, 222));
    }
}
