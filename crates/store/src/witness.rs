//! A place off the disk that keeps the validator's newest stamp, as a *note* (rule X18).
//!
//! Others may be able to write there, so a note has a MAC under the archive key. They can still delete it or put
//! back an older one. The journal therefore says which witness it has, and how far that had come.
//!
//! A write fails unless the note is the one that this process last saw. That shows a witness which was emptied or
//! unmounted, and stops a process that was resumed from a snapshot of its memory. In a folder the note is the name
//! of an empty file, since a rename cannot be torn, and fails if the old name is gone.
//!
//! Beside its note a witness keeps its [`Lineage`], which leads to the validator's other witnesses.

use std::{
    collections::BTreeSet,
    fmt::Display,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use hmac::Mac as _;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidelog_core::{Digest, codec};

use crate::{
    Archive, ArchiveKey, FileId, NoteTrouble, Owner, Store,
    disk::if_present,
    durable,
    safety::journal::{Site, Witnessed},
};

const MAC_BYTES: usize = 32;
/// What a lineage begins with, so that its MAC is good for no stamp.
const LINEAGE_TAG: &str = "lineage";
/// How long a write rides out a bucket's failures. A validator counts as halted after 10 s anyway.
const PATIENCE: Duration = Duration::from_secs(5);

/// A validator's witness. A call may take any time.
pub struct Witness {
    place: Place,
    /// It names the cluster and the validator, so that any number of witnesses can share a place.
    name: String,
    key: ArchiveKey,
    /// Its lineage, as that was last read or written.
    lineage: Option<Bytes>,
    patience: Duration,
}

/// What a note says.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Marked<T> {
    /// The stamp.
    pub stamp: T,
    /// The [mark](Store::mark_of) that the journal has for it. Earlier releases wrote none.
    pub mark: Option<u64>,
}

/// What a witness knows of the validator's other witnesses. A place without one is no witness yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// Where it was when it last took over. In a copy, that is where the original is, unless it
    /// was retired.
    pub site: Option<Site>,
    /// The witnesses that it must retire before it takes over.
    pub former: BTreeSet<Site>,
    /// The witness that has retired it.
    pub successor: Option<Site>,
    /// The witnesses that an operator has declared gone, so that no start waits for them.
    pub gone: BTreeSet<Site>,
    /// Whether the newest stamp may have been lost with one of those.
    pub has_gap: bool,
    /// Whether it has had a note, so that a missing one may have been the newest.
    pub has_had_note: bool,
    /// Whether its files were made in another folder with the same path, as on another machine. No
    /// link can lead to that one, and it may still vouch for the disk there.
    #[serde(skip)]
    pub has_twin: bool,
    /// Whether nothing in it shows that it was written in this folder. Release 0.4.0 named no
    /// folder, and an inode number alone holds only within one volume.
    #[serde(skip)]
    pub is_untied: bool,
    /// Whether the validator has found damage that its disk could not write down (rule S5).
    #[serde(skip)]
    pub has_unsaved_findings: bool,
    /// The counter of the journal that an operator has vouched for in spite of the gap. It is kept
    /// here while stamps replace the note that said so, and ends in the same write as the gap.
    #[serde(skip)]
    pub vouched: Option<u64>,
}

impl Lineage {
    /// All the witnesses that it leads to.
    pub fn links(&self) -> impl Iterator<Item = &Site> {
        self.site.iter().chain(&self.former).chain(&self.successor)
    }

    /// Whether it has taken over, and has not been retired since.
    pub fn is_in_charge(&self) -> bool {
        self.site.is_some() && self.former.is_empty() && self.successor.is_none()
    }
}

#[derive(Serialize, Deserialize)]
struct StoredLineage {
    tag: String,
    /// An earlier put may still be on its way, and a bucket's tag may depend on the content alone.
    /// So no two writes have the same content.
    writes: u64,
    /// Where it was written, with all links resolved.
    place: Site,
    lineage: Lineage,
}

/// What follows a [`StoredLineage`], except in those of release 0.4.0.
#[derive(Default, Serialize, Deserialize)]
struct Appendix {
    /// The folder that it was written to, and the id of that folder's file system.
    folder: Option<(FileId, u64)>,
    has_twin: bool,
    has_unsaved_findings: bool,
    vouched: Option<u64>,
}

/// Each has the notes that were last read or written there.
enum Place {
    Archive(Arc<dyn Archive>, Option<Bytes>),
    Folder(PathBuf, Option<Seen>),
}

/// A folder stays open, so that votes go on while the process is out of descriptors.
struct Seen {
    opened: File,
    notes: Vec<PathBuf>,
}

impl Seen {
    /// Fails unless `folder` is still the one that was opened.
    fn check(&self, folder: &Path) -> io::Result<()> {
        let identity = |it: fs::Metadata| (it.dev(), it.ino());
        let is_same = identity(self.opened.metadata()?) == identity(fs::metadata(folder)?);
        is_same.then_some(()).ok_or_else(changed)
    }
}

impl Witness {
    /// A witness in an `archive`, which must not be on the validator's disk.
    pub fn in_archive(archive: Arc<dyn Archive>, owner: Owner, key: ArchiveKey) -> Self {
        Self::new(Place::Archive(archive, None), owner, key)
    }

    /// A witness in a `folder`. That is never created, since it may be missing for want of a mount.
    pub fn in_folder(folder: PathBuf, owner: Owner, key: ArchiveKey) -> Self {
        Self::new(Place::Folder(folder, None), owner, key)
    }

    fn new(place: Place, Owner { cluster, node }: Owner, key: ArchiveKey) -> Self {
        Self {
            place,
            name: format!("witness-{node}.{cluster}"),
            key,
            lineage: None,
            patience: PATIENCE,
        }
    }

    /// The same witness, for a caller that tries a failed write again in its own time.
    pub fn without_patience(self) -> Self {
        Self { patience: Duration::ZERO, ..self }
    }

    /// What makes its writes slow, if that is known.
    pub fn trouble(&self) -> Option<NoteTrouble> {
        let Place::Archive(archive, _) = &self.place else { return None };
        archive.note_trouble()
    }

    /// Where it is.
    pub fn site(&self) -> Site {
        match &self.place {
            Place::Archive(archive, _) => Site::Bucket(archive.location()),
            Place::Folder(folder, _) => Site::Folder(folder.to_string_lossy().into_owned()),
        }
    }

    /// The stamps of all its notes that are neither damaged nor forged. A folder has several if a backup was
    /// copied into it.
    pub fn read<T: Serialize + DeserializeOwned + FromStr>(&mut self) -> io::Result<Vec<T>> {
        Ok(self.read_marked()?.into_iter().map(|it| it.stamp).collect())
    }

    /// The same with their marks.
    pub fn read_marked<T>(&mut self) -> io::Result<Vec<Marked<T>>>
    where
        T: Serialize + DeserializeOwned + FromStr,
    {
        match &self.place {
            Place::Archive(archive, _) => {
                let note = archive.get(&self.name)?;
                let stamp = note.as_deref().and_then(|it| self.decode_note(it));
                self.place = Place::Archive(archive.clone(), note);
                Ok(Vec::from_iter(stamp))
            }
            Place::Folder(folder, _) => {
                // A dead mount that is kept open could not be unmounted.
                let folder = &folder.clone();
                self.place = Place::Folder(folder.clone(), None);
                let opened = File::open(folder).map_err(|cause| naming(folder, cause))?;
                let notes = self.notes_in::<T>(folder).map_err(|cause| naming(folder, cause))?;
                let (notes, stamps) = notes.into_iter().unzip();
                self.place = Place::Folder(folder.clone(), Some(Seen { opened, notes }));
                Ok(stamps)
            }
        }
    }

    /// Puts `stamp` in the place of what was last read or written, durably. After an error, read it again.
    pub fn write<T>(&mut self, stamp: &T) -> io::Result<()>
    where
        T: Serialize + DeserializeOwned + Display + FromStr + Copy,
    {
        self.write_marked(&Marked { stamp: *stamp, mark: None })
    }

    /// The same with a mark.
    pub fn write_marked<T>(&mut self, Marked { stamp, mark }: &Marked<T>) -> io::Result<()>
    where
        T: Serialize + DeserializeOwned + Display + FromStr,
    {
        match &self.place {
            Place::Archive(archive, old) => {
                let note_with = |nonce: u64| match mark {
                    Some(mark) => self.encode(&(stamp, nonce, mark)).into(),
                    None => self.encode(&(stamp, nonce)).into(),
                };
                let note =
                    archive.replace_note(&self.name, old.as_ref(), &note_with, self.patience);
                let note = note?.ok_or_else(changed)?;
                self.place = Place::Archive(archive.clone(), Some(note));
                Ok(())
            }
            Place::Folder(folder, seen) => {
                let note =
                    folder.join(format!("{}.{stamp}.{}", self.name, self.ending(stamp, *mark)));
                let seen = seen.as_ref().ok_or_else(changed)?;
                self.replace::<T>(folder, seen, &note).map_err(|cause| naming(folder, cause))?;
                if let Place::Folder(_, Some(seen)) = &mut self.place {
                    seen.notes = vec![note];
                }
                Ok(())
            }
        }
    }

    /// Its lineage, unless that is missing, damaged or forged. A copy takes no witness for gone,
    /// since its original may have seen that place become a witness again.
    pub fn read_lineage(&mut self) -> io::Result<Option<Lineage>> {
        self.lineage = match &self.place {
            Place::Archive(archive, _) => archive.get(&self.lineage_name())?,
            Place::Folder(folder, _) => if_present(fs::read(folder.join(self.lineage_name())))
                .map_err(|cause| naming(folder, cause))?
                .map(Bytes::from),
        };
        let Some((StoredLineage { place, lineage, .. }, appendix)) = self.stored_lineage() else {
            return Ok(None);
        };
        let Appendix { folder, has_twin, has_unsaved_findings, vouched } = appendix;
        let mut lineage = Lineage { has_twin, has_unsaved_findings, vouched, ..lineage };
        if place != self.resolved_site()? {
            lineage.gone.clear();
            // The successor leads to all that the retired original does, which may be destroyed.
            if lineage.successor.as_ref().is_some_and(|it| *it != self.site()) {
                lineage.site = Some(self.site());
            }
        }
        // From any other copy a link leads to the original, and a retired original vouches for nothing.
        if lineage.site == Some(self.site())
            && lineage.successor.is_none()
            && let Some((is, volume)) = self.folder_id()?
        {
            lineage.has_twin |= folder.is_some_and(|(was, _)| !was.is_same_file(is));
            // Some file systems get a new id at a mount, so another id proves no copy.
            lineage.is_untied = folder.is_none_or(|(was, on)| !was.are_dated(is) && on != volume);
        }
        Ok(Some(lineage))
    }

    /// Whether its files may have been copied here together with the folder of `store`. It takes
    /// the `lineage` that was read after the notes.
    ///
    /// Only a tied lineage, or notes that are older than the journal's original, rule that out.
    /// Any copy of the notes that has that journal's stamps was made later.
    pub fn may_have_come_with(&self, store: &Store, lineage: Option<&Lineage>) -> bool {
        let Place::Folder(_, Some(Seen { notes, .. })) = &self.place else { return false };
        let is_older = |note: &PathBuf| {
            let both = fs::metadata(note).ok().zip(store.safety.original());
            both.is_some_and(|(note, journal)| FileId::of(&note).is_older_than(journal))
        };
        store.is_copy()
            && lineage.map_or(!notes.is_empty(), |it| it.is_untied)
            && (notes.is_empty() || !notes.iter().all(is_older))
    }

    /// Replaces its lineage, durably. That and the note must have been read, and again after any error.
    pub fn write_lineage(&mut self, lineage: &Lineage) -> io::Result<()> {
        let writes = self.stored_lineage().map_or(0, |it| it.0.writes) + 1;
        let (tag, place) = (LINEAGE_TAG.into(), self.resolved_site()?);
        let stored = StoredLineage { tag, writes, place, lineage: lineage.clone() };
        let Lineage { has_twin, is_untied, has_unsaved_findings, vouched, .. } = *lineage;
        let folder = self.folder_id()?.filter(|_| !is_untied);
        let appendix = Appendix { folder, has_twin, has_unsaved_findings, vouched };
        let (name, bytes) = (self.lineage_name(), Bytes::from(self.encode(&(stored, appendix))));
        match &self.place {
            Place::Archive(archive, _) => archive
                .replace(&name, self.lineage.as_ref(), bytes.clone())?
                .then_some(())
                .ok_or_else(changed)?,
            Place::Folder(folder, seen) => (seen.as_ref().ok_or_else(changed)?.check(folder))
                .and_then(|()| durable::write_file(&folder.join(name), &bytes, 0o666))
                .map_err(|cause| naming(folder, cause))?,
        }
        self.lineage = Some(bytes);
        Ok(())
    }

    fn resolved_site(&self) -> io::Result<Site> {
        let Place::Folder(folder, _) = &self.place else { return Ok(self.site()) };
        let folder = folder.canonicalize().map_err(|cause| naming(folder, cause))?;
        Ok(Site::Folder(folder.to_string_lossy().into_owned()))
    }

    fn folder_id(&self) -> io::Result<Option<(FileId, u64)>> {
        let Place::Folder(folder, _) = &self.place else { return Ok(None) };
        let file = fs::metadata(folder).map_err(|cause| naming(folder, cause))?;
        let volume = rustix::fs::statvfs(folder).map_err(|cause| naming(folder, cause.into()))?;
        Ok(Some((FileId::of(&file), volume.f_fsid)))
    }

    fn stored_lineage(&self) -> Option<(StoredLineage, Appendix)> {
        let bytes = self.lineage.as_ref()?;
        let stored =
            self.decode(bytes).or_else(|| Some((self.decode(bytes)?, Appendix::default())));
        stored.filter(|it: &(StoredLineage, _)| it.0.tag == LINEAGE_TAG)
    }

    fn lineage_name(&self) -> String {
        format!("lineage-{}", self.name)
    }

    fn replace<T>(&self, folder: &Path, seen: &Seen, new: &Path) -> io::Result<()>
    where
        T: Serialize + DeserializeOwned + FromStr,
    {
        let Seen { opened, notes: old } = seen;
        seen.check(folder)?;
        let mut old = old.iter();
        match old.next() {
            Some(first) => if_present(fs::rename(first, new))?.ok_or_else(changed)?,
            None if self.notes_in::<T>(folder)?.is_empty() => drop(File::create_new(new)?),
            None => return Err(changed()),
        }
        opened.sync_all()?;
        old.filter(|it| *it != new).try_for_each(fs::remove_file)
    }

    fn notes_in<T>(&self, folder: &Path) -> io::Result<Vec<(PathBuf, Marked<T>)>>
    where
        T: Serialize + DeserializeOwned + FromStr,
    {
        let mut notes = Vec::new();
        for entry in fs::read_dir(folder)? {
            let (path, name) = entry.map(|it| (it.path(), it.file_name()))?;
            let stamp = match name.to_str().and_then(|it| it.strip_prefix(&self.name)) {
                // Release 0.3.0 stored its note as the content of a file.
                Some("") => self.decode_note(&fs::read(&path)?),
                rest => rest.and_then(|it| self.parse(it)),
            };
            notes.extend(stamp.map(|it| (path, it)));
        }
        Ok(notes)
    }

    fn encode(&self, stamp: &impl Serialize) -> Vec<u8> {
        [&codec::encode(stamp)[..], &self.mac(stamp).0].concat()
    }

    fn decode<T: DeserializeOwned>(&self, note: &[u8]) -> Option<T> {
        let (stamp, mac) = note.split_last_chunk::<MAC_BYTES>()?;
        self.key.mac_of_stamp(stamp).verify_slice(mac).ok()?;
        codec::decode(stamp).ok()
    }

    /// A note has a stamp, a nonce and a mark. Earlier releases wrote only the stamp.
    fn decode_note<T: DeserializeOwned>(&self, note: &[u8]) -> Option<Marked<T>> {
        let marked = self.decode(note).map(|(stamp, _, mark): (T, u64, u64)| (stamp, Some(mark)));
        let unmarked = || self.decode::<(T, u64)>(note).map(|it| it.0).or(self.decode(note));
        let (stamp, mark) = marked.or_else(|| Some((unmarked()?, None)))?;
        Some(Marked { stamp, mark })
    }

    fn parse<T: Serialize + FromStr>(&self, suffix: &str) -> Option<Marked<T>> {
        let (stamp, ending) = suffix.strip_prefix('.')?.split_once('.')?;
        let mark = ending.split_once('-').and_then(|(mark, _)| u64::from_str_radix(mark, 16).ok());
        let stamp = stamp.parse().ok().filter(|stamp| self.ending(stamp, mark) == ending)?;
        Some(Marked { stamp, mark })
    }

    /// What follows the stamp in the name of a note. The MAC is that of a bucket's note with nonce 0.
    fn ending(&self, stamp: &impl Serialize, mark: Option<u64>) -> String {
        match mark {
            Some(mark) => format!("{mark:x}-{}", self.mac(&(stamp, 0_u64, mark))),
            None => self.mac(stamp).to_string(),
        }
    }

    fn mac(&self, stamp: &impl Serialize) -> Digest {
        Digest(self.key.mac_of_stamp(&codec::encode(stamp)).finalize().into_bytes().into())
    }
}

fn changed() -> io::Error {
    io::Error::other("its note is not the one that this process left there")
}

fn naming(folder: &Path, cause: io::Error) -> io::Error {
    io::Error::new(cause.kind(), format!("{}: {cause}", folder.display()))
}

impl Store {
    /// What its journal knows of its witness, unless it has never had one.
    pub fn witnessed(&self) -> Option<Witnessed> {
        self.safety.witnessed()
    }

    /// What to write beside the stamp with this `counter`, which [a commit](crate::Commit::stamp) has
    /// ended with. It stands for all that the journal said then.
    pub fn mark_of(&self, counter: u64) -> Option<u64> {
        self.safety.mark_of(counter)
    }

    /// Whether a note with this `counter` and `mark` is from another history than the journal's.
    pub fn disowns(&self, counter: u64, mark: Option<u64>) -> bool {
        self.safety.disowns(counter, mark)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::NodeId;

    use super::*;

    #[test]
    fn a_note_in_a_bucket_is_read_though_an_earlier_release_gave_it_no_nonce() {
        let (disk, cluster) = (Arc::new(crate::MemoryDisk::new(0)), Digest::ZERO);
        let archive = Arc::new(crate::FolderArchive::new(disk));
        let (owner, key) =
            (Owner { cluster, node: NodeId(0) }, ArchiveKey::derive(&[1; 32], cluster));
        let mut witness = Witness::in_archive(archive.clone(), owner, key);
        archive.put(&witness.name, witness.encode(&7_u64).into()).unwrap();
        assert_eq!(witness.read::<u64>().unwrap(), [7]);
        witness.write(&8_u64).unwrap();
        assert_eq!(witness.read::<u64>().unwrap(), [8]);
    }

    #[test]
    fn a_lineage_of_0_4_0_is_read_and_then_tied_to_its_folder() {
        let (root, cluster) = (tempfile::tempdir().unwrap(), Digest::ZERO);
        let (folder, original) = (root.path().join("notes"), root.path().join("original"));
        let (owner, key) =
            (Owner { cluster, node: NodeId(0) }, ArchiveKey::derive(&[1; 32], cluster));
        let mut witness = Witness::in_folder(folder.clone(), owner, key);
        let (name, tag, place) = (witness.lineage_name(), LINEAGE_TAG.into(), witness.site());
        let lineage = Lineage { site: Some(witness.site()), ..Lineage::default() };
        let stored = StoredLineage { tag, writes: 1, place, lineage: lineage.clone() };
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join(&name), witness.encode(&stored)).unwrap();
        witness.read::<u64>().unwrap();
        let untied = Lineage { is_untied: true, ..lineage.clone() };
        assert_eq!(witness.read_lineage().unwrap().as_ref(), Some(&untied));
        // A lineage that names only an inode number is tied only on the same volume.
        let (id, volume) = witness.folder_id().unwrap().unwrap();
        for (on, expected) in [(volume, &lineage), (!volume, &untied)] {
            let appendix = Appendix { folder: Some((id.undated(), on)), ..Appendix::default() };
            fs::write(folder.join(&name), witness.encode(&(&stored, appendix))).unwrap();
            assert_eq!(witness.read_lineage().unwrap().as_ref(), Some(expected));
        }
        for lineage in [untied, lineage] {
            witness.write_lineage(&lineage).unwrap();
            assert_eq!(witness.read_lineage().unwrap(), Some(lineage));
        }

        // A time of birth is no finer than a tick of the kernel.
        let birth = |it: &Path| FileId::of(&it.metadata().unwrap());
        fs::rename(&folder, &original).unwrap();
        while fs::create_dir(&folder)
            .map(|()| birth(&folder))
            .unwrap()
            .is_same_file(birth(&original))
        {
            fs::remove_dir(&folder).unwrap();
        }
        fs::copy(original.join(&name), folder.join(&name)).unwrap();
        assert!(witness.read_lineage().unwrap().unwrap().has_twin);
    }

    #[test]
    fn a_note_in_the_form_of_0_3_0_is_read_and_then_replaced() {
        let (folder, cluster) = (tempfile::tempdir().unwrap(), Digest::ZERO);
        let (owner, key) =
            (Owner { cluster, node: NodeId(0) }, ArchiveKey::derive(&[1; 32], cluster));
        let mut witness = Witness::in_folder(folder.path().into(), owner, key);
        let note = folder.path().join(&witness.name);
        fs::write(&note, witness.encode(&7_u64)).unwrap();
        assert_eq!(witness.read::<u64>().unwrap(), [7]);
        witness.write(&8_u64).and_then(|()| witness.write(&9_u64)).unwrap();
        assert_eq!(witness.read::<u64>().unwrap(), [9]);
    }
}
