//! Whatever an application makes the gateway hold is charged to it for as long as it is held.
//!
//! | what | is charged to | at the limit |
//! | --- | --- | --- |
//! | what it has to itself | a [`Budget`] of its credential | It waits, or is refused. |
//! | what all share | a [`Pool`] | The application that holds least goes first. |
//! | what is kept for later | a [`Cache`] | The application that holds most loses its oldest. |
//! | requests at nodes, and their sockets | its [`Upstream`] | Reads take turns. |
//!
//! Paying and reading share no pool and no cache. `clippy.toml` forbids the constructors that would
//! go round this module.
//!
//! [`Budget`]: tidelog_listener::Budget

#![allow(clippy::disallowed_methods, reason = "this is where they are charged")]

mod cache;
mod outlet;
mod pool;
mod turn;
mod upstream;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidelog_listener::Charge;
use tokio::sync::mpsc;

pub use self::cache::Cache;
pub use self::outlet::{Outlet, wait_or_pause};
pub use self::pool::{Pool, Share};
pub use self::turn::{TURN_WAIT, Turn};
pub use self::upstream::Upstream;
use crate::Refusal;

/// One credential of the port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Application(u64);

impl Application {
    /// One that differs from all others.
    pub fn unique() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

/// Something that holds the charge for its own memory.
pub trait Charged {}

impl<T> Charged for (T, Charge) {}

/// A refusal is the last item of its channel.
impl<T: Charged> Charged for Result<T, Refusal> {}

/// A channel that the charges of its items bound.
pub fn channel<T: Charged>() -> (mpsc::UnboundedSender<T>, mpsc::UnboundedReceiver<T>) {
    mpsc::unbounded_channel()
}
