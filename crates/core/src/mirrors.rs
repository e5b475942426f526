//! The nodes that judge every batch for readers, and have no seat (rules U2 and U5).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::codec::fixed;
use crate::signing::parse_key;
use crate::{Digest, Node, NodeId, Signature, Statement, Verifier};

/// One mirror.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    /// Who runs it, and where.
    pub node: Node,
    /// Ed25519: for attestations and TLS.
    #[serde(with = "fixed")]
    pub signing_key: [u8; 32],
}

/// A checked list of mirrors, and how many of them a reader needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(Vec<Mirror>, u8)")]
pub struct Mirrors(Vec<Mirror>, u8);

/// Why a list of mirrors is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MirrorsError {
    /// There are too many.
    #[error("a cluster has at most {most} mirrors, not {0}", most = Mirrors::MAX)]
    Count(usize),
    /// More would have to agree than there are.
    #[error("`agree` must not be above the number of mirrors, which is {0}")]
    Agree(usize),
    /// An id is repeated, or out of order.
    #[error("mirrors must be listed by rising node id")]
    Order,
    /// A key is malformed, or would let one mirror count twice.
    #[error("mirror {0} has a malformed key, or that of an earlier mirror")]
    Key(NodeId),
}

/// One mirror's signature on [`Statement::Attest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    /// Who signed.
    pub mirror: NodeId,
    /// The signature.
    pub signature: Signature,
}

/// Why attestations do not vouch for a block's leaves.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttestationError {
    /// No number of mirrors is enough.
    #[error("`agree` is not set, so readers do not rely on mirrors")]
    NotReliedOn,
    /// There are fewer than `agree`.
    #[error("{0} mirrors must attest")]
    TooFew(usize),
    /// One is forged, repeated, or of another epoch.
    #[error("the attestation of node {0} is repeated, or not a listed mirror's signature")]
    False(NodeId),
}

impl Mirrors {
    /// The most that a cluster has at a time.
    pub const MAX: usize = 8;

    /// Checks the ids and keys. An `agree` of 0 means that readers rely on no mirror.
    pub fn new(mirrors: Vec<Mirror>, agree: u8) -> Result<Self, MirrorsError> {
        if mirrors.len() > Self::MAX {
            return Err(MirrorsError::Count(mirrors.len()));
        }
        if usize::from(agree) > mirrors.len() {
            return Err(MirrorsError::Agree(mirrors.len()));
        }
        if !mirrors.is_sorted_by(|one, next| one.node.id < next.node.id) {
            return Err(MirrorsError::Order);
        }
        let mut seen = BTreeSet::new();
        for Mirror { node, signing_key } in &mirrors {
            if parse_key(signing_key).is_none() || !seen.insert(signing_key) {
                return Err(MirrorsError::Key(node.id));
            }
        }
        Ok(Self(mirrors, agree))
    }

    /// Every mirror, by rising id.
    pub fn iter(&self) -> impl Iterator<Item = &Mirror> + Clone {
        self.0.iter()
    }

    /// How many must attest to a block, if readers rely on mirrors at all.
    pub fn agree(&self) -> Option<usize> {
        (self.1 > 0).then_some(self.1.into())
    }

    /// Requires that `agree` of them attest, in the verifier's cluster and epoch, that the slots of
    /// `block` have these `leaves`, and that no attestation is false.
    pub fn verify(
        &self,
        verifier: &dyn Verifier,
        block: Digest,
        leaves: Digest,
        attestations: &[Attestation],
    ) -> Result<(), AttestationError> {
        let needed = self.agree().ok_or(AttestationError::NotReliedOn)?;
        if attestations.len() < needed {
            return Err(AttestationError::TooFew(needed));
        }
        let statement = Statement::Attest { block, leaves };
        let (message, mut seen) =
            (statement.message(&verifier.cluster(), verifier.epoch()), BTreeSet::new());
        for Attestation { mirror, signature } in attestations {
            let listed = self.iter().find(|it| it.node.id == *mirror);
            let key = listed.and_then(|it| parse_key(&it.signing_key));
            if !seen.insert(mirror) || !key.is_some_and(|key| signature.is_by(&key, &message.0)) {
                return Err(AttestationError::False(*mirror));
            }
        }
        Ok(())
    }
}

impl TryFrom<(Vec<Mirror>, u8)> for Mirrors {
    type Error = MirrorsError;

    fn try_from((mirrors, agree): (Vec<Mirror>, u8)) -> Result<Self, MirrorsError> {
        Self::new(mirrors, agree)
    }
}
