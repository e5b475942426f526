//! The one way to the archive. It checks whose the archive is, raises the alarms, and repeats the
//! reads that have failed.

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::Slot;

use super::{
    Archive,
    bad_puts::BadPuts,
    name::{FOLDER_SLOTS, FOLDERS_PER_VOLUME, PackName, PackPath, Section},
    ownership::Ownership,
    unreadable::{Kind, Unreadable},
};
use crate::{
    Error, Result,
    disk::number_in,
    format::Draft,
    losses::{Loss, Losses},
};

const PROBE: &str = "probe";
const COMES_BACK_WRONG: &str = "it does not give back what was put";
/// So many objects of the catalogue are remembered to have been lost.
const MOST_LET_DOWNS: usize = 4096;

pub(crate) struct Access {
    archive: Arc<dyn Archive>,
    pub(super) ownership: Ownership,
    losses: Arc<Losses>,
    trouble: Mutex<Trouble>,
    has_missed: AtomicBool,
}

#[derive(Default)]
struct Trouble {
    read_fault: Option<String>,
    write_fault: Option<String>,
    unreadable: Unreadable,
    bad_puts: BadPuts,
    let_downs: BTreeSet<String>,
}

impl Access {
    /// The archive itself is not contacted yet.
    pub fn new(archive: Arc<dyn Archive>, ownership: Ownership, losses: Arc<Losses>) -> Self {
        let (trouble, has_missed) = Default::default();
        Self { archive, ownership, losses, trouble, has_missed }
    }

    /// Has the archive name its owner now, rather than before its next write.
    pub fn claim(&self) -> Result<()> {
        self.write("the name of its owner", || Ok(()))
    }

    /// See [`Archive::require_conditions`].
    pub fn require_conditions(&self, owner: crate::Owner) -> io::Result<()> {
        self.archive.require_conditions(owner)
    }

    pub fn location(&self) -> String {
        self.archive.location()
    }

    pub fn is_remote(&self) -> bool {
        self.archive.is_remote()
    }

    pub(super) fn get(&self, path: &str) -> Result<Option<Bytes>> {
        self.read("read", path, || self.archive.get(path))
    }

    /// Like [`Self::get`], but an object that is [passed over](super::unreadable) counts as gone.
    pub(super) fn get_unless_passed_over(&self, path: &str) -> Result<Option<Bytes>> {
        if self.is_passed_over(path) { Ok(None) } else { self.get(path) }
    }

    pub(super) fn list(&self, folder: &str) -> Result<Vec<String>> {
        self.read("list", folder, || self.archive.list(folder))
    }

    /// This is a part of writing, so it does not wait for an alarm of readers to end.
    pub(super) fn list_before_put(&self, folder: &str) -> Result<Vec<String>> {
        let names = self.ownership.claim(&*self.archive).and_then(|()| self.archive.list(folder));
        names.map_err(|cause| self.raise(failure("store", folder, cause)))
    }

    /// The packs in a folder, with their sizes.
    pub(super) fn sizes(&self, section: Section, folder: u64) -> Result<Vec<(PackPath, u64)>> {
        let folder = section.folder(Slot(folder * FOLDER_SLOTS));
        let sizes = self.read("list", &folder, || self.archive.sizes(&folder))?;
        let parse = |(name, bytes)| Some((PackPath::parse(&format!("{folder}/{name}"))?, bytes));
        Ok(sizes.into_iter().filter_map(parse).collect())
    }

    /// The numbers that name the folders in `folder`, rising.
    pub(super) fn numbers_in(&self, folder: &str, digits: usize) -> Result<Vec<u64>> {
        let names = self.list(folder)?;
        let numbers = names.iter().filter_map(|name| number_in(name, digits)).map(u64::from);
        Ok(BTreeSet::from_iter(numbers).into_iter().collect())
    }

    /// The numbers of the folders that one volume of `section` has, rising.
    pub(super) fn folders_of(&self, section: Section, volume: u64) -> Result<Vec<u64>> {
        let inner = self.numbers_in(&format!("{}/{volume:06}", section.name()), 3)?;
        Ok(inner.iter().map(|it| volume * FOLDERS_PER_VOLUME + it).collect())
    }

    /// The numbers of the folders that `section` has from `first` on, rising, and at `most` so many.
    pub(super) fn folders_from(
        &self,
        section: Section,
        first: u64,
        most: usize,
    ) -> Result<Vec<u64>> {
        let mut folders = Vec::new();
        for volume in self.numbers_in(section.name(), 6)? {
            if volume >= first / FOLDERS_PER_VOLUME && folders.len() < most {
                folders.extend(
                    self.folders_of(section, volume)?.into_iter().filter(|it| *it >= first),
                );
            }
        }
        folders.truncate(most);
        Ok(folders)
    }

    pub(super) fn put(&self, path: &str, file: Bytes) -> Result<()> {
        self.write(path, || self.archive.put(path, file))
    }

    /// See [`Archive::replace`]. An object that is passed over cannot be compared, and is just put.
    pub(super) fn replace(&self, path: &str, old: Option<&Bytes>, new: Bytes) -> Result<bool> {
        match self.is_passed_over(path) {
            true => self.put(path, new).map(|()| true),
            false => self.write(path, || self.archive.replace(path, old, new)),
        }
    }

    /// Says whether the pack that was just put must be read back.
    pub(super) fn must_read_back(&self, path: &str, name: PackName, is_second: bool) -> bool {
        self.trouble.lock().unreadable.note_put(path, name, is_second)
    }

    /// Pauses the puts of a pack that has come back wrong, and gives the error for that.
    pub(super) fn note_bad_put(&self, path: &str) -> Error {
        self.trouble.lock().bad_puts.note(path);
        self.raise(failure("store", path, io::Error::other(COMES_BACK_WRONG)))
    }

    /// Notes that the archive has not given back an object of the catalogue.
    pub(super) fn note_let_down(&self, path: &str) {
        let let_downs = &mut self.trouble.lock().let_downs;
        if let_downs.len() < MOST_LET_DOWNS {
            let_downs.insert(path.to_owned());
        }
    }

    pub(super) fn has_let_down(&self, path: &str) -> bool {
        self.trouble.lock().let_downs.contains(path)
    }

    /// Notes that the archive lacks an object that it must hold.
    pub(super) fn note_missing(&self) {
        self.has_missed.store(true, SeqCst);
    }

    /// Whether it was found to lack one since the last call.
    pub fn take_news_of_missing(&self) -> bool {
        self.has_missed.swap(false, SeqCst)
    }

    /// Whether a read of `path` stands failed.
    pub(super) fn has_failed(&self, path: &str) -> bool {
        self.trouble.lock().unreadable.get(path).is_some()
    }

    /// Whether a read of `path` stands failed, though the archive answers.
    pub(super) fn fails_alone(&self, path: &str) -> bool {
        self.has_failed(path) && self.probe_reads()
    }

    /// Why a second copy of slots of the log could not be read back, if it still cannot.
    pub(super) fn failed_second_copy(&self) -> Option<Error> {
        let trouble = self.trouble.lock();
        let mut failing = trouble.unreadable.failed_second_copies();
        let (path, failed) = failing.find(|(path, _)| Section::of(path) == Section::Log)?;
        Some(failure(failed.action, path, io::Error::other(&*failed.cause)))
    }

    /// Why a pack that `matters` is not put again yet, if there is one.
    pub(super) fn paused_put(&self, matters: impl Fn(&str) -> bool) -> Option<Error> {
        let trouble = self.trouble.lock();
        let path = trouble.bad_puts.paused().find(|path| matters(path))?;
        Some(failure("store", path, io::Error::other(COMES_BACK_WRONG)))
    }

    pub(super) fn is_passed_over(&self, path: &str) -> bool {
        self.trouble.lock().unreadable.get(path).is_some_and(|failed| failed.is_passed_over)
    }

    /// Whether a read would be tried, and not fail at once.
    pub fn is_readable(&self) -> bool {
        self.trouble.lock().read_fault.is_none()
    }

    /// Tries an archive that has failed once more, and ends the alarm if it answers. While there
    /// is `work_waiting`, only that work's success shows that the archive has room.
    pub fn probe(&self, work_waiting: bool) {
        self.trouble.lock().bad_puts.step();
        self.probe_reads();
        self.repeat_failed_reads(|kind| kind != Kind::Pack);
        if self.ownership.is_harmed() && self.is_readable() {
            // A failure raises the alarm.
            self.claim().ok();
        }
        if !work_waiting && self.trouble.lock().write_fault.is_some() {
            let empty = Draft::new(PROBE).into_file();
            // The result is ignored here, since the call itself raises or ends the alarm.
            self.write(PROBE, || self.archive.put(PROBE, empty)).ok();
        }
    }

    /// Ends the alarm of readers if the archive answers, and says whether it [is readable](Self::is_readable).
    pub fn probe_reads(&self) -> bool {
        let answers = || {
            self.ownership.check(&*self.archive)?;
            self.archive.list(&Section::Log.folder(Slot(0))).and(self.archive.get(PROBE))
        };
        if !self.is_readable() && answers().is_ok() {
            self.trouble.lock().read_fault = None;
            tracing::info!("the archive can be read again");
        }
        self.is_readable()
    }

    /// Tries again the packs that could not be read, and says whether to call again at once.
    pub fn retry_unreadable_packs(&self) -> bool {
        self.repeat_failed_reads(|kind| kind == Kind::Pack)
    }

    /// Repeats those that are due, until one fails. Says whether there were any, and all have worked.
    fn repeat_failed_reads(&self, matters: impl Fn(Kind) -> bool) -> bool {
        if !self.is_readable() {
            return false;
        }
        let due = self.trouble.lock().unreadable.due(matters);
        let has_any = !due.is_empty();
        for path in due {
            let answer = match Kind::of(&path) {
                Kind::Pack | Kind::Catalogue => self.archive.get(&path).map(drop),
                Kind::Folder => self.archive.list(&path).map(drop),
            };
            if answer.is_ok() {
                self.trouble.lock().unreadable.note_read(&path);
                continue;
            }
            // The object `owner` shows whether it is only this one that fails.
            self.ownership.forget();
            let others_answer = self.ownership.check(&*self.archive).is_ok();
            if self.trouble.lock().unreadable.note_failed_try(&path, others_answer) {
                tracing::warn!(
                    path,
                    "a pack stays unreadable; what it holds is restored from peers"
                );
                // The search lists what it held, and withholds the cue from here on.
                let slots = PackName::parse(&path).map(PackName::slots);
                self.losses.add(slots.map_or(Loss::Unknown, Loss::Packs));
                self.trouble.lock().unreadable.pass_over(&path);
            }
            return false;
        }
        has_any
    }

    /// Whether a read stands failed, and what that costs is not on the list of losses.
    pub fn has_failed_reads(&self) -> bool {
        self.trouble.lock().unreadable.is_in_doubt()
    }

    /// The slots whose reading would repeat those reads.
    pub fn failed_slots(&self) -> Vec<(Section, Range<u64>)> {
        self.trouble.lock().unreadable.slots_in_doubt()
    }

    /// What is wrong with the archive, if anything.
    pub fn alarm(&self) -> Option<String> {
        // These stop thinning, so they come before other packs.
        let of_second = self.failed_second_copy().or_else(|| self.paused_put(|_| true));
        let of_second = of_second.map(|error| error.to_string());
        let trouble = self.trouble.lock();
        let of_one = trouble.unreadable.worst().map(|(path, failed)| {
            failure(failed.action, path, io::Error::other(&*failed.cause)).to_string()
        });
        let of_all = trouble.write_fault.clone().or_else(|| trouble.read_fault.clone());
        of_all.or(of_second).or(of_one)
    }

    /// After a failure, reads fail at once until a probe succeeds: a dead archive must not cost
    /// every request a timeout. The read that failed does so until it has itself been repeated, so that
    /// one bad pack does not keep the others from being read.
    fn read<T>(
        &self,
        action: &'static str,
        name: &str,
        call: impl FnOnce() -> io::Result<T>,
    ) -> Result<T> {
        let refusal = match &*self.trouble.lock() {
            Trouble { read_fault: Some(_), .. } => Some("it has not answered lately".to_owned()),
            trouble => trouble.unreadable.get(name).map(|failed| failed.cause.clone()),
        };
        if let Some(cause) = refusal {
            return Err(failure(action, name, io::Error::other(cause)));
        }
        let answer = self.ownership.check(&*self.archive).and_then(|()| call());
        let mut trouble = self.trouble.lock();
        match &answer {
            Ok(_) => trouble.unreadable.note_read(name),
            Err(cause) => trouble.unreadable.note_failure(action, name, cause.to_string()),
        }
        let answer = answer.map_err(|cause| failure(action, name, cause));
        answer.inspect_err(|error| raise(&mut trouble.read_fault, error))
    }

    fn write<T>(&self, name: &str, call: impl FnOnce() -> io::Result<T>) -> Result<T> {
        let outcome = self.ownership.claim(&*self.archive).and_then(|()| call());
        let outcome = outcome.map_err(|cause| self.raise(failure("store", name, cause)))?;
        if self.trouble.lock().write_fault.take().is_some() {
            tracing::info!("the archive can be written again");
        }
        Ok(outcome)
    }

    /// Raises the alarm of writers, and gives `error` back.
    pub(super) fn raise(&self, error: Error) -> Error {
        raise(&mut self.trouble.lock().write_fault, &error);
        error
    }
}

pub(crate) fn failure(action: &'static str, name: &str, cause: io::Error) -> Error {
    Error::Archive { action, name: name.to_owned(), cause }
}

fn raise(fault: &mut Option<String>, error: &Error) {
    if fault.replace(error.to_string()).is_none() {
        tracing::error!("{error}; nothing is lost, but the budgets will fill until it works again");
    }
}
