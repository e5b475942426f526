//! What a peer's request may cost in reads of the archive (rule R9).
//!
//! The size of an answer says nothing of that: a request can name a thousand empty batches, each in
//! another pack of megabytes. So each request has an allowance of fetches, and one that needs any
//! waits for threads of its own, where it holds up only others of its kind.

use tidelog_core::{Header, Slot};
use tidelog_protocol::wire::retrieval::Form;
use tidelog_store::{ArchivePlace, Store};

/// The packs and folders that one request may have fetched. A reader that goes on in slot order needs
/// about as many for a full answer.
const FETCHES: usize = 16;

/// What one request has used of its allowance.
#[derive(Default)]
pub(super) struct ArchiveCost {
    fetches: usize,
    /// Only the place of the slot before is sure to be still in the cache.
    last: Option<ArchivePlace>,
}

impl ArchiveCost {
    /// Charges for reading `slot` in `form`. `false` if it must be left out. The first never is.
    pub fn allows(&mut self, store: &Store, form: Form, slot: Slot, header: &Header) -> bool {
        is_on_disk(store, form, slot, header) || self.charge(store, slot)
    }

    /// The same for a read of `slot` that is sure to go to the archive.
    pub fn charge(&mut self, store: &Store, slot: Slot) -> bool {
        if self.fetches >= FETCHES {
            return false;
        }
        // An archive that has failed is not asked again for a while, so the read will cost nothing.
        let Ok(place) = store.archive_place(slot) else { return true };
        let last = self.last.as_ref().filter(|last| last.folder == place.folder);
        self.fetches += match last {
            Some(last) => place.packs.iter().filter(|pack| !last.packs.contains(pack)).count(),
            None => 1 + place.packs.len(),
        };
        self.last = Some(place);
        true
    }
}

/// Whether reading `slot` in `form` is likely to wait for the archive. Finding that out never does.
pub(super) fn waits_for_archive(store: &Store, form: Form, slot: Slot, header: &Header) -> bool {
    // Chunks that it never voted for are asked for all the time, and are in no pack.
    !is_on_disk(store, form, slot, header)
        && (slot < store.log().thinned_below() || store.may_be_archived(slot))
}

fn is_on_disk(store: &Store, form: Form, slot: Slot, header: &Header) -> bool {
    let is_in_log = slot >= store.log().thinned_below();
    match form {
        Form::Whole => is_in_log,
        Form::FullShare(_) => false,
        Form::Chunk => store.has_chunk(header),
        Form::ChunkOf(owner) if store.me() != owner.into() => is_in_log,
        Form::ChunkOf(_) | Form::Unclean => is_in_log && store.has_chunk(header),
    }
}
