//! The agreed settings of one epoch (rule H1).
//!
//! A charter is its bytes: they are what is hashed, approved and stored. Each has only one encoding.
//! A release can check one that names a later protocol than it speaks, because a voter must not refuse
//! a charter that a quorum has approved. It just cannot run that epoch.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, blob};
use crate::{
    Block, Committee, CommitteeError, Digest, Extension, Hasher, Member, Membership, Mirrors, Node,
    NodeId, PartyLists, Payers, Protocol, Rules, Sizes, Slot, Thresholds, ValidatorId, Verifier,
};

/// The holder of one seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Who it is.
    pub node: Node,
    /// Its keys.
    pub keys: Member,
    /// The number of its share of the coin's key. A ceremony numbers those by key, and not by seat.
    pub coin_share: u16,
}

/// What a charter says, not yet checked. Its bytes are these fields in postcard, so none may ever be
/// added, removed or moved. A later protocol puts what it needs in `extension`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The cluster's identity, which no charter changes (rule J1).
    pub cluster: Digest,
    /// The epoch that it rules.
    pub epoch: u64,
    /// The hash of the charter before.
    pub previous: Digest,
    /// The version of all that is hashed, signed or voted on in this epoch (rule J3).
    pub protocol: Protocol,
    /// As in [`Rules`].
    pub window: u8,
    /// As in [`Rules`].
    pub leader_views: u8,
    /// The validators, in the order of their seats.
    #[serde(deserialize_with = "codec::at_most::<{ *Thresholds::SIZES.end() }, _, _>")]
    pub seats: Vec<Seat>,
    /// The public polynomial of the coin's key.
    #[serde(with = "blob")]
    pub coin_key: Bytes,
    /// Who may pay.
    pub payers: Payers,
    /// The mirrors, and how many of them must agree.
    pub mirrors: Mirrors,
    /// The highest id that any node has had so far, so that none is given out twice.
    pub last_node: NodeId,
    /// Who leads the epoch's first instances.
    pub first_leader: ValidatorId,
    /// The first slot that validators must keep. It is 0 in every protocol so far.
    pub keep_from: Slot,
    /// The bytes of an [`Extension`], whose form depends on `protocol`.
    #[serde(with = "blob")]
    pub extension: Bytes,
}

/// Why bytes or terms are no charter.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CharterError {
    /// They do not decode, are too many, or are not the one encoding of their terms.
    #[error("these bytes are no charter: {0}")]
    Malformed(String),
    /// A setting or a validator's key is refused.
    #[error(transparent)]
    Committee(#[from] CommitteeError),
    /// A field is out of range.
    #[error("`{0}` must be {1}")]
    Field(&'static str, &'static str),
    /// A node's name, contact or address is malformed.
    #[error("`{1}` of node {0} is malformed: {2}")]
    Node(NodeId, &'static str, &'static str),
    /// Two entries have one id or one signing key.
    #[error("node {0} has the id or the signing key of an earlier node")]
    RepeatedNode(NodeId),
}

/// A checked charter.
#[derive(Clone, Debug)]
pub struct Charter {
    pub(crate) terms: Terms,
    pub(crate) bytes: Bytes,
    pub(crate) hash: Digest,
    /// Its validators, for checking their signatures. Quotas are no part of a charter.
    pub(crate) signers: Arc<Committee>,
}

impl Charter {
    /// The most bytes that a charter has. One of 1,000 seats and 512 accounts takes under 1 MB, unless its
    /// contacts and addresses are very long.
    pub const MAX_BYTES: usize = 2 << 20;

    /// The most bytes that a charter with so many `seats` has. Any peer can make a validator hold a message
    /// of this size, so it is no more than the longest names and addresses call for.
    pub fn most_bytes(seats: usize) -> usize {
        Self::MAX_BYTES.min((256 << 10) + seats.saturating_mul(2 << 10))
    }

    /// Checks every setting and key. Whether it may follow another is a check of its own.
    pub fn new(mut terms: Terms) -> Result<Self, CharterError> {
        if let Some(settings) = Extension::decode(terms.protocol, &terms.extension) {
            let shards = terms.mirrors.shards();
            terms.extension = Extension { shards, ..settings }.encode(terms.protocol);
        }
        let bytes = codec::encode(&terms);
        check_size(&bytes, Self::most_bytes(terms.seats.len()))?;
        terms.check()?;
        let spoken = terms.protocol.min(*Protocol::KNOWN.end());
        let signers = Arc::new(terms.committee(spoken)?);
        let hash = Self::hash_of(&bytes);
        Ok(Self { terms, bytes, hash, signers })
    }

    /// The charter that `bytes` are.
    pub fn parse(bytes: &[u8]) -> Result<Self, CharterError> {
        check_size(bytes, Self::MAX_BYTES)?;
        let charter = Self::new(Terms::decode(bytes)?)?;
        match charter.bytes == bytes {
            true => Ok(charter),
            false => Err(CharterError::Malformed("they are not in the shortest form".into())),
        }
    }

    /// The same charter, in force after the block `last` of a cluster that has had these `sizes`
    /// and `parties`. Until then its signers know only their own.
    pub(crate) fn in_force_after(
        mut self,
        last: &Block,
        sizes: &Sizes,
        parties: &PartyLists,
    ) -> Self {
        let signers = Arc::make_mut(&mut self.signers);
        signers.sizes = sizes.then(last.end_slot(), self.terms.seats.len());
        signers.party_lists = parties.then(last.end_slot(), &signers.rules().parties);
        self
    }

    /// What it says.
    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// Its validators, for checking their signatures, even if this release does not speak its protocol.
    pub fn signers(&self) -> &Arc<Committee> {
        &self.signers
    }

    /// Its one encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// What operators compare, and validators sign.
    pub fn hash(&self) -> Digest {
        self.hash
    }

    pub(crate) fn hash_of(bytes: &[u8]) -> Digest {
        Hasher::new(b"tidelog/charter/").bytes(bytes).finish()
    }

    /// The terms of a next epoch in which nothing changes, from which to draft.
    pub fn draft_next(&self) -> Terms {
        let epoch = self.terms.epoch.saturating_add(1);
        let mut next = Terms { epoch, previous: self.hash, ..self.terms.clone() };
        next.amend(next.protocol, |it| it.expelled.clear());
        next
    }

    /// The validators of its epoch, with the quotas of `local`. It fails if this release does not speak
    /// the charter's protocol.
    pub fn committee(&self, local: &Rules) -> Result<Committee, CommitteeError> {
        self.signers.under(self.terms.rules(local))
    }
}

fn check_size(bytes: &[u8], most: usize) -> Result<(), CharterError> {
    match bytes.len() {
        length if length <= most => Ok(()),
        length => Err(CharterError::Malformed(format!("{length} are too many"))),
    }
}

impl Terms {
    /// What a charter's `bytes` say, with each mirror's shards.
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, CharterError> {
        let malformed = |why: &dyn ToString| CharterError::Malformed(why.to_string());
        let terms: Self = codec::decode(bytes).map_err(|it| malformed(&it))?;
        let shards = terms.settings().shards;
        Ok(Self {
            mirrors: terms.mirrors.with_shards(shards).map_err(|it| malformed(&it))?,
            ..terms
        })
    }

    /// The id and the signing key of every validator, mirror and shard.
    pub fn nodes(&self) -> impl Iterator<Item = (&Node, &[u8; 32])> {
        let validators = self.seats.iter().map(|it| (&it.node, &it.keys.signing_key));
        validators.chain(self.mirrors.nodes())
    }

    /// What its `extension` says. That is the defaults if this release cannot read it, as may
    /// happen under a later protocol.
    pub fn settings(&self) -> Extension {
        Extension::decode(self.protocol, &self.extension).unwrap_or_default()
    }

    /// Sets the `protocol`, and writes the settings in its form once `change` has seen them.
    pub fn amend(&mut self, protocol: Protocol, change: impl FnOnce(&mut Extension)) {
        let mut settings = self.settings();
        change(&mut settings);
        (self.protocol, self.extension) = (protocol, settings.encode(protocol));
    }

    /// The former validators that may hand nothing on from this epoch on, whatever later charters say (rule H14).
    pub fn expelled(&self) -> BTreeSet<NodeId> {
        self.settings().expelled
    }

    /// Expels these `nodes`, and raises the protocol if that takes it.
    pub fn expel(&mut self, nodes: &BTreeSet<NodeId>) {
        let least = if nodes.is_empty() { self.protocol } else { Protocol::EXPELLING };
        self.amend(self.protocol.max(least), |it| it.expelled.clone_from(nodes));
    }

    /// All that the committee does not check.
    fn check(&self) -> Result<(), CharterError> {
        let require = |holds: bool, field, expected| match holds {
            true => Ok(()),
            false => Err(CharterError::Field(field, expected)),
        };
        require(self.epoch > 0, "epoch", "above 0")?;
        require(self.first_leader.index() < self.seats.len(), "first_leader", "a seat")?;
        if self.protocol <= *Protocol::KNOWN.end() {
            let has_no_shards = self.mirrors.shards().is_empty();
            require(has_no_shards || self.protocol.has_timestamps(), "protocol", "5 for shards")?;
            require(self.keep_from == Slot(0), "keep_from", "0 in this protocol")?;
            let has_left =
                |id: &NodeId| *id <= self.last_node && self.nodes().all(|it| it.0.id != *id);
            let settings = Extension::decode(self.protocol, &self.extension);
            require(
                settings.is_some_and(|it| it.expelled.iter().all(has_left)),
                "extension",
                "the settings of its protocol, and expel only nodes that have left",
            )?;
        }
        let shares = BTreeSet::from_iter(self.seats.iter().map(|it| usize::from(it.coin_share)));
        let are_all_held = shares.into_iter().eq(0..self.seats.len());
        require(are_all_held, "coin_share", "below n, and another for each seat")?;
        let (mut ids, mut keys) = (BTreeSet::new(), BTreeSet::new());
        for (node, key) in self.nodes() {
            node.check().map_err(|(key, remedy)| CharterError::Node(node.id, key, remedy))?;
            if !ids.insert(node.id) || !keys.insert(key) {
                return Err(CharterError::RepeatedNode(node.id));
            }
        }
        require(ids.last() <= Some(&self.last_node), "last_node", "no lower than any node's id")
    }

    /// The rules of its epoch, with the quotas of `local`.
    pub fn rules(&self, local: &Rules) -> Rules {
        let Self { protocol, window, leader_views, .. } = *self;
        let (payers, Extension { key_retention, parties, .. }) =
            (self.payers.clone(), self.settings());
        Rules { protocol, window, leader_views, payers, key_retention, parties, ..local.clone() }
    }

    fn committee(&self, protocol: Protocol) -> Result<Committee, CommitteeError> {
        let Self { cluster, epoch, .. } = *self;
        let rules = Rules { protocol, ..self.rules(&Rules::for_size(self.seats.len())) };
        let (members, coin_shares) =
            self.seats.iter().map(|it| (it.keys.clone(), it.coin_share)).unzip();
        let membership = Membership { epoch, rules, members, coin_key: self.coin_key.clone() };
        Committee::of_cluster(cluster, membership, coin_shares)
    }
}
