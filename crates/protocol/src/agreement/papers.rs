//! What an instance keeps on disk (rules A2, A3 and A9). It all goes when its block is applied.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelog_core::{Coin, Digest, View};

use super::{Cut, Elected, Justification};
use crate::context::Context;
use crate::record::{Key, Record};

/// Where a validator stands in an instance. It is written whole, so that a restart finds the view,
/// the stop and the lock as they were together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub(super) view: View,
    pub(super) justification: Option<Justification>,
    /// Whether it has stopped voting in the view.
    pub(super) stopped: bool,
    /// The coin that stopped it, in an asynchronous view.
    pub(super) coin: Option<Coin>,
    /// The highest winner's lock that it holds.
    pub(super) lock: Option<Elected>,
}

#[derive(Default)]
pub(super) struct Papers {
    keys: BTreeSet<Key>,
    /// The fresh cuts that it voted for in any view, since any of them may be decided.
    cuts: BTreeMap<Digest, Cut>,
}

impl Papers {
    pub fn keep(&mut self, cx: &mut Context, record: &Record) {
        cx.remember(record);
        self.note(record);
    }

    /// Takes account of a record that is on disk already.
    pub fn note(&mut self, record: &Record) {
        self.keys.insert(record.key());
        if let Record::LockVote(ballot, Some(cut)) = record {
            self.cuts.insert(ballot.cut, cut.clone());
        }
    }

    pub fn cut(&self, digest: &Digest) -> Option<&Cut> {
        self.cuts.get(digest)
    }

    pub fn burn(self, cx: &mut Context) {
        self.keys.into_iter().for_each(|key| cx.forget(key));
    }
}
