//! Why a receipt, a page or a handover proves nothing.

use crate::{Invalid, ValidatorId};

/// Why a proof proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// Liars alone could have signed it.
    #[error("it holds {held} acks, and {needed} are needed")]
    TooFewAcks {
        /// How many it holds.
        held: usize,
        /// f + 1, or q for a charter.
        needed: usize,
    },
    /// An ack is forged or repeated, or was given in another cluster or under other payers.
    #[error(
        "the ack of validator {0} is repeated or not its signature, or else the cluster file has other \
         validators or `[[payer]]` tables than that validator's"
    )]
    FalseAck(ValidatorId),
    /// An ack is by the keys of another epoch than the verifier's.
    #[error("an ack is of epoch {named}, and only the keys of epoch {known} are known here")]
    OtherEpoch {
        /// The ack's.
        named: u64,
        /// The verifier's.
        known: u64,
    },
    /// Acks of an epoch that has ended are on something that came after it.
    #[error("its acks are by the keys of epoch {0}, which had ended before that part of the log")]
    BeyondEpoch(u64),
    /// A Merkle path does not lead to its root.
    #[error("the path of the {0} does not lead to the signed root")]
    Path(&'static str),
    /// A part is shorter or longer than the header calls for.
    #[error("its {0} do not have the size that the header calls for")]
    Size(&'static str),
    /// A block of a chain is not the parent of the next, or there is none.
    #[error("its blocks do not form a chain")]
    BrokenChain,
    /// The bytes fail the check.
    #[error(transparent)]
    Batch(#[from] Invalid),
    /// The log marks the slot as invalid and empty.
    #[error("the batch at that slot is invalid, and holds no transactions")]
    InvalidSlot,
    /// The proof is about something else.
    #[error("the proof is for another position or other bytes")]
    Elsewhere,
    /// The bytes are at that position, but no reader takes them for what they claim to be.
    #[error("the transaction does not count there: its batch is stale, or is not one that can pay")]
    Uncounted,
    /// The transaction is not sealed, is broken, or has another disclosure.
    #[error("its disclosure does not open the transaction")]
    FalseDisclosure,
}
