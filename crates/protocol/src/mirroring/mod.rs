//! How a node without a seat follows the order (rule U1).
//!
//! A mirror runs a [`Follower`] where a validator runs its orderer, and retrieves the log as a
//! validator does. Each validator's orderer is wrapped in a [`Feed`], which answers followers. Both
//! go from one epoch into the next in place. A follower stores only blocks, and its driver keeps the handover proofs.
//!
//! | file | runs at | does |
//! | --- | --- | --- |
//! | `feed` | a validator | sends acks, blocks and handover proofs within a budget, and orders barriers for mirrors |
//! | `follower` | a mirror | joins the four below |
//! | `acks` | a mirror | finds the blocks that f + 1 validators have acked |
//! | `blocks` | a mirror | fetches those blocks |
//! | `barriers` | a mirror | has validators order the barriers of current reads |
//! | `epochs` | a mirror | gets the proof that its epoch has ended |

mod acks;
mod barriers;
mod blocks;
mod epochs;
mod feed;
mod follower;

pub use feed::Feed;
pub use follower::Follower;
