//! What may be signed, and what is proven. A mistake here can pay a key twice.

mod pending;
mod reader;
mod retention;
mod writer;

pub use pending::{Backlog, Pending};
pub(crate) use reader::Reader;
pub use retention::{Retention, WINDOW};
pub use writer::Admission;
pub(crate) use writer::{Size, Writer};
