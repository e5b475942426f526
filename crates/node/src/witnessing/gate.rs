//! The witness that votes wait for, and what it says about a disk (rule X18).
//!
//! A stamp is durable on the disk before it goes to the witness, and at the witness before anything that it stands
//! for leaves. So a disk that has the witness's stamp has all that the validator has ever promised.
//!
//! This knows no thread or clock, so the simulator runs it too.

use std::collections::BTreeSet;
use std::io;

use tidelog_core::BlockNumber;
use tidelog_protocol::Testimony;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Commit, Error, Site, Store, Witness, Witnessed};

/// A witness, in the way of all that a validator sends.
pub struct Gate {
    witness: Witness,
    /// The counter of the last stamp that was written since the witness was read.
    covered: Option<u64>,
    /// The former witnesses that were written to the disk and the witness since their lists were read.
    listed: Option<BTreeSet<Site>>,
}

impl Gate {
    /// It must be [consulted](Self::consult) before it covers anything, and again after any error.
    pub fn new(witness: Witness) -> Self {
        Self { witness, covered: None, listed: None }
    }

    /// Reads the witness, and holds it against what the journal of `store` knows of it.
    pub fn consult(&mut self, store: &Store) -> io::Result<Testimony> {
        self.covered = None;
        let stamps = self.witness.read()?;
        let newest = stamps.iter().copied().max_by_key(|it: &WitnessStamp| it.counter);
        // A bucket also has a note while votes wait for a folder, and that one trails.
        let trails = |named| matches!((self.site(), named), (Site::Bucket(_), Site::Folder(_)));
        let is_lost =
            store.witnessed().is_some_and(|it| trails(it.site) || !reach(&stamps, it.counter));
        Ok(Testimony { stamps, is_lost, for_a_copy: newest, needs_all_peers: false })
    }

    pub(super) fn site(&self) -> Site {
        self.witness.site()
    }

    /// Whether the journal of `store` names this as its present witness.
    pub(super) fn is_that_of(&self, store: &Store) -> bool {
        store.witnessed().is_some_and(|it| it.site == self.site())
    }

    /// The other witnesses that may not be retired. Both `store` and this witness list them, since either may be lost.
    pub(super) fn former(&mut self, store: &Store) -> Result<BTreeSet<Site>, Error> {
        self.listed = None;
        let mut sites = &self.witness.former().map_err(Error::Witness)? | &store.witnesses()?;
        sites.remove(&self.site());
        Ok(sites)
    }

    /// Has both list just these, once [their lists](Self::former) have been read. The disk also lists this witness.
    pub(super) fn list(&mut self, store: &Store, former: BTreeSet<Site>) -> Result<(), Error> {
        if self.listed.as_ref() != Some(&former) {
            store.list_witnesses(&(&former | &[self.site()].into()))?;
            self.witness.list_former(&former).map_err(Error::Witness)?;
            self.listed = Some(former);
        }
        Ok(())
    }

    /// Gives a former witness a `stamp` of its successor. It then exposes every backup from before the change, where
    /// it would have vouched for the last. The two may be one place under different names.
    ///
    /// Returns whether it had a note. If not, the true folder may only be waiting for its mount.
    pub(super) fn retire(&mut self, stamp: WitnessStamp) -> io::Result<bool> {
        let stamps = self.witness.read()?;
        if !stamps.is_empty() && !reach(&stamps, stamp.counter) {
            self.witness.write(&stamp)?;
        }
        Ok(!stamps.is_empty())
    }

    /// Takes the operator's word that `store` is the newest disk, and has `commit` make this its witness. The word is
    /// kept at the witness, since on the disk it would stay good in every backup.
    ///
    /// It stands for the stamp after the disk's `last`, so it vouches for no disk from another moment.
    pub fn take_word(mut self, store: &Store, last: u64, commit: &mut Commit) -> Result<(), Error> {
        let stamps = self.witness.read().map_err(Error::Witness)?;
        let known = store.witnessed().map(|it| it.counter);
        let counter = known.filter(|it| reach(&stamps, *it)).unwrap_or(last.saturating_add(1));
        if !reach(&stamps, counter) {
            self.witness.write(&word_for(counter)).map_err(Error::Witness)?;
        }
        self.covered = Some(counter);
        self.stage(commit);
        Ok(())
    }

    /// Has `commit` tell the journal how far the witness has come.
    pub fn stage(&self, commit: &mut Commit) {
        commit.witnessed = self.covered.map(|counter| Witnessed { site: self.site(), counter });
    }

    /// Writes a `stamp` that is durable in `store`. What it stands for may leave once this has succeeded.
    pub fn cover(&mut self, store: &Store, stamp: WitnessStamp) -> Result<(), Error> {
        self.witness.write(&stamp).map_err(Error::Witness)?;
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
