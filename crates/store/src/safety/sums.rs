//! A checksum of each transaction in the own batches, kept apart from them.
//!
//! A validator that has lost an ordered own batch can then tell which submissions are surely no retries of it. The
//! sums only spare a wait for that batch, so they are never synced, and their loss is no damage.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidelog_core::{Batch, Digest};

use crate::{
    Result,
    disk::{Files, number_in},
    format::{Draft, Frame, Location, Scan},
};

const FOLDER: &str = "sums";

/// The file that is being written, and the segment of own batches that it goes with. Each writer begins a file
/// of its own, so that nothing is put behind a torn tail.
#[derive(Default)]
pub(super) struct Sums(Option<(u32, Draft)>);

impl Sums {
    /// Adds those of the batch that is stored `at` that place.
    pub fn add(&mut self, files: &Files, at: Location, root: &Digest, bytes: &Bytes) {
        let Some(batch) = Batch::parse(bytes.clone()) else { return };
        let mut draft = match self.0.take() {
            Some((segment, draft)) if segment == at.segment => draft,
            _ => Draft::new(&format!("{FOLDER}/{:010}-{}", at.segment, at.offset)),
        };
        draft.push(&(root, Vec::from_iter(batch.transactions().map(sum_of))));
        self.0 = draft.write(files).ok().map(|()| (at.segment, draft));
    }
}

/// Each file, with the number of its segment.
fn list(files: &Files) -> Result<Vec<(u32, String)>> {
    let parse =
        |name: &String| Some((number_in(name.split_once('-')?.0, 10)?, format!("{FOLDER}/{name}")));
    Ok(files.list(FOLDER)?.iter().filter_map(parse).collect())
}

/// Deletes the files of the segments before `first`.
pub(super) fn expire(files: &Files, first: u32) -> Result<()> {
    list(files)?
        .iter()
        .filter(|(segment, _)| *segment < first)
        .try_for_each(|(_, path)| files.remove(path))
}

pub(crate) fn sum_of(transaction: &[u8]) -> u32 {
    crc32fast::hash(transaction)
}

/// The checksums of each batch that has any, by its root.
pub(crate) fn read(files: &Files) -> BTreeMap<Digest, Vec<u32>> {
    let scan = |(_, path): (u32, String)| Scan::new(&path, &files.read_whole(&path).ok()??).ok();
    let scans = list(files).into_iter().flatten().filter_map(scan);
    scans.flat_map(|it| it.frames).filter_map(|it| Frame::value(&it)).collect()
}
