//! What can go wrong, in words that say what to do about it.

use std::path::PathBuf;
use std::time::Duration;

use tidelog_api::{Malformed, RETRY_ADVICE};
use tidelog_core::{
    Account, HandoverError, MAX_TRANSACTION_BYTES, Position, ProofError, Slot, StatementError,
    Timestamp, ValidatorId, ViewPublicKey,
};
use tonic::Code;

use crate::sources::Failure;
use crate::text;

/// What to do about a cluster file all of whose validators have left.
pub const STALE_FILE_ADVICE: &str = "if the cluster file's validators have all left, run `tidelog \
                                     charter update` on it, with a present one's URL as --via";

/// What to do about a damaged proof that cannot be fetched again without a token.
pub const LOST_PROOF_ADVICE: &str =
    "run `tidelog charter update` on the cluster file, with a present validator's URL as --via";

/// Why a request failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The addresses or options cannot work.
    #[error("{0}")]
    Setup(String),
    /// A transaction is empty or too large. Nothing of its group was sent.
    #[error("a transaction must have 1 to {MAX_TRANSACTION_BYTES} bytes, and this has {0}")]
    Size(usize),
    /// A transaction is the envelope of a signed batch. Nothing of its group was sent.
    #[error("an envelope pays only in its payer's signed batch; pay through a gateway")]
    Envelope,
    /// The validator does not know this client, or does not let it do this. A submission ends so only if
    /// none of what is unsaved has left. Otherwise this is the `trouble` of a `Timeout`.
    #[error("validator {validator} denies access: {reason}")]
    Denied {
        /// Whether it knows the client, which then only lacks a right.
        known: bool,
        /// Who said so.
        validator: ValidatorId,
        /// What it said.
        reason: String,
    },
    /// The validator gives no receipts of the kind that a pipeline wants. It was sent transactions before it
    /// said so, and may lie, so there this is only ever the `trouble` of a `Timeout`. It also refuses a charter so.
    #[error("validator {validator} refuses: {reason}")]
    Refused {
        /// Who said so.
        validator: ValidatorId,
        /// What it said.
        reason: String,
    },
    /// The validator cannot be reached, or cannot answer now.
    #[error("validator {validator} is unavailable: {reason}")]
    Unavailable {
        /// Who was asked.
        validator: ValidatorId,
        /// What happened.
        reason: String,
    },
    /// The validator says that it votes without downloading the log.
    #[error("node {validator} does not serve that: {reason}")]
    VoteOnly {
        /// Who said so.
        validator: ValidatorId,
        /// What it said. A mirror refuses in the same way the slots before its first.
        reason: String,
    },
    /// No mirror has served a read, and no validator has the log. It says what happened at each.
    #[error("no mirror serves this read: {0}")]
    Unserved(String),
    /// The validator says that the log has no such position.
    #[error("validator {validator} says: {reason}")]
    NotFound {
        /// Who said so.
        validator: ValidatorId,
        /// What it said.
        reason: String,
    },
    /// The validator lies, or belongs to another cluster.
    #[error("the answer of validator {validator} does not verify: {reason}")]
    FalseAnswer {
        /// Who answered.
        validator: ValidatorId,
        /// What was wrong.
        reason: String,
    },
    /// The answer is not signed in the newest epoch that the client knows. An honest validator may lag, so it is not
    /// blamed for that.
    #[error(
        "validator {validator} answers in epoch {named}, and the newest that is proven is {known}"
    )]
    OtherEpoch {
        /// Who answered.
        validator: ValidatorId,
        /// The answer's epoch.
        named: u64,
        /// The client's.
        known: u64,
    },
    /// The client has been in this epoch before, and takes no answer until it has fetched the proof again.
    #[error("the stored proof of epoch {0} is damaged, and no validator has sent it again")]
    LostProof(u64),
    /// A restart would forget the newest epoch, so the client takes no answer until this folder has its proof.
    #[error(
        "cannot store a handover proof in {}, so a restart could trust retired keys\n\
         remedy: let this user write there, or name a state folder of its own, or run `tidelog \
         charter update` on the cluster file and start again",
        .0.display()
    )]
    Unstored(PathBuf),
    /// The present validators prove that a receipt is false.
    #[error("the log has something else at {0}, so the receipt is forged")]
    Forged(Position),
    /// The validators now prove another log than the one in which this slot was read.
    #[error("the log has forked: the validators contradict what they had proven of slot {0}")]
    Forked(Slot),
    /// No receipt came in time, or before access was denied. [`RETRY_ADVICE`] says when sending it again
    /// is safe. With failover, more than one validator may have it already.
    #[error(
        "no receipt after {after:?}{}, so the outcome is unknown; {RETRY_ADVICE}",
        trouble.as_ref().map(|trouble| format!(" ({trouble})")).unwrap_or_default()
    )]
    Timeout {
        /// How long was waited.
        after: Duration,
        /// The last thing that went wrong on the way.
        trouble: Option<Box<Error>>,
    },
    /// A read of signed payments has met a slot in which unsigned ones count, and would have missed those.
    #[error(
        "the read begins before the first signed payment, and would miss the unsigned ones \
         that count there"
    )]
    BeforeSigning,
    /// A payment is proven to come from an account that is newer than the reader's cluster file.
    #[error(
        "account {0} has paid, and the cluster file does not list it; get the cluster's current \
         file, and start again with that"
    )]
    UnknownPayer(Account),
    /// The client holds other view keys of this party, so it may not pass over the party's payments.
    #[error("the view key {public} of {party} is missing, and a payment in slot {slot} needs it")]
    LacksViewKey {
        /// The party's name.
        party: String,
        /// The public half of the key.
        public: ViewPublicKey,
        /// The payment's slot.
        slot: Slot,
    },
    /// The client could open no payment at all. See [`Options::sealed`](crate::Options::sealed).
    #[error("the payment at {0} is sealed, and no view key of any party was found")]
    NoViewKeys(Position),
    /// A read by topic lacks the attestations that it needs. The text says where each signer stands.
    #[error("{0}")]
    Unattested(String),
    /// Signers have lied together with a payer, and that came out only after a read by topic had
    /// taken their word. [`Alerts::faulty`](crate::Alerts::faulty) names them. Whatever a read by
    /// topic of this client has given from this slot on is void. A read that begins there is sound.
    #[error(
        "discard what this read has given from slot {0} on: it rested on signers that have lied \
         together with a payer"
    )]
    Misled(Slot),
    /// The log cannot be read by that period.
    #[error(transparent)]
    Period(#[from] PeriodError),
    /// The log is about to get its first time.
    #[error(
        "the log has no time yet, since no validator that believes its clock has dated a block"
    )]
    TimeNotAgreed,
    /// A period has ended by the reader's clock, and the log, whose time this is, may yet add to it.
    #[error(
        "the period is over by this machine's clock, but the log's time is only {0}; try again, and \
         if this lasts, compare this machine's clock with the validators'"
    )]
    TimeLags(Timestamp),
    /// What the sources have sent would not pass as a statement.
    #[error("the statement would not verify")]
    Statement(#[from] StatementError),
    /// The pipeline has failed, or its [`Saves`](crate::Saves) were dropped.
    #[error("the pipeline has stopped")]
    Stopped,
}

/// Why the log cannot be read by some period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum PeriodError {
    #[error("the period is empty, since `until` is not later than `since`")]
    Empty,
    #[error("the log has a time only from {0} on, and its earlier entries have none")]
    BeforeTime(Timestamp),
    #[error("the period is not over, since the log's time is only {0}")]
    Open(Timestamp),
}

impl PeriodError {
    /// What to do about it.
    pub fn remedy(self) -> &'static str {
        match self {
            Self::Empty => "give a later `until`",
            Self::BeforeTime(_) => {
                "give only later times than that, and read the earlier entries by slot"
            }
            Self::Open(_) => "ask again when it is over, or give an earlier `until`",
        }
    }
}

impl Error {
    /// Whether the same call may succeed later, with no change to the client: its sources were down or behind.
    pub fn may_pass(&self) -> bool {
        use Error::{LostProof, OtherEpoch, TimeNotAgreed, Unavailable, Unserved, Unstored};
        matches!(
            self,
            Unavailable { .. }
                | Unserved(_)
                | OtherEpoch { .. }
                | LostProof(_)
                | Unstored(_)
                | TimeNotAgreed
                | Self::TimeLags(_)
        )
    }

    pub(crate) fn from_status(validator: ValidatorId, status: &tonic::Status) -> Self {
        // A transport error says only that it is one: the cause is at the end of the chain.
        let causes = std::iter::successors(std::error::Error::source(status), |e| e.source());
        let reason = causes.last().map_or(status.message().to_owned(), ToString::to_string);
        let reason = text::reason(&reason);
        match status.code() {
            Code::Unauthenticated => Self::Denied { known: false, validator, reason },
            Code::PermissionDenied => Self::Denied { known: true, validator, reason },
            Code::FailedPrecondition => Self::VoteOnly { validator, reason },
            Code::NotFound => Self::NotFound { validator, reason },
            _ => Self::Unavailable { validator, reason },
        }
    }

    /// The same, for a call whose request the validator may refuse for good.
    pub(crate) fn from_refusal(validator: ValidatorId, status: &tonic::Status) -> Self {
        match status.code() {
            Code::InvalidArgument => {
                Self::Refused { validator, reason: text::reason(status.message()) }
            }
            _ => Self::from_status(validator, status),
        }
    }

    pub(crate) fn failure(&self) -> Failure {
        match self {
            Self::Denied { .. } | Self::Setup(_) => Failure::Denied,
            Self::VoteOnly { .. } => Failure::VoteOnly,
            Self::NotFound { .. } => Failure::NotFound,
            Self::FalseAnswer { .. } => Failure::Lied,
            _ => Failure::Unavailable,
        }
    }

    pub(crate) fn unavailable(validator: ValidatorId, reason: impl AsRef<str>) -> Self {
        Self::Unavailable { validator, reason: text::reason(reason.as_ref()) }
    }
}

/// What is wrong with an answer. No honest validator would give it, unless only its epoch is wrong.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Lie {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("its handover proof is false: {0}")]
    Handover(#[from] HandoverError),
    #[error("it claims epoch {0}, and has no proof of that")]
    UnprovenEpoch(u64),
    #[error("it is about transactions for which no answer is owed")]
    Unasked,
    #[error("it skips or repeats a slot")]
    Gap,
    #[error("it passes off an old log as current")]
    Stale,
    #[error("the cluster file has other `[[payer]]` tables than that server's")]
    OtherPayers,
    #[error("it has misreported a batch, and is proven faulty")]
    Misreported,
    #[error("it rests on retired keys")]
    RetiredKeys(u64),
}

impl Lie {
    pub fn by(self, validator: ValidatorId) -> Error {
        match self {
            Self::Proof(ProofError::OtherEpoch { named, known }) => {
                Error::OtherEpoch { validator, named, known }
            }
            Self::RetiredKeys(epoch) => Error::Setup(format!(
                "this rests on the keys of epoch {epoch}, and whoever has collected the retired ones could have \
                 forged it\nremedy: if you have kept that archive yourself, give --accept-retired-keys"
            )),
            lie => Error::FalseAnswer { validator, reason: lie.to_string() },
        }
    }
}
