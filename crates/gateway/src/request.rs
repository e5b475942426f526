//! Decodes a `SubmitRequest` in memory that its size bounds.
//!
//! An empty payment or topic has two bytes on the wire, and dozens or hundreds once it is decoded and
//! answered. So each list is counted first, and payments are decoded one at a time.

use bytes::Bytes;
use prost::Message;
use tidelog_core::Payment;
use tidelog_listener::grpc::{count, decode};

use crate::{Refusal, api};

/// The usual limit of gRPC's libraries.
pub(crate) const REQUEST_BYTES: usize = 4 << 20;
/// More than fit in those bytes if each has a hundred.
pub(crate) const REQUEST_PAYMENTS: usize = 50_000;
/// The numbers of `SubmitRequest.payments` and `Payment.topics` in the schema.
const PAYMENTS_FIELD: u32 = 1;
const TOPICS_FIELD: u32 = 3;

/// A `SubmitRequest` whose payments are still encoded.
#[derive(Message)]
struct Encoded {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    payments: Vec<Bytes>,
}

/// Each payment of `request`, or why it is invalid.
pub fn payments(
    request: Bytes,
) -> Result<impl ExactSizeIterator<Item = Result<api::Payment, Refusal>>, Refusal> {
    if count(&request, PAYMENTS_FIELD)? > REQUEST_PAYMENTS {
        let problem = format!("a request may have up to {REQUEST_PAYMENTS} payments");
        return Err(Refusal::Invalid(problem));
    }
    Ok(decode::<Encoded>(request)?.payments.into_iter().map(payment))
}

fn payment(encoded: Bytes) -> Result<api::Payment, Refusal> {
    // The gateway adds a topic of its own.
    let most_topics = Payment::MAX_TOPICS - 1;
    if count(&encoded, TOPICS_FIELD)? > most_topics {
        return Err(Refusal::Invalid(format!("a payment may have up to {most_topics} topics")));
    }
    Ok(decode(encoded)?)
}
