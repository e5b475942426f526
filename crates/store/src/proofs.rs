//! What lets a mirror's bucket prove itself (rule U9): each block with its acks and attestations,
//! and every handover.
//!
//! Nothing here has a tag, since readers verify all of it. A pack has a frame for every slot of its
//! blocks, so the catalogue says exactly which slots are proven, and a listing finds what is lost.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_core::{Ack, Attestation, FullBlock, Handover, MirrorList, NodeId, Slot};

use crate::{
    Result,
    archive::{
        name::{FOLDER_SLOTS, PackPath, Section, slots_of_folder},
        packs::Packs,
        read_back::scrubbed_bytes,
        upload::Upload,
    },
    format::Runs,
};

/// A block that has slots, with all that proves it to a reader when no validator can be asked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProvenBlock {
    /// The block.
    pub full: Arc<FullBlock>,
    /// f + 1 order acks on it, of its own epoch or a later one.
    pub acks: Vec<Ack>,
    /// The mirrors' attestations, in the epoch of those acks.
    pub attestations: Vec<(NodeId, Attestation)>,
    /// With some blocks that are acked in epoch 0: who the mirrors were at this block's time or later.
    #[serde(serialize_with = "write_list", deserialize_with = "read_list")]
    pub mirrors: Option<MirrorList>,
}

/// A list's own encoding leaves out fields, which only JSON can tell.
fn write_list<S: Serializer>(list: &Option<MirrorList>, to: S) -> Result<S::Ok, S::Error> {
    list.as_ref().map(|it| (&it.keys, it.agree, &it.times_ms, &it.acks)).serialize(to)
}

fn read_list<'de, D: Deserializer<'de>>(from: D) -> Result<Option<MirrorList>, D::Error> {
    let list =
        |(keys, agree, times_ms, acks)| MirrorList { keys, agree, minute: None, times_ms, acks };
    Ok(Option::deserialize(from)?.map(list))
}

/// What a pack of proofs has at one slot.
#[derive(Serialize, Deserialize)]
pub(crate) enum ProofFrame {
    /// It is the first slot of this block.
    First(Box<ProvenBlock>),
    /// Its block begins with this slot.
    Later(Slot),
}

/// The proofs in a mirror's archive. All methods but [`Self::note_unproven`] may wait for that.
pub struct Proofs {
    packs: Arc<Packs>,
    /// The slots that may lack their proofs. After a start the survey finds them again.
    doubted: Mutex<Runs>,
}

impl Proofs {
    pub(crate) fn new(packs: Arc<Packs>) -> Self {
        Self { packs, doubted: Mutex::default() }
    }

    /// The slot after the last that has any proof, as far as the disk knows. It waits for nothing.
    pub fn end(&self) -> Slot {
        let [attested, other] = Section::OF_PROOFS.map(|it| self.packs.catalogue.end(it));
        attested.max(other)
    }

    /// Has [`Self::next_unproven`] look at these `slots`.
    pub fn note_unproven(&self, slots: Range<Slot>) {
        self.doubted.lock().insert(slots.start.0..slots.end.0);
    }

    /// Takes the oldest run of slots that lack proofs with enough attestations. The caller must note
    /// again what it does not come to.
    pub fn next_unproven(&self) -> Result<Option<Range<Slot>>> {
        loop {
            let Some(run) = self.doubted.lock().first().cloned() else { return Ok(None) };
            let run = run.start..run.end.min(slots_of_folder(run.start / FOLDER_SLOTS).end);
            let gap = self.packs.exact_slots(Section::Proofs, &run)?.gaps(&run).next();
            self.doubted.lock().remove(run.start..gap.as_ref().map_or(run.end, |it| it.end));
            if let Some(gap) = gap {
                return Ok(Some(Slot(gap.start)..Slot(gap.end)));
            }
        }
    }

    /// Whether it has acks for all these `slots`, though with too few attestations.
    pub fn has_unattested(&self, slots: Range<Slot>) -> Result<bool> {
        let slots = slots.start.0..slots.end.0;
        Ok(self.packs.exact_slots(Section::Unattested, &slots)?.gaps(&slots).next().is_none())
    }

    /// Makes `blocks` durable, in rising order. Unless they `are_attested` by enough signers, their
    /// slots still count as unproven.
    pub fn put(&self, blocks: Vec<ProvenBlock>, are_attested: bool) -> Result<()> {
        let (mut values, mut cuts) = (BTreeMap::new(), Vec::new());
        for proven in blocks {
            let block = proven.full.block;
            if !values.contains_key(&block.first_slot.minus(1)) {
                cuts.push(block.first_slot);
            }
            let later = (block.first_slot.0 + 1..block.end_slot().0).map(Slot);
            values.extend(later.map(|slot| (slot, ProofFrame::Later(block.first_slot))));
            values.insert(block.first_slot, ProofFrame::First(proven.into()));
        }
        if values.is_empty() {
            return Ok(());
        }
        let section = if are_attested { Section::Proofs } else { Section::Unattested };
        self.packs.put(&Upload { cuts: &cuts, ..Upload::of(section, &values) })
    }

    /// Makes durable those of all `handovers` that the archive lacks.
    pub fn put_handovers(&self, handovers: &[Arc<Handover>]) -> Result<()> {
        let epochs = 0..handovers.len() as u64;
        if epochs.is_empty() {
            return Ok(());
        }
        for epoch in self.packs.exact_slots(Section::Handovers, &epochs)?.gaps(&epochs).flatten() {
            let proof = [(Slot(epoch), &handovers[epoch as usize])].into();
            self.packs.put(&Upload::of(Section::Handovers, &proof))?;
        }
        Ok(())
    }

    /// Reads the last packs of `section` that end within `left`, takes them off its end, and says how
    /// many bytes that took. What a bad one held is proven again.
    pub(crate) fn scrub(&self, section: Section, left: &mut Range<u64>) -> Result<u64> {
        let entries = self.packs.take_last(section, left)?;
        for entry in &entries {
            if self.packs.read_back(entry)?.is_none() {
                self.give_up(entry.path)?;
            }
        }
        Ok(scrubbed_bytes(&entries))
    }

    /// Forgets a bad pack, so that its proofs are gathered again. The object stays, and readers
    /// still use what is left of it.
    pub(crate) fn give_up(&self, path: PackPath) -> Result<()> {
        tracing::warn!(%path, "a pack of proofs is damaged or gone, and is made again");
        self.packs.catalogue.strike(&[path])?;
        if path.section != Section::Handovers {
            self.note_unproven(path.name.first..path.name.last.next());
        }
        Ok(())
    }

    /// Whether sound packs hold all that the one at `path` was put with.
    pub(crate) fn is_made_up(&self, path: PackPath) -> Result<bool> {
        let (all, mut held) = (path.name.slots(), RangeSet::new());
        let better = (path.section == Section::Unattested).then_some(Section::Proofs);
        for section in better.into_iter().chain([path.section]) {
            for entry in self.packs.catalogue.find(section, all.clone())? {
                if self.packs.read_back(&entry)?.is_some() {
                    held.extend(entry.slots.runs());
                }
            }
        }
        Ok(held.gaps(&all).next().is_none())
    }

    /// Notes the slots from `first` on whose proofs this `folder` of the archive should have, and lacks.
    pub(crate) fn survey(&self, folder: u64, first: Slot) -> Result<()> {
        let all = slots_of_folder(folder);
        let all = all.start.max(first.0)..all.end.min(self.end().0);
        let mut held = RangeSet::new();
        for section in [Section::Handovers, Section::Unattested, Section::Proofs] {
            if all.is_empty() || self.packs.catalogue.end(section).0 <= folder * FOLDER_SLOTS {
                continue;
            }
            let present = self.packs.strike_missing(section, folder, Slot(0))?;
            if section == Section::Proofs {
                held = present;
            }
        }
        if !all.is_empty() {
            held.gaps(&all).for_each(|gap| self.note_unproven(Slot(gap.start)..Slot(gap.end)));
        }
        Ok(())
    }
}
