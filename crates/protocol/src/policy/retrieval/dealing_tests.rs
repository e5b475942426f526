//! The dealer against shards whose links swing, and that die, hang and lose their disks, by a seed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Header, Leaf, NodeId, Slot, SlotKind, Thresholds};

use super::Dealer;
use crate::policy::parameters::retrieval::sources::FIRST_PACE;
use crate::timer::Timer;
use crate::wire::dealing::{Deal, Load, Ordered, Progress, Report, Standing};
use crate::wire::retrieval::BatchName;

const TICK: Duration = Duration::from_millis(5);
/// From a deal to the first chunk, and from a batch's notices to its block.
const ROUND_TRIP: Duration = Duration::from_millis(180);
const ORDERING: Duration = Duration::from_millis(250);
const MBPS: f64 = 125_000.0;

#[derive(Default)]
struct Shard {
    bytes_per_s: f64,
    is_down: bool,
    has_hung_disk: bool,
    is_short_of_room: bool,
    /// Its archive is down, so it answers no survey.
    cannot_list: bool,
    generation: u64,
    /// Oldest first: when its first chunk can come, and how many bytes are missing.
    fetches: Vec<(Duration, BatchName, f64)>,
    /// The last chunk of a batch comes up to this long after the others, and the link is free meanwhile.
    straggling: Duration,
    stragglers: BTreeMap<BatchName, Duration>,
    fetched: BTreeSet<BatchName>,
    to_keep: BTreeMap<BatchName, Ordered>,
    held: BTreeMap<Slot, Leaf>,
    reports: Vec<Report>,
    /// What it takes its link to carry, which trails the truth, and what has lately come.
    estimate: f64,
    rate: f64,
}

impl Shard {
    fn handle(&mut self, now: Duration, deal: Deal) {
        let name = match deal {
            Deal::Fetch(name, _) => name,
            Deal::Keep(batch) => {
                self.to_keep.insert(BatchName::of(&batch.header), *batch);
                BatchName::of(&batch.header)
            }
            Deal::Drop(name, _) => {
                self.fetches.retain(|it| it.1 != name);
                self.stragglers.remove(&name);
                self.fetched.remove(&name);
                self.to_keep.remove(&name);
                return;
            }
            Deal::Survey { .. } if self.cannot_list => return,
            Deal::Survey { slots, with_leaves } => {
                let held = self.held.range(slots.clone());
                self.reports
                    .extend(held.clone().filter(|_| with_leaves).map(|it| Report::Kept(*it.1)));
                return self.reports.push(Report::Holds(slots, held.map(|it| *it.0).collect()));
            }
            Deal::Progress(_) => {
                let end = self.held.last_key_value().map_or(Slot(0), |it| it.0.next());
                let (generation, is_ready) = (self.generation, !self.has_hung_disk);
                return self.reports.push(Report::Standing(Standing {
                    epoch: 0,
                    generation,
                    end,
                    is_ready,
                    is_short_of_room: self.is_short_of_room,
                }));
            }
        };
        let has_it = self.fetched.contains(&name) || self.stragglers.contains_key(&name);
        if !has_it && self.fetches.iter().all(|it| it.1 != name) {
            self.fetches.push((now + ROUND_TRIP, name, name.length.into()));
        }
    }

    /// Returns the bytes that it has downloaded.
    fn work(&mut self, now: Duration) -> f64 {
        let (all, mut room) =
            (self.bytes_per_s * TICK.as_secs_f64(), self.bytes_per_s * TICK.as_secs_f64());
        for (_, _, missing) in self.fetches.iter_mut().filter(|it| it.0 <= now) {
            (room, *missing) = ((room - *missing).max(0.0), (*missing - room).max(0.0));
        }
        for (_, name, _) in self.fetches.extract_if(.., |it| it.2 == 0.0) {
            self.stragglers.insert(name, now + self.straggling * (name.length % 100) / 100);
        }
        for (name, _) in self.stragglers.extract_if(.., |_, at| *at <= now) {
            self.fetched.insert(name);
            self.reports
                .extend((!self.to_keep.contains_key(&name)).then_some(Report::Fetched(name)));
        }
        let is_done =
            |name: &BatchName, _: &mut _| !self.has_hung_disk && self.fetched.remove(name);
        for (name, Ordered { slot, kind, time, .. }) in self.to_keep.extract_if(.., is_done) {
            let leaf = Leaf { slot, header: name.header, contents: None, kind, time };
            self.held.insert(slot, leaf);
            self.reports.push(Report::Kept(leaf));
        }
        self.report_load(all - room);
        all - room
    }

    /// Its pace is that of a real shard, with an estimate that takes a second to follow the link.
    fn report_load(&mut self, downloaded: f64) {
        self.estimate += (self.bytes_per_s - self.estimate) * 2.0 * TICK.as_secs_f64();
        self.rate += downloaded - self.rate * TICK.as_secs_f64();
        let begun = self.fetches.iter().map(|(_, name, missing)| f64::from(name.length) - missing);
        let nearly_whole = self.stragglers.keys().map(|it| f64::from(it.length) * 42.0 / 43.0);
        self.reports.push(Report::Load(Load {
            bytes_per_s: self.estimate.min(FIRST_PACE + 2.0 * self.rate) as u64,
            arrived: begun.chain(nearly_whole).sum::<f64>() as u64,
        }));
    }
}

struct Mirror {
    rng: ChaCha8Rng,
    now: Duration,
    dealer: Dealer,
    shards: Vec<Shard>,
    /// Every batch with the time of its block, and how many of them the dealer has been given.
    log: Vec<(Duration, Ordered)>,
    admitted: usize,
    /// How long after its block each slot was kept.
    delays: BTreeMap<Slot, Duration>,
    retrieved: Slot,
    downloaded: f64,
}

impl Mirror {
    fn new(seed: u64, shards: usize, mbps: f64) -> Self {
        let shard = |_| Shard { bytes_per_s: mbps * MBPS, ..Shard::default() };
        let (now, log, admitted, delays, retrieved, downloaded) = Default::default();
        let (rng, dealer) = (ChaCha8Rng::seed_from_u64(seed), Dealer::new(Thresholds::of(128)));
        let shards = (0..shards).map(shard).collect();
        let mut mirror =
            Self { rng, now, dealer, shards, log, admitted, delays, retrieved, downloaded };
        mirror.wipe_coordinator();
        mirror
    }

    fn wipe_coordinator(&mut self) {
        self.dealer = Dealer::new(Thresholds::of(128));
        (self.admitted, self.retrieved, self.delays) = Default::default();
        self.dealer
            .set_shards(self.now, &Vec::from_iter((0..self.shards.len() as u16).map(NodeId)));
    }

    /// Runs for so many `seconds` in which the log grows by `mbps`, in 200 batches a second.
    fn run(&mut self, seconds: u32, mbps: f64) {
        for _ in 0..seconds * 200 {
            self.now += TICK;
            if mbps > 0.0 {
                self.give_notice(mbps * MBPS * TICK.as_secs_f64());
            }
            self.tick();
        }
    }

    fn give_notice(&mut self, mean_bytes: f64) {
        let (slot, length) =
            (Slot(self.log.len() as u64), (mean_bytes * self.rng.random_range(0.2..1.8)) as u32);
        let header = Header {
            length,
            count: slot.0 as u32,
            ..Header::opening(Default::default(), Default::default())
        };
        for seat in Thresholds::of(128).validators().take(43) {
            self.dealer.handle_notice(self.now, seat, &[BatchName::of(&header)]);
        }
        let batch =
            Ordered { slot, header, kind: SlotKind::Plain, time: Default::default(), epoch: 0 };
        self.log.push((self.now + ORDERING, batch));
    }

    fn tick(&mut self) {
        let now = self.now;
        while let Some((_, batch)) = self.log.get(self.admitted).filter(|it| it.0 <= now) {
            self.dealer.want(now, *batch, false);
            self.admitted += 1;
        }
        let progress = Progress { retrieved: self.retrieved, ..Progress::default() };
        let unheld = self.dealer.poll(Slot(0), progress, &mut Timer { now, next: None });
        if !unheld.is_empty() {
            let batches = Vec::from_iter(unheld.iter().map(|it| self.log[it.0 as usize].1));
            self.dealer.want_again(now, &batches, true);
        }
        for (id, deal) in self.dealer.take_deals() {
            let shard = Some(&mut self.shards[usize::from(id.0)]).filter(|it| !it.is_down);
            shard.into_iter().for_each(|it| it.handle(now, deal.clone()));
        }
        for (id, shard) in (0..).zip(&mut self.shards).filter(|(_, it)| !it.is_down) {
            self.downloaded += shard.work(now);
            for report in shard.reports.drain(..) {
                self.dealer.handle_report(now, NodeId(id), &report);
                if let Report::Kept(Leaf { slot, .. }) = report {
                    self.delays.entry(slot).or_insert(now - self.log[slot.0 as usize].0);
                }
            }
        }
        while self.delays.contains_key(&self.retrieved) {
            self.retrieved = self.retrieved.next();
        }
    }

    /// Lets it finish, and returns the longest wait for a slot and the downloads as a multiple of the log.
    fn settle(&mut self, seconds: u32) -> (Duration, f64) {
        self.run(seconds, 0.0);
        assert_eq!(self.retrieved.0, self.log.len() as u64);
        let bytes: f64 = self.log.iter().map(|(_, it)| f64::from(it.header.length)).sum();
        (*self.delays.values().max().unwrap(), self.downloaded / bytes)
    }

    fn holds_all_before(&self, end: Slot) -> bool {
        let up = self.shards.iter().filter(|it| !it.is_down);
        BTreeSet::from_iter(up.flat_map(|it| it.held.range(..end)).map(|it| it.0)).len() as u64
            == end.0
    }
}

#[test]
fn shards_on_links_that_swing_between_20_and_1000_mbps_keep_up_with_2500() {
    for seed in 0..4 {
        let mut mirror = Mirror::new(seed, 24, 200.0);
        for _ in 0..30 {
            mirror.run(1, 2500.0);
            for shard in &mut mirror.shards {
                if mirror.rng.random_bool(0.2) {
                    shard.bytes_per_s = 20.0 * MBPS * 50f64.powf(mirror.rng.random());
                }
            }
        }
        let (longest, downloads) = mirror.settle(3);
        assert!(
            longest < Duration::from_millis(1500) && downloads < 1.05,
            "{seed}: {longest:?}, {downloads}"
        );
    }
}

#[test]
fn no_fault_of_a_shard_delays_a_slot_by_a_second_and_all_that_it_held_is_fetched_again() {
    let faults: [fn(&mut Shard); 4] = [
        |it| it.is_down = true,
        |it| it.has_hung_disk = true,
        |it| it.bytes_per_s = 6.0 * MBPS,
        |it| *it = Shard { bytes_per_s: it.bytes_per_s, generation: 1, ..Shard::default() },
    ];
    for (seed, fault) in (0..16).zip(faults.into_iter().cycle()) {
        let mut mirror = Mirror::new(seed, 4, 60.0);
        mirror.run(5, 140.0);
        fault(&mut mirror.shards[1]);
        mirror.run(20, 140.0);
        let (longest, _) = mirror.settle(5);
        assert!(
            longest < Duration::from_secs(1) && mirror.holds_all_before(mirror.retrieved),
            "{seed}: {longest:?}"
        );
    }
}

#[test]
fn shards_that_are_short_of_room_get_only_new_batches_until_they_have_more() {
    let mut mirror = Mirror::new(0, 3, 60.0);
    mirror.run(5, 60.0);
    mirror.settle(2);
    let lost = std::mem::take(&mut mirror.shards[0].held);
    mirror.shards[0].generation += 1;
    mirror.shards.iter_mut().for_each(|it| it.is_short_of_room = true);
    mirror.run(5, 60.0);
    mirror.settle(2);
    let is_held = |slot| mirror.shards.iter().any(|it| it.held.contains_key(slot));
    assert!(!lost.is_empty() && !lost.keys().any(is_held));

    mirror.shards[2].is_short_of_room = false;
    mirror.settle(10);
    assert!(lost.keys().all(|slot| mirror.shards[2].held.contains_key(slot)));
}

#[test]
fn a_coordinator_that_has_lost_its_disk_has_nothing_downloaded_again() {
    let mut mirror = Mirror::new(0, 4, 60.0);
    mirror.run(30, 100.0);
    let (_, downloads) = mirror.settle(2);
    mirror.wipe_coordinator();
    assert_eq!(mirror.settle(2).1, downloads);
}

#[test]
fn a_shard_that_restarts_while_its_archive_is_down_has_nothing_downloaded_again() {
    let again = [false, true].map(|cannot_list| {
        let mut mirror = Mirror::new(0, 4, 60.0);
        mirror.run(10, 100.0);
        let (_, downloads) = mirror.settle(2);
        (mirror.shards[1].generation, mirror.shards[1].cannot_list) = (1, cannot_list);
        mirror.settle(60).1 - downloads
    });
    assert_eq!(again, [0.0; 2]);
}

#[test]
fn what_one_shard_has_lost_is_fetched_once_another_can_list_its_slots_again() {
    let mut mirror = Mirror::new(0, 4, 60.0);
    mirror.run(10, 100.0);
    mirror.settle(2);
    let end = Slot(mirror.log.len() as u64);
    (mirror.shards[1].cannot_list, mirror.shards[2].generation) = (true, 1);
    mirror.shards[2].held.clear();
    mirror.settle(30);
    assert!(mirror.dealer.unheld(Slot(0)..end) > 0);
    mirror.shards[1].cannot_list = false;
    let (_, downloads) = mirror.settle(30);
    assert!(mirror.holds_all_before(end) && downloads < 1.35, "{downloads}");
}

#[test]
fn shards_that_are_all_too_slow_are_not_given_the_same_batches_twice() {
    let mut mirror = Mirror::new(0, 4, 20.0);
    mirror.run(10, 160.0);
    let (_, downloads) = mirror.settle(15);
    assert!(downloads < 1.1, "{downloads}");
}

#[test]
fn a_long_repair_on_links_that_are_nearly_full_hardly_delays_new_batches() {
    let mut mirror = Mirror::new(0, 4, 55.0);
    mirror.run(30, 140.0);
    mirror.shards[1].is_down = true;
    mirror.run(5, 140.0);
    let first = Slot(mirror.log.len() as u64);
    mirror.run(120, 140.0);
    let longest = *mirror.delays.range(first..).map(|it| it.1).max().unwrap();
    assert!(longest < Duration::from_millis(300) && mirror.holds_all_before(first), "{longest:?}");
}

#[test]
fn a_backlog_is_worked_off_at_the_speed_of_the_links_though_one_shard_is_thin() {
    let mut mirror = Mirror::new(0, 4, 20.0);
    mirror.run(8, 140.0);
    mirror.shards.iter_mut().for_each(|it| it.bytes_per_s = 60.0 * MBPS);
    mirror.shards[1].bytes_per_s = 6.0 * MBPS;
    // The links have 46 Mbps to spare, and so need 10.4 s for the 480 Mb.
    mirror.run(13, 140.0);
    let behind = mirror.admitted as u64 - mirror.retrieved.0;
    assert!(behind < 100, "{behind} slots");
    let (_, downloads) = mirror.settle(2);
    assert!(downloads < 1.03, "{downloads}");
}

#[test]
fn a_backlog_is_worked_off_with_few_second_deals_though_last_chunks_come_seconds_late() {
    let mut mirror = Mirror::new(0, 24, 20.0);
    mirror.run(3, 2500.0);
    for (shard, mbps) in mirror.shards.iter_mut().zip([40.0, 100.0, 160.0, 300.0].iter().cycle()) {
        (shard.bytes_per_s, shard.straggling) = (mbps * MBPS, Duration::from_secs(2));
    }
    // The links need 5.5 s for the backlog. Late chunks alone keep about 400 slots waiting.
    mirror.run(15, 2500.0);
    let behind = mirror.admitted as u64 - mirror.retrieved.0;
    let (_, downloads) = mirror.settle(30);
    assert!(behind < 700 && downloads < 1.02, "{behind} slots, {downloads}");
}

#[test]
fn a_shard_whose_link_has_recovered_soon_gets_its_part_again() {
    let mut mirror = Mirror::new(0, 4, 60.0);
    mirror.shards[1].bytes_per_s = 6.0 * MBPS;
    mirror.run(15, 140.0);
    mirror.shards[1].bytes_per_s = 60.0 * MBPS;
    mirror.run(8, 140.0);
    let first = Slot(mirror.log.len() as u64);
    mirror.run(5, 140.0);
    let part = mirror.shards[1].held.range(first..).count();
    assert!(part > 150, "{part} of 1,000 batches");
}

#[test]
fn fat_links_are_used_from_the_first_second_and_a_thin_one_holds_no_slot_up() {
    let mut mirror = Mirror::new(0, 24, 0.0);
    for (shard, mbps) in mirror.shards.iter_mut().zip([30.0, 60.0, 150.0, 400.0].iter().cycle()) {
        (shard.bytes_per_s, shard.straggling) = (mbps * MBPS, Duration::from_millis(500));
    }
    mirror.run(10, 2500.0);
    let (longest, downloads) = mirror.settle(5);
    assert!(longest < Duration::from_millis(1500) && downloads < 1.02, "{longest:?}, {downloads}");
}

#[test]
fn shards_share_a_log_that_any_one_of_them_could_carry() {
    let mut mirror = Mirror::new(0, 4, 1000.0);
    mirror.run(10, 5.0);
    mirror.settle(2);
    let held = Vec::from_iter(mirror.shards.iter().map(|it| it.held.len()));
    assert!(held.iter().all(|it| *it > 400), "{held:?} of 2,000 batches");
}
