//! A running node from one epoch to the next (rules H5, H7, H15 and M9).
//!
//! ```text
//! files, SIGHUP, calls, the orderer ──proofs──▶ Epochs ──▶ the mesh's roster, the status, the copy on disk
//!                                                 │
//!                                                 ▼ one by one
//!                                            the orderer ──after the sync──▶ reading, the port, the key file
//! ```
//!
//! A node first *knows* of an epoch, and from then on talks only to that epoch's keys. Its orderer *enters* the epoch
//! next, and hears no peer in between.

mod answering;
mod asking;
mod calls;
mod files;
mod handing_on;
mod inheriting;
mod keys;
mod known;
mod notes;
mod piece;
mod piece_search;
mod taking_on;
mod tasks;
mod tracker;

pub(crate) use calls::attestations_of;
pub(crate) use handing_on::hand_on;
pub(crate) use known::{Known, Role};
pub(crate) use tasks::{start, start_with_stores};
pub(crate) use tracker::Epochs;
