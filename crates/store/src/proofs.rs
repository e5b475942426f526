//! What lets a mirror's bucket prove itself (rule U9): each block with its acks and attestations,
//! and every handover.
//!
//! Nothing here has a tag, since readers verify all of it, and so does a check. A pack has a frame
//! for every slot of its blocks, so a listing shows which slots may lack their proofs.

use std::{cell::Cell, collections::BTreeMap, ops::Range, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_core::{
    Ack, Attestation, Attester, Charter, Cluster, FullBlock, Handover, MirrorList, NodeId,
    ProofError, Slot,
};

use crate::{
    Gap, Result,
    archive::{name::Section, packs::Packs, read_back::scrubbed_bytes, upload::Upload},
    format::Draft,
    gaps::Demands,
    losses::Losses,
};

/// The most slots that one check reads, unless they are in one pack.
const SLOTS_AT_ONCE: u64 = 256;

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

impl ProvenBlock {
    /// The epoch of its acks.
    pub fn epoch(&self) -> u64 {
        self.acks.first().map_or(0, |ack| ack.epoch)
    }

    /// Whether a statement can rest on its attestations. In a cluster without `agree`, a reader may
    /// choose one mirror alone. `charters` are those of `cluster`.
    pub fn is_attested(&self, cluster: &Cluster, charters: &[Arc<Charter>]) -> bool {
        let Some(charter) = charters.get(self.epoch() as usize) else { return false };
        let mirrors = if self.epoch() == 0 { &cluster.mirrors } else { &charter.terms().mirrors };
        let topics_of = |id: NodeId, key| {
            let signer = Attester { id, name: String::new(), key };
            let holds =
                |it: &Attestation| it.is_by(&signer, &**charter.signers(), &self.full.block);
            self.attestations.iter().find(|it| it.0 == id && holds(&it.1)).map(|it| it.1.topics)
        };
        let words = mirrors.iter().filter_map(|it| topics_of(it.node.id, it.signing_key));
        let words = Vec::from_iter(words);
        let alike = words.iter().map(|one| words.iter().filter(|it| *it == one).count()).max();
        match mirrors.agree() {
            Some(agree) => alike >= Some(agree),
            None => alike.is_some() && cluster.present_mirrors().agree().is_none(),
        }
    }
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

/// How far a bucket proves a slot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Proven {
    Not,
    Acked,
    Attested,
}

/// What a reader holds proofs against.
pub(crate) struct Known {
    cluster: Arc<Cluster>,
    charters: Vec<Arc<Charter>>,
}

impl Known {
    pub fn of(cluster: Arc<Cluster>) -> Arc<Self> {
        Self { charters: cluster.charters(), cluster }.into()
    }

    /// How far `block` is proven, unless the keys of its epoch are unknown.
    pub fn judge(&self, block: &ProvenBlock) -> Option<Proven> {
        match self.cluster.verify_order(&[block.full.block], &block.acks) {
            Ok(_) if block.is_attested(&self.cluster, &self.charters) => Some(Proven::Attested),
            Ok(_) => Some(Proven::Acked),
            Err(ProofError::OtherEpoch { .. }) => None,
            Err(_) => Some(Proven::Not),
        }
    }

    /// Whether a reader would refuse `handover` as the end of `epoch`.
    fn refutes(&self, epoch: u64, handover: &Handover) -> bool {
        let refutes = |it: &Arc<Charter>| handover.proof.verify(it).is_err();
        !handover.has_its_table() || self.charters.get(epoch as usize).is_some_and(refutes)
    }
}

/// The proofs in a mirror's archive. Those methods that can fail may wait for that.
pub struct Proofs {
    packs: Arc<Packs>,
    losses: Arc<Losses>,
    known: Mutex<Option<Arc<Known>>>,
}

impl Proofs {
    pub(crate) fn new(
        packs: Arc<Packs>,
        losses: Arc<Losses>,
        cluster: Option<Arc<Cluster>>,
    ) -> Self {
        Self { packs, losses, known: cluster.map(Known::of).into() }
    }

    /// The slot after the last that has any proof, as far as the disk knows.
    pub fn end(&self) -> Slot {
        let [attested, other] = Section::OF_PROOFS.map(|it| self.packs.catalogue.end(it));
        attested.max(other)
    }

    /// Holds the proofs against `cluster` from now on. If a statement needs more than before, each
    /// slot counts as a gap until its proof has been read again.
    pub fn follow(&self, cluster: Arc<Cluster>) {
        let (demands, end) = (Demands::of(&cluster), self.end());
        *self.known.lock() = Some(Known::of(cluster));
        self.losses.strike(|lost| {
            if lost.gaps.demands.as_ref().is_some_and(|older| demands.exceed(older)) {
                lost.gaps[Gap::Acks].insert(lost.log_start.1.0..end.0);
            }
            lost.gaps.demands = Some(demands);
        });
    }

    /// Notes that these `slots` may lack their proofs.
    pub fn note_unproven(&self, slots: Range<Slot>) {
        self.losses.open_gap(Gap::Acks, slots.start.0..slots.end.0);
    }

    /// The first slots `from` this one on that have a `gap` of acks or of attestations. Slots are
    /// read before they count as lacking their acks. If the first of them have those, the range is
    /// empty, and says where to go on.
    pub fn next_gap(&self, gap: Gap, from: Slot) -> Result<Option<Range<Slot>>> {
        let first = || self.losses.look(|lost| lost.gaps.first_from(gap, from.0));
        let Some(mut run) = first() else { return Ok(None) };
        if gap == Gap::Acks {
            let end = run.end.min(run.start + 16 * SLOTS_AT_ONCE);
            let mut left = run.start..end;
            while !left.is_empty() {
                self.check(&mut left)?;
            }
            run = first().map_or(end..end, |it| it.start.min(end)..it.end.min(end));
        }
        Ok(Some(Slot(run.start)..Slot(run.end)))
    }

    /// Makes `blocks` durable, in rising order. Unless they `are_attested` by enough signers, their
    /// slots still have a gap.
    pub fn put(&self, blocks: Vec<ProvenBlock>, are_attested: bool) -> Result<()> {
        let (mut values, mut cuts, mut runs) = (BTreeMap::new(), Vec::new(), Vec::new());
        for proven in blocks {
            let block = proven.full.block;
            if !values.contains_key(&block.first_slot.minus(1)) {
                cuts.push(block.first_slot);
            }
            runs.push(block.first_slot.0..block.end_slot().0);
            let later = (block.first_slot.0 + 1..block.end_slot().0).map(Slot);
            values.extend(later.map(|slot| (slot, ProofFrame::Later(block.first_slot))));
            values.insert(block.first_slot, ProofFrame::First(proven.into()));
        }
        if values.is_empty() {
            return Ok(());
        }
        let section = if are_attested { Section::Proofs } else { Section::Unattested };
        self.packs.put(&Upload { cuts: &cuts, ..Upload::of(section, &values) })?;
        for run in runs {
            match are_attested {
                true => self.losses.close_gap(Gap::Attestations, run.clone()),
                false => _ = self.losses.open_gap(Gap::Attestations, run.clone()),
            }
            self.losses.close_gap(Gap::Acks, run);
        }
        Ok(())
    }

    /// Makes durable those of all `handovers` that the archive lacks.
    pub fn put_handovers(&self, handovers: &[Arc<Handover>]) -> Result<()> {
        let end = self.packs.catalogue.end(Section::Handovers);
        for (epoch, handover) in (0..).zip(handovers) {
            if epoch >= end.0 || self.losses.look(|it| it.gaps[Gap::Handover].contains(&epoch)) {
                let proof = [(Slot(epoch), handover)].into();
                let outcome = self.packs.secure(&Upload::of(Section::Handovers, &proof));
                self.losses.note_reading(Gap::Handover, epoch..epoch + 1, outcome.is_ok());
                outcome?;
            }
        }
        Ok(())
    }

    /// Opens or closes the gap of the handover that has ended `epoch`, and says how many bytes that took.
    pub(crate) fn check_handover(&self, epoch: u64) -> Result<u64> {
        let known = self.known.lock().clone();
        let is_true =
            |it: Handover| known.as_ref().is_none_or(|of| !of.refutes(epoch, &it)).then_some(it);
        let found = self.packs.find_map(Section::Handovers, Slot(epoch), is_true)?;
        self.losses.note_reading(Gap::Handover, epoch..epoch + 1, found.is_some());
        Ok(found.as_ref().map_or(0, Draft::size_of))
    }

    /// Reads the proofs of the last slots that are `left`, and takes those off its end. It opens or
    /// closes their gaps, and says how many bytes that took.
    pub(crate) fn check(&self, left: &mut Range<u64>) -> Result<u64> {
        let Some(last) = left.next_back() else { return Ok(0) };
        let mut packs = Vec::new();
        for section in Section::OF_PROOFS {
            packs.extend(self.packs.catalogue.find(section, last..last + 1)?);
        }
        let first = packs.iter().map(|it| it.name().first.0).max();
        left.end = first.unwrap_or(last.saturating_sub(SLOTS_AT_ONCE)).max(left.start);
        let mut blocks = BTreeMap::new();
        for slot in left.end..=last {
            let proven = self.proof_of(Slot(slot), &mut blocks)?;
            self.losses.note_reading(Gap::Attestations, slot..slot + 1, proven != Proven::Acked);
            self.losses.note_reading(Gap::Acks, slot..slot + 1, proven != Proven::Not);
        }
        Ok(scrubbed_bytes(&packs))
    }

    /// How far a reader can prove `slot`. `blocks` remembers those that were judged already.
    fn proof_of(
        &self,
        slot: Slot,
        blocks: &mut BTreeMap<(Section, Slot), (Proven, Slot)>,
    ) -> Result<Proven> {
        let mut best = Proven::Not;
        for section in Section::OF_PROOFS {
            let first = self.packs.find_map(section, slot, |frame| match frame {
                ProofFrame::First(_) => Some(slot),
                ProofFrame::Later(first) => Some(first),
            })?;
            let Some(first) = first.filter(|it| *it <= slot) else { continue };
            let (proven, end) = match blocks.get(&(section, first)) {
                Some(judged) => *judged,
                None => self.best_block(section, first)?,
            };
            blocks.insert((section, first), (proven, end));
            best = if slot < end { best.max(proven) } else { best };
            if best == Proven::Attested {
                break;
            }
        }
        Ok(best)
    }

    /// What the best copy in `section` proves of the block that begins with `first`, and where that ends.
    fn best_block(&self, section: Section, first: Slot) -> Result<(Proven, Slot)> {
        let (known, best) = (self.known.lock().clone(), Cell::new((Proven::Not, first)));
        let as_filed = if section == Section::Proofs { Proven::Attested } else { Proven::Acked };
        self.packs.find_map(section, first, |frame| {
            let ProofFrame::First(it) = frame else { return None };
            (it.full.block.first_slot == first && it.full.is_consistent()).then_some(())?;
            let proven = known.as_ref().and_then(|known| known.judge(&it)).unwrap_or(as_filed);
            best.set(best.get().max((proven, it.full.block.end_slot())));
            (proven == Proven::Attested).then_some(())
        })?;
        Ok(best.get())
    }
}
