//! The client port: gRPC and HTTP/JSON on one socket. `docs/client-port.md` is its manual.
//!
//! ```text
//! listener ──▶ grpc, http ──┬─▶ session ──▶ submissions ──▶ the orderer
//!                           │       └─────▶ receipts ─────▶ batch_cache
//!                           ├─▶ carrying ─────────────────▶ the orderer, the blocks
//!                           └─▶ read_stream ──────────────▶ the retrieved log
//!                                   └─────▶ order_proofs ─▶ order_acks ─▶ the orderer
//! ```
//!
//! The listener is a crate of its own. It bounds what a caller can tie up, and `permit` adds rights and rates.
//!
//! The port outlives the validator's state: when that is reopened from disk, a new [`Backend`] is
//! attached, and in between clients are told to come back. A handover replaces nothing: see `epochs`.

mod access;
mod attested_read;
mod attesting_key;
mod batch_cache;
mod carrying;
mod config;
mod epoch_metrics;
mod epochs;
mod error;
mod events;
mod find_time;
mod grpc;
mod head;
mod http;
mod member_metrics;
mod members;
mod metrics;
pub mod offline;
mod order_acks;
mod order_proofs;
mod permit;
mod position_receipt;
mod proposals;
mod read_rate;
mod read_stream;
mod receipt_room;
mod receipts;
mod rejection;
mod server;
mod session;
mod shared;
mod storage;
mod submissions;
mod tamper;
mod timing;
mod topic_indexes;
mod topic_proofs;
mod topic_read;
mod unproven;

pub use self::access::{Admission, connection_limit};
pub(crate) use self::attested_read::PAGE_BLOCKS as MOST_ATTESTATIONS;
pub use self::attesting_key::AttestingKey;
pub use self::config::{ClientEntry, PortConfig, Right};
pub use self::error::PortError;
pub use self::member_metrics::OverviewSource;
pub use self::members::Members;
pub use self::metrics::StatusSource;
pub use self::server::{Backend, Port};
pub use self::tamper::Tamper;
