//! The rules of retrieval: all that must be right in turning ordered headers into a checked log.
//!
//! These are rules R1 to R3, R6 to R10, C1 to C5, H10 and H11 of `docs/internals/protocol.md`. They hold whoever is asked
//! for what, and whenever. That is decided by a policy, of which nothing here knows, and
//! [`Retriever`](crate::Retriever) joins the two.
//!
//! | file | does |
//! | --- | --- |
//! | `requests` | puts answers together from their parts, within a bound |
//! | `holdings`, `chunks` | verify chunks and count verdicts, until there are enough |
//! | `buffer`, `judge` | take each slot from its header to a durable entry |
//! | `restoring`, `share` | check the shares that this validator has lost |
//! | `backfill` | checks the blocks that this validator skipped or lost, along their hash chain |
//! | `signer`, `checkpoints`, `proofs` | sign checkpoints, collect acks, and prove slots with them |
//! | `serving` | bounds what each peer can make this validator do |
//! | `notices`, `prefetched` | tell mirrors of new chunks, and hold those that a mirror has fetched until they are ordered |
//! | `backlog` | knows how far the order has got, and how long slots have waited |
//! | `ticket` | ties the outcome of a task to whatever waits for it |
//! | `step`, `intervals` | are the inputs and outputs |

mod backfill;
mod backlog;
mod buffer;
mod checkpoints;
mod chunks;
mod holdings;
mod intervals;
mod judge;
mod notices;
mod prefetched;
mod proofs;
mod requests;
mod restoring;
mod serving;
mod share;
mod signer;
mod step;
#[cfg(test)]
mod tests;
mod ticket;

pub(crate) use self::backfill::{Backfills, STRETCHES};
pub(crate) use self::backlog::Backlog;
pub use self::buffer::{
    BUFFER_BYTES, ONE_RECALL_BYTES, RECALL_BYTES, download_overhead, slot_bytes,
};
pub(crate) use self::buffer::{DownloadBuffer, Failed};
pub(crate) use self::checkpoints::Checkpoints;
pub(crate) use self::holdings::Holdings;
pub(crate) use self::intervals::Intervals;
pub(crate) use self::judge::Failure;
pub use self::judge::{Entry, Evidence, Gathered, Judgement};
pub(crate) use self::notices::Notices;
pub(crate) use self::prefetched::Prefetched;
pub(crate) use self::proofs::Proofs;
pub(crate) use self::requests::{Check, Received, Requests};
pub(crate) use self::restoring::Restoring;
pub(crate) use self::serving::Serving;
pub use self::share::Fetched;
pub(crate) use self::signer::CheckpointSigner;
pub use self::step::{Certified, Event, Input, Job, Outcome, Step, Storage, Task, Transfer};
pub use self::ticket::Ticket;
