//! How a call can end without a result.

use std::time::Duration;

use pyo3::exceptions::{PyException, PyRuntimeError, PyTimeoutError, PyValueError};
use pyo3::prelude::*;
use tidelog_client::{Error, STALE_FILE_ADVICE};

pyo3::create_exception!(
    tidelog._native,
    Failure,
    PyException,
    "The name of one of the package's exceptions, followed by its arguments."
);

const BEFORE_SIGNING: &str = "the read begins before the first signed payment; add \
    `unsigned=True` to get the unsigned payments there too, which name no payer";

/// The exception that the package's README gives for `error`. Making it needs no GIL.
pub fn exception(error: Error) -> PyErr {
    let text = error.to_string();
    match (refusal_status(&error), error) {
        (Some(status), _) => Failure::new_err(("Refused", status, text)),
        (_, Error::BeforeSigning) => Failure::new_err(("Refused", 400, BEFORE_SIGNING)),
        (_, Error::Period(why)) => {
            Failure::new_err(("Refused", 400, format!("{why}; {}", why.remedy())))
        }
        (_, Error::FalseAnswer { .. }) => Failure::new_err(("Unproven", text)),
        (_, Error::Misled(slot)) => Failure::new_err(("Misled", slot.0, text)),
        (_, Error::UnknownPayer(_)) => Failure::new_err(("UnknownPayer", text)),
        (_, Error::LacksViewKey { .. } | Error::NoViewKeys(_)) => {
            Failure::new_err(("LacksViewKey", format!("{text}; name the files as `view_keys`")))
        }
        (_, Error::Setup(_) | Error::Size(_)) => PyValueError::new_err(text),
        (_, Error::Stopped) => PyRuntimeError::new_err(text),
        _ => PyTimeoutError::new_err(text),
    }
}

/// The status that the HTTP port has for `error`, if that is a refusal.
fn refusal_status(error: &Error) -> Option<u16> {
    match error {
        Error::Envelope | Error::Refused { .. } => Some(400),
        Error::Denied { known: false, .. } => Some(401),
        Error::Denied { known: true, .. } => Some(403),
        Error::NotFound { .. } => Some(404),
        Error::VoteOnly { .. } => Some(421),
        _ => None,
    }
}

/// A read has got nowhere for `waited`.
pub fn unanswered(waited: Duration, trouble: Option<Error>) -> PyErr {
    timeout(format!("no answer in {waited:?}"), trouble)
}

/// A stream has no receipt for transaction `number`, which may be saved all the same.
pub fn in_doubt(number: u64, waited: Duration, trouble: Option<Error>) -> PyErr {
    let what = format!("transaction {number} has no receipt after {waited:?}");
    timeout(format!("{what}, so the outcome is unknown from there on"), trouble)
}

fn timeout(what: String, trouble: Option<Error>) -> PyErr {
    let trouble = match (trouble.as_ref().and_then(refusal_status), trouble) {
        (Some(status), Some(error)) => format!("the refusal {status} {error}"),
        (None, Some(error @ Error::Unavailable { .. })) => format!("{error}; {STALE_FILE_ADVICE}"),
        (None, Some(error)) => error.to_string(),
        (_, None) => "none: it is just slow, and a thin link may need a longer `timeout`".into(),
    };
    PyTimeoutError::new_err(format!("{what}; the last trouble was {trouble}"))
}
