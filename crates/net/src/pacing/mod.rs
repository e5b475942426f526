//! Sharing one link between votes, chunks and downloads (rules B1 to B6 of `docs/internals/protocol.md`).
//!
//! A member's link is one queue in each direction, which knows nothing of priorities. A vote is
//! quick only if that queue is short, so the validator must send, and let others send to it, a
//! little less than the link carries. [`Pacing`] is the state machine that does so. It knows no
//! socket or clock, and it affects only speed.
//!
//! | file | does |
//! | --- | --- |
//! | `stamp` | the few bytes that ride on control messages, from which all else is learned |
//! | `queue` | turns their one-way delays into the queue on one direction of the own link |
//! | `unreported` | whether the chunks for a peer are overdue, which is another sign of a queue |
//! | `capacity` | the estimate of what that direction carries |
//! | `soundings` | corrects that of the uplink within a burst, by quick echoes from near peers |
//! | `seatless` | takes its place for the downlink of a mirror or a shard |
//! | `budget` | spends it: first on all that is sent unasked, and the rest on downloads |
//! | `uploads` | whose download gets the uplink's next turn |
//! | `grants` | who gets credit to use the downlink next |
//! | `machine` | joins them |
//! | `per_peer` | the table in which they keep what they know of each peer |
//! | `parameters` | the table of all their constants |

mod action;
mod budget;
mod capacity;
mod grants;
mod machine;
mod parameters;
mod per_peer;
mod queue;
mod seatless;
mod soundings;
mod stamp;
mod unreported;
mod uploads;

pub use action::Action;
pub use machine::{Bandwidth, Pacing};
pub use stamp::Stamp;
pub use uploads::Upload;
