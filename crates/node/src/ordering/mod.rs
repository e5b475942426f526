//! Ordering: the [`Orderer`](tidelog_protocol::Orderer) joined to the stores, the mesh and the
//! client port.
//!
//! [`create`], [`open`] and [`stage`] are all that lies between the state machine and the stores.
//! They are synchronous, so the simulator runs them too. A real validator adds three threads:
//!
//! ```text
//! mesh, port ──▶ `ordering` ──steps──▶ `commit` ──stamps──▶ `cover`
//!                    │ at once            │ after the sync     │ after the witness's write
//!                    ▼                    ▼                    ▼
//!                  mesh          mesh, port, reading       mesh, port
//! ```
//!
//! Each goes on while the next one waits, and all the steps that are made meanwhile share the next
//! sync or write. A step's votes are handed over together with its writes, so none can leave before
//! those are durable and covered (rules K1 and X18). When a commit or the witness fails all three
//! end, and what they held in memory is dropped.

mod chains;
mod commit;
mod cover;
mod driver;
mod inbound;
mod mirroring;
mod outlet;
mod stored;
mod trace;

pub use chains::{MissingBlock, find_counted, list_chain};
pub(crate) use driver::{Environment, Incarnation, begin};
pub(crate) use inbound::Inbound;
pub use mirroring::{feed, follow};
pub(crate) use outlet::Outlet;
pub use stored::{create, note_moved, open, stage};
