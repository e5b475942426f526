//! Submissions: the one task that talks to the orderer on behalf of all clients.
//!
//! It hands new transactions to the orderer, recognises those that it has seen before (`retry_cache`),
//! and tells each session what becomes of its own (`tracker`). It also shares barriers between
//! current reads (`barriers`), and says how much each stream should send (`window`). It never
//! waits for a client.
//!
//! All that it remembers for a client, and every notice that it sends, counts against that client's
//! limit on unanswered transactions. So the mailboxes are bounded, though their channels are not.

mod barriers;
mod notice;
mod retry_cache;
mod task;
mod tracker;
mod window;

pub use self::barriers::Barrier;
pub use self::notice::{Mailbox, Notice, Place, Settled};
pub use self::task::Submissions;
