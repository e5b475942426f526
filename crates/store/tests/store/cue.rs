//! Every file, with every kind of harm, met in every way, for every kind of validator.
//!
//! It checks one thing. Once the damage has been met, the validator gives the cue to replace the next
//! disk only when it can serve every chunk that it owes, and it does come to give it.

use std::collections::BTreeMap;

use tidelog_core::Slot;
use tidelog_store::{Commit, Disk, Found, Maintenance, Settings, Store, rebuild};

use crate::{
    history::{History, decide, record, settings, vote},
    machine::{Machine, produce, tidy},
};

const BLOCKS: usize = 56;
/// More steps of maintenance than the longest rest of the scrub and a pass take for so small a store.
const STEPS_TO_SCRUB: usize = 620;
const STEPS_TO_RESTORE: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Downloads,
    Thins,
    OnlyVotes,
}

#[derive(Clone, Debug)]
enum Harm {
    Flipped,
    Emptied,
    Deleted,
    /// To an earlier content.
    PutBack(Vec<u8>),
}

/// When the harm is done, and who meets it.
#[derive(Clone, Copy, Debug)]
enum Story {
    RunningAndAsked,
    RunningAndScrubbed,
    /// A write fails, so that the stores are opened again.
    RunningAndReopened,
    /// It goes on to vote, evict and thin.
    RunningAndBusy,
    StoppedAndAsked,
    StoppedAndRebuilt,
}

const STORIES: [Story; 6] = [
    Story::RunningAndAsked,
    Story::RunningAndScrubbed,
    Story::RunningAndReopened,
    Story::RunningAndBusy,
    Story::StoppedAndAsked,
    Story::StoppedAndRebuilt,
];

/// A store, with as much of ordering and retrieval around it as it takes to restore.
struct Validator<'a> {
    machine: &'a Machine,
    history: &'a History,
    role: Role,
    store: Store,
    /// How many blocks the cluster has decided.
    decided: usize,
    /// How many losses of chunks ordering has acted on.
    chunk_losses: u64,
    /// How far its safety records say that it must restore (rule K6).
    restore_to: Slot,
}

impl<'a> Validator<'a> {
    fn start(machine: &'a Machine, history: &'a History, role: Role, decided: usize) -> Self {
        let (store, found) = machine.try_open().unwrap();
        let (chunk_losses, restore_to) = (0, Slot(0));
        let mut it = Self { machine, history, role, store, decided, chunk_losses, restore_to };
        it.begin_ordering(found);
        it
    }

    fn restart(self) -> Self {
        let Self { machine, history, role, store, decided, .. } = self;
        drop(store);
        machine.disk.power_cut();
        Self::start(machine, history, role, decided)
    }

    fn end(&self) -> Slot {
        self.history.blocks[self.decided].block.end_slot()
    }

    fn begin_ordering(&mut self, found: Found) {
        self.chunk_losses = 0;
        match found {
            Found::Intact(records) => {
                let restore_to = records.get(&b"restore"[..]).map(|it| str::from_utf8(it).unwrap());
                self.restore_to = Slot(restore_to.map_or(0, |it| it.parse().unwrap()));
            }
            Found::Empty | Found::Damaged => self.withdraw(),
        }
        if self.decided > 0 {
            self.store.commit(&decide(&self.history.blocks[self.decided])).unwrap();
        }
    }

    fn withdraw(&mut self) {
        (self.chunk_losses, self.restore_to) = (self.store.chunk_losses(), self.end());
        let mut commit = record("restore", &self.restore_to.0.to_string());
        commit.take_over_chunk_losses(self.chunk_losses);
        self.commit(&commit);
    }

    /// It was offered no chunk of one batch in five.
    fn has_voted_for(slot: u64) -> bool {
        slot % 5 != 4
    }

    fn take_part_in_a_block(&mut self) {
        self.decided += 1;
        let full = &self.history.blocks[self.decided];
        let voted = full.slots().map(|(slot, _)| slot.0).filter(|slot| Self::has_voted_for(*slot));
        let batches = Vec::from_iter(voted.map(|slot| self.history.slots[slot as usize].clone()));
        let mut commit = vote(&batches);
        commit.put_own_batch(batches[0].header.root, batches[0].bytes.clone());
        commit.put_record("votes", self.decided.to_string());
        self.commit(&commit);
        let mut commit = decide(full);
        full.slots().for_each(|(slot, header)| commit.retire_own_batch(header.root, slot));
        self.commit(&commit);
        self.step();
        tidy(&self.store).ok();
    }

    /// A write can fail because its file is gone. Ordering then begins anew.
    fn commit(&mut self, commit: &Commit) {
        if self.store.commit(commit).is_err() {
            self.reopen();
            self.store.commit(commit).unwrap();
        }
    }

    fn reopen(&mut self) {
        let found = self.store.reopen().unwrap();
        self.begin_ordering(found);
    }

    fn download(&self) {
        let end = match self.role {
            Role::OnlyVotes => self.restore_to.max(self.store.lost_up_to()),
            Role::Downloads | Role::Thins => self.end(),
        };
        let log = self.store.log();
        // After an error the log is opened again and may be shorter, so the next try begins there.
        log.append(&self.history.entries(log.len().0..end.0)).ok();
    }

    fn step(&mut self) {
        self.restore();
        self.maintain();
    }

    /// Does what ordering and retrieval would. The peers give only what it asks for.
    fn restore(&mut self) {
        if self.store.chunk_losses() > self.chunk_losses {
            self.withdraw();
        }
        for number in self.store.blocks().lost_decisions() {
            self.commit(&decide(&self.history.blocks[number.0 as usize]));
        }
        if let Some(gap) = self.store.blocks().first_gap() {
            let blocks = &self.history.blocks[gap.start.0 as usize..gap.end.0 as usize];
            self.store.blocks().backfill(blocks).ok();
        }
        if let Some(run) = self.store.log().first_damaged() {
            self.store.log().repair(&self.history.entries(run.start.0..run.end.0)).ok();
        }
        self.download();
    }

    fn maintain(&mut self) {
        self.store.maintain(Maintenance::Chunks).ok();
        self.store.maintain(Maintenance::Archive).ok();
    }

    /// What `status` makes of the stores.
    fn gives_the_cue(&self) -> bool {
        let (health, log) = (self.store.health(), self.store.log());
        self.store.chunk_losses() == self.chunk_losses
            && health.restored >= self.restore_to
            && health.lost_slots(log.len()) == 0
            && !health.is_searching
            && self.store.blocks().first_gap().is_none()
            && log.first_damaged().is_none()
    }

    /// Asks for the chunks that it owes as peers would, and stops at the first that it cannot serve.
    fn first_unserved(&self) -> Option<u64> {
        let is_owed = |slot: &u64| self.role != Role::OnlyVotes || Self::has_voted_for(*slot);
        (0..self.end().0).filter(is_owed).find(|slot| {
            let batch = &self.history.slots[*slot as usize];
            self.store.blocks().containing(Slot(*slot)).unwrap().is_none()
                || produce(&self.store, batch, *slot).as_ref() != Some(&batch.chunk)
        })
    }

    fn fail_a_write(&mut self) {
        self.machine.disk.set_full(true);
        self.store.commit(&record("any", "thing")).unwrap_err();
        let skipping = self.history.entry(self.store.log().len().0 + 1);
        self.store.log().append(&[skipping]).unwrap_err();
        self.machine.disk.set_full(false);
        self.reopen();
        self.download();
    }
}

/// A machine halfway through the history, and each content that each of its files has had.
fn aged(role: Role, history: &History) -> (Machine, BTreeMap<String, Vec<Vec<u8>>>) {
    let log_budget = (role == Role::Thins).then_some(12_000);
    let machine = Machine::new(Settings { chunk_budget: 64_000, log_budget, ..settings() });
    let mut validator = Validator::start(&machine, history, role, 0);
    let mut contents = BTreeMap::<_, Vec<_>>::new();
    for _ in 0..BLOCKS {
        validator.take_part_in_a_block();
        for path in machine.files_in("") {
            let content = machine.disk.read(&path, 0, usize::MAX).unwrap();
            let versions = contents.entry(path).or_default();
            versions.push(content);
            versions.dedup();
        }
    }
    drop(validator);
    contents.retain(|path, _| machine.disk.size(path).is_ok());
    (machine, contents)
}

fn inflict(machine: &Machine, path: &str, harm: &Harm) {
    let disk = &machine.disk;
    match harm {
        Harm::Flipped => disk.flip_bit(path, 8 * (disk.size(path).unwrap() * 3 / 4)),
        Harm::Emptied => disk.truncate(path, 0).unwrap(),
        Harm::Deleted => disk.remove(path).unwrap(),
        Harm::PutBack(content) => {
            disk.truncate(path, 0).unwrap();
            disk.write(path, 0, content).unwrap();
        }
    }
    // So that the power cut of a restart does not undo it.
    disk.sync(path).ok();
    disk.sync_folder(path.rsplit_once('/').map_or("", |(folder, _)| folder)).unwrap();
}

/// Tells one story, and says what went wrong in it.
fn tell(
    (aged, history, role): (&Machine, &History, Role),
    (path, harm): (&str, &Harm),
    (story, restarts): (Story, bool),
) -> Result<(), String> {
    let machine = aged.snapshot();
    let start = || Validator::start(&machine, history, role, BLOCKS);
    let running = !matches!(story, Story::StoppedAndAsked | Story::StoppedAndRebuilt);
    let running = running.then(start).inspect(|it| tidy(&it.store).unwrap());
    inflict(&machine, path, harm);
    if let Story::StoppedAndRebuilt = story {
        rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings).unwrap();
    }
    let mut validator = running.unwrap_or_else(start);
    match story {
        Story::RunningAndScrubbed => (0..STEPS_TO_SCRUB).for_each(|_| validator.step()),
        Story::RunningAndReopened => validator.fail_a_write(),
        Story::RunningAndBusy => (0..BLOCKS).for_each(|_| validator.take_part_in_a_block()),
        Story::RunningAndAsked | Story::StoppedAndAsked | Story::StoppedAndRebuilt => {}
    }
    let has_read_all = matches!(story, Story::RunningAndScrubbed | Story::StoppedAndRebuilt);
    let is_met = has_read_all || validator.first_unserved().is_some();
    if restarts {
        validator = validator.restart();
        if !is_met {
            // The caches may have hidden the damage from the peers until now.
            validator.first_unserved();
        }
    }
    // It looks between the two, since peers may be quicker than the scrub.
    for work in [Validator::restore, Validator::maintain].repeat(STEPS_TO_RESTORE) {
        if validator.gives_the_cue() {
            return match validator.first_unserved() {
                Some(slot) => Err(format!("it gives the cue, and no chunk of slot {slot}")),
                None => Ok(()),
            };
        }
        work(&mut validator);
    }
    Err(format!("it never gives the cue: {:?}", validator.store.health()))
}

fn walk(role: Role, folders: &[&str]) {
    let history = History::of(2 * BLOCKS + 1, 300);
    let (aged, contents) = aged(role, &history);
    for folder in folders {
        assert_ne!(aged.files_in(folder), [""; 0], "it has nothing in {folder}");
    }
    let mut failures = Vec::new();
    for (path, versions) in contents {
        let earlier = &versions[..versions.len() - 1];
        let earlier = earlier.first().into_iter().chain(earlier.iter().skip(1).next_back());
        let harms = [Harm::Flipped, Harm::Emptied, Harm::Deleted].into_iter();
        for (which, harm) in harms.chain(earlier.cloned().map(Harm::PutBack)).enumerate() {
            for way in STORIES.into_iter().flat_map(|story| [(story, false), (story, true)]) {
                if let Err(why) = tell((&aged, &history, role), (&path, &harm), way) {
                    failures.push(format!("{path}, harm {which}, {way:?}: {why}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_validator_that_downloads_gives_the_cue_only_when_it_can_serve_every_chunk() {
    walk(Role::Downloads, &["chunks/", "blocks/0000000001", "log/0000000001", "own/"]);
}

#[test]
fn a_validator_that_thins_gives_the_cue_only_when_it_can_serve_every_chunk() {
    walk(Role::Thins, &["archive/log/"]);
}

#[test]
fn a_validator_that_only_votes_gives_the_cue_only_when_it_can_serve_every_chunk() {
    walk(Role::OnlyVotes, &["archive/spilled/", "spilled/0"]);
}
