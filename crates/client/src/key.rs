//! The name that an application gives a payment, so that a retry is known for one.
//!
//! A key travels in HTTP headers, URLs, gRPC strings and command lines. If one of those changed it on
//! the way, a payment would be made under one key and reported as unknown under the other, which
//! invites a second payment. So keys are limited to what all of them carry unchanged:
//!
//! | refused | because |
//! | --- | --- |
//! | all but printable ASCII | HTTP libraries disagree on how to encode it in a header |
//! | a space at either end | HTTP trims a header |
//! | `.` and `..` | a URL's path loses them, even if they are percent-encoded |

use std::fmt;
use std::str::FromStr;

/// An idempotency key. Only [`str::parse`] makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key(Box<str>);

/// Some text is not a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "an idempotency key must be 1 to {} printable ASCII characters, with no space at either end, \
     and not `.` or `..`",
    Key::MAX_BYTES
)]
pub struct KeyError;

impl Key {
    /// The longest key.
    pub const MAX_BYTES: usize = 255;

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Key {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let is_key = (1..=Self::MAX_BYTES).contains(&text.len())
            && text.bytes().all(|byte| matches!(byte, b' '..=b'~'))
            && text.trim() == text
            && !matches!(text, "." | "..");
        is_key.then(|| Self(text.into())).ok_or(KeyError)
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
