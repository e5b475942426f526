//! How a gateway pays each key once (rules X7 to X10, and T6), as a state machine with no clock,
//! socket or disk.
//!
//! An account's signed batches form a chain, and only one batch can extend a chain hash. So it is enough
//! that a writer knows every key beneath the hash that it signs. Any number of copies of a [`Payer`] may
//! run for one account, from any past state.
//!
//! ```text
//!                  Payer            asks the policy, and tells the rules
//!                 │     │
//!                 ▼     ▼
//!   rules/: must be right    policy/: may be wrong
//!   what may be signed,      which validator, when, how much, and
//!   and what is proven       how long to wait. It cannot sign.
//!                 │     │
//!                 ▼     ▼
//!            data.rs, calls.rs: plain data
//! ```
//!
//! Input goes through `handle_*`, and then [`Payer::poll_output`] is called until it has nothing. Whoever
//! drives it owes it three things:
//!
//! 1. **An index.** It keeps the keys of every [`Link`], and looks a key up there before it offers it.
//!    It forgets only what [`Horizon::may_lack`] allows, and tells the machine what is left.
//! 2. **Order.** What [`Output`] says to store is durable before any later output takes effect,
//!    and so are the [changes](Pending::changes_since) of the pending keys until then.
//! 3. **Verified answers.** It proves the block of each order proof, and judges each batch (rule F6).
//!    It tells the machine of a charter before any proof from that charter's epoch.

mod calls;
mod data;
mod payer;
mod policy;
mod rules;
mod window;

pub use calls::{Action, Answer, CallId, Question};
pub use data::{ContentHash, KeyHash, KeyRecord, Link, Number, Request, Signing, Tip, Verdict};
pub use payer::{Config, KEY_BYTES, Output, Payer, Role};
pub use rules::{
    Admission, Age, Backlog, Change, GRPC_ENTRY_BYTES, GRPC_PAGE_BYTES, Horizon, LONGEST_STEP,
    Lists, Outbox, Packed, Packing, Pending, Postponed, Preceding, Predecessors, Reach, Retention,
    Stated, retention_stated_by,
};
pub use window::{IN_DOUBT, WINDOW};
