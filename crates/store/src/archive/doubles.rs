//! The packs that were last seen beside another with the same slots.
//!
//! The [survey](crate::survey) goes by names. But a second copy is made because the first is bad, and the
//! first keeps its name. So the names alone would not show that the second is gone. They are kept
//! in the [bookmark](crate::bookmark), since it may go while the validator is stopped.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use super::name::{PackName, Section};
use crate::disk::folder_of;

/// The loss of any further ones is left to the scrub.
const MOST: usize = 65_536;

/// It is cloned at every step of maintenance, and seldom changes.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Doubles(Arc<BTreeSet<String>>);

impl Doubles {
    pub fn insert(&mut self, path: &str) {
        if self.0.len() < MOST {
            Arc::make_mut(&mut self.0).insert(path.to_owned());
        }
    }

    pub fn remove(&mut self, path: &str) {
        Arc::make_mut(&mut self.0).remove(path);
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn in_folder(&self, folder: &str) -> Vec<String> {
        let from_there = self.0.range(folder.to_owned()..);
        from_there.take_while(|path| folder_of(path) == folder).cloned().collect()
    }
}

/// The paths of those packs in a sorted `listing` whose loss the name of another would hide.
pub(super) fn among(section: Section, listing: &[(PackName, String)]) -> Vec<&String> {
    let (mut doubles, mut end) = (Vec::new(), 0);
    for (index, (name, path)) in listing.iter().enumerate() {
        let [before, after] =
            [index.checked_sub(1), Some(index + 1)].map(|at| Some(listing.get(at?)?.0));
        let is_double = match section {
            Section::Log => name.first.0 < end || after.is_some_and(|it| it.first <= name.last),
            // The catalogue knows each of these names, so only the same name can hide one.
            Section::Spilled => before == Some(*name) || after == Some(*name),
        };
        doubles.extend(is_double.then_some(path));
        end = end.max(name.slots().end);
    }
    doubles
}
