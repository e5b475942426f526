//! Attestations, and the signers whose attestations a payee relies on (rule U5).
//!
//! A signer attests to a block once, for all readers and topics. It signs the root of a tree that has the
//! topics root of each of the block's slots.

use serde::{Deserialize, Serialize};

use crate::merkle::{self, Tree};
use crate::signature::parse_key;
use crate::{
    Block, Charter, Cluster, Digest, Leaf, Mirrors, NodeId, Signature, Slot, Statement, TopicIndex,
    Verifier,
};

/// One signer's word on what a block's batches list under every topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    /// The slot after the block's last. That names the block, since one with no slot is not attested.
    pub end: Slot,
    /// The root of [`Self::tree`].
    pub topics: Digest,
    /// The signature on [`Statement::Attest`].
    pub signature: Signature,
}

impl Attestation {
    /// The tree that is attested for a block whose slots have these `leaves`. An invalid batch has the root of
    /// the empty index there, since it too lists nothing.
    pub fn tree(leaves: &[Leaf]) -> Tree {
        let topics =
            |leaf: &Leaf| leaf.contents.map_or_else(TopicIndex::empty_root, |it| it.topics);
        Self::tree_of(leaves.iter().map(topics))
    }

    /// The same, given the topics root of each slot.
    pub fn tree_of(roots: impl Iterator<Item = Digest>) -> Tree {
        Tree::new(roots.map(|root| merkle::leaf(&root.0)).collect())
    }

    /// Attests that the tree of `block` has the root `topics`.
    pub fn sign(block: &Block, topics: Digest, sign: impl FnOnce(&Statement) -> Signature) -> Self {
        let signature = sign(&Statement::Attest { block: block.hash(), topics });
        Self { end: block.end_slot(), topics, signature }
    }

    /// Whether `signer` has made it for `block`, in the verifier's cluster and epoch.
    pub fn is_by(&self, signer: &Attester, verifier: &dyn Verifier, block: &Block) -> bool {
        let statement = Statement::Attest { block: block.hash(), topics: self.topics };
        let message = statement.message(&verifier.cluster(), verifier.epoch());
        parse_key(&signer.key).is_some_and(|key| self.signature.is_by(&key, &message.0))
    }
}

/// A node that a payee takes attestations from: a mirror, or a validator that downloads the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attester {
    /// Its number.
    pub id: NodeId,
    /// Its name in the cluster file.
    pub name: String,
    /// Its Ed25519 key.
    pub key: [u8; 32],
}

impl Attester {
    fn is_called(&self, name: &str) -> bool {
        self.name == name || name.parse() == Ok(self.id.0)
    }
}

/// The nodes that a payee relies on, and how many of them must attest to a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signers {
    list: Vec<Attester>,
    agree: usize,
    /// The names and ids by which they were chosen, if they were.
    names: Vec<String>,
}

/// Why a choice of signers is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignersError {
    /// No node has this name or number.
    #[error("the cluster file has no mirror or validator `{0}`; give a signer's name or number")]
    Unknown(String),
    /// Firms choose their own names, so a guess could let one pose as another's signer.
    #[error(
        "the signer `{0}` fits both nodes {1} and {2}; give a name or number that only one has"
    )]
    Ambiguous(String, NodeId, NodeId),
    /// One node would count twice.
    #[error("the signer {0} is named twice")]
    Repeated(String),
    /// `agree` is 0, or more than there are signers.
    #[error("`agree` must be from 1 to the number of signers, which is {0}")]
    Agree(usize),
}

impl Signers {
    /// Checks that `agree` of `list` can attest, and that none of them would count twice.
    pub fn new(list: Vec<Attester>, agree: usize) -> Result<Self, SignersError> {
        Self { list, agree, names: Vec::new() }.checked()
    }

    fn checked(self) -> Result<Self, SignersError> {
        let (list, count) = (&self.list, self.list.len().max(self.names.len()));
        for (at, signer) in list.iter().enumerate() {
            if list[..at].iter().any(|it| it.id == signer.id || it.key == signer.key) {
                return Err(SignersError::Repeated(signer.name.clone()));
            }
        }
        (1..=count).contains(&self.agree).then_some(self).ok_or(SignersError::Agree(count))
    }

    /// A payee's default: all listed mirrors. `None` if the cluster does not set `agree`.
    pub fn listed(mirrors: &Mirrors) -> Option<Self> {
        Some(Self {
            list: attesters(mirrors).collect(),
            agree: mirrors.agree()?,
            names: Vec::new(),
        })
    }

    /// The nodes of `cluster` with these names or node ids, each as of the newest epoch that lists it. Unless `agree`
    /// is given, all must attest.
    ///
    /// A cluster file keeps only the ids of the mirrors that were taken off it. If it has any, a name that fits no node
    /// may be one of theirs, and stands for a signer that never attests.
    pub fn named(
        cluster: &Cluster,
        names: &[impl AsRef<str>],
        agree: Option<usize>,
    ) -> Result<Self, SignersError> {
        let nodes = |charter: &Charter| {
            let terms = charter.terms();
            let mirrors = if terms.epoch == 0 { &cluster.mirrors } else { &terms.mirrors };
            Vec::from_iter(Self::candidates(charter, mirrors))
        };
        let epochs = Vec::from_iter(cluster.charters().iter().map(|it| nodes(it)));
        let find = |name: &str| {
            let fits = |it: &Attester| it.is_called(name);
            let may_fit = |id: &NodeId| name.parse().ok().is_none_or(|it| id.0 == it);
            let newest = epochs.iter().rfind(|nodes| nodes.iter().any(fits));
            let mut found = newest.into_iter().flatten().filter(|it| fits(it));
            match (found.next(), found.next()) {
                (Some(only), None) => Ok(Some(only.clone())),
                (Some(one), Some(other)) => {
                    Err(SignersError::Ambiguous(name.into(), one.id, other.id))
                }
                (None, _) if cluster.former_mirrors.iter().any(may_fit) => Ok(None),
                (None, _) => Err(SignersError::Unknown(name.into())),
            }
        };
        let names = Vec::from_iter(names.iter().map(|it| it.as_ref().to_owned()));
        let list = names.iter().filter_map(|it| find(it).transpose()).collect::<Result<_, _>>()?;
        Self { list, agree: agree.unwrap_or(names.len()), names }.checked()
    }

    /// Who confirms a statement for a verifier that relies on `agree` of the `chosen` nodes (rule H9). If too few of those
    /// are left in `cluster`, the listed mirrors join them, and no fewer must attest than either the verifier or the
    /// charter asks for. It is `None` if that cluster relies on checkpoints instead.
    pub fn confirming(
        cluster: &Cluster,
        chosen: &[NodeId],
        agree: usize,
    ) -> Result<Option<Self>, SignersError> {
        let (charter, mirrors) = (cluster.charter(), cluster.present_mirrors());
        let (mut list, others): (Vec<_>, Vec<_>) =
            Self::candidates(&charter, &mirrors).partition(|it| chosen.contains(&it.id));
        if list.len() >= agree {
            return Self::new(list, agree).map(Some);
        }
        let Some(listed) = Self::listed(&mirrors) else { return Ok(None) };
        list.extend(others.into_iter().filter(|it| listed.list.contains(it)));
        Self::new(list, agree.max(listed.agree)).map(Some)
    }

    /// The same choice among the `nodes` of one epoch. A name whose newest holder is not among them stands for its
    /// only holder there.
    pub(crate) fn among(&self, nodes: &[Attester]) -> Result<Self, SignersError> {
        let is_chosen = |node: &&Attester| {
            let had_name = |it: &Attester| {
                it.name == node.name
                    && self.names.contains(&it.name)
                    && nodes.iter().all(|other| {
                        other == *node || (other.id != it.id && !other.is_called(&it.name))
                    })
            };
            self.iter().any(|it| it.id == node.id || had_name(it))
        };
        Self::new(nodes.iter().filter(is_chosen).cloned().collect(), self.agree)
    }

    /// The chosen names that fit no node of any known epoch.
    pub fn unlisted(&self) -> impl Iterator<Item = &str> {
        self.names.iter().map(|it| &**it).filter(|name| !self.iter().any(|it| it.is_called(name)))
    }

    /// The `mirrors`, and then the validators of `charter`.
    pub(crate) fn candidates(
        charter: &Charter,
        mirrors: &Mirrors,
    ) -> impl Iterator<Item = Attester> {
        let validators = charter.terms().seats.iter().map(|it| Attester {
            id: it.node.id,
            name: it.node.operator.name.clone(),
            key: it.keys.signing_key,
        });
        attesters(mirrors).chain(validators)
    }

    /// Each of them.
    pub fn iter(&self) -> impl Iterator<Item = &Attester> + Clone {
        self.list.iter()
    }

    /// How many must attest.
    pub fn agree(&self) -> usize {
        self.agree
    }
}

fn attesters(mirrors: &Mirrors) -> impl Iterator<Item = Attester> {
    mirrors.iter().map(|it| Attester {
        id: it.node.id,
        name: it.node.operator.name.clone(),
        key: it.signing_key,
    })
}
