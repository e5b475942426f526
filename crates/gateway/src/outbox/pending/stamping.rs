//! Gives payments their validity, and a seal or a salt.
//!
//! The gateway downloads each payment that carries a seal again, and each that does not has to wait until
//! the seal is saved. So all carry it at low rates, and at high rates one of each stamping does.

use sha2::{Digest, Sha256};
use tidelog_core::{Payment, Validity};
use tidelog_store::Location;

use super::record::{Carriers, Record, Stamp};
use super::{Pending, Stage, weight};
use crate::Error;
use crate::outbox::index::KeyHash;
use crate::outbox::seal::{Binding, Seal, Serial};

/// How much is stamped at a time, so that the rest does not age while the validator is behind.
const STAMPED_BYTES: usize = 1 << 20;
/// How much may be stamped in a second with a seal on every payment: over 3,000 of 250 bytes.
const SEALED_BYTES_PER_SECOND: usize = 1 << 20;

impl Pending {
    /// The last group of the next stamping, if any waits, and all its drafts.
    fn next_to_stamp(&self) -> (Option<Location>, Vec<&Payment>) {
        let (mut through, mut drafts, mut bytes) = (None, Vec::new(), 0);
        for (group, keys) in &self.unstamped {
            through = Some(*group);
            for key in keys {
                drafts.push(&self.entries[key].payment);
                bytes += self.entries[key].payment.bytes().len();
            }
            if bytes >= STAMPED_BYTES {
                break;
            }
        }
        (through, drafts)
    }

    /// Gives the oldest groups that have no validity this one, and returns what is to be sent.
    /// The history ends in `segment`.
    pub fn stamp(&mut self, validity: Validity, segment: u32) -> Result<Vec<Payment>, Error> {
        let (Some(through), drafts) = self.next_to_stamp() else { return Ok(Vec::new()) };
        let now = self.progress.time;
        let before = if self.stamped_in.0 == now { self.stamped_in.1 } else { 0 };
        let bytes = before + drafts.iter().map(|it| it.bytes().len()).sum::<usize>();
        let is_for_all = bytes <= SEALED_BYTES_PER_SECOND;

        let (run, number) = self.next_serial;
        let serial = Serial { run, number, slot: validity.first() };
        let binding = Binding { contents: hash(is_for_all, &drafts), segment };
        let seal = Seal { serial, binding: Some(binding) };
        let carriers = match drafts.iter().find(|it| self.sealer.attach(seal, it).is_some()) {
            Some(_) if is_for_all => Carriers::All,
            Some(first) => Carriers::One(KeyHash::of(first.key())),
            None => Carriers::None,
        };
        let stamp = Stamp { through, expiry: validity.expiry, lifetime: validity.lifetime };
        let record = self.log.push(&Record::Sealed { stamp, serial, binding, carriers })?;
        self.stamped_in = (now, bytes);
        self.next_serial.1 += 1;
        let mut stamped = self.give_seal(stamp, seal, carriers);
        if carriers == Carriers::None {
            let lone = self.sealer.alone(seal);
            self.insert(record, vec![(KeyHash::of(lone.key()), lone.clone())], Stage::Stamped);
            stamped.push(lone);
        }
        Ok(stamped)
    }

    /// Each payment gets the seal if it is among the `carriers`, and otherwise the salt, as far as it has room.
    pub(super) fn give_seal(
        &mut self,
        stamp: Stamp,
        seal: Seal,
        carriers: Carriers,
    ) -> Vec<Payment> {
        self.progress.add(seal.serial);
        let (sealer, salt) = (self.sealer, self.sealer.salt(seal.serial));
        self.give_validity(stamp, |key, validity, draft| {
            let is_carrier = carriers == Carriers::All || carriers == Carriers::One(key);
            let sealed = is_carrier.then(|| sealer.attach(seal, &with(validity, draft, None)?));
            sealed.flatten().or_else(|| with(validity, draft, Some(&salt)))
        })
    }

    /// Each payment becomes what `marked` makes of its draft, and otherwise gets only the validity.
    pub(super) fn give_validity(
        &mut self,
        Stamp { through, expiry, lifetime }: Stamp,
        marked: impl Fn(KeyHash, Validity, &Payment) -> Option<Payment>,
    ) -> Vec<Payment> {
        let (validity, mut stamped) = (Validity { expiry, lifetime }, Vec::new());
        while let Some((_, keys)) = self.unstamped.pop_front_if(|(group, _)| *group <= through) {
            for key in keys {
                let entry = self.entries.get_mut(&key).expect("only stamped payments are settled");
                let draft = &entry.payment;
                let payment = marked(key, validity, draft)
                    .or_else(|| with(validity, draft, None))
                    .expect("the lifetime was checked at the start, and the rest in the draft");
                self.weight += weight(&payment) - weight(draft);
                entry.payment = payment;
                entry.stage = Stage::Stamped;
                stamped.push(entry.payment.clone());
            }
        }
        stamped
    }
}

fn with(validity: Validity, draft: &Payment, topic: Option<&[u8]>) -> Option<Payment> {
    Payment::new(validity, draft.key(), draft.topics().chain(topic), &draft.data()).ok()
}

/// Two stampings with the same serial and the same hash make the same envelopes.
fn hash(is_for_all: bool, drafts: &[&Payment]) -> [u8; 8] {
    let mut hasher = Sha256::new_with_prefix([is_for_all.into()]);
    for bytes in drafts.iter().map(|draft| draft.bytes()) {
        hasher.update((bytes.len() as u64).to_be_bytes());
        hasher.update(bytes);
    }
    *hasher.finalize().first_chunk().expect("a digest is longer")
}
