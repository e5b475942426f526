//! `tidelog gateway`: a daemon beside a firm's applications, through which they pay exactly once and
//! read a verified log, over HTTP or gRPC and with no cryptography of their own.
//! docs/gateway.md says how to use and run it.
//!
//! ```text
//!                    ┌─▶ payments ──▶ outbox ◀──▶ courier ◀─┐
//! applications ─▶ port                (the disk)            ├─▶ tidelog-client ─▶ validators
//!                    └─▶ reads ◀────────────────────────────┘
//! ```
//!
//! A payment is its envelope's bytes (rule E1), and only the first valid copy of those counts (E3). So
//! paying once comes down to this: a key gets one envelope, which is durable before it is first sent.
//! The lookout reads the log for proof that another folder has made envelopes in the outbox's name.

mod copies;
mod courier;
mod dispatch;
mod error;
mod gateway;
mod hold;
mod large_proofs;
mod lookout;
mod metrics;
pub mod outbox;
mod pauses;
mod payments;
mod port;
mod read_access;
mod reads;
mod refusal;
pub mod request;
mod searches;
mod unsealed;

/// The messages and stubs of the gRPC service, generated from `proto/`.
#[allow(missing_docs, reason = "generated")]
pub mod api {
    tonic::include_proto!("tidelog.gateway.v1");

    /// The schema in protobuf's own encoding, for reflection.
    pub(crate) const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
}

pub use courier::Settings;
pub use error::Error;
pub use gateway::{Config, Gateway};
pub use port::Listen;
pub use refusal::Refusal;
