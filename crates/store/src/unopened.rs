//! What can be done with a data folder before its stores are opened.

use std::sync::Arc;

use bytes::Bytes;

use crate::{
    Archive, Disk, Found, Opening, Result, Store, blocks,
    disk::{Files, ScratchDisk},
    format::{Draft, segment_path},
    owner,
    safety::journal::{self, Loss, State},
};

impl Store {
    /// The values of the safety records on `disk`, or none if its journal is missing or damaged. It changes nothing.
    pub fn peek_records(disk: Arc<dyn Disk>) -> Result<Vec<Bytes>> {
        let state = State::read(&Files::new(disk))?;
        Ok(state.map(|it| it.records.into_values().collect()).unwrap_or_default())
    }

    /// The stores as a start would find them. Whatever that would write goes to memory, so `disk` stays as it is.
    pub fn peek(
        disk: Arc<dyn Disk>,
        archive: Arc<dyn Archive>,
        opening: Opening,
    ) -> Result<(Self, Found)> {
        Self::open(Arc::new(ScratchDisk::over(disk)), archive, opening)
    }

    /// The whole file at `path` in the data folder, if there is one.
    pub fn peek_file(disk: Arc<dyn Disk>, path: &str) -> Result<Option<Bytes>> {
        Files::new(disk).read_whole(path)
    }

    /// Lets [`Self::create`] begin again, if an earlier attempt was cut short: the stores have no record and no block.
    pub fn undo_unfinished_creation(disk: Arc<dyn Disk>) -> Result<()> {
        let files = Files::new(disk);
        let has_no_record = match State::read(&files)? {
            Ok(state) => state.loss.is_none() && state.records.is_empty(),
            Err(loss) => loss == Loss::Empty,
        };
        let size = |segment| files.size(&segment_path(blocks::FOLDER, segment));
        if has_no_record && size(0)? <= Draft::EMPTY && size(1)? == 0 {
            for path in [owner::PATH, journal::PATH] {
                if files.size(path)? > 0 {
                    files.remove(path)?;
                }
            }
        }
        Ok(())
    }
}
