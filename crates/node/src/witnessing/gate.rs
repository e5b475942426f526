//! The witness that votes wait for, and what it says about a disk (rule X18).
//!
//! A stamp is durable on the disk before it goes to the witness, and at the witness before anything that it stands
//! for leaves. So a disk that has the witness's stamp has all that the validator has ever promised.
//!
//! This knows no thread or clock, so the simulator runs it too.

use std::io;

use tidelog_core::BlockNumber;
use tidelog_protocol::Testimony;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Commit, Error, Store, Witness};

/// A witness, in the way of all that a validator sends.
pub struct Gate {
    witness: Witness,
    /// The counter of the last stamp that was written since the witness was read.
    covered: Option<u64>,
}

impl Gate {
    /// It must be [consulted](Self::consult) before it covers anything, and again after any error.
    pub fn new(witness: Witness) -> Self {
        Self { witness, covered: None }
    }

    /// Reads the witness, and holds it against what the journal of `store` knows of it.
    pub fn consult(&mut self, store: &Store) -> io::Result<Testimony> {
        self.covered = None;
        let stamps = self.witness.read()?;
        let newest = stamps.iter().copied().max_by_key(|it: &WitnessStamp| it.counter);
        // A bucket also has a note while votes wait for a folder, and that one trails.
        let is_exact = self.witness.folder().is_some() || self.witness.is_that_of(store);
        let reaches = |counter| is_exact && reach(&stamps, counter);
        let is_lost = !store.witnessed_counter().is_none_or(reaches);
        Ok(Testimony { stamps, is_lost, for_a_copy: newest })
    }

    /// Whether the journal of `store` names this witness.
    pub(super) fn is_that_of(&self, store: &Store) -> bool {
        self.witness.is_that_of(store)
    }

    /// Gives a former witness the first `stamp` of its successor. It then exposes every backup from before the
    /// change, where it would have vouched for the last. The two may be one place under different names.
    pub(super) fn retire(&mut self, stamp: WitnessStamp) -> io::Result<()> {
        match reach(&self.witness.read()?, stamp.counter) {
            true => Ok(()),
            false => self.witness.write(&stamp),
        }
    }

    /// Takes the operator's word that `store` is the newest disk, and has `commit` make this its witness. The word is
    /// kept at the witness, since on the disk it would stay good in every backup.
    pub fn take_word(mut self, store: &Store, commit: &mut Commit) -> Result<(), Error> {
        let Some(counter) = store.witnessed_counter() else { return Ok(()) };
        let stamps = self.witness.read().map_err(Error::Witness)?;
        if !reach(&stamps, counter) {
            self.witness.write(&word_for(counter)).map_err(Error::Witness)?;
        }
        self.witness.enter_into(commit, counter);
        Ok(())
    }

    /// Has `commit` tell the journal how far the witness has come.
    pub fn stage(&self, commit: &mut Commit) {
        self.covered.into_iter().for_each(|counter| self.witness.enter_into(commit, counter));
    }

    /// Writes a `stamp` that is durable in `store`. What it stands for may leave once this has succeeded.
    pub fn cover(&mut self, store: &Store, stamp: WitnessStamp) -> Result<(), Error> {
        self.cover_and(store, stamp, || ())
    }

    /// The same, but has a former witness `retire` before the journal forgets that.
    pub(super) fn cover_and(
        &mut self,
        store: &Store,
        stamp: WitnessStamp,
        retire: impl FnOnce(),
    ) -> Result<(), Error> {
        self.witness.write(&stamp).map_err(Error::Witness)?;
        retire();
        if self.covered.replace(stamp.counter).is_none() && !self.is_that_of(store) {
            let mut commit = Commit::default();
            self.stage(&mut commit);
            store.commit(&commit)?;
        }
        Ok(())
    }
}

/// Whether `stamps` are enough for a journal which knows that its witness has had this `counter`.
fn reach(stamps: &[WitnessStamp], counter: u64) -> bool {
    stamps.iter().any(|it| it.counter >= counter || *it == word_for(counter))
}

/// The operator's word for such a journal. True stamps count from 1, so no disk takes this for one that it has lost.
fn word_for(counter: u64) -> WitnessStamp {
    WitnessStamp { incarnation: counter, counter: 0, block: BlockNumber(0) }
}
