//! The file as it is written. Values that can be wrong keep their place, to name their line.

use std::fmt;
use std::time::Duration;

use serde::Deserialize;
use serde::de::{self, Deserializer, IntoDeserializer, Visitor};
use tidelog_client::Receipts;
use toml::Spanned;

use super::{How, Metric};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    #[serde(default)]
    pub about: String,
    pub nodes: Spanned<i64>,
    pub spares: Option<Spanned<u16>>,
    pub mirrors: Option<Spanned<u16>>,
    pub shards: Option<Spanned<u16>>,
    pub seed: Option<u64>,
    pub seconds: Spanned<Amount>,
    pub settle_seconds: Option<Amount>,
    pub vote_only: Option<Spanned<String>>,
    pub network: Option<Network>,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub link: Vec<Spanned<Link>>,
    #[serde(default)]
    pub load: Vec<Spanned<Load>>,
    #[serde(default)]
    pub reader: Vec<Reader>,
    #[serde(default)]
    pub event: Vec<Spanned<Event>>,
    #[serde(default)]
    pub expect: Vec<Spanned<Expect>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub regions: Option<Spanned<Vec<String>>>,
    pub rtt_ms: Option<Spanned<Vec<Vec<Amount>>>>,
    pub jitter_ms: Option<Amount>,
    pub queue_ms: Option<Amount>,
    pub loss_percent: Option<Spanned<Amount>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    pub chunk_store_mb: Option<u64>,
    pub whole_log_mb: Option<u64>,
    pub lane_batches_per_s: Option<u32>,
    pub lane_mb_per_s: Option<Spanned<Amount>>,
    pub lane_tx_per_s: Option<Spanned<Amount>>,
    pub sync_ms: Option<Amount>,
    pub witness_ms: Option<Amount>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub nodes: Option<Spanned<String>>,
    pub mbps: Option<Amount>,
    pub up_mbps: Option<Amount>,
    pub down_mbps: Option<Amount>,
    pub trace: Option<Spanned<String>>,
    pub queue_ms: Option<Amount>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    pub name: Spanned<String>,
    pub nodes: Option<Spanned<String>>,
    pub tx_per_s: Amount,
    pub tx_bytes: Option<Spanned<Sizes>>,
    pub zipf: Option<Amount>,
    pub clients_per_node: Option<Spanned<u32>>,
    pub failover: Option<bool>,
    // Gains a load that competes for its validator's link; that was not measured by itself. Off so that a
    // scenario's links carry only the validators' traffic. Turn it on for clients outside the member's
    // network. See journal/decisions/reading/receipts.md.
    pub remote: Option<bool>,
    pub place: Option<Place>,
    pub mbps: Option<Spanned<Amount>>,
    pub via: Option<Spanned<Via>>,
    pub receipts: Option<Receipts>,
    pub topics: Option<Spanned<u32>>,
    pub resent_share: Option<Spanned<Amount>>,
    pub deadline_ms: Option<Spanned<u32>>,
    pub from: Option<Spanned<Amount>>,
    pub until: Option<Spanned<Amount>>,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Place {
    #[default]
    Anywhere,
    Member,
    Outside,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Via {
    Library,
    Gateway,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, expecting = "expected a number of bytes, or [min, max]")]
pub enum Sizes {
    Fixed(usize),
    Between(usize, usize),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reader {
    pub nodes: Option<Spanned<String>>,
    pub mode: Option<Mode>,
    pub reads_per_s: Option<Spanned<Amount>>,
    pub verify: Option<Spanned<bool>>,
    pub topic: Option<Spanned<u32>>,
    pub mbps: Option<Spanned<Amount>>,
    pub from: Option<Spanned<Amount>>,
    pub signers: Option<Spanned<String>>,
    pub agree: Option<Spanned<usize>>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    Follow,
    Current,
    Payee,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub at: Spanned<Amount>,
    #[serde(rename = "for")]
    pub lasts: Option<Amount>,
    pub every: Option<Spanned<Amount>>,
    pub nodes: Option<Spanned<String>>,
    #[serde(rename = "do")]
    pub verb: Spanned<Verb>,
    pub mbps: Option<Spanned<Amount>>,
    pub up_mbps: Option<Spanned<Amount>>,
    pub down_mbps: Option<Spanned<Amount>>,
    pub ms: Option<Spanned<Amount>>,
    // Gains a cut whose nodes still hear the rest. Off because the usual cut is in both directions. Turn it
    // on to rehearse a dead uplink. Its gain was not measured, and it has no journal entry.
    pub one_way: Option<Spanned<bool>>,
    pub share: Option<Spanned<Amount>>,
    pub to: Option<Spanned<Amount>>,
    pub files: Option<Spanned<usize>>,
    pub how: Option<Spanned<Hows>>,
    pub batches_per_s: Option<Spanned<Amount>>,
    pub batch_bytes: Option<Spanned<usize>>,
    pub victims: Option<Spanned<String>>,
    pub join: Option<Spanned<String>>,
    pub rekey: Option<Spanned<String>>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verb {
    Throttle,
    Delay,
    Cut,
    Pause,
    Starve,
    Kill,
    Wipe,
    RollBack,
    Corrupt,
    FillDisk,
    KillGateway,
    Lie,
    Change,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expect {
    pub metric: Metric,
    pub load: Option<Spanned<String>>,
    pub nodes: Option<Spanned<String>>,
    pub from: Option<Spanned<Amount>>,
    pub until: Option<Spanned<Amount>>,
    pub min: Option<f64>,
    pub max: Option<f64>,
}

/// A number that is safe to use as a time or a rate.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "f64")]
pub struct Amount(pub f64);

impl Amount {
    pub fn seconds(self) -> Duration {
        Duration::from_secs_f64(self.0)
    }

    pub fn millis(self) -> Duration {
        Duration::from_secs_f64(self.0 / 1e3)
    }
}

impl TryFrom<f64> for Amount {
    type Error = String;

    fn try_from(value: f64) -> Result<Self, String> {
        if (0.0..=1e9).contains(&value) {
            Ok(Self(value))
        } else {
            Err(format!("expected a number from 0 to 1e9, found {value}"))
        }
    }
}

/// One lie or a list. An untagged enum would hide which names are known.
pub struct Hows(pub Vec<How>);

impl<'de> Deserialize<'de> for Hows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(OneOrMore).map(Self)
    }
}

struct OneOrMore;

impl<'de> Visitor<'de> for OneOrMore {
    type Value = Vec<How>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the name of a lie, or a list of names")
    }

    fn visit_str<E: de::Error>(self, name: &str) -> Result<Vec<How>, E> {
        How::deserialize(name.into_deserializer()).map(|how| vec![how])
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, names: A) -> Result<Vec<How>, A::Error> {
        Vec::deserialize(de::value::SeqAccessDeserializer::new(names))
    }
}
