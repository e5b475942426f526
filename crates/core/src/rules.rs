//! The numbers that all validators of a cluster share.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Extension, Hasher, KeyRetention, LaneRates, Parties, Payers, Quota, ValidatorId, View,
    codec,
};

/// What follows from the number of validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Thresholds {
    /// All validators.
    pub n: usize,
    /// The most that may lie: ⌊(n − 1) / 3⌋.
    pub f: usize,
    /// A quorum: n − f.
    pub q: usize,
    /// The chunks that rebuild a batch, and the honest members of any quorum: n − 2f.
    pub k: usize,
}

impl Thresholds {
    /// The committee sizes that Tidelog supports.
    pub const SIZES: std::ops::RangeInclusive<usize> = 4..=1000;

    /// The thresholds of `n` validators.
    pub fn of(n: usize) -> Self {
        let f = n.saturating_sub(1) / 3;
        Self { n, f, q: n - f, k: n - 2 * f }
    }

    /// Every validator, in order.
    pub fn validators(self) -> impl DoubleEndedIterator<Item = ValidatorId> + Clone {
        (0..self.n as u16).map(ValidatorId)
    }

    /// Which chunk of a batch with this code `seat` keeps, which may have been added since (rule H12).
    pub fn chunk_of(self, seat: ValidatorId) -> ValidatorId {
        ValidatorId(seat.0 % self.n as u16)
    }

    /// The most seats that the next charter can have, since these must be a quorum of it (rule H1).
    pub fn most_seats_next(self) -> usize {
        (3 * self.n - 1) / 2
    }

    /// Whether `id` is a member.
    pub fn contains(self, id: ValidatorId) -> bool {
        id.index() < self.n
    }
}

/// The version of all that is hashed, signed or voted on (rule J3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Protocol(pub u16);

impl Protocol {
    /// Unsigned payments count until the first signed batch does (rule X17). A file that names no
    /// version has this one.
    pub const UNSIGNED: Self = Self(1);
    /// Only signed batches pay.
    pub const SIGNED: Self = Self(2);
    /// Blocks have a time (rule X16).
    pub const TIMED: Self = Self(3);
    /// A charter can expel a validator (rule H14), and strike off a key that has the last number (rule H1).
    pub const EXPELLING: Self = Self(4);
    /// Batches and cuts have timestamps, and payments can have deadlines (rules T1 to T7).
    pub const TIMESTAMPED: Self = Self(5);
    /// The one version under which this release orders.
    pub const CURRENT: Self = Self::TIMESTAMPED;
    /// The versions whose proofs and stored data this release reads.
    pub const KNOWN: std::ops::RangeInclusive<Self> = Self::UNSIGNED..=Self::CURRENT;

    /// Whether no unsigned payment is valid under it.
    pub fn is_signed_only(&self) -> bool {
        *self >= Self::SIGNED
    }

    /// Whether its blocks have a time, in minutes or in milliseconds.
    pub fn has_time(&self) -> bool {
        *self >= Self::TIMED
    }

    /// Whether its blocks have a time in milliseconds.
    pub fn has_timestamps(&self) -> bool {
        *self >= Self::TIMESTAMPED
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for Protocol {
    fn default() -> Self {
        Self::UNSIGNED
    }
}

/// The settings in the cluster file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    /// The protocol's version. Part of the cluster's identity.
    #[serde(default, skip_serializing_if = "Protocol::is_default")]
    pub protocol: Protocol,
    /// W: how many agreement instances may be open at once. Part of the cluster's identity,
    /// because safety after a lost disk rests on everybody using the same one.
    pub window: u8,
    /// How many views of each instance have one known proposer and no coin, before the asynchronous
    /// ones: up to 3, or 0 to switch the shortcut off. Part of the identity too.
    pub leader_views: u8,
    /// What a lane may ask of the others, as far as it has no rates of its own. Quotas can change
    /// without changing the identity.
    #[serde(rename = "quota")]
    pub default_quota: Quota,
    /// The lanes that have rates of their own.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lane_rates: BTreeMap<ValidatorId, LaneRates>,
    /// Who may pay. The list has a fingerprint of its own, so that a cluster can be given one after
    /// its founding.
    #[serde(default, skip_serializing_if = "Payers::is_empty")]
    pub payers: Payers,
    /// How long gateways remember idempotency keys. It counts from protocol 5 on, and the founders'
    /// is then part of the cluster's identity.
    #[serde(default, skip_serializing_if = "KeyRetention::is_default")]
    pub key_retention: KeyRetention,
    /// Who can read which payments. The founders' are listed with the payers, and so are under
    /// their fingerprint and not in the cluster's identity.
    #[serde(default, skip_serializing_if = "Parties::is_empty")]
    pub parties: Parties,
}

impl Rules {
    /// The windows that Tidelog supports.
    pub const WINDOWS: std::ops::RangeInclusive<u8> = 1..=8;
    /// The most leader views that an instance can have.
    pub const LEADER_VIEWS: usize = 3;

    /// The defaults for `n` validators.
    pub fn for_size(n: usize) -> Self {
        Self {
            protocol: Protocol::CURRENT,
            window: 4,
            leader_views: 3,
            default_quota: Quota::for_size(n),
            lane_rates: BTreeMap::new(),
            payers: Payers::NONE,
            key_retention: KeyRetention::default(),
            parties: Parties::default(),
        }
    }

    /// The hash of the payers and the parties, which acks cover and validators compare (rule X1).
    pub fn payers_fingerprint(&self) -> Digest {
        let payers = self.payers.fingerprint();
        if self.parties.is_empty() {
            return payers;
        }
        let hasher = Hasher::new(b"tidelog/with-parties/").digest(&payers);
        hasher.bytes(&codec::encode(&self.parties)).finish()
    }

    /// The `extension` of the charter that founders with these rules stand for, without parties.
    pub(crate) fn extension(&self) -> Bytes {
        let key_retention = self.key_retention.clone();
        Extension { key_retention, ..Extension::default() }.encode(self.protocol)
    }

    /// What `lane` may ask of the others.
    pub fn quota(&self, lane: ValidatorId) -> Quota {
        self.lane_rates.get(&lane).map_or(self.default_quota, |own| own.over(self.default_quota))
    }

    /// A quota that no lane's exceeds, for sizing what all lanes share.
    pub fn largest_quota(&self) -> Quota {
        self.lane_rates.keys().map(|lane| self.quota(*lane)).fold(self.default_quota, Quota::max)
    }

    /// The hash of every lane's quota, by which validators notice that their files differ (rule M2).
    pub fn quotas_digest(&self, thresholds: Thresholds) -> Digest {
        let add = |hasher, lane| self.quota(lane).hash_into(hasher);
        let founders = thresholds.validators().fold(Hasher::new(b"tidelog/quotas/"), add);
        let added = self.lane_rates.keys().filter(|lane| !thresholds.contains(**lane));
        added.fold(founders, |hasher, lane| add(hasher.number(lane.0), *lane)).finish()
    }

    /// The sum of `rate` over the f lanes that have most of it: what liars could add to the log.
    pub fn sum_of_f_largest(&self, thresholds: Thresholds, rate: impl Fn(Quota) -> u64) -> u64 {
        let mut rates: Vec<_> = thresholds.validators().map(|id| rate(self.quota(id))).collect();
        rates.sort_unstable();
        rates.iter().rev().take(thresholds.f).sum()
    }

    /// Whether `view` has one known proposer.
    pub fn has_leader(&self, view: View) -> bool {
        view.0 < self.leader_views.into()
    }
}
