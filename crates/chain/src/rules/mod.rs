//! What may be signed, and what is proven. A mistake here can pay a key twice.

mod ages;
mod contents;
mod former_counters;
mod lists;
mod packing;
mod pending;
mod reader;
mod retention;
mod writer;

pub(crate) use ages::RunningTime;
pub use ages::{Age, LONGEST_STEP};
pub use former_counters::retention_stated_by;
pub use lists::{Lists, Predecessors};
pub(crate) use packing::Size;
pub use packing::{Packed, Packing};
pub use pending::{Backlog, Change, Pending, Postponed};
pub(crate) use reader::Reader;
pub use retention::{Horizon, Outbox, Preceding, Reach, Retention, Stated};
pub use writer::{Admission, GRPC_ENTRY_BYTES, GRPC_PAGE_BYTES};
pub(crate) use writer::{Writer, is_blank};
