//! Whose outbox a folder is, and the envelopes that this gateway makes.
//!
//! Each folder draws a random name, which every payment carries as one more topic. It keeps two
//! firms' payments apart when their keys and data are the same, and it lets the gateway find its own
//! payments in the log without downloading the others.

use serde::{Deserialize, Serialize};
use tidelog_core::{Payment, PaymentError, Slot, Validity};

use crate::Refusal;

/// Starts a gateway's own topic. No text in UTF-8 has this byte, so no application's topic does.
pub const OWN_TOPIC: u8 = 0xff;
/// What stands in an envelope until it is stamped.
const UNSTAMPED: Validity = Validity { expiry: Slot(0), lifetime: 1 };

/// What is written once, when a folder becomes an outbox.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub(super) name: u64,
}

impl Identity {
    /// The byte `kind`, and then the name.
    pub(super) fn topic(&self, kind: u8) -> [u8; 9] {
        let mut topic = [kind; 9];
        topic[1..].copy_from_slice(&self.name.to_be_bytes());
        topic
    }

    /// Checks the topics and the data that an application gives, and puts them in an envelope.
    pub fn draft(&self, key: &str, topics: &[String], data: &[u8]) -> Result<Draft, Refusal> {
        let most_topics = Payment::MAX_TOPICS - 1;
        let invalid = |problem: String| Err(Refusal::Invalid(problem));
        if topics.len() > most_topics {
            return invalid(format!("a payment may have up to {most_topics} topics"));
        }
        if data.is_empty() {
            return invalid("a payment must have at least one byte of data".into());
        }
        let own = self.topic(OWN_TOPIC);
        let topics = topics.iter().map(String::as_bytes).chain([&own[..]]);
        match Payment::new(UNSTAMPED, key.as_bytes(), topics, data) {
            Ok(payment) => Ok(Draft(payment)),
            Err(PaymentError::Size(_)) => Err(Refusal::TooLarge),
            Err(error) => invalid(error.to_string()),
        }
    }
}

/// A payment that has no validity yet, and so must not be sent.
#[derive(Clone, Debug)]
pub struct Draft(pub(super) Payment);

impl Draft {
    /// Whether what is true of `earlier` answers this too: it has the same data, and every topic
    /// that this names.
    pub(super) fn repeats(&self, earlier: &Payment) -> bool {
        let has = |topic| earlier.topics().any(|it| it == topic);
        let is_same_key = self.0.key().trim_ascii() == earlier.key().trim_ascii();
        is_same_key && self.0.data() == earlier.data() && self.0.topics().all(has)
    }
}
