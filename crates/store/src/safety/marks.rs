//! Which history each of the newest stamps stands for (rule X18).
//!
//! A process that is resumed from a snapshot of its memory shares its original's incarnation, and
//! gives the same counters to other votes. Its disk runs ahead of the witness (rule K7), so it may
//! list the counter of a note that the original has written. A *mark* tells the two apart. It is a
//! hash over all changes of the journal that had a stamp, so it needs no randomness, which a
//! snapshot would copy too. The journal has it before the witness does.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, codec};

/// Twice as many as can wait for the witness. Only restarts beside a witness that takes no write
/// make more, and each of those has judged the witness's note before it made a stamp.
const MOST_MARKS: usize = 4096;

/// The mark of each counter that may be at the witness, from the last that is known to have been.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Marks(BTreeMap<u64, u64>);

impl Marks {
    /// The mark of a stamp that follows these, and is committed with `changes`.
    pub fn next(&self, changes: &impl Serialize) -> u64 {
        let Digest(hash) = Digest::of(&codec::encode(&(self.0.last_key_value(), changes)));
        u64::from_be_bytes(*hash.first_chunk().expect("a digest is longer"))
    }

    pub fn insert(&mut self, counter: u64, mark: u64) {
        self.0.insert(counter, mark);
        if self.0.len() > MOST_MARKS {
            self.0.pop_first();
        }
    }

    /// The witness has taken this journal's stamp with the counter `witnessed`.
    pub fn forget_before(&mut self, witnessed: u64) {
        self.0 = self.0.split_off(&witnessed);
    }

    pub fn get(&self, counter: u64) -> Option<u64> {
        self.0.get(&counter).copied()
    }

    /// Whether a note with this `counter` and `mark` stands for another history. One from before all
    /// these marks is left to its counter.
    pub fn disown(&self, counter: u64, mark: Option<u64>) -> bool {
        let is_own = mark.is_some() && mark == self.get(counter);
        !is_own && self.0.first_key_value().is_some_and(|(first, _)| *first <= counter)
    }
}
