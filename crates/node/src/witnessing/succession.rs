//! How one witness succeeds another, so that only one ever vouches for a validator's disks (rule X18).
//!
//! **From every place that has a [`Lineage`], its links lead to the witness that has the newest stamp.**
//! A start follows them, and those of its disk, to their end, and judges the disk by all the notes
//! that it finds. Before its first stamp is covered, it points each of those witnesses to its own.
//! Where a link leads nowhere, or nothing links an empty witness to the others, only an operator can
//! say what came before. `journal/decisions/recovery/one-witness-at-a-time.md` has the proof.

use std::collections::BTreeSet;
use std::io;

use tidelog_core::BlockNumber;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Lineage, Marked, Site, Store, Witness};

/// Makes the witness at a site callable.
type Open = Box<dyn Fn(&Site) -> io::Result<Witness> + Send>;

/// What a gate knows besides its own witness. By default it can reach no other.
pub struct Surroundings {
    /// It asks nothing of that witness yet.
    pub open: Open,
    /// Whether the witness may go back with the disk anyway. It then waits for no operator.
    pub is_rehearsal: bool,
    /// Where `tidelog dev` has appointed a first witness, if it has made this cluster.
    pub first_witness: Option<Site>,
    /// The counter of the last stamp on the disk, if that is known.
    pub last_counter: Option<u64>,
}

impl Default for Surroundings {
    fn default() -> Self {
        let open = Box::new(|_: &Site| Err(io::ErrorKind::NotFound.into()));
        Self { open, is_rehearsal: false, first_witness: None, last_counter: None }
    }
}

/// What an operator says with `tidelog witness`.
#[derive(Clone, Debug)]
pub enum Appointment<Place = Site> {
    /// The validator has never voted.
    First,
    /// Its last witness is there.
    Former(Place),
    /// Its witness was there, and will never show its note again. Any later one has been named.
    Gone(Place),
}

const LATER: &str = "If it has had a later witness elsewhere, first name that with `--former`";

/// Why a witness cannot take over without an operator.
#[derive(Debug, thiserror::Error)]
pub(super) enum Obstacle {
    #[error(
        "nothing shows which witness came before this one, {0}, so another might still vouch for an \
         old disk. Run `tidelog witness --config FILE` with `--first` if this validator has never \
         voted, with `--former PLACE` to name its last witness, or with `--gone PLACE` if that is lost \
         for good"
    )]
    Unknown(Site),
    #[error(
        "its witness has been emptied, or is not mounted. Mount it. If its note is lost for good, \
         run `tidelog witness --config FILE --gone '{0}'`. {LATER}"
    )]
    Emptied(Site),
    #[error(
        "its former witness, {0}, is out of reach, and might still vouch for an old disk. Bring that \
         back. If its note is deleted or lost for good, run `tidelog witness --config FILE --gone \
         '{0}'`, and restart this validator if that place hangs. {LATER}"
    )]
    OutOfReach(Site),
    #[error(
        "its former witness, {0}, is on a server that `[archive]` does not name. If only the \
         `endpoint` is new, put the former one back, restart with a `witness.folder`, and change \
         the `endpoint` after that. Only if that server's note is deleted or lost for good, run \
         `tidelog witness --config FILE --gone '{0}'`. {LATER}"
    )]
    Elsewhere(Site),
    #[error(
        "the files of its witness, {0}, were copied or moved there from another folder with that path, or \
         may have come there with the copy of its data. On another machine they might still vouch for \
         an old disk. Delete this validator's files in any such folder, or make sure that it is \
         destroyed. Then run `tidelog witness --config \
         FILE --gone '{0}'`"
    )]
    Twin(Site),
}

/// A bucket cannot be called, since the credentials are for another server.
#[derive(Debug, thiserror::Error)]
#[error("`[archive]` names no bucket on that server")]
pub(super) struct OtherServer;

#[derive(Debug, thiserror::Error)]
#[error("{obstacle}{}", cause.as_ref().map_or(String::new(), |it| format!(" ({it})")))]
struct Obstructed {
    obstacle: Obstacle,
    cause: Option<io::Error>,
}

impl Obstacle {
    pub fn error(self, cause: Option<io::Error>) -> io::Error {
        io::Error::other(Obstructed { obstacle: self, cause })
    }

    /// Whether one has caused `error`.
    pub fn has_caused(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|it| it.is::<Obstructed>())
    }
}

/// A former witness, as it was read.
pub(super) struct Former {
    pub witness: Witness,
    pub stamps: Vec<WitnessStamp>,
    lineage: Lineage,
}

/// All that a witness must take over from.
pub(super) struct Succession {
    /// The notes of the present witness.
    pub stamps: Vec<WitnessStamp>,
    /// The notes of all the witnesses, with their marks.
    pub notes: Vec<Marked<WitnessStamp>>,
    /// Its lineage as it is stored, and as it counts.
    stored: Option<Lineage>,
    lineage: Lineage,
    pub former: Vec<Former>,
    /// The witnesses that it goes on without, though no operator has told this one that they are gone.
    pub passed_over: BTreeSet<Site>,
    /// See [`Lineage::vouched`].
    pub vouched: Option<u64>,
    is_rehearsal: bool,
}

impl Succession {
    /// Reads the `present` witness, and every other that it or `store` leads to.
    pub fn trace(present: &mut Witness, store: &Store, around: &Surroundings) -> io::Result<Self> {
        let (site, notes) = (present.site(), present.read_marked()?);
        let (stamps, stored) = (stamps_of(&notes), present.read_lineage()?);
        let mut listed = store.witnesses().map_err(io::Error::other)?;
        let mut lineage = match &stored {
            Some(lineage) => lineage.clone(),
            // The last release kept no lineage, and did not wait for its former witnesses.
            None if around.has_last_stamp(store, &site, &stamps) => {
                Lineage { site: Some(site.clone()), gone: listed.clone(), ..Lineage::default() }
            }
            None => Lineage::default(),
        };
        let (is_new, was_listed) = (lineage.site.is_none(), listed.contains(&site));
        lineage.has_twin |= !is_new && present.may_have_come_with(store, stored.as_ref());
        if is_new && listed.is_empty() {
            listed.extend(around.first_witness.clone());
        }
        let (is_rehearsal, (former, passed_over)) = (around.is_rehearsal, Default::default());
        let mut all = Self {
            stamps,
            notes,
            stored,
            lineage,
            former,
            passed_over,
            vouched: None,
            is_rehearsal,
        };
        all.follow_links(&site, listed, store, around)?;

        let former = all.former.iter().map(|it| (it.witness.site(), &it.lineage));
        let twin = former.chain([(site.clone(), &all.lineage)]).find(|(_, it)| it.has_twin);
        if let Some((site, _)) = twin.filter(|_| !is_rehearsal) {
            return Err(Obstacle::Twin(site).error(None));
        }

        if is_new && !is_rehearsal && !all.lineage.gone.contains(&site) {
            // Whatever it led to is lost, so the other witnesses may not be all.
            let was_linked =
                all.former.iter().flat_map(|it| it.lineage.links()).any(|it| *it == site);
            let has_no_origin = all.stored.is_none() && all.former.is_empty();
            if was_linked || has_no_origin && was_listed && all.stamps.is_empty() {
                return Err(Obstacle::Emptied(site).error(None));
            } else if has_no_origin {
                return Err(Obstacle::Unknown(site).error(None));
            }
        }
        Ok(all)
    }

    fn follow_links(
        &mut self,
        present: &Site,
        mut unread: BTreeSet<Site>,
        store: &Store,
        around: &Surroundings,
    ) -> io::Result<()> {
        unread.extend(self.lineage.links().cloned());
        let mut settled = &self.lineage.gone | &[present.clone()].into();
        let mut failures = Vec::new();
        while let Some(site) = unread.pop_first() {
            if settled.insert(site.clone()) {
                match self.read_former(&site, store, around) {
                    Ok(former) => {
                        unread.extend(former.lineage.links().cloned());
                        self.former.push(former);
                    }
                    Err(cause) => failures.push((site, cause)),
                }
            }
        }
        for (site, cause) in failures {
            // No operator needs to repeat what the witness in charge has been told.
            let mut told = self.former.iter().map(|it| &it.lineage).filter(|it| it.is_in_charge());
            match told.any(|it| it.gone.contains(&site)) {
                true => _ = self.passed_over.insert(site),
                false => self.go_without(site, cause)?,
            }
        }
        Ok(())
    }

    fn read_former(
        &mut self,
        site: &Site,
        store: &Store,
        around: &Surroundings,
    ) -> io::Result<Former> {
        let mut witness = (around.open)(site)?;
        let notes = witness.read_marked()?;
        let (stamps, lineage) = (stamps_of(&notes), witness.read_lineage()?);
        // A note of the last release has no lineage, so something else must say that it is the newest.
        let is_named = self.is_rehearsal || self.lineage.former.contains(site);
        let is_last = is_named && !stamps.is_empty() || around.has_last_stamp(store, site, &stamps);
        let may_be_a_copy =
            (lineage.is_some() || !is_named) && witness.may_have_come_with(store, lineage.as_ref());
        let lineage = lineage.or(is_last.then(Lineage::default));
        let mut lineage = lineage.ok_or_else(|| io::Error::other("no lineage is there"))?;
        lineage.has_twin |= may_be_a_copy;
        self.notes.extend(notes);
        Ok(Former { witness, stamps, lineage })
    }

    /// Only a rehearsal goes on without a former witness that cannot be read or retired.
    fn go_without(&mut self, site: Site, cause: io::Error) -> io::Result<()> {
        if !self.is_rehearsal {
            return Err(match cause.get_ref().is_some_and(|it| it.is::<OtherServer>()) {
                true => Obstacle::Elsewhere(site).error(None),
                false => Obstacle::OutOfReach(site).error(Some(cause)),
            });
        }
        self.passed_over.insert(site);
        Ok(())
    }

    /// Whether the newest stamp may be in none of the notes that were found.
    pub fn has_gap(&self) -> bool {
        let former = self.former.iter().map(|it| (&it.lineage, &it.stamps));
        let mut all = former.chain([(&self.lineage, &self.stamps)]);
        all.any(|(lineage, stamps)| lineage.has_gap || lineage.has_had_note && stamps.is_empty())
    }

    /// Whether a takeover was cut short that began with the operator's word for this `counter`.
    pub fn has_kept_word_for(&self, counter: u64) -> bool {
        self.lineages().any(|it| it.vouched == Some(counter))
    }

    /// Whether any of the witnesses knows of damage that the disk could not write down.
    pub fn has_unsaved_findings(&self) -> bool {
        self.lineages().any(|it| it.has_unsaved_findings)
    }

    fn lineages(&self) -> impl Iterator<Item = &Lineage> {
        self.former.iter().map(|it| &it.lineage).chain([&self.lineage])
    }

    /// Retires all former witnesses, and gives the `present` one its first `stamp` of this start.
    /// Returns the witnesses that are gone.
    ///
    /// After each write, the links still lead from everywhere to all the notes that were read.
    pub fn complete(
        mut self,
        present: &mut Witness,
        stamp: Marked<WitnessStamp>,
    ) -> io::Result<BTreeSet<Site>> {
        let (site, has_former) = (present.site(), !self.former.is_empty());
        let has_had_note = !self.stamps.is_empty();
        if has_former || has_had_note {
            let former = self.former.iter().map(|it| it.witness.site()).collect();
            let (has_gap, vouched) = (self.has_gap(), self.vouched);
            let claim =
                Lineage { former, has_gap, vouched, has_had_note, ..self.in_charge_at(&site) };
            self.store(present, claim)?;
        }
        for mut former in self.in_order_of_retirement()? {
            if let Err(cause) = retire(&mut former, &site, stamp) {
                self.go_without(former.site(), cause)?;
            }
        }
        if has_former {
            write_unless_shared(present, stamp)?;
            self.stored = present.read_lineage()?;
        } else {
            present.write_marked(&stamp)?;
        }
        self.lineage.gone.append(&mut self.passed_over);
        self.lineage.gone.remove(&site);
        self.store(present, self.in_charge_at(&site))?;
        Ok(self.lineage.gone)
    }

    /// Takes the former witnesses. Those that show the lineage which was just stored come last.
    /// They are the present one under another name, so retiring them erases its links to the
    /// others.
    fn in_order_of_retirement(&mut self) -> io::Result<Vec<Witness>> {
        let (mut others, mut namesakes) = (Vec::new(), Vec::new());
        let links = |lineage: &Option<Lineage>| lineage.clone().map(|it| (it.site, it.former));
        for Former { mut witness, .. } in std::mem::take(&mut self.former) {
            match witness.read_lineage() {
                Ok(lineage) if links(&lineage) == links(&self.stored) => namesakes.push(witness),
                Ok(_) => others.push(witness),
                Err(cause) => self.go_without(witness.site(), cause)?,
            }
        }
        others.append(&mut namesakes);
        Ok(others)
    }

    fn in_charge_at(&self, site: &Site) -> Lineage {
        let (site, gone) = (Some(site.clone()), self.lineage.gone.clone());
        Lineage { site, gone, has_had_note: true, ..Lineage::default() }
    }

    fn store(&mut self, present: &mut Witness, lineage: Lineage) -> io::Result<()> {
        if self.stored.as_ref() != Some(&lineage) {
            present.write_lineage(&lineage)?;
            self.stored = Some(lineage);
        }
        Ok(())
    }
}

impl Surroundings {
    /// Whether the journal of `store` names the witness at `site`, whose `stamps` are as new as the
    /// disk and no newer. A retired witness has a later stamp.
    fn has_last_stamp(&self, store: &Store, site: &Site, stamps: &[WitnessStamp]) -> bool {
        store.witnessed().is_some_and(|it| it.site == *site && reach(stamps, it.counter))
            && self.last_counter.is_some_and(|last| stamps.iter().all(|it| it.counter <= last))
    }
}

/// The new `stamp` stops any process that still writes to this `former` witness, and exposes every
/// disk from before the change.
fn retire(former: &mut Witness, successor: &Site, stamp: Marked<WitnessStamp>) -> io::Result<()> {
    write_unless_shared(former, stamp)?;
    let (site, successor) = (Some(former.site()), Some(successor.clone()));
    former.write_lineage(&Lineage { site, successor, has_had_note: true, ..Lineage::default() })
}

/// Two witnesses may be one place under two names, which has the `stamp` after the first write.
fn write_unless_shared(witness: &mut Witness, stamp: Marked<WitnessStamp>) -> io::Result<()> {
    witness.write_marked(&stamp).or_else(|error| {
        match witness.read_marked::<WitnessStamp>()? == [stamp] {
            // The failure may have been that of the sync.
            true => witness.write_marked(&stamp),
            false => Err(error),
        }
    })
}

fn stamps_of(notes: &[Marked<WitnessStamp>]) -> Vec<WitnessStamp> {
    notes.iter().map(|it| it.stamp).collect()
}

/// Whether `stamps` are enough for a journal which knows that its witness has had this `counter`.
pub(super) fn reach(stamps: &[WitnessStamp], counter: u64) -> bool {
    stamps.iter().any(|it| it.counter >= counter || *it == word_for(counter))
}

/// The note that `--moved` leaves for such a journal. True stamps count from 1, so no disk takes this
/// for one that it has lost.
pub(super) fn word_for(counter: u64) -> WitnessStamp {
    WitnessStamp { incarnation: counter, counter: 0, block: BlockNumber(0) }
}
