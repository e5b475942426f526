//! Reading slots from the archive.
//!
//! A **pack** is an object with the bytes of a segment: a frame for each of some slots. The
//! [catalogue](super::catalogue) says which packs have a slot. Before a read gives up, it also
//! lists the slot's folder, since [names](super::name) tell roughly what packs hold. So no fault of
//! the catalogue hides a pack, and an archive that outlives its disk is of use at once.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    num::NonZeroUsize,
    ops::Range,
    sync::{Arc, OnceLock},
};

use lru::LruCache;
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::de::DeserializeOwned;
use tidelog_core::{Digest, Slot};

use super::{
    Archive,
    access::Access,
    catalogue::{Catalogue, Entry},
    name::{FOLDER_SLOTS, PackName, PackPath, Section, slots_of_folder},
    ownership::{OwnFrames, Ownership},
    pack_cache::PackCache,
    together::Together,
};
use crate::{
    Result, Settings,
    disk::Files,
    format::{Frame, Scan},
    losses::Losses,
};

/// Far more than are put during one download.
const REMEMBERED_CHANGES: usize = 1024;
const CACHED_LISTINGS: NonZeroUsize = NonZeroUsize::new(32).unwrap();

/// Where in the archive a slot would be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchivePlace {
    /// The number of its folders, which may be listed to find it.
    pub folder: u64,
    /// The packs that may hold it. Each is fetched whole.
    pub packs: Vec<String>,
}

pub(super) type Listing = BTreeSet<PackPath>;

#[derive(Default)]
pub(super) struct Pack {
    pub frames: BTreeMap<Slot, Frame>,
    memory: u64,
    is_partly_unread: bool,
    /// Whether its name would show the loss of any of its frames.
    fits_its_name: OnceLock<bool>,
}

impl Pack {
    fn value<T: DeserializeOwned>(&self, slot: Slot) -> Option<T> {
        self.frames.get(&slot).and_then(Frame::value::<(Slot, T)>).map(|(_, value)| value)
    }
}

/// What the packs of one name still hold.
#[derive(Default)]
pub(crate) struct Contents {
    pub slots: Vec<Slot>,
    /// About their size.
    pub bytes: u64,
    /// Whether one was passed over, or has frames that cannot be verified before their blocks are
    /// here. A slot that is lacking then shows no damage.
    pub is_partly_unread: bool,
}

/// What a folder holds, beside what it must hold.
pub(crate) struct Inventory {
    pub present: Vec<Entry>,
    pub missing: Vec<Entry>,
}

impl Inventory {
    /// The slots that need not be read to know that the folder has them. A missing pack may have
    /// been the second copy beside a bad first one, so only reading tells of its slots.
    pub fn held(&self) -> RangeSet<u64> {
        let mut held = exact_slots_of(&self.present);
        self.missing.iter().flat_map(|it| it.slots.runs()).for_each(|run| held.remove(run));
        held
    }
}

/// The packs of the archive, with bounded caches.
pub(crate) struct Packs {
    pub access: Arc<Access>,
    pub catalogue: Catalogue,
    files: Files,
    cached: Mutex<Cached>,
    /// How many packs are put or read back at once. A validator's votes share its link, so it has one.
    pub(super) together: Together,
    /// The long listing of the folder that each section was last put in, with what was put since.
    pub(super) put_listings: Mutex<BTreeMap<Section, (String, Listing)>>,
}

struct Cached {
    listings: LruCache<(Section, u64), Arc<Listing>>,
    packs: PackCache<Pack>,
    /// Rises with each put, so that a read which raced with one of the same pack is not cached.
    changes: u64,
    /// The packs of the last changes, newest first. Any earlier change may have been to any pack.
    changed: VecDeque<PackPath>,
    /// How many bytes of packs have been put since the opening.
    uploaded: u64,
}

impl Cached {
    /// Whether a pack that `matters` may have changed since there had been so many `changes`.
    fn has_changed(&self, changes: u64, matters: impl Fn(&PackPath) -> bool) -> bool {
        let count = (self.changes - changes) as usize;
        count > self.changed.len() || self.changed.iter().take(count).any(matters)
    }
}

impl Packs {
    /// The archive itself is not contacted yet.
    pub fn open(
        archive: Arc<dyn Archive>,
        files: &Files,
        settings: &Settings,
        (losses, own_frames): (Arc<Losses>, OwnFrames),
    ) -> Result<Self> {
        let at_once = if settings.me.is_mirror() { archive.calls_at_once() } else { 1 };
        let ownership = Ownership::new(settings.owner(), files, losses.clone(), own_frames);
        let access = Arc::new(Access::new(archive, ownership, losses.clone()));
        let catalogue = Catalogue::open(files, access.clone(), losses, settings)?;
        let (listings, packs) = (LruCache::new(CACHED_LISTINGS), PackCache::new());
        let cached =
            Cached { listings, packs, changes: 0, changed: VecDeque::new(), uploaded: 0 }.into();
        Ok(Self {
            access,
            catalogue,
            files: files.clone(),
            cached,
            together: Together::at_most(at_once),
            put_listings: Mutex::default(),
        })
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
        // What cannot be read must not hide a copy elsewhere.
        let mut outcome = Ok(None);
        let entries = self.catalogue.find(section, slot.0..slot.next().0);
        let entries = entries.map_err(|error| outcome = Err(error)).unwrap_or_default();
        let mut look = |entry: &Entry| {
            let pack = self.pack(entry).map_err(|error| outcome = Err(error)).ok()?;
            let value = pack.value(slot)?;
            self.cached.lock().packs.note_read(&entry.path, slot);
            accept(value)
        };
        if let Some(found) = entries.iter().filter(|it| it.slots.contains(slot)).find_map(&mut look)
        {
            return Ok(Some(found));
        }
        match self.strays(section, slot, &entries)?.iter().find_map(look) {
            None => outcome,
            found => Ok(found),
        }
    }

    /// The listed packs whose names span `slot`, and that are not among these `entries`.
    fn strays(&self, section: Section, slot: Slot, entries: &[Entry]) -> Result<Vec<Entry>> {
        let listing = self.listing(section, slot.0 / FOLDER_SLOTS)?;
        let is_stray = |path: &&PackPath| {
            path.name.slots().contains(&slot.0) && entries.iter().all(|it| it.path != **path)
        };
        Ok(listing.iter().filter(is_stray).map(|path| Entry::found(*path, 0)).collect())
    }

    /// All packs that may hold `slot`, and whether the catalogue has each.
    pub(super) fn candidates(&self, section: Section, slot: Slot) -> Result<Vec<(Entry, bool)>> {
        let mut entries = self.catalogue.find(section, slot.0..slot.next().0)?;
        let strays = self.strays(section, slot, &entries)?;
        entries.retain(|it| it.slots.contains(slot));
        let known = entries.into_iter().map(|it| (it, true));
        Ok(known.chain(strays.into_iter().map(|it| (it, false))).collect())
    }

    /// The values of one pack, as far as it still has them.
    pub fn values_in<T: DeserializeOwned>(&self, entry: &Entry) -> Result<Vec<T>> {
        let pack = self.pack(entry)?;
        Ok(entry.slots.iter().filter_map(|slot| pack.value(slot)).collect())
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
        let mut held = Contents::default();
        for (entry, _) in self.candidates(section, name.last)? {
            if entry.name() != name {
                continue;
            }
            let pack = self.pack(&entry)?;
            let is_held = |slot: &&Slot| {
                !doubted.contains(&slot.0) || pack.value(**slot).is_some_and(|it| fits(**slot, &it))
            };
            held.slots.extend(pack.frames.keys().filter(is_held));
            held.bytes += pack.memory;
            held.is_partly_unread |= pack.is_partly_unread;
        }
        held.slots.sort_unstable();
        held.slots.dedup();
        Ok(held)
    }

    /// Whether a spilled pack holds a value at `slot` that `fits`. The disk's catalogue then has that
    /// pack, even if it has outlived the disk that put it there. It counts only if its name would
    /// show the loss of that value.
    pub fn rely_on_spilled<T: DeserializeOwned>(
        &self,
        slot: Slot,
        fits: impl Fn(&T) -> bool,
    ) -> Result<bool> {
        for (entry, is_known) in self.candidates(Section::Spilled, slot)? {
            let pack = self.pack(&entry)?;
            let fits_name = || entry.name().holds_to(&Vec::from_iter(pack.frames.keys().copied()));
            if pack.value(slot).is_some_and(|it| fits(&it))
                && *pack.fits_its_name.get_or_init(fits_name)
            {
                if !is_known {
                    self.catalogue.insert(&[entry])?;
                }
                return self.catalogue.save().map(|_| true);
            }
        }
        Ok(false)
    }

    /// The number of the newest folder that must hold spilled packs. It waits for nothing.
    pub fn last_spilled_folder(&self) -> Option<u64> {
        Some(self.catalogue.end(Section::Spilled).0.checked_sub(1)? / FOLDER_SLOTS)
    }

    /// Has the next reads go to the archive itself, which may have lost what the caches still hold.
    pub fn forget_cached(&self) {
        self.catalogue.forget_cached();
        self.cached.lock().listings.clear();
        self.put_listings.lock().clear();
        self.forget_contents();
    }

    /// Lets go of the packs that their readers have left. Call it every 100 ms or so.
    pub fn age_cached(&self) {
        self.cached.lock().packs.age();
    }

    /// Has every pack read again, since more of its frames may now be known for this validator's.
    pub fn forget_contents(&self) {
        let mut cached = self.cached.lock();
        cached.changes += 1;
        cached.changed.clear();
        cached.packs.clear();
    }

    /// Has the next read of `path` go to the archive.
    pub(super) fn forget_pack(&self, path: PackPath) {
        self.note_put(path, 0);
    }

    /// The same for a pack that is not suspected, so its folder is not listed again.
    pub(super) fn uncache(&self, path: PackPath) {
        self.cached.lock().packs.pop(&path);
    }

    /// Notes that a put of so many `bytes` may have changed `path`.
    pub(super) fn note_put(&self, path: PackPath, bytes: u64) {
        let mut cached = self.cached.lock();
        cached.changes += 1;
        cached.changed.push_front(path);
        cached.changed.truncate(REMEMBERED_CHANGES);
        cached.uploaded += bytes;
        cached.packs.pop(&path);
        cached.listings.pop(&(path.section, path.name.folder()));
    }

    /// How many bytes of packs have been put since the opening.
    pub fn uploaded(&self) -> u64 {
        self.cached.lock().uploaded
    }

    /// Holds a folder against the catalogue, if the archive is still this validator's. The caches
    /// then hide no pack of that folder that has come or gone.
    pub fn take_inventory(&self, section: Section, folder: u64) -> Result<Inventory> {
        self.access.ownership.forget();
        // This comes first, since another thread may put a pack at any moment.
        let entries = self.catalogue.find(section, slots_of_folder(folder))?;
        self.cached.lock().listings.pop(&(section, folder));
        let listing = self.listing(section, folder)?;
        let packs = &mut self.cached.lock().packs;
        let of_folder =
            packs.iter().filter(|(it, _)| (it.section, it.name.folder()) == (section, folder));
        let stale =
            of_folder.filter(|(path, pack)| listing.contains(path) == pack.frames.is_empty());
        for path in Vec::from_iter(stale.map(|(path, _)| *path)) {
            packs.pop(&path);
        }
        let (present, missing): (_, Vec<_>) =
            entries.into_iter().partition(|it| listing.contains(&it.path));
        if !missing.is_empty() {
            self.access.note_missing();
        }
        Ok(Inventory { present, missing })
    }

    /// What [`Self::find`] may have to fetch for `slot`. This lists its folders, and reads no pack.
    pub fn locate(&self, slot: Slot) -> Result<ArchivePlace> {
        let mut packs = Vec::new();
        for section in Section::OF_BATCHES {
            packs.extend(self.candidates(section, slot)?.iter().map(|(it, _)| it.path.to_string()));
        }
        Ok(ArchivePlace { folder: slot.0 / FOLDER_SLOTS, packs })
    }

    /// Whether the archive must be asked for `slot`, if only for a listing. It waits for nothing.
    pub fn may_hold(&self, slot: Slot) -> bool {
        Section::OF_BATCHES.into_iter().any(|section| {
            let listing =
                self.cached.lock().listings.peek(&(section, slot.0 / FOLDER_SLOTS)).cloned();
            listing.is_none_or(|it| it.iter().any(|path| path.name.slots().contains(&slot.0)))
                || self.catalogue.may_name(section, slot)
        })
    }

    /// Reads every pack, reports those that are damaged, and says how many there are. `judge` hears how each
    /// read went, and can end this.
    pub fn verify(&self, judge: impl Fn(Result<()>) -> Result<()>) -> Result<u64> {
        let mut count = 0;
        for section in Section::ALL {
            for folder in self.access.folders_from(section, 0, usize::MAX)? {
                for path in self.listing(section, folder)?.iter() {
                    judge(self.pack(&Entry::found(*path, 0)).map(drop))?;
                    count += 1;
                }
            }
        }
        Ok(count)
    }

    /// The slot after the last of which `section` holds anything, whether the catalogue knows of
    /// it or not. Folders may have been emptied, so it goes back to the last that has a pack.
    pub fn end(&self, section: Section) -> Result<Slot> {
        for volume in self.access.numbers_in(section.name(), 6)?.into_iter().rev() {
            for folder in self.access.folders_of(section, volume)?.into_iter().rev() {
                if let Some(last) =
                    self.listing(section, folder)?.iter().map(|it| it.name.last).max()
                {
                    return Ok(last.next());
                }
            }
        }
        Ok(Slot(0))
    }

    fn listing(&self, section: Section, folder: u64) -> Result<Arc<Listing>> {
        let mut cached = self.cached.lock();
        if let Some(listing) = cached.listings.get(&(section, folder)) {
            return Ok(listing.clone());
        }
        let (changes, path) = (cached.changes, section.folder(Slot(folder * FOLDER_SLOTS)));
        drop(cached);
        let listing = Arc::new(packs_among(&path, &self.access.list(&path)?));
        let mut cached = self.cached.lock();
        if !cached.has_changed(changes, |it| (it.section, it.name.folder()) == (section, folder)) {
            cached.listings.put((section, folder), listing.clone());
        }
        Ok(listing)
    }

    pub(super) fn pack(&self, entry: &Entry) -> Result<Arc<Pack>> {
        let mut cached = self.cached.lock();
        if let Some(pack) = cached.packs.get(&entry.path) {
            return Ok(pack.clone());
        }
        let (changes, path) = (cached.changes, entry.path.to_string());
        drop(cached);
        if self.access.is_passed_over(&path) {
            return Ok(Arc::new(Pack { is_partly_unread: true, ..Pack::default() }));
        }
        let file = self.access.get(&path)?;
        if file.is_none() {
            self.access.note_missing();
        }
        let scan = Scan::new(&path, file.as_ref().unwrap_or(&Default::default()))?;
        let is_damaged = file.is_some() && scan.is_damaged() || scan.has_one_bad_mark;
        let is_as_put =
            entry.hash.zip(file.as_ref()).is_some_and(|(hash, it)| hash == Digest::of(it));
        let count = scan.frames.len();
        let (frames, has_foreign) =
            (self.access.ownership.own_frames)(entry.section(), scan.frames, is_as_put);
        let is_partly_unread = frames.len() < count && !has_foreign;
        if is_damaged || has_foreign {
            self.files.report_damage(&format!("archive/{path}"));
        }
        let memory = (file.map_or(0, |file| file.len()) + (1 + frames.len()) * 200) as u64;
        let frames = frames.into_iter().filter_map(|frame| Some((frame.value()?, frame)));
        let pack = Arc::new(Pack {
            frames: frames.collect(),
            memory,
            is_partly_unread,
            ..Pack::default()
        });
        let mut cached = self.cached.lock();
        if !cached.has_changed(changes, |it| *it == entry.path) {
            cached.packs.put(entry.path, pack.clone(), memory);
        }
        Ok(pack)
    }
}

fn exact_slots_of(entries: &[Entry]) -> RangeSet<u64> {
    entries.iter().filter(|it| it.is_exact()).flat_map(|it| it.slots.runs()).collect()
}

pub(super) fn packs_among(folder: &str, names: &[String]) -> Listing {
    names.iter().filter_map(|name| PackPath::parse(&format!("{folder}/{name}"))).collect()
}
