//! How both ports spell an error in HTTP.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Map, Value, json};

/// An RFC 9457 problem document, with the header that its `status` calls for. `detail` says what to do.
pub fn problem(status: StatusCode, detail: &str) -> Response {
    problem_with(status, detail, Map::new())
}

/// The same with further `members`.
pub fn problem_with(status: StatusCode, detail: &str, members: Map<String, Value>) -> Response {
    let mut document = json!({
        "type": "about:blank",
        "title": status.canonical_reason(),
        "status": status.as_u16(),
        "detail": detail,
    });
    members.into_iter().for_each(|(name, value)| document[name] = value);
    let advice = match status.as_u16() {
        401 => Some([(header::WWW_AUTHENTICATE, "Bearer")]),
        429 | 503 | 504 => Some([(header::RETRY_AFTER, "1")]),
        _ => None,
    };
    let content_type = [(header::CONTENT_TYPE, "application/problem+json")];
    (status, content_type, advice, document.to_string()).into_response()
}
