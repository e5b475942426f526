//! The cluster file: the committee, and where to reach its members.
//!
//! Every validator and every client holds a copy. Names, addresses, quotas and mirrors are not part of the
//! cluster's identity, so they can change without a new founding. The file states the
//! identity too, so that a copy in which a part of it was changed is refused before it is used.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cluster::{AddressTable, HandoverTable};
use crate::codec::{blob, fixed};
use crate::file::{parse_toml, require_text};
use crate::{
    Addresses, Cluster, Committee, CommitteeError, Digest, FileError, KeyRetention, LaneRates,
    Member, Membership, Mirror, Mirrors, Node, NodeId, Operator, Parties, Party, Payer, Payers,
    Protocol, Quota, Rules, Shard, Thresholds, ValidatorId,
};

const VERSION: u32 = 2;
const FRESH_COPY: &str = "get a fresh copy of the file: only validators' names, contacts, addresses and quotas, and the mirrors, may be edited";
const IF_MISSING: &str = "name the cluster file that you were given, or make a local cluster with \
                          `tidelog dev`";

#[derive(Deserialize)]
struct Versioned {
    version: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ClusterFile {
    version: u32,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    rehearsal: bool,
    fingerprint: Digest,
    epoch: u64,
    #[serde(with = "blob")]
    coin_key: Bytes,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    agree: Option<u8>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    former_mirrors: BTreeSet<NodeId>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    former_mirror_names: BTreeSet<String>,
    rules: SharedRules,
    validator: Vec<Entry>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    added_seat: Vec<AddedSeat>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    payer: Vec<Payer>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    party: Vec<Party>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    mirror: Vec<MirrorTable>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    address: Vec<AddressTable>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    handover: Vec<HandoverTable>,
}

/// The rules, without the rates that the file lists with each validator.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SharedRules {
    #[serde(default, skip_serializing_if = "Protocol::is_default")]
    protocol: Protocol,
    window: u8,
    leader_views: u8,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    refuse_other_topics: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    key_retention: Option<KeyRetention>,
    quota: Quota,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    id: usize,
    name: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    contact: String,
    peer: String,
    client: String,
    #[serde(with = "fixed")]
    signing_key: [u8; 32],
    #[serde(with = "fixed")]
    voting_key: [u8; 96],
    #[serde(with = "fixed")]
    possession: [u8; 48],
    #[serde(default, skip_serializing_if = "LaneRates::is_empty")]
    quota: LaneRates,
}

/// The rates of a seat that no founder has held (rule H12).
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AddedSeat {
    seat: ValidatorId,
    quota: LaneRates,
}

/// One `[[mirror]]` table of a cluster file, not yet checked.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MirrorTable {
    id: NodeId,
    name: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    contact: String,
    peer: String,
    client: String,
    #[serde(with = "fixed")]
    signing_key: [u8; 32],
    /// Its `[[mirror.shard]]` tables, which have the same keys.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    shard: Vec<MirrorTable>,
}

impl From<MirrorTable> for Mirror {
    fn from(table: MirrorTable) -> Self {
        let MirrorTable { id, name, contact, peer, client, signing_key, shard } = table;
        let (operator, addresses) = (Operator { name, contact }, Addresses { peer, client });
        let shards = shard.into_iter().map(Self::from);
        let shards = shards.map(|Self { node, signing_key, .. }| Shard { node, signing_key });
        Self { node: Node { id, operator, addresses }, signing_key, shards: shards.collect() }
    }
}

impl From<Mirror> for MirrorTable {
    fn from(
        Mirror { node: Node { id, operator, addresses }, signing_key, shards }: Mirror,
    ) -> Self {
        let (Operator { name, contact }, Addresses { peer, client }) = (operator, addresses);
        let shard = shards.into_iter().map(|it| Mirror::new(it.node, it.signing_key).into());
        Self { id, name, contact, peer, client, signing_key, shard: shard.collect() }
    }
}

impl Cluster {
    /// Reads the file at `path`, and checks every key and address in it.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::parse(path, &require_text(path, IF_MISSING)?)
    }

    /// The same for the `text` that was read from `path`.
    pub fn parse(path: &Path, text: &str) -> Result<Self, FileError> {
        let Versioned { version } = parse_toml(path, text)?;
        if version != VERSION {
            let problem = format!("`version` is {version}, and this program reads {VERSION}");
            return Err(FileError::new(path, problem, "use the release that wrote the file"));
        }
        let ClusterFile {
            rehearsal,
            fingerprint,
            epoch,
            coin_key,
            agree,
            former_mirrors,
            former_mirror_names,
            rules,
            validator,
            added_seat,
            payer,
            party,
            mirror,
            address,
            handover,
            ..
        } = parse_toml(path, text)?;

        let SharedRules {
            protocol,
            window,
            leader_views,
            refuse_other_topics,
            key_retention,
            quota,
        } = rules;
        let payers = Payers::new(payer).map_err(|error| FileError::new(path, error, FRESH_COPY))?;
        let parties = Parties::new(party, refuse_other_topics)
            .map_err(|error| FileError::new(path, error, FRESH_COPY))?;
        if key_retention.is_some() != protocol.has_timestamps() {
            let problem = "`key_retention` belongs in a file with `protocol = 5`, and in no other";
            return Err(FileError::new(path, problem, FRESH_COPY));
        }
        let mut rules = Rules {
            protocol,
            window,
            leader_views,
            default_quota: quota,
            lane_rates: BTreeMap::new(),
            payers,
            key_retention: key_retention.unwrap_or_default(),
            parties,
        };
        let (mut members, mut addresses, mut operators) = (Vec::new(), Vec::new(), Vec::new());
        for (place, entry) in validator.into_iter().enumerate() {
            let Entry {
                id,
                name,
                contact,
                peer,
                client,
                signing_key,
                voting_key,
                possession,
                quota,
            } = entry;
            if id != place {
                let problem = format!("`id` is {id} where validator {place} should be");
                return Err(FileError::new(path, problem, "list all validators in order, from 0"));
            }
            let reach = Addresses { peer, client };
            reach.check().map_err(|(key, remedy)| {
                FileError::new(path, format!("`{key}` of validator {id} is no address"), remedy)
            })?;
            let operator = Operator { name, contact };
            operator.check().map_err(|(key, remedy)| {
                FileError::new(path, format!("`{key}` of validator {id} is malformed"), remedy)
            })?;
            if !quota.is_empty() {
                rules.lane_rates.insert(ValidatorId(id as u16), quota);
            }
            members.push(Member { signing_key, voting_key, possession });
            operators.push(operator);
            addresses.push(reach);
        }
        for AddedSeat { seat, quota } in added_seat {
            let is_added = (members.len()..*Thresholds::SIZES.end()).contains(&seat.index());
            if !is_added || rules.lane_rates.insert(seat, quota).is_some() {
                let problem = format!(
                    "seat {seat} of an `[[added_seat]]` is repeated, or is none that a charter can add"
                );
                return Err(FileError::new(
                    path,
                    problem,
                    "list each seat once, and give a founder's `quota` in its `[[validator]]`",
                ));
            }
        }
        let committee = Committee::new(Membership { epoch, rules, members, coin_key });
        let committee = committee.map_err(|error| {
            let remedy = match error {
                CommitteeError::Rule {
                    key: "protocol" | "window" | "leader_views" | "key_retention",
                    ..
                } => FRESH_COPY,
                CommitteeError::Rule { .. } | CommitteeError::LaneRate { .. } => {
                    "set it so in every copy of this file"
                }
                _ => FRESH_COPY,
            };
            FileError::new(path, error, remedy)
        })?;
        if committee.id() != fingerprint {
            let problem = "`fingerprint` does not match: `epoch`, `protocol`, `window`, \
                           `leader_views`, `key_retention` or a key has been changed";
            return Err(FileError::new(path, problem, FRESH_COPY));
        }
        let mirrors = mirror.into_iter().map(Mirror::from).collect();
        Self {
            former_mirrors,
            former_mirror_names,
            is_rehearsal: rehearsal,
            ..Self::new(Arc::new(committee), addresses, operators)
        }
        .with_mirrors(mirrors, agree.unwrap_or(0))
        .and_then(|cluster| cluster.with_tables(handover, address))
        .map_err(|(problem, remedy)| FileError::new(path, problem, remedy))
    }

    /// The same validators with these `mirrors`, or else what is wrong with the list and the remedy. An
    /// `agree` of 0 means that readers rely on no mirror.
    pub fn with_mirrors(self, mirrors: Vec<Mirror>, agree: u8) -> Result<Self, (String, String)> {
        let members = &self.committee.membership().members;
        let mut names = BTreeSet::from_iter(self.operators.iter().map(|it| &it.name));
        let mut ports =
            BTreeSet::from_iter(self.addresses.iter().flat_map(|it| [&it.peer, &it.client]));
        for (node, signing_key) in mirrors.iter().flat_map(Mirror::nodes) {
            let wrong = |key: &str, problem: &str, remedy: &str| {
                Err((format!("`{key}` of mirror {} {problem}", node.id), remedy.to_owned()))
            };
            if let Err((key, remedy)) = node.check() {
                return wrong(key, "is malformed", remedy);
            }
            if usize::from(node.id.0) < members.len() {
                return wrong(
                    "id",
                    "is a validator's",
                    &format!("number mirrors from {}", members.len()),
                );
            }
            if members.iter().any(|it| it.signing_key == *signing_key) {
                return wrong(
                    "signing_key",
                    "is a validator's",
                    "give the mirror a key of its own",
                );
            }
            if !names.insert(&node.operator.name) {
                return wrong("name", "is another node's", "give each node a name of its own");
            }
            for (key, port) in [("peer", &node.addresses.peer), ("client", &node.addresses.client)]
            {
                if !ports.insert(port) || node.addresses.are_one_port() {
                    return wrong(key, "is listed twice", "give each node two ports of its own");
                }
            }
        }
        let remedy = "correct `agree` or the `[[mirror]]` tables";
        let mirrors = Mirrors::new(mirrors, agree).map_err(|it| (it.to_string(), remedy.into()))?;
        Ok(Self { mirrors, ..self })
    }

    /// Where the validator or mirror `id` is reached in epoch 0.
    pub fn addresses_mut(&mut self, id: NodeId) -> Option<&mut Addresses> {
        self.addresses.get_mut(usize::from(id.0)).or_else(|| self.mirrors.addresses_mut(id))
    }

    /// The text of its cluster file.
    pub fn to_toml(&self) -> String {
        let Membership { epoch, rules, members, coin_key } = self.committee.membership().clone();
        let Rules {
            protocol,
            window,
            leader_views,
            default_quota: quota,
            lane_rates,
            payers,
            key_retention,
            parties,
        } = rules;
        let key_retention = protocol.has_timestamps().then_some(key_retention);
        let refuse_other_topics = parties.refuses_other_topics();
        let rules = SharedRules {
            protocol,
            window,
            leader_views,
            refuse_other_topics,
            key_retention,
            quota,
        };
        let entry = |(id, Member { signing_key, voting_key, possession }): (usize, Member)| {
            let Addresses { peer, client } = self.addresses[id].clone();
            let Operator { name, contact } = self.operators[id].clone();
            let quota = lane_rates.get(&ValidatorId(id as u16)).copied().unwrap_or_default();
            Entry { id, name, contact, peer, client, signing_key, voting_key, possession, quota }
        };
        let added = lane_rates.range(ValidatorId(members.len() as u16)..);
        let added_seat = added.map(|(&seat, &quota)| AddedSeat { seat, quota }).collect();
        let validator = members.into_iter().enumerate().map(entry).collect();
        let fingerprint = self.committee.id();
        let (version, payer) = (VERSION, payers.into());
        let agree = self.mirrors.agree().map(|agree| agree as u8);
        let mirror = self.mirrors.iter().cloned().map(MirrorTable::from).collect();
        let file = ClusterFile {
            version,
            rehearsal: self.is_rehearsal,
            fingerprint,
            epoch,
            coin_key,
            agree,
            former_mirrors: self.former_mirrors.clone(),
            former_mirror_names: self.former_mirror_names.clone(),
            rules,
            validator,
            added_seat,
            payer,
            party: parties.iter().cloned().collect(),
            mirror,
            address: self.lineage.address_tables(),
            handover: self.lineage.handover_tables(),
        };
        format!(
            "# A Tidelog cluster. It holds no secret. Only validators' names, contacts, addresses and quotas, and the mirrors, may be edited.\n\n{}",
            toml::to_string(&file).expect("the file is made of strings, numbers and tables")
        )
    }
}
