//! A process that is resumed from a snapshot of its memory, beside its original's note (rule X18).

use std::sync::Arc;

use tidelog_core::{BlockNumber, Digest, Thresholds, ValidatorId};
use tidelog_node::{Appointment, Gate, Surroundings};
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{ArchiveKey, Commit, FolderArchive, MemoryDisk, Settings, Store, Witness};

const INCARNATION: u64 = 7;

fn settings() -> Settings {
    Settings::new(Digest::ZERO, ValidatorId(0), Thresholds::of(4))
}

/// A witness in a folder, and one in a bucket.
fn witnesses() -> [Box<dyn Fn() -> Gate>; 2] {
    let (owner, key) = (settings().owner(), ArchiveKey::derive(&[1; 32], Digest::ZERO));
    let gate = |witness| Gate::new(witness, Surroundings::default());
    let folder = tempfile::tempdir().unwrap();
    let bucket = Arc::new(FolderArchive::new(Arc::new(MemoryDisk::new(0))));
    [
        Box::new(move || gate(Witness::in_folder(folder.path().into(), owner, key))),
        Box::new(move || gate(Witness::in_archive(bucket.clone(), owner, key))),
    ]
}

struct Process {
    disk: Arc<MemoryDisk>,
    store: Store,
    gate: Gate,
}

impl Process {
    fn on(disk: Arc<MemoryDisk>, mut gate: Gate) -> Self {
        let archive = Arc::new(FolderArchive::new(disk.clone()));
        let (store, _) = Store::open(disk.clone(), archive, settings()).unwrap();
        gate.consult(&store).unwrap();
        Self { disk, store, gate }
    }

    /// One that has voted once, with the counter 1.
    fn founded(witness: &dyn Fn() -> Gate) -> Self {
        let disk = Arc::new(MemoryDisk::new(0));
        Store::create(disk.clone(), &settings()).unwrap();
        witness().appoint(Appointment::First).unwrap();
        let mut process = Self::on(disk, witness());
        process.vote(1, "first");
        assert!(process.cover(1));
        process
    }

    fn vote(&self, counter: u64, vote: &'static str) {
        let mut commit = Commit::default();
        commit.put_record(counter.to_string(), vote);
        (commit.stamp, commit.witnessed) = (Some(counter), self.gate.witnessed());
        self.store.commit(&commit).unwrap();
    }

    fn cover(&mut self, counter: u64) -> bool {
        let stamp = WitnessStamp { incarnation: INCARNATION, counter, block: BlockNumber(0) };
        self.gate.cover(&self.store, stamp).is_ok()
    }

    /// Whether it takes the witness's note for its own, both now and after each of two restarts.
    /// The second start reads a journal that the first has rewritten.
    fn owns_the_note(mut self, witness: &dyn Fn() -> Gate) -> [bool; 3] {
        let owns = |it: &mut Self| {
            it.gate.consult(&it.store).unwrap().stamps[0].incarnation == INCARNATION
        };
        let (now, disk) = (owns(&mut self), self.disk.clone());
        drop(self);
        let [first, second] = [(); 2].map(|()| owns(&mut Self::on(disk.clone(), witness())));
        [now, first, second]
    }
}

/// Both make the stamps 2 and 3, with these votes. Only the original's reach the witness.
fn resumed_process_owns_the_note(original: [&'static str; 2], resumed: [&'static str; 2]) -> bool {
    let verdicts = witnesses().map(|witness| {
        let mut first = Process::founded(&witness);
        let mut second = Process::on(Arc::new(first.disk.snapshot()), witness());
        for (process, votes) in [(&first, original), (&second, resumed)] {
            (2..).zip(votes).for_each(|(counter, vote)| process.vote(counter, vote));
        }
        assert!(first.cover(3));
        second.cover(3);
        assert_eq!(first.owns_the_note(&witness), [true; 3]);
        second.owns_the_note(&witness)
    });
    assert!(verdicts.as_flattened().iter().all(|it| *it == verdicts[0][0]), "{verdicts:?}");
    verdicts[0][0]
}

#[test]
fn a_resumed_process_that_has_made_the_same_stamp_for_another_vote_disowns_the_note() {
    assert!(!resumed_process_owns_the_note(["yes", "yes"], ["yes", "no"]));
    assert!(!resumed_process_owns_the_note(["yes", "yes"], ["no", "yes"]));
}

#[test]
fn a_resumed_process_that_has_made_the_same_votes_as_its_original_has_lost_nothing() {
    assert!(resumed_process_owns_the_note(["yes", "no"], ["yes", "no"]));
}

#[test]
fn a_process_owns_its_note_however_far_its_disk_has_run_ahead() {
    for (witness, ahead) in [1, 2048, 5000].into_iter().flat_map(|it| witnesses().map(|w| (w, it)))
    {
        let mut process = Process::founded(&witness);
        (2..=2 + ahead).for_each(|counter| process.vote(counter, "yes"));
        assert!(process.cover(2));
        assert_eq!(process.owns_the_note(&witness), [true; 3], "{ahead} stamps ahead");
    }
}
