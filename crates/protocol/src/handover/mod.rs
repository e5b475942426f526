//! From one epoch to the next (rules H3 to H7).
//!
//! An approved charter is ordered like any batch. The block that holds the epoch's first one fixes the
//! last block, and q signatures on that are the handover proof. Whoever has the proof enters the next
//! epoch, whatever it has missed, and gives the proof to any peer that asks.

mod ending;
mod epochs;

pub(crate) use ending::Ending;
pub(crate) use epochs::Epochs;
