//! The form of a bearer token that names its node, on which clients and ports agree.

use tidelog_core::Digest;

const PREFIX: &str = "tidelog-for-";

/// The token with this `secret` for the node that has the public signing `key`.
pub fn token_for(key: Digest, secret: Digest) -> String {
    format!("{PREFIX}{key}.{secret}")
}

/// The key that `token` names, in hex, unless it was made in another way.
///
/// A token names its key whatever stands before it in its file, such as a quote or `Bearer`. It
/// would otherwise pass for one that names no node, and be shown to any.
pub fn key_in_token(token: &str) -> Option<&str> {
    token.split_once(PREFIX)?.1.split('.').next()
}
