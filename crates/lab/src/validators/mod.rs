//! The validators of one machine: their folders, their processes, and the events that strike them.
//!
//! An honest validator is the real `tidelog node`. One that is to lie, or to find its disk full, is
//! the same code inside the lab's own program, where it can be told when to begin and to stop.

mod changes;
mod charters;
mod credentials;
mod disk;
mod founding;
mod misbehaving;
mod process;
mod supervisor;

pub use changes::Operators;
pub use charters::Charters;
pub use credentials::Authority;
pub use disk::{Usage, usage};
pub use founding::{Validator, found};
pub use misbehaving::misbehave;
pub use supervisor::Supervisor;
