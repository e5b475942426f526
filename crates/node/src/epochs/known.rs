//! The newest epoch that a node has the proof of, and what that makes of the node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ed25519_dalek::{SigningKey, VerifyingKey};
use tidelog_core::{
    BlockNumber, Charter, Cluster, Mirrors, Node, NodeId, Protocol, SecretKeys, ValidatorId,
    Verifier,
};
use tidelog_net::Roster;
use tidelog_store::Blocks;

use super::keys::HeldKeys;
use crate::{Config, peers};

/// What a charter makes of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Member,
    /// A member whose release does not speak the protocol.
    Outdated,
    /// The protocol is one under which this release does not order. The node was switched before the
    /// cut-over, or has missed that (rule H16).
    Early,
    /// No charter so far lists any of its keys. It is a newcomer, or has lost the proofs with its disk.
    Waiting,
    /// The charter lists the node, with keys that it does not have.
    Keyless,
    /// An earlier charter listed it.
    Leaver,
}

/// A node with one of its keys.
#[derive(Clone)]
pub(crate) struct Listing {
    pub node: Node,
    pub key: VerifyingKey,
    /// A mirror has none, and nor has a shard.
    pub seat: Option<ValidatorId>,
    /// The last epoch so far that lists the key.
    pub last_epoch: u64,
}

pub(crate) struct Known {
    pub cluster: Cluster,
    /// Those of every epoch.
    pub charters: Vec<Arc<Charter>>,
    /// Every key that has ever been listed, by its last epoch, and then with the seats first and in their order.
    pub listings: Vec<Listing>,
    pub mirrors: Mirrors,
    pub role: Role,
    pub lacks_coin_share: bool,
    /// What this node proves to others.
    pub own_key: SigningKey,
}

impl Known {
    pub(super) fn new(cluster: Cluster, me: NodeId, keys: &HeldKeys) -> Self {
        let (charters, mirrors) = (cluster.charters(), cluster.present_mirrors());
        let (charter, listings) = (cluster.charter(), listings(&cluster, &charters));
        let own_key = keys.signing_key(&charters);
        let is_present = |it: &Listing| it.last_epoch == cluster.epoch();
        let role = match listings.iter().find(|it| it.key == own_key.verifying_key()) {
            None => Role::Waiting,
            // A founder whose share is of a later coin has lost the proofs with its disk.
            Some(own)
                if cluster.epoch() == 0
                    && own.seat.is_some()
                    && keys.secrets_in(&charter).is_none() =>
            {
                Role::Waiting
            }
            Some(_) if charter.terms().protocol < Protocol::CURRENT => Role::Early,
            Some(own) if is_present(own) => {
                match Protocol::KNOWN.contains(&charter.terms().protocol) {
                    true => Role::Member,
                    false => Role::Outdated,
                }
            }
            Some(_) if listings.iter().any(|it| it.node.id == me && is_present(it)) => {
                Role::Keyless
            }
            Some(_) => Role::Leaver,
        };
        let lacks_coin_share =
            keys.secrets_in(&charter).is_some_and(|it| it.coin == SecretKeys::NO_COIN);
        Self { cluster, charters, listings, mirrors, role, lacks_coin_share, own_key }
    }

    pub fn epoch(&self) -> u64 {
        self.cluster.epoch()
    }

    /// The validators in the order of their seats, and then the mirrors with their shards.
    pub fn present(&self) -> impl Iterator<Item = &Listing> {
        self.listings.iter().filter(|it| it.last_epoch == self.epoch())
    }

    pub fn validators(&self) -> impl Iterator<Item = &Listing> {
        self.present().filter(|it| it.seat.is_some())
    }

    /// The first epoch after those of `listing` that lacks its seat.
    pub fn removal_of(&self, listing: &Listing) -> Option<u64> {
        let (seat, mut later) =
            (listing.seat?, self.charters.iter().skip(listing.last_epoch as usize));
        later.find(|it| it.terms().seats.len() <= seat.index()).map(|it| it.terms().epoch)
    }

    /// Whether `listing` is of the key with which a validator lost its seat, and no charter has expelled that (rule H14).
    pub fn may_hand_on(&self, listing: &Listing) -> bool {
        let last = self.listings.iter().rfind(|it| it.node.id == listing.node.id);
        !self.is_expelled(listing.node.id)
            && last.is_some_and(|it| {
                it.key == listing.key && it.seat.is_some() && it.last_epoch < self.epoch()
            })
    }

    /// Whether `listing` may be given the proof that has ended `epoch`. A leaver hands on only under this
    /// release's protocol, so it needs all up to that of the cut-over (rule H16).
    pub fn may_learn(&self, listing: &Listing, epoch: u64) -> bool {
        let is_earlier = || self.charters[epoch as usize].terms().protocol < Protocol::CURRENT;
        epoch < self.epoch()
            && (epoch <= listing.last_epoch || (is_earlier() && self.may_hand_on(listing)))
    }

    pub fn is_expelled(&self, node: NodeId) -> bool {
        self.charters.iter().any(|it| it.terms().expelled().contains(&node))
    }

    /// The last blocks of the epochs up to the last that lists `listing`, as far as they have ended.
    pub fn last_blocks(&self, listing: &Listing) -> impl Iterator<Item = BlockNumber> {
        let handovers = self.cluster.handovers().iter().take(listing.last_epoch as usize + 1);
        handovers.map(|it| it.proof.block.number)
    }

    /// Whether `seat` still has the key that it had in `epoch`.
    pub fn has_kept_key(&self, seat: ValidatorId, epoch: u64) -> bool {
        let keys_in = |epoch: u64| {
            Some(&self.charters.get(epoch as usize)?.terms().seats.get(seat.index())?.keys)
        };
        keys_in(epoch).is_some_and(|then| Some(then) == keys_in(self.epoch()))
    }

    /// The first epoch that began with another charter in `blocks` than in the known proofs (rule H6).
    pub fn first_contradiction(&self, blocks: &Blocks) -> tidelog_store::Result<Option<u64>> {
        let archived = blocks.archived_epoch_starts()?;
        for (handover, charter) in self.cluster.handovers().iter().zip(&self.charters[1..]) {
            let number = handover.proof.block.number.next();
            let first = match archived.get(&charter.terms().epoch) {
                Some(first) => Some(*first),
                None => blocks.get(number)?.map(|it| (number, it.block.cut)),
            };
            if first.is_some_and(|it| it != (number, charter.hash())) {
                return Ok(Some(charter.terms().epoch));
            }
        }
        Ok(None)
    }

    pub fn listing_of(&self, key: &[u8; 32]) -> Option<&Listing> {
        self.listings.iter().find(|it| it.key.as_bytes() == key)
    }

    /// The present nodes whose keys the `proven` charter has retired, if that is of a later epoch.
    pub(super) fn retired_by(&self, proven: &Charter) -> BTreeSet<NodeId> {
        let terms = proven.terms();
        let is_retired = |it: &&Listing| {
            terms.epoch > self.epoch() && terms.nodes().all(|(_, key)| key != it.key.as_bytes())
        };
        self.present().filter(is_retired).map(|it| it.node.id).collect()
    }

    /// Whom the mesh connects the node `me` to. That is nobody unless the others would take its key.
    pub(super) fn roster(&self, config: &Config, proven: &Charter) -> Roster {
        let (committee, me) = (&config.cluster.committee, &config.me);
        let shards = self
            .mirrors
            .iter()
            .flat_map(|mirror| mirror.shards.iter().map(|shard| (shard.node.id, mirror.node.id)));
        let shards = BTreeMap::from_iter(shards);
        let peer = |id, key, address: &str, seat| {
            let mut limits =
                peers::limits_of(self.cluster.thresholds(), committee.rules(), me, seat);
            if shards.get(&id) == Some(&me.node) || shards.get(&me.node) == Some(&id) {
                limits = peers::within_a_mirror(limits);
            } else if let Some(mirror) = self.mirrors.of_node(id).filter(|it| it.node.id != id) {
                limits = peers::of_a_shard(limits, mirror.shards.len());
            }
            tidelog_net::Peer { id, key, address: address.into(), limits }
        };
        // A shard talks only to the validators and to its coordinator.
        let is_peer = |it: &&Listing| match (shards.get(&me.node), shards.get(&it.node.id)) {
            _ if it.seat.is_some() || !me.is_mirror() || it.node.id == me.node => true,
            (Some(own), _) => *own == it.node.id,
            (None, its) => its.is_none_or(|it| *it == me.node),
        };
        let nodes = match self.role {
            Role::Member | Role::Outdated => {
                Vec::from_iter(self.present().filter(is_peer).map(|it| {
                    (it.seat, peer(it.node.id, it.key, &it.node.addresses.peer, it.seat))
                }))
            }
            _ => vec![(me.seat(), peer(me.node, self.own_key.verifying_key(), "", me.seat()))],
        };
        let with_seat = |has_seat: bool| {
            nodes.iter().filter(|it| it.0.is_some() == has_seat).map(|it| it.1.clone()).collect()
        };
        Roster {
            shards,
            key: self.own_key.clone(),
            seats: with_seat(true),
            seatless: with_seat(false),
            shut_out: &self.retired_by(proven) - &[me.node].into(),
        }
    }
}

fn listings(cluster: &Cluster, charters: &[Arc<Charter>]) -> Vec<Listing> {
    let (mut listings, mut seen) = (Vec::new(), BTreeSet::new());
    for (epoch, terms) in charters.iter().map(|it| it.terms()).enumerate().rev() {
        let mirrors = if epoch == 0 { &cluster.mirrors } else { &terms.mirrors };
        let seats = (0..).map(ValidatorId).zip(&terms.seats);
        let seats = seats.map(|(seat, it)| (&it.node, it.keys.signing_key, Some(seat)));
        let nodes = seats.chain(mirrors.nodes().map(|(node, key)| (node, *key, None)));
        let last_listed = nodes.filter(|it| seen.insert(it.1)).map(|(node, key, seat)| Listing {
            node: cluster.locate(node),
            key: VerifyingKey::from_bytes(&key).expect("the charter has been checked"),
            seat,
            last_epoch: epoch as u64,
        });
        listings.splice(..0, last_listed);
    }
    listings
}
