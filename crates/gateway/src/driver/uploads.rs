//! Lets a batch with payments leave only while its list of parties is proven to be in force (rule Y8).
//!
//! The check is made for each upload, and not when a payment is taken. So a gateway still takes
//! payments while the log stands still, and none of them leaves under a list that has ended meanwhile.

use std::collections::VecDeque;

use tidelog_chain::{Number, Signing};
use tidelog_client::{Client, Error, Lease, Moment};
use tidelog_core::{OrderProof, PayerHeader, Room, SignedBatch, ValidatorId};

use super::exposure::Exposure;

/// More batches than can be unanswered.
const REMEMBERED: usize = 2 * Room::MOST_AHEAD as usize;

#[derive(Clone)]
struct Gate {
    client: Client,
    lease: Lease,
    exposure: Exposure,
}

/// A batch that this session has signed.
struct Signed {
    header: PayerHeader,
    /// Nobody else had it before this.
    at: Moment,
    /// The end of its keys' numbers.
    end: Number,
}

pub struct Uploads {
    gate: Gate,
    /// Oldest first.
    signed: VecDeque<Signed>,
}

/// One sending of a batch.
pub struct Upload {
    batch: SignedBatch,
    gate: Gate,
    due_at: Moment,
    end: Number,
}

impl Uploads {
    /// An earlier session may have uploaded any of its `signings`.
    pub fn new(client: Client, lease: Lease, exposure: Exposure, signings: &[Signing]) -> Self {
        for Signing { header, numbers, .. } in signings {
            parties_of(header).inspect(|it| _ = exposure.note_upload(*it, numbers.end));
        }
        Self { gate: Gate { client, lease, exposure }, signed: VecDeque::new() }
    }

    pub fn note_signed(&mut self, Signing { header, numbers, .. }: &Signing) {
        if self.signed.len() == REMEMBERED {
            self.signed.pop_front();
        }
        self.signed.push_back(Signed {
            header: *header,
            at: self.gate.lease.now(),
            end: numbers.end,
        });
    }

    /// Takes a verified `proof`, which renews the lease if it is of a batch that was just signed.
    pub fn note_ordered(&self, proof: &OrderProof) {
        if let Some(signed) = proof.header.payer().and_then(|it| self.find(&it)) {
            self.gate.lease.note_ordered(signed.at);
        }
    }

    pub fn prepare(&self, batch: SignedBatch) -> Upload {
        let end = self.find(&batch.header).map_or(0, |it| it.end);
        Upload { batch, gate: self.gate.clone(), due_at: self.gate.lease.now(), end }
    }

    /// A device's signature comes later, so it is left out of the comparison.
    fn find(&self, header: &PayerHeader) -> Option<&Signed> {
        let name = |it: &PayerHeader| (it.root, it.part.term, it.part.previous, it.part.context);
        self.signed.iter().rfind(|it| name(&it.header) == name(header))
    }
}

impl Upload {
    /// Waits until its batch may go to `validator`. It fails if that may never leave, and the
    /// machine then learns of the new parties before it learns of the failure.
    pub async fn release(self, validator: ValidatorId) -> Result<SignedBatch, Error> {
        let Gate { client, lease, exposure } = self.gate;
        if let Some(parties) = parties_of(&self.batch.header) {
            lease.cover(self.due_at).await;
            let is_current = parties == client.cluster().party_lists().newest().changed_in();
            if !(is_current && exposure.note_upload(parties, self.end)) {
                let reason = "the parties have changed".into();
                return Err(Error::Unavailable { validator, reason });
            }
        }
        Ok(self.batch)
    }
}

/// The list for which a batch is sealed, unless it is empty.
fn parties_of(header: &PayerHeader) -> Option<u64> {
    header.part.context.filter(|_| header.length > 0).map(|it| it.parties)
}
