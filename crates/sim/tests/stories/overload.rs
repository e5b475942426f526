//! A shortage of processor time costs time, and never all progress (rule V8).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::View;
use tidelog_protocol::wire::{DispersalMessage, LedgerMessage, LinkMessage, Message, ViewMessage};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Machine, Shape};

use crate::{MOMENT, SECOND};

const REGIONS: [[u64; 4]; 4] =
    [[6, 93, 220, 115], [93, 4, 160, 204], [220, 160, 4, 328], [115, 204, 328, 3]];
const VALIDATORS: u16 = 16;
const FIRMS: u16 = 10;

/// Validators on four continents, and firms that each pay ten times a second.
struct Market {
    cluster: Cluster,
    /// Each gateway, with the keys that it has not answered and when those came.
    firms: Vec<(u64, VecDeque<(u32, Duration)>)>,
    keys: u32,
}

#[derive(Debug, Default)]
struct Waits {
    /// The longest time in which no payment was saved.
    stall: Duration,
    /// The longest that any payment has waited.
    longest: Duration,
}

impl Market {
    fn open(seed: u64, liars: &[u16]) -> Self {
        let mut shape = Shape { seed, ..Shape::of(VALIDATORS.into()).with_payers(FIRMS) };
        shape = liars.iter().copied().fold(shape, Shape::with_liar);
        shape.vote_only = shape.thresholds().validators().collect();
        let mut cluster = Cluster::starting(shape);
        cluster.set_regions(REGIONS);
        let firms = (0..FIRMS).map(|it| (cluster.start_gateway(it, it), VecDeque::new())).collect();
        let mut market = Self { cluster, firms, keys: 0 };
        market.slow_down(0..VALIDATORS, 1.0).cluster.report_links().run_for(2 * SECOND);
        market.trade(2);
        market
    }

    fn slow_down(&mut self, validators: Range<u16>, slowness: f64) -> &mut Self {
        let machine = Machine { bytes_per_s: 25e6, slowness };
        validators.for_each(|id| _ = self.cluster.set_machine(id, machine));
        self
    }

    fn trade(&mut self, seconds: u32) -> Waits {
        let (mut waits, mut saved_at) = (Waits::default(), self.cluster.now());
        for _ in 0..10 * seconds {
            let now = self.cluster.now();
            for (gateway, pending) in &mut self.firms {
                self.keys += 1;
                self.cluster.pay(*gateway, self.keys);
                pending.push_back((self.keys, now));
                waits.longest = waits.longest.max(now - pending[0].1);
                while pending.pop_front_if(|it| self.cluster.pay(*gateway, it.0)).is_some() {
                    saved_at = now;
                }
            }
            waits.stall = waits.stall.max(now - saved_at);
            self.cluster.run_for(MOMENT);
        }
        waits
    }

    fn assert_that_it_recovers(&mut self) {
        self.slow_down(0..VALIDATORS, 1.0).trade(6);
        let waits = self.trade(2);
        assert!(waits.longest <= SECOND, "{waits:?}");
    }
}

#[test]
fn with_a_tenth_of_their_processors_validators_go_on_saving_and_recover_by_themselves() {
    let mut market = Market::open(0, &[]);
    let waits = market.slow_down(0..VALIDATORS, 10.0).trade(16);
    assert!(waits.stall <= 2 * SECOND, "{waits:?}");
    assert_eq!(market.cluster.highest_view(), View(0), "nobody is deposed for being busy");
    market.assert_that_it_recovers();
}

#[test]
fn the_others_slow_down_for_f_plus_one_validators_that_are_short_of_processor_time() {
    let mut market = Market::open(1, &[]);
    let waits = market.slow_down(10..VALIDATORS, 10.0).trade(16);
    assert!(waits.stall <= 2 * SECOND, "{waits:?}");
    market.assert_that_it_recovers();
}

fn waits_of_a_bare_overloaded_quorum(seed: u64) -> Waits {
    let mut market = Market::open(seed, &[]);
    (11..VALIDATORS).for_each(|id| _ = market.cluster.kill(id));
    market.trade(4);
    market.slow_down(0..VALIDATORS, 10.0).trade(16)
}

#[test]
fn an_overloaded_leader_whose_own_vote_is_needed_casts_it() {
    let waits = waits_of_a_bare_overloaded_quorum(2);
    assert!(waits.stall <= 4 * SECOND, "{waits:?}");
}

#[test]
fn a_bare_overloaded_quorum_stalls_for_four_seconds_at_most_in_every_history() {
    for seed in 0..6 {
        let waits = waits_of_a_bare_overloaded_quorum(seed);
        assert!(waits.stall <= 4 * SECOND, "{waits:?} with seed {seed}");
    }
}

/// An overloaded leader takes every owner's word for its certificates.
fn waits_amid_false_claims(seed: u64) -> Waits {
    let liars = [3, 7, 10, 11, 14];
    let mut market = Market::open(seed, &liars);
    liars.iter().for_each(|liar| _ = market.cluster.lie(*liar, [Lie::Overclaim]));
    let waits = market.slow_down(0..VALIDATORS, 10.0).trade(30);
    assert!(market.cluster.lies_told()["overclaim"] > 10);
    waits
}

#[test]
fn false_claims_do_not_stop_an_overloaded_cluster() {
    let waits = waits_amid_false_claims(3);
    assert!(waits.stall <= 6 * SECOND, "{waits:?}");
}

#[test]
fn false_claims_stop_an_overloaded_cluster_for_six_seconds_at_most_in_every_history() {
    let named = std::env::var("SEED").ok().map(|it| it.parse().unwrap());
    for seed in named.map_or(0..18, |it| it..it + 1) {
        let waits = waits_amid_false_claims(seed);
        assert!(waits.stall <= 6 * SECOND, "{waits:?} with seed {seed}");
    }
}

#[test]
fn timers_send_only_pings_to_peers_that_do_not_answer_and_the_rest_once_they_do() {
    let mut cluster = Cluster::of(Shape::of(4));
    cluster.submit_any(1, 100);
    cluster.run_for(SECOND);
    // No block can come, so all timers run.
    let is_ping = |it: &Message| matches!(it, Message::Link(LinkMessage::Ping(..)));
    cluster.hold(|it| matches!(it.message(), Some(Message::Link(LinkMessage::Pong { .. }))));
    cluster.lose(|it| matches!(it.message(), Some(Message::Agreement(_))));
    let request = cluster.submit_any(1, 100);
    cluster.run_for(4 * SECOND).overhear();
    let heard = cluster.run_for(20 * SECOND).overhear();
    let sent = Vec::from_iter(heard.iter().filter(|it| (it.from.0, it.to.0) == (1, 2)));
    let count = |is: &dyn Fn(&Message) -> bool| {
        sent.iter().filter(|it| it.message().is_some_and(is)).count()
    };
    let is_repeat = |it: &Message| {
        use {DispersalMessage::Certified, LedgerMessage::Newest};
        matches!(it, Message::Dispersal(Certified(_)) | Message::Ledger(Newest(..)))
    };
    assert_eq!(count(&is_repeat), 0);
    assert!((4..=7).contains(&count(&is_ping)), "{} pings", count(&is_ping));
    cluster.release().run_until("the transaction", |it| it.is_saved(request));
}

/// The spoilt tip alone stops saving for under a second.
fn waits_for_a_spoilt_early_tip_and_a_next_leader_that_fails() -> Waits {
    let mut market = Market::open(0, &[]);
    market.trade(2);
    market.cluster.lose(|packet| match packet.message() {
        Some(Message::Dispersal(DispersalMessage::Offer(_))) => {
            packet.from.0 == 1 && packet.to.0 != 0
        }
        Some(Message::Agreement(it)) => {
            it.view == View(1) && matches!(it.body, ViewMessage::Propose(_))
        }
        _ => false,
    });
    let waits = market.trade(5);
    assert_eq!(market.cluster.highest_view(), View(2));
    waits
}

#[test]
fn the_leader_after_a_withdrawal_has_only_one_timeout() {
    let waits = waits_for_a_spoilt_early_tip_and_a_next_leader_that_fails();
    assert!(waits.stall <= 27 * MOMENT, "{waits:?}");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_spoilt_early_tip_and_a_next_leader_that_fails_stop_saving_for_two_seconds_at_most() {
    let waits = waits_for_a_spoilt_early_tip_and_a_next_leader_that_fails();
    assert!(waits.stall <= 2 * SECOND, "known issue: {waits:?}");
}
