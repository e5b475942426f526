//! `tidelog gateway`: a daemon beside a firm's applications, through which they pay exactly once and
//! read a verified log, over HTTP or gRPC and with no cryptography of their own.
//! docs/gateway.md says how to use and run it.
//!
//! ```text
//!                    ┌─▶ payments ─▶ driver ◀─▶ tidelog-chain
//!                    │      │          │  └────────────────┐
//! applications ─▶ port      ▼          ▼                   ├─▶ tidelog-client ─▶ validators
//!                    │   receipts ─▶ folder                │
//!                    └─▶ reads ────────────────────────────┘
//! ```
//!
//! That a key is paid once is up to [`tidelog_chain`], and rests on the log alone. The folder only saves the
//! gateway from reading the log again, so any number of gateways can have one account, on any folders.

mod audit;
mod beats;
mod budget;
mod chain_end;
mod cut_over;
#[allow(clippy::disallowed_methods, reason = "its messages only refer to what callers hold")]
mod driver;
mod earlier;
mod error;
pub mod folder;
mod forks;
mod gateway;
mod key_header;
mod metrics;
mod payments;
mod port;
mod proofs;
mod queue;
mod readers;
#[doc(hidden)]
pub mod reads;
mod receipts;
mod refusal;
pub mod request;
mod reuse;
mod rights;
mod signer_metrics;
mod signing_key;
mod statements;
mod tails;

/// The messages and stubs of the gRPC service, generated from `proto/`.
#[allow(missing_docs, reason = "generated")]
pub mod api {
    tonic::include_proto!("tidelog.gateway.v1");

    /// The metadata in which a stream of submissions may name the cluster that it means to pay in.
    pub const CLUSTER_METADATA: &str = "tidelog-cluster";

    /// The schema in protobuf's own encoding, for reflection.
    pub(crate) const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
}

pub use cut_over::prepare_cut_over;
pub use earlier::ImportError;
pub use error::Error;
pub use gateway::{Config, Gateway, Paying};
pub use port::Listen;
pub use refusal::Refusal;
pub use rights::Right;
pub use signing_key::SigningKey;
