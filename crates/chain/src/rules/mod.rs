//! What may be signed, and what is proven. A mistake here can pay a key twice.

mod lists;
mod pending;
mod promise;
mod reader;
mod retention;
mod writer;

pub use lists::{Lists, Predecessors};
pub use pending::{Backlog, Pending, Postponed};
pub use promise::{Promise, retention_stated_by, states_retention};
pub(crate) use reader::Reader;
pub(crate) use retention::Horizon;
pub use retention::{Outbox, Reach, Retention, Trust, WINDOW};
pub use writer::{Admission, GRPC_ENTRY_BYTES, GRPC_PAGE_BYTES};
pub(crate) use writer::{Size, Writer};
