//! Ordering: the [`Orderer`](tidelog_protocol::Orderer) joined to the stores, the mesh and the
//! client port.
//!
//! [`create`], [`open`] and [`stage`] are all that lies between the state machine and the stores.
//! They are synchronous, so the simulator runs them too. A real validator adds two threads:
//!
//! ```text
//! mesh, port ──▶ `ordering` ──steps──▶ `commit` ──after the sync──▶ mesh, port, reading
//! ```
//!
//! The first goes on while the second waits for the disk, and all the steps that are made meanwhile
//! share the next sync. A step's promises are handed over together with its writes, so none can
//! leave before those are durable (rule K1). When a commit fails both end, and what they held in
//! memory is dropped.

mod chains;
mod commit;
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
