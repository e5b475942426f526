//! How slots are laid out in the archive, so that they are found with no catalogue.
//!
//! A **pack** is an object with the bytes of a segment: a frame for each of some slots. Its name is
//! `SECTION/AAAAAA/BBB/FIRST-LAST-SUM`, and each folder stands for 10,000 slots. To find a slot is to
//! list one folder and fetch the packs whose range covers it. So memory does not grow with the
//! archive, and an archive that outlives its validator's disk is of use at once. A pack whose name is
//! taken by one that must be kept has `-2`, `-3` and so on after it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    num::NonZeroUsize,
    ops::Range,
    sync::Arc,
};

use lru::LruCache;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tidelog_core::Slot;

use super::{
    Archive,
    bad_puts::BadPuts,
    doubles::{self, Doubles},
    name::{FOLDER_SLOTS, PackName, Section, belongs_in},
    ownership::Ownership,
    spills::Spills,
    unreadable::{Kind, Unreadable},
};
use crate::{
    Error, Result,
    disk::{Files, folder_of},
    format::{Draft, Frame, Scan},
    losses::{Loss, Losses},
    upgrade::upgrade,
};

/// A pack is fetched whole, which suits those who read the archive: they read on in slot order.
pub(crate) const PACK_BYTES: u64 = 4_000_000;
const CACHED_PACK_BYTES: u64 = 32_000_000;
const CACHED_LISTINGS: NonZeroUsize = NonZeroUsize::new(32).unwrap();
const PROBE: &str = "probe";

/// Where in the archive a slot would be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchivePlace {
    /// The number of its folders, which are listed to find it.
    pub folder: u64,
    /// The packs that may hold it. Each is fetched whole.
    pub packs: Vec<String>,
}

/// Under how many names a second copy may come back wrong before its put fails. The next try uses the same names.
const BAD_COPIES: u32 = 3;
const COMES_BACK_WRONG: &str = "it does not give back what was put";

type Listing = Vec<(PackName, String)>;

#[derive(Default)]
struct Pack {
    frames: BTreeMap<Slot, Frame>,
    memory: u64,
    is_passed_over: bool,
}

/// What the packs of one name still hold.
#[derive(Default)]
pub(crate) struct Contents {
    pub slots: Vec<Slot>,
    /// About their size.
    pub bytes: u64,
    /// Whether one was passed over, so that a slot which is lacking shows no damage.
    pub is_partly_unread: bool,
}

/// The archive, with bounded caches and an alarm.
pub(crate) struct Packs {
    archive: Arc<dyn Archive>,
    files: Files,
    ownership: Ownership,
    losses: Arc<Losses>,
    pub spills: Spills,
    seen: Mutex<Seen>,
}

struct Seen {
    listings: LruCache<String, Arc<Listing>>,
    packs: LruCache<String, Arc<Pack>>,
    /// Rises with each put, so that a read which raced with one is not cached.
    changes: u64,
    /// What a census has found, and what was put since.
    size: u64,
    read_fault: Option<String>,
    write_fault: Option<String>,
    unreadable: Unreadable,
    doubles: Doubles,
    bad_puts: BadPuts,
}

impl Packs {
    /// The archive itself is not contacted yet.
    pub fn open(
        archive: Arc<dyn Archive>,
        files: &Files,
        ownership: Ownership,
        losses: Arc<Losses>,
    ) -> Result<Self> {
        let seen = Seen {
            listings: LruCache::new(CACHED_LISTINGS),
            packs: LruCache::unbounded(),
            changes: 0,
            size: 0,
            read_fault: None,
            write_fault: None,
            unreadable: Unreadable::default(),
            doubles: Doubles::default(),
            bad_puts: BadPuts::default(),
        };
        let spills = Spills::open(files, losses.clone())?;
        upgrade(files, &losses, &spills)?;
        Ok(Self {
            archive,
            files: files.clone(),
            ownership,
            losses,
            spills,
            seen: Mutex::new(seen),
        })
    }

    /// Has the archive name its owner now, rather than before its next write.
    pub fn claim(&self) -> Result<()> {
        self.write("store", "the name of its owner", || Ok(()))
    }

    /// See [`Archive::require_conditions`].
    pub fn require_conditions(&self) -> io::Result<()> {
        self.archive.require_conditions()
    }

    /// Makes the values durable. Putting the same slots again overwrites the same packs, if they
    /// [may be overwritten](Self::may_overwrite). Whatever called for a second copy may strike that too, so
    /// it is read back before the caller deletes its own. The caller must add the packs to the [catalogue](Spills).
    pub fn put_spilled<T: Serialize>(&self, values: &BTreeMap<Slot, T>) -> Result<Vec<PackName>> {
        self.put_with_repairs(Section::Spilled, values, Slot(0))
    }

    /// The same in any section, where the slots below `repairs_end` are second copies even if the first have been deleted.
    pub fn put_with_repairs<T: Serialize>(
        &self,
        section: Section,
        values: &BTreeMap<Slot, T>,
        repairs_end: Slot,
    ) -> Result<Vec<PackName>> {
        // Thinning would come to the same pack again, and upload all before it at each try.
        if let (Section::Log, Some(error)) = (section, self.failed_second_copy()) {
            return Err(error);
        }
        // So it would here. Other spills need not wait, since nothing holds them to an order.
        let is_in_the_way = |path: &str| match (section, Section::of(path)) {
            (Section::Log, Section::Log) => true,
            (Section::Spilled, Section::Spilled) => {
                PackName::parse(path).is_some_and(|name| values.contains_key(&name.first))
            }
            _ => false,
        };
        if let Some(error) = self.paused_put(is_in_the_way) {
            return Err(error);
        }
        let (mut values, mut listed) = (values.iter().peekable(), (String::new(), Vec::new()));
        let mut names = Vec::new();
        while let Some(first) = values.next() {
            let (mut pack, mut size) = (vec![first], Draft::size_of(&first));
            let same_folder = |slot: &Slot| slot.0 / FOLDER_SLOTS == first.0.0 / FOLDER_SLOTS;
            while let Some(next) = values.next_if(|next| size < PACK_BYTES && same_folder(next.0)) {
                size += Draft::size_of(&next);
                pack.push(next);
            }
            let slots: Vec<_> = pack.iter().map(|(slot, _)| **slot).collect();
            let pack_name = PackName::of(&slots).expect("a pack has its first slot");
            let folder = section.folder(pack_name.first);
            if listed.0 != folder {
                listed = (folder.clone(), self.list_before_put(&folder)?);
            }
            let file_at = |path: &str| {
                let mut draft = Draft::new(path);
                pack.iter().for_each(|value| draft.push(value));
                draft.into_file()
            };
            // The listing tells this after a restart too. Spilled packs overlap as a matter of course.
            let is_second = listed.1.iter().any(|(old, _)| match section {
                Section::Log => old.first <= pack_name.last && pack_name.first <= old.last,
                Section::Spilled => *old == pack_name,
            });
            let (plain, mut bad_copies) = (section.path(pack_name), 0);
            for copy in 1.. {
                let path = if copy == 1 { plain.clone() } else { format!("{plain}-{copy}") };
                let file = file_at(&path);
                if listed.1.iter().any(|(_, taken)| *taken == path) {
                    match self.may_overwrite(&path, file.len(), slots.len()) {
                        Ok(true) => {}
                        Ok(false) => continue,
                        // Later names wait until they are passed over. Otherwise an archive that gives
                        // back nothing would get one more copy at each start.
                        Err(_) if copy == 1 && self.fails_alone(&path) => continue,
                        Err(error) => return Err(error),
                    }
                }
                self.write("store", &path, || self.archive.put(&path, file.clone()))?;
                self.seen.lock().size += size;
                let is_doubted = is_second || pack_name.first < repairs_end || bad_copies > 0;
                let is_doubted = self.seen.lock().unreadable.note_put(&path, pack_name, is_doubted);
                if !is_doubted
                    || self.read("read", &path, || self.archive.get(&path))?.0 == Some(file)
                {
                    if is_second || copy > 1 {
                        self.seen.lock().doubles.insert(&path);
                    }
                    break;
                }
                bad_copies += 1;
                if bad_copies == BAD_COPIES {
                    self.seen.lock().bad_puts.note(&path);
                    self.write("store", &path, || Err(io::Error::other(COMES_BACK_WRONG)))?;
                }
            }
            names.push(pack_name);
        }
        Ok(names)
    }

    /// This is a part of writing, so it does not wait for an alarm of readers to end.
    fn list_before_put(&self, folder: &str) -> Result<Listing> {
        let names = self.ownership.claim(&*self.archive).and_then(|()| self.archive.list(folder));
        let names = names.map_err(|cause| failure("store", folder, cause));
        let names = names.inspect_err(|error| raise(&mut self.seen.lock().write_fault, error))?;
        Ok(packs_among(folder, &names))
    }

    /// Whether a pack of so many bytes and slots may replace the one at `path`. A name that cannot be read
    /// may stay so after a put. And a sound pack of the log that is larger may hold whole what is now thinned.
    /// This fails until the old pack has been read or passed over.
    fn may_overwrite(&self, path: &str, bytes: usize, slots: usize) -> Result<bool> {
        if self.is_passed_over(path) {
            return Ok(false);
        }
        let (old, _) = self.read("read", path, || self.archive.get(path))?;
        let is_larger = old.is_some_and(|old| old.len() > bytes);
        let is_of_log = matches!(Section::of(path), Section::Log);
        Ok(!(is_larger && is_of_log && self.pack(path)?.frames.len() >= slots))
    }

    /// Whether a read of `path` stands failed, though the archive answers.
    fn fails_alone(&self, path: &str) -> bool {
        let has_failed = self.seen.lock().unreadable.get(path).is_some();
        has_failed && self.probe_reads()
    }

    /// Why a second copy of slots of the log could not be read back, if it still cannot.
    fn failed_second_copy(&self) -> Option<Error> {
        let seen = self.seen.lock();
        let mut failing = seen.unreadable.failed_second_copies();
        let (path, failed) = failing.find(|(path, _)| matches!(Section::of(path), Section::Log))?;
        Some(failure(failed.action, path, io::Error::other(&*failed.cause)))
    }

    /// Why a pack that `matters` is not put again yet, if there is one.
    fn paused_put(&self, matters: impl Fn(&str) -> bool) -> Option<Error> {
        let seen = self.seen.lock();
        let path = seen.bad_puts.paused().find(|path| matters(path))?;
        Some(failure("store", path, io::Error::other(COMES_BACK_WRONG)))
    }

    fn is_passed_over(&self, path: &str) -> bool {
        self.seen.lock().unreadable.get(path).is_some_and(|failed| failed.is_passed_over)
    }

    /// The value at `slot`. `None` means that the archive answered, and has no good copy but in packs that are
    /// [passed over](super::unreadable).
    pub fn find<T: DeserializeOwned>(&self, section: Section, slot: Slot) -> Result<Option<T>> {
        self.find_map(section, slot, Some)
    }

    /// Like [`Self::find`], but passes over the copies of which `accept` makes nothing.
    pub fn find_map<T: DeserializeOwned, U>(
        &self,
        section: Section,
        slot: Slot,
        accept: impl Fn(T) -> Option<U>,
    ) -> Result<Option<U>> {
        let listing = self.listing(section.folder(slot))?;
        let mut outcome = Ok(None);
        for (_, name) in listing.iter().filter(|(name, _)| name.slots().contains(&slot.0)) {
            // A pack that cannot be read must not hide a copy in another.
            let Ok(pack) = self.pack(name).map_err(|error| outcome = Err(error)) else { continue };
            let value = pack.frames.get(&slot).and_then(Frame::value::<(Slot, T)>);
            if let Some(accepted) = value.and_then(|(_, value)| accept(value)) {
                return Ok(Some(accepted));
            }
        }
        outcome
    }

    /// The slots at which a pack of this name still holds a value that `fits`. They are none if it is gone.
    /// Values outside `doubted` are taken to fit, which saves decoding them.
    pub fn slots_in<T: DeserializeOwned>(
        &self,
        section: Section,
        name: PackName,
        doubted: &Range<u64>,
        fits: impl Fn(Slot, &T) -> bool,
    ) -> Result<Contents> {
        // Readers go by the listing, so a pack that only the cache still has is gone.
        let (listing, mut held) = (self.listing(section.folder(name.first))?, Contents::default());
        for (_, path) in listing.iter().filter(|(listed, _)| *listed == name) {
            let pack = self.pack(path)?;
            let is_held = |(slot, frame): &(&Slot, &Frame)| {
                !doubted.contains(&slot.0)
                    || frame.value::<(Slot, T)>().is_some_and(|(slot, value)| fits(slot, &value))
            };
            held.slots.extend(pack.frames.iter().filter(is_held).map(|it| *it.0));
            held.bytes += pack.memory;
            held.is_partly_unread |= pack.is_passed_over;
        }
        held.slots.sort_unstable();
        held.slots.dedup();
        Ok(held)
    }

    /// Whether a spilled pack holds a value at `slot` that `fits`. That pack is then in the catalogue,
    /// even if it has outlived the disk that put it there. It counts only if its name would show the loss
    /// of that value.
    pub fn rely_on_spilled<T: DeserializeOwned>(
        &self,
        slot: Slot,
        fits: impl Fn(&T) -> bool,
    ) -> Result<bool> {
        let listing = self.listing(Section::Spilled.folder(slot))?;
        for (name, path) in listing.iter().filter(|(name, _)| name.slots().contains(&slot.0)) {
            let frames = &self.pack(path)?.frames;
            let value = frames.get(&slot).and_then(Frame::value::<(Slot, T)>);
            if value.is_some_and(|(_, value)| fits(&value))
                && name.holds_to(&Vec::from_iter(frames.keys().copied()))
            {
                return self.spills.add(&[*name]).map(|()| true);
            }
        }
        Ok(false)
    }

    /// Has the catalogue list all spilled packs that the archive holds, if it may lack some.
    pub fn complete_spills(&self) -> Result<()> {
        if self.spills.is_partial() {
            for folder in self.folders(Section::Spilled)? {
                self.spills.add(&Vec::from_iter(self.listing(folder)?.iter().map(|it| it.0)))?;
            }
            self.spills.set_partial(false)?;
        }
        Ok(())
    }

    /// Has the next reads go to the archive itself, which may have lost what the caches still hold.
    pub fn forget_cached(&self) {
        let mut seen = self.seen.lock();
        seen.changes += 1;
        seen.listings.clear();
        seen.packs.clear();
    }

    /// The packs that a folder holds now, if the archive is still this validator's. The caches then
    /// hide no pack of that folder that has come or gone. If [one of two copies](doubles) is gone, a search begins.
    pub fn list_afresh(&self, section: Section, folder: u64) -> Result<BTreeSet<PackName>> {
        let folder = section.folder(Slot(folder * FOLDER_SLOTS));
        self.ownership.forget();
        // This comes first, since another thread may put a pack at any moment.
        let doubles = self.seen.lock().doubles.in_folder(&folder);
        self.seen.lock().listings.pop(&folder);
        let listing = self.listing(folder.clone())?;
        let names: BTreeSet<_> = listing.iter().map(|(name, _)| *name).collect();
        let paths: BTreeSet<_> = listing.iter().map(|(_, path)| path).collect();
        let is_owed = |path: &String| match section {
            Section::Log => true,
            Section::Spilled => {
                PackName::parse(path).is_some_and(|name| name.last >= self.spills.released())
            }
        };
        if let Some(path) = doubles.iter().find(|path| !paths.contains(path) && is_owed(path)) {
            tracing::warn!(path, "one of two copies is gone from the archive, so it is searched");
            self.losses.add(Loss::Unknown);
        }
        let mut seen = self.seen.lock();
        doubles.iter().for_each(|path| seen.doubles.remove(path));
        for path in doubles::among(section, &listing) {
            // What such a pack held has been restored, so it may be deleted.
            if !seen.unreadable.get(path).is_some_and(|failed| failed.is_passed_over) {
                seen.doubles.insert(path);
            }
        }
        let cached = seen.packs.iter().filter(|(path, _)| folder_of(path) == folder);
        let stale = cached.filter(|(path, pack)| paths.contains(path) == pack.frames.is_empty());
        for path in Vec::from_iter(stale.map(|(path, _)| path.clone())) {
            seen.packs.pop(&path);
        }
        Ok(names)
    }

    pub fn doubles(&self) -> Doubles {
        self.seen.lock().doubles.clone()
    }

    /// Takes up those of the last run. Call it before the archive is used.
    pub fn recall_doubles(&self, doubles: Doubles) {
        self.seen.lock().doubles = doubles;
    }

    pub fn location(&self) -> String {
        self.archive.location()
    }

    pub fn is_remote(&self) -> bool {
        self.archive.is_remote()
    }

    /// Whether a read would be tried, and not fail at once.
    pub fn is_readable(&self) -> bool {
        self.seen.lock().read_fault.is_none()
    }

    /// What [`Self::find`] may have to fetch for `slot`. This lists its folders, and reads no pack.
    pub fn locate(&self, slot: Slot) -> Result<ArchivePlace> {
        let mut packs = Vec::new();
        for section in [Section::Spilled, Section::Log] {
            let listing = self.listing(section.folder(slot))?;
            let covering = listing.iter().filter(|(name, _)| name.slots().contains(&slot.0));
            packs.extend(covering.map(|(_, name)| name.clone()));
        }
        Ok(ArchivePlace { folder: slot.0 / FOLDER_SLOTS, packs })
    }

    /// Whether the archive must be asked for `slot`, if only for a listing. It waits for nothing.
    pub fn may_hold(&self, slot: Slot) -> bool {
        let seen = self.seen.lock();
        [Section::Spilled, Section::Log].into_iter().any(|section| {
            let listing = seen.listings.peek(&section.folder(slot));
            listing.is_none_or(|it| it.iter().any(|(name, _)| name.slots().contains(&slot.0)))
        })
    }

    /// Tries an archive that has failed once more, and ends the alarm if it answers. While there
    /// is `work_waiting`, only that work's success shows that the archive has room.
    pub fn probe(&self, work_waiting: bool) {
        self.seen.lock().bad_puts.step();
        self.probe_reads();
        self.repeat_failed_reads(Kind::Folder);
        if self.ownership.is_harmed() && self.is_readable() {
            // A failure raises the alarm.
            self.claim().ok();
        }
        if !work_waiting && self.seen.lock().write_fault.is_some() {
            let empty = Draft::new(PROBE).into_file();
            // The result is ignored here, since the call itself raises or ends the alarm.
            self.write("store", PROBE, || self.archive.put(PROBE, empty)).ok();
        }
    }

    /// Ends the alarm of readers if the archive answers, and says whether it [is readable](Self::is_readable).
    pub fn probe_reads(&self) -> bool {
        let answers = || {
            self.ownership.check(&*self.archive)?;
            self.archive.list(&Section::Log.folder(Slot(0))).and(self.archive.get(PROBE))
        };
        if !self.is_readable() && answers().is_ok() {
            self.seen.lock().read_fault = None;
            tracing::info!("the archive can be read again");
        }
        self.is_readable()
    }

    /// Tries again the packs that could not be read, and says whether to call again at once.
    pub fn retry_unreadable_packs(&self) -> bool {
        self.repeat_failed_reads(Kind::Pack)
    }

    /// Repeats those that are due, until one fails. Says whether there were any, and all have worked.
    fn repeat_failed_reads(&self, kind: Kind) -> bool {
        if !self.is_readable() {
            return false;
        }
        let due = self.seen.lock().unreadable.due(kind);
        let has_any = !due.is_empty();
        for path in due {
            let answer = match kind {
                Kind::Pack => self.archive.get(&path).map(drop),
                Kind::Folder => self.archive.list(&path).map(drop),
            };
            if answer.is_ok() {
                self.seen.lock().unreadable.note_read(&path);
                continue;
            }
            // The object `owner` shows whether it is only this one that fails.
            self.ownership.forget();
            let others_answer = self.ownership.check(&*self.archive).is_ok();
            if self.seen.lock().unreadable.note_failed_try(&path, others_answer) {
                tracing::warn!(
                    path,
                    "a pack stays unreadable; what it holds is restored from peers"
                );
                // The search lists what it held, and withholds the cue from here on.
                self.losses.add(Loss::Unknown);
                self.seen.lock().unreadable.pass_over(&path);
            }
            return false;
        }
        has_any
    }

    /// Whether a read stands failed, and what that costs is not on the list of losses.
    pub fn has_failed_reads(&self) -> bool {
        self.seen.lock().unreadable.is_in_doubt()
    }

    /// The slots whose reading would repeat those reads.
    pub fn failed_slots(&self) -> Vec<(Section, Range<u64>)> {
        self.seen.lock().unreadable.slots_in_doubt()
    }

    /// Reads every pack, reports those that are damaged, and says how many there are. `judge` hears how each
    /// read went, and can end this.
    pub fn verify(&self, judge: impl Fn(Result<()>) -> Result<()>) -> Result<u64> {
        let mut count = 0;
        for folder in [self.folders(Section::Spilled)?, self.folders(Section::Log)?].concat() {
            for (_, name) in self.listing(folder)?.iter() {
                judge(self.pack(name).map(drop))?;
                count += 1;
            }
        }
        Ok(count)
    }

    /// The slot after the last of which `section` may hold anything. Folders may have
    /// been emptied, so it goes back to the last that has a pack.
    pub fn end(&self, section: Section) -> Result<Slot> {
        for outer in self.inside(section.name())?.iter().rev() {
            for folder in self.inside(outer)?.into_iter().rev() {
                if let Some(end) = self.listing(folder)?.iter().map(|it| it.0.slots().end).max() {
                    return Ok(Slot(end));
                }
            }
        }
        Ok(Slot(0))
    }

    /// The folders that hold the packs of `section`.
    fn folders(&self, section: Section) -> Result<Vec<String>> {
        let outer = self.inside(section.name())?;
        Ok(outer.iter().map(|outer| self.inside(outer)).collect::<Result<Vec<_>>>()?.concat())
    }

    /// The paths of what `folder` holds, rising.
    fn inside(&self, folder: &str) -> Result<Vec<String>> {
        let (mut names, _) = self.read("list", folder, || self.archive.list(folder))?;
        names.retain(|name| belongs_in(folder, name));
        names.sort_unstable();
        Ok(names.iter().map(|name| format!("{folder}/{name}")).collect())
    }

    /// What is wrong with the archive, if anything.
    pub fn alarm(&self) -> Option<String> {
        // These stop thinning, so they come before other packs.
        let of_second = self.failed_second_copy().or_else(|| self.paused_put(|_| true));
        let of_second = of_second.map(|error| error.to_string());
        let seen = self.seen.lock();
        let of_one = seen.unreadable.worst().map(|(path, failed)| {
            failure(failed.action, path, io::Error::other(&*failed.cause)).to_string()
        });
        seen.write_fault.clone().or_else(|| seen.read_fault.clone()).or(of_second).or(of_one)
    }

    pub fn size(&self) -> u64 {
        self.seen.lock().size
    }

    pub fn learn_size(&self, bytes: u64) {
        let mut seen = self.seen.lock();
        seen.size = seen.size.max(bytes);
    }

    fn listing(&self, folder: String) -> Result<Arc<Listing>> {
        if let Some(listing) = self.seen.lock().listings.get(&folder) {
            return Ok(listing.clone());
        }
        let (names, changes) = self.read("list", &folder, || self.archive.list(&folder))?;
        let listing = Arc::new(packs_among(&folder, &names));
        let mut seen = self.seen.lock();
        if seen.changes == changes {
            seen.listings.put(folder, listing.clone());
        }
        Ok(listing)
    }

    /// Has every pack read again, since more of its frames may now be known for this validator's.
    pub fn forget_contents(&self) {
        let mut seen = self.seen.lock();
        seen.changes += 1;
        seen.packs.clear();
    }

    fn pack(&self, name: &str) -> Result<Arc<Pack>> {
        if let Some(pack) = self.seen.lock().packs.get(name) {
            return Ok(pack.clone());
        }
        if self.is_passed_over(name) {
            return Ok(Arc::new(Pack { is_passed_over: true, ..Pack::default() }));
        }
        let (bytes, changes) = self.read("read", name, || self.archive.get(name))?;
        let scan = Scan::new(name, bytes.as_ref().unwrap_or(&Default::default()))?;
        let is_damaged = bytes.is_some() && scan.is_damaged() || scan.has_one_bad_mark;
        let (frames, has_foreign) = (self.ownership.own_frames)(Section::of(name), scan.frames);
        if is_damaged || has_foreign {
            self.files.report_damage(&format!("archive/{name}"));
        }
        let memory = bytes.map_or(0, |bytes| bytes.len()) + (1 + frames.len()) * 200;
        let frames = frames.into_iter().filter_map(|frame| Some((frame.value()?, frame)));
        let pack = Arc::new(Pack {
            frames: frames.collect(),
            memory: memory as u64,
            is_passed_over: false,
        });
        let mut seen = self.seen.lock();
        if seen.changes == changes {
            seen.packs.put(name.to_owned(), pack.clone());
            let mut cached: u64 = seen.packs.iter().map(|(_, pack)| pack.memory).sum();
            while cached > CACHED_PACK_BYTES {
                cached -= seen.packs.pop_lru().map_or(cached, |(_, oldest)| oldest.memory);
            }
        }
        Ok(pack)
    }

    /// After a failure, reads fail at once until a probe succeeds: a dead archive must not cost
    /// every request a timeout. The read that failed does so until it has itself been repeated, so that
    /// one bad pack does not keep the others from being read.
    fn read<T>(
        &self,
        action: &'static str,
        name: &str,
        call: impl FnOnce() -> io::Result<T>,
    ) -> Result<(T, u64)> {
        let changes = match &*self.seen.lock() {
            Seen { read_fault: Some(_), .. } => {
                return Err(failure(action, name, io::Error::other("it has not answered lately")));
            }
            seen => match seen.unreadable.get(name) {
                Some(failed) => {
                    return Err(failure(action, name, io::Error::other(&*failed.cause)));
                }
                None => seen.changes,
            },
        };
        let answer = self.ownership.check(&*self.archive).and_then(|()| call());
        match &answer {
            Ok(_) => self.seen.lock().unreadable.note_read(name),
            Err(cause) => self.seen.lock().unreadable.note_failure(action, name, cause.to_string()),
        }
        let answer = answer.map_err(|cause| failure(action, name, cause));
        if let Err(error) = &answer {
            raise(&mut self.seen.lock().read_fault, error);
        }
        Ok((answer?, changes))
    }

    fn write(
        &self,
        action: &'static str,
        name: &str,
        call: impl FnOnce() -> io::Result<()>,
    ) -> Result<()> {
        let outcome = self.ownership.claim(&*self.archive).and_then(|()| call());
        let outcome = outcome.map_err(|cause| failure(action, name, cause));
        let mut seen = self.seen.lock();
        seen.changes += 1;
        seen.packs.pop(name);
        seen.listings.pop(folder_of(name));
        match &outcome {
            Err(error) => raise(&mut seen.write_fault, error),
            Ok(()) if seen.write_fault.take().is_some() => {
                tracing::info!("the archive can be written again");
            }
            Ok(()) => {}
        }
        outcome
    }
}

fn packs_among(folder: &str, names: &[String]) -> Listing {
    let parse = |name: &String| Some((PackName::parse(name)?, format!("{folder}/{name}")));
    names.iter().filter_map(parse).collect()
}

pub(crate) fn failure(action: &'static str, name: &str, cause: io::Error) -> Error {
    Error::Archive { action, name: name.to_owned(), cause }
}

fn raise(fault: &mut Option<String>, error: &Error) {
    if fault.replace(error.to_string()).is_none() {
        tracing::error!("{error}; nothing is lost, but the budgets will fill until it works again");
    }
}
