//! The outbox: every payment that the gateway has taken on, and what has become of it.
//!
//! | a payment is | once this is synced | and then |
//! | --- | --- | --- |
//! | accepted | its key, topics and data, in `pending/` | its key is taken, and its state is pending |
//! | stamped | its validity, in `pending/` | it is sent, always as these very bytes |
//! | settled | its envelope and its proof, in `settled/` | it is answered, always from that record |
//!
//! Stamping is a step of its own because it needs the head of the log. So a payment can be accepted
//! while no validator is within reach, and does not age while it waits in the queue.
//!
//! It must also know every key that was ever paid in its name, which a backup or a copy does not. So each
//! stamping leaves a [seal](Sealer) in the log, and what is found there decides its [`Standing`].
//!
//! [`Outbox`] is synchronous, and meets its records through a [`Disk`](tidelog_store::Disk), so tests
//! cut its power at every write. Nothing that it returns may be acted on before the next
//! [`Outbox::sync`]. The thread behind `Handle` sees to that.

mod budget;
mod conversion;
mod evidence;
mod history;
mod identity;
mod index;
mod label;
mod pending;
mod progress;
mod seal;
mod settlement;
mod standing;
mod state;
mod tables;
mod thread;
mod usage;

pub use self::conversion::{Assurance, Conversion};
pub use self::identity::{Draft, Identity};
pub use self::pending::Promise;
pub(crate) use self::seal::NEVER_VALID;
pub use self::seal::{Sealer, Sighting};
pub(crate) use self::settlement::shifted;
pub use self::settlement::{Outcome, Settlement};
pub use self::standing::Standing;
pub use self::state::{Answer, Known, Outbox};
pub(crate) use self::thread::{Condition, Handle};
pub use self::usage::{Limits, Usage};
