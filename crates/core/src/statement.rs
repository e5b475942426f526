//! Everything that a validator or a mirror ever signs (rule F7).

use serde::{Deserialize, Serialize};

use crate::{BlockNumber, Digest, Hasher, Minute, Slot, Timestamp, Tip, ValidatorId, View};

/// One proposer's proposal in one view, as its votes name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// The agreement instance.
    pub instance: BlockNumber,
    /// The view in it.
    pub view: View,
    /// Who proposed.
    pub proposer: ValidatorId,
    /// The digest of the proposed cut.
    pub cut: Digest,
}

/// What a signature says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Statement {
    /// An order ack: this block, and all before it, are decided.
    Order {
        /// The block's hash.
        block: Digest,
    },
    /// A checkpoint ack: I have retrieved and checked this prefix, and it is durable.
    Checkpoint(Checkpoint),
    /// The owner's signature: this header is mine.
    Header(Tip),
    /// A lane vote: I hold my chunk of this batch.
    Batch {
        /// The batch.
        tip: Tip,
        /// A block that I have. If I lose the chunk, I will be fenced in a later one (rule L10).
        as_of: BlockNumber,
    },
    /// A lock vote: this is the only cut that I accept from this proposer in this view.
    Lock(Ballot),
    /// A commit vote: I hold the lock on this ballot.
    Commit(Ballot),
    /// I have stopped voting in this view.
    ViewChange {
        /// The agreement instance.
        instance: BlockNumber,
        /// The view that I leave.
        view: View,
        /// The view of the highest winner's lock that I hold.
        lock: Option<View>,
    },
    /// What the coin of a view is a threshold signature on.
    Coin {
        /// The agreement instance.
        instance: BlockNumber,
        /// The view in it.
        view: View,
    },
    /// An attestation: I have judged every batch of this block (rule U5).
    Attest {
        /// The block's hash.
        block: Digest,
        /// The root of the [tree](crate::Attestation::tree) over the topics roots of its slots.
        topics: Digest,
    },
    /// An approval: my operator wants this charter to follow the present one (rule H2).
    Approve {
        /// The charter's hash.
        charter: Digest,
    },
    /// This block is durable and the epoch's last, and this charter follows (rule H5).
    Handover {
        /// The block's hash.
        block: Digest,
        /// The charter's hash.
        charter: Digest,
    },
    /// What [`Self::MirrorsAt`] said before protocol 5. Nobody signs it any more.
    Mirrors {
        /// The hash of their ids and keys, and of `agree`.
        list: Digest,
        /// The time of my newest block.
        minute: Minute,
    },
    /// My cluster file lists these mirrors, and the log has reached this time (rule X20).
    MirrorsAt {
        /// The hash of their ids and keys, and of `agree`.
        list: Digest,
        /// The time of my newest block.
        time: Timestamp,
    },
}

impl Statement {
    /// The 32 bytes that are signed, which bind it to one cluster, one epoch and one kind.
    pub fn message(&self, cluster: &Digest, epoch: u64) -> Digest {
        let kind = |kind: u8| {
            Hasher::new(b"tidelog/statement/").digest(cluster).number(epoch).number(kind)
        };
        let ballot = |hasher: Hasher, ballot: &Ballot| {
            let Ballot { instance, view, proposer, cut } = ballot;
            hasher.number(instance.0).number(view.0).number(proposer.0).digest(cut)
        };
        match self {
            Self::Order { block } => kind(1).digest(block),
            Self::Checkpoint(Checkpoint { slots, root }) => kind(2).number(slots.0).digest(root),
            Self::Header(tip) => tip.hash_into(kind(3)),
            Self::Batch { tip, as_of } => tip.hash_into(kind(4)).number(as_of.0),
            Self::Lock(on) => ballot(kind(5), on),
            Self::Commit(on) => ballot(kind(6), on),
            Self::ViewChange { instance, view, lock } => {
                let lock = lock.map_or(0, |view| u64::from(view.0) + 1);
                kind(7).number(instance.0).number(view.0).number(lock)
            }
            Self::Coin { instance, view } => kind(8).number(instance.0).number(view.0),
            Self::Attest { block, topics } => kind(9).digest(block).digest(topics),
            Self::Approve { charter } => kind(10).digest(charter),
            Self::Handover { block, charter } => kind(11).digest(block).digest(charter),
            Self::Mirrors { list, minute } => kind(12).digest(list).number(minute.number()),
            Self::MirrorsAt { list, time } => kind(13).digest(list).number(*time),
        }
        .finish()
    }
}

/// The tree over a prefix of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// The length of the prefix: the first slot that it does not cover.
    pub slots: Slot,
    /// The root of the tree.
    pub root: Digest,
}

impl Checkpoint {
    /// What its checkpoint acks sign.
    pub fn statement(&self) -> Statement {
        Statement::Checkpoint(*self)
    }
}
