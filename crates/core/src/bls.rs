//! The committee's BLS keys, which verify votes and the coin (rule F7).
//!
//! No receipt holds a BLS signature, so this is built only with the `validator` feature.

use std::num::NonZeroU32;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig as bls;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_cryptography::bls12381::primitives::group::G1;
use commonware_cryptography::bls12381::primitives::ops::{self, threshold};
use commonware_cryptography::bls12381::primitives::sharing::{ModeVersion, Sharing};
use commonware_cryptography::bls12381::primitives::variant::{MinSig, PartialSignature};
use commonware_parallel::Sequential;
use commonware_utils::Participant;

use crate::{
    Aggregate, AggregateSignature, Coin, CoinShare, CommitteeError, Member, Membership, Thresholds,
    ValidatorId, Vote,
};

pub(crate) const VOTE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
pub(crate) const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
pub(crate) const COIN_NAMESPACE: &[u8] = b"tidelog/coin/";

/// The bytes that are signed for a statement.
type Message = [u8; 32];

impl Member {
    /// Whether both keys are sound, and the member holds the secret of its voting key.
    pub fn is_sound(&self) -> bool {
        self.parse_signing_key().is_some() && self.parse_voting_key().is_some()
    }

    fn parse_voting_key(&self) -> Option<bls::PublicKey> {
        let voting = bls::PublicKey::key_validate(&self.voting_key).ok()?;
        let proof = bls::Signature::from_bytes(&self.possession).ok()?;
        let proven = proof.verify(true, &self.voting_key, POSSESSION_SUITE, &[], &voting, false);
        (proven == BLST_SUCCESS).then_some(voting)
    }
}

/// Every validator's voting key, and the coin's key, checked.
#[derive(Clone, Debug)]
pub(crate) struct BlsKeys {
    voting: Vec<bls::PublicKey>,
    pub coin: Sharing<MinSig>,
    /// The number of each seat's share of that key.
    pub coin_shares: Vec<u16>,
}

impl BlsKeys {
    pub fn new(membership: &Membership, coin_shares: Vec<u16>) -> Result<Self, CommitteeError> {
        let thresholds = Thresholds::of(membership.members.len());
        let members = thresholds.validators().zip(&membership.members);
        let voting = members
            .map(|(id, member)| member.parse_voting_key().ok_or(CommitteeError::UnsoundKey(id)))
            .collect::<Result<_, _>>()?;
        let n = NonZeroU32::new(thresholds.n as u32).ok_or(CommitteeError::Size(0))?;
        let coin = Sharing::decode_cfg(membership.coin_key.clone(), &(n, ModeVersion::v0()))
            .ok()
            .filter(|coin| coin.total() == n && coin.required() as usize == thresholds.q)
            .ok_or(CommitteeError::CoinKey)?;
        Ok(Self { voting, coin, coin_shares })
    }

    fn parse(&self, aggregate: &Aggregate) -> Option<(bls::PublicKey, bls::Signature)> {
        if !aggregate.signers.fits(self.voting.len()) {
            return None;
        }
        let keys: Vec<_> = aggregate.signers.iter().map(|id| &self.voting[id.index()]).collect();
        let key = bls::AggregatePublicKey::aggregate(&keys, false).ok()?.to_public_key();
        Some((key, bls::Signature::uncompress(&aggregate.signature.0).ok()?))
    }

    pub fn aggregate(votes: &[(ValidatorId, Vote)]) -> Option<Aggregate> {
        // The subgroup check is left to the sum, when it is verified.
        let each: Vec<&[u8]> = votes.iter().map(|(_, vote)| &vote.0[..]).collect();
        let sum = bls::AggregateSignature::aggregate_serialized(&each, false).ok()?;
        Some(Aggregate {
            signers: votes.iter().map(|(id, _)| *id).collect(),
            signature: AggregateSignature(sum.to_signature().compress()),
        })
    }

    pub fn verify_aggregates(&self, claims: &[(Message, &Aggregate)]) -> bool {
        let parsed: Option<Vec<_>> = claims.iter().map(|(_, votes)| self.parse(votes)).collect();
        let Some(parsed) = parsed else { return false };
        let messages: Vec<&[u8]> = claims.iter().map(|(message, _)| &message[..]).collect();
        let outcome = match &parsed[..] {
            [] => BLST_SUCCESS,
            [(key, signature)] => signature.verify(true, messages[0], VOTE_SUITE, &[], key, false),
            _ => {
                // Random weights keep two false aggregates from cancelling out.
                let weights: Vec<_> = parsed.iter().map(|_| random_weight()).collect();
                let (keys, signatures): (Vec<_>, Vec<_>) =
                    parsed.iter().map(|(k, s)| (k, s)).unzip();
                bls::Signature::verify_multiple_aggregate_signatures(
                    &messages,
                    VOTE_SUITE,
                    &keys,
                    false,
                    &signatures,
                    true,
                    &weights,
                    128,
                )
            }
        };
        outcome == BLST_SUCCESS
    }

    pub fn verify_share(&self, signer: ValidatorId, message: Message, share: &CoinShare) -> bool {
        self.partial(signer, share).is_some_and(|share| {
            threshold::verify_message(&self.coin, COIN_NAMESPACE, &message, &share).is_ok()
        })
    }

    pub fn combine(&self, shares: &[(ValidatorId, CoinShare)]) -> Option<Coin> {
        let shares: Vec<_> =
            shares.iter().map(|(id, share)| self.partial(*id, share)).collect::<Option<_>>()?;
        let coin = threshold::recover(&self.coin, &shares, &Sequential).ok()?;
        coin.encode()[..].try_into().ok().map(Coin)
    }

    fn partial(&self, signer: ValidatorId, share: &CoinShare) -> Option<PartialSignature<MinSig>> {
        let index = Participant::new((*self.coin_shares.get(signer.index())?).into());
        Some(PartialSignature { index, value: point(&share.0)? })
    }

    pub fn verify_coin(&self, message: Message, coin: &Coin) -> bool {
        let key = self.coin.public();
        point(&coin.0).is_some_and(|coin| {
            ops::verify_message::<MinSig>(key, COIN_NAMESPACE, &message, &coin).is_ok()
        })
    }
}

fn point(bytes: &[u8; 48]) -> Option<G1> {
    G1::decode(bytes.to_vec()).ok()
}

fn random_weight() -> blst::blst_scalar {
    let mut weight = blst::blst_scalar::default();
    weight.b[..16].copy_from_slice(&rand::random::<u128>().max(1).to_le_bytes());
    weight
}
