//! The alphabet of idempotency keys.
//!
//! A key travels in HTTP headers, URLs, gRPC strings and command lines. If one of those changed it on
//! the way, a retry would be taken for a new payment. So a key is text that all of them carry unchanged,
//! as UTF-8. HTTP trims a header's spaces, and cannot carry most control characters.

/// The longest idempotency key, in bytes of UTF-8.
pub const MAX_KEY_BYTES: usize = 255;

/// Some text is outside the alphabet of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "an idempotency key must have 1 to {MAX_KEY_BYTES} bytes, no ASCII control character, and no \
     space at either end; HTTP trims such spaces, so the trimmed key may have been paid"
)]
pub struct KeyError;

/// Checks that a new payment may have `key`. Earlier versions took other keys too, and whoever still
/// knows one of those must answer it: a refusal would invite a second payment under a mended key.
pub fn check_key(key: &str) -> Result<(), KeyError> {
    let is_key = (1..=MAX_KEY_BYTES).contains(&key.len())
        && !key.contains(|it: char| it.is_ascii_control())
        && key.trim_matches(' ') == key;
    is_key.then_some(()).ok_or(KeyError)
}
