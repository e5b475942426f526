//! What the votes on a batch show of the uplink (rule D1).
//!
//! The mesh learns a link's rate from queues that last. A link that is only half used has none, so
//! its estimate can be far too high, and the offers of each batch then overflow its queue. But the
//! votes show that queue: the later an offer left, the longer its vote takes beyond the round trip.
//! From how much longer, the link's rate follows. That is evidence for the mesh's estimate, and no
//! estimate of its own.
//!
//! Two other things delay votes, and neither is taken for a queue. TCP's slow start delays the
//! farthest peers most, but those get their offers first. And a voter holds its vote for a shared
//! sync, so the delay must grow by more than that can explain among so many votes.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{BatchId, ValidatorId};

use super::parameters::ordering::batch_limit::BATCH_TIME;
use super::parameters::ordering::bursts::*;

#[derive(Default)]
pub(super) struct Bursts {
    /// Those that are not yet judged, oldest first.
    recent: VecDeque<(BatchId, Vec<Offer>)>,
    /// The rates that the last bursts have shown, as far as each of them made a queue.
    shown: Vec<f64>,
}

struct Offer {
    to: ValidatorId,
    at: Duration,
    bytes: usize,
    /// How much longer than a round trip its vote took.
    delay: Duration,
}

impl Bursts {
    pub fn on_launched(&mut self, id: BatchId) {
        self.recent.push_back((id, Vec::new()));
    }

    /// Takes the offers that leave farthest first.
    pub fn on_offered(&mut self, now: Duration, id: BatchId, to: ValidatorId, bytes: usize) {
        // Later offers are hedges and repeats, and no part of the burst.
        if let Some((_, offers)) = self.recent.back_mut().filter(|it| it.0 == id)
            && offers.first().is_none_or(|it| now < it.at + BATCH_TIME)
        {
            offers.push(Offer { to, at: now, bytes, delay: VOTES_WITHIN });
        }
    }

    pub fn on_vote(&mut self, now: Duration, id: BatchId, from: ValidatorId, round_trip: Duration) {
        let mut offers = self.recent.iter_mut().filter(|it| it.0 == id).flat_map(|it| &mut it.1);
        if let Some(offer) = offers.find(|it| it.to == from) {
            offer.delay = offer.delay.min((now - offer.at).saturating_sub(round_trip));
        }
    }

    /// The link's bytes a second, if several bursts in a row have just made a queue. Voters hold
    /// their votes for up to `vote_delay`.
    pub fn take_rate(&mut self, now: Duration, vote_delay: Duration) -> Option<f64> {
        let is_over =
            |offers: &[Offer]| offers.last().is_some_and(|it| now >= it.at + VOTES_WITHIN);
        // A batch that is not the newest and has had no offer will have no burst.
        let newest = self.recent.back().map(|it| it.0);
        self.recent.retain(|(id, offers)| !offers.is_empty() || Some(*id) == newest);
        while let Some((_, offers)) = self.recent.pop_front_if(|it| is_over(&it.1)) {
            if offers.iter().map(|it| it.bytes).sum::<usize>() < LEAST_BYTES {
                continue;
            }
            match rate_behind_queue(&offers, vote_delay) {
                Some(rate) => self.shown.push(rate),
                None => self.shown.clear(),
            }
            if self.shown.len() == IN_A_ROW {
                return self.shown.drain(..).reduce(f64::max);
            }
        }
        None
    }
}

/// The rate at which the link passed these `offers`, if they made a queue. It compares the lower
/// quartiles of the delays in the two halves, which f slow voters cannot raise.
fn rate_behind_queue(offers: &[Offer], vote_delay: Duration) -> Option<f64> {
    let (half, eighth) = (offers.len() / 2, Some(offers.len() / 8).filter(|it| *it > 0)?);
    let [first, second] = [&offers[..half], &offers[half..]].map(|offers| {
        *Vec::from_iter(offers.iter().map(|it| it.delay)).select_nth_unstable(eighth).1
    });
    // This is over three standard deviations of what held votes make of that difference.
    let noise = vote_delay.mul_f64(2.0 / (half as f64).sqrt());
    let growth = second.checked_sub(first).filter(|it| *it > QUEUE.max(noise))?.min(BATCH_TIME / 2);
    let bytes: usize = offers[eighth..][..half].iter().map(|it| it.bytes).sum();
    Some(bytes as f64 / (offers[eighth + half].at - offers[eighth].at + growth).as_secs_f64())
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tidelog_core::{Generation, Height};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The rates that 3,000 batches show. Each has an offer of so many `bytes` for each of the
    /// `voters`, which leave at 200 Mbps over a `link` of so many bytes a second. Each vote is held
    /// for up to 20 ms, and is `late` besides.
    fn shown(voters: u16, bytes: usize, link: f64, late: impl Fn(u16) -> Duration) -> Vec<f64> {
        shown_with_holds(20, voters, bytes, link, late)
    }

    fn shown_with_holds(
        hold_ms: u32,
        voters: u16,
        bytes: usize,
        link: f64,
        late: impl Fn(u16) -> Duration,
    ) -> Vec<f64> {
        let (mut bursts, mut rng) = (Bursts::default(), ChaCha8Rng::seed_from_u64(0));
        let time_at = |rate: f64| Duration::from_secs_f64(bytes as f64 / rate);
        let show = |height: u32| {
            let id = BatchId { generation: Generation(1), height: Height(height.into()) };
            let (mut now, mut passed_at) = (1000 * height * MS, Duration::ZERO);
            bursts.on_launched(id);
            for voter in 0..voters {
                now += time_at(25e6);
                bursts.on_offered(now, id, ValidatorId(voter), bytes);
                passed_at = passed_at.max(now) + time_at(link);
                let voted_at = passed_at + rng.random_range(0..=hold_ms) * MS + late(voter);
                bursts.on_vote(voted_at + 100 * MS, id, ValidatorId(voter), 100 * MS);
            }
            bursts.take_rate(now + VOTES_WITHIN, hold_ms * MS)
        };
        (1..=3000).filter_map(show).collect()
    }

    #[test]
    fn three_bursts_show_the_rate_of_a_thin_link() {
        for (voters, bytes) in [(127, 3500), (31, 14_000), (10, 44_000)] {
            let rates = shown(voters, bytes, 4e6, |_| Duration::ZERO);
            assert_eq!(rates.len(), 1000);
            assert!(rates.iter().all(|it| (3e6..7e6).contains(it)), "{voters}: {rates:?}");
        }
    }

    #[test]
    fn votes_that_wait_for_a_shared_sync_do_not_make_a_fast_link_look_thin() {
        for voters in [8, 10, 15, 31, 127] {
            assert_eq!(shown(voters, 20_000, 100e6, |_| Duration::ZERO), [], "{voters}");
        }
    }

    #[test]
    fn a_small_burst_shows_nothing_however_its_votes_come() {
        assert_eq!(shown(15, 1500, 100e6, |voter| u32::from(voter) * 10 * MS), []);
    }

    #[test]
    fn slow_start_on_the_farthest_connections_does_not_make_a_fast_link_look_thin() {
        let round_trip = |voter: u16| [220, 160, 90, 4][usize::from(voter / 8)] * MS;
        assert_eq!(shown(31, 50_000, 100e6, |voter| 2 * round_trip(voter)), []);
    }

    #[test]
    fn a_third_of_the_voters_cannot_make_a_link_look_thin_by_voting_late() {
        let late = |voter: u16| u32::from(voter.saturating_sub(84)) * 5 * MS;
        assert_eq!(shown_with_holds(0, 127, 3500, 100e6, late), []);
        // They can leave the lower quartile to honest votes that were held for longer.
        let longest = shown(127, 3500, 100e6, late).into_iter().map(|rate| 127.0 * 3500.0 / rate);
        assert!(longest.fold(0.0, f64::max) < 0.05);
    }

    #[test]
    fn even_half_of_them_cannot_make_a_burst_last_long() {
        let rates = shown(127, 3500, 100e6, |voter| u32::from(voter / 63) * 200 * MS);
        let slowest = rates.into_iter().reduce(f64::min).unwrap();
        assert!(127.0 * 3500.0 / slowest < 1.1 * BATCH_TIME.as_secs_f64(), "{slowest}");
    }
}
