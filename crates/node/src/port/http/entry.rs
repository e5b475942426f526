//! What `GET /v1/log` shows of one transaction (rule X14).

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use serde::Serialize;
use tidelog_core::{Account, Effect, Meaning, Payers, SlotKind, SlotTime, Timestamp};
use utoipa::ToSchema;

use crate::port::rejection::Rejection;

/// A transaction in the log.
#[derive(Serialize, ToSchema)]
pub struct Entry {
    /// The slot of its batch.
    slot: u64,
    /// Its place in that batch.
    index: u32,
    /// The agreed time of its block in RFC 3339 with milliseconds, if the log had one by then.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "in_rfc_3339")]
    #[schema(value_type = String, format = DateTime, required = false)]
    time: Option<Timestamp>,
    /// In base64: a signed payment's data, or all the bytes of any other transaction.
    data: String,
    // A batch can have two million plain transactions, which should not each have room for this.
    #[serde(flatten)]
    #[schema(value_type = Signed)]
    signed: Option<Box<Signed>>,
}

/// What only a signed payment has.
#[derive(Serialize, ToSchema)]
struct Signed {
    /// The name of its payer.
    #[schema(required = false)]
    payer: String,
    /// Which of that payer's accounts has paid.
    #[schema(required = false)]
    account: u16,
    /// That account's key for it. The two together identify a payment.
    #[schema(required = false)]
    key: String,
    /// The deadline that it has kept, in RFC 3339, if it had one.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "in_rfc_3339")]
    #[schema(value_type = String, format = DateTime, required = false)]
    not_after: Option<Timestamp>,
    /// Its topics, as far as they are text.
    #[schema(required = false)]
    topics: Vec<String>,
}

/// A sealed payment, which no validator can read.
#[derive(Serialize, ToSchema)]
pub struct Unreadable {
    /// The slot of its batch.
    slot: u64,
    /// Its place in that batch.
    index: u32,
    /// The name of its payer.
    payer: String,
    /// Which of that payer's accounts has signed it.
    account: u16,
    /// Its topics, as far as they are text.
    topics: Vec<String>,
    /// Always `foreign`. Only a party's gateway has the keys that open it.
    reason: &'static str,
}

/// What a page lists.
#[derive(Default, Serialize, ToSchema)]
pub struct Listing {
    /// The transactions, unless they are in `proofs`. Cancellations, expired payments and stale
    /// batches are left out.
    entries: Vec<Entry>,
    /// The sealed payments, likewise. It is absent if there are none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    unreadable: Vec<Unreadable>,
}

impl Listing {
    /// Adds `transaction`, of a slot whose kind has the number `kind`, unless readers pass over it.
    pub fn add(
        &mut self,
        payers: &Payers,
        slot: u64,
        index: u32,
        (kind, time): (u32, SlotTime),
        transaction: &Bytes,
    ) -> Result<(), Rejection> {
        let kind = SlotKind::from_number(kind).ok_or_else(Rejection::away)?;
        let name = |account: Account| {
            let why = || format!("this validator's cluster file lacks account {account}");
            payers.name(account).map(String::from).ok_or_else(|| Rejection::Unavailable(why()))
        };
        let (data, signed) = match Meaning::of(kind, time, transaction) {
            Some(Meaning::Sealed(account, sealed, Effect::Pays)) => {
                let (payer, topics) = (name(account)?, as_text(sealed.topics()));
                let (account, reason) = (account.0, "foreign");
                self.unreadable.push(Unreadable { slot, index, payer, account, topics, reason });
                return Ok(());
            }
            None | Some(Meaning::Cancellation(..) | Meaning::Expired(..) | Meaning::Sealed(..)) => {
                return Ok(());
            }
            Some(Meaning::Plain | Meaning::Unsigned(_)) => (transaction.clone(), None),
            Some(Meaning::Payment(account, envelope)) => {
                let signed = Signed {
                    payer: name(account)?,
                    account: account.0,
                    key: envelope.key_as_text().into(),
                    not_after: envelope.not_after(),
                    topics: as_text(envelope.topics()),
                };
                (envelope.data(), Some(Box::new(signed)))
            }
        };
        let time = time.get();
        self.entries.push(Entry { slot, index, time, data: STANDARD.encode(data), signed });
        Ok(())
    }
}

fn as_text<'a>(topics: impl Iterator<Item = &'a [u8]>) -> Vec<String> {
    topics.filter_map(|it| str::from_utf8(it).ok()).map(String::from).collect()
}

fn in_rfc_3339<S: serde::Serializer>(
    time: &Option<Timestamp>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    time.map(|it| it.to_string()).serialize(serializer)
}
