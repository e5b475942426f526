//! Going through the folders of an archive in the order of their names, from any of them on.
//!
//! An earlier release has put its packs in `SECTION/AAAAAA/BBB`, and this one puts them in
//! `SECTION/dDAY/NUMBER`. Either holds the packs whose newest slots are among the same 10,000.

use std::ops::Range;

use super::entry::hash_in;
use crate::{
    Archive, Result,
    archive::{
        name::{FOLDER_SLOTS, PackName, Section, folder_number},
        packs::failure,
    },
    disk::number_in,
};

pub(super) struct Folder {
    pub section: Section,
    pub path: String,
    pub slots: Range<u64>,
}

impl Folder {
    fn parse(section: Section, path: String) -> Option<Self> {
        let (outer, inner) = path.split_once('/')?.1.split_once('/')?;
        let number = match outer.strip_prefix('d') {
            Some(day) => number_in(day, 6).and(number_in(inner, 9))?.into(),
            None => folder_number(&path)?,
        };
        Some(Self { section, path, slots: number * FOLDER_SLOTS..(number + 1) * FOLDER_SLOTS })
    }

    /// The first folder whose path comes after `walked`.
    pub fn after(archive: &dyn Archive, walked: &str) -> Result<Option<Self>> {
        let inside = |folder: &str| -> Result<Vec<String>> {
            let names = archive.list(folder).map_err(|cause| failure("list", folder, cause))?;
            let paths = names.iter().map(|name| format!("{folder}/{name}"));
            Ok(paths.filter(|path| **path > *walked || walked.starts_with(path)).collect())
        };
        let is_outer = |path: &String| {
            let name = path.rsplit('/').next().unwrap_or_default();
            number_in(name.strip_prefix('d').unwrap_or(name), 6).is_some()
        };
        for section in [Section::Log, Section::Spilled] {
            for outer in inside(section.name())?.into_iter().filter(is_outer) {
                let later = inside(&outer)?.into_iter().filter(|path| path != walked);
                if let Some(folder) = later.into_iter().find_map(|path| Self::parse(section, path))
                {
                    return Ok(Some(folder));
                }
            }
        }
        Ok(None)
    }
}

/// The paths and sizes of the objects in `folder` that are named like packs.
pub(super) fn packs_in(archive: &dyn Archive, folder: &str) -> Result<Vec<(String, u64)>> {
    let sizes = archive.sizes(folder).map_err(|cause| failure("list", folder, cause))?;
    let is_pack = |name: &str| PackName::parse(name).is_some() || hash_in(name).is_some();
    let packs = sizes.into_iter().filter(|(name, _)| is_pack(name));
    Ok(packs.map(|(name, bytes)| (format!("{folder}/{name}"), bytes)).collect())
}
