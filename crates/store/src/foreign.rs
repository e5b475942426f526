//! Telling by its content that a pack is another validator's, another cluster's, or forged (rule S9).
//!
//! A pack's name and checksums depend only on its slots, so a foreign one is flawless by those.

use std::sync::{Arc, OnceLock, Weak};

use tidelog_core::{Header, Peer, Sizes, Slot};

use crate::{
    Archive, Blocks, Result, Settings,
    archive::{name::Section, ownership::OwnFrames, packs::Packs},
    chunks::Stored,
    disk::Files,
    format::Frame,
    index::Surroundings,
    log::Archived,
    losses::Losses,
    share::ShareFrame,
};

/// How many headers of a pack are held against the blocks. A pack is written whole, so a few tell whose
/// it is, and each may cost a search for its block.
const SAMPLED_HEADERS: usize = 4;

/// The packs and the blocks of one store. Each needs the other: old blocks lie in packs, and packs
/// are held against the blocks.
pub(crate) fn packs_and_blocks(
    archive: Arc<dyn Archive>,
    files: &Files,
    settings: &Settings,
    losses: &Arc<Losses>,
) -> Result<(Arc<Packs>, Arc<Blocks>)> {
    let place = Arc::new(OnceLock::new());
    let own_frames = own_frames(*settings, place.clone(), losses.clone());
    let packs = Arc::new(Packs::open(archive, files, settings, (losses.clone(), own_frames))?);
    let blocks = Arc::new(Blocks::new(Surroundings { files, settings, packs: &packs, losses }));
    place.get_or_init(|| Arc::downgrade(&blocks));
    Ok((packs, blocks))
}

/// What takes the foreign frames out of a pack. Until the blocks are there, and at a shard, it goes
/// by the chunks alone. It is called within a read of the archive, and so begins no other.
pub(crate) fn own_frames(
    settings: Settings,
    blocks: Arc<OnceLock<Weak<Blocks>>>,
    losses: Arc<Losses>,
) -> OwnFrames {
    Box::new(move |section, frames, is_as_put| {
        let blocks = blocks.get().and_then(Weak::upgrade);
        // Empty batches can be the same in two clusters.
        let headers = frames.iter().rev().filter_map(|frame| header(section, frame));
        let mut sample = headers.filter(|(_, header)| header.length > 0).take(SAMPLED_HEADERS);
        let is_contradicted = |(slot, header): (Slot, Header)| {
            let block = blocks.as_ref().and_then(|it| it.containing_on_disk(slot));
            block.is_some_and(|full| full.header(slot) != Some(&header))
        };
        if sample.any(is_contradicted) {
            return (Vec::new(), true);
        }
        if is_as_put {
            return (frames, false);
        }
        let sizes = losses.sizes(&settings);
        let (foreign, own): (Vec<_>, _) = frames
            .into_iter()
            .partition(|it| holds_foreign_bytes(settings.me, &sizes, section, it));
        // A slot after the newest block may have a code that a new disk has yet to learn (rule H12).
        let end = || {
            blocks
                .as_ref()
                .and_then(|it| it.at_hand(it.newest_number()?).ok()?)
                .map_or(Slot(0), |it| it.block.end_slot())
        };
        let is_sure =
            foreign.iter().filter_map(Frame::value::<Slot>).min().is_some_and(|it| it < end());
        (own, is_sure)
    })
}

fn header(section: Section, frame: &Frame) -> Option<(Slot, Header)> {
    match section {
        Section::Spilled => frame.value().map(|(slot, it): (Slot, Stored)| (slot, it.header)),
        Section::Log => frame.value().map(|(slot, it): (Slot, Archived)| (slot, *it.header())),
        _ => None,
    }
}

/// Whether the block of `slot` is there, and names another header.
pub(crate) fn is_of_another_log(blocks: &Blocks, slot: Slot, header: &Header) -> bool {
    matches!(blocks.containing(slot), Ok(Some(full)) if full.header(slot) != Some(header))
}

fn holds_foreign_bytes(me: Peer, sizes: &Sizes, section: Section, frame: &Frame) -> bool {
    match section {
        Section::Spilled => frame.value::<(Slot, Stored)>().is_some_and(|(slot, stored)| {
            let code = sizes.at(slot);
            if stored.is_chunk_of(&stored.header) {
                !stored.chunk.has_both_paths(code, &stored.header, me.chunk_under(code))
            } else {
                !frame.value().is_some_and(|(_, it): (Slot, ShareFrame)| it.is_full_share(code))
            }
        }),
        Section::Log => frame
            .value::<(Slot, Archived)>()
            .is_some_and(|(slot, it)| it.leaf().slot != slot || !it.is_sound(me, sizes)),
        // Their readers check a tag.
        _ => false,
    }
}
