//! What the bucket of a mirror or a shard owes its offline readers, and lacks (rule U9).
//!
//! These **gaps** are a part of the [list of losses](crate::losses), so they outlast a restart. One is
//! opened by a [check](crate::owed) that misses something, or by a put that has failed or is overdue.
//! It is closed only once the bucket has given back what a reader needs. No vote rests on them, so
//! they begin no search.

use std::ops::{Index, IndexMut, Range};

use serde::{Deserialize, Serialize};
use tidelog_core::{Cluster, Slot};

use crate::format::Runs;

/// What a bucket can lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// The batch of a slot, or the chunks that prove the verdict on an unclean one.
    Batch,
    /// The block of a slot with f + 1 acks, without which no read passes that slot.
    Acks,
    /// Enough attestations beside those acks, without which no statement does.
    Attestations,
    /// The proof that has ended an epoch. These are numbered by epoch.
    Handover,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Gaps {
    runs: [Runs; 4],
    /// Whether shards kept the mirror's batches when it last ran. If not, its own bucket owes them.
    pub has_shards: Option<bool>,
    /// What a statement needed when it last ran.
    pub demands: Option<Demands>,
}

impl Index<Gap> for Gaps {
    type Output = Runs;

    fn index(&self, gap: Gap) -> &Runs {
        &self.runs[gap as usize]
    }
}

impl IndexMut<Gap> for Gaps {
    fn index_mut(&mut self, gap: Gap) -> &mut Runs {
        &mut self.runs[gap as usize]
    }
}

impl Gaps {
    /// The first run of this kind from the number `from` on.
    pub fn first_from(&self, gap: Gap, from: u64) -> Option<Range<u64>> {
        let run = self[gap].overlapping(from..u64::MAX).next()?;
        Some(run.start.max(from)..run.end)
    }

    /// The runs of slots that have any of these `kinds`.
    pub fn slots(&self, kinds: &[Gap]) -> Vec<Range<Slot>> {
        let all = Runs::from(Vec::from_iter(kinds.iter().flat_map(|it| self[*it].iter().cloned())));
        all.iter().map(|run| Slot(run.start)..Slot(run.end)).collect()
    }

    /// Whether it has any gap that `older` has not.
    pub fn exceeds(&self, older: &Self) -> bool {
        let mut pairs = self.runs.iter().zip(&older.runs);
        pairs.any(|(new, old)| new.iter().any(|run| old.gaps(run).next().is_some()))
    }

    /// Forgets the slots before `start`, with which the log begins.
    pub fn begin_at(&mut self, start: Slot) {
        for gap in [Gap::Batch, Gap::Acks, Gap::Attestations] {
            self[gap].remove(0..start.0);
        }
    }

    pub fn counts(&self) -> GapCounts {
        GapCounts {
            uncopied_slots: self[Gap::Batch].count(),
            unproven_slots: self[Gap::Acks].count(),
            unattested_slots: self[Gap::Attestations].count(),
            missing_handovers: self[Gap::Handover].count(),
        }
    }
}

/// How many gaps of each kind a bucket has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GapCounts {
    /// Those of [`Gap::Batch`].
    pub uncopied_slots: u64,
    /// Those of [`Gap::Acks`].
    pub unproven_slots: u64,
    /// Those of [`Gap::Attestations`].
    pub unattested_slots: u64,
    /// Those of [`Gap::Handover`].
    pub missing_handovers: u64,
}

/// All that can change what a statement needs of a block that is proven already. A charter fixes
/// the signers of its own epoch for good, but those of epoch 0 are in a file that can be edited.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Demands {
    founders_mirrors: Vec<[u8; 32]>,
    founders_agree: Option<usize>,
    /// Whether the newest epoch sets `agree`. The proofs of an epoch that did not are then too weak.
    has_agree: bool,
}

impl Demands {
    pub fn of(cluster: &Cluster) -> Self {
        Self {
            founders_mirrors: cluster.mirrors.iter().map(|it| it.signing_key).collect(),
            founders_agree: cluster.mirrors.agree(),
            has_agree: cluster.present_mirrors().agree().is_some(),
        }
    }

    /// Whether a proof that met the `older` demands may fall short of these.
    pub fn exceed(&self, older: &Self) -> bool {
        self.founders_agree > older.founders_agree
            || self.has_agree && !older.has_agree
            || older.founders_mirrors.iter().any(|it| !self.founders_mirrors.contains(it))
    }
}
