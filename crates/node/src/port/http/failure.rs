//! How the OpenAPI document describes errors.

use utoipa::{IntoResponses, ToSchema};

/// An RFC 9457 problem document.
#[derive(ToSchema)]
#[expect(dead_code, reason = "only its description is used")]
pub struct Problem {
    /// Always `about:blank`: the status code says what kind of problem it is.
    r#type: String,
    /// The name of the status code.
    title: String,
    /// The status code.
    status: u16,
    /// What was wrong, and what to do.
    detail: String,
}

/// Stands for every error in the OpenAPI document.
#[derive(IntoResponses)]
#[response(
    status = "default",
    content_type = "application/problem+json",
    description = "400 or 413: a bad request. 401 or 403: no access. 404: no such position. \
        415 or 501: the body is compressed or otherwise encoded. 421: this validator serves no reads. \
        429 or 503: nothing was done, try again after `Retry-After`. 504: the outcome is unknown."
)]
#[expect(dead_code, reason = "only its description is used")]
pub struct Failure(Problem);
