//! A checked cluster file, the epochs that it knows of, and where their nodes are (rules H1 and H5).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, blob};
use crate::{
    Ack, Addresses, Block, Charter, Committee, Digest, Epoch, Handover, HandoverError, Member,
    Membership, Mirrors, Node, NodeId, Operator, PartyLists, Payers, ProofError, Receipt, Seat,
    Sizes, Slot, Terms, Thresholds, ValidatorId, Verifier, verify_acks,
};

/// What has happened since the founding, checked.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lineage {
    handovers: Vec<Arc<Handover>>,
    /// The charter of each of those.
    charters: Vec<Arc<Charter>>,
    overrides: BTreeMap<NodeId, Addresses>,
}

/// One `[[handover]]` table: what has begun `epoch`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HandoverTable {
    epoch: u64,
    #[serde(with = "blob")]
    proof: Bytes,
}

/// One `[[address]]` table: where this copy reaches a node, whatever any charter says.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AddressTable {
    id: NodeId,
    peer: String,
    client: String,
}

impl Cluster {
    /// The newest epoch that it knows.
    pub fn epoch(&self) -> u64 {
        self.lineage.handovers.len() as u64
    }

    /// What has ended each earlier epoch, from epoch 0 on.
    pub fn handovers(&self) -> &[Arc<Handover>] {
        &self.lineage.handovers
    }

    /// The newest charter.
    pub fn charter(&self) -> Arc<Charter> {
        self.lineage.charters.last().cloned().unwrap_or_else(|| Arc::new(Charter::founding(self)))
    }

    /// The newest committee. Unlike [`Self::charter`], this copies and hashes nothing.
    pub fn signers(&self) -> &Arc<Committee> {
        self.lineage.charters.last().map_or(&self.committee, |it| it.signers())
    }

    /// The numbers of seats up to the newest epoch.
    pub fn sizes(&self) -> &Sizes {
        self.signers().sizes()
    }

    /// The parties up to the newest epoch.
    pub fn party_lists(&self) -> &PartyLists {
        self.signers().party_lists()
    }

    /// The thresholds of the newest epoch.
    pub fn thresholds(&self) -> Thresholds {
        self.sizes().newest()
    }

    /// The charter of every epoch, from epoch 0 on.
    pub fn charters(&self) -> Vec<Arc<Charter>> {
        [&[Arc::new(Charter::founding(self))], &self.lineage.charters[..]].concat()
    }

    /// Goes on to the next epoch, if `handover` ends the newest.
    pub fn follow(&mut self, handover: Arc<Handover>) -> Result<(), HandoverError> {
        if !handover.has_its_table() {
            return Err(HandoverError::Accounts);
        }
        let charter = handover.proof.verify(&self.charter())?;
        self.lineage.charters.push(Arc::new(charter));
        self.lineage.handovers.push(handover);
        Ok(())
    }

    /// Verifies `receipt` with the keys of its own epoch, which may have signed nothing beyond its last block
    /// (rule H9). If that is not the newest, the receipt is only as good as those retired keys are secret.
    pub fn verify(&self, receipt: &Receipt) -> Result<(), ProofError> {
        let (named, known) = (receipt.epoch(), self.epoch());
        if named > known {
            return Err(ProofError::OtherEpoch { named, known });
        }
        let charter = (named as usize).checked_sub(1).map(|at| &self.lineage.charters[at]);
        receipt.verify(&**charter.map_or(&self.committee, |it| it.signers()))?;
        match self.lineage.handovers.get(named as usize) {
            Some(end) if !receipt.ends_by(&end.proof.block) => Err(ProofError::BeyondEpoch(named)),
            _ => Ok(()),
        }
    }

    /// Checks `acks` of any known epoch on the last of `blocks`, and returns that epoch. It must not
    /// have ended before any of the blocks.
    pub fn verify_order(&self, blocks: &[Block], acks: &[Ack]) -> Result<u64, ProofError> {
        let (named, known) = (acks.first().map_or(0, |it| it.epoch), self.epoch());
        if named > known {
            return Err(ProofError::OtherEpoch { named, known });
        }
        let charter = (named as usize).checked_sub(1).map(|at| &self.lineage.charters[at]);
        let signers = charter.map_or(&self.committee, |it| it.signers());
        verify_acks(&**signers, &Block::last_of_chain(blocks)?.statement(), acks)?;
        let end = self.lineage.handovers.get(named as usize);
        let is_within = end.is_none_or(|end| blocks.iter().all(|it| it.ends_by(&end.proof.block)));
        is_within.then_some(named).ok_or(ProofError::BeyondEpoch(named))
    }

    /// Whether more than f signing keys of `epoch` are known to be retired. Nobody need guard those any more, and
    /// together they can sign any proof of that epoch (rule H9).
    pub fn retired_keys_can_forge(&self, epoch: u64) -> bool {
        let (charters, present) = (self.charters(), self.charter());
        let is_retired = |key| present.terms().seats.iter().all(|it| it.keys.signing_key != key);
        usize::try_from(epoch).ok().and_then(|it| charters.get(it)).is_some_and(|charter| {
            let seats = charter.terms().seats.iter();
            seats.filter(|it| is_retired(it.keys.signing_key)).count()
                > charter.signers().thresholds().f
        })
    }

    /// Takes the epochs of `other`, if that is a copy of the same cluster's file and knows more of them.
    pub fn catch_up_with(&mut self, other: &Self) {
        if other.committee.id() == self.committee.id() && other.epoch() > self.epoch() {
            self.lineage.handovers.clone_from(&other.lineage.handovers);
            self.lineage.charters.clone_from(&other.lineage.charters);
        }
    }

    /// Goes on to `epoch`, which a node of this cluster has entered. Returns whether that is news.
    pub fn catch_up_to(&mut self, epoch: &Epoch) -> bool {
        let before = self.epoch();
        for handover in epoch.handovers.iter().skip(self.lineage.handovers.len()) {
            // The last charter's keys need no second check, which would take a pairing each.
            if self.epoch() + 1 == epoch.number() {
                self.lineage.charters.push(epoch.charter.clone());
                self.lineage.handovers.push(handover.clone());
            } else if self.follow(handover.clone()).is_err() {
                break;
            }
        }
        self.epoch() > before
    }

    /// Whether it was founded with time, so that its log has no part from before that (rule X16).
    pub fn has_time_from_start(&self) -> bool {
        self.committee.membership().rules.protocol.has_time()
    }

    /// The payers of the newest epoch. They include every earlier account, under the same name.
    pub fn payers(&self) -> &Payers {
        let founders = &self.committee.membership().rules.payers;
        self.lineage.charters.last().map_or(founders, |it| &it.terms().payers)
    }

    /// The holders of the seats in the newest epoch.
    pub fn validators(&self) -> Vec<Node> {
        self.charter().terms().seats.iter().map(|seat| self.locate(&seat.node)).collect()
    }

    /// The mirrors of the newest epoch. Only in epoch 0 are they those of the `[[mirror]]` tables.
    pub fn present_mirrors(&self) -> Mirrors {
        let listed = self.lineage.charters.last().map_or(&self.mirrors, |it| &it.terms().mirrors);
        listed.map_nodes(|node| self.locate(node))
    }

    /// A charter's `node`, at the addresses by which this copy reaches it.
    ///
    /// An `[[address]]` table always holds. So does an address or a contact in the node's own table, which may differ
    /// between copies, until a charter has another than the first charter had.
    pub fn locate(&self, node: &Node) -> Node {
        let mut located = node.clone();
        let first =
            self.lineage.charters.first().and_then(|it| listing(it, node.id)).unwrap_or(node);
        let mirror = || Some(&self.mirrors.nodes().find(|it| it.0.id == node.id)?.0.operator);
        if let Some(own) = self.operators.get(usize::from(node.id.0)).or_else(mirror)
            && node.operator.contact == first.operator.contact
        {
            located.operator.contact.clone_from(&own.contact);
        }
        if let Some(addresses) = self.lineage.overrides.get(&node.id) {
            located.addresses.clone_from(addresses);
        } else if let Some(own) = self.own_table(node.id) {
            let first = &first.addresses;
            if node.addresses.peer == first.peer {
                located.addresses.peer.clone_from(&own.peer);
            }
            if node.addresses.client == first.client {
                located.addresses.client.clone_from(&own.client);
            }
        }
        located
    }

    /// Has `change` edit where the validator or mirror `id` is reached, in this epoch and all later ones, for
    /// whoever takes another way to it. Returns whether any epoch so far has had such a node.
    pub fn redirect(&mut self, id: NodeId, change: impl FnOnce(&mut Addresses)) -> bool {
        let listed = self.lineage.charters.iter().rev().find_map(|it| listing(it, id));
        let unlisted = || self.lineage.overrides.get(&id).or(self.own_table(id)).cloned();
        let Some(mut addresses) = listed.map(|it| self.locate(it).addresses).or_else(unlisted)
        else {
            return false;
        };
        change(&mut addresses);
        self.set_addresses(id, addresses);
        true
    }

    /// Gives the node `id` an `[[address]]` table, even if no charter lists it yet.
    pub fn set_addresses(&mut self, id: NodeId, addresses: Addresses) {
        self.addresses_mut(id).into_iter().for_each(|own| own.clone_from(&addresses));
        self.lineage.overrides.insert(id, addresses);
    }

    fn own_table(&self, id: NodeId) -> Option<&Addresses> {
        let mirror = || self.mirrors.nodes().find(|it| it.0.id == id);
        self.addresses.get(usize::from(id.0)).or_else(|| Some(&mirror()?.0.addresses))
    }

    /// The text to append to a copy of the file that knows the epochs up to `epoch`.
    pub fn handover_tables(&self, epoch: u64) -> String {
        let later = self.lineage.handover_tables().into_iter().filter(|it| it.epoch > epoch);
        let text = |table| toml::to_string(&table).expect("it is a number and a string");
        later.map(|table| format!("\n[[handover]]\n{}", text(table))).collect()
    }

    /// The same cluster with these tables, or else what is wrong with them and the remedy.
    pub(crate) fn with_tables(
        mut self,
        handovers: Vec<HandoverTable>,
        overrides: Vec<AddressTable>,
    ) -> Result<Self, (String, String)> {
        for HandoverTable { epoch, proof } in handovers {
            let next = self.epoch() + 1;
            let followed = match codec::decode(&proof) {
                _ if epoch != next => Err(format!("that of epoch {next} must come here")),
                Ok(handover) => self.follow(Arc::new(handover)).map_err(|why| why.to_string()),
                Err(_) => Err("its `proof` is damaged".into()),
            };
            followed.map_err(|why| {
                let remedy =
                    "delete that table and the later ones, and run `tidelog charter update`";
                (format!("the `[[handover]]` of epoch {epoch} is refused: {why}"), remedy.into())
            })?;
        }
        for AddressTable { id, peer, client } in overrides {
            let addresses = Addresses { peer, client };
            addresses.check().map_err(|(key, remedy)| {
                (format!("`{key}` in the `[[address]]` of node {id} is no address"), remedy.into())
            })?;
            self.addresses_mut(id).into_iter().for_each(|own| own.clone_from(&addresses));
            if self.lineage.overrides.insert(id, addresses).is_some() {
                return Err((format!("node {id} has two `[[address]]` tables"), "keep one".into()));
            }
        }
        Ok(self)
    }
}

fn listing(charter: &Charter, id: NodeId) -> Option<&Node> {
    charter.terms().nodes().map(|(node, _)| node).find(|node| node.id == id)
}

impl Lineage {
    pub fn handover_tables(&self) -> Vec<HandoverTable> {
        let table = |(epoch, handover)| HandoverTable { epoch, proof: codec::encode(handover) };
        (1..).zip(self.handovers.iter().map(|it| &**it)).map(table).collect()
    }

    pub fn address_tables(&self) -> Vec<AddressTable> {
        let table = |(id, Addresses { peer, client })| AddressTable { id, peer, client };
        self.overrides.clone().into_iter().map(table).collect()
    }
}

impl Charter {
    /// The charter that a cluster file stands for, whose hash is the cluster's id. Its bytes are never
    /// sent, since names and addresses may differ between copies of that file. For the same reason it has
    /// no mirror, and so binds the next charter to none.
    pub fn founding(cluster: &Cluster) -> Self {
        let Cluster { committee, addresses, operators, .. } = cluster;
        let Membership { epoch, rules, members, coin_key } = committee.membership().clone();
        let seat = |(seat, keys): (ValidatorId, Member)| {
            let (operator, addresses) =
                (operators[seat.index()].clone(), addresses[seat.index()].clone());
            let node = Node { id: NodeId::founder(seat), operator, addresses };
            Seat { node, keys, coin_share: seat.0 }
        };
        let extension = rules.extension();
        let seats = Vec::from_iter(committee.thresholds().validators().zip(members).map(seat));
        let mut terms = Terms {
            cluster: committee.id(),
            epoch,
            previous: Digest::ZERO,
            protocol: rules.protocol,
            window: rules.window,
            leader_views: rules.leader_views,
            last_node: seats.iter().map(|it| it.node.id).max().unwrap_or_default(),
            seats,
            coin_key,
            payers: rules.payers,
            mirrors: Mirrors::default(),
            first_leader: ValidatorId(0),
            keep_from: Slot(0),
            extension,
        };
        terms.amend(rules.protocol, |it| it.parties = rules.parties);
        let bytes = codec::encode(&terms);
        Self { terms, bytes, hash: committee.id(), signers: committee.clone() }
    }
}

/// A checked cluster file. Its fields are those of epoch 0, and [`Self::charter`] is what holds now.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// Who the validators are.
    pub committee: Arc<Committee>,
    /// Where they are, in the order of their ids.
    pub addresses: Vec<Addresses>,
    /// Who runs them, likewise.
    pub operators: Vec<Operator>,
    /// The nodes that serve reads and have no seat, and how many of them must agree (rule U2).
    pub mirrors: Mirrors,
    /// The ids of the mirrors that were taken off that list, which no charter gives out again (rule J2).
    pub former_mirrors: BTreeSet<NodeId>,
    /// Their names, by which ports shut their clients out.
    pub former_mirror_names: BTreeSet<String>,
    /// Whether nobody relies on its log, so that validators on loopback drop two guards (rules T4 and X18).
    pub is_rehearsal: bool,
    pub(crate) lineage: Lineage,
}

impl Cluster {
    /// A cluster without mirrors.
    pub fn new(
        committee: Arc<Committee>,
        addresses: Vec<Addresses>,
        operators: Vec<Operator>,
    ) -> Self {
        Self {
            committee,
            addresses,
            operators,
            mirrors: Mirrors::default(),
            former_mirrors: BTreeSet::new(),
            former_mirror_names: BTreeSet::new(),
            is_rehearsal: false,
            lineage: Lineage::default(),
        }
    }
}
