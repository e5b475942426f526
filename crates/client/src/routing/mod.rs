//! Which validator gets which plain transaction, and when one is sent again.
//!
//! 1. A transaction goes to home, or else to another validator that is *fit* and has room in its
//!    window. A validator is fit while it talks and is not avoided.
//! 2. While nobody takes a transaction, streams to further validators are opened, one by one.
//! 3. While a validator is late, a single transaction now and then goes to another as a *probe*. If
//!    that is saved first, the late one is *overtaken*, and what it owes is sent elsewhere unless it
//!    goes on saving. In a slow or stalled cluster nobody is overtaken, and only probes are repeated.
//! 4. A validator that is overtaken, refuses or lies is avoided for a while.
//!
//! [`Router`] is a pure state machine: it is told what validators answered and what time it is,
//! and says what to send. [`Client::pipeline`](crate::Client::pipeline) drives it over gRPC. It
//! reports every transaction saved exactly once. A pinned router knows one validator, and so only
//! waits and retries.

mod parameters;
mod route;
mod router;
mod run;

pub use self::router::{Command, Router};
pub use self::run::Run;
