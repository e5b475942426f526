//! Testing an uplink that its lane does not use (rule X6).
//!
//! Only a link that is full shows its rate, so an idle validator on 25 Mbps and one on 500 would advise alike. Every
//! few seconds it therefore sends some neighbours a burst of padding, and times their echoes. Delays of any kind can
//! only lower the result, and a liar cannot echo what it has not received.

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use tidelog_core::{ValidatorId, chunk_size};

use super::links::Links;
use super::parameters::ordering::link_test::*;
use crate::env::Env;

#[derive(Default)]
pub(super) struct LinkTest {
    due: Option<Duration>,
    running: Option<Running>,
    has_run: bool,
}

/// So many `bytes` of padding for each of some peers, and the nonce that follows them.
#[derive(Clone)]
pub(crate) struct Padding {
    pub bytes: usize,
    pub to: Vec<(ValidatorId, u64)>,
}

struct Running {
    unanswered: Padding,
    /// When an echo could come if the link took no time.
    since: Duration,
    echoed_bytes: usize,
    /// In bytes a second.
    best: f64,
}

impl LinkTest {
    /// What to send now, if a test is due. The link is `assumed` to carry so many bytes a second.
    pub fn begin(&mut self, env: &mut Env, links: &Links, assumed: f64) -> Option<Padding> {
        // A time that is long past would make all validators test at once when a load begins.
        let is_due = self.due.take_if(|at| *at <= env.now).is_some_and(|at| env.now < at + EVERY);
        self.due.get_or_insert_with(|| env.now + EVERY.mul_f64(env.rng.random_range(0.2..1.8)));
        is_due.then_some(())?;

        let can_help = |id: &ValidatorId| {
            *id != env.me && links.is_present(env, *id) && !links.is_too_thin_to_lead(*id)
        };
        let mut peers = Vec::from_iter(links.neighbours.iter().filter(can_help));
        (peers.len() >= PEERS.0).then_some(())?;
        peers.shuffle(&mut env.rng);
        peers.truncate(PEERS.1);

        let is_first = !std::mem::replace(&mut self.has_run, true);
        let all = TIME.as_secs_f64() * if is_first { assumed.min(FIRST_RATE) } else { assumed };
        // Peers read padding within the limits for the lane's chunks (rule M5).
        let quota = env.own_quota();
        let batch = quota.largest_batch().min(quota.bytes_per_s as usize);
        let most = chunk_size(env.thresholds, batch as u32).min(MOST_BYTES_EACH);
        let padding = Padding {
            bytes: (all as usize / peers.len()).min(most),
            to: peers.into_iter().map(|id| (id, env.rng.random())).collect(),
        };
        let (unanswered, since) = (padding.clone(), env.now + links.least_round_trip);
        self.running = Some(Running { unanswered, since, echoed_bytes: 0, best: 0.0 });
        Some(padding)
    }

    pub fn on_pong(&mut self, now: Duration, from: ValidatorId, nonce: u64) {
        let Some(test) = &mut self.running else { return };
        if test.unanswered.to.extract_if(.., |it| *it == (from, nonce)).next().is_some() {
            test.echoed_bytes += test.unanswered.bytes;
            let time = now.saturating_sub(test.since).max(TIME / 2);
            test.best = test.best.max(test.echoed_bytes as f64 / time.as_secs_f64());
        }
    }

    /// The bytes a second that the link has shown, once a test is over.
    pub fn take_result(&mut self, now: Duration) -> Option<f64> {
        self.running.take_if(|it| now >= it.since + ECHOES_WITHIN).map(|it| it.best)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Rules, Thresholds};

    use super::super::idle_link::IdleLink;
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(4);

    /// What four tests among `n` near validators show of a `link`, if those peers echo that `is_honest` picks.
    fn shown(n: usize, link: f64, is_honest: fn(usize) -> bool) -> Option<f64> {
        trusted_after(4, n, link, |place, _| is_honest(place), |_, shown| shown)
    }

    /// The same for so many `tests`, of which each is sized by the `trust` that the one before has left.
    /// Only the first 32 validators are near.
    fn trusted_after(
        tests: usize,
        n: usize,
        link: f64,
        is_honest: impl Fn(usize, ValidatorId) -> bool,
        mut trust: impl FnMut(Duration, f64) -> f64,
    ) -> Option<f64> {
        let (me, rules) = (ValidatorId(0), Rules::for_size(n));
        let env = &mut Env::new(me, Thresholds::of(n), rules, Duration::ZERO, 0);
        let (mut links, mut test, mut rate) =
            (Links::new(env).with_roll_calls(false), LinkTest::default(), 25e6);
        let (nonce, _) = links.ping(env, true, true).unwrap();
        env.now += ROUND_TRIP;
        env.thresholds.validators().for_each(|id| _ = links.on_pong(env, id, nonce));
        links.neighbours = env.thresholds.validators().take(32).collect();
        for _ in 0..tests {
            let Padding { bytes, to } = (0..20).find_map(|_| {
                env.now += EVERY / 10;
                test.begin(env, &links, rate)
            })?;
            for (place, (id, nonce)) in to.into_iter().enumerate() {
                let sent = Duration::from_secs_f64((bytes * (place + 1)) as f64 / link);
                match is_honest(place, id) {
                    true => test.on_pong(env.now + sent + ROUND_TRIP, id, nonce),
                    false => test.on_pong(env.now, id, !nonce),
                }
            }
            rate = trust(env.now, test.take_result(env.now + ROUND_TRIP + ECHOES_WITHIN)?);
        }
        Some(rate / link)
    }

    #[test]
    fn it_finds_the_rate_of_a_thin_link_and_of_a_fast_one() {
        for link in [1e6, 3e6, 20e6] {
            assert!((0.98..1.02).contains(&shown(16, link, |_| true).unwrap()), "{link}");
        }
    }

    #[test]
    fn a_third_of_liars_cannot_raise_the_result_and_lower_it_by_a_third_at_most() {
        assert!((0.65..1.02).contains(&shown(16, 10e6, |place| place % 3 > 0).unwrap()));
    }

    /// The 24 liars are far fewer than f, and the mesh's estimate of 200 Mbps is right.
    #[test]
    #[should_panic(expected = "known issue")]
    fn liars_that_are_most_of_its_neighbours_do_not_make_an_idle_uplink_look_thin() {
        const LINK: f64 = 25e6;
        let trusted_beside = |liars: u16| {
            let mut idle = IdleLink::default();
            let trust = |now, shown| {
                idle.on_test(shown);
                idle.on_estimate(now, LINK);
                idle.rate
            };
            trusted_after(20, 128, LINK, |_, id| id.0 > liars, trust).unwrap()
        };
        assert!(trusted_beside(0) > 0.9);
        let share = trusted_beside(24);
        assert!(share > 0.5, "known issue: 200 Mbps are taken for {:.0}", 200.0 * share);
    }

    #[test]
    fn a_few_neighbours_would_show_their_own_links_and_are_not_asked() {
        assert_eq!(shown(PEERS.0, 10e6, |_| true), None);
    }
}
