//! The catalogue: which packs the archive must hold, and which slots each has (rule S9).
//!
//! It is a tree of hashes under one root, which lies on the disk and, with a tag of the archive
//! key, in the archive. These things always hold:
//!
//! - A pack is put first, then any page that it closes, then the archive's root, and last the
//!   disk's. So a root names nothing that was not durable.
//! - Where the two roots differ, the next is their union, so nothing rests on a guess of which is
//!   newer. An entry is struck only once nothing needs its pack, so it may safely come back.
//! - A page that is lost is never taken for an empty one. Its slots go on the list of losses
//!   before it is forgotten, and a **walk** over the archive's folders finds its packs again.
//! - The walk also finds the packs of earlier releases, and those beyond an old root.
//! - Only [`Catalogue::publish`] writes to the archive.
//!
//! An old copy of the disk's root would be flawless by itself. So each change makes a new
//! **edition**. The chunk store's manifest knows the edition as of the last eviction, and the list
//! of losses as of the last restored share.

mod entry;
mod nodes;
mod root;
mod tree;

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::{Digest, Slot};

pub(crate) use self::{
    entry::{Entry, SlotSet},
    root::Heritage,
};
use self::{
    nodes::{Link, Nodes},
    root::Root,
    tree::Tree,
};
use super::{
    access::{Access, failure},
    name::{PackName, PackPath, Section, slots_of_folder},
};
use crate::{
    ArchiveKey, Error, Owner, Result, Settings,
    disk::{Files, draft_for},
    format::note,
    losses::{Loss, Losses},
    mending::Seen,
};

/// The path of the root, on the disk and in the archive.
pub(crate) const ROOT: &str = "catalogue/root";
/// A restoration raises the edition to this multiple of its block, and so above all editions of an
/// earlier disk.
const EDITIONS_PER_BLOCK: u64 = 1 << 24;
/// How many folders a step of the walk takes in.
const FOLDERS_AT_ONCE: usize = 16;

/// The packs of one archive. Any call can be repeated after an error.
pub(crate) struct Catalogue {
    files: Files,
    access: Arc<Access>,
    losses: Arc<Losses>,
    owner: Owner,
    /// Without it, the archive's root is neither read nor written.
    key: Option<ArchiveKey>,
    nodes: Nodes,
    root: Mutex<Arc<Root>>,
    /// Held while the tree changes, and while the archive's root is read or written.
    changing: Mutex<()>,
    /// The archive's root as it was last seen, unless it must be read again.
    in_archive: Mutex<Option<Option<Bytes>>>,
    has_compared: AtomicBool,
    discoveries: AtomicU64,
    saved_edition: AtomicU64,
    /// What the disk has, unless that is in doubt. It is held while the file is read or written.
    on_disk: Mutex<Option<Arc<Root>>>,
}

impl Catalogue {
    /// Reads the root on the disk, and nothing else. The archive is not contacted yet.
    pub fn open(
        files: &Files,
        access: Arc<Access>,
        losses: Arc<Losses>,
        settings: &Settings,
    ) -> Result<Self> {
        let found = note::read::<(Owner, Root)>(files, ROOT)?;
        if found.as_ref().is_some_and(|(owner, _)| *owner != settings.owner()) {
            files.report_damage(ROOT);
        }
        let found = found.filter(|(owner, _)| *owner == settings.owner());
        if found.is_none() && files.has_damage(ROOT) {
            losses.add(Loss::Chunks(ROOT.into()));
            losses.save()?;
        }
        Ok(Self {
            files: files.clone(),
            nodes: Nodes::new(access.clone()),
            access,
            losses,
            owner: settings.owner(),
            key: settings.archive_key,
            root: Arc::new(found.map_or_else(Root::new, |(_, root)| root)).into(),
            changing: Mutex::default(),
            in_archive: Mutex::default(),
            has_compared: AtomicBool::default(),
            discoveries: AtomicU64::default(),
            saved_edition: AtomicU64::default(),
            // The first save mends a bad copy, and leaves nothing that only the page cache has.
            on_disk: Mutex::default(),
        })
    }

    fn root(&self) -> Arc<Root> {
        self.root.lock().clone()
    }

    /// Whether the last walk has ended. Until then the archive may have packs without entries.
    pub fn is_complete(&self) -> bool {
        self.root().walk.is_none()
    }

    /// How often since the opening the archive's root or a walk has brought news of packs.
    pub fn discoveries(&self) -> u64 {
        self.discoveries.load(SeqCst)
    }

    /// Takes in what only the archive's root knows, unless that has been done.
    pub fn reconcile(&self) -> Result<()> {
        self.read(|_| Ok(()))
    }

    /// The size of all packs. It waits for nothing.
    pub fn bytes(&self) -> u64 {
        self.root().tree.bytes()
    }

    /// The slot after the last of which `section` must hold anything. It waits for nothing.
    pub fn end(&self, section: Section) -> Slot {
        Slot(self.root().tree.spans(section).map(|span| span.end).max().unwrap_or(0))
    }

    /// The first slot from `from` on of which `section` may have an entry. It waits for nothing.
    pub fn first_from(&self, section: Section, from: Slot) -> Option<Slot> {
        let root = self.root();
        let later = root.tree.spans(section).filter(|span| span.end > from.0);
        later.map(|span| Slot(span.start).max(from)).min()
    }

    /// Whether [`Self::find`] would give anything for `slot`, or might wait for the archive.
    pub fn may_name(&self, section: Section, slot: Slot) -> bool {
        self.first_from(section, slot) == Some(slot) || self.in_archive.lock().is_none()
    }

    /// The packs whose names span any of `slots`, in the order of their names.
    pub fn find(&self, section: Section, slots: Range<u64>) -> Result<Vec<Entry>> {
        self.read(|tree| tree.find(&self.nodes, section, &slots))
    }

    /// The packs that have the highest last slot below `end`, one of each name.
    pub fn last_below(&self, section: Section, end: Slot) -> Result<Vec<Entry>> {
        let Some(last) = self.read(|tree| tree.last_below(&self.nodes, section, end))? else {
            return Ok(Vec::new());
        };
        let mut entries = self.find(section, last.0..last.next().0)?;
        entries.retain(|it| it.name().last == last);
        entries.dedup_by_key(|it| it.name());
        Ok(entries)
    }

    /// The names that the disk's root alone shows to span `slot`. It waits for nothing while the
    /// catalogue has no closed page, as during an upgrade.
    pub fn names_at(&self, section: Section, slot: Slot) -> Result<Vec<PackName>> {
        let found = self.root().tree.find(&self.nodes, section, &(slot.0..slot.next().0))?;
        Ok(found.iter().map(Entry::name).collect())
    }

    fn read<T>(&self, read: impl Fn(&Tree) -> Result<T>) -> Result<T> {
        if self.in_archive.lock().is_some() {
            match read(&self.root().tree) {
                Err(Error::Damaged(_)) => {}
                outcome => return outcome,
            }
        }
        self.change(|root| read(&root.tree))
    }

    /// Lists packs that are in the archive, in the place of any entries with their paths.
    pub fn insert(&self, entries: &[Entry]) -> Result<()> {
        self.change(|root| {
            for entry in entries {
                if root.tree.get(&self.nodes, entry.path)?.as_ref() != Some(entry) {
                    root.tree.strike(&self.nodes, entry.path)?;
                    root.tree.push(entry.clone());
                }
            }
            Ok(())
        })
    }

    /// Forgets packs that nothing needs any more.
    pub fn strike(&self, paths: &[PackPath]) -> Result<()> {
        if paths.is_empty() {
            return Ok(());
        }
        self.change(|root| paths.iter().try_for_each(|it| root.tree.strike(&self.nodes, *it)))
    }

    /// Begins a new walk. It finds what a crash has left of an upload that was never repeated.
    pub fn walk_again(&self) {
        let _changing = self.changing.lock();
        Arc::make_mut(&mut self.root.lock()).walk_again();
    }

    /// Lists the unknown packs of the next folders where they lie, and says whether there are more.
    pub fn walk_on(&self) -> Result<bool> {
        self.reconcile()?;
        let Some(place @ (section, first)) = self.root().walk else { return Ok(false) };
        let folders = self.access.folders_from(section, first, FOLDERS_AT_ONCE)?;
        let list = |folder: &u64| Ok((*folder, self.access.sizes(section, *folder)?));
        let listings = folders.iter().map(list).collect::<Result<Vec<_>>>()?;
        let next = match folders.last() {
            Some(last) if folders.len() == FOLDERS_AT_ONCE => Some((section, last + 1)),
            _ => Section::ALL.into_iter().find(|it| *it > section).map(|it| (it, 0)),
        };
        let before = self.bytes();
        self.change(|root| {
            for (folder, packs) in &listings {
                self.take_in(&mut root.tree, section, *folder, packs)?;
            }
            // A page that was given up meanwhile has begun the walk anew.
            if root.walk == Some(place) {
                root.walk = next;
            }
            Ok(())
        })?;
        self.discoveries.fetch_add((self.bytes() != before).into(), SeqCst);
        // The next section needs no step of its own, so a small archive is walked at once.
        if next.is_some_and(|(it, _)| it != section) { self.walk_on() } else { Ok(next.is_some()) }
    }

    fn take_in(
        &self,
        tree: &mut Tree,
        section: Section,
        folder: u64,
        packs: &[(PackPath, u64)],
    ) -> Result<()> {
        let known = tree.find(&self.nodes, section, &slots_of_folder(folder))?;
        let known = BTreeMap::from_iter(known.iter().map(|it| (it.path, it.bytes)));
        for (path, bytes) in packs {
            match known.get(path) {
                Some(0) if *bytes > 0 => tree.strike(&self.nodes, *path)?,
                Some(_) => continue,
                None => {}
            }
            tree.push(Entry::found(*path, *bytes));
        }
        Ok(())
    }

    /// Has the next reads go to the archive, which may have lost what the caches still hold.
    pub fn forget_cached(&self) {
        self.nodes.forget_cached();
        *self.in_archive.lock() = None;
    }

    /// Applies `edit` to the root in memory, once that has all that the archive's has.
    fn change<T>(&self, edit: impl Fn(&mut Root) -> Result<T>) -> Result<T> {
        let _changing = self.changing.lock();
        self.compare_with_archive()?;
        self.edit(edit)
    }

    /// Applies `edit`, and gives up each lost node that it meets. The caller holds `changing`.
    fn edit<T>(&self, edit: impl Fn(&mut Root) -> Result<T>) -> Result<T> {
        let mut lost = None::<String>;
        loop {
            let old = self.root();
            let mut new = Root::clone(&old);
            if let Some(path) = lost.take() {
                let link = new.tree.remove(&self.nodes, &path)?.ok_or(Error::Damaged(path))?;
                self.give_up(&mut new, &link)?;
                self.set_root(&old, new);
                continue;
            }
            match edit(&mut new) {
                Err(Error::Damaged(path)) => lost = Some(path),
                outcome => return outcome.inspect(|_| self.set_root(&old, new)),
            }
        }
    }

    fn set_root(&self, old: &Root, mut new: Root) {
        if new.tree != old.tree {
            new.edition = new.edition.max(self.least_edition()).saturating_add(1);
            new.is_ahead = true;
        }
        if new != *old {
            *self.root.lock() = new.into();
        }
    }

    /// Nothing says any more which slots of that node had packs. The rows of the whole log know
    /// what the log needs, but of the spilled chunks each slot counts as lost.
    fn give_up(&self, root: &mut Root, link: &Link) -> Result<()> {
        self.files.report_damage(&format!("archive/{}", link.path()));
        root.walk_again();
        self.access.note_missing();
        self.losses.add(match link.section {
            Section::Log => Loss::Packs(link.span.clone()),
            Section::Spilled => Loss::Shares(link.span.clone()),
            // The search has every folder listed again.
            _ => Loss::Unknown,
        });
        self.losses.save()
    }

    /// Unites the root with the archive's, unless that has been seen. The caller holds `changing`.
    fn compare_with_archive(&self) -> Result<()> {
        if self.in_archive.lock().is_some() {
            return Ok(());
        }
        let (file, theirs) = match self.key {
            Some(key) => {
                let file = self.access.get_unless_passed_over(ROOT)?;
                let theirs = file.as_ref().map(|it| Root::unseal(it, self.owner, key));
                (file, theirs.transpose()?.flatten())
            }
            None => (None, None),
        };
        let found = theirs.as_ref().zip(file.as_ref()).map(|(it, file)| (it.0, Digest::of(file)));
        let known = self.root().in_archive;
        if found.map(|it| it.0) < known.map(|it| it.0) {
            tracing::warn!("the archive's catalogue is gone, damaged or old, so packs may be too");
            self.files.report_damage(&format!("archive/{ROOT}"));
            self.nodes.forget_cached();
            self.access.note_missing();
            self.losses.add(Loss::Unknown);
            self.losses.save()?;
        }
        if found != known {
            self.unite(theirs.unwrap_or_default(), found)?;
        } else if found.is_none() && !self.has_compared.load(SeqCst) {
            // A start without room may have put packs, and a root that is gone again.
            Arc::make_mut(&mut self.root.lock()).walk_again();
        }
        self.has_compared.store(true, SeqCst);
        *self.in_archive.lock() = Some(file);
        Ok(())
    }

    /// Makes the root one with all that it and the archive's know. The edition only chooses which
    /// is the base, so that the work grows with their difference.
    fn unite(&self, (edition, theirs): (u64, Tree), found: Option<(u64, Digest)>) -> Result<()> {
        let ours = self.root();
        let mut united = Root { in_archive: found, ..Root::clone(&ours) };
        let is_behind = edition > ours.edition || ours.tree.is_empty();
        let (base, other) = if is_behind { (&theirs, &ours.tree) } else { (&ours.tree, &theirs) };
        let mut base = base.clone();
        let lost = loop {
            united.tree = base.clone();
            match united.tree.absorb(&self.nodes, other) {
                Err(Error::Damaged(path)) => {
                    let link = base.remove(&self.nodes, &path)?.ok_or(Error::Damaged(path))?;
                    self.give_up(&mut united, &link)?;
                }
                outcome => break outcome?,
            }
        };
        lost.iter().try_for_each(|link| self.give_up(&mut united, link))?;
        if found.map(|it| it.0) < ours.in_archive.map(|it| it.0) {
            united.walk_again();
        }
        united.edition = edition.max(ours.edition).max(self.least_edition()).saturating_add(1);
        united.is_ahead = united.tree != theirs;
        let has_grown = united.tree.bytes() != ours.tree.bytes();
        *self.root.lock() = united.into();
        self.discoveries.fetch_add(has_grown.into(), SeqCst);
        Ok(())
    }

    /// Has the archive's root know all that this one does.
    pub fn publish(&self) -> Result<()> {
        if !self.root().is_ahead {
            return Ok(());
        }
        let _changing = self.changing.lock();
        // The second try follows a root that was not the expected one.
        for _ in 0..2 {
            self.compare_with_archive()?;
            self.edit(|root| root.tree.close_full(&self.nodes))?;
            let mut root = Root::clone(&self.root());
            if let Some(key) = self.key {
                let (old, file) = (self.in_archive.lock().clone(), root.seal(self.owner, key));
                let Some(old) = old else { continue };
                let is_replaced = self.access.replace(ROOT, old.as_ref(), file.clone());
                *self.in_archive.lock() =
                    matches!(is_replaced, Ok(true)).then(|| Some(file.clone()));
                if !is_replaced? {
                    continue;
                }
                root.in_archive = Some((root.edition, Digest::of(&file)));
            }
            *self.root.lock() = Root { is_ahead: false, ..root }.into();
            return Ok(());
        }
        Err(self.access.raise(failure("store", ROOT, io::Error::other("it keeps changing"))))
    }

    /// Makes the root durable on the disk, and returns its edition. It never waits for the archive.
    pub fn save(&self) -> Result<u64> {
        let mut on_disk = self.on_disk.lock();
        let root = self.root();
        if !on_disk.as_ref().is_some_and(|saved| Arc::ptr_eq(saved, &root) || *saved == root) {
            *on_disk = None;
            // Half a draft must not keep the last room of a full disk.
            note::write(&self.files, ROOT, &(self.owner, &*root))
                .inspect_err(|_| _ = self.files.remove(&draft_for(ROOT)))?;
            *on_disk = Some(root.clone());
            self.saved_edition.store(root.edition, SeqCst);
        }
        Ok(root.edition)
    }

    /// The edition that the disk is known to have, or else zero.
    pub fn saved_edition(&self) -> u64 {
        self.saved_edition.load(SeqCst)
    }

    /// Writes the disk's root anew if its file is damaged or old.
    pub fn mend(&self) -> Result<()> {
        let mut on_disk = self.on_disk.lock();
        let is_as_saved =
            |root: &Arc<Root>| note::holds(&self.files, ROOT, &(self.owner, Root::clone(root)));
        let seen = Seen::by(|| on_disk.as_ref().map_or(Ok(true), is_as_saved))?;
        on_disk.take_if(|_| !matches!(seen, Seen::Sound));
        let outcome = seen.mend((&self.files, &self.losses), ROOT, || Ok(()))?;
        drop(on_disk);
        self.save().and(outcome)
    }

    fn least_edition(&self) -> u64 {
        self.losses.look(|lost| lost.restoration.0).0.saturating_mul(EDITIONS_PER_BLOCK)
    }

    /// Changes what only the disk's root has. It is for a start, and contacts no archive.
    fn amend(&self, edit: impl FnOnce(&mut Root)) -> Result<u64> {
        let _changing = self.changing.lock();
        edit(Arc::make_mut(&mut self.root.lock()));
        self.save()
    }

    /// Lists a loss if the disk's root is older than an `edition` that it is known to have had.
    /// Then has the list of losses insist on the present one.
    pub fn require_edition(&self, edition: u64) -> Result<()> {
        let edition = edition.max(self.losses.look(|lost| lost.edition));
        let is_old = self.root().edition < edition;
        if is_old {
            self.files.report_damage(ROOT);
            self.losses.add(Loss::Chunks(ROOT.into()));
            self.losses.save()?;
        }
        let least = if self.end(Section::Spilled) > Slot(0) { self.least_edition() } else { 0 };
        let saved = self.amend(|root| {
            root.edition = root.edition.max(edition).max(least);
            if is_old {
                root.walk_again();
            }
        })?;
        if self.end(Section::Spilled) > Slot(0) {
            self.losses.strike(|lost| lost.edition = saved);
        }
        self.losses.save()
    }

    pub fn heritage(&self) -> Heritage {
        self.root().heritage
    }

    /// Notes that all which an earlier release may have left unlisted is owed.
    pub fn note_unlisted_owed(&self) -> Result<()> {
        self.amend(|root| root.heritage.has_unlisted = false).map(drop)
    }

    /// Takes over the `packs` that an earlier release has written down, in its `edition`.
    pub fn inherit(&self, packs: Vec<PackPath>, edition: u64, heritage: Heritage) -> Result<()> {
        let inherit = |root: &mut Root| {
            // An upgrade that was cut short after this has listed them already.
            if root.tree.is_empty() {
                root.is_ahead = !packs.is_empty();
                packs.into_iter().for_each(|path| root.tree.push(Entry::found(path, 0)));
                root.edition = root.edition.max(edition);
                root.heritage = heritage;
                root.walk_again();
            }
        };
        self.amend(inherit).map(drop)
    }
}
