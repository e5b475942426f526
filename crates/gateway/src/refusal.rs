//! Every way in which the gateway says no to an application, and how HTTP and gRPC each spell it.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tidelog_core::MAX_TRANSACTION_BYTES;
use tidelog_listener::Denial;
use tonic::Code;
use utoipa::{IntoResponses, ToSchema};

/// Why a request gets no answer. Each message says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Refusal {
    #[error("{0}")]
    Invalid(String),
    #[error(
        "this payment's data may have at most {most} bytes: the log takes {MAX_TRANSACTION_BYTES} at a \
         time, and its key, its topics and their envelope need {envelope} of those. Send less, or \
         store the data elsewhere and pay with its hash",
        most = MAX_TRANSACTION_BYTES - envelope
    )]
    TooLarge { envelope: usize },
    #[error("this key belongs to a payment with other data or topics; give each its own key")]
    Conflict,
    #[error("this payment has expired, and will never count; to try again, use a new key")]
    Expired,
    #[error("this gateway knows no payment with that key")]
    UnknownKey,
    #[error(
        "there is no receipt for this position; if it was read a moment ago, try again. The reason: {0}"
    )]
    UnknownPosition(String),
    #[error("there is no such path; /openapi.json lists them")]
    UnknownPath,
    #[error("this path does not take that method")]
    Method,
    #[error(
        "this gateway needs a client certificate or `Authorization: Bearer TOKEN` that it knows"
    )]
    NoToken,
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}; try again shortly")]
    AtItsLimit(String),
    #[error("{0}; nothing was done, so try again")]
    Interrupted(String),
    #[error(
        "the audit log cannot be written, so nothing was done; try again later. The reason: {0}"
    )]
    Unaudited(String),
    #[error("a gateway without a token must be addressed as localhost, or by its IP address")]
    ForeignHost,
    #[error("the gateway has as much in progress as it can hold; try again shortly")]
    Busy,
    #[error(
        "the outbox is full of keys that are too young to forget; try again later, or restart the \
         gateway with a higher --disk-mb or a lower --keep-hours"
    )]
    Full,
    #[error("the outbox is halted; try again later with the same key. The reason: {0}")]
    Halted(String),
    #[error("this gateway takes no new payments: {0}")]
    Unready(String),
    #[error("this key is taken, but its record cannot be read: {0}")]
    Unreadable(String),
    #[error("the cluster gives no verified answer; try again later. The reason: {0}")]
    Cluster(String),
    #[error(
        "the payment is still pending, so its outcome is unknown; a retry with the same key is safe"
    )]
    Timeout,
}

impl Refusal {
    /// What to tell somebody whose request an outbox in this `condition` has dropped.
    pub fn halted<T>(condition: Result<T, String>) -> Self {
        Self::Halted(condition.err().unwrap_or_else(|| "its store has just failed".into()))
    }

    fn codes(&self) -> (StatusCode, Code) {
        match self {
            Self::Invalid(_) => (StatusCode::BAD_REQUEST, Code::InvalidArgument),
            Self::TooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, Code::InvalidArgument),
            Self::Conflict => (StatusCode::UNPROCESSABLE_ENTITY, Code::AlreadyExists),
            Self::Expired => (StatusCode::GONE, Code::Aborted),
            Self::UnknownKey | Self::UnknownPosition(_) | Self::UnknownPath => {
                (StatusCode::NOT_FOUND, Code::NotFound)
            }
            Self::Method => (StatusCode::METHOD_NOT_ALLOWED, Code::Unimplemented),
            Self::NoToken => (StatusCode::UNAUTHORIZED, Code::Unauthenticated),
            Self::Forbidden(_) | Self::ForeignHost => {
                (StatusCode::FORBIDDEN, Code::PermissionDenied)
            }
            Self::Busy | Self::AtItsLimit(_) | Self::Full => {
                (StatusCode::TOO_MANY_REQUESTS, Code::ResourceExhausted)
            }
            Self::Unreadable(_) => (StatusCode::INTERNAL_SERVER_ERROR, Code::DataLoss),
            Self::Halted(_)
            | Self::Unready(_)
            | Self::Interrupted(_)
            | Self::Unaudited(_)
            | Self::Cluster(_) => (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable),
            Self::Timeout => (StatusCode::GATEWAY_TIMEOUT, Code::DeadlineExceeded),
        }
    }
}

impl From<Denial> for Refusal {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Unknown => Self::NoToken,
            Denial::Busy(why) => Self::AtItsLimit(why),
            Denial::Invalid(why) => Self::Invalid(why),
            Denial::Unavailable(why) => Self::Interrupted(why),
        }
    }
}

impl From<tidelog_client::KeyError> for Refusal {
    fn from(error: tidelog_client::KeyError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<tidelog_client::Error> for Refusal {
    fn from(error: tidelog_client::Error) -> Self {
        Self::Cluster(error.to_string())
    }
}

impl From<Refusal> for tonic::Status {
    fn from(refusal: Refusal) -> Self {
        Self::new(refusal.codes().1, refusal.to_string())
    }
}

/// An RFC 9457 problem document.
#[derive(Serialize, ToSchema)]
pub(crate) struct Problem {
    /// Always `about:blank`: the status code says what kind of problem it is.
    r#type: &'static str,
    /// The name of the status code.
    title: &'static str,
    /// The status code.
    status: u16,
    /// What was wrong, and what to do.
    detail: String,
}

/// Stands for every error in the OpenAPI description.
#[derive(IntoResponses)]
#[response(
    status = "default",
    content_type = "application/problem+json",
    description = "400 or 413: a bad request. 401 or 403: no access. 404: no such key or position. \
        410: the payment has expired, and never counts. 422: the key belongs to another payment. \
        429, 503 or 504: try again after `Retry-After`, with the same key. 500: call the operator, and \
        do not pay again."
)]
#[expect(dead_code, reason = "only its description is used")]
pub(crate) struct Failure(Problem);

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = self.codes().0;
        let problem = Problem {
            r#type: "about:blank",
            title: status.canonical_reason().unwrap_or_default(),
            status: status.as_u16(),
            detail: self.to_string(),
        };
        let advice = match status.as_u16() {
            401 => Some([(header::WWW_AUTHENTICATE, "Bearer")]),
            429 | 503 | 504 => Some([(header::RETRY_AFTER, "1")]),
            _ => None,
        };
        let content_type = [(header::CONTENT_TYPE, "application/problem+json")];
        (status, content_type, advice, Json(problem)).into_response()
    }
}
