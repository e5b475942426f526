//! Slow passes over the packs that a mirror or a shard keeps for its readers (rule S12).
//!
//! No vote rests on them, so they are no part of a [search](crate::scrub), and hold up no cue. But once
//! the validators are gone they are all that is left. So they are read again and again while whatever
//! they lose can still be put again.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    Result, Turns,
    archive::name::Section,
    bookmark::STEPS_BETWEEN_WRITES,
    disk::Files,
    format::note,
    scrub::{ARCHIVE_BYTES, Pass},
};

/// Where each pass goes on after a start. Without it they begin anew, so its loss is no damage.
pub(crate) const PATH: &str = "copies/bookmark";

type Places = BTreeMap<Section, u64>;

#[derive(Default)]
pub(crate) struct CopyScrub {
    passes: BTreeMap<Section, Pass>,
    saved: Option<Places>,
    steps: u64,
}

impl CopyScrub {
    /// Reads a little of each of the `sections`. `read` takes something off the end of what is left
    /// of one, and says how many bytes that was.
    pub fn step(
        &mut self,
        files: &Files,
        turns: &mut dyn Turns,
        sections: &[Section],
        read: impl Fn(Section, &mut Range<u64>) -> Result<u64>,
    ) {
        let load = || note::read_flawless(files, PATH).ok().flatten().unwrap_or_default();
        let saved = self.saved.get_or_insert_with(load);
        self.steps += 1;
        // Each comes first in its turn, since one may use up all the time that the link allows.
        let in_turn = sections.iter().cycle().skip(self.steps as usize % sections.len());
        for section in in_turn.take(sections.len()) {
            let resume = || Pass::resuming_below(saved.get(section).copied());
            let pass = self.passes.entry(*section).or_insert_with(resume);
            pass.step(ARCHIVE_BYTES, turns, || 0..u64::MAX, |left| read(*section, left));
            pass.count_rest();
        }
        if self.steps.is_multiple_of(STEPS_BETWEEN_WRITES.into()) {
            let place = |(section, pass): (&Section, &Pass)| Some((*section, pass.place().below?));
            let places = Places::from_iter(self.passes.iter().filter_map(place));
            if places != *saved && note::write(files, PATH, &places).is_ok() {
                *saved = places;
            }
        }
    }
}
