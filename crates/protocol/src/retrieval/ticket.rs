//! Telling the outcome of one background task from that of every other (rule R10).
//!
//! Tasks end late and in any order, and what waited for one may have been dropped and begun again
//! meanwhile. So whatever waits keeps its task's ticket, and takes only the outcome that shows it.

use std::sync::Arc;

/// The name of one task. It equals only its own copies.
///
/// It is an allocation and not a number, so there is no counter that could start again: as long as
/// any copy is left, no other ticket can be made at the same address. Nothing depends on the address
/// itself, so a simulation still replays.
#[derive(Clone, Debug)]
pub struct Ticket(Arc<()>);

impl Ticket {
    pub(super) fn new() -> Self {
        Self(Arc::new(()))
    }
}

impl PartialEq for Ticket {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}
