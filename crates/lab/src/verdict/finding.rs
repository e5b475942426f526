//! What came of checking one promise, in words for people.

use serde::Serialize;

use crate::record::STRETCH_SLOTS;

/// The breaches of one promise that are spelled out.
const MAX_BREACHES: usize = 5;

/// What came of checking one promise.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Finding {
    /// What it was checked against.
    pub covered: String,
    /// Whether that was anything at all.
    pub tested: bool,
    /// The first few ways in which it was broken.
    pub breaches: Vec<String>,
    /// How many more there were.
    pub more_breaches: usize,
}

impl Finding {
    /// Whether the promise held; `None` if it is untested.
    pub fn held(&self) -> Option<bool> {
        if self.breaches.is_empty() { self.tested.then_some(true) } else { Some(false) }
    }

    /// The breaches for people to read, who must not take the first few for all.
    pub fn breach_lines(&self) -> impl Iterator<Item = String> {
        let more = (self.more_breaches > 0).then(|| format!("and {} more", self.more_breaches));
        self.breaches.iter().cloned().chain(more)
    }

    pub(super) fn breach(&mut self, how: String) {
        if self.breaches.len() < MAX_BREACHES {
            self.breaches.push(how);
        } else {
            self.more_breaches += 1;
        }
    }
}

/// The first slot of `stretch`.
pub(super) fn first(stretch: u64) -> u64 {
    stretch * STRETCH_SLOTS
}

pub(super) fn slots(stretch: u64) -> String {
    format!("slots {}..{}", first(stretch), first(stretch + 1))
}
