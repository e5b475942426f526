//! What the caller tells the machine about a read.

use std::time::Duration;

use tidelog_core::NodeId;

/// Whom one read may ask, and when it gives up.
#[derive(Clone, Debug)]
pub struct Plan {
    /// At least one, in the order of preference.
    pub sources: Vec<(NodeId, Role)>,
    /// How many validators may lie. What more than this many say, an honest one says.
    pub liars: usize,
    /// Whether a source that has failed is asked again. Then failures end the read only once every source has
    /// denied it or lied to it.
    pub retries: bool,
    /// The read fails once nothing has arrived for this long. A read that follows the log has no such limit.
    pub patience: Option<Duration>,
    /// It fails after this long, whatever is arriving. That is for answers that are small on any link.
    pub deadline: Option<Duration>,
}

/// What a source is to this client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Any number of mirrors may lie, so the failure of one says nothing about another source.
    Mirror,
    /// The client's own validator, which may be the only one that admits it.
    Home,
    /// Any other validator.
    Stranger,
}

/// Why a request has ended without an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The source cannot be reached, or cannot answer now.
    Unavailable,
    /// It says that the log has no such thing.
    NotFound,
    /// It does not admit this client.
    Denied,
    /// Its answer does not verify.
    Lied,
    /// It votes without downloading the log, as any number of validators may.
    VoteOnly,
}
