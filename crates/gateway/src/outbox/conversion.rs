//! What keeps a backup of an earlier format from repeating a payment that it lacks.
//!
//! Its original has left no seal that it could check. So a converted folder takes and stamps no key until the
//! log has been read under its own topic: to the head, and on until all that was under way then has expired.
//! If it meets a payment that it does not know before that, it stays so. Anybody can write to that topic,
//! so the operator can overrule this by an [`Assurance`].
//!
//! Two copies can both be cleared while neither pays. So a payment that it does not know also stops it later, if
//! that comes no later in the log than its own first seal. Of two copies, at most one can have paid first.

use serde::{Deserialize, Serialize};
use tidelog_core::Slot;

/// What an operator knows of a converted folder, and the log cannot show. Each includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Assurance {
    /// It may be a backup.
    #[default]
    None,
    /// It is the folder on which the earlier release last ran. So nothing that it lacks is under way.
    Latest,
    /// Whatever the log holds in its name that it does not know, a stranger has made.
    Imitated,
}

/// How far a converted folder has read the log for payments that it lacks, and what it has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conversion {
    /// The first slot that it has not read.
    pub next: Slot,
    /// Where the reading ends. `None` until it has reached a head of the log.
    pub end: Option<Slot>,
    /// In this slot or later it met a payment that it does not know, and was stopped by that.
    pub suspect_at: Option<Slot>,
    /// The most that an operator has said of it.
    pub assurance: Assurance,
    /// Where it first found a seal of its own, once it was cleared.
    pub first_seal: Option<Slot>,
}

impl Conversion {
    pub(super) fn reading_from(next: Slot) -> Self {
        Self { next, end: None, suspect_at: None, assurance: Assurance::None, first_seal: None }
    }

    /// Whether it may take new keys.
    pub fn is_cleared(&self) -> bool {
        match self.assurance {
            Assurance::None => self.suspect_at.is_none() && self.is_read(),
            Assurance::Latest => self.suspect_at.is_none() && self.end.is_some(),
            Assurance::Imitated => true,
        }
    }

    /// Whether more of the log is worth reading.
    pub fn goes_on(&self) -> bool {
        !self.is_read() && self.can_become_suspect() || self.is_stopped_by(self.next)
    }

    /// Whether a payment in `slot` that it does not know makes it suspect.
    pub fn is_stopped_by(&self, slot: Slot) -> bool {
        let is_first = self.first_seal.is_none_or(|own| slot <= own);
        self.can_become_suspect() && (!self.is_cleared() || is_first)
    }

    fn can_become_suspect(&self) -> bool {
        self.suspect_at.is_none() && self.assurance != Assurance::Imitated
    }

    /// Whether all that was under way at its conversion has counted or expired in what it has read.
    pub fn is_read(&self) -> bool {
        self.end.is_some_and(|end| self.next >= end)
    }
}

/// A conversion in a label of the third format. That paid on, and kept a note of each payment that it did not know.
#[derive(Deserialize)]
pub(super) struct NotingConversion {
    from: Slot,
    _last_paid: Slot,
    next: Slot,
    end: Option<Slot>,
    notes: u64,
}

impl From<NotingConversion> for Conversion {
    fn from(NotingConversion { from, next, end, notes, .. }: NotingConversion) -> Self {
        let suspect_at = (notes > 0).then_some(from);
        let noted = Self { end, suspect_at, ..Self::reading_from(next) };
        // One that had read to its end has been paying for as long.
        Self { first_seal: noted.is_cleared().then_some(from), ..noted }
    }
}
