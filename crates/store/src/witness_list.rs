//! The places in which this validator may have left a note that vouches for a disk (rule X18).
//!
//! The list is a file of its own, so that it outlasts a lost journal.

use std::{collections::BTreeSet, fmt, fs, path::Path};

use crate::{
    Result, Site, Store, Witnessed,
    format::note,
    safety::journal::{self, State},
};

/// It has a folder to itself, since the files of one folder share a draft.
pub(crate) const PATH: &str = "witnesses/list";

impl Store {
    /// Its present witness, and the former ones that are not retired.
    pub fn witnesses(&self) -> Result<BTreeSet<Site>> {
        let mut sites: BTreeSet<_> = note::read(&self.files, PATH)?.unwrap_or_default();
        sites.extend(self.witnessed().map(|it| it.site));
        Ok(sites)
    }

    /// Whether the data `folder`, which may be in use, has such a list.
    pub fn has_had_a_witness(folder: &Path) -> bool {
        folder.join(PATH).exists()
    }

    /// [`Self::witnesses`] and [`Self::witnessed`] of the data `folder`, which may be in use, as far
    /// as it can be read.
    pub fn peek_witnesses(folder: &Path) -> (BTreeSet<Site>, Option<Witnessed>) {
        let read = |path| fs::read(folder.join(path)).unwrap_or_default().into();
        let listed = note::decode(PATH, &read(PATH)).ok().and_then(|it| it.0);
        let witnessed = State::of_file(&read(journal::PATH)).and_then(|it| it.witnessed);
        let mut sites: BTreeSet<_> = listed.unwrap_or_default();
        sites.extend(witnessed.iter().map(|it| it.site.clone()));
        (sites, witnessed)
    }

    /// Makes `sites` that list, durably.
    pub fn list_witnesses(&self, sites: &BTreeSet<Site>) -> Result<()> {
        note::ensure(&self.files, PATH, sites)
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Folder(place) | Self::Bucket(place)) = self;
        f.write_str(place)
    }
}
