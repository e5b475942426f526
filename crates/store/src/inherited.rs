//! What the archive held when the store was opened, which is more than the disk knows of if it has
//! outlived one (rule S10).
//!
//! A start never waits for the archive, so maintenance asks where its packs end. Peers are served from
//! those at once, and the whole log [adopts](crate::log) what it can.

use tidelog_core::{Header, Slot};

use crate::{Result, Store, archive::name::Section, chunks::Stored, log::Archived};

impl Store {
    /// Asks the archive where its packs end, unless it has answered before.
    pub(crate) fn find_inherited(&self) -> Result<()> {
        if self.inherited_below.get().is_none() {
            let (thinned, spilled) =
                (self.packs.end(Section::Log)?, self.packs.end(Section::Spilled)?);
            self.log().adopt_below(thinned);
            self.inherited_below.get_or_init(|| thinned.max(spilled));
        }
        Ok(())
    }

    /// Whether the archive may have held something of `slot` at the opening. It waits for nothing.
    pub fn may_have_inherited(&self, slot: Slot) -> bool {
        self.inherited_below.get().is_some_and(|end| slot < *end)
    }

    /// The header that the archive has at `slot`. No block vouches for it, so it may serve only to find
    /// what a peer will verify against its own.
    pub fn archived_header(&self, slot: Slot) -> Result<Option<Header>> {
        if let Some(archived) = self.packs.find::<Archived>(Section::Log, slot)? {
            return Ok(Some(*archived.header()));
        }
        Ok(self.packs.find::<Stored>(Section::Spilled, slot)?.map(|stored| stored.header))
    }
}
