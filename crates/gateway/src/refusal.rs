//! Every way in which the gateway says no to an application, and how HTTP and gRPC each spell it.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tidelog_client::STALE_FILE_ADVICE;
use tidelog_core::{MAX_TRANSACTION_BYTES, SealError, Sealed, Slot, Timestamp};
use tidelog_listener::{Denial, problem_with};
use tonic::Code;

use crate::rights::Right;

/// Why a request gets no answer. Each message says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Refusal {
    #[error("{0}")]
    Invalid(String),
    #[error("a message is flagged as compressed, and its call names no `grpc-encoding`")]
    Misframed,
    #[error(
        "a payment may have {MAX_TRANSACTION_BYTES} bytes, with its key, topics and 12 more, or 20 with a deadline"
    )]
    TooLarge,
    #[error(
        "a sealed payment may have {} bytes, with its key, topics and 12 more, or 20 with a deadline",
        Sealed::MAX_ENVELOPE_BYTES
    )]
    TooLargeToSeal,
    #[error(
        "{0}, so this gateway neither pays nor knows which keys are new. Add that key to the view.keys beside its \
         --payer-key, or to a file of its --view-keys, and try again with the same idempotency key; it needs no restart"
    )]
    LacksViewKey(String),
    #[error(
        "the HSM that holds this gateway's key does not sign: {0}. Try again with the same idempotency key, here \
         or at another gateway of the account; this one goes on by itself once the HSM does"
    )]
    Device(String),
    #[error("this key belongs to a payment with other data or topics; give each its own key")]
    Conflict,
    #[error(
        "this key was sent in order behind one that was refused or has paid something else, so it was not \
         taken; if it is still wanted, send it again on a new stream"
    )]
    Skipped,
    #[error(
        "the charter has no leader views, so no payment could be shown to have kept its deadline; send it \
         without one, and cancel its key if that takes too long"
    )]
    NoDeadlines,
    #[error("this gateway knows no payment with that key")]
    UnknownKey,
    #[error("{0}; check the position, and if it is a new one, try again")]
    NoReceipt(String),
    #[error(
        "a gateway verifies a receipt of up to 16,000,000 bytes, and a statement whose verdict has up to \
         256,000,000; use `tidelog verify`, or statements of shorter periods"
    )]
    ProofTooLarge,
    #[error("{0}; do not rely on it")]
    Unproven(String),
    #[error("there is no such path; docs/gateway.md lists them")]
    UnknownPath,
    #[error("this path does not take that method")]
    Method,
    #[error(
        "this gateway needs the header `Authorization: Bearer TOKEN` with a token that it knows, or a listed certificate"
    )]
    NoToken,
    #[error(
        "this credential lacks the right to {}; use another, or add that to its `rights` in the gateway's \
         --applications",
        .0.name()
    )]
    NoRight(Right),
    #[error(
        "a gateway without a token serves no web page, and must be addressed as localhost or by its \
         IP address"
    )]
    Foreign,
    #[error("{0}; send it again")]
    Interrupted(String),
    #[error("the gateway has as much in progress as it can hold; try again shortly")]
    Busy,
    #[error(
        "more is offered than the log takes, so this payment would wait until the gateway's \
         --deadline cancelled it; try again shortly with the same key"
    )]
    Overloaded,
    #[error(
        "the folder is full of keys that are too young to forget; try again later, or restart the \
         gateway with a higher --disk-mb, or have a charter state a shorter --key-retention for its account"
    )]
    Full,
    #[error("this gateway only reads; start it with --payer-key, or pay through another")]
    OnlyReads,
    #[error(
        "the gateway's folder was empty or did not reach far enough back, and it takes no key until it has read its account's payments from \
         the log. It has got to slot {0}; try again later with the same key. If that number does not change, \
         see that it reaches a validator that lets it read"
    )]
    Starting(Slot),
    #[error(
        "the folder is too small for the keys that the gateway must read from the log; give it more room \
         on its disk or a higher --disk-mb, or have a charter state a shorter --key-retention for its account"
    )]
    TooSmall,
    #[error(
        "this account may have keys from before the cluster's upgrade to signed payments, which this folder \
         lacks, and which may be retried for {0} more minutes. If the account has no such key, or none will \
         be retried, or this folder has the true outbox and not a backup of it, restart with \
         --forget-earlier-keys"
    )]
    LacksEarlier(u64),
    #[error(
        "this folder lacks keys from before the cut-over to protocol 5 that may be retried for {0} more \
         minutes, and its disk has no room for all of the account's keys. Make room on that disk, use a \
         gateway whose folder has them, or wait"
    )]
    LacksBatches(u64),
    #[error(
        "the charter keeps this account's keys for {stated}, and this gateway's --keep-hours asks for {needed}, \
         so it takes no new key. Have a charter state that much, with `tidelog charter draft --key-retention`, \
         or see that no application retries for longer than {stated}, and restart without --keep-hours"
    )]
    ShortRetention { stated: humantime::Duration, needed: humantime::Duration },
    #[error(
        "this gateway's clock shows {own}, and the validators' clocks about {validators}, so they do not \
         carry its payments; set the clock of its machine, and try again with the same key"
    )]
    ClockAhead { own: Timestamp, validators: Timestamp },
    #[error(
        "the gateway is still reading what may have been paid from its account, and has got to slot {0}. If \
         that number does not rise, see that it reaches a validator that lets it read"
    )]
    Behind(Slot),

    #[error(
        "the log is being searched for the payments of the earlier release's outbox; try again later with \
         the same key. If this lasts, the gateway's log says why"
    )]
    Importing,
    #[error(
        "the log has a payment with this key from before the upgrade, which the imported outbox does not \
         know and anybody could have made; send the payment again to learn its outcome"
    )]
    Stray,
    #[error(
        "another gateway has just taken this account over, so this one takes no new key for some seconds; \
         try again with the same key, here or there"
    )]
    Yielding,
    #[error(
        "a spare key has taken this account over, so this gateway can never pay again; retry with the same \
         key at a gateway that has the spare as its --payer-key"
    )]
    CutOff,
    #[error(
        "a charter has struck this gateway's key off, so it can never pay again; retry with the same key at a \
         gateway whose --payer-key the charter lists"
    )]
    StruckOff,
    #[error(
        "a payment has been pending for {0} s; see that the log moves, and that validators take this \
         gateway's batches. The last trouble: {1}"
    )]
    Stuck(u64, String),
    #[error(
        "{0}, and no other node admits this gateway; see to its entry in their access lists, and that no \
         charter has struck its payer off"
    )]
    Denied(String),
    #[error(
        "no node proves that the log still has the last slot which this gateway has read: {0}. Try again \
         later, or restart the gateway if its node has dropped that slot"
    )]
    Unconfirmed(String),
    #[error("this gateway cannot pay: {0}")]
    NotReady(Box<Self>),
    #[error("the folder is halted; try again later with the same key. The reason: {0}")]
    Halted(String),
    #[error(
        "the gateway cannot write its audit log, so it takes and answers no payment; try again later with \
         the same key"
    )]
    Unrecorded,
    #[error(
        "this application has used up its share of the audit log's disk; try again with the same key \
         once the gateway's operator has made room"
    )]
    Rationed,
    #[error("the disk has failed a read; try again later with the same key. The reason: {0}")]
    ReadFailed(String),
    #[error(
        "the read begins before the first signed payment; add `unsigned=true` to get the \
         unsigned payments there too, which name no payer"
    )]
    BeforeSigning,
    #[error("{0}; put the party's keys in the gateway's view.keys, and try again")]
    Unopened(String),
    #[error(
        "discard what reads by topic have given from slot {0} on, and read again from there: it rested on \
         signers that have lied together with a payer"
    )]
    Misled(Slot),
    #[error("the cluster gives no verified answer; try again later. The reason: {0}")]
    Cluster(String),
    #[error(
        "the payment is still pending, so its outcome is unknown; a retry with the same key is safe"
    )]
    Timeout,
}

impl Refusal {
    /// Its status in HTTP.
    pub(crate) fn status(&self) -> StatusCode {
        self.codes().0
    }

    fn codes(&self) -> (StatusCode, Code) {
        match self {
            Self::Invalid(_) | Self::BeforeSigning | Self::NoDeadlines => {
                (StatusCode::BAD_REQUEST, Code::InvalidArgument)
            }
            Self::Misframed => (StatusCode::BAD_REQUEST, Code::Internal),
            Self::TooLarge | Self::TooLargeToSeal | Self::ProofTooLarge => {
                (StatusCode::PAYLOAD_TOO_LARGE, Code::InvalidArgument)
            }
            Self::Conflict => (StatusCode::UNPROCESSABLE_ENTITY, Code::AlreadyExists),
            Self::Unproven(_) => (StatusCode::UNPROCESSABLE_ENTITY, Code::FailedPrecondition),
            Self::UnknownKey | Self::UnknownPath | Self::NoReceipt(_) => {
                (StatusCode::NOT_FOUND, Code::NotFound)
            }
            Self::Misled(_) => (StatusCode::CONFLICT, Code::DataLoss),
            Self::Method => (StatusCode::METHOD_NOT_ALLOWED, Code::Unimplemented),
            Self::NoToken => (StatusCode::UNAUTHORIZED, Code::Unauthenticated),
            Self::Foreign | Self::NoRight(_) => (StatusCode::FORBIDDEN, Code::PermissionDenied),
            Self::Busy | Self::Overloaded | Self::Full => {
                (StatusCode::TOO_MANY_REQUESTS, Code::ResourceExhausted)
            }
            Self::OnlyReads => (StatusCode::FORBIDDEN, Code::FailedPrecondition),
            Self::Starting(_)
            | Self::TooSmall
            | Self::LacksViewKey(_)
            | Self::Device(_)
            | Self::LacksEarlier(_)
            | Self::LacksBatches(_)
            | Self::ShortRetention { .. }
            | Self::ClockAhead { .. }
            | Self::Behind(_)
            | Self::Importing
            | Self::Stray
            | Self::Skipped
            | Self::Yielding
            | Self::CutOff
            | Self::StruckOff
            | Self::Stuck(..)
            | Self::Denied(_)
            | Self::Unconfirmed(_)
            | Self::Unopened(_)
            | Self::NotReady(_)
            | Self::Halted(_)
            | Self::Unrecorded
            | Self::Rationed
            | Self::ReadFailed(_)
            | Self::Interrupted(_)
            | Self::Cluster(_) => (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable),
            Self::Timeout => (StatusCode::GATEWAY_TIMEOUT, Code::DeadlineExceeded),
        }
    }
}

impl From<tidelog_client::Error> for Refusal {
    fn from(error: tidelog_client::Error) -> Self {
        match error {
            tidelog_client::Error::BeforeSigning => Self::BeforeSigning,
            tidelog_client::Error::Misled(slot) => Self::Misled(slot),
            tidelog_client::Error::LacksViewKey { .. } | tidelog_client::Error::NoViewKeys(_) => {
                Self::Unopened(error.to_string())
            }
            tidelog_client::Error::Period(why) => Self::Invalid(format!("{why}; {}", why.remedy())),
            tidelog_client::Error::Unavailable { .. } => {
                Self::Cluster(format!("{error}; {STALE_FILE_ADVICE}"))
            }
            error => Self::Cluster(error.to_string()),
        }
    }
}

impl From<SealError> for Refusal {
    fn from(error: SealError) -> Self {
        match error {
            SealError::Size(_) => Self::TooLargeToSeal,
            SealError::Unowned(_) => Self::Invalid(format!("{error}; name the payee with `to`")),
            SealError::StruckOff(_) => Self::Invalid(error.to_string()),
            SealError::NoParty(_) | SealError::LacksKey { .. } => {
                Self::LacksViewKey(error.to_string())
            }
        }
    }
}

impl From<Denial> for Refusal {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Unknown => Self::NoToken,
            Denial::Foreign => Self::Foreign,
            Denial::Busy(_) => Self::Busy,
            Denial::Invalid(why) => Self::Invalid(why),
            Denial::Misframed => Self::Misframed,
            Denial::Unavailable(why) => Self::Interrupted(why),
        }
    }
}

impl From<Refusal> for tonic::Status {
    fn from(refusal: Refusal) -> Self {
        let mut status = Self::new(refusal.codes().1, refusal.to_string());
        if let Refusal::Misled(slot) = refusal {
            status.metadata_mut().insert("tidelog-slot", slot.0.into());
        }
        status
    }
}

/// An RFC 9457 problem document.
impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let mut members = serde_json::Map::new();
        if let Self::Misled(slot) = self {
            members.insert("slot".into(), slot.0.into());
        }
        problem_with(self.status(), &self.to_string(), members)
    }
}
