//! The audit log: a line of JSON for each payment, cancellation, refusal and failed login.
//!
//! - No key reaches the driver before its line `received` is on the disk.
//! - Each such line is followed by one that says what became of it, unless the process is killed.
//! - No payment or cancellation is answered with an outcome that has no line.
//! - No line has a payment's data, or a refusal's message, which may quote a request.

mod allowance;
mod file;
mod line;
mod queue;
mod room;
mod trail;

pub use self::line::{Fate, Subject};
pub use self::trail::{Attempt, AuditLog, Trail};
