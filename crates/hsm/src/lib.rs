//! A payer's Ed25519 key in a hardware security module, by PKCS#11.
//!
//! A [`KeyUri`] names the key, a [`Token`] signs with it and blocks, and a [`Device`] runs a token
//! on a thread of its own for a daemon. No signature leaves this crate unverified, and no error or
//! log line holds the PIN.

mod device;
mod token;
mod uri;

pub use device::{Device, DeviceKey};
pub use token::{Token, TokenError};
pub use uri::{KeyUri, UriError};
