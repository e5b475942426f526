//! Every way in which the port says no, and how gRPC and HTTP each spell it.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tidelog_api::RETRY_ADVICE;
use tidelog_core::{Envelope, MAX_TRANSACTION_BYTES, Payment, Slot};
use tidelog_listener::{Denial, problem};
use tonic::Code;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Rejection {
    #[error("{0}")]
    Invalid(String),
    #[error("a message is flagged as compressed, and its call names no `grpc-encoding`")]
    Misframed,
    #[error("a transaction may have at most {MAX_TRANSACTION_BYTES} bytes")]
    TooLarge,
    #[error(
        "this port needs a client certificate or `Authorization: Bearer TOKEN` that it knows. Unless \
         it is a founding validator's, `tidelog token` must have made the token for this node. \
         A key of the charter may need an entry with `charter_keys`"
    )]
    Unknown,
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    NotFound(String),
    #[error("this path does not take that method")]
    Method,
    #[error("this validator only votes, and does not download the log; read at {0}")]
    VoteOnly(String),
    #[error("this mirror's log begins at slot {0}; read earlier slots at another mirror")]
    BeforeFirstSlot(Slot),
    #[error("this is a mirror, which only serves reads; submit at a validator")]
    Mirror,
    /// Nothing was done, and the same request may well succeed in a moment.
    #[error("{0}; try again shortly, or at another validator")]
    Busy(String),
    #[error("{0}; try again later, or at another validator")]
    Unavailable(String),
    #[error("no receipt came in time, so the outcome is unknown; {RETRY_ADVICE}")]
    Timeout,
}

impl Rejection {
    /// There is no validator behind the port just now.
    pub fn away() -> Self {
        Self::Unavailable("this validator is starting, or reopening its disk".into())
    }

    /// Whether `transaction` has a size that the log takes.
    pub fn check_size(transaction: &[u8]) -> Result<(), Self> {
        match transaction.len() {
            0 => Err(Self::Invalid("a transaction must have at least one byte".into())),
            1..=MAX_TRANSACTION_BYTES => Ok(()),
            _ => Err(Self::TooLarge),
        }
    }

    /// Whether `transaction` may be submitted as plain bytes: nobody should take its receipt for a
    /// payment's (rule X17).
    pub fn check_plain(transaction: &Bytes) -> Result<(), Self> {
        let what = match transaction.clone() {
            it if Envelope::is_one(&it) => "an envelope pays only in a signed batch",
            it if Payment::parse(it.clone()).is_some() => {
                "unsigned payments no longer count in this log"
            }
            _ => return Ok(()),
        };
        Err(Self::Invalid(format!(
            "{what}, so it was not submitted; pay through a gateway that has your payer's key \
             (`tidelog gateway --payer-key FILE`)"
        )))
    }

    fn codes(&self) -> (StatusCode, Code) {
        match self {
            Self::Invalid(_) => (StatusCode::BAD_REQUEST, Code::InvalidArgument),
            Self::Misframed => (StatusCode::BAD_REQUEST, Code::Internal),
            Self::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, Code::InvalidArgument),
            Self::Unknown => (StatusCode::UNAUTHORIZED, Code::Unauthenticated),
            Self::Forbidden(_) => (StatusCode::FORBIDDEN, Code::PermissionDenied),
            Self::NotFound(_) => (StatusCode::NOT_FOUND, Code::NotFound),
            Self::Method => (StatusCode::METHOD_NOT_ALLOWED, Code::Unimplemented),
            Self::VoteOnly(_) | Self::BeforeFirstSlot(_) | Self::Mirror => {
                (StatusCode::MISDIRECTED_REQUEST, Code::FailedPrecondition)
            }
            Self::Busy(_) => (StatusCode::TOO_MANY_REQUESTS, Code::ResourceExhausted),
            Self::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable),
            Self::Timeout => (StatusCode::GATEWAY_TIMEOUT, Code::DeadlineExceeded),
        }
    }
}

impl From<Denial> for Rejection {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Unknown => Self::Unknown,
            Denial::Foreign => Self::Forbidden(
                "without a token, this port serves no web page of another origin, and must be \
                 addressed as localhost or by its IP address"
                    .into(),
            ),
            Denial::Busy(why) => Self::Busy(why),
            Denial::Invalid(why) => Self::Invalid(why),
            Denial::Misframed => Self::Misframed,
            Denial::Unavailable(why) => Self::Unavailable(why),
        }
    }
}

impl From<tidelog_api::Malformed> for Rejection {
    fn from(error: tidelog_api::Malformed) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<crate::reading::Stopped> for Rejection {
    fn from(error: crate::reading::Stopped) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<Rejection> for tonic::Status {
    fn from(rejection: Rejection) -> Self {
        Self::new(rejection.codes().1, rejection.to_string())
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        problem(self.codes().0, &self.to_string())
    }
}
