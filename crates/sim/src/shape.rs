//! What a simulated cluster is made of.

use std::time::Duration;

use tidelog_core::{Digest, NodeId, Protocol, Rules, Thresholds, ValidatorId};
use tidelog_protocol::Tuning;
use tidelog_store::{ArchiveKey, Settings};

/// All that is fixed for the life of a [`Cluster`](crate::Cluster).
#[derive(Clone, Debug)]
pub struct Shape {
    /// Fixes every random choice.
    pub seed: u64,
    /// How many founders there are.
    pub n: usize,
    /// How many more seats charters may add. Their machines run from the start, with no listed key.
    pub spares: usize,
    /// The settings of the cluster file.
    pub rules: Rules,
    /// The settings of every validator.
    pub tuning: Tuning,
    /// Whether signatures are real. With real ones, every message is encoded and decoded too.
    pub signatures: Signatures,
    /// The validators that may lie, and count against f whether or not they do.
    pub liars: Vec<ValidatorId>,
    /// The liars that run twice, with one key and two disks.
    pub twins: Vec<ValidatorId>,
    /// The validators that begin by only voting, and do not download the log.
    pub vote_only: Vec<ValidatorId>,
    /// How many mirrors there are.
    pub mirrors: usize,
    /// Those of them that may lie.
    pub lying_mirrors: Vec<NodeId>,
    /// The longest that a sync takes on a healthy disk.
    pub sync_time: Duration,
    /// What a commit takes besides, for each file that it really syncs.
    pub time_of_each_sync: Duration,
    /// How long each write to a witness takes.
    pub witness_time: Duration,
    /// The budget of each chunk store.
    pub chunk_budget: u64,
    /// The budget of each whole log.
    pub log_budget: Option<u64>,
    /// If archives outlive their disks as buckets do, the share of their objects that is left.
    pub kept_archives: Option<f64>,
    /// Whether archived slots get tags, which earlier releases did not give them.
    pub has_tags: bool,
    /// Whether each validator has a witness (rule X18).
    pub has_witnesses: bool,
    /// Whether validators vote for charters, and enter their epochs (rules H3 to H7).
    pub hands_over: bool,
    /// Whether a random history sets clocks, and lets the true time leap (rule T4).
    pub has_wrong_clocks: bool,
    /// See [`tidelog_protocol::Setup::is_hasty`]. No real validator is.
    pub is_hasty: bool,
}

impl Shape {
    /// `n` honest validators with the default settings, in a log that has no payers.
    pub fn of(n: usize) -> Self {
        Self {
            seed: 0,
            n,
            spares: 0,
            rules: Rules::for_size(n),
            tuning: Tuning::default(),
            signatures: Signatures::Modelled,
            liars: Vec::new(),
            twins: Vec::new(),
            vote_only: Vec::new(),
            mirrors: 0,
            lying_mirrors: Vec::new(),
            sync_time: Duration::from_millis(2),
            time_of_each_sync: Duration::ZERO,
            witness_time: Duration::ZERO,
            chunk_budget: 1_000_000_000,
            log_budget: None,
            kept_archives: None,
            has_tags: true,
            has_witnesses: false,
            hands_over: false,
            has_wrong_clocks: false,
            is_hasty: true,
        }
    }

    /// Makes `liar` one of the f.
    #[must_use]
    pub fn with_liar(mut self, liar: u16) -> Self {
        self.liars.push(ValidatorId(liar));
        self
    }

    /// Has the first epoch stand in for an earlier release, for stories about what that has stored.
    /// Its blocks and leaves have the forms of `protocol`, until the [cut-over](crate::Cluster::cut_over).
    /// Its messages and its owners' headers are today's, since the orderer knows no others.
    #[must_use]
    pub fn founded_under(mut self, protocol: Protocol) -> Self {
        (self.rules.protocol, self.hands_over) = (protocol, true);
        self.rules.parties = Default::default();
        // Real keys sign under no earlier protocol.
        Self { signatures: Signatures::Modelled, ..self }
    }

    /// Lists the accounts below `count`, and parties if the protocol has those.
    #[must_use]
    pub fn with_payers(mut self, count: u16) -> Self {
        self.rules.payers = crate::payers::list(count);
        if self.rules.protocol.has_timestamps() {
            self.rules.parties = crate::payers::parties(&self.rules.payers, 0);
        }
        self
    }

    /// Gives each chunk store the least budget that a validator accepts with this quota.
    #[must_use]
    pub fn with_least_chunk_budget(mut self) -> Self {
        self.chunk_budget =
            self.settings(ValidatorId(0)).least_chunk_budget(self.rules.largest_quota());
        self
    }

    /// The mirrors' ids, which follow the numbers of the validators and their twins.
    pub fn mirror_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        let first = (self.most_seats().n + self.twins.len()) as u16;
        (first..first + self.mirrors as u16).map(NodeId)
    }

    /// Those of all seats that have a machine.
    pub fn most_seats(&self) -> Thresholds {
        Thresholds::of(self.n + self.spares)
    }

    /// The founders' thresholds.
    pub fn thresholds(&self) -> Thresholds {
        Thresholds::of(self.n)
    }

    pub(crate) fn archive_key(id: ValidatorId) -> ArchiveKey {
        ArchiveKey::derive(&Digest::of(&id.0.to_le_bytes()).0, Digest::ZERO)
    }

    pub(crate) fn has_payers(&self) -> bool {
        !self.rules.payers.is_empty()
    }

    pub(crate) fn settings(&self, id: ValidatorId) -> Settings {
        Settings {
            archive_key: self.has_tags.then(|| Self::archive_key(id)),
            chunk_budget: self.chunk_budget,
            log_budget: self.log_budget,
            // Small, so that short runs see many segments.
            segment_bytes: 32_000,
            ..Settings::new(Digest::ZERO, id, self.thresholds())
        }
    }
}

/// Which signatures a cluster uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signatures {
    /// Tags that behave like signatures.
    Modelled,
    /// Ed25519 and BLS, as in production.
    Real,
}
