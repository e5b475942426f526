//! Making sure that a data folder is this [owner's](crate::owner), before anything in it is touched.

use std::{fs, path::Path};

use crate::{
    Error, Owner, Result,
    archive::catalogue,
    blocks, chunks,
    disk::Files,
    format::{Manifest, PREAMBLE, Scan, note},
    log, losses,
    owner::PATH,
    safety::{self, journal::State},
    upgrade,
};

impl Owner {
    /// Whom the data `folder` names, if that can be read. The folder may be in use.
    pub fn peek(folder: &Path) -> Option<Self> {
        note::decode(PATH, &fs::read(folder.join(PATH)).ok()?.into()).ok()?.0
    }

    /// Refuses a folder of another owner or format before anything in it is touched, and marks any
    /// other as this owner's.
    pub(crate) fn claim(self, files: &Files) -> Result<()> {
        let named = note::read::<Self>(files, PATH)?;
        let journal = State::read(files)?.ok();
        let mut owners = named.into_iter().chain(journal.as_ref().map(|state| state.owner));
        if let Some(found) = owners.find(|found| *found != self) {
            return Err(Error::Foreign { found, expected: self });
        }
        let series = [safety::OWN_FOLDER, chunks::FOLDER, blocks::FOLDER, log::FOLDER];
        let notes = match [upgrade::SPILLED_PACKS, upgrade::SPILLED_INDEX].map(|it| files.size(it))
        {
            [Err(error), _] | [_, Err(error)] => return Err(error),
            [Ok(0), Ok(0)] => vec![catalogue::ROOT.into(), losses::PATH.into()],
            [Ok(0), _] => vec![upgrade::SPILLED_INDEX.into(), losses::PATH.into()],
            _ => vec![upgrade::SPILLED_PACKS.into()],
        };
        for path in series.map(Manifest::<()>::path).into_iter().chain(notes) {
            match files.read_whole(&path)? {
                // This refuses an old format even if its journal is gone.
                Some(file) => drop(Scan::new(&path, &file)?),
                // A folder that is gone altogether would otherwise pass for a new one.
                None if journal.as_ref().is_some_and(|state| state.was_opened) => {
                    files.report_damage(&path);
                }
                None => {}
            }
        }
        if named.is_none() && journal.is_some() {
            files.report_damage(PATH);
        }
        // While an earlier release may still run on this folder, only `renew` locks it out.
        if (named.is_none() || files.has_damage(PATH)) && !upgrade::is_due(files)? {
            note::write(files, PATH, &self)?;
        }
        Ok(())
    }

    /// Gives the name in a claimed folder this release's version, so that earlier ones refuse the folder.
    pub(crate) fn renew(self, files: &Files) -> Result<()> {
        if files.read_whole(PATH)? != Some(note::encode(PATH, &self)) {
            note::write(files, PATH, &self)?;
        }
        Ok(())
    }

    /// Like [`Self::renew`], but needs no room, and says whether the folder has this name, whole. Only the
    /// version is overwritten, so a power cut can tear nothing that the next call does not mend.
    pub(crate) fn renew_in_place(self, files: &Files) -> Result<bool> {
        let (found, renewed) =
            (files.read_whole(PATH)?.unwrap_or_default(), note::encode(PATH, &self));
        // This refuses the version of a later release.
        Scan::new(PATH, &found)?;
        let is_whole = found.get(PREAMBLE..) == renewed.get(PREAMBLE..);
        if is_whole {
            if found != renewed {
                self.overwrite_version(files)?;
            }
            files.sync(PATH)?;
        }
        Ok(is_whole)
    }

    /// Fails on a disk where even overwriting needs room.
    pub(crate) fn overwrite_version(self, files: &Files) -> Result<()> {
        files.write(PATH, 0, &note::encode(PATH, &self)[..PREAMBLE])
    }
}
