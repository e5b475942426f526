//! What goes into the account's batches, and which keys a batch has used up (rules Y2 and Y4).
//!
//! Requests are kept in the clear, and sealed for each batch by the parties that it names. So a
//! key is the same key under every view key, and nothing is sealed for a charter that has ended.

use std::sync::Arc;

use tidelog_core::{
    Account, Batch, Effect, Envelope, Meaning, OrderProof, Parties, PartyLists, PayerView,
    SealError, Sealed, Unreadable, ViewKeyring, in_parts,
};

use crate::data::{ContentHash, KeyHash, KeyRecord, Request, Verdict};

/// To seal or open an envelope takes about as long as to do so with this many more bytes.
const BYTES_FOR_KEYS: usize = 1000;

/// One account's view of its batches.
#[derive(Clone)]
pub struct Contents {
    pub view_keys: Arc<ViewKeyring>,
    pub payer: String,
    pub account: Account,
}

impl Contents {
    /// Why it can neither seal nor open under these `parties`, if it cannot.
    pub fn lack(&self, parties: &Parties) -> Option<SealError> {
        (!parties.is_empty()).then(|| self.view(parties).as_payer().err())?
    }

    /// The most bytes that `envelope` takes in a batch that names these `parties`.
    pub fn most_bytes(parties: &Parties, envelope: &Envelope) -> usize {
        if parties.is_empty() { envelope.bytes().len() } else { Sealed::most_bytes(envelope) }
    }

    /// About as many bytes as take the same time to seal as these `envelopes` do.
    pub fn work(envelopes: &[Envelope]) -> usize {
        envelopes.iter().map(|it| it.bytes().len() + BYTES_FOR_KEYS).sum()
    }

    /// The batch of `envelopes` for these `parties`, unless it [lacks](Self::lack) their key.
    ///
    /// A payment that they refuse was taken under an earlier one of the `lists`. It becomes a
    /// cancellation only if its payee could not read it.
    pub fn batch(
        &self,
        lists: &PartyLists,
        parties: &Parties,
        envelopes: &[Envelope],
    ) -> Option<Batch> {
        if parties.is_empty() {
            return Batch::of(envelopes.iter().map(|it| it.bytes()));
        }
        let seal = |envelopes: &[Envelope]| {
            let mut view = self.view(parties);
            let mut bytes = Vec::with_capacity(envelopes.iter().map(Sealed::most_bytes).sum());
            let mut ranges = Vec::with_capacity(envelopes.len());
            for envelope in envelopes {
                let start = bytes.len();
                let sealed = match view.seal(envelope, &mut bytes) {
                    Err(SealError::Unowned(_)) if self.reaches_payees(lists, parties, envelope) => {
                        view.seal_checked(envelope, &mut bytes)
                    }
                    sealed => sealed,
                };
                if sealed.is_err() {
                    view.seal(&Envelope::cancellation(envelope.key()).ok()?, &mut bytes).ok()?;
                }
                ranges.push(start..bytes.len());
            }
            Some((bytes, ranges))
        };
        let parts = in_parts(envelopes, Self::work(envelopes), seal);
        let parts: Vec<_> = parts.into_iter().collect::<Option<_>>()?;
        Batch::of(
            parts.iter().flat_map(|(bytes, ranges)| ranges.iter().map(|it| &bytes[it.clone()])),
        )
    }

    /// Whether one of `parties` besides the payer can read `envelope`, and each topic that they refuse
    /// has had no reader since it was last allowed. Under an empty list, anybody could read by it.
    fn reaches_payees(&self, lists: &PartyLists, parties: &Parties, envelope: &Envelope) -> bool {
        let earlier =
            Vec::from_iter(lists.all().filter(|it| it.changed_in() < parties.changed_in()));
        let has_lost_owner = |topic| {
            let allows = |it: &&&Parties| !it.refuses_other_topics() || it.owner(topic).is_some();
            let last = earlier.iter().rfind(allows);
            parties.owner(topic).is_none()
                && last.is_none_or(|it| it.is_empty() || it.owner(topic).is_some())
        };
        envelope.topics().any(|it| parties.owner(it).is_some_and(|it| it.name != self.payer))
            && !envelope.topics().any(has_lost_owner)
    }

    /// The keys that a `batch` of this copy uses up in the slot of `proof`. It holds the
    /// `requests`, or their cancellations, so nothing is opened or hashed.
    pub fn own_keys<'a>(
        proof: &OrderProof,
        batch: &Batch,
        requests: impl Iterator<Item = &'a Request>,
    ) -> Vec<KeyRecord> {
        let (kind, time) = (proof.kind(), proof.block.slot_time());
        let record = |((transaction, index), request): ((_, u32), &Request)| {
            let verdict = verdict(Effect::in_slot(kind, time, transaction)?, request.content());
            Some(KeyRecord { key: request.key(), index, verdict })
        };
        batch.transactions().zip(0..).zip(requests).filter_map(record).collect()
    }

    /// The same for any batch, which a thief may have filled with anything. It must not
    /// [lack](Self::lack) the key of the slot's `parties`.
    pub fn keys(&self, parties: &Parties, proof: &OrderProof, batch: &Batch) -> Vec<KeyRecord> {
        let record = |view: &mut PayerView, (transaction, index): (&[u8], u32)| {
            let meaning = meaning(proof, batch, transaction)?;
            let effect = meaning.effect()?;
            let envelope = match meaning {
                Meaning::Sealed(_, sealed, _) => view.open(&sealed).map(|it| it.envelope),
                Meaning::Payment(_, it)
                | Meaning::Cancellation(_, it)
                | Meaning::Expired(_, it) => Ok(it),
                Meaning::Plain | Meaning::Unsigned(_) => return None,
            };
            let (key, content) = match envelope.map(Request::new) {
                Ok(request) => (request.key(), request.content()),
                // No request has that content, so each gets a conflict.
                Err(Unreadable::Broken { key }) => {
                    (KeyHash::of(&key?), ContentHash::of(transaction))
                }
                Err(other) => unreachable!("the payer's key takes every way, but {other}"),
            };
            Some(KeyRecord { key, index, verdict: verdict(effect, content) })
        };
        let records = |transactions: &[(&[u8], u32)]| {
            let mut view = self.view(parties);
            Vec::from_iter(transactions.iter().filter_map(|it| record(&mut view, *it)))
        };
        let transactions = Vec::from_iter(batch.transactions().zip(0..));
        let work = batch.bytes().len() + transactions.len() * BYTES_FOR_KEYS;
        in_parts(&transactions, work, records).concat()
    }

    fn view<'a>(&'a self, parties: &'a Parties) -> PayerView<'a> {
        self.view_keys.of_payer(parties, &self.payer, self.account)
    }
}

fn meaning(proof: &OrderProof, batch: &Batch, transaction: &[u8]) -> Option<Meaning> {
    Meaning::of(proof.kind(), proof.block.slot_time(), &batch.bytes().slice_ref(transaction))
}

fn verdict(effect: Effect, content: ContentHash) -> Verdict {
    match effect {
        Effect::Pays => Verdict::Paid(content),
        Effect::Cancels => Verdict::Cancelled,
        Effect::Expires => Verdict::Expired,
    }
}
