//! The keys and charters of a scenario's changes. They follow from its seed, so every machine makes the same.
//!
//! Each machine and client has its own way to a node, and a charter can hold only one. So charters hold
//! addresses that nobody dials, and every copy of the cluster file has the real ones.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::RngExt;
use tidelog_ceremony::charter::{self, Candidate, Proposal};
use tidelog_core::{
    Ack, Addresses, ApprovedCharter, Cluster, Keyring, NodeId, Operator, SecretKeys, Signer,
    Statement, deal_coin,
};
use tidelog_node::found::Dealt;

use crate::scenario::{Change, Membership, Node, Scenario};

/// What it takes to draft and approve each change.
pub struct Charters {
    founders: Cluster,
    members: Membership,
    /// The secrets of each epoch's validators.
    secrets: Vec<BTreeMap<Node, SecretKeys>>,
    /// The coin's key for each epoch that changes the number of seats.
    coins: BTreeMap<usize, bytes::Bytes>,
    folder: PathBuf,
}

impl Charters {
    /// Those that follow the founding of `dealt`. Their files go into `folder`.
    pub fn new(scenario: &Scenario, dealt: &Dealt, folder: &Path) -> Self {
        let (mut founders, members) = (dealt.cluster.clone(), scenario.membership.clone());
        for (_, id) in members.ids() {
            founders.addresses_mut(id).into_iter().for_each(|it| *it = nowhere(id));
        }
        let mut rng = scenario.rng("later keys");
        let mut present = BTreeMap::from_iter((0..).zip(dealt.secrets().iter().cloned()));
        let mut secrets = vec![present.clone()];
        let mut coins = BTreeMap::new();
        for Change { leave, join, rekey, .. } in &members.changes {
            let left = Vec::from_iter(leave.iter().filter_map(|it| present.remove(it)));
            for (place, newcomer) in join.iter().enumerate() {
                let (signing, voting) = rng.random();
                let coin = left.get(place).map_or(SecretKeys::NO_COIN, |it| it.coin);
                present.insert(*newcomer, SecretKeys { signing, voting, coin, archive: None });
            }
            for node in rekey {
                present.insert(*node, present[node].rotated(founders.committee.id(), &mut rng));
            }
            // Drafting refuses a size for which there is no coin.
            if leave.len() != join.len()
                && let Ok((key, shares)) = deal_coin(present.len(), &mut rng)
            {
                coins.insert(secrets.len(), key);
                for (node, keys) in &mut present {
                    keys.coin = shares[members.seat(*node).expect("it is a member").index()];
                }
            }
            secrets.push(present.clone());
        }
        Self { founders, members, secrets, coins, folder: folder.into() }
    }

    /// All secrets that `node` ever has, oldest first.
    pub fn secrets_of(&self, node: Node) -> Vec<&SecretKeys> {
        let mut all = Vec::from_iter(self.secrets.iter().filter_map(|it| it.get(&node)));
        all.dedup_by_key(|it| (it.signing, it.coin));
        all
    }

    /// Where the charter of `epoch` is, once it is drafted.
    pub fn path(&self, epoch: usize) -> PathBuf {
        self.folder.join(format!("{epoch}.charter"))
    }

    /// Drafts the charter of `epoch`, and writes its file. `known` has the handovers before it.
    pub fn draft(&self, epoch: usize, known: &Cluster) -> Result<Proposal> {
        let mut cluster = self.founders.clone();
        known.handovers()[..epoch - 1].iter().try_for_each(|it| cluster.follow(it.clone()))?;
        let Change { leave, join, rekey, .. } = &self.members.changes[epoch - 1];
        let mut change = charter::Change {
            remove_seats: leave
                .iter()
                .skip(join.len())
                .filter_map(|it| self.members.seat(*it))
                .collect(),
            coin_key: self.coins.get(&epoch).cloned(),
            ..Default::default()
        };
        for (node, id) in
            self.members.ids().filter(|(it, _)| join.contains(it) || rekey.contains(it))
        {
            let (secrets, name) = (&self.secrets[epoch][&node], format!("spare-{node}"));
            let (keys, operator) = (secrets.member(), Operator { name, contact: String::new() });
            let candidate = match join.contains(&node) {
                true => Candidate::Newcomer { operator, addresses: nowhere(id), keys },
                false => Candidate::Rotation { cluster: cluster.committee.id(), node: id, keys },
            };
            let file = self.folder.join(format!("{epoch}-{node}.member"));
            candidate.write(&secrets.signing, &file)?;
            match self.members.seat(node).filter(|it| cluster.thresholds().contains(*it)) {
                Some(seat) => change.seats.push((seat, file)),
                None => change.add_seats.push(file),
            }
        }
        let proposal = charter::draft(&cluster, &self.folder.join("cluster.toml"), &change)?;
        std::fs::write(self.path(epoch), proposal.text())?;
        Ok(proposal)
    }

    /// The charter of `proposal`, with the approvals of a quorum.
    pub fn approve(&self, proposal: &Proposal) -> Result<ApprovedCharter> {
        let Proposal { present, next, .. } = proposal;
        let (epoch, statement) =
            (present.terms().epoch, Statement::Approve { charter: next.hash() });
        let approve = |secrets| {
            let keyring = Keyring::new(present.signers().clone(), secrets)?;
            Ok(Ack { signer: keyring.id(), signature: keyring.sign(&statement), epoch })
        };
        let quorum = self.secrets[epoch as usize].values().take(proposal.thresholds().q);
        let approvals = quorum.map(approve).collect::<Result<_>>()?;
        Ok(ApprovedCharter { charter: next.bytes().clone(), approvals })
    }
}

fn nowhere(NodeId(id): NodeId) -> Addresses {
    Addresses {
        peer: format!("node-{id}.invalid:7500"),
        client: format!("https://node-{id}.invalid:7400"),
    }
}
