//! What can be done with a data folder before its stores are opened.

use std::{path::Path, sync::Arc};

use bytes::Bytes;

use crate::{
    Archive, Disk, Found, Opening, Result, Settings, Store, blocks,
    disk::{Files, ScratchDisk},
    format::{Draft, segment_path},
    no_room::free_a_segment,
    owner,
    safety::{
        Safety,
        journal::{self, Loss, State},
    },
};

impl Store {
    /// Writes the genesis record of a validator that has never signed anything, by which its first
    /// start differs from one on an empty disk. Never call it to replace a lost disk.
    pub fn create(disk: Arc<dyn Disk>, settings: &Settings) -> Result<()> {
        Safety::create(&Files::new(disk), settings)
    }

    /// Whether the stores in `folder` were created, and have never held a block. It only looks, and
    /// says no when in doubt.
    pub fn is_unused(folder: &Path) -> bool {
        let segment = |number| folder.join(segment_path(blocks::FOLDER, number));
        segment(0).metadata().is_ok_and(|it| it.len() == Draft::EMPTY)
            && matches!(segment(1).try_exists(), Ok(false))
    }

    /// Opens the stores, whatever state they are in. That takes time in proportion to the chunk
    /// budget and not to the length of the log, and waits for the archive only if it must
    /// make room on the disk. After an [`Error::Disk`](crate::Error::Disk) nothing is lost, and it can be tried again.
    pub fn open(
        disk: Arc<dyn Disk>,
        archive: Arc<dyn Archive>,
        opening: impl Into<Opening>,
    ) -> Result<(Self, Found)> {
        let opening @ Opening { settings, .. } = opening.into();
        let mut emptied = Vec::new();
        loop {
            match Self::open_once(disk.clone(), archive.clone(), opening.clone()) {
                Err(error)
                    if error.is_for_want_of_room()
                        && free_a_segment(&disk, &archive, settings, &mut emptied) => {}
                opened => return opened.inspect(|(store, _)| store.files.excuse(emptied)),
            }
        }
    }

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
