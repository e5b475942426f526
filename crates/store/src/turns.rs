//! Taking turns with the validator's peers on the link that leads to its bucket.
//!
//! The mesh yields to any other traffic that fills its link, so reading a bucket without a pause would
//! stop the download of the log. The store has no clock and cannot see the link, so it asks its caller.

/// Says when maintenance may read from a [remote](crate::Archive::is_remote) archive what nobody is
/// waiting for.
pub trait Turns {
    /// Whether such a read may begin now. It must say so again and again, or no pass would ever end.
    fn is_open(&self) -> bool;

    /// Calls `read` once, which uses up some of the turn.
    fn take(&mut self, read: &mut dyn FnMut());
}

/// For reads that use no link.
pub struct AnyTime;

impl Turns for AnyTime {
    fn is_open(&self) -> bool {
        true
    }

    fn take(&mut self, read: &mut dyn FnMut()) {
        read();
    }
}
