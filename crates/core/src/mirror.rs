//! Mirrors: nodes that download, check and serve the log, and have no vote (rule U1).
//!
//! They are listed in the cluster file, but are no part of the committee or of the cluster's
//! identity, so they can come and go while it runs. No [`Verifier`] knows their
//! keys, and so nothing that a mirror signs counts towards f + 1.

use std::ops::Range;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::codec::fixed;
use crate::{Addresses, Committee, Operator, Thresholds, ValidatorId, Verifier};

/// The most mirrors of one cluster. It bounds what all of them together can cost a validator.
pub const MAX_MIRRORS: usize = 64;

/// One mirror of the cluster file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mirror {
    /// Its number among the peers, which is one of [`Thresholds::mirror_ids`]. No lane and no chunk
    /// has that number.
    pub id: ValidatorId,
    /// Ed25519. No validator and no other mirror has the same.
    pub signing_key: [u8; 32],
    /// Where it is.
    pub addresses: Addresses,
    /// Who runs it.
    pub operator: Operator,
}

impl Thresholds {
    /// The numbers that mirrors may have: the [`MAX_MIRRORS`] that follow the validators'.
    pub fn mirror_ids(self) -> Range<usize> {
        self.n..self.n + MAX_MIRRORS
    }

    /// Whether `id` is one of those.
    pub fn is_mirror(self, id: ValidatorId) -> bool {
        self.mirror_ids().contains(&id.index())
    }

    /// The chunk that the node `id` keeps of a mended batch (rule S3). A validator keeps its own. A
    /// mirror has none, and keeps some validator's to remember the root.
    pub fn chunk_of(self, id: ValidatorId) -> ValidatorId {
        ValidatorId((id.index() % self.n) as u16)
    }
}

impl Mirror {
    /// Its table, to be added to the end of a cluster file.
    pub fn to_toml(&self) -> String {
        let table = toml::to_string(&MirrorEntry::from(self)).expect("it is strings and a number");
        format!("[[mirror]]\n{table}")
    }
}

/// A `[[mirror]]` table.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct MirrorEntry {
    id: u16,
    name: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    contact: String,
    peer: String,
    client: String,
    #[serde(with = "fixed")]
    signing_key: [u8; 32],
}

impl From<&Mirror> for MirrorEntry {
    fn from(mirror: &Mirror) -> Self {
        let Mirror { id, signing_key, addresses, operator } = mirror.clone();
        let (Addresses { peer, client }, Operator { name, contact }) = (addresses, operator);
        Self { id: id.0, name, contact, peer, client, signing_key }
    }
}

/// Checks the entries, and sorts them by id. An error is the problem and its remedy.
pub(crate) fn check_mirrors(
    committee: &Committee,
    entries: Vec<MirrorEntry>,
) -> Result<Vec<Mirror>, (String, String)> {
    let ids = committee.thresholds().mirror_ids();
    let mut mirrors = Vec::<Mirror>::new();
    for MirrorEntry { id, name, contact, peer, client, signing_key } in entries {
        let (addresses, operator) = (Addresses { peer, client }, Operator { name, contact });
        let malformed = |(key, remedy): (&str, &str)| {
            (format!("`{key}` of mirror {id} is malformed"), remedy.to_owned())
        };
        let id = ValidatorId(id);
        if !ids.contains(&id.index()) || mirrors.iter().any(|other| other.id == id) {
            let (first, last) = (ids.start, ids.end - 1);
            let remedy = format!("give each mirror a number of its own, from {first} to {last}");
            return Err((format!("a mirror cannot have `id` {id}"), remedy));
        }
        addresses.check().and(operator.check()).map_err(malformed)?;
        if !VerifyingKey::from_bytes(&signing_key).is_ok_and(|key| !key.is_weak()) {
            return Err(malformed(("signing_key", "copy it again from the mirror's operator")));
        }
        let validators = committee.charter().members.iter().map(|member| member.signing_key);
        if validators.chain(mirrors.iter().map(|it| it.signing_key)).any(|key| key == signing_key) {
            let problem = format!("mirror {id} has the key of a validator or of another mirror");
            return Err((problem, "make a new key for it".into()));
        }
        mirrors.push(Mirror { id, signing_key, addresses, operator });
    }
    mirrors.sort_by_key(|mirror| mirror.id);
    Ok(mirrors)
}
