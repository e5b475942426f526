//! From decisions to blocks, and from blocks to proofs (rules O1 to O5).
//!
//! A decided cut becomes a block once the headers behind its tips are at hand. A validator acks
//! each block that it applies, and learns from its peers' acks when it is behind. A little behind,
//! it asks for the decisions that it missed. Far behind, it fast-forwards.

mod acks;
mod chain;
mod fast_forward;
mod own_slots;
mod parked_headers;
mod pending;

pub(crate) use chain::Ledger;
