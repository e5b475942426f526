//! The validators' public keys, checked once, and what they can verify (rule F8).

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::signature::RememberingKey;
use crate::{
    CommitteeError, Digest, Hasher, Member, Membership, PartyLists, Protocol, Rules, Signature,
    Sizes, Statement, Thresholds, ValidatorId, Verifier,
};

#[cfg(feature = "validator")]
use crate::{Aggregate, Coin, CoinShare, Vote, bls::BlsKeys};

/// A checked membership: all that is needed to verify anything in a cluster.
#[derive(Clone, Debug)]
pub struct Committee {
    membership: Membership,
    id: Digest,
    keys: Arc<[RememberingKey]>,
    pub(crate) sizes: Sizes,
    pub(crate) party_lists: PartyLists,
    /// The fingerprint of the payers and the parties, if there are any.
    payers: Option<Digest>,
    #[cfg(feature = "validator")]
    pub(crate) bls: BlsKeys,
}

impl Committee {
    /// The founders. It checks every setting and key. Without the `validator` feature the BLS keys are
    /// not used, and count only as bytes of the cluster's identity.
    pub fn new(membership: Membership) -> Result<Self, CommitteeError> {
        let coin_shares = (0..=u16::MAX).take(membership.members.len()).collect();
        Self::of_cluster(identity(&membership), membership, coin_shares)
    }

    /// The validators of any epoch of the cluster `id`, with the number of each seat's share of the coin.
    pub(crate) fn of_cluster(
        id: Digest,
        membership: Membership,
        #[cfg_attr(not(feature = "validator"), expect(unused_variables))] coin_shares: Vec<u16>,
    ) -> Result<Self, CommitteeError> {
        let thresholds = Thresholds::of(membership.members.len());
        if !Thresholds::SIZES.contains(&thresholds.n) {
            return Err(CommitteeError::Size(thresholds.n));
        }
        check_rules(&membership.rules)?;
        let mut seen = BTreeSet::<&[u8]>::new();
        let mut keys = Vec::new();
        for (id, member) in thresholds.validators().zip(&membership.members) {
            keys.push(member.parse_signing_key().ok_or(CommitteeError::UnsoundKey(id))?);
            if !seen.insert(&member.signing_key) || !seen.insert(&member.voting_key) {
                return Err(CommitteeError::RepeatedKey(id));
            }
        }
        let rules @ Rules { payers, parties, .. } = &membership.rules;
        parties.check(payers)?;
        Ok(Self {
            id,
            keys: keys.into_iter().map(RememberingKey::new).collect(),
            sizes: Sizes::of(thresholds.n),
            party_lists: PartyLists::of(parties.clone()),
            payers: (!payers.is_empty() || !parties.is_empty()).then(|| rules.payers_fingerprint()),
            #[cfg(feature = "validator")]
            bls: BlsKeys::new(&membership, coin_shares)?,
            membership,
        })
    }

    /// The same validators and payers under other `rules`. Their keys are not checked again, which takes a pairing each.
    pub(crate) fn under(&self, rules: Rules) -> Result<Self, CommitteeError> {
        check_rules(&rules)?;
        let mut committee = self.clone();
        committee.membership.rules = rules;
        Ok(committee)
    }

    /// The cluster's identity: the hash of all in the founders' membership that signatures or stored
    /// data depend on. It is the same in every epoch (rule J1).
    pub fn id(&self) -> Digest {
        self.id
    }

    /// What it was made from.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// The bytes that are signed for `statement` in this cluster. An ack of the log covers the payers
    /// too, so no proof verifies for a reader who would give an account another name (rule F7).
    pub fn message(&self, statement: &Statement) -> [u8; 32] {
        let plain = self.message_without_payers(statement);
        match (statement, &self.payers) {
            (Statement::Order { .. } | Statement::Checkpoint(_), Some(payers)) => {
                Hasher::new(b"tidelog/with-payers/").bytes(&plain).digest(payers).finish().0
            }
            _ => plain,
        }
    }

    fn message_without_payers(&self, statement: &Statement) -> [u8; 32] {
        statement.message(&self.id, self.membership.epoch).0
    }
}

fn check_rules(rules: &Rules) -> Result<(), CommitteeError> {
    let require = |holds: bool, key, expected| match holds {
        true => Ok(()),
        false => Err(CommitteeError::Rule { key, expected }),
    };
    require(Protocol::KNOWN.contains(&rules.protocol), "protocol", "1 to 5")?;
    require(rules.key_retention.is_sound(), "key_retention", "at least a second")?;
    let can_seal = rules.protocol.has_timestamps() || rules.parties.is_empty();
    require(can_seal, "protocol", "5 in a cluster that has parties")?;
    require(Rules::WINDOWS.contains(&rules.window), "window", "1 to 8")?;
    require(usize::from(rules.leader_views) <= Rules::LEADER_VIEWS, "leader_views", "0 to 3")?;
    rules
        .default_quota
        .check()
        .map_err(|(key, expected)| CommitteeError::Rule { key, expected })?;
    rules.lane_rates.keys().try_for_each(|&lane| {
        let wrong = |(key, expected)| CommitteeError::LaneRate { lane, key, expected };
        rules.quota(lane).check().map_err(wrong)
    })
}

fn identity(membership: &Membership) -> Digest {
    let start = Hasher::new(b"tidelog/cluster/")
        .number(membership.epoch)
        .number(membership.rules.window)
        .number(membership.rules.leader_views)
        .number(membership.members.len() as u64);
    let add = |hasher: Hasher, member: &Member| {
        hasher.bytes(&member.signing_key).bytes(&member.voting_key)
    };
    let identity = membership.members.iter().fold(start, add).bytes(&membership.coin_key).finish();
    match membership.rules.protocol {
        Protocol::UNSIGNED => identity,
        later => {
            let hasher = Hasher::new(b"tidelog/founding/").number(later.0).digest(&identity);
            hasher.bytes(&membership.rules.extension()).finish()
        }
    }
}

impl Verifier for Committee {
    fn cluster(&self) -> Digest {
        self.id
    }

    fn epoch(&self) -> u64 {
        self.membership.epoch
    }

    fn thresholds(&self) -> Thresholds {
        Thresholds::of(self.keys.len())
    }

    fn sizes(&self) -> &Sizes {
        &self.sizes
    }

    fn party_lists(&self) -> &PartyLists {
        &self.party_lists
    }

    fn rules(&self) -> &Rules {
        &self.membership.rules
    }

    fn verify(&self, signer: ValidatorId, statement: &Statement, signature: &Signature) -> bool {
        let key = self.keys.get(signer.index());
        let is_signed = |message| key.is_some_and(|key| key.has_signed(message, signature));
        // Acks from before the cluster had payers stay true, and no payer is named in what they cover.
        let (message, earlier) = (self.message(statement), self.message_without_payers(statement));
        is_signed(message) || (earlier != message && is_signed(earlier))
    }

    #[cfg(feature = "validator")]
    fn aggregate(&self, votes: &[(ValidatorId, Vote)]) -> Option<Aggregate> {
        BlsKeys::aggregate(votes)
    }

    #[cfg(feature = "validator")]
    fn verify_aggregates(&self, claims: &[(Statement, &Aggregate)]) -> bool {
        let claims = claims.iter().map(|(statement, votes)| (self.message(statement), *votes));
        self.bls.verify_aggregates(&Vec::from_iter(claims))
    }

    #[cfg(feature = "validator")]
    fn verify_share(&self, signer: ValidatorId, statement: &Statement, share: &CoinShare) -> bool {
        self.bls.verify_share(signer, self.message(statement), share)
    }

    #[cfg(feature = "validator")]
    fn combine(&self, shares: &[(ValidatorId, CoinShare)]) -> Option<Coin> {
        self.bls.combine(shares)
    }

    #[cfg(feature = "validator")]
    fn verify_coin(&self, statement: &Statement, coin: &Coin) -> bool {
        self.bls.verify_coin(self.message(statement), coin)
    }
}
