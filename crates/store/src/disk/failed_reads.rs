//! The reads of the disk that have failed, each until it has been repeated with success.
//!
//! A file that stays unreadable counts as damaged, so such a read withholds the cue. The exception is a
//! file that the validator can do without: see [`FailedReads::is_in_doubt`].

use std::{collections::BTreeMap, io, ops::Range};

use parking_lot::Mutex;
use rangemap::RangeSet;

use super::{Disk, if_present};
use crate::{Error, retry::Retry};

/// If a file has more runs of failed bytes than this, all between them is read again too.
const MOST_RUNS: usize = 1024;
const BYTES_AT_ONCE: u64 = 16_000_000;

/// What was asked of a path.
pub(super) enum Asked {
    Bytes(Range<u64>),
    Size,
    Listing,
}

#[derive(Default)]
pub(crate) struct FailedReads(Mutex<Known>);

#[derive(Default)]
struct Known {
    paths: BTreeMap<String, Failed>,
    /// How often a read has failed at a new place.
    news: u64,
    /// For a folder, the `news` before its store was last read in full.
    read_in_full: BTreeMap<&'static str, u64>,
    is_logged: bool,
}

#[derive(Clone, Default)]
struct Failed {
    bytes: RangeSet<u64>,
    is_folder: bool,
    error: String,
    /// The `news` of its latest new place.
    news: u64,
    retry: Retry,
}

/// The folder of `path`, if that is a segment or has a number like one.
fn folder_of_numbered(path: &str) -> Option<&str> {
    path.split_once('/').filter(|(_, name)| name.parse::<u32>().is_ok()).map(|(folder, _)| folder)
}

impl Known {
    fn is_in_doubt(&self, path: &str, failed: &Failed) -> bool {
        match folder_of_numbered(path) {
            Some("own" | "evidence") => false,
            Some(folder) => self.read_in_full.get(folder).is_none_or(|news| *news < failed.news),
            None => !path.starts_with("sums") && !path.starts_with("scrub"),
        }
    }
}

impl FailedReads {
    pub(super) fn note(&self, path: &str, asked: Asked, error: &Error) {
        let Known { paths, news, .. } = &mut *self.0.lock();
        let mut is_new = !paths.contains_key(path);
        let failed = paths.entry(path.to_owned()).or_default();
        failed.error = error.to_string();
        match asked {
            Asked::Bytes(bytes) if !bytes.is_empty() => {
                is_new |= failed.bytes.gaps(&bytes).next().is_some();
                let start = failed.bytes.first().map_or(0, |run| run.start);
                let end = failed.bytes.last().map_or(0, |run| run.end);
                if failed.bytes.len() >= MOST_RUNS {
                    failed.bytes.insert(start..end);
                }
                failed.bytes.insert(bytes);
            }
            Asked::Bytes(_) | Asked::Size => {}
            Asked::Listing => failed.is_folder = true,
        }
        if is_new {
            *news += 1;
            (failed.news, failed.retry.wait) = (*news, 0);
        }
    }

    /// Why the disk cannot be read, if it cannot. Of several files it names the one that matters most.
    pub fn alarm(&self) -> Option<String> {
        let known = self.0.lock();
        let worst = known.paths.iter().max_by_key(|(path, failed)| {
            (known.is_in_doubt(path, failed), failed.retry.failures, failed.news)
        });
        worst.map(|(_, failed)| failed.error.clone())
    }

    /// Whether the validator may owe something that it has failed to read. It does not if the file is
    ///
    /// - a segment whose store has been [read in full](Self::note_full_read) since, thanks to second copies;
    /// - a proof against a liar, or own batches, of which [`crate::start_files`] sees to those that are needed;
    /// - the [bookmark](crate::bookmark), which is written anew.
    pub fn is_in_doubt(&self) -> bool {
        let known = self.0.lock();
        known.paths.iter().any(|(path, failed)| known.is_in_doubt(path, failed))
    }

    /// Whether that is so of a segment in `folder`.
    pub fn doubts_segment_in(&self, folder: &str) -> bool {
        let known = self.0.lock();
        known.paths.iter().any(|(path, failed)| {
            folder_of_numbered(path) == Some(folder) && known.is_in_doubt(path, failed)
        })
    }

    /// Whether that is so of any file in `folder`.
    pub fn doubts_file_in(&self, folder: &str) -> bool {
        let known = self.0.lock();
        let mut paths = known.paths.iter();
        paths.any(|(path, failed)| path.starts_with(folder) && known.is_in_doubt(path, failed))
    }

    /// The number to give to [`Self::note_full_read`] after a pass that begins now.
    pub fn news(&self) -> u64 {
        self.0.lock().news
    }

    /// All that the store in `folder` holds has been read since there were so many `news`.
    pub fn note_full_read(&self, folder: &'static str, news: u64) {
        self.0.lock().read_in_full.insert(folder, news);
    }

    /// Logs a new alarm, and repeats the reads that are due until one fails. A start that fails never
    /// gets here, and so does not log the same error at every attempt.
    pub(super) fn probe(&self, disk: &dyn Disk) {
        let Some(alarm) = self.alarm() else { return };
        let mut known = self.0.lock();
        if !std::mem::replace(&mut known.is_logged, true) {
            tracing::error!("{alarm}; nothing is given up, and it is tried again");
        }
        let due = known.paths.iter_mut().filter_map(|(path, failed)| {
            failed.retry.step().then(|| (failed.retry.failures, path.clone()))
        });
        let mut due = Vec::from_iter(due);
        drop(known);
        // A file that always fails must not keep the others from their turn.
        due.sort_unstable();
        for (_, path) in due {
            let Some(tried) = self.0.lock().paths.get(&path).cloned() else { continue };
            let has_worked = if_present(tried.repeat(disk, &path)).is_ok();
            let mut known = self.0.lock();
            let Some(failed) = known.paths.get_mut(&path) else { continue };
            if !has_worked {
                return failed.retry.fail();
            }
            if failed.news == tried.news {
                known.paths.remove(&path);
            }
            if known.paths.is_empty() {
                known.is_logged = false;
                tracing::info!("the disk can be read again");
            }
        }
    }
}

impl Failed {
    fn repeat(&self, disk: &dyn Disk, path: &str) -> io::Result<()> {
        if self.is_folder {
            return disk.list(path).map(drop);
        }
        let size = disk.size(path)?;
        for run in self.bytes.iter() {
            for offset in (run.start..run.end.min(size)).step_by(BYTES_AT_ONCE as usize) {
                disk.read(path, offset, (run.end - offset).min(BYTES_AT_ONCE) as usize)?;
            }
        }
        Ok(())
    }
}
