//! Which validator gets which transaction, and when one is sent again.
//!
//! **The rule.** Each validator tells a client how many bytes it may send, and transactions go to
//! the home validator within that window. What home has no room for goes to another validator that
//! has room to spare and is not on a thin link, or else it waits (`choice`). New transactions also
//! avoid a validator that is unreachable, silent, caught lying or *overtaken*, which means that it
//! owes a transaction much older than one that has been saved. What an overtaken validator owes is
//! sent elsewhere only once it has stopped delivering, and within a budget (`loss_detection`).
//! They also avoid one that is slow, and takes over twice as long as another (`comparison`).
//!
//! So a validator's word decides only where there is room. Whether it is to be trusted with more
//! is decided by verified receipts, and a slow cluster, in which nobody is overtaken, moves nothing.
//!
//! [`Router`] is a pure state machine: it is told what validators answered and what time it is,
//! and says what to send. [`Client::pipeline`](crate::Client::pipeline) drives it over gRPC. It
//! reports every transaction saved exactly once. A pinned router knows one validator, and so only
//! waits and retries.

mod choice;
mod comparison;
mod loss_detection;
mod parameters;
mod route;
mod router;
mod run;
mod state;

pub use self::router::Router;
pub use self::run::Run;
pub use self::state::Command;
pub(crate) use parameters::RETRY_BUDGET_BYTES;
