//! An outbox in a folder on the gateway's own disk.
//!
//! | in the folder | holds | until |
//! | --- | --- | --- |
//! | `identity/` | the cluster's id, and the outbox's name and secret | |
//! | `pending/` | payments without an outcome | they have one |
//! | `settled/` | recent payments with their outcomes and proofs | the room is needed |
//! | `keys/` | two digests and the outcome of each earlier payment | the room is needed, and they are old enough |
//! | `index/` | where each key is in `keys/` | |
//!
//! [`Records`] is synchronous, and meets the folder through a [`Disk`](tidelog_store::Disk), so tests
//! cut its power at every write. Nothing that it returns may be acted on before the next
//! [`Records::sync`]. The thread behind [`Folder`] sees to that.

mod history;
mod index;
mod keys;
mod label;
mod open;
mod pending;
mod progress;
mod records;
mod thread;

pub use self::open::Folder;
pub use self::records::Records;
