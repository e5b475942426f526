//! `node.toml` as it is written: one validator's or mirror's own settings. Relative paths in it start at the
//! folder that holds it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidelog_protocol::Tuning;
use tidelog_store::Retention;

use crate::port::PortConfig;

/// The contents of `node.toml`, not yet checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    /// The cluster file.
    pub cluster: PathBuf,
    /// This node's secret keys, which also tell it who it is.
    pub key: PathBuf,
    /// The folder for all that it stores.
    pub data: PathBuf,
    /// Whether it votes and keeps its chunks without downloading the log, and so serves no reads.
    /// By default a validator does so once the cluster file has `agree` (rule U6).
    // Gains a member on a link thinner than the log: in one run, eight of 16 voted on 40 Mbps under a log of
    // 60, each with 171 MB of disk for a log of 675. Off without mirrors, because it serves no reads, and its
    // archive grows by its chunk of every batch. Turn it on if your link
    // cannot carry the log and your firm does not read it here. See journal/decisions/reading/vote-only.md.
    #[serde(default, skip_serializing_if = "is_default")]
    pub vote_only: Option<bool>,
    /// Its two ports.
    pub listen: Listen,
    /// By validator id, the `host:port` to dial instead of the one in the cluster file.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<String, String>,
    /// Budgets for the data folder.
    #[serde(default)]
    pub limits: Limits,
    /// Where data goes that is over those budgets.
    #[serde(default)]
    pub archive: Archive,
    /// Where it keeps proof, off its disk, of how far it has come.
    #[serde(default, skip_serializing_if = "is_default")]
    pub witness: Witness,
    /// Who may use the client port.
    #[serde(default, skip_serializing_if = "is_default")]
    pub port: PortConfig,
    /// When it believes its clock.
    #[serde(default, skip_serializing_if = "is_default")]
    pub clock: Clock,
    /// Pacing, which affects only speed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ordering: Tuning,
}

impl NodeFile {
    /// The defaults, for a folder whose parent holds `cluster.toml`.
    pub fn new(listen: Listen) -> Self {
        Self {
            cluster: "../cluster.toml".into(),
            key: "node.key".into(),
            data: "data".into(),
            vote_only: None,
            listen,
            dial: BTreeMap::new(),
            limits: Limits::default(),
            archive: Archive::default(),
            witness: Witness::default(),
            port: PortConfig::default(),
            clock: Clock::default(),
            ordering: Tuning::default(),
        }
    }
}

/// An empty table is left out, or it would clash with the one that an operator adds.
fn is_default<T: Default + PartialEq>(table: &T) -> bool {
    *table == T::default()
}

/// The `[listen]` table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    /// For other validators.
    pub peers: SocketAddr,
    /// For clients, probes and metrics.
    pub clients: SocketAddr,
}

/// The `[clock]` table (rule T4).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Clock {
    /// Whether a validator of a rehearsal doubts a clock that has leapt, as any other does.
    // Gains a rehearsal of `tidelog clock confirm` on one machine. Off because all its validators
    // have the same clock, so that none could vouch for another's. Turn it on to practise a
    // leap, or for a log on loopback that somebody relies on. See journal/decisions/time/the-clock-rules.md.
    pub doubt_on_loopback: bool,
}

/// The `[limits]` table. A megabyte is 10^6 bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Limits {
    /// The hard budget of the chunk store.
    pub chunk_store_mb: u64,
    /// The budget of the whole log. Without one, it keeps everything.
    pub whole_log_mb: Option<u64>,
    /// The budget of the blocks, if not 32,000. The index of the whole log gets an eighth as much.
    pub blocks_mb: Option<u64>,
}

impl Default for Limits {
    fn default() -> Self {
        Self { chunk_store_mb: 1024, whole_log_mb: None, blocks_mb: None }
    }
}

/// The `[archive]` table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Archive {
    /// What is kept of batches that leave the whole log.
    pub keep: Retention,
    /// `s3://bucket/prefix`. Without it, the archive is a folder inside the data folder.
    pub bucket: Option<String>,
    /// Settings of the S3 client, such as `region` and `endpoint`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub options: BTreeMap<String, String>,
}

/// The `[witness]` table (rule X18).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Witness {
    /// A folder on another device, which is not restored together with the data folder. Without it,
    /// the witness is the archive's bucket, unless `same_disk` holds.
    pub folder: Option<PathBuf>,
    /// `s3://BUCKET/PREFIX` on the archive's server, in the place of the archive's bucket. So that
    /// one can keep versions, while this one keeps none of its many notes.
    pub bucket: Option<String>,
    /// Whether the witness may share the data folder's file system. It is then the folder `witness` beside this
    /// file, unless another is named. By default that holds for a rehearsal.
    // Gains a rehearsal on several machines with no set-up. Off there because a snapshot of that file system
    // puts back the witness too, and the log can fork. Turn it on only for a log that nobody relies on, as the
    // lab does. See journal/decisions/recovery/an-exact-witness.md.
    pub same_disk: Option<bool>,
    /// Whether a start waits for the note in the bucket, if the witness is a folder. Beside a named folder it
    /// waits for 10 s at most.
    // Turning it off gains a start at once while the bucket is out of reach. It is on because only the bucket
    // exposes a disk that was put back together with that folder. Turn it off for one start, on a disk that you
    // know to be the newest. See journal/decisions/recovery/an-exact-witness.md.
    pub wait: bool,
}

impl Default for Witness {
    fn default() -> Self {
        Self { folder: None, bucket: None, same_disk: None, wait: true }
    }
}
