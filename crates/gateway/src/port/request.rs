//! Decodes a stream's request into drafts, without ever taking more memory than was charged for.
//!
//! An empty payment has two bytes on the wire, and takes hundreds once it is decoded and answered. So payments
//! are counted first, by decoding them as a list of nothing, which takes no memory.

use bytes::Bytes;
use prost::Message;
use tidelog_client::Key;
use tidelog_core::Payment;
use tidelog_listener::grpc::decode;

use crate::outbox::Draft;
use crate::payments::Payments;
use crate::{Refusal, api};

/// The limit of gRPC's libraries.
pub const REQUEST_BYTES: usize = 4 << 20;
const REQUEST_PAYMENTS: usize = 50_000;

/// A `SubmitRequest`, with nothing kept of its payments.
#[derive(Message)]
struct CountedPayments {
    #[prost(message, repeated, tag = "1")]
    payments: Vec<()>,
}

/// A `SubmitRequest` whose payments are still encoded.
#[derive(Message)]
struct EncodedPayments {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    payments: Vec<Bytes>,
}

/// How many payments `request` has.
pub fn count(request: &Bytes) -> Result<usize, Refusal> {
    let count = decode::<CountedPayments>(request.clone())?.payments.len();
    let too_many =
        || Refusal::Invalid(format!("a request may have up to {REQUEST_PAYMENTS} payments"));
    (count <= REQUEST_PAYMENTS).then_some(count).ok_or_else(too_many)
}

/// Each payment of a request that has been [counted](count), or why it is invalid.
pub fn drafts(
    payments: &Payments,
    request: Bytes,
) -> Result<impl Iterator<Item = Result<(Key, Draft), Refusal>>, Refusal> {
    let draft = |encoded| {
        let api::Payment { key, data, topics } = payment(encoded)?;
        let key = key.parse()?;
        payments.identity.draft(&key, &topics, &data).map(|draft| (key, draft))
    };
    Ok(decode::<EncodedPayments>(request)?.payments.into_iter().map(draft))
}

/// Decodes one field at a time, and keeps no more topics than it takes to see that they are too many.
fn payment(mut encoded: Bytes) -> Result<api::Payment, Refusal> {
    use prost::encoding::{DecodeContext, decode_key};
    let (mut payment, invalid) =
        (api::Payment::default(), |error| Refusal::Invalid(format!("{error}")));
    while !encoded.is_empty() {
        let (tag, kind) = decode_key(&mut encoded).map_err(invalid)?;
        payment.merge_field(tag, kind, &mut encoded, DecodeContext::default()).map_err(invalid)?;
        payment.topics.truncate(Payment::MAX_TOPICS);
    }
    Ok(payment)
}
