//! A folder of numbered segments that grows at one end and is deleted from the other.
//!
//! The manifest names the first and the last segment. So a deleted file is noticed. It also carries
//! the owner's state as of the start of the last segment: replaying that one segment brings the
//! owner up to date.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Draft, Frame, Reopen, Scan, Segment, note};
use crate::{
    Error, Result,
    disk::{Files, number_in},
};

/// Where a frame lies in a series. Later frames compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Location {
    /// The number of its segment.
    pub segment: u32,
    pub(crate) offset: u32,
    pub(crate) size: u32,
}

impl Location {
    /// The same frame once it is in the archive. No frame on a disk is at that offset.
    pub(crate) fn archived(self) -> Self {
        Self { segment: 0, offset: 0, size: self.size }
    }

    /// Whether it is on the disk, if the segments there begin with `first_segment`.
    pub(crate) fn is_from(self, first_segment: u32) -> bool {
        self.offset > 0 && self.segment >= first_segment
    }

    /// What the frame holds, unless it is damaged or gone. Takes no lock.
    pub(crate) fn read<T: DeserializeOwned>(
        self,
        files: &Files,
        folder: &str,
    ) -> Result<Option<T>> {
        let path = segment_path(folder, self.segment);
        let bytes = files.read(&path, self.offset.into(), self.size as usize)?;
        Ok(Frame::parse(&path, self.offset.into(), &bytes).and_then(|frame| frame.value()))
    }

    pub(crate) fn report_damage(self, files: &Files, folder: &str) {
        files.report_damage(&segment_path(folder, self.segment));
    }

    /// All good frames of one segment, decoded one at a time. Damage among the others is reported.
    pub(crate) fn scan<T: DeserializeOwned>(
        files: &Files,
        folder: &str,
        segment: u32,
    ) -> Result<impl Iterator<Item = (Self, T)> + use<T>> {
        let scan = Segment::scan(files, &segment_path(folder, segment))?;
        let end = scan.end();
        Ok(scan.frames.into_iter().take_while(move |frame| frame.offset < end).filter_map(
            move |frame| {
                let location =
                    Self { segment, offset: frame.offset as u32, size: frame.size as u32 };
                Some((location, frame.value()?))
            },
        ))
    }
}

pub(crate) fn segment_path(folder: &str, segment: u32) -> String {
    format!("{folder}/{segment:010}")
}

/// The numbers of the segments that are in `folder`, rising.
pub(crate) fn segments_in(files: &Files, folder: &str) -> Result<Vec<u32>> {
    Ok(files.list(folder)?.iter().filter_map(|name| number_in(name, 10)).collect())
}

/// Whether the segment after `last` has frames. It gets them only once a manifest names it.
fn has_frames_after(files: &Files, folder: &str, last: u32) -> Result<bool> {
    Ok(files.size(&segment_path(folder, last.saturating_add(1)))? > Draft::EMPTY)
}

/// Which segments exist, and what their owner knew when the last one began.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Manifest<S> {
    pub first: u32,
    pub last: u32,
    pub state: S,
}

impl<S: Default + Serialize + DeserializeOwned> Manifest<S> {
    pub fn path(folder: &str) -> String {
        format!("{folder}/manifest")
    }

    /// The name under which the manifest is remembered that was last given to a save, even one that failed.
    fn attempt(folder: &str) -> String {
        format!("{folder}/manifest, attempted")
    }

    fn encode(&self, folder: &str) -> Bytes {
        note::encode(&Self::path(folder), self)
    }

    fn remember(&self, files: &Files, folder: &str) {
        files.remember(&Self::path(folder), self.encode(folder));
    }

    /// Reads the manifest, or rebuilds it from the files that are there and returns `false`. It may write
    /// if this process has opened the series before, so then only the writer may call it.
    pub fn read(files: &Files, folder: &str) -> Result<(Self, bool)> {
        let read = || note::read::<Self>(files, &Self::path(folder));
        let restore = |error| files.restore(&Self::path(folder), error).and_then(|()| read());
        if let Some(manifest) = read().or_else(restore)? {
            // A manifest is ignored if none of its last segments exists, since it could name
            // billions of them.
            let size = |back| files.size(&segment_path(folder, manifest.last.saturating_sub(back)));
            if manifest.first <= manifest.last && (manifest.last == 0 || size(0)? + size(1)? > 0) {
                return Ok((manifest, true));
            }
            files.report_damage(&segment_path(folder, manifest.last));
            files.report_damage(&Self::path(folder));
        }
        Ok((Self::from_names(files, folder)?, false))
    }

    /// Deletes the first segment without a writer, and with no room for a second manifest. If a power cut tears
    /// this one, it is made anew from the segments, which are all still there.
    pub fn delete_first_in_place(mut self, files: &Files, folder: &str) -> Result<()> {
        let path = segment_path(folder, self.first);
        self.first += 1;
        files.remember(&Self::attempt(folder), self.encode(folder));
        note::overwrite(files, &Self::path(folder), &self)?;
        self.remember(files, folder);
        files.remove(&path)?;
        // Otherwise a power cut could bring it back and not a later one, which would then count as lost.
        files.sync_folder(folder)
    }

    fn from_names(files: &Files, folder: &str) -> Result<Self> {
        let segments = segments_in(files, folder)?;
        let [first, last] = [segments.first(), segments.last()].map(|it| it.copied().unwrap_or(0));
        if last > 0 || files.size(&segment_path(folder, 0))? > Draft::EMPTY {
            files.report_damage(&Self::path(folder));
        }
        Ok(Self { first, last, state: S::default() })
    }

    /// The same, but it does not believe an old copy, and calls `doubt` before it passes over what the disk says.
    ///
    /// If this process has had the series open, the manifest is the one it knows, or one whose save failed. In
    /// place of any other it takes the known one, or if the last segment of that is gone, counts it as lost.
    pub fn read_or_recall(files: &Files, folder: &str, doubt: impl Fn()) -> Result<(Self, bool)> {
        let (path, (mut manifest, mut found)) = (Self::path(folder), Self::read(files, folder)?);
        let report = || {
            // So opening writes it anew.
            files.report_damage(&path);
            doubt();
        };
        let is = |name: &str| found && files.recall(name) == Some(manifest.encode(folder));
        if !is(&path)
            && !is(&Self::attempt(folder))
            && let Some(file) = files.recall(&path)
            && let (Some(known), _) = note::decode::<Self>(&path, &file)?
        {
            report();
            found = files.size(&segment_path(folder, known.last))? > 0;
            manifest = if found { known } else { Self::from_names(files, folder)? };
        }
        if found && has_frames_after(files, folder, manifest.last)? {
            report();
            return Ok((Self::from_names(files, folder)?, false));
        }
        Ok((manifest, found))
    }
}

/// What a series had written at one moment of the two files that opening it reads.
pub(crate) struct Written {
    pub manifest_path: String,
    manifest: Bytes,
    pub last_path: String,
    pub last_size: u64,
}

impl Written {
    pub fn has_manifest<S: Serialize + DeserializeOwned>(&self, files: &Files) -> Result<bool> {
        // It is encoded again, since an earlier release may have written fewer fields.
        let found = note::read_flawless::<Manifest<S>>(files, &self.manifest_path)?;
        Ok(found.is_some_and(|it| note::encode(&self.manifest_path, &it) == self.manifest))
    }

    /// Whether opening would get to the end of the last segment. A bad frame does not stop it, unless
    /// both its heads are bad.
    pub fn has_last_segment(&self, files: &Files) -> Result<bool> {
        let scan = Scan::of_first(files, &self.last_path, self.last_size)?;
        Ok(scan.synced.is_some() && scan.end() == self.last_size)
    }
}

/// The writing end of a series. After an error it must be dropped, and opened again.
pub(crate) struct Series<S> {
    files: Files,
    folder: &'static str,
    segment_bytes: u64,
    /// Changes to its state become durable at the next roll, deletion or [`Self::save`].
    pub manifest: Manifest<S>,
    /// Whether the state is the default one because the manifest was lost.
    pub state_was_lost: bool,
    last: Segment,
}

impl<S: Default + Serialize + DeserializeOwned> Series<S> {
    pub fn open(files: &Files, folder: &'static str, segment_bytes: u64) -> Result<Self> {
        let manifest = Manifest::read(files, folder)?;
        Self::open_with(files, folder, segment_bytes, manifest, Segment::reopen)
    }

    /// Opens a series, perhaps again after a failed write. Then no bad read costs what this process has synced.
    /// `doubt` must begin a search: what has struck the manifest may have struck other files too.
    pub fn resume(
        files: &Files,
        folder: &'static str,
        segment_bytes: u64,
        doubt: impl Fn(),
    ) -> Result<Self> {
        let manifest = Manifest::read_or_recall(files, folder, doubt)?;
        Self::open_with(files, folder, segment_bytes, manifest, Segment::resume)
    }

    fn open_with(
        files: &Files,
        folder: &'static str,
        segment_bytes: u64,
        (manifest, found): (Manifest<S>, bool),
        reopen: Reopen,
    ) -> Result<Self> {
        if found {
            manifest.remember(files, folder);
        }
        let path = segment_path(folder, manifest.last);
        let is_new = !found && manifest.last == 0 && files.size(&path)? <= Draft::EMPTY;
        let last = if is_new { Segment::create(files, &path)? } else { reopen(files, &path)? };
        // A crash can come between a change of the manifest and the removal that goes with it.
        for forgotten in manifest.first.saturating_sub(2)..manifest.first {
            files.remove(&segment_path(folder, forgotten))?;
        }
        files.sync_folder(folder)?;
        let (files, state_was_lost) = (files.clone(), !found && !is_new);
        let series = Self { files, folder, segment_bytes, manifest, state_was_lost, last };
        series.remember_synced();
        // A manifest with one bad copy is mended here, and a lost one by the owner of its state.
        if is_new || found && series.files.has_damage(&Manifest::<S>::path(folder)) {
            series.save()?;
        }
        Ok(series)
    }

    /// Opens a series whose state may be forgotten at no cost, and so replaces a lost manifest.
    pub fn open_forgetful(
        files: &Files,
        folder: &'static str,
        segment_bytes: u64,
        reopen: Reopen,
    ) -> Result<Self> {
        let manifest = Manifest::read(files, folder)?;
        let series = Self::open_with(files, folder, segment_bytes, manifest, reopen)?;
        if series.state_was_lost {
            series.save()?;
        }
        Ok(series)
    }

    fn remember_synced(&self) {
        self.files.remember_synced(segment_path(self.folder, self.manifest.last), self.last.end());
    }

    /// Whether the last segment seemed damaged and was kept. It then counts as full.
    pub fn is_in_doubt(&self) -> bool {
        self.last.is_in_doubt
    }

    /// Whether the file of a closed segment is gone. That takes one listing of the folder.
    pub fn lacks_segment(&self) -> Result<bool> {
        let closed = self.manifest.first..self.manifest.last;
        let found = segments_in(&self.files, self.folder)?;
        Ok(found.iter().filter(|it| closed.contains(it)).count() < closed.len())
    }

    /// The size of the last segment.
    pub fn last_size(&self) -> u64 {
        self.last.end()
    }

    pub fn written(&self) -> Written {
        let manifest_path = Manifest::<S>::path(self.folder);
        let manifest = note::encode(&manifest_path, &self.manifest);
        let last_path = segment_path(self.folder, self.manifest.last);
        Written { manifest_path, manifest, last_path, last_size: self.last_size() }
    }

    /// Puts an empty segment in the place of a last one that is gone or empty. If it had frames, roll next:
    /// the owner still has locations in the old one.
    pub fn replace_missing_last(&mut self) -> Result<()> {
        let path = segment_path(self.folder, self.manifest.last);
        if self.last_size() == Draft::EMPTY || self.files.size(&path)? == 0 {
            self.last = Segment::replace(&self.files, Draft::new(&path))?;
        }
        Ok(())
    }

    /// Whether a frame of this size belongs in a new segment.
    pub fn is_full_for(&self, size: u64) -> bool {
        self.is_in_doubt()
            || self.last.end() > Draft::EMPTY && self.last.end() + size > self.segment_bytes
    }

    /// Adds a frame, which waits in memory for the next sync.
    pub fn push(&mut self, value: &impl Serialize) -> Location {
        let offset = self.last.end();
        self.last.push(value);
        self.last_frame(offset)
    }

    /// The same for a frame of `size` bytes, of which very many may come before the next sync.
    pub fn push_large(&mut self, value: &impl Serialize, size: u64) -> Result<Location> {
        let offset = self.last.end();
        self.last.push_large(value, size).map(|()| self.last_frame(offset))
    }

    fn last_frame(&self, offset: u64) -> Location {
        let size = self.last.end() - offset;
        Location { segment: self.manifest.last, offset: offset as u32, size: size as u32 }
    }

    /// Makes all that was pushed durable.
    pub fn sync(&mut self) -> Result<()> {
        self.last.sync().map(|()| self.remember_synced())
    }

    /// The same with the mark, for frames of which no other file knows. Without it, damage to them
    /// after a power cut would pass for a torn tail.
    pub fn sync_with_mark(&mut self) -> Result<()> {
        self.last.close().map(|()| self.remember_synced())
    }

    /// Syncs the last segment and starts another. It fails rather than overwrite frames, which the next
    /// opening then takes in.
    pub fn roll(&mut self) -> Result<()> {
        // A disk that reads nothing must still take writes, and the opening has looked at least once.
        if has_frames_after(&self.files, self.folder, self.manifest.last).unwrap_or(false) {
            return Err(Error::Damaged(Manifest::<S>::path(self.folder)));
        }
        self.sync_with_mark()?;
        self.manifest.last += 1;
        self.last = Segment::create(&self.files, &segment_path(self.folder, self.manifest.last))?;
        self.save().map(|()| self.remember_synced())
    }

    /// The number of the first segment, once it is no longer the one that is written.
    pub fn close_first(&mut self) -> Result<u32> {
        if self.manifest.first == self.manifest.last {
            self.roll()?;
        }
        Ok(self.manifest.first)
    }

    /// Deletes the first segment, which must not be the last.
    pub fn delete_first(&mut self) -> Result<()> {
        let path = segment_path(self.folder, self.manifest.first);
        self.manifest.first += 1;
        self.save()?;
        self.files.remove(&path)
    }

    /// Makes the manifest durable as it now is.
    pub fn save(&self) -> Result<()> {
        self.files
            .remember(&Manifest::<S>::attempt(self.folder), self.manifest.encode(self.folder));
        note::write(&self.files, &Manifest::<S>::path(self.folder), &self.manifest)?;
        self.manifest.remember(&self.files, self.folder);
        Ok(())
    }
}
