//! The lies that a validator or a mirror can be made to tell.

use serde::{Deserialize, Serialize};
use tidelog_core::ValidatorId;

/// One way to be Byzantine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lie {
    /// Offers batches whose chunks fit their root and are no codeword, ignoring any pacing. One in
    /// eight can be mended.
    BadEncoding {
        /// How many it offers a second.
        batches_per_s: f64,
        /// The size of each.
        batch_bytes: usize,
    },
    /// The same with any [`Flaws`](super::Flaws), so that its batches are clean, mended or invalid.
    Miscode {
        /// How many it offers a second.
        batches_per_s: f64,
        /// The size of each.
        batch_bytes: usize,
    },
    /// Sends different batches, proposals and votes to different peers.
    Equivocate,
    /// Vouches for chunks and never serves them, and disperses to a bare quorum.
    Withhold,
    /// Answers downloads with garbage, or a trickle.
    BadChunks,
    /// Attracts requests for whole batches, and makes up their bytes. It lies in nothing else, so it is
    /// caught only when those are judged.
    FalseBatches,
    /// Attracts requests, and calls every batch invalid. Nobody can catch it at that.
    FalseVerdicts,
    /// Leaves some lanes out of all that it proposes and votes for.
    Censor {
        /// Those lanes.
        victims: Vec<ValidatorId>,
    },
    /// Takes part just enough to slow agreement most.
    Stall,
    /// Sends messages for the far future, oversized frames, false signatures and endless requests.
    Flood,
    /// Sends true signatures and proofs that it has overheard, in the wrong role, view or instance,
    /// or with too few signers.
    Replay,
    /// Shows each decision as late, and to as few honest validators, as it can, and claims to be
    /// far ahead.
    HideDecision,
    /// Gets the lead by any false claim, and leads as slowly as it can without losing it.
    SlowLeader,
    /// Gives no vote, and lies in all that it says of itself and its links.
    FalseReports,
    /// Asks for all that it may, as fast as it may.
    Leech,
    /// Fills its quota with valid batches.
    Junk,
    /// Offers more tiny transactions than its quota allows, each batch to the next bare quorum, so
    /// that no voter sees them all.
    ExceedQuota,
    /// Fills its lane's allowance with valid batches, and keeps their certificates to itself.
    Squat {
        /// The size of each.
        batch_bytes: usize,
        /// Whether as few honest validators get chunks as will make a quorum with the liars.
        bare_quorum: bool,
    },
    /// Shows the certificates that [`Lie::Squat`] has kept back.
    Reveal,
    /// Gives its clients false receipts and stale reads, and drops their submissions.
    CheatClients,
    /// Attracts clients, accepts everything and keeps nothing.
    Lure,
    /// Sends as much as TCP will take of what nobody has asked for.
    Downpour {
        /// To whom.
        victims: Vec<ValidatorId>,
        /// Whether the bytes name another epoch, which is no offence (rule J4), and are not garbage.
        is_stray: bool,
    },
    /// Votes, and reports congestion on every path.
    Gloom,
    /// Attracts downloads, and answers each truly and as late as it can.
    Tarpit,
    /// Fills its quota with batches that must be mended.
    MendedJunk,
    /// Keeps back the signed batches that it is given, and fills its lane with copies and forgeries of any.
    ForgeBatches,
    /// Proposes every charter that has been approved, and some that lack approvals.
    RaceCharters,
    /// Helps nobody into the next epoch, claims to be there, and answers with false proofs or none.
    FalseHandovers,
    /// Tries to have instances decided beyond the epoch's last block.
    Overstay,
    /// Uses the keys and the generations of the epoch before.
    FormerKeys,
    /// Signs false times into its batches and cuts, and names false times and beats to its peers.
    FalseClock,
    /// Offers ticks that come early, leap or go back, among batches with any timestamp.
    FalseTicks,
    /// Gives a batch to the leader alone, with a false certificate or with none for as long as it can.
    Overclaim,
    /// Has as many true signatures verified as it can.
    Recertify {
        /// By whom.
        victims: Vec<ValidatorId>,
    },
}

impl Lie {
    /// Its name in a scenario file.
    pub fn name(&self) -> &'static str {
        match self {
            Self::BadEncoding { .. } => "bad-encoding",
            Self::Miscode { .. } => "miscode",
            Self::Equivocate => "equivocate",
            Self::Withhold => "withhold",
            Self::BadChunks => "bad-chunks",
            Self::FalseBatches => "false-batches",
            Self::FalseVerdicts => "false-verdicts",
            Self::Censor { .. } => "censor",
            Self::Stall => "stall",
            Self::Flood => "flood",
            Self::Replay => "replay",
            Self::HideDecision => "hide-decision",
            Self::SlowLeader => "slow-leader",
            Self::FalseReports => "false-reports",
            Self::Leech => "leech",
            Self::Junk => "junk",
            Self::ExceedQuota => "exceed-quota",
            Self::Squat { .. } => "squat",
            Self::Reveal => "reveal",
            Self::CheatClients => "cheat-clients",
            Self::Lure => "lure",
            Self::Downpour { is_stray: false, .. } => "downpour",
            Self::Downpour { is_stray: true, .. } => "stray-downpour",
            Self::Gloom => "gloom",
            Self::Tarpit => "tarpit",
            Self::MendedJunk => "mended-junk",
            Self::ForgeBatches => "forge-batches",
            Self::RaceCharters => "race-charters",
            Self::FalseHandovers => "false-handovers",
            Self::Overstay => "overstay",
            Self::FormerKeys => "former-keys",
            Self::FalseClock => "false-clock",
            Self::FalseTicks => "false-ticks",
            Self::Overclaim => "overclaim",
            Self::Recertify { .. } => "recertify",
        }
    }
}
