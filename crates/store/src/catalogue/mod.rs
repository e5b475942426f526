//! The catalogue: which packs the archive must hold, and which slots each has.
//!
//! The stores do not use it yet. `journal/a-catalogue-for-the-archive.md` says how they will.
//!
//! It is a tree of hashes under one root, which has a tag of the archive key and lies both on
//! the disk and in the archive. These things always hold:
//!
//! - A pack is put first, then any page or day that it closes, then the archive's root, and last
//!   the disk's. So a root names nothing that was not durable.
//! - Entries are only added. Where the two roots differ, the next is their union, so nothing rests
//!   on a guess of which is newer.
//! - A pack that no root names is found by the walk, as are those of earlier releases.
//! - The caller hears of a [`Doubt`] before the sign of it is overwritten.

mod entry;
mod nodes;
mod root;
mod tree;
mod walk;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::Slot;

pub use self::entry::{Entry, Label, SlotSet};
use self::{
    nodes::{Link, Nodes},
    root::{Opened, Root},
    walk::{Folder, packs_in},
};
pub use crate::archive::name::Section;
use crate::{
    Archive, ArchiveKey, Disk, Error, Owner, Result,
    archive::packs::failure,
    disk::{Files, folder_of},
    format::note,
    owner,
};

/// The path of the root, on the disk and in the archive.
const ROOT: &str = "catalogue/root";

/// A sign that the archive may lack something.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// Its root is gone, damaged or older than one that it has had, so any pack may be gone too.
    WentBack,
    /// A page or a day is lost. Nothing says any more which of these slots had packs.
    Forgotten(Section, Range<Slot>),
}

/// Makes a [`Doubt`] durable. It may hear of the same one again.
pub type NoteDoubt = Box<dyn Fn(Doubt) -> Result<()> + Send + Sync>;

/// The packs of one archive. Any call can be repeated after an error. Readers wait for no write.
pub struct Catalogue {
    files: Files,
    archive: Arc<dyn Archive>,
    owner: Owner,
    key: ArchiveKey,
    note_doubt: NoteDoubt,
    nodes: Nodes,
    root: Mutex<Arc<Root>>,
    /// Held throughout a change.
    copies: Mutex<Copies>,
}

/// The files of the root, as far as they are known.
struct Copies {
    on_disk: Option<Bytes>,
    in_archive: Option<Bytes>,
}

impl Catalogue {
    /// Reads the root on the disk, and nothing else. The archive is not contacted yet.
    pub fn open(
        disk: Arc<dyn Disk>,
        archive: Arc<dyn Archive>,
        (owner, key): (Owner, ArchiveKey),
        note_doubt: NoteDoubt,
    ) -> Result<Self> {
        let files = Files::new(disk);
        let root = match Root::open(&files.read_whole(ROOT)?.unwrap_or_default(), owner, key)? {
            Opened::Own(root) => root,
            Opened::Foreign(found) => return Err(Error::Foreign { found, expected: owner }),
            Opened::Bad => Root::new(),
        };
        // The file may be one that only the page cache remembers, so it is written again.
        let copies = Copies { on_disk: None, in_archive: None }.into();
        let (nodes, root) = (Nodes::new(archive.clone()), Arc::new(root).into());
        Ok(Self { files, archive, owner, key, note_doubt, nodes, root, copies })
    }

    fn root(&self) -> Arc<Root> {
        self.root.lock().clone()
    }

    /// Whether a walk has ended. Until then the archive may have packs that are not listed.
    pub fn is_complete(&self) -> bool {
        self.root().walked.is_none()
    }

    /// The size of all packs. It waits for nothing.
    pub fn bytes(&self) -> u64 {
        self.root().tree.bytes()
    }

    /// The packs that have any of `slots`. If it fails with [`Error::Damaged`], that page or day
    /// must be [given up](Self::give_up). The same goes for all other calls.
    pub fn find(&self, section: Section, slots: Range<Slot>) -> Result<Vec<Entry>> {
        if slots.is_empty() {
            return Ok(Vec::new());
        }
        self.root().tree.find(&self.nodes, section, &(slots.start.0..slots.end.0))
    }

    /// The pack of `entry`, or `None` if the archive has lost it or has other bytes under its hash.
    pub fn fetch(&self, entry: &Entry) -> Result<Option<Bytes>> {
        Ok(self.get(&entry.path())?.filter(|file| entry.fits(file)))
    }

    /// Those of the packs with any of `slots` that the archive does not list with their sizes.
    pub fn missing(&self, section: Section, slots: Range<Slot>) -> Result<Vec<Entry>> {
        let mut entries = self.find(section, slots)?;
        let folders =
            BTreeSet::from_iter(entries.iter().map(|it| folder_of(&it.path()).to_owned()));
        let mut listed = BTreeMap::new();
        for folder in folders {
            listed.extend(packs_in(&*self.archive, &folder)?);
        }
        entries.retain(|it| listed.get(&it.path()) != Some(&it.bytes));
        Ok(entries)
    }

    /// Makes both roots the same. It fails if the archive is another's.
    pub fn reconcile(&self) -> Result<()> {
        self.change(|_| Ok(()))
    }

    /// Makes the packs durable and lists them. One that is listed already is put again, which mends it.
    pub fn add(&self, packs: &[(Label, Bytes)]) -> Result<()> {
        self.change(|root| {
            for (label, file) in packs {
                let entry = Entry::of(label.clone(), file);
                let path = entry.path();
                self.archive
                    .put(&path, file.clone())
                    .map_err(|cause| failure("store", &path, cause))?;
                root.tree.insert(&self.nodes, entry)?;
            }
            Ok(())
        })
    }

    /// Begins a new walk, unless one is under way. It finds what a crash has left of an addition
    /// that was never repeated.
    pub fn walk_again(&self) -> Result<()> {
        self.change(|root| {
            root.walked.get_or_insert_default();
            Ok(())
        })
    }

    /// Lists the unknown packs of the next folder where they lie, if a walk is under way. `judge`
    /// gets the path of each, and says what it holds unless it is not this owner's.
    pub fn walk_on(&self, judge: impl Fn(&str) -> Result<Option<Label>>) -> Result<()> {
        self.change(|root| {
            let Some(walked) = &root.walked else { return Ok(()) };
            let folder = Folder::after(&*self.archive, walked)?;
            if let Some(Folder { section, path, slots }) = &folder {
                let known = root.tree.find(&self.nodes, *section, slots)?;
                let known = BTreeSet::from_iter(known.iter().map(Entry::path));
                for (path, bytes) in packs_in(&*self.archive, path)? {
                    if !known.contains(&path)
                        && let Some(label) = judge(&path)?
                    {
                        root.tree.insert(&self.nodes, Entry::found(label, &path, bytes))?;
                    }
                }
            }
            root.walked = folder.map(|it| it.path);
            Ok(())
        })
    }

    /// Forgets the page or day at `path`, which is lost, and begins a walk to find its packs again.
    pub fn give_up(&self, path: &str) -> Result<()> {
        self.change(|root| self.remove(root, path))
    }

    fn remove(&self, root: &mut Root, path: &str) -> Result<()> {
        root.tree.remove(&self.nodes, path)?.map_or(Ok(()), |link| self.forget(root, &link))
    }

    fn forget(&self, root: &mut Root, Link { section, span, .. }: &Link) -> Result<()> {
        root.walk_again();
        (self.note_doubt)(Doubt::Forgotten(*section, Slot(span.start)..Slot(span.end)))
    }

    /// Applies `edit` to the root. The archive's is read first, since it may have been swapped.
    fn change(&self, edit: impl FnOnce(&mut Root) -> Result<()>) -> Result<()> {
        let mut copies = self.copies.lock();
        let found = self.get(ROOT)?;
        if found.is_none() || found != copies.in_archive {
            let theirs = self.own_root(found.as_ref())?;
            let united = self.unite(theirs.clone())?;
            copies.in_archive = found;
            if let Err(error) = self.publish(&mut copies, theirs.as_ref(), united) {
                copies.in_archive = None;
                return Err(error);
            }
        }
        let old = self.root();
        let mut new = Root::clone(&old);
        edit(&mut new)?;
        self.publish(&mut copies, Some(&old), new)
    }

    /// The root in the archive's `file`, unless that is missing or bad.
    fn own_root(&self, file: Option<&Bytes>) -> Result<Option<Root>> {
        let named = match file.map(|it| Root::open(it, self.owner, self.key)).transpose()? {
            Some(Opened::Own(root)) => return Ok(Some(root)),
            Some(Opened::Foreign(other)) => Some(other),
            // An earlier release has named the owner in an object of its own.
            Some(Opened::Bad) | None => {
                note::decode(owner::PATH, &self.get(owner::PATH)?.unwrap_or_default())?.0
            }
        };
        let Some(other) = named.filter(|named| *named != self.owner) else { return Ok(None) };
        let refusal = format!("it belongs to {other}: give each validator an archive of its own");
        Err(failure("use", ROOT, io::Error::other(refusal)))
    }

    /// A root with all that this one and the archive's know.
    fn unite(&self, theirs: Option<Root>) -> Result<Root> {
        let (ours, theirs) = (Root::clone(&self.root()), theirs.unwrap_or_else(Root::new));
        if ours == theirs {
            return Ok(ours);
        }
        self.nodes.forget_cached();
        let (is_new_disk, is_ahead) = (ours.edition == 0, theirs.edition > ours.edition);
        let (mut base, other) = if is_ahead { (theirs, ours) } else { (ours, theirs) };
        let has_grown = loop {
            let mut united = base.clone();
            match self.absorb(&mut united, &other) {
                // No caller could give it up, since every change begins here.
                Err(Error::Damaged(path)) => {
                    let link = base.tree.remove(&self.nodes, &path)?.ok_or(Error::Damaged(path))?;
                    self.forget(&mut base, &link)?;
                }
                outcome => {
                    base = united;
                    break outcome?;
                }
            }
        };
        let went_back = !is_ahead || has_grown;
        if went_back {
            (self.note_doubt)(Doubt::WentBack)?;
        }
        // A new disk cannot tell whether the archive's root is its newest.
        if went_back || is_new_disk {
            base.walk_again();
        }
        Ok(base)
    }

    /// Adds to `root` what only `other` has, and says whether there was any.
    fn absorb(&self, root: &mut Root, other: &Root) -> Result<bool> {
        let (entries, lost) = root.tree.beyond(&self.nodes, &other.tree)?;
        lost.iter().try_for_each(|link| self.forget(root, link))?;
        entries
            .into_iter()
            .try_fold(false, |grown, it| Ok(root.tree.insert(&self.nodes, it)? || grown))
    }

    /// Makes `new` the root in both places. `old` is the one that the archive has.
    fn publish(&self, copies: &mut Copies, old: Option<&Root>, mut new: Root) -> Result<()> {
        let is_changed = old != Some(&new);
        new.edition += u64::from(is_changed);
        let file = new.seal(self.owner, self.key);
        if is_changed {
            let replaced =
                self.archive.replace(ROOT, copies.in_archive.take().as_ref(), file.clone());
            let changed = || io::Error::other("another put has come between");
            let replaced = replaced.and_then(|it_is| it_is.then_some(()).ok_or_else(changed));
            replaced.map_err(|cause| failure("store", ROOT, cause))?;
            copies.in_archive = Some(file.clone());
        }
        *self.root.lock() = new.into();
        if copies.on_disk.as_ref() != Some(&file) {
            copies.on_disk = None;
            self.files.replace(ROOT, &file)?;
            copies.on_disk = Some(file);
        }
        Ok(())
    }

    fn get(&self, path: &str) -> Result<Option<Bytes>> {
        self.archive.get(path).map_err(|cause| failure("read", path, cause))
    }
}
