//! What is agreed on (rule A1).

use serde::{Deserialize, Serialize};
use tidelog_core::{
    BatchId, Digest, Hasher, Rules, Thresholds, Timestamp, Tip, ValidatorId, codec,
};

use super::fits::Fits;

const MOST_LANES: usize = *Thresholds::SIZES.end();

/// The proposers of an instance's leader views.
pub type Leaders = [ValidatorId; Rules::LEADER_VIEWS];

/// One tip for each lane that its proposer wants to advance.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The tips, by rising lane.
    pub tips: Vec<Tip>,
    /// Who leads the first view of the instance W later. It must be in the cut: who *won* is not agreed, since two
    /// validators can decide one cut in different views (rule V1).
    pub leader: ValidatorId,
    /// Its proposer's clock in a leader view, and [`Timestamp::NONE`] in any other (rule T2).
    pub timestamp: Timestamp,
}

/// A cut as protocols 1 to 4 have stored it, in blocks and in safety records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct UntimedCut {
    tips: Vec<Tip>,
    leader: ValidatorId,
}

impl From<UntimedCut> for Cut {
    fn from(UntimedCut { tips, leader }: UntimedCut) -> Self {
        Self { tips, leader, timestamp: Timestamp::NONE }
    }
}

/// A cut as it travels: about 5 bytes a lane instead of 37, since the receiver has the digests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactCut {
    /// Where each tip is, by rising lane.
    #[serde(deserialize_with = "codec::at_most::<MOST_LANES, _, _>")]
    pub tips: Vec<(ValidatorId, BatchId)>,
    /// As in the cut.
    pub leader: ValidatorId,
    /// As in the cut.
    pub timestamp: Timestamp,
}

impl Cut {
    /// What ballots name it by. It covers each tip's digest, so that a forked lane cannot make
    /// one cut mean two things.
    pub fn digest(&self) -> Digest {
        let hasher = match self.timestamp.known() {
            Some(timestamp) => Hasher::new(b"tidelog/timed-cut/").number(timestamp),
            None => Hasher::new(b"tidelog/cut/"),
        };
        let hasher = hasher.number(self.leader.0);
        self.tips.iter().fold(hasher, |hasher, tip| tip.hash_into(hasher)).finish()
    }

    /// Leaves out the digests.
    pub fn compact(&self) -> CompactCut {
        let tips = self.tips.iter().map(|tip| (tip.lane, tip.id())).collect();
        CompactCut { tips, leader: self.leader, timestamp: self.timestamp }
    }
}

impl Fits for Cut {
    fn fits(&self, thresholds: Thresholds) -> bool {
        self.compact().fits(thresholds)
    }
}

impl Fits for CompactCut {
    fn fits(&self, thresholds: Thresholds) -> bool {
        self.tips.is_sorted_by(|a, b| a.0 < b.0)
            && thresholds.contains(self.leader)
            && self.tips.last().is_none_or(|(lane, _)| thresholds.contains(*lane))
    }
}
