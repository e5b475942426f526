//! What an application asks for: its envelope, and a `SubmitRequest`, decoded in memory that its size bounds.
//!
//! An empty payment or topic has two bytes on the wire, and dozens or hundreds once it is decoded and
//! answered. So each list is counted first, and payments are decoded one at a time.

use bytes::Bytes;
use prost::Message;
use tidelog_chain::Request;
use tidelog_core::{Cluster, Envelope, PaymentError, Rules, SealError, Timestamp, Verifier};
use tidelog_listener::grpc::{count, decode};

use crate::{Refusal, api};

/// The usual limit of gRPC's libraries.
pub(crate) const REQUEST_BYTES: usize = 4 << 20;
/// More than fit in those bytes if each has a hundred.
pub(crate) const REQUEST_PAYMENTS: usize = 50_000;
/// The numbers of `SubmitRequest.payments`, `Payment.topics` and `Payment.to` in the schema.
const PAYMENTS_FIELD: u32 = 1;
const TOPICS_FIELD: u32 = 3;
const TO_FIELD: u32 = 5;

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
    check_topic_count(count(&encoded, TOPICS_FIELD)? + count(&encoded, TO_FIELD)?)?;
    Ok(decode(encoded)?)
}

fn check_topic_count(count: usize) -> Result<(), Refusal> {
    let too_many =
        || Refusal::Invalid(format!("a payment may have up to {} topics", Envelope::MAX_TOPICS));
    (count <= Envelope::MAX_TOPICS).then_some(()).ok_or_else(too_many)
}

/// Checks the topics and data that an application gives, and puts them in an envelope.
pub(crate) fn draft<'a>(
    key: &str,
    topics: impl Iterator<Item = &'a String> + Clone,
    data: &[u8],
    not_after: Option<Timestamp>,
) -> Result<Request, Refusal> {
    check_topic_count(topics.clone().count())?;
    if data.is_empty() {
        return Err(Refusal::Invalid("a payment must have at least one byte of data".into()));
    }
    request(Envelope::payment_by(not_after, key.as_bytes(), topics, data))
}

/// A payment that is well formed. Whether the charter lets it be paid is still open.
pub struct Draft {
    /// What is offered to the driver.
    pub request: Request,
    /// The names in its `to` that no charter was known to list when it came.
    pub unlisted: Vec<String>,
}

impl Draft {
    /// Why the newest charter of `cluster` does not let it be paid, if it does not. That refuses
    /// only a new key, since a retry must get its answer whatever has changed since.
    pub(crate) fn objection(&self, cluster: &Cluster) -> Option<Refusal> {
        let unlisted = self.unlisted.iter().find(|name| !is_party(cluster, name)).map(|name| {
            Refusal::Invalid(format!(
                "`to` must name a party, and the charter lists none named {name:?}"
            ))
        });
        unlisted.or_else(|| check_new(cluster.signers().rules(), &self.request).err())
    }
}

/// A name that a charter has dropped still has an owner.
pub(crate) fn is_party(cluster: &Cluster, name: &str) -> bool {
    cluster.party_lists().all().any(|parties| parties.get(name).is_some())
}

/// Succeeds if the charter's `rules` let `request` be paid.
pub(crate) fn check_new(rules: &Rules, request: &Request) -> Result<(), Refusal> {
    if rules.leader_views == 0 && request.envelope().not_after().is_some() {
        return Err(Refusal::NoDeadlines);
    }
    if !rules.parties.is_empty() {
        SealError::check(&rules.parties, request.envelope())?;
    }
    Ok(())
}

/// The request to pay what an earlier outbox has under its key, by the deadline of this `retry`.
pub(crate) fn redraft(earlier: &Envelope, retry: &Envelope) -> Result<Request, Refusal> {
    request(Envelope::payment_by(
        retry.not_after(),
        earlier.key(),
        earlier.topics(),
        &earlier.data(),
    ))
}

/// The request to use up `key`, and to pay nothing.
pub(crate) fn cancellation(key: &[u8]) -> Result<Request, Refusal> {
    request(Envelope::cancellation(key))
}

fn request(envelope: Result<Envelope, PaymentError>) -> Result<Request, Refusal> {
    match envelope {
        Ok(envelope) => Ok(Request::new(envelope)),
        Err(PaymentError::Size(_)) => Err(Refusal::TooLarge),
        Err(error) => Err(Refusal::Invalid(error.to_string())),
    }
}

/// Whether what is true of `earlier` answers `retry` too: it has the same data, and every topic of the retry.
/// Their deadlines may differ, and the first to be ordered holds.
pub(crate) fn repeats(retry: &Envelope, earlier: &Envelope) -> bool {
    retry.data() == earlier.data()
        && retry.topics().all(|topic| earlier.topics().any(|it| it == topic))
}
