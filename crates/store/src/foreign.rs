//! Telling by its chunks that a pack is another validator's, where the archive names no owner (rule S9).

use tidelog_core::Slot;

use crate::{Settings, archive::packs::Section, chunks::Stored, format::Frame, log::Archived};

/// Whether `frame` of a pack in `section` holds a chunk that is not this validator's.
pub(crate) fn holds_foreign_chunk(settings: &Settings, section: Section, frame: &Frame) -> bool {
    let Settings { thresholds, me, .. } = *settings;
    match section {
        Section::Spilled => frame.value::<(Slot, Stored)>().is_some_and(|(_, stored)| {
            stored.is_chunk_of(&stored.header)
                && stored.chunk.verify(thresholds, &stored.header, me).is_none()
        }),
        Section::Log => match frame.value::<(Slot, Archived)>() {
            Some((_, Archived::Thinned { header, chunk, .. })) => {
                chunk.verify(thresholds, &header, me).is_none()
            }
            Some((_, Archived::Recoded { header, recoding, .. })) => {
                recoding.verify(thresholds, &header, me).is_none()
            }
            _ => false,
        },
    }
}
