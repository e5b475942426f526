//! The messages and gRPC stubs of the client port, generated from `proto/`, and their conversions
//! to and from the types of `tidelog-core`. Validators and clients both speak through this crate.

mod attested;
mod carrying;
mod convert;
mod fields;
mod footprint;
mod handovers;
mod health;
mod mirror_list;
mod receipts;
mod time;
mod token;
mod topics;

#[allow(missing_docs, clippy::large_enum_variant, reason = "generated")]
mod generated {
    tonic::include_proto!("tidelog.v1");
}

pub use fields::{Malformed, account, digest, digests, kind, path, present};
pub use footprint::{Footprint, decode_bounded, footprint_limit};
pub use generated::*;
pub use time::{slot_time, time_fields, timestamp};
pub use token::{key_in_token, token_for};

/// The schema in protobuf's own encoding, for gRPC reflection.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// The HTTP header, and so the gRPC metadata, in which every answer names the node's epoch.
pub const EPOCH_HEADER: &str = "tidelog-epoch";
/// The header with which a client says that it needs a `GetHead` in order to pay, and not for a read.
pub const PAYING_HEADER: &str = "tidelog-paying";
/// The header in which the answer to a gRPC read names the client's `read_bytes_per_s`, if it has one.
pub const READ_RATE_HEADER: &str = "tidelog-read-rate";

/// The largest request, which has room for the largest transaction.
pub const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The largest response, which has room for the largest batch with its proofs.
pub const MAX_RESPONSE_BYTES: usize = 16 << 20;
/// The largest status or head. A client may ask every validator for one at the same time.
pub const MAX_SMALL_RESPONSE_BYTES: usize = 256 << 10;

/// What to tell whoever has a submission whose outcome is unknown. It states guarantees G8 and G13.
pub const RETRY_ADVICE: &str = "a retry is safe for a payment (see `submit --key`), at any validator \
    and at any time; for plain bytes only at the same validator within its retry cache (its newest \
    64 MB, 400,000 transactions or 8,192 batches, which can pass in seconds), and otherwise it can \
    save them twice";

impl State {
    /// The word for this state in JSON, metrics and tables.
    pub fn name(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Voting => "voting",
            Self::Recovering => "recovering",
            Self::Halted => "halted",
            Self::Mirroring => "mirroring",
        }
    }

    /// Whether a node in this state does its job.
    pub fn is_at_work(self) -> bool {
        matches!(self, Self::Voting | Self::Mirroring)
    }
}

fn named<S: serde::Serializer>(state: &i32, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(State::try_from(*state).map_or("unknown", State::name))
}
