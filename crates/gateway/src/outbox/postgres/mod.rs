//! An outbox in PostgreSQL, which several gateways share. docs/shared-outbox.md says how to run one.
//!
//! A payment that is sent twice counts once, so gateways need not agree on who sends it. They agree only
//! on its envelope and its outcome, and each of those is one conditional write. Four rules keep that safe:
//!
//! 1. **Every write is one statement**, which commits by itself and returns little. So a gateway that
//!    hangs holds no lock.
//! 2. **What is read is used only after a write of our own.** A commit can be visible before a standby has
//!    it. Ours comes later in the write-ahead log, so once the standby has ours, it has that one too.
//! 3. **Any failure ends the session.** Nobody tries to find out whether its last write took effect. The
//!    next session adopts what it left, as it would from a dead gateway.
//! 4. **Leases only save work.** If two gateways both take a group for theirs, they send the same bytes.
//!
//! | file | |
//! | --- | --- |
//! | `open` | offers the [`Outbox`](super::Outbox) |
//! | `worker` | the task that gathers calls, and connects again |
//! | `session`, `intake` | what each call does |
//! | `held`, `lease` | what a session keeps in memory |
//! | `setup`, `tables`, `sql/` | the statements, of which `sql/schema.sql` is the one to read first |
//! | `janitor` | deletes old receipts and keys |

mod held;
mod intake;
mod janitor;
mod lease;
mod open;
mod session;
mod setup;
mod tables;
mod worker;

pub use self::open::Postgres;
pub use self::tables::{KEY_BYTES, RUN_BYTES};
