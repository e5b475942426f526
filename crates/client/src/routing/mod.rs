//! Which validator gets which transaction, and when one is sent again.
//!
//! **The rule.** Transactions go to the home validator, within the window that it sets. What home
//! has no room for goes to another validator that has room to spare, or else it waits (`choice`).
//! A validator that owes a transaction much older than one that has been saved is *overtaken*. It
//! is banned for a while, and must then save one transaction in good time before it gets more. If
//! it is also silent, has stopped delivering or is far behind, what it owes is sent elsewhere
//! (`loss_detection`).
//!
//! So validators are judged by verified receipts and the client's own clock. What one says of
//! itself can lose it load, and cannot win it any trust or time. In a slow cluster, or behind a
//! link that has collapsed, nobody is overtaken, and so nothing is sent twice.
//!
//! [`Router`] is a pure state machine: it is told what validators answered and what time it is,
//! and says what to send. [`Client::pipeline`](crate::Client::pipeline) drives it over gRPC. It
//! reports every transaction saved exactly once. A pinned router knows one validator, and so only
//! waits and retries.

mod choice;
mod loss_detection;
mod parameters;
mod recent;
mod route;
mod router;
mod run;
mod state;

pub use self::router::Router;
pub use self::run::Run;
pub use self::state::Command;
