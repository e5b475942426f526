//! The form of a bearer token that names its node, on which clients and ports agree.

use tidelog_core::Digest;

const PREFIX: &str = "tidelog-for-";

/// The token with this `secret` for the node that has the public signing `key`.
pub fn token_for(key: Digest, secret: Digest) -> String {
    format!("{PREFIX}{key}.{secret}")
}

/// The key that `token` names, in hex, unless it was made in another way.
pub fn key_in_token(token: &str) -> Option<&str> {
    token.trim_start().strip_prefix(PREFIX)?.split('.').next()
}
