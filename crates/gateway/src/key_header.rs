//! Which key the header `Idempotency-Key` names.
//!
//! The IETF's draft makes the header a structured field (RFC 9651) that holds a string: `"order-7"`. Most
//! applications send the bare text, `order-7`. Both name one key. A header that begins as a string does
//! must be one, since `"é"` taken as it stands would be a second payment beside `é`. A key that itself
//! begins so travels inside a string, or inside a display string if it is not ASCII.

use axum::http::HeaderMap;
use sfv::{BareItem, Item, Parser};

use crate::Refusal;

/// The key of the payment that has these `headers`. Earlier releases took the text as it stood, so one that
/// `is_earlier_key` still names that payment.
pub fn idempotency_key(
    headers: &HeaderMap,
    is_earlier_key: impl Fn(&str) -> bool,
) -> Result<String, Refusal> {
    let mut values = headers.get_all("idempotency-key").iter();
    let only = values.next().filter(|_| values.next().is_none());
    let text = only.and_then(|value| str::from_utf8(value.as_bytes()).ok());
    let problem = "a payment needs one header `Idempotency-Key`, with text that names it";
    let text = text.ok_or_else(|| Refusal::Invalid(problem.into()))?;
    if is_earlier_key(text) { Ok(text.into()) } else { key_in_header(text) }
}

/// The key that a header with this `text` names.
pub fn key_in_header(text: &str) -> Result<String, Refusal> {
    if !is_quoted(text) {
        return Ok(text.into());
    }
    // The standard has a field ignore the parameters that it does not define.
    match Parser::new(text).parse::<Item>().map(|item| item.bare_item) {
        Ok(BareItem::String(key)) => Ok(key.into()),
        Ok(BareItem::DisplayString(key)) => Ok(key),
        _ => Err(Refusal::Invalid(
            "a quoted `Idempotency-Key` must be one string of RFC 9651: ASCII, with a backslash \
             before each quote and backslash in it; or send the key without quotes"
                .into(),
        )),
    }
}

fn is_quoted(text: &str) -> bool {
    text.starts_with('"') || text.starts_with("%\"")
}
