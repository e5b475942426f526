//! The witness that votes wait for, and what it says about a disk (rule X18).
//!
//! A stamp is durable on the disk before it goes to the witness, and at the witness before any vote that it stands
//! for leaves. So a disk that has the witness's stamp has all that the validator has ever promised.
//!
//! This knows no thread or clock, so the simulator runs it too.

use std::collections::BTreeSet;
use std::io;

use tidelog_protocol::Testimony;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Commit, Error, Lineage, Marked, NoteTrouble, Site, Store, Witness, Witnessed};

use super::succession::{Appointment, Obstacle, Succession, Surroundings, reach, word_for};

/// A witness, in the way of all that a validator sends.
pub struct Gate {
    witness: Witness,
    surroundings: Surroundings,
    /// What was read, until the first stamp is to be covered.
    succession: Option<Succession>,
    /// The counter of the last stamp that was written since the witness was read.
    covered: Option<u64>,
    gone: BTreeSet<Site>,
    /// Whether the lineage says that there are unsaved findings, if that is known.
    told: Option<bool>,
    /// Whether the store has heard what the lineages said of an earlier process's.
    has_passed_on: bool,
}

impl Gate {
    /// It must be [consulted](Self::consult) before it covers anything, and again after any error.
    pub fn new(witness: Witness, surroundings: Surroundings) -> Self {
        let (succession, covered, gone, has_passed_on) = Default::default();
        Self { witness, surroundings, succession, covered, gone, told: Some(false), has_passed_on }
    }

    /// Where the witness is.
    pub fn site(&self) -> Site {
        self.witness.site()
    }

    /// See [`Witness::trouble`].
    pub(super) fn trouble(&self) -> Option<NoteTrouble> {
        self.witness.trouble()
    }

    /// Reads the witness and all former ones, and holds them against what the journal of `store` knows.
    /// It fails while one of them is unknown or out of reach.
    pub fn consult(&mut self, store: &Store) -> io::Result<Testimony> {
        (self.succession, self.covered) = (None, None);
        let mut all = Succession::trace(&mut self.witness, store, &self.surroundings)?;
        if all.has_unsaved_findings() && !self.has_passed_on {
            tracing::warn!(
                "damage was found while the disk took no write, so all stores are searched"
            );
            store.search_everything().map_err(io::Error::other)?;
        }
        self.has_passed_on = true;
        self.told = self.told.filter(|_| !all.has_unsaved_findings());
        let is_lost = match store.witnessed() {
            Some(known) => !self.vouches_for(&known, &all),
            // The word for another journal has taken the place of a note that would expose this one.
            None => all.has_gap() || all.notes.iter().any(|it| it.stamp.counter == 0),
        };
        all.vouched = store.witnessed().map(|it| it.counter).filter(|_| all.has_gap() && !is_lost);
        let for_a_copy = all.stamps.iter().copied().max_by_key(|it| it.counter);
        let stamps = all.notes.iter().map(|it| disowned(store, *it)).collect();
        self.succession = Some(all);
        Ok(Testimony { stamps, is_lost, for_a_copy, is_first: false })
    }

    /// Has the lineage say whether `store` has found damage that its disk could not write down, so
    /// that no restart forgets it (rule S5). It calls the witness only for a change.
    pub fn keep_findings(&mut self, store: &Store) -> io::Result<()> {
        let has_unsaved_findings = store.has_unsaved_findings();
        if self.has_passed_on && self.told != Some(has_unsaved_findings) {
            self.told = None;
            if let Some(lineage) = self.witness.read_lineage()? {
                self.witness.write_lineage(&Lineage { has_unsaved_findings, ..lineage })?;
                self.told = Some(has_unsaved_findings);
            }
        }
        Ok(())
    }

    /// Whether this witness, or the one that a journal names, has come as far as is `known` there.
    fn vouches_for(&self, known: &Witnessed, all: &Succession) -> bool {
        // A bucket also has a note while votes wait for a folder, and that one trails.
        let trails = matches!((self.site(), &known.site), (Site::Bucket(_), Site::Folder(_)));
        let named = all.former.iter().filter(|it| it.witness.site() == known.site);
        let mut notes = named.map(|it| &it.stamps).chain((!trails).then_some(&all.stamps));
        match all.has_gap() {
            true => {
                all.has_kept_word_for(known.counter)
                    || notes.any(|it| it.contains(&word_for(known.counter)))
            }
            false => notes.any(|it| reach(it, known.counter)),
        }
    }

    /// Whether a start may be waiting for this `word`, beside a disk that has `listed` these
    /// witnesses and whose journal `knows` this. Any other word would lie in wait for a later start.
    ///
    /// It calls no place that is said to be gone, since that may hang.
    pub fn awaits(
        &mut self,
        word: &Appointment,
        listed: BTreeSet<Site>,
        knows: Option<Witnessed>,
    ) -> io::Result<bool> {
        // The present witness is read last, since a running validator keeps moving its note on.
        let mut newest = knows.map_or(0, |it| it.counter);
        if let Appointment::Former(site) = word {
            let stamps = (self.surroundings.open)(site)?.read::<WitnessStamp>()?;
            newest = stamps.iter().map(|it| it.counter).fold(newest, u64::max);
        }
        let (present, stamps) = (self.site(), self.witness.read()?);
        let lineage = self.witness.read_lineage()?.unwrap_or_default();
        let is_settled = lineage.is_in_charge()
            && lineage.site.as_ref() == Some(&present)
            && !(lineage.has_twin || lineage.is_untied)
            && reach(&stamps, newest);
        let mut unread: BTreeSet<_> = listed.into_iter().chain(lineage.links().cloned()).collect();
        let site = match word {
            // It is refused by the signs of an earlier run.
            Appointment::First => return Ok(true),
            Appointment::Former(_) if !is_settled => return Ok(true),
            // Until the next stamp a word may be repeated, and name any number of places.
            _ if lineage.has_gap || unread.is_empty() => return Ok(true),
            Appointment::Gone(site) if *site == present && is_settled => return Ok(false),
            Appointment::Gone(site) if *site == present && !stamps.is_empty() => return Ok(true),
            Appointment::Former(site) if *site == present => return Ok(false),
            Appointment::Former(site) | Appointment::Gone(site) => site,
        };
        let mut read = &lineage.gone | &[present].into();
        while !unread.contains(site) {
            let Some(next) = unread.pop_first() else { return Ok(false) };
            if read.insert(next.clone())
                && let Ok(Some(lineage)) =
                    (self.surroundings.open)(&next).and_then(|mut it| it.read_lineage())
            {
                unread.extend(lineage.links().cloned());
            }
        }
        Ok(!lineage.gone.contains(site))
    }

    /// Takes an operator's word on the witness before this one. It is kept at the witness, since on the
    /// disk it would stay good in every backup. The next stamp that is covered uses it up.
    pub fn appoint(mut self, word: Appointment) -> io::Result<()> {
        let has_note = !self.witness.read::<WitnessStamp>()?.is_empty();
        let mut lineage = self.witness.read_lineage()?.unwrap_or_default();
        match word {
            Appointment::First if has_note || lineage != Lineage::default() => {
                let problem = "shows that this validator has run before, so it is not its first";
                return Err(io::Error::other(format!("the witness, {}, {problem}", self.site())));
            }
            Appointment::First => {}
            Appointment::Former(site) => {
                let mut former = (self.surroundings.open)(&site)?;
                if former.read::<WitnessStamp>()?.is_empty() && former.read_lineage()?.is_none() {
                    return Err(io::Error::other(format!("{site} has no note of this validator")));
                }
                lineage.gone.remove(&site);
                lineage.former.insert(site);
            }
            Appointment::Gone(site) => {
                if site == self.site() {
                    (lineage.has_twin, lineage.is_untied) = (false, false);
                }
                lineage.gone.insert(site);
                lineage.has_gap = true;
            }
        }
        self.witness.write_lineage(&lineage)
    }

    /// Fails if this witness's files may also be on the machine that the disk has come from, or only
    /// there, or on a volume that is not mounted. That is so if they are a copy, or if the journal
    /// of `store` names this witness, and that has neither a note nor a lineage.
    pub(super) fn require_none_left_behind(&mut self, store: &Store) -> io::Result<()> {
        let has_no_note = self.witness.read::<WitnessStamp>()?.is_empty();
        let (site, lineage) = (self.site(), self.witness.read_lineage()?);
        let named = store.witnessed().map(|it| it.site);
        if lineage.is_none() && has_no_note && named.as_ref() == Some(&site) {
            return Err(Obstacle::Emptied(site).error(None));
        }
        if lineage.as_ref().is_some_and(|it| it.has_twin)
            || self.witness.may_have_come_with(store, lineage.as_ref())
        {
            return Err(Obstacle::Twin(site).error(None));
        }
        // After the word no start knows that the folder was a copy, so the last witness is judged
        // now. A start waits for one that is out of reach.
        let gone = lineage.unwrap_or_default().gone;
        let may_be_a_copy = |site: &Site| -> io::Result<bool> {
            let mut former = (self.surroundings.open)(site)?;
            former.read::<WitnessStamp>()?;
            let lineage = former.read_lineage()?;
            Ok(former.may_have_come_with(store, lineage.as_ref()))
        };
        let former = named.filter(|it| matches!(it, Site::Folder(_)) && *it != site);
        match former.filter(|it| !gone.contains(it) && may_be_a_copy(it).unwrap_or(false)) {
            Some(former) => Err(Obstacle::Twin(former).error(None)),
            None => Ok(()),
        }
    }

    /// Takes the operator's word that `store` is the newest disk, and has `commit` make this its witness.
    /// That word too is kept at the witness. The newest disk lists all witnesses that are left to retire.
    ///
    /// It stands for the stamp after the disk's `last`, so it vouches for no disk from another moment.
    pub fn take_word(mut self, store: &Store, last: u64, commit: &mut Commit) -> Result<(), Error> {
        let (site, mut listed) = (self.site(), store.witnesses()?);
        let stamps = self.witness.read().map_err(Error::Witness)?;
        let stored = self.witness.read_lineage().map_err(Error::Witness)?;
        let mut lineage = stored.clone().unwrap_or_default();
        if lineage.site.is_none() && listed.is_empty() {
            listed.extend(self.surroundings.first_witness.clone());
        }
        lineage.former.extend(listed.iter().filter(|it| **it != site).cloned());
        lineage.site.get_or_insert(site.clone());
        (lineage.has_had_note, lineage.is_untied) = (true, false);

        let has_no_doubt = lineage.links().all(|it| *it == site) && !lineage.has_gap;
        let known = store.witnessed().filter(|it| has_no_doubt && it.site == site);
        let known = known.map(|it| it.counter).filter(|it| reach(&stamps, *it));
        let counter = known.unwrap_or(last.saturating_add(1));
        if !reach(&stamps, counter) {
            self.witness.write(&word_for(counter)).map_err(Error::Witness)?;
        }
        if stored.as_ref() != Some(&lineage) {
            self.witness.write_lineage(&lineage).map_err(Error::Witness)?;
        }
        listed.insert(site);
        store.list_witnesses(&listed)?;
        self.covered = Some(counter);
        commit.witnessed = self.witnessed();
        Ok(())
    }

    /// How far the witness has come, for a commit to tell the journal.
    pub fn witnessed(&self) -> Option<Witnessed> {
        self.covered.map(|counter| Witnessed { site: self.site(), counter })
    }

    /// Writes a `stamp` that is durable in `store`. What it stands for may leave once this has succeeded.
    pub fn cover(&mut self, store: &Store, stamp: WitnessStamp) -> Result<(), Error> {
        let note = marked(store, stamp);
        if self.covered.is_some() {
            self.witness.write_marked(&note).map_err(Error::Witness)?;
            self.covered = Some(stamp.counter);
            return Ok(());
        }
        let unread = || io::Error::other("it has not been read");
        let all = self.succession.take().ok_or_else(unread).map_err(Error::Witness)?;
        // Retiring a witness erases its list of gone ones, so the disk must not lead to those then.
        if !all.passed_over.is_empty() {
            store.list_witnesses(&(&store.witnesses()? - &all.passed_over))?;
        }
        // The new lineage says nothing of findings.
        self.told = self.told.filter(|told| !told);
        self.gone = all.complete(&mut self.witness, note).map_err(Error::Witness)?;
        self.covered = Some(stamp.counter);
        if store.witnessed().is_none_or(|it| it.site != self.site()) {
            let mut commit = Commit::default();
            commit.witnessed = self.witnessed();
            store.commit(&commit)?;
        }
        store.list_witnesses(&(&self.gone | &[self.site()].into()))
    }

    /// The former witnesses that it has taken over from without retiring them.
    pub(super) fn gone(&self) -> &BTreeSet<Site> {
        &self.gone
    }
}

/// The note for a `stamp` that is durable in `store`, and that the witness has yet to pass.
pub(super) fn marked(store: &Store, stamp: WitnessStamp) -> Marked<WitnessStamp> {
    Marked { stamp, mark: store.mark_of(stamp.counter) }
}

/// Moves a stamp that another process has written to an incarnation that no disk lists. One that
/// is resumed from a snapshot shares its original's, and its disk runs ahead of the witness (rule K7).
/// So that disk may list the original's counter, though for other votes.
fn disowned(store: &Store, Marked { stamp, mark }: Marked<WitnessStamp>) -> WitnessStamp {
    match store.disowns(stamp.counter, mark) {
        true => WitnessStamp { incarnation: !stamp.incarnation, ..stamp },
        false => stamp,
    }
}
