//! The keys and rules of a committee, before they are checked.

use bytes::Bytes;
use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::codec::{blob, fixed};
use crate::signature::parse_key;
use crate::{PartiesError, Rules, ValidatorId};

/// One validator's public keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Ed25519: for acks, headers and TLS.
    #[serde(with = "fixed")]
    pub signing_key: [u8; 32],
    /// BLS12-381, in G2: for votes.
    #[serde(with = "fixed")]
    pub voting_key: [u8; 96],
    /// The voting key's signature on itself. Without it, a member could choose a key that
    /// cancels the others' out of an aggregate.
    #[serde(with = "fixed")]
    pub possession: [u8; 48],
}

impl Member {
    pub(crate) fn parse_signing_key(&self) -> Option<VerifyingKey> {
        parse_key(&self.signing_key)
    }
}

/// What a committee is made from, not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The founders' is 0. Every signature covers it.
    pub epoch: u64,
    /// The cluster's settings.
    pub rules: Rules,
    /// The validators, in order.
    pub members: Vec<Member>,
    /// The public polynomial of the coin's key.
    #[serde(with = "blob")]
    pub coin_key: Bytes,
}

/// Why a membership makes no committee.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitteeError {
    /// Too few or too many members.
    #[error("a cluster has 4 to 1,000 validators, not {0}")]
    Size(usize),
    /// A setting is out of range.
    #[error("`{key}` must be {expected}")]
    Rule {
        /// The setting.
        key: &'static str,
        /// What it may be.
        expected: &'static str,
    },
    /// A rate of one lane is out of range.
    #[error("`quota.{key}` of validator {lane} must be {expected}")]
    LaneRate {
        /// Whose.
        lane: ValidatorId,
        /// The rate.
        key: &'static str,
        /// What it may be.
        expected: &'static str,
    },
    /// A member's keys are malformed or unproven.
    #[error("validator {0} has a malformed key or a false proof of possession")]
    UnsoundKey(ValidatorId),
    /// Two members share a key.
    #[error("validator {0} has the key of an earlier validator")]
    RepeatedKey(ValidatorId),
    /// The coin's key is malformed or shared among another number of validators.
    #[error("`coin_key` is not a key shared among these validators")]
    CoinKey,
    /// A party's key is refused, or a payer is no party.
    #[error(transparent)]
    Parties(#[from] PartiesError),
}
