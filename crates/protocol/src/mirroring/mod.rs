//! How a node without a seat follows the order (rule U1).
//!
//! A mirror runs a [`Follower`] where a validator runs its orderer, and retrieves the log as a
//! validator does. Each validator's orderer is wrapped in a [`Feed`], which answers followers. Both
//! work within one epoch and keep nothing but blocks, so a new epoch only takes a new one of each.
//!
//! | file | runs at | does |
//! | --- | --- | --- |
//! | `feed` | a validator | sends acks and blocks within a budget, and orders barriers for mirrors |
//! | `follower` | a mirror | joins the three below |
//! | `acks` | a mirror | finds the blocks that f + 1 validators have acked |
//! | `blocks` | a mirror | fetches those blocks |
//! | `barriers` | a mirror | has validators order the barriers of current reads |

mod acks;
mod barriers;
mod blocks;
mod feed;
mod follower;

pub use feed::Feed;
pub use follower::Follower;
