//! Which record holds if the chain has a key twice (rule X9).
//!
//! A gateway pays a key anew once it has forgotten it, and others may still have the first record.
//! That takes the key's retention in beats, so a repeat after that holds. An earlier one is a
//! thief's, and changes no answer.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_chain::Stated;
use tidelog_core::{Beat, Block, Minute, OrderProof, Slot, Timestamp};

use super::frames::{Files, numbered};
use super::run::Record;
use crate::Error;

pub const LINKS: &str = "links";
/// How many stamps are kept of each kind. That covers all links whose writes may still be queued.
const MOST_STAMPS: usize = 16_384;
/// Releases before protocol 5 kept keys for at least this long.
const LEAST_EARLIER_RETENTION: Duration = Duration::from_hours(1);

/// When a batch has counted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stamp {
    Beat(Beat),
    /// Before protocol 5, and in this minute if the log had any.
    Earlier(Option<Timestamp>),
}

impl Stamp {
    fn of(block: &Block) -> Self {
        block.timing.map_or(Self::Earlier(block.time()), |it| Self::Beat(it.beat))
    }
}

pub struct Repeats {
    files: Files,
    pub stated: Stated,
    /// Those of the newest links, each at the first slot that has it.
    newest: BTreeMap<Slot, Stamp>,
    /// Those that have been read from older links.
    read: Mutex<BTreeMap<Slot, Stamp>>,
}

impl Repeats {
    pub fn new(files: &Files, stated: &Stated) -> Self {
        let (newest, read) = Default::default();
        Self { files: files.clone(), stated: stated.clone(), newest, read }
    }

    /// Notes that the next link need not follow the last one.
    pub fn skip(&mut self) {
        self.newest.clear();
    }

    /// Notes the proof of the next link.
    pub fn follow(&mut self, proof: &OrderProof) {
        let stamp = Stamp::of(&proof.block);
        if self.newest.last_key_value().is_none_or(|(_, last)| *last != stamp) {
            self.newest.insert(proof.slot, stamp);
        }
        if self.newest.len() > MOST_STAMPS {
            self.newest.pop_first();
        }
    }

    /// The one of two records of a key that holds. Where nothing dates them, that is the `later`
    /// one, since reuse is far more common than theft.
    pub fn choose(&self, earlier: Record, later: Record) -> Result<Record, Error> {
        let slot = earlier.position.slot;
        if slot == later.position.slot {
            return Ok(earlier);
        }
        let is_reuse = match (self.stamp(&earlier)?, self.stamp(&later)?) {
            (Some(Stamp::Beat(first)), Some(Stamp::Beat(second))) => {
                self.stated.has_outlived(slot, first, second)
            }
            (Some(Stamp::Earlier(_)), Some(Stamp::Beat(second))) => {
                self.stated.has_outlived(slot, Beat(0), second)
            }
            (Some(Stamp::Earlier(Some(first))), Some(Stamp::Earlier(Some(second)))) => {
                second.since(first) + Minute::LENGTH >= LEAST_EARLIER_RETENTION
            }
            _ => true,
        };
        Ok(if is_reuse { later } else { earlier })
    }

    /// `None` if its link is damaged.
    fn stamp(&self, record: &Record) -> Result<Option<Stamp>, Error> {
        let (slot, mut read) = (record.position.slot, self.read.lock());
        let newest = self.newest.range(..=slot).next_back().map(|(_, stamp)| stamp);
        if let Some(stamp) = newest.or(read.get(&slot)) {
            return Ok(Some(*stamp));
        }
        let stamp = proof(&self.files, record)?.map(|it| Stamp::of(&it.block));
        if read.len() == MOST_STAMPS {
            read.clear();
        }
        read.extend(stamp.map(|it| (slot, it)));
        Ok(stamp)
    }
}

/// The order proof in the link of `record`, unless that is damaged or gone.
pub fn proof(files: &Files, record: &Record) -> Result<Option<OrderProof>, Error> {
    let (segment, offset) = record.place;
    let proof = files.record_start::<OrderProof>(&numbered(LINKS, segment), offset.into())?;
    Ok(proof.filter(|it| it.slot == record.position.slot))
}
