//! How the OpenAPI document describes errors.

use utoipa::IntoResponses;

use crate::port::rejection::Problem;

/// Stands for every error in the OpenAPI document.
#[derive(IntoResponses)]
#[response(
    status = "default",
    content_type = "application/problem+json",
    description = "400 or 413: a bad request. 401 or 403: no access. 404: no such position. \
        421: this validator serves no reads. \
        429 or 503: nothing was done, try again after `Retry-After`. 504: the outcome is unknown."
)]
#[expect(dead_code, reason = "only its description is used")]
pub struct Failure(Problem);
