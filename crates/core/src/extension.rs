//! What a charter says beyond its fixed fields (rule H1).
//!
//! From protocol 5 on, the extension is a list of parts, each with a name and a version. So a new
//! setting changes the bytes of no other. A charter with a part that this release does not know is
//! refused, since nobody here would obey it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, blob};
use crate::{Account, NodeId, Parties, Protocol, Shard};

/// How long gateways must remember an idempotency key (rule T6).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRetention {
    /// That of every account which has none of its own.
    pub seconds: u32,
    /// The accounts that have their own, also in seconds.
    #[serde(default)]
    pub accounts: BTreeMap<Account, u32>,
}

impl Default for KeyRetention {
    fn default() -> Self {
        Self { seconds: 24 * 3600, accounts: BTreeMap::new() }
    }
}

impl KeyRetention {
    /// That of `account`.
    pub fn of(&self, account: Account) -> Duration {
        Duration::from_secs((*self.accounts.get(&account).unwrap_or(&self.seconds)).into())
    }

    /// Whether every account keeps its keys for some time.
    pub(crate) fn is_sound(&self) -> bool {
        self.accounts.values().chain([&self.seconds]).all(|seconds| *seconds > 0)
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// The settings in a charter's `extension`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extension {
    /// The former validators that may hand nothing on from this epoch on, whatever later charters
    /// say (rule H14). Charters have them from protocol 4 on.
    pub expelled: BTreeSet<NodeId>,
    /// Charters state it from protocol 5 on.
    pub key_retention: KeyRetention,
    /// Who can read which payments, likewise. Without any, payments are in the clear (rule Y1).
    pub parties: Parties,
    /// The shards of each mirror that has any (rule U8), from protocol 5 on. [`Charter::new`]
    /// writes here what the mirrors of its terms list.
    ///
    /// [`Charter::new`]: crate::Charter::new
    pub shards: BTreeMap<NodeId, Vec<Shard>>,
}

#[derive(Serialize, Deserialize)]
struct Part {
    name: String,
    version: u16,
    #[serde(with = "blob")]
    body: Bytes,
}

#[derive(Deserialize)]
struct Parts(#[serde(deserialize_with = "codec::at_most::<64, _, _>")] Vec<Part>);

/// The name and the version of each part.
const EXPELLED: (&str, u16) = ("expelled", 1);
const KEY_RETENTION: (&str, u16) = ("key_retention", 1);
const PARTIES: (&str, u16) = ("parties", 1);
const SHARDS: (&str, u16) = ("shards", 1);

impl Part {
    fn new((name, version): (&str, u16), body: &impl Serialize) -> Self {
        Self { name: name.into(), version, body: codec::encode(body) }
    }
}

impl Extension {
    /// Its one encoding, as far as a charter of `protocol` can hold it. Parts rise by name.
    pub fn encode(&self, protocol: Protocol) -> Bytes {
        let expelled = Some(&self.expelled).filter(|it| !it.is_empty());
        if protocol.has_timestamps() {
            let parts = [
                expelled.map(|it| Part::new(EXPELLED, it)),
                Some(Part::new(KEY_RETENTION, &self.key_retention)),
                (!self.parties.is_empty()).then(|| Part::new(PARTIES, &self.parties)),
                (!self.shards.is_empty()).then(|| Part::new(SHARDS, &self.shards)),
            ];
            return codec::encode(&Vec::from_iter(parts.into_iter().flatten()));
        }
        expelled.filter(|_| protocol == Protocol::EXPELLING).map(codec::encode).unwrap_or_default()
    }

    /// What `bytes` say in a charter of `protocol`, or `None` unless they are its one encoding.
    pub fn decode(protocol: Protocol, bytes: &[u8]) -> Option<Self> {
        let mut extension = Self::default();
        if protocol.has_timestamps() {
            for Part { name, version, body } in codec::decode::<Parts>(bytes).ok()?.0 {
                match (name.as_str(), version) {
                    EXPELLED => extension.expelled = codec::decode(&body).ok()?,
                    KEY_RETENTION => extension.key_retention = codec::decode(&body).ok()?,
                    PARTIES => extension.parties = codec::decode(&body).ok()?,
                    SHARDS => extension.shards = codec::decode(&body).ok()?,
                    _ => return None,
                }
            }
        } else if !bytes.is_empty() {
            extension.expelled = codec::decode(bytes).ok()?;
        }
        (extension.encode(protocol) == bytes).then_some(extension)
    }
}
