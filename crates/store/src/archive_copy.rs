//! Reading a copy of a mirror's archive with no key, no disk and no write (rule U9).
//!
//! It goes by the names of the packs, and never by the catalogue: that has a tag which only its owner
//! can check, and need not fit a copy that was made while the mirror ran. Nothing that it returns is
//! verified.

use std::{
    cell::RefCell, cmp::Reverse, fs, io, num::NonZeroUsize, ops::Range, path::PathBuf, sync::Arc,
};

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tidelog_core::{Cluster, Handover, Slot};

use crate::{
    Archive, LogEntry, Owner, Result,
    archive::{
        access::failure,
        name::{FOLDER_SLOTS, FOLDERS_PER_VOLUME, PackPath, Section},
    },
    disk::{if_present, number_in},
    format::{Frame, Scan, note},
    log::Archived,
    owner,
    proofs::{Known, ProofFrame, Proven, ProvenBlock},
};

const CACHED_LISTINGS: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// A reader in slot order has a pack or two open at each of up to 32 shards.
const CACHED_PACK_BYTES: usize = 400_000_000;

/// Where a copy lies.
pub enum Place {
    /// In a bucket.
    Bucket(Arc<dyn Archive>),
    /// In a folder, as `aws s3 sync` leaves it.
    Folder(PathBuf),
}

impl Place {
    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let object = match self {
            Self::Bucket(bucket) => bucket.get(name),
            Self::Folder(root) => {
                if_present(fs::read(root.join(name))).map(|it| it.map(Into::into))
            }
        };
        object.map_err(|cause| failure("read", name, cause))
    }

    fn list(&self, folder: &str) -> Result<Vec<String>> {
        let name =
            |it: io::Result<fs::DirEntry>| Ok(it?.file_name().to_string_lossy().into_owned());
        let names = match self {
            Self::Bucket(bucket) => bucket.list(folder),
            Self::Folder(root) => if_present(fs::read_dir(root.join(folder)))
                .and_then(|entries| entries.into_iter().flatten().map(name).collect()),
        };
        names.map_err(|cause| failure("list", folder, cause))
    }

    /// The numbers that name the folders in `folder`, rising.
    fn numbers_in(&self, folder: &str, digits: usize) -> Result<Vec<u64>> {
        let names = self.list(folder)?;
        let mut numbers =
            Vec::from_iter(names.iter().filter_map(|it| number_in(it, digits)).map(u64::from));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Whose archive it is, if it says so.
    pub fn owner(&self) -> Result<Option<Owner>> {
        let file = self.get(owner::PATH)?;
        Ok(file.map(|it| note::decode(owner::PATH, &it)).transpose()?.and_then(|it| it.0))
    }
}

impl ProvenBlock {
    /// Takes what it lacks from the `other` proof of the same block in the same epoch.
    fn add(&mut self, mut other: Self) {
        other.attestations.retain(|new| self.attestations.iter().all(|it| it.0 != new.0));
        self.attestations.extend(other.attestations);
        self.attestations.sort_by_key(|it| it.0);
        self.mirrors = self.mirrors.take().or(other.mirrors);
    }
}

/// The frames of a pack by their slots, rising, and its size.
type Pack = (Vec<(Slot, Frame)>, usize);
type Listings = LruCache<(usize, Section, u64), Arc<[PackPath]>>;

/// The archives of one mirror and of its shards, in any order. All methods block.
pub struct ArchiveCopy {
    places: Vec<Place>,
    listings: Mutex<Listings>,
    packs: Mutex<LruCache<(usize, PackPath), Arc<Pack>>>,
    known: Mutex<Option<Arc<Known>>>,
}

impl ArchiveCopy {
    /// Nothing is read yet. What is added to these `places` later may stay unseen
    /// until [`Self::forget`].
    pub fn new(places: Vec<Place>) -> Self {
        let (listings, packs) = (LruCache::new(CACHED_LISTINGS), LruCache::unbounded());
        Self { places, listings: listings.into(), packs: packs.into(), known: Mutex::default() }
    }

    /// Where an archive has several proofs of one block, it prefers from now on those that hold in `cluster`.
    pub fn hold_against(&self, cluster: Arc<Cluster>) {
        *self.known.lock() = Some(Known::of(cluster));
    }

    /// Forgets what it has listed and read. A pack too can have been read while it was being copied.
    pub fn forget(&self) {
        self.listings.lock().clear();
        self.packs.lock().clear();
    }

    /// From the first slot that has a proof to behind the last that has both a proof and an entry.
    /// Some between may lack either.
    pub fn span(&self) -> Result<Range<Slot>> {
        let (proofs, log) = (self.span_of(&Section::OF_PROOFS)?, self.span_of(&[Section::Log])?);
        Ok(proofs.start.max(log.start)..proofs.end.min(log.end))
    }

    /// The slot after the last that any entry, proof or handover here shows the log to have.
    pub fn furthest(&self) -> Result<Slot> {
        let newest = self.handover(self.span_of(&[Section::Handovers])?.end.minus(1).0)?;
        let handed_over = newest.map(|it| it.proof.block.end_slot()).unwrap_or_default();
        let (proofs, log) = (self.span_of(&Section::OF_PROOFS)?, self.span_of(&[Section::Log])?);
        Ok(proofs.end.max(log.end).max(handed_over))
    }

    fn span_of(&self, sections: &[Section]) -> Result<Range<Slot>> {
        let (mut starts, mut ends) = (Vec::new(), Vec::new());
        for place in 0..self.places.len() {
            for section in sections {
                let oldest = self.outermost_listing(place, *section, false)?;
                starts.extend(oldest.iter().map(|it| it.name.first));
                let newest = self.outermost_listing(place, *section, true)?;
                ends.extend(newest.iter().map(|it| it.name.last.next()));
            }
        }
        Ok(starts.into_iter().min().unwrap_or_default()..ends.into_iter().max().unwrap_or_default())
    }

    /// The packs of the oldest folder that has any, or of the newest.
    fn outermost_listing(
        &self,
        place: usize,
        section: Section,
        is_newest: bool,
    ) -> Result<Arc<[PackPath]>> {
        let numbers_in = |folder: &str, digits| {
            let mut numbers = self.places[place].numbers_in(folder, digits)?;
            if is_newest {
                numbers.reverse();
            }
            Ok::<_, crate::Error>(numbers)
        };
        for volume in numbers_in(section.name(), 6)? {
            for inner in numbers_in(&format!("{}/{volume:06}", section.name()), 3)? {
                let listing = self.listing(place, section, volume * FOLDERS_PER_VOLUME + inner)?;
                if !listing.is_empty() {
                    return Ok(listing);
                }
            }
        }
        Ok(Arc::default())
    }

    /// The proof that has ended `epoch`.
    pub fn handover(&self, epoch: u64) -> Result<Option<Arc<Handover>>> {
        self.find_map(Section::Handovers, Slot(epoch), Some)
    }

    /// The block that holds `slot`, with the attestations that all places have for it. A mirror
    /// has stored only as many as were enough at the time.
    ///
    /// Of several epochs it takes the newest, whose keys are the last to be retired. A proof whose
    /// epoch and number of attestations pass `suffices` goes before all others.
    pub fn block_of(
        &self,
        slot: Slot,
        suffices: impl Fn(u64, usize) -> bool,
    ) -> Result<Option<ProvenBlock>> {
        let (mut found, mut failure) = (Vec::<ProvenBlock>::new(), None);
        for place in 0..self.places.len() {
            let blocks_at =
                |section| self.blocks_at(place, section, slot).map_err(|it| failure = Some(it));
            let mut copies =
                Vec::from_iter(Section::OF_PROOFS.map(blocks_at).into_iter().flatten().flatten());
            // A false proof stays in the bucket beside the one that has taken its place.
            if let Some(known) = self.known.lock().clone().filter(|_| copies.len() > 1) {
                let mut judged =
                    Vec::from_iter(copies.into_iter().map(|it| (known.judge(&it), it)));
                judged.sort_by_key(|it| Reverse(it.0));
                let has_true = judged[0].0 > Some(Proven::Not);
                judged.retain(|it| it.0 != Some(Proven::Not) || !has_true);
                copies = judged.into_iter().map(|it| it.1).collect();
            }
            for proven in copies {
                let is_alike = |it: &&mut ProvenBlock| {
                    it.full.block == proven.full.block && it.epoch() == proven.epoch()
                };
                match found.iter_mut().find(is_alike) {
                    Some(known) => known.add(proven),
                    None => found.push(proven),
                }
            }
        }
        let best = found.into_iter().rev().max_by_key(|it| {
            let count = it.attestations.len();
            (suffices(it.epoch(), count), it.epoch(), count)
        });
        best.map_or_else(|| failure.map_or(Ok(None), Err), |it| Ok(Some(it)))
    }

    /// Every copy of the block of `slot`, since a mirror proves one again once statements need more.
    fn blocks_at(&self, place: usize, section: Section, slot: Slot) -> Result<Vec<ProvenBlock>> {
        let first = self.find_at(place, section, slot, |frame| match frame {
            ProofFrame::First(_) => Some(slot),
            ProofFrame::Later(first) => Some(first),
        })?;
        let copies = RefCell::new(Vec::new());
        let keep = |frame| {
            if let ProofFrame::First(proven) = frame
                && proven.full.block.contains(slot)
            {
                copies.borrow_mut().push(*proven);
            }
            None::<()>
        };
        let outcome = first.map_or(Ok(None), |first| self.find_at(place, section, first, keep));
        let copies = copies.into_inner();
        if copies.is_empty() { outcome.and(Ok(copies)) } else { Ok(copies) }
    }

    /// What `accept` makes of the first entry of `slot` of which it makes anything.
    pub fn entry<T>(
        &self,
        slot: Slot,
        accept: impl Fn(LogEntry) -> Option<T>,
    ) -> Result<Option<T>> {
        self.find_map(Section::Log, slot, |archived| match archived {
            Archived::Whole(entry) if !entry.is_bare() => accept(entry),
            _ => None,
        })
    }

    fn find_map<T: DeserializeOwned, U>(
        &self,
        section: Section,
        slot: Slot,
        accept: impl Fn(T) -> Option<U>,
    ) -> Result<Option<U>> {
        let find = |place| self.find_at(place, section, slot, &accept).transpose();
        (0..self.places.len()).find_map(find).transpose()
    }

    fn find_at<T: DeserializeOwned, U>(
        &self,
        place: usize,
        section: Section,
        slot: Slot,
        accept: impl Fn(T) -> Option<U>,
    ) -> Result<Option<U>> {
        let listing = self.listing(place, section, slot.0 / FOLDER_SLOTS)?;
        for path in listing.iter().filter(|it| it.name.slots().contains(&slot.0)) {
            let (frames, _) = &*self.pack(place, *path)?;
            let frame = frames.binary_search_by_key(&slot, |it| it.0).ok();
            let value = frame.and_then(|at| frames[at].1.value::<(Slot, T)>());
            if let Some(found) = value.and_then(|(_, it)| accept(it)) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    fn listing(&self, place: usize, section: Section, folder: u64) -> Result<Arc<[PackPath]>> {
        if let Some(listing) = self.listings.lock().get(&(place, section, folder)) {
            return Ok(listing.clone());
        }
        let path = section.folder(Slot(folder * FOLDER_SLOTS));
        let names = self.places[place].list(&path)?;
        let paths = names.iter().filter_map(|name| PackPath::parse(&format!("{path}/{name}")));
        Ok(self.listings.lock().get_or_insert((place, section, folder), || paths.collect()).clone())
    }

    fn pack(&self, place: usize, path: PackPath) -> Result<Arc<Pack>> {
        if let Some(pack) = self.packs.lock().get(&(place, path)) {
            return Ok(pack.clone());
        }
        let name = path.to_string();
        let file = self.places[place].get(&name)?.unwrap_or_default();
        let frames = Scan::new(&name, &file)?.frames.into_iter();
        let mut frames = Vec::from_iter(frames.filter_map(|it| Some((it.value::<Slot>()?, it))));
        frames.sort_by_key(|it| it.0);
        let size = file.len() + (1 + frames.len()) * size_of::<(Slot, Frame)>();
        let (pack, mut packs) = (Arc::new((frames, size)), self.packs.lock());
        packs.put((place, path), pack.clone());
        let mut bytes: usize = packs.iter().map(|(_, it)| it.1).sum();
        while bytes > CACHED_PACK_BYTES {
            bytes -= packs.pop_lru().map_or(bytes, |(_, oldest)| oldest.1);
        }
        Ok(pack)
    }
}
