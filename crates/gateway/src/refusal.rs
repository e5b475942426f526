//! Every way in which the gateway says no to an application, and how HTTP and gRPC each spell it.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tidelog_core::{MAX_TRANSACTION_BYTES, Slot};
use tidelog_listener::{Denial, problem};
use tonic::Code;

/// Why a request gets no answer. Each message says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Refusal {
    #[error("{0}")]
    Invalid(String),
    #[error("a message is flagged as compressed, and its call names no `grpc-encoding`")]
    Misframed,
    #[error("a payment may have {MAX_TRANSACTION_BYTES} bytes, with its key, topics and 31 more")]
    TooLarge,
    #[error("this key belongs to a payment with other data or topics; give each its own key")]
    Conflict,
    #[error("this payment has expired, and will never count; to try again, use a new key")]
    Expired,
    #[error("this gateway knows no payment with that key")]
    UnknownKey,
    #[error("there is no such path; docs/gateway.md lists them")]
    UnknownPath,
    #[error("this path does not take that method")]
    Method,
    #[error("this gateway needs the header `Authorization: Bearer TOKEN`, with its token")]
    NoToken,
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
        "the outbox is full of keys that are too young to forget; try again later, or restart the \
         gateway with a higher --disk-mb or a lower --keep-hours"
    )]
    Full,
    #[error(
        "the outbox has been moved or copied, and answers only its known keys until the log shows that \
         it is neither an old one nor a second one; try again later with the same key"
    )]
    Moved,
    #[error(
        "the outbox is an old one, or a copy of it is in use: slot {0} holds a payment in its name that \
         it does not know. It takes no key any more, and some may have been paid twice; call the \
         operator, who should see \"An old or copied outbox\" in docs/gateway.md"
    )]
    Outdated(Slot),
    #[error(
        "the outbox is from an earlier release, and answers only its known keys until the log shows that \
         it is no backup; try again later with the same key. Unless the operator has started it once with \
         --upgrade, that takes 32,768 slots: see \"An outbox of an earlier release\" in docs/gateway.md"
    )]
    Converted,
    #[error(
        "the outbox is from an earlier release, and in slot {0} or later the log holds a payment in its \
         name that it does not know. It may be a backup, so it answers only its known keys; call the \
         operator, who should see \"An outbox of an earlier release\" in docs/gateway.md"
    )]
    Suspect(Slot),
    #[error(
        "the outbox has not yet read the log since its last run, to learn that it is no backup, and its new \
         keys stay pending until then. It has got to slot {0}. If that number rises, wait. If not, see that \
         a validator downloads the log and can read its archive: \"A start after a long stop\" in \
         docs/gateway.md"
    )]
    Held(Slot),
    #[error("this gateway cannot pay: {0}")]
    NotReady(Box<Self>),
    #[error("the outbox is halted; try again later with the same key. The reason: {0}")]
    Halted(String),
    #[error(
        "no validator serves this gateway a read, so it could not finish a payment that it must send \
         twice, and takes no new one; give it access to a validator that downloads the log"
    )]
    CannotRead,
    #[error("this key is taken, but its record cannot be read: {0}")]
    Unreadable(String),
    #[error("the disk has failed a read; try again later with the same key. The reason: {0}")]
    ReadFailed(String),
    #[error(
        "the read begins before the cut-over to signed payments; add `unsigned=true` to get the \
         unsigned payments there too, which name no payer"
    )]
    BeforeCutOver,
    #[error("the cluster gives no verified answer; try again later. The reason: {0}")]
    Cluster(String),
    #[error(
        "the payment is still pending, so its outcome is unknown; a retry with the same key is safe"
    )]
    Timeout,
}

impl Refusal {
    /// Whether it stops only some keys, so that a payment beside them may still be answered.
    pub(crate) fn spares_other_keys(&self) -> bool {
        matches!(
            self,
            Self::Full
                | Self::Moved
                | Self::Converted
                | Self::Suspect(_)
                | Self::Outdated(_)
                | Self::CannotRead
                | Self::Unreadable(_)
                | Self::ReadFailed(_)
        )
    }

    fn codes(&self) -> (StatusCode, Code) {
        match self {
            Self::Invalid(_) | Self::BeforeCutOver => {
                (StatusCode::BAD_REQUEST, Code::InvalidArgument)
            }
            Self::Misframed => (StatusCode::BAD_REQUEST, Code::Internal),
            Self::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, Code::InvalidArgument),
            Self::Conflict => (StatusCode::UNPROCESSABLE_ENTITY, Code::AlreadyExists),
            Self::Expired => (StatusCode::GONE, Code::Aborted),
            Self::UnknownKey | Self::UnknownPath => (StatusCode::NOT_FOUND, Code::NotFound),
            Self::Method => (StatusCode::METHOD_NOT_ALLOWED, Code::Unimplemented),
            Self::NoToken => (StatusCode::UNAUTHORIZED, Code::Unauthenticated),
            Self::Foreign => (StatusCode::FORBIDDEN, Code::PermissionDenied),
            Self::Busy | Self::Full => (StatusCode::TOO_MANY_REQUESTS, Code::ResourceExhausted),
            Self::Unreadable(_) => (StatusCode::INTERNAL_SERVER_ERROR, Code::DataLoss),
            Self::Moved
            | Self::Converted
            | Self::Suspect(_)
            | Self::Outdated(_)
            | Self::Held(_)
            | Self::NotReady(_)
            | Self::Halted(_)
            | Self::ReadFailed(_)
            | Self::CannotRead
            | Self::Interrupted(_)
            | Self::Cluster(_) => (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable),
            Self::Timeout => (StatusCode::GATEWAY_TIMEOUT, Code::DeadlineExceeded),
        }
    }
}

impl From<tidelog_client::Error> for Refusal {
    fn from(error: tidelog_client::Error) -> Self {
        match error {
            tidelog_client::Error::BeforeCutOver => Self::BeforeCutOver,
            error => Self::Cluster(error.to_string()),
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
        Self::new(refusal.codes().1, refusal.to_string())
    }
}

/// An RFC 9457 problem document.
impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        problem(self.codes().0, &self.to_string())
    }
}
