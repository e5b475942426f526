//! The numbers that all validators of a cluster share.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Extension, Hasher, KeyRetention, LaneRates, Parties, Payers, Protocol, Quota,
    Thresholds, ValidatorId, View, codec,
};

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
