//! One validator's secrets, and a dealer that makes a whole committee's for trials and tests.

use std::fmt;
use std::num::NonZeroU32;
use std::sync::Arc;

use blst::min_sig as bls;
use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::group::{Private, Share};
use commonware_cryptography::bls12381::primitives::ops::threshold;
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_utils::{N3f1, Participant};
use ed25519_dalek::{Signer as _, SigningKey};
use hmac::{Hmac, KeyInit, Mac as _};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::bls::{COIN_NAMESPACE, POSSESSION_SUITE, VOTE_SUITE};
use crate::codec::fixed;
use crate::{
    Charter, CoinShare, Committee, CommitteeError, Digest, Hasher, Keychain, Mac, Member,
    Membership, Rules, Signature, Signer, Statement, Thresholds, ValidatorId, Verifier, Vote,
};

/// One validator's secrets as they are written down. `Debug` shows none of them.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecretKeys {
    /// The seed of its Ed25519 key.
    #[serde(with = "fixed")]
    pub signing: [u8; 32],
    /// The seed of its BLS key.
    #[serde(with = "fixed")]
    pub voting: [u8; 32],
    /// Its share of the coin's key, or [`Self::NO_COIN`].
    #[serde(with = "fixed")]
    pub coin: [u8; 32],
    /// The [archive key](Self::archive_key) of the node's first keys, if these have replaced them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<Digest>,
}

impl SecretKeys {
    /// The `coin` of a newcomer whose leaver has not handed its share over (rule H8). No share is zero.
    pub const NO_COIN: [u8; 32] = [0; 32];

    /// New keys for the same node of `cluster`. They keep its share of the coin, and its archive key.
    #[must_use]
    pub fn rotated(&self, cluster: Digest, rng: &mut impl CryptoRng) -> Self {
        let archive = Some(self.archive_key(cluster));
        Self { signing: rng.random(), voting: rng.random(), coin: self.coin, archive }
    }

    /// The secret that tags the node's archive and its witness. It outlasts its keys, or every tag would fail (rule J2).
    pub fn archive_key(&self, cluster: Digest) -> Digest {
        self.archive.unwrap_or_else(|| first_archive_key(&self.signing, cluster))
    }

    /// The public half of the signing and voting keys, with the proof of possession.
    pub fn member(&self) -> Member {
        let voting = self.voting_key();
        let voting_key = voting.sk_to_pk().compress();
        Member {
            signing_key: SigningKey::from_bytes(&self.signing).verifying_key().to_bytes(),
            voting_key,
            possession: voting.sign(&voting_key, POSSESSION_SUITE, &[]).compress(),
        }
    }

    fn voting_key(&self) -> bls::SecretKey {
        bls::SecretKey::key_gen(&self.voting, &[]).expect("32 bytes are a long enough seed")
    }
}

impl fmt::Debug for SecretKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SecretKeys(hidden)")
    }
}

/// The archive key of the node of `cluster` whose first signing key has this `seed`.
pub fn first_archive_key(seed: &[u8; 32], cluster: Digest) -> Digest {
    Hasher::new(b"tidelog/archive/").bytes(seed).bytes(&cluster.0).finish()
}

/// Why secrets do not belong to a committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// No member has their public half.
    #[error("these are not the keys of any validator of this cluster")]
    Stranger,
    /// The share is from another ceremony.
    #[error("`coin` is not this validator's share of this cluster's coin key")]
    CoinShare,
}

/// Secrets that are known to belong to a member of a committee.
pub struct Keyring {
    committee: Arc<Committee>,
    id: ValidatorId,
    signing: SigningKey,
    voting: bls::SecretKey,
    coin: Option<Share>,
    sealing: Hmac<Sha256>,
}

impl Keyring {
    /// Finds the member that `secrets` belong to.
    pub fn new(committee: Arc<Committee>, secrets: &SecretKeys) -> Result<Self, KeyError> {
        let me = secrets.member();
        let mut members = committee.thresholds().validators().zip(&committee.membership().members);
        let (id, _) = members.find(|(_, member)| **member == me).ok_or(KeyError::Stranger)?;
        let index = Participant::new(committee.bls.coin_shares[id.index()].into());
        let coin =
            Private::decode(secrets.coin.to_vec()).ok().map(|private| Share { index, private });
        let coin = coin.filter(|it| {
            committee.bls.coin.partial_public(index).ok() == Some(it.public::<MinSig>())
        });
        // Every founder has a share.
        if coin.is_none() && (secrets.coin != SecretKeys::NO_COIN || committee.epoch() == 0) {
            return Err(KeyError::CoinShare);
        }
        let sealing_key = Hasher::new(b"tidelog/seal/").bytes(&secrets.signing).finish();
        Ok(Self {
            id,
            signing: SigningKey::from_bytes(&secrets.signing),
            voting: secrets.voting_key(),
            coin,
            sealing: Hmac::new_from_slice(&sealing_key.0).expect("HMAC takes a key of any length"),
            committee,
        })
    }
}

impl Signer for Keyring {
    fn id(&self) -> ValidatorId {
        self.id
    }

    fn sign(&self, statement: &Statement) -> Signature {
        Signature(self.signing.sign(&self.committee.message(statement)).to_bytes())
    }

    fn vote(&self, statement: &Statement) -> Vote {
        Vote(self.voting.sign(&self.committee.message(statement), VOTE_SUITE, &[]).serialize())
    }

    fn share(&self, statement: &Statement) -> Option<CoinShare> {
        let message = self.committee.message(statement);
        let share =
            threshold::sign_message::<MinSig>(self.coin.as_ref()?, COIN_NAMESPACE, &message);
        Some(CoinShare(share.value.encode()[..].try_into().expect("a point of G1 is 48 bytes")))
    }

    fn mac(&self, stamp: &[u8]) -> Mac {
        let mac = self.sealing.clone().chain_update(self.committee.id().0);
        let tag = mac.chain_update(stamp).finalize().into_bytes();
        Mac(std::array::from_fn(|index| tag[index]))
    }
}

/// The real [`Keychain`].
pub struct OwnKeys {
    /// The charter of the cluster file, which also has this node's quotas.
    pub founding: Arc<Charter>,
    /// Its present secrets, and those that a coming charter lists.
    pub secrets: Vec<SecretKeys>,
}

impl OwnKeys {
    fn committee(&self, charter: &Charter) -> Option<Arc<Committee>> {
        charter.committee(self.founding.signers.rules()).ok().map(Arc::new)
    }
}

impl Keychain for OwnKeys {
    fn founding(&self) -> Arc<Charter> {
        self.founding.clone()
    }

    fn verifier(&self, charter: &Charter) -> Arc<dyn Verifier> {
        self.committee(charter).unwrap_or_else(|| charter.signers.clone())
    }

    fn signer(&self, charter: &Charter) -> Option<Arc<dyn Signer>> {
        let committee = self.committee(charter)?;
        let listed = self.secrets.iter().filter_map(|it| Keyring::new(committee.clone(), it).ok());
        // The same keys may be here both without a share of the coin, and with one of a later key.
        Some(Arc::new(listed.max_by_key(|it| it.coin.is_some())?))
    }
}

/// Makes a key for the coin of `n` seats in one place, and its shares by their numbers.
pub fn deal_coin(
    n: usize,
    rng: &mut impl CryptoRng,
) -> Result<(bytes::Bytes, Vec<[u8; 32]>), CommitteeError> {
    let total = NonZeroU32::new(n as u32).filter(|_| Thresholds::SIZES.contains(&n));
    let total = total.ok_or(CommitteeError::Size(n))?;
    let (sharing, shares) = deal_anonymous::<MinSig, N3f1>(&mut *rng, Mode::NonZeroCounter, total);
    let secret = |it: &Share| it.private.encode()[..].try_into().expect("a scalar is 32 bytes");
    Ok((sharing.encode(), shares.iter().map(secret).collect()))
}

/// Makes every secret of a new cluster in one place. Whoever runs this could foresee the coin and
/// forge anything, so a real cluster is founded by a ceremony instead.
pub fn deal(
    n: usize,
    rules: Rules,
    rng: &mut impl CryptoRng,
) -> Result<(Committee, Vec<SecretKeys>), CommitteeError> {
    let (coin_key, shares) = deal_coin(n, rng)?;
    let secrets: Vec<_> = shares
        .into_iter()
        .map(|coin| SecretKeys { signing: rng.random(), voting: rng.random(), coin, archive: None })
        .collect();
    let members = secrets.iter().map(SecretKeys::member).collect();
    let membership = Membership { epoch: 0, rules, members, coin_key };
    Ok((Committee::new(membership)?, secrets))
}
