//! What goes wrong, to whom, and when.

use std::fmt;
use std::iter::successors;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Node;

/// A starved process runs for a share of each period of this length.
const STARVING_PERIOD: Duration = Duration::from_millis(150);

/// One repeat of an event, with its nodes drawn.
#[derive(Clone, Debug, PartialEq)]
pub struct Episode {
    /// When it begins.
    pub from: Duration,
    /// When it is undone; never after the load ends.
    pub until: Duration,
    /// Whom it strikes.
    pub nodes: Vec<Node>,
    /// What happens to them.
    pub fault: Fault,
}

impl Episode {
    /// Whether it is in force at `time`.
    pub fn is_on(&self, time: Duration) -> bool {
        (self.from..self.until).contains(&time)
    }

    /// Whether it is in force for `node` at `time`.
    pub fn holds(&self, node: Node, time: Duration) -> bool {
        self.is_on(time) && self.nodes.contains(&node)
    }

    /// The times for which it freezes a process. A starved one is first frozen after the share
    /// `phase` of a period, so that processes need not freeze together.
    pub fn freezes(&self, phase: f64) -> Vec<Range<Duration>> {
        let (first, period, length) = match self.fault {
            Fault::Pause => (self.from, Duration::MAX, self.until - self.from),
            Fault::Starve { share } => {
                let [delay, length] = [phase, 1.0 - share].map(|it| STARVING_PERIOD.mul_f64(it));
                (self.from + delay, STARVING_PERIOD, length)
            }
            _ => return Vec::new(),
        };
        let starts = successors(Some(first), |it| it.checked_add(period));
        let starts = starts.take_while(|it| *it < self.until);
        starts.map(|start| start..self.until.min(start + length)).collect()
    }
}

/// What an event does.
#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// The link is capped, in one direction or both.
    Throttle {
        /// The cap on what the node sends.
        up_mbps: Option<f64>,
        /// The cap on what it receives.
        down_mbps: Option<f64>,
    },
    /// All that the node sends takes this much longer.
    Delay(Duration),
    /// The nodes reach only each other.
    Cut {
        /// Whether they still hear the others.
        one_way: bool,
    },
    /// The process is frozen.
    Pause,
    /// The process is frozen for a part of every 150 ms.
    Starve {
        /// The share of the time for which it runs.
        share: f64,
    },
    /// The process is killed, and restarts on the same disk.
    Kill,
    /// The process is killed, and restarts on an empty disk.
    Wipe,
    /// The process is killed, and restarts on an old copy of its disk.
    RollBack {
        /// When the copy is taken.
        to: Duration,
    },
    /// The process is killed, and restarts on a damaged disk.
    Corrupt {
        /// How many of its files are damaged.
        files: usize,
    },
    /// Every write fails for lack of space.
    FillDisk,
    /// The gateways that start at the node are killed, and restart on the same outbox.
    KillGateway,
    /// The node is Byzantine.
    Lie(Lies),
}

impl Fault {
    /// Its `do` in the file.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Throttle { .. } => "throttle",
            Self::Delay(_) => "delay",
            Self::Cut { .. } => "cut",
            Self::Pause => "pause",
            Self::Starve { .. } => "starve",
            Self::Kill => "kill",
            Self::Wipe => "wipe",
            Self::RollBack { .. } => "roll-back",
            Self::Corrupt { .. } => "corrupt",
            Self::FillDisk => "fill-disk",
            Self::KillGateway => "kill-gateway",
            Self::Lie(_) => "lie",
        }
    }

    /// A few words on what its name leaves open; may be empty.
    pub fn detail(&self) -> String {
        match self {
            Self::Throttle { up_mbps: Some(up), down_mbps: Some(down) } if up == down => {
                format!("{up} Mbps")
            }
            Self::Throttle { up_mbps, down_mbps } => {
                let up = up_mbps.map(|mbps| format!("{mbps} Mbps up"));
                let down = down_mbps.map(|mbps| format!("{mbps} Mbps down"));
                up.into_iter().chain(down).collect::<Vec<_>>().join(", ")
            }
            Self::Delay(delay) => format!("{} ms", delay.as_millis()),
            Self::Cut { one_way: true } => "one way".into(),
            Self::Starve { share } => format!("to {share} of the time"),
            Self::RollBack { to } => format!("to {} s", to.as_secs_f64()),
            Self::Corrupt { files } => format!("{files} of its files"),
            Self::Lie(lies) => lies.how.iter().map(How::to_string).collect::<Vec<_>>().join(", "),
            Self::Cut { .. }
            | Self::Pause
            | Self::Kill
            | Self::Wipe
            | Self::FillDisk
            | Self::KillGateway => String::new(),
        }
    }

    /// Whether the validator does not run while it lasts.
    pub fn kills(&self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::RollBack { .. } | Self::Corrupt { .. })
    }
}

/// The lies of one event.
#[derive(Clone, Debug, PartialEq)]
pub struct Lies {
    /// Which lies are told.
    pub how: Vec<How>,
    /// How many batches [`How::BadEncoding`] offers.
    pub batches_per_s: f64,
    /// How large they are.
    pub batch_bytes: usize,
    /// At whom the lies that [need victims](How::needs_victims) are aimed.
    pub victims: Vec<Node>,
}

/// A lie, by the name that the file gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum How {
    /// Batches whose chunks fit the root but are no codeword.
    BadEncoding,
    /// Different batches, proposals and votes to different peers.
    Equivocate,
    /// Chunks that are vouched for and never served.
    Withhold,
    /// Downloads answered with garbage, or a trickle.
    BadChunks,
    /// The victims' batches left out.
    Censor,
    /// Just enough help to slow agreement most.
    Stall,
    /// Messages that only cost the receiver.
    Flood,
    /// True proofs in the wrong role, view or instance, or with too few signers.
    Replay,
    /// Decisions shown late and to few, and claims to be far ahead.
    HideDecision,
    /// The lead taken by false claims, and used as slowly as keeps it.
    SlowLeader,
    /// No votes, and false reports of links and progress.
    FalseReports,
    /// As many requests as peers take.
    Leech,
    /// A quota filled with valid batches.
    Junk,
    /// False answers on the client port.
    CheatClients,
    /// Endless room claimed, everything accepted, and nothing kept.
    Lure,
    /// Bytes that the victims have not asked for.
    Downpour,
    /// The same bytes under another epoch's number, for which nobody is shunned.
    StrayDownpour,
    /// Votes as usual, and congestion reported on every path.
    Gloom,
    /// Downloads attracted, and answered as late as they can be.
    Tarpit,
    /// A quota filled with batches that must be mended.
    MendedJunk,
    /// True certificates for the victims to verify.
    Recertify,
}

impl How {
    /// Whether the lie is aimed at some validators.
    pub fn needs_victims(self) -> bool {
        matches!(self, Self::Censor | Self::Downpour | Self::StrayDownpour | Self::Recertify)
    }
}

impl fmt::Display for How {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
