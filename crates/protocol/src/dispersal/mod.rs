//! Asynchronous verifiable information dispersal (AVID) of each validator's own chain of batches,
//! its *lane*. It never waits for agreement (rules L1 to L11).
//!
//! As the [`Owner`] of its lane, a validator queues submissions, seals them into batches, offers
//! peers their chunks, and turns q votes into an availability certificate. It carries payers' signed batches
//! in the same lane (rule X6). As a voter on all
//! [`Lanes`], it checks offers against the lane's quota, keeps its chunk, and votes once for each
//! height.

mod carried;
mod certificates;
mod disperser;
mod lanes;
mod owner;
mod parked_sendings;
mod pending;
mod proofs;
mod rounds;
mod vote_limiter;
mod voter;

pub(crate) use disperser::Disperser;
pub(crate) use lanes::{Certified, Claims, Lanes};
pub(crate) use owner::{Launch, Owner};
pub(crate) use voter::largest_carried;
