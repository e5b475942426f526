//! An append-only log of records for a program that has no peers to repair it from: the gateway.
//!
//! It has the format of every other series, so a torn tail is cut off and a failed sync is made up
//! for. But a record that was synced and cannot be read is an error here, and nothing is rewritten
//! because of it. So the error comes again at every start, until somebody has seen to it.

use std::{ops::RangeInclusive, sync::Arc};

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Disk, Error, Result,
    disk::Files,
    format::{Draft, Location, Manifest, Segment, Series, segment_path},
};

/// The records in one folder. After an error in writing it must be dropped, and opened again.
pub struct RecordLog {
    files: Files,
    folder: &'static str,
    series: Series<()>,
    has_unsynced: bool,
}

impl RecordLog {
    /// Whether a log has ever been opened in `folder`.
    pub fn exists(disk: Arc<dyn Disk>, folder: &str) -> Result<bool> {
        Ok(!Files::new(disk).list(folder)?.is_empty())
    }

    /// Opens or creates the log in `folder`. All that it holds is durable afterwards.
    pub fn open(disk: Arc<dyn Disk>, folder: &'static str, segment_bytes: u64) -> Result<Self> {
        let files = Files::new(disk);
        let (Manifest::<()> { last, .. }, found) = Manifest::read(&files, folder)?;
        let manifest = Manifest::<()>::path(folder);
        if found {
            intact::<()>(&files, folder, last)?;
            // A segment gets records only once a manifest names it, so this manifest is an old one.
            if files.size(&segment_path(folder, last.saturating_add(1)))? > Draft::EMPTY {
                return Err(Error::Damaged(manifest));
            }
        } else if files.has_damage(&manifest) || files.size(&manifest)? > 0 {
            return Err(Error::Damaged(manifest));
        }
        let series = Series::open(&files, folder, segment_bytes)?;
        Ok(Self { files, folder, series, has_unsynced: false })
    }

    /// The segments that exist. Records are added to the last.
    pub fn segments(&self) -> RangeInclusive<u32> {
        self.series.manifest.first..=self.series.manifest.last
    }

    /// The size of the last segment, once all that was pushed is synced.
    pub fn last_size(&self) -> u64 {
        self.series.last_size()
    }

    /// Adds a record, which is durable and can be read after the next [`sync`](Self::sync).
    pub fn push(&mut self, record: &impl Serialize) -> Result<Location> {
        if self.series.is_full_for(0) {
            self.sync()?;
            self.series.roll()?;
        }
        self.has_unsynced = true;
        Ok(self.series.push(record))
    }

    /// Makes all that was pushed durable, and then the mark that says so. Without that mark, damage
    /// to the last record would pass for a torn tail, although somebody has acted on the record.
    pub fn sync(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.has_unsynced) {
            return Ok(());
        }
        self.series.sync()?;
        self.files.sync(&segment_path(self.folder, self.series.manifest.last))
    }

    /// The record at `location`.
    pub fn read<T: DeserializeOwned>(&self, location: Location) -> Result<T> {
        let damaged = || Error::Damaged(segment_path(self.folder, location.segment));
        location.read(&self.files, self.folder)?.ok_or_else(damaged)
    }

    /// All records of one segment, in order.
    pub fn scan<T: DeserializeOwned>(&self, segment: u32) -> Result<Vec<(Location, T)>> {
        intact(&self.files, self.folder, segment)
    }
}

/// The records of a segment, if none that was synced is missing.
fn intact<T: DeserializeOwned>(
    files: &Files,
    folder: &str,
    segment: u32,
) -> Result<Vec<(Location, T)>> {
    let path = segment_path(folder, segment);
    let scan = Segment::scan(files, &path)?;
    let records = scan.untorn().map(|frame| {
        let location = Location { segment, offset: frame.offset as u32, size: frame.size as u32 };
        Some((location, frame.value()?))
    });
    let records: Option<_> = records.collect();
    records.filter(|_| !scan.is_cut_short()).ok_or(Error::Damaged(path))
}
