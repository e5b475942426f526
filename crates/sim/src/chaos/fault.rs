//! The kinds of fault that a history draws.

#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    Kill,
    PowerCut,
    /// The power goes in the middle of some later write or sync.
    TornWrite,
    Blackout,
    FullDisk,
    FailedSync,
    /// Reads fail for a while, perhaps from a start on. No byte is harmed.
    FailedReads,
    SlowDisk,
    Wipe,
    WipeAnybody,
    /// Any number of mirrors may lose their disks.
    WipeMirror,
    RollBack,
    FlipBits,
    /// Bits flip while the validator runs.
    Rot,
    /// Files vanish or lose their ends while the validator runs.
    CutFiles,
    /// Some of its background tasks end late, and in any order.
    LateTasks,
    Partition,
    OneWayPartition,
    /// One validator does not send, or does not hear, some kinds of message.
    DropTopics,
    /// One validator votes on lanes and hears of no decision, so it has to fast-forward. Perhaps it
    /// cannot fill the gap either.
    FallBehind,
    Reconnect,
    Starve,
    NewLies,
    /// A validator restarts, and stops or begins to download the log.
    SwitchVoteOnly,
}

impl Fault {
    /// Those that any phase can have.
    pub const ANYWHERE: [Self; 22] = [
        Self::Kill,
        Self::PowerCut,
        Self::TornWrite,
        Self::Blackout,
        Self::FullDisk,
        Self::FailedSync,
        Self::FailedReads,
        Self::SlowDisk,
        Self::Wipe,
        Self::WipeMirror,
        Self::RollBack,
        Self::FlipBits,
        Self::Rot,
        Self::CutFiles,
        Self::LateTasks,
        Self::Partition,
        Self::OneWayPartition,
        Self::DropTopics,
        Self::Reconnect,
        Self::Starve,
        Self::NewLies,
        Self::SwitchVoteOnly,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::PowerCut => "power-cut",
            Self::TornWrite => "torn-write",
            Self::Blackout => "blackout",
            Self::FullDisk => "full-disk",
            Self::FailedSync => "failed-sync",
            Self::FailedReads => "failed-reads",
            Self::SlowDisk => "slow-disk",
            Self::Wipe => "wipe",
            Self::WipeMirror => "wipe-mirror",
            Self::RollBack => "roll-back",
            Self::FlipBits => "flip-bits",
            Self::Rot => "rot",
            Self::CutFiles => "cut-files",
            Self::LateTasks => "late-tasks",
            Self::Partition => "partition",
            Self::OneWayPartition => "one-way-partition",
            Self::DropTopics => "drop-topics",
            Self::Reconnect => "reconnect",
            Self::Starve => "starve",
            Self::NewLies => "new-lies",
            Self::SwitchVoteOnly => "switch-vote-only",
            Self::FallBehind => "fall-behind",
            Self::WipeAnybody => "wipe-anybody",
        }
    }
}
