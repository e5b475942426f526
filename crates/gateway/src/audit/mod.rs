//! The audit log: a line of JSON for each payment, cancellation, refusal and failed login.
//!
//! - No key reaches the driver before its line `received` is on the disk.
//! - No payment or cancellation is answered with an outcome that has no line.
//! - No line has a payment's data, or a refusal's message, which may quote a request.

mod file;
mod trail;

pub use self::file::AuditLog;
pub use self::trail::{Fate, Subject, Trail};
