//! Who has really signed what.

use std::collections::{BTreeMap, HashMap};

use parking_lot::Mutex;
use tidelog_core::{
    BlockNumber, Digest, Rules, Statement, Timestamp, Tip, ValidatorId, ValidatorSet,
};

/// Every statement that an honest validator's key has signed, whether or not the signature left.
/// A key that a liar or a story holds counts as having signed everything.
#[derive(Default)]
pub(crate) struct Signed(Mutex<Record>);

#[derive(Default)]
struct Record {
    /// The true time.
    now: Timestamp,
    /// When each lock vote on a cut was signed, in the views that can have a leader.
    lock_votes: HashMap<(BlockNumber, Digest), Vec<(ValidatorId, Timestamp)>>,
    signers: HashMap<Statement, ValidatorSet>,
    /// The voters of each batch, each with the number of the disk that it last voted with.
    lane_votes: HashMap<Tip, BTreeMap<ValidatorId, u32>>,
    disks: BTreeMap<ValidatorId, Disks>,
    given_away: ValidatorSet,
}

#[derive(Clone, Copy, Default)]
struct Disks {
    /// How many it has lost.
    current: u32,
    /// The one with which it last said that it was restored.
    restored: u32,
}

impl Signed {
    pub fn set_time(&self, now: Timestamp) {
        self.0.lock().now = now;
    }

    /// Returns the true time.
    pub fn note(&self, signer: ValidatorId, statement: &Statement) -> Timestamp {
        let record = &mut *self.0.lock();
        if let Statement::Lock(ballot) = statement
            && (ballot.view.0 as usize) < Rules::LEADER_VIEWS
        {
            let votes = record.lock_votes.entry((ballot.instance, ballot.cut)).or_default();
            votes.push((signer, record.now));
        }
        record.signers.entry(*statement).or_default().insert(signer);
        if let Statement::Batch { tip, .. } = statement {
            let disk = record.disks.entry(signer).or_default().current;
            record.lane_votes.entry(*tip).or_default().insert(signer, disk);
        }
        record.now
    }

    /// Who has signed a lock vote on `cut` in a view that can have a leader, and when.
    pub fn lock_votes(&self, instance: BlockNumber, cut: Digest) -> Vec<(ValidatorId, Timestamp)> {
        self.0.lock().lock_votes.get(&(instance, cut)).cloned().unwrap_or_default()
    }

    pub fn on_wipe(&self, id: ValidatorId) {
        self.0.lock().disks.entry(id).or_default().current += 1;
    }

    /// It no longer counts among the f, so nothing more may be ordered on the votes of its lost disks.
    pub fn on_restored(&self, id: ValidatorId) {
        self.0.lock().disks.entry(id).and_modify(|disks| disks.restored = disks.current);
    }

    /// An old disk may bring back any chunk.
    pub fn on_roll_back(&self, id: ValidatorId) {
        self.0.lock().disks.entry(id).and_modify(|disks| disks.restored = 0);
    }

    /// All who have voted for the batch at `tip` and hold their chunk, or else count among the f.
    pub fn answerable_for(&self, tip: &Tip) -> ValidatorSet {
        let record = self.0.lock();
        let voters = record.lane_votes.get(tip).into_iter().flatten();
        let voters = voters.filter(|(id, disk)| **disk >= record.disks[id].restored);
        voters.map(|(id, _)| *id).chain(record.given_away.iter()).collect()
    }

    /// From now on the key of `id` may sign anything.
    pub fn give_away(&self, id: ValidatorId) {
        self.0.lock().given_away.insert(id);
    }

    /// The validators whose keys may sign anything.
    pub fn given_away(&self) -> ValidatorSet {
        self.0.lock().given_away.clone()
    }

    /// All who may have signed `statement`.
    pub fn by(&self, statement: &Statement) -> ValidatorSet {
        let record = self.0.lock();
        let mut signers = record.signers.get(statement).cloned().unwrap_or_default();
        signers.extend(record.given_away.iter());
        signers
    }
}
