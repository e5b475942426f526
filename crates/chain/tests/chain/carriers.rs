//! What choosing and hedging achieve, in the model's time (rules X22 and X23).

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU32;
use std::time::Duration;

use tidelog_chain::Config;
use tidelog_core::{CarryEvent, DropReason, LaneSpeed, ValidatorId};

use crate::copy::{Copy, config};
use crate::device::Device;
use crate::log::counting;
use crate::world::{Conduct, TICK, World, seconds};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// A writer whose saves take half a second, with a steady load.
struct Firm {
    world: World,
    copy: Copy,
    /// So many payments come at each tick, with so many bytes.
    load: (usize, usize),
    /// Oldest first, each with when it came.
    pending: VecDeque<(String, Duration)>,
    waits: Vec<Duration>,
}

impl Firm {
    /// `near` validators are in its region, and the other ones are 0.1 s away.
    fn new(validators: usize, near: usize, set_up: impl Fn(&mut World)) -> Self {
        let mut world = World::of(validators);
        world.save = 10 * TICK;
        world.set_all(|it| (it.advice.bytes, it.advice.count) = (4_000_000, 10_000));
        world.validators[near..].iter_mut().for_each(|it| it.latency = 2 * TICK);
        set_up(&mut world);
        let validators = (0..validators as u16).map(ValidatorId).collect();
        let copy = world.start_writer(Config { validators, ..config(0) });
        Self { world, copy, load: (1, 100), pending: VecDeque::new(), waits: Vec::new() }
    }

    fn small() -> Self {
        Self::new(4, 4, |_| ())
    }

    /// It brings 2.5 times what a lane can carry.
    fn large() -> Self {
        let thin = |world: &mut World| world.set_all(|it| it.lane_rate = 2e6);
        let mut firm = Self { load: (10, 25_000), ..Self::new(12, 6, thin) };
        firm.run(seconds(3));
        firm
    }

    /// The same firm with its key in a device, which signs within a tick.
    fn with_device(mut self) -> Self {
        self.copy.move_key_to(self.world.now, Device::taking(Duration::ZERO));
        self.run(seconds(3));
        self
    }

    /// Returns the longest wait that has ended meanwhile, or still goes on.
    fn run(&mut self, time: Duration) -> Duration {
        let (end, first, data) = (self.world.now + time, self.waits.len(), "x".repeat(self.load.1));
        while self.world.now < end {
            let now = self.world.now;
            let keys = Vec::from_iter((0..self.load.0).map(|it| format!("{now:?} {it}")));
            self.copy.pay_together(now, &keys, &data);
            self.pending.extend(keys.into_iter().map(|key| (key, now)));
            self.world.run_for(&mut self.copy, TICK);
            while let Some((_, since)) = self.pending.pop_front_if(|it| self.copy.is_saved(&it.0)) {
                self.waits.push(self.world.now - since);
            }
        }
        let open = self.pending.front().map(|(_, since)| self.world.now - *since);
        self.waits[first..].iter().copied().chain(open).max().unwrap_or_default()
    }

    /// Offers so many payments of 10 KB at once, and returns how long they take.
    fn work_off(&mut self, count: usize) -> Duration {
        let keys = Vec::from_iter((0..count).map(|it| format!("backlog {it}")));
        self.copy.pay_together(self.world.now, &keys, &"x".repeat(10_000));
        self.world.run_until(&mut self.copy, |it| it.payer.pending().is_empty())
    }

    /// The wait that this `share` of all payments has kept to.
    fn wait_of(&self, share: f64) -> Duration {
        let mut waits = self.waits.clone();
        waits.sort_unstable();
        waits[(waits.len() as f64 * share) as usize]
    }

    /// The lanes in which its last `count` batches have counted.
    fn lanes(&self, count: usize) -> BTreeSet<u16> {
        self.world.log.chain().rev().take(count).map(|it| it.proof.header.lane.0).collect()
    }

    fn hedges(&self) -> u64 {
        self.copy.payer.hedges()
    }

    fn set(&mut self, validators: impl IntoIterator<Item = usize>, conduct: Conduct) {
        validators.into_iter().for_each(|it| self.world.validators[it].conduct = conduct);
    }

    /// No fault of a carrier is worth a takeover or a download.
    #[track_caller]
    fn assert_no_takeover(&self) {
        assert_eq!((self.world.log.takeovers(), self.copy.downloads), (1, 0));
    }
}

#[track_caller]
fn assert_at_most(wait: Duration, milliseconds: u64) {
    assert!(wait <= ms(milliseconds), "{wait:?} is over {milliseconds} ms");
}

#[test]
fn a_small_firm_stays_at_home_and_waits_one_save() {
    let mut firm = Firm::new(32, 8, |_| ());
    assert_at_most(firm.run(seconds(60)), 600);
    assert_eq!((firm.lanes(1000), firm.hedges()), ([0].into(), 0));
    assert!(firm.copy.streams.len() <= 7, "{} streams are open", firm.copy.streams.len());
}

#[test]
fn a_large_firm_uses_as_many_near_lanes_as_it_needs_and_no_more_batches() {
    let mut firm = Firm::large();
    let batches = firm.world.log.chain().count();
    assert_at_most(firm.run(seconds(10)), 900);
    assert!(firm.lanes(100).len() >= 3, "{:?}", firm.lanes(100));
    assert!(firm.world.log.chain().count() - batches <= 205);
    assert_eq!((firm.hedges(), firm.world.log.repeats()), (0, 0));
    firm.assert_no_takeover();
}

#[test]
fn a_large_firms_lanes_take_turns() {
    let mut firm = Firm::large();
    firm.run(seconds(5));
    let lanes = Vec::from_iter(firm.world.log.chain().rev().map(|it| it.proof.header.lane));
    assert!(lanes[..80].windows(4).all(|it| !it[1..].contains(&it[0])), "{lanes:?}");
}

#[test]
fn a_home_that_was_down_for_long_gets_no_batch_as_soon_as_it_is_back() {
    let mut firm = Firm::small();
    firm.run(seconds(2));
    firm.set([0], Conduct::Hangs);
    firm.run(seconds(15));
    firm.set([0], Conduct::Honest);
    firm.run(seconds(4));
    assert!(!firm.lanes(100).contains(&0));
    firm.run(seconds(12));
    assert_eq!(firm.lanes(50), [0].into());
}

#[test]
fn a_firm_comes_home_once_its_load_has_fallen() {
    let mut firm = Firm::large();
    firm.load = (1, 100);
    firm.run(seconds(15));
    assert_eq!(firm.lanes(50), [0].into());
}

/// Each kind of fault, with the longest wait that it may cause.
const FAULTS: [(Conduct, u64); 11] = [
    (Conduct::Hangs, 1300),
    (Conduct::Withholds(0), 1500),
    (Conduct::Withholds(1), 1700),
    (Conduct::Withholds(2), 2500),
    (Conduct::Withholds(3), 1700),
    (Conduct::Dawdles(ms(900)), 2000),
    (Conduct::Dawdles(seconds(600)), 2500),
    (Conduct::Drops(DropReason::Void), 800),
    (Conduct::Drops(DropReason::Invalid), 800),
    (Conduct::Drops(DropReason::Unavailable), 800),
    (Conduct::Drops(DropReason::TooLarge), 800),
];

#[test]
fn any_fault_of_its_home_costs_a_small_firm_one_hedge_now_and_then() {
    for (fault, most) in FAULTS {
        println!("{fault:?}");
        let mut firm = Firm::small();
        firm.run(seconds(2));
        firm.set([0], fault);
        assert_at_most(firm.run(seconds(300)), most);
        assert_at_most(firm.wait_of(0.97), 600);
        firm.assert_no_takeover();
        firm.set([0], Conduct::Honest);
        firm.run(seconds(650));
        assert_eq!(firm.lanes(50), [0].into(), "it stays away");
    }
}

#[test]
fn any_fault_of_two_carriers_costs_a_large_firm_one_hedge() {
    for (fault, most) in FAULTS {
        println!("{fault:?}");
        let mut firm = Firm::large();
        firm.set([0, 1], fault);
        assert_at_most(firm.run(seconds(5)), most + 600);
        assert_at_most(firm.run(seconds(3)), 1100);
        firm.assert_no_takeover();
    }
}

#[test]
fn any_fault_of_its_home_costs_a_lone_payment_one_timeout() {
    for (fault, _) in FAULTS {
        println!("{fault:?}");
        let mut firm = Firm::small();
        firm.set([0], fault);
        assert_at_most(firm.world.pay(&mut firm.copy, "k"), 2100);
        firm.assert_no_takeover();
    }
}

#[test]
fn links_that_collapse_cost_a_large_firm_one_hedge() {
    let mut firm = Firm::large();
    for validator in &mut firm.world.validators[..2] {
        (validator.lane_rate, validator.downlink) = (1e5, 2e5);
    }
    assert_at_most(firm.run(seconds(4)), 1900);
    assert_at_most(firm.run(seconds(4)), 1100);
    assert!(firm.world.log.repeats() <= 3, "{}", firm.world.log.repeats());
}

#[test]
fn a_large_firm_keeps_up_while_the_rates_of_its_lanes_swing() {
    let mut firm = Firm::large();
    for round in 0..8 {
        for (id, validator) in firm.world.validators.iter_mut().enumerate() {
            validator.lane_rate = [4e6, 3e5, 2e6, 1e6, 3e6][(3 * id + round) % 5];
        }
        assert_at_most(firm.run(seconds(3)), 2500);
    }
    assert_at_most(firm.wait_of(0.5), 1000);
}

#[test]
fn a_lane_that_says_it_is_thin_gets_no_batch_while_others_are_not() {
    let mut firm = Firm::new(12, 6, |world| {
        world.set_all(|it| it.lane_rate = 2e6);
        world.validators[..3].iter_mut().for_each(|it| it.lane_rate = 1e5);
    });
    firm.load = (10, 25_000);
    let before = firm.world.log.chain().count();
    firm.run(seconds(10));
    let lanes = firm.lanes(firm.world.log.chain().count() - before);
    assert!(lanes.iter().all(|it| *it >= 3), "{lanes:?}");
    assert_eq!(firm.hedges(), 0);
}

#[test]
fn lanes_that_overstate_their_speed_cost_a_large_firm_one_hedge() {
    let mut firm = Firm::large();
    let (bytes_per_s, pace, delay) = (NonZeroU32::MAX, Duration::ZERO, Duration::ZERO);
    for validator in &mut firm.world.validators[..2] {
        validator.advice.speed = Some(LaneSpeed { bytes_per_s, pace, delay });
        (validator.lane_rate, validator.downlink) = (1e5, 2e5);
    }
    assert_at_most(firm.run(seconds(4)), 1900);
    assert_at_most(firm.run(seconds(4)), 1100);
    assert!(firm.world.log.repeats() <= 3, "{}", firm.world.log.repeats());
}

#[test]
fn a_silent_home_is_replaced_by_the_nearest_other() {
    for nearest in 1..4 {
        let mut firm = Firm::new(4, 1, |world| world.validators[nearest].latency = Duration::ZERO);
        firm.set([0], Conduct::Hangs);
        assert_at_most(firm.world.pay(&mut firm.copy, "k"), 1200);
        assert_eq!(firm.lanes(1), [nearest as u16].into());
    }
}

#[test]
fn a_near_validator_that_did_not_answer_at_first_is_found_once_it_is_back() {
    for nearest in 1..4 {
        let mut firm = Firm::new(4, 1, |world| {
            (world.validators[nearest].latency, world.validators[nearest].conduct) =
                (Duration::ZERO, Conduct::Hangs);
        });
        firm.run(seconds(5));
        firm.set([nearest], Conduct::Honest);
        firm.run(seconds(20));
        firm.set([0], Conduct::Hangs);
        firm.run(seconds(3));
        assert_eq!(firm.lanes(10), [nearest as u16].into());
    }
}

#[test]
fn a_lost_region_costs_one_hedge_to_a_stream_that_is_open_already() {
    let mut firm = Firm::new(32, 10, |_| ());
    firm.run(seconds(3));
    firm.set(0..10, Conduct::Hangs);
    assert_at_most(firm.run(seconds(30)), 1600);
    firm.assert_no_takeover();
}

#[test]
fn a_carrier_that_hangs_gets_no_more_than_two_batches() {
    let mut firm = Firm::small();
    firm.set([0], Conduct::Hangs);
    firm.run(seconds(3));
    assert!(firm.hedges() <= 2, "{}", firm.hedges());
}

#[test]
fn nothing_is_hedged_if_nobody_answers_for_a_moment() {
    let mut firm = Firm::small();
    firm.set(0..4, Conduct::Hangs);
    firm.run(seconds(1));
    firm.set(0..4, Conduct::Honest);
    firm.run(seconds(15));
    assert_eq!((firm.hedges(), firm.lanes(50)), (0, [0].into()));
}

#[test]
fn a_stall_of_the_order_brings_few_hedges_and_its_backlog_goes_at_once() {
    for mut firm in [Firm::small(), Firm::large()] {
        firm.run(seconds(2));
        firm.world.stalls_until = firm.world.now + seconds(8);
        firm.run(seconds(8));
        // The large firm has 32 MB to work off, and its near lanes have 7 MB a second to spare.
        firm.run(seconds(if firm.load.0 == 1 { 1 } else { 6 }));
        assert_at_most(firm.run(seconds(2)), 1100);
        assert!(firm.hedges() <= 5, "{}", firm.hedges());
    }
}

#[test]
fn a_log_that_is_always_slow_brings_few_hedges_and_no_takeover() {
    let mut firm = Firm::small();
    firm.world.save = seconds(3);
    firm.run(seconds(10));
    assert_at_most(firm.run(seconds(60)), 3300);
    assert!(firm.hedges() <= 2, "{}", firm.hedges());
    firm.assert_no_takeover();
}

/// With saves of 3 s, the unanswered batches hold its load only if they are large.
#[test]
fn a_large_firm_keeps_up_with_few_hedges_while_the_order_is_slow_and_uneven() {
    let mut firm = Firm::new(48, 12, |world| {
        world.set_all(|it| (it.lane_rate, it.downlink) = (5e6, 10e6));
        world.save = seconds(3);
    });
    firm.load = (12, 25_000);
    let mut run = |time: u64| {
        let waits = (0..10 * time).map(|step| {
            firm.world.save = ms(2500 + step * 370 % 1000);
            firm.run(2 * TICK)
        });
        (waits.max().unwrap(), firm.hedges())
    };
    let ((_, before), (longest, after)) = (run(25), run(10));
    assert_at_most(longest, 4500);
    assert!(after - before <= 2, "{} hedges", after - before);
}

#[test]
fn slow_start_after_a_step_in_load_brings_no_hedge() {
    let mut firm = Firm::new(7, 3, |world| world.set_all(|it| it.warm_bytes = 14_000));
    firm.run(seconds(3));
    firm.load = (10, 25_000);
    assert_at_most(firm.run(seconds(3)), 1600);
    assert_at_most(firm.run(seconds(3)), 700);
    assert_eq!(firm.hedges(), 0);
}

#[test]
fn a_cold_backlog_goes_at_the_speed_of_the_gateways_link() {
    let mut firm = Firm::new(12, 6, |world| {
        world.set_all(|it| (it.warm_bytes, it.lane_rate) = (14_000, 4e6));
        world.link_bytes_per_s = 10e6;
    });
    // The link needs 6 s for these.
    assert_at_most(firm.work_off(6000), 8000);
    assert_eq!(firm.hedges(), 0);
}

#[test]
fn a_gateway_behind_a_thin_link_fills_it_signs_late_and_hedges_nothing() {
    for interval in [TICK, 12 * TICK] {
        let mut firm = Firm::new(12, 6, |world| world.set_all(|it| it.advice.interval = interval));
        firm.world.link_bytes_per_s = 250_000.0;
        // The link needs 16 s for these, and a save half a second.
        assert_at_most(firm.work_off(400), if interval == TICK { 17_300 } else { 18_300 });
        assert_eq!(firm.hedges(), 0);
        let is_small = firm.copy.sent.iter().rev().take(20).all(|it| it.bytes.len() < 80_000);
        assert!(is_small || interval > TICK, "it signs early");
    }
}

/// Slow uploads shrink batches to 32 KB, which payments of these sizes do not fill.
#[test]
fn batches_grow_again_after_a_slow_spell_whatever_the_size_of_a_payment() {
    for bytes in [7000, 11_000, 14_000, 20_000, 29_000] {
        let mut firm = Firm { load: (1, bytes), ..Firm::small() };
        firm.world.link_bytes_per_s = 60_000.0;
        firm.run(seconds(10));
        firm.world.link_bytes_per_s = 50e6;
        firm.load.0 = 200_000 / bytes;
        firm.run(seconds(2));
        assert_at_most(firm.run(seconds(2)), 900);
    }
}

#[test]
fn a_firm_gets_past_its_own_validator_on_a_link_that_has_room_only_for_plain_bytes() {
    let mut firm = Firm { load: (7, 10_000), ..Firm::new(10, 4, |_| ()) };
    (firm.world.home_shares_link, firm.world.link_bytes_per_s) = (true, 50e6);
    firm.run(seconds(3));
    // It brings 1.4 MB a second, which would be 2.1 as chunks.
    firm.world.link_bytes_per_s = 1.8e6;
    assert_at_most(firm.run(seconds(5)), 2000);
    assert_at_most(firm.run(seconds(60)), 1200);
    assert!(firm.hedges() <= 3, "{}", firm.hedges());
}

#[test]
fn a_burst_on_slow_lanes_only_waits() {
    let mut firm = Firm::new(4, 4, |world| {
        world.set_all(|it| (it.pace, it.advice.bytes) = (seconds(1), 200_000));
    });
    // Nineteen fit a batch, and four lanes need 6 s for those and a small first one each.
    assert_at_most(firm.work_off(380), 7000);
    assert!(firm.hedges() <= 3, "{}", firm.hedges());
}

#[test]
fn no_batch_of_a_burst_is_sent_twice_if_every_lane_advises_a_slow_pace() {
    let mut world = World::new();
    world.set_all(|it| it.advice.interval = 10 * TICK);
    let mut copy = world.start_writer(config(0));
    let before = copy.sent.len();
    world.burst(&mut copy, "burst", 600);
    assert!(world.run_until(&mut copy, |it| it.payer.pending().is_empty()) <= 10 * TICK * 202);
    assert!(copy.index.values().all(|(_, verdict)| verdict.content().is_some()));
    assert_eq!((copy.payer.hedges(), copy.sent.len() - before), (0, 201));
}

#[test]
fn a_home_that_takes_less_than_the_load_delays_little_whatever_it_advises() {
    let homes: [fn(&mut crate::world::Validator); 6] = [
        |it| it.pace = seconds(1),
        |it| it.advice.interval = seconds(1),
        |it| it.advice.count = 1,
        |it| (it.advice.bytes, it.advice.count) = (0, 0),
        |it| it.downlink = 5000.0,
        |it| it.advice.gives_notice = true,
    ];
    for (number, change) in homes.into_iter().enumerate() {
        println!("home {number}");
        let mut firm = Firm { load: (5, 100), ..Firm::small() };
        firm.run(seconds(1));
        change(&mut firm.world.validators[0]);
        assert_at_most(firm.run(seconds(120)), 1600);
        assert_at_most(firm.wait_of(0.9), 800);
        firm.assert_no_takeover();
    }
}

#[test]
fn a_home_that_is_always_a_little_late_is_found_out() {
    let mut firm = Firm::new(4, 4, |it| it.validators[0].conduct = Conduct::Dawdles(ms(600)));
    firm.run(seconds(120));
    assert_at_most(firm.wait_of(0.9), 600);
}

#[test]
fn two_late_lanes_that_boast_are_not_only_compared_with_each_other() {
    let (bytes_per_s, pace, delay) = (NonZeroU32::MAX, Duration::ZERO, Duration::ZERO);
    let mut firm = Firm::new(7, 7, |world| world.set_all(|it| it.lane_rate = 2e6));
    firm.load = (2, 5000);
    firm.run(seconds(2));
    for validator in &mut firm.world.validators[..2] {
        validator.advice.speed = Some(LaneSpeed { bytes_per_s, pace, delay });
    }
    firm.set([0, 1], Conduct::Dawdles(ms(900)));
    firm.run(seconds(100));
    assert_at_most(firm.wait_of(0.6), 700);
}

#[test]
fn a_firm_whose_key_is_in_a_device_finds_a_late_home_out_and_comes_back_to_an_honest_one() {
    let dawdle = |it: &mut World| it.validators[0].conduct = Conduct::Dawdles(ms(600));
    let mut firm = Firm::new(4, 4, dawdle).with_device();
    firm.run(seconds(120));
    assert_at_most(firm.wait_of(0.9), 800);
    firm.set([0], Conduct::Honest);
    firm.run(seconds(650));
    assert_eq!(firm.lanes(50), [0].into(), "it stays away");
}

#[test]
fn any_fault_of_two_carriers_costs_a_large_firm_with_a_device_one_hedge() {
    for (fault, most) in FAULTS {
        println!("{fault:?}");
        let mut firm = Firm::large().with_device();
        firm.set([0, 1], fault);
        assert_at_most(firm.run(seconds(5)), most + 800);
        assert_at_most(firm.run(seconds(3)), 1300);
        firm.assert_no_takeover();
    }
}

#[test]
fn any_fault_of_two_carriers_that_boast_costs_a_large_firm_one_hedge() {
    let (bytes_per_s, pace, delay) = (NonZeroU32::MAX, Duration::ZERO, Duration::ZERO);
    for (fault, most) in FAULTS {
        println!("{fault:?}");
        let mut firm = Firm::large();
        for validator in &mut firm.world.validators[..2] {
            validator.advice.speed = Some(LaneSpeed { bytes_per_s, pace, delay });
        }
        firm.run(seconds(3));
        firm.set([0, 1], fault);
        let waits = [firm.run(seconds(5)), firm.run(seconds(3))];
        assert!(waits[0] <= ms(most + 600) && waits[1] <= ms(1100), "{waits:?}");
        firm.assert_no_takeover();
    }
}

#[test]
fn a_firm_whose_whole_region_lies_reaches_honest_carriers_and_mostly_keeps_to_them() {
    for (fault, _) in FAULTS {
        println!("{fault:?}");
        let mut firm = Firm::new(40, 13, |_| ());
        firm.run(seconds(2));
        firm.set(0..13, fault);
        assert_at_most(firm.run(seconds(120)), 8000);
        firm.waits.clear();
        firm.run(seconds(600));
        assert_at_most(firm.wait_of(0.8), 1500);
    }
}

#[test]
fn proofs_that_are_kept_back_are_fetched_from_others() {
    for delay in [35 * TICK, seconds(600)] {
        let mut firm = Firm::small();
        firm.run(seconds(2));
        firm.world.validators[0].proof_delay = delay;
        assert_at_most(firm.run(seconds(120)), 1800);
        assert_at_most(firm.wait_of(0.95), 600);
        assert_eq!(firm.world.log.repeats(), 0);
    }
}

#[test]
fn proofs_that_come_out_of_order_bring_no_question() {
    let mut firm = Firm::large();
    firm.world.validators[1].proof_delay = 2 * TICK;
    let asked = firm.copy.asked;
    firm.run(seconds(5));
    assert_eq!(firm.copy.asked, asked);
}

#[test]
fn batches_of_a_void_lane_are_each_sent_once_more() {
    let mut world = World::new();
    let mut copy = world.start_writer(config(0));
    let before = copy.sent.len();
    world.burst(&mut copy, "burst", 7);
    world.run_for(&mut copy, 3 * TICK);
    world.void_lanes();
    let stream = copy.streams.values_mut().find(|it| it.validator.0 == 0).unwrap();
    for batch in &copy.sent[before..] {
        let void = CarryEvent::Dropped(batch.header.digest(&counting()), DropReason::Void);
        stream.news.push((world.now, void));
    }
    assert!(world.run_until(&mut copy, |it| it.payer.pending().is_empty()) < seconds(1));
    assert_eq!(copy.sent.len() - before, 6);
}

#[test]
fn a_batch_that_is_too_large_for_every_lane_is_packed_afresh() {
    let mut firm = Firm::small();
    firm.set(0..4, Conduct::Drops(DropReason::TooLarge));
    firm.copy.pay(firm.world.now, "k", "data");
    firm.world.run_until(&mut firm.copy, |it| it.sent.last().unwrap().bytes.is_empty());
    firm.set(0..4, Conduct::Honest);
    assert_at_most(firm.world.run_until(&mut firm.copy, |it| it.is_saved("k")), 1300);
    assert_eq!(firm.world.log.takeovers(), 2);
}

#[test]
fn a_firm_in_several_lanes_loses_about_one_save_when_a_charter_ends_parking() {
    let mut firm = Firm::new(6, 6, |world| {
        world
            .validators
            .iter_mut()
            .zip([2e6, 4e6].repeat(3))
            .for_each(|(it, rate)| it.lane_rate = rate);
    });
    firm.load = (6, 25_000);
    firm.run(seconds(3));
    assert!(firm.lanes(20).len() > 1);
    firm.world.log.order_charter(firm.world.now);
    assert_at_most(firm.run(seconds(2)), 2000);
    firm.world.log.hand_over();
    assert_at_most(firm.run(seconds(3)), 2000);
    assert_at_most(firm.run(seconds(3)), 900);
    firm.assert_no_takeover();
}

/// It brings 92 Mbps over a link of 100. Each lane takes 96 Mbps from one client and saves in 0.9 s,
/// as among 128 busy validators.
#[test]
fn a_gateway_that_nearly_fills_its_link_soon_works_off_the_backlog_of_a_hung_home() {
    let mut firm = Firm::new(4, 4, |world| {
        world.set_all(|it| {
            (it.advice.interval, it.advice.bytes, it.lane_rate) = (2 * TICK, 1_200_000, 12e6)
        });
        (world.save, world.link_bytes_per_s) = (18 * TICK, 12.5e6);
    });
    firm.load = (23, 25_000);
    firm.run(seconds(4));
    firm.set([0], Conduct::Hangs);
    firm.run(seconds(2));
    assert_at_most(firm.run(seconds(4)), 2450);
}
