//! The admission token, by which a listener tells a validator from a stranger at its first packet.
//!
//! TLS proves the dialer's key only after a round trip, and in that time strangers can open any
//! number of connections. So the dialer puts a token in the server name of its ClientHello (rule M6):
//! its id, the channel and the time, with a MAC under a key that only the two validators share.
//! The MAC also covers the listener's id. X25519 takes a public key and its negative for one, so
//! a member could otherwise enrol with a twin of another's key, and pass on the tokens that it gets.
//!
//! A token decides only who is served first. TLS still does all the authentication.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use ed25519_dalek::{SigningKey, VerifyingKey};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tidelog_core::NodeId;

use crate::Channel;

/// The MAC is cut to this, since a label of a server name holds at most 63 characters.
const TAG_BYTES: usize = 16;
const SUFFIX: &str = ".tidelog";

/// What a dialer says about itself.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Token {
    pub dialer: NodeId,
    pub channel: Channel,
    /// The dialer's clock in microseconds. It is compared only with that dialer's earlier tokens.
    pub time: u64,
}

/// This validator's end of the key that it shares with each of the others.
pub(crate) struct TokenKeys {
    me: NodeId,
    by_peer: BTreeMap<NodeId, Hmac<Sha256>>,
}

impl TokenKeys {
    /// Derives the keys by X25519 from the nodes' Ed25519 keys.
    pub fn new(
        me: NodeId,
        key: &SigningKey,
        members: impl Iterator<Item = (NodeId, VerifyingKey)>,
    ) -> Self {
        let shared = |member: VerifyingKey| {
            let secret = member.to_montgomery().mul_clamped(key.to_scalar_bytes());
            let mac = Hmac::new_from_slice(secret.as_bytes()).expect("HMAC takes any key");
            Mac::chain_update(mac, b"tidelog/admission/")
        };
        Self { me, by_peer: members.map(|(id, key)| (id, shared(key))).collect() }
    }

    /// The server name with which to open `channel` to `peer`, a member, now.
    pub fn issue(&self, peer: NodeId, channel: Channel) -> String {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
        let claim = [&self.me.0.to_be_bytes()[..], &[channel as u8], &(time as u64).to_be_bytes()];
        let claim = claim.concat();
        let mac = self.by_peer[&peer].clone().chain_update(peer.0.to_be_bytes());
        let tag = mac.chain_update(&claim).finalize().into_bytes();
        format!("{}.{}{SUFFIX}", hex::encode(claim), hex::encode(&tag[..TAG_BYTES]))
    }

    /// The token in `server_name`, if a member issued it for this validator.
    pub fn verify(&self, server_name: &str) -> Option<Token> {
        let (claim, tag) = server_name.strip_suffix(SUFFIX)?.split_once('.')?;
        let claim: [u8; 11] = hex::FromHex::from_hex(claim).ok()?;
        let tag: [u8; TAG_BYTES] = hex::FromHex::from_hex(tag).ok()?;
        let [high, low, channel, time @ ..] = claim;
        let dialer = NodeId(u16::from_be_bytes([high, low]));
        let mac = self.by_peer.get(&dialer)?.clone().chain_update(self.me.0.to_be_bytes());
        mac.chain_update(claim).verify_truncated_left(&tag).ok()?;
        let channel = *Channel::ALL.get(usize::from(channel))?;
        Some(Token { dialer, channel, time: u64::from_be_bytes(time) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(me: u8) -> TokenKeys {
        let key = |number| SigningKey::from_bytes(&[number; 32]);
        TokenKeys::new(
            NodeId(me.into()),
            &key(me),
            (0..3).map(|id| (NodeId(id.into()), key(id).verifying_key())),
        )
    }

    #[test]
    fn a_token_is_good_only_unchanged_and_at_the_validator_that_it_was_issued_for() {
        let name = keys(0).issue(NodeId(1), Channel::Bulk);
        let token = keys(1).verify(&name).unwrap();
        assert_eq!((token.dialer, token.channel), (NodeId(0), Channel::Bulk));
        assert_eq!(keys(2).verify(&name), None);
        for (place, old) in name.char_indices() {
            let mut forged = name.clone();
            forged.replace_range(place..=place, if old == '1' { "2" } else { "1" });
            assert_eq!(keys(1).verify(&forged), None, "{forged}");
        }
    }
}
