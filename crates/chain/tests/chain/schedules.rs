//! Random schedules. Copies are forked, restarted and emptied at any step, while validators shuffle,
//! replay, withhold and lie. In some schedules, payments have deadlines, keys are cancelled, and
//! blocks are checked or not. In others, a thief signs false times, or charters list parties and
//! rotate view keys, or slow devices sign, or other threads pack the batches. `SEEDS=20000` tries
//! more of them.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tidelog_chain::{Answer, Config, Question, Request, Verdict};
use tidelog_core::{
    Batch, CarryEvent, Digest, DropReason, Meaning, Placement, SignedBatch, ValidatorId,
};

use crate::copy::{Copy, KEEP, config, today};
use crate::device::Device;
use crate::log::{Fate, counting, signer};
use crate::packing::Packer;
use crate::parties::LAST_EPOCH;
use crate::world::{World, seconds};

const STEPS: usize = 1500;

struct Schedule {
    random: ChaCha8Rng,
    world: World,
    /// The running copies, and then snapshots of their memory.
    copies: Vec<Copy>,
    snapshots: Vec<Copy>,
    /// Every batch that a validator has been given, and so may order at any time.
    seen: Vec<SignedBatch>,
    keys: usize,
    signing_key: u8,
    is_alone: bool,
    has_deadlines: bool,
    has_thief: bool,
    has_parties: bool,
    has_devices: bool,
    has_packers: bool,
}

/// How often each thing has happened.
#[derive(Debug, Default)]
struct Counts {
    paid: u64,
    punctual: u64,
    cancelled: u64,
    expired: u64,
    meaningless: u64,
    sealed: u64,
}

impl Schedule {
    fn config(&mut self) -> Config {
        let deadline = self.random.random_bool(0.3).then_some(seconds(3));
        Config { deadline, seed: Digest(self.random.random()), ..config(self.signing_key) }
    }

    fn step(&mut self) {
        let stalls = self.random.random_bool(0.002);
        let pause = if stalls { 90_000 } else { self.random.random_range(0..60) };
        self.world.now += Duration::from_millis(pause);
        let (now, place) = (self.world.now, self.random.random_range(0..self.copies.len()));
        if self.has_deadlines {
            self.set_clocks();
        }
        if self.has_thief && self.random.random_bool(0.01) {
            self.forge_time();
        }
        let may_rotate = self.has_parties && self.world.log.cluster.epoch() < LAST_EPOCH;
        if may_rotate && self.random.random_bool(0.004) {
            self.world.log.change_parties();
        }
        match self.random.random_range(0..1000) {
            0..200 => self.pay(place),
            200..600 => self.carry(place),
            600..880 => self.answer(place),
            880..910 => self.replay(),
            910..920 => self.copies[place].restart(now),
            920..970 => {}
            _ if self.is_alone => {}
            970..982 => self.snapshots.push(self.copies[place].clone()),
            982..984 => self.copies[place].lose_history(now),
            984..985 => self.signing_key = (self.signing_key + 1).min(2),
            _ => self.add_copy(),
        }
        self.copies[place].payer.handle_timeout(now);
        self.copies[place].drain();
        self.copies[place].serve_signatures(now);
    }

    /// A thief extends the chain with an empty batch, which says that a week has passed.
    fn forge_time(&mut self) {
        let Some(row) = self.world.log.row() else { return };
        let (elapsed, thief) = (7 * 24 * 3_600_000, signer(row.term.key.0 as u8));
        let placement = Placement { elapsed, ..Placement::takeover(row.term.counter, row.chain) };
        self.world
            .log
            .order(self.world.now, &thief.sign(&counting(), placement, &Batch::default()));
    }

    /// Clocks follow the time, and now and then leaders begin to fail, or to succeed.
    fn set_clocks(&mut self) {
        let clock = today().plus(self.world.now);
        self.copies.iter_mut().for_each(|it| it.clock = clock);
        self.world.set_all(|it| it.clock = clock);
        let is_checked = self.world.log.checked_at.is_some() != self.random.random_bool(0.02);
        self.world.log.checked_at = is_checked.then_some(clock);
    }

    /// Pays a new key, or retries one for which an application may still do so.
    fn pay(&mut self, place: usize) {
        let old = self.keys.saturating_sub(self.random.random_range(1..30));
        let is_expired = |(_, it, at): &(_, tidelog_core::Envelope, Duration)| {
            it.key() == old.to_string().as_bytes() && *at + KEEP <= self.world.now
        };
        let retries = self.random.random() && !self.world.log.envelopes().iter().any(is_expired);
        let key = if retries { old } else { self.keys };
        self.keys = self.keys.max(key + 1);
        let data = if self.random.random_bool(0.8) { "data" } else { "other data" };
        let (copy, now, key) = (&mut self.copies[place], self.world.now, key.to_string());
        match self.has_deadlines.then(|| self.random.random_range(0..10)) {
            Some(0) => copy.cancel(now, &key),
            Some(1..3) => _ = copy.pay_by(now, &key, copy.clock.plus(seconds(3600))),
            Some(3..7) => {
                let left = Duration::from_millis(self.random.random_range(0..3000));
                copy.pay_by(now, &key, copy.clock.minus(seconds(1)).plus(left));
            }
            _ => _ = copy.pay(now, &key, data),
        }
    }

    fn carry(&mut self, place: usize) {
        let Self { random, world, copies, seen, .. } = self;
        // Until it hears of a charter, a copy goes on sending what it has sealed for the former one.
        let is_deaf = copies[place].config.cluster.epoch() < world.log.cluster.epoch();
        let Copy { streams, payer, .. } = &mut copies[place];
        for (call, stream) in streams.iter_mut() {
            if random.random_bool(0.4) {
                continue;
            }
            let mut tell = |event| payer.handle_event(world.now, *call, event);
            tell(CarryEvent::Advice(world.validators[0].advice));
            if random.random_bool(0.2) {
                stream.batches.make_contiguous().shuffle(random);
            }
            while let Some(batch) = stream.batches.pop_front() {
                let digest = batch.header.digest(&counting());
                let claims = [CarryEvent::Dispersed, CarryEvent::Certified, CarryEvent::Parked];
                claims[..random.random_range(0..=3)].iter().for_each(|claim| tell(claim(digest)));
                match random.random_range(0..40) {
                    0 => {}
                    1 => tell(CarryEvent::Dropped(digest, DropReason::Void)),
                    2 => tell(CarryEvent::Dropped(digest, DropReason::TooLarge)),
                    3 => world.log.take(stream.validator, world.now, &batch),
                    _ => {
                        world.log.take(stream.validator, world.now, &batch);
                        stream.queue.push_back(batch.clone());
                    }
                }
                seen.push(batch);
            }
            stream.queue.retain(|batch| match world.log.fate(batch) {
                Some(Fate::Counted(proof) | Fate::Stale(proof))
                    if !is_deaf && random.random_bool(0.7) =>
                {
                    tell(CarryEvent::Ordered(batch.header.digest(&counting()), proof));
                    false
                }
                _ => true,
            });
            if random.random_bool(0.01) {
                payer.handle_failure(world.now, *call);
            }
        }
    }

    fn answer(&mut self, place: usize) {
        let Self { random, world, copies, .. } = self;
        let copy = &mut copies[place];
        copy.follow(world.now, &world.log);
        let due = Vec::from_iter(copy.questions.extract_if(.., |_, _| random.random_bool(0.8)));
        for (call, (_, mut question)) in due {
            let (lie, slot) =
                (random.random_range(0..30), random.random_range(0..=world.log.slots.len()));
            let slot = tidelog_core::Slot(slot as u64);
            match &mut question {
                Question::List(query) if lie == 0 => query.below = Some(slot),
                Question::List(query) if lie < 10 => query.limit = query.limit.min(lie),
                Question::Order(asked) | Question::Batch(asked) if lie == 0 => *asked = slot,
                _ => {}
            }
            let Some(mut answer) = world.log.answer(question).filter(|_| lie != 10) else {
                copy.payer.handle_failure(world.now, call);
                continue;
            };
            match &mut answer {
                Answer::List(page) if lie == 11 => *page = None,
                Answer::List(Some(page)) if !page.earlier.is_empty() => {
                    let at = random.random_range(0..page.earlier.len());
                    match lie {
                        12 => _ = page.earlier.remove(at),
                        13 => page.earlier[at].header.part.elapsed = u64::MAX,
                        14 => page.earlier[at].slot = page.earlier[at].slot.minus(1),
                        _ => {}
                    }
                }
                _ => {}
            }
            copy.payer.handle_answer(world.now, call, answer);
        }
    }

    fn replay(&mut self) {
        let recent =
            if self.random.random_bool(0.8) { self.seen.len().saturating_sub(10) } else { 0 };
        if let Some(batch) = self.seen[recent..].choose(&mut self.random) {
            self.world.log.take(ValidatorId(0), self.world.now, batch);
        }
    }

    fn new_copy(&mut self) -> Copy {
        let mut copy = Copy::new(self.world.now, self.config());
        if self.has_devices {
            let delay = Duration::from_millis(self.random.random_range(0..400));
            copy.move_key_to(self.world.now, Device::taking(delay));
        }
        if self.has_packers {
            let delay = Duration::from_millis(self.random.random_range(0..400));
            copy.packer = Some(Packer::of(&mut copy.payer, delay));
        }
        copy
    }

    fn add_copy(&mut self) {
        let resumed = self.snapshots.choose(&mut self.random).cloned();
        let copy = match resumed.filter(|_| self.random.random_bool(0.7)) {
            Some(copy) => copy,
            None => self.new_copy(),
        };
        if self.copies.len() < 3 {
            return self.copies.push(copy);
        }
        let place = self.random.random_range(0..self.copies.len());
        self.snapshots.push(std::mem::replace(&mut self.copies[place], copy));
    }

    /// With honest validators, each copy in turn finishes its keys, though all that was withheld is released.
    fn finish(&mut self) {
        if self.has_deadlines {
            self.world.log.checked_at = Some(self.world.validators[0].clock);
        }
        for batch in &self.seen {
            self.world.log.take(ValidatorId(0), self.world.now, batch);
        }
        for copy in &mut self.copies {
            if copy.config.signer.number().0 < self.signing_key.into() {
                copy.config.signer = config(self.signing_key).signer;
                copy.restart(self.world.now);
            }
            self.world.run_until(copy, |it| it.payer.pending().is_empty());
            self.world.void_lanes();
        }
    }

    /// Compares all that any copy has answered with what a payee reads.
    fn check(&self, counts: &mut Counts) {
        let mut records = Vec::new();
        for (position, meaning, _) in self.world.log.meanings() {
            let (envelope, count, unpaid) = match meaning {
                Some(Meaning::Payment(_, it)) if it.not_after().is_some() => {
                    (it, &mut counts.punctual, None)
                }
                Some(Meaning::Payment(_, it)) => (it, &mut counts.paid, None),
                Some(Meaning::Cancellation(_, it)) => {
                    (it, &mut counts.cancelled, Some(Verdict::Cancelled))
                }
                Some(Meaning::Expired(_, it)) => (it, &mut counts.expired, Some(Verdict::Expired)),
                _ => {
                    counts.meaningless += 1;
                    continue;
                }
            };
            *count += 1;
            let request = Request::new(envelope);
            records.push((
                request.key(),
                (position, unpaid.unwrap_or(Verdict::Paid(request.content()))),
            ));
        }
        for (position, meaning, _) in self.world.log.raw_meanings() {
            let is_sealed = matches!(meaning, Some(Meaning::Sealed(..)));
            let has_parties = !self.world.log.cluster.party_lists().at(position.slot).is_empty();
            assert!(meaning.is_none() || is_sealed == has_parties, "{meaning:?} at {position}");
            counts.sealed += u64::from(is_sealed);
        }
        let keys = BTreeSet::from_iter(records.iter().map(|(key, _)| key));
        assert_eq!(keys.len(), records.len(), "a key counts twice");
        for (key, outcome) in self.copies.iter().chain(&self.snapshots).flat_map(|it| &it.index) {
            assert!(records.contains(&(*key, *outcome)), "an answer is false");
        }
        // A start cannot make a batch again of which a key has been cancelled since.
        let may_download = !self.is_alone || self.has_deadlines;
        assert!(may_download || self.copies[0].downloads == 0, "a lone copy has downloaded");
    }
}

fn run_all(is_alone: bool, has_deadlines: bool, has_thief: bool) {
    for extras in
        [(false, false, false), (true, false, false), (true, true, false), (true, false, true)]
    {
        run_all_with(is_alone, has_deadlines, has_thief, extras);
    }
}

fn run_all_with(
    is_alone: bool,
    has_deadlines: bool,
    has_thief: bool,
    extras @ (has_parties, has_devices, has_packers): (bool, bool, bool),
) {
    let seeds = std::env::var("SEEDS").map_or(100, |it| it.parse().unwrap());
    let mut counts = Counts::default();
    for seed in 0..seeds {
        println!("seed {seed}, with parties, devices and packers: {extras:?}");
        let (random, world) = (ChaCha8Rng::seed_from_u64(seed), World::new());
        let (copies, snapshots, seen, keys, signing_key) = Default::default();
        let mut schedule = Schedule {
            random,
            world,
            copies,
            snapshots,
            seen,
            keys,
            signing_key,
            is_alone,
            has_deadlines,
            has_thief,
            has_parties,
            has_devices,
            has_packers,
        };
        schedule.add_copy();
        (0..STEPS).for_each(|_| schedule.step());
        schedule.finish();
        schedule.check(&mut counts);
    }
    println!("{counts:?}");
    let Counts { paid, punctual, cancelled, expired, meaningless, sealed } = counts;
    let tries_enough = match has_deadlines {
        true => [paid, punctual, cancelled, expired, meaningless].iter().all(|it| *it > 3 * seeds),
        false => paid > 20 * seeds && cancelled > seeds,
    };
    assert!(tries_enough && (!has_parties || sealed > 10 * seeds), "the schedules try too little");
}

#[test]
fn forked_copies_pay_each_key_once_and_give_only_true_answers() {
    run_all(false, false, false);
}

#[test]
fn a_lone_copy_finishes_every_key_and_downloads_nothing() {
    run_all(true, false, false);
}

#[test]
fn forked_copies_give_the_verdicts_that_a_payee_reads_in_checked_and_unchecked_blocks() {
    run_all(false, true, false);
}

#[test]
fn a_lone_copy_gives_every_deadline_and_every_cancellation_its_verdict() {
    run_all(true, true, false);
}

#[test]
fn forked_and_emptied_copies_pay_each_key_once_while_a_thief_signs_false_times() {
    run_all(false, false, true);
}
