//! The switches by which lies are turned on and counted.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{ApprovedCharter, Header, PayerHeader, PayerSigner, SignedBatch, ValidatorId};

use super::Miscoding;
use super::lie::Lie;
use super::pool::{Pool, keep};

/// The switches of one validator's misbehaviour. Clones share them.
#[derive(Clone)]
pub struct Misbehaviour {
    pub(super) seed: u64,
    pub(super) switches: Arc<Mutex<Switches>>,
    pub(super) pool: Arc<Mutex<Pool>>,
}

#[derive(Default)]
pub(super) struct Switches {
    pub(super) lies: Vec<Lie>,
    pub(super) disk_full: bool,
    /// That of its orderer.
    pub(super) epoch: u64,
    pub(super) told: BTreeMap<&'static str, u64>,
    /// How often each trick has been played on a payer.
    pub(super) tricks: BTreeMap<&'static str, u64>,
}

impl Misbehaviour {
    /// With everything switched off. The seed fixes the liar's random choices.
    pub fn new(seed: u64) -> Self {
        Self { seed, switches: Arc::default(), pool: Arc::default() }
    }

    /// Another validator's switches. The two pool their keys and what they overhear.
    pub(crate) fn accomplice(&self, seed: u64) -> Self {
        Self { pool: self.pool.clone(), ..Self::new(seed) }
    }

    /// From now on the validator tells exactly these lies.
    pub fn set_lies(&self, lies: Vec<Lie>) {
        self.switches.lock().lies = lies;
    }

    /// Tells it who else lies, where the liars are processes that cannot pool their keys.
    pub fn set_accomplices(&self, liars: impl IntoIterator<Item = ValidatorId>) {
        self.pool.lock().liars.extend(liars);
    }

    /// While the disk is full, every write fails with "no space left".
    pub fn set_disk_full(&self, full: bool) {
        self.switches.lock().disk_full = full;
    }

    /// How often each lie has been told, by name. One that never was is left out.
    pub fn told(&self) -> BTreeMap<&'static str, u64> {
        self.switches.lock().told.clone()
    }

    /// Has [`Lie::ForgeBatches`] disperse `coding` under `header`, in place of its other forgeries.
    pub fn plant(&self, header: PayerHeader, coding: Miscoding) {
        self.pool.lock().planted = Some((header, Arc::new(coding)));
    }

    /// Shows the liars a payer's batch.
    pub(crate) fn overhear(&self, batch: &SignedBatch) {
        keep(&mut self.pool.lock().signed_batches, batch.clone());
    }

    /// The newest of those, newest first.
    pub(crate) fn overheard(&self) -> Vec<SignedBatch> {
        self.pool.lock().signed_batches.clone().into()
    }

    /// Shows the liars a charter with its approvals.
    pub(crate) fn show_charter(&self, approved: Arc<ApprovedCharter>) {
        keep(&mut self.pool.lock().charters, approved);
    }

    /// Gives the liars a payer's key.
    pub(crate) fn steal(&self, signer: PayerSigner) {
        self.pool.lock().stolen.push(signer);
    }

    /// How the liars coded the batch of `header`, if that was for [`Lie::Miscode`].
    pub(crate) fn miscoding(&self, header: &Header) -> Option<Arc<Miscoding>> {
        self.pool.lock().miscoded.get(&header.digest()).cloned()
    }

    pub(super) fn seed(&self) -> u64 {
        self.seed
    }

    pub(super) fn lies(&self) -> Vec<Lie> {
        self.switches.lock().lies.clone()
    }

    pub(super) fn is_disk_full(&self) -> bool {
        self.switches.lock().disk_full
    }

    pub(super) fn is_on(&self, lie: &Lie) -> bool {
        self.switches.lock().lies.contains(lie)
    }

    /// Whether `lie` is on, for a caller that will then tell it once.
    pub(super) fn tells(&self, lie: &Lie) -> bool {
        let on = self.is_on(lie);
        self.count(lie, on.into());
        on
    }

    /// Whichever of `tricks` has been played least, for a caller that will play it. It is honest half of the
    /// time, to keep its payers coming.
    pub(super) fn trick(
        &self,
        tricks: &[&'static str],
        rng: &mut ChaCha8Rng,
    ) -> Option<&'static str> {
        (rng.random() && self.tells(&Lie::CheatClients)).then_some(())?;
        let played = &mut self.switches.lock().tricks;
        let trick = *tricks.iter().min_by_key(|it| played.get(*it))?;
        *played.entry(trick).or_default() += 1;
        Some(trick)
    }

    pub(super) fn count(&self, lie: &Lie, times: u64) {
        if times > 0 {
            *self.switches.lock().told.entry(lie.name()).or_default() += times;
        }
    }
}
