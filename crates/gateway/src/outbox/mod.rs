//! The outbox: every payment that the gateway has taken on, and what has become of it.
//!
//! | a payment is | once this is durable | and then |
//! | --- | --- | --- |
//! | accepted | its key, topics and data | its key is taken, and its state is pending |
//! | stamped | its validity | it is sent, always as these very bytes |
//! | settled | its outcome | it is answered, always with that outcome |
//!
//! Stamping is a step of its own because it needs the head of the log. So a payment can be accepted
//! while no validator is within reach, and does not age while it waits in the queue.
//!
//! The rest of the gateway knows only the trait [`Outbox`]. [`folder`] keeps one on the gateway's own disk,
//! and [`postgres`] in a database that several gateways share.

mod digests;
pub mod folder;
mod identity;
mod interface;
pub mod postgres;
mod promise;
mod settlement;
mod usage;

pub use self::digests::{Fingerprint, KeyHash, OWN_TOPIC};
pub use self::identity::{Draft, Identity, Seal};
pub use self::interface::{Answer, Known, Outbox, Sealing, Settled};
pub use self::promise::{Pledge, Promise};
pub use self::settlement::{Outcome, Settlement};
pub use self::usage::{Condition, KEY_BYTES, Limits, Room, Usage};
