//! A mirror's one secret: an Ed25519 key, with which it proves itself to peers and readers.

use std::fmt;
use std::sync::Arc;

use ed25519_dalek::{Signer as _, SigningKey};
use serde::{Deserialize, Serialize};

use crate::codec::fixed;
use crate::{Cluster, CoinShare, Committee, Mac, Signature, Signer, Statement, ValidatorId, Vote};

/// A mirror's secret as it is written down. `Debug` does not show it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MirrorKey {
    /// The seed of its Ed25519 key.
    #[serde(with = "fixed")]
    pub signing: [u8; 32],
}

impl MirrorKey {
    /// The public half, for the cluster file.
    pub fn public(&self) -> [u8; 32] {
        SigningKey::from_bytes(&self.signing).verifying_key().to_bytes()
    }
}

impl fmt::Debug for MirrorKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MirrorKey(hidden)")
    }
}

/// A secret that is known to belong to a mirror of a cluster.
pub struct MirrorKeyring {
    committee: Arc<Committee>,
    id: ValidatorId,
    signing: SigningKey,
}

impl MirrorKeyring {
    /// Finds the mirror that `key` belongs to, if `cluster` lists it.
    pub fn new(cluster: &Cluster, key: &MirrorKey) -> Option<Self> {
        let public = key.public();
        let id = cluster.mirrors.iter().find(|mirror| mirror.signing_key == public)?.id;
        let signing = SigningKey::from_bytes(&key.signing);
        Some(Self { committee: cluster.committee.clone(), id, signing })
    }
}

/// A mirror has no voting key, no share of the coin and no stamps. Nothing that it runs asks for
/// those, and the zeros that it would get verify nowhere.
impl Signer for MirrorKeyring {
    fn id(&self) -> ValidatorId {
        self.id
    }

    fn sign(&self, statement: &Statement) -> Signature {
        Signature(self.signing.sign(&self.committee.message(statement)).to_bytes())
    }

    fn vote(&self, _: &Statement) -> Vote {
        Vote([0; 96])
    }

    fn share(&self, _: &Statement) -> CoinShare {
        CoinShare([0; 48])
    }

    fn mac(&self, _: &[u8]) -> Mac {
        Mac([0; 16])
    }
}
