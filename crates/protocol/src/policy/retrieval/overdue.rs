//! The one late request that each peer may still answer (rule R4).
//!
//! Delays can grow faster than timeouts do. So once a search has been late round after round, one of its
//! requests is not cancelled. The search goes on as if it had been, and so a silent peer holds nobody up.
//!
//! The other late questions wait for their turn. Otherwise whoever times the answers could have the
//! one request spent, again and again, on something that the peer lacks.

use std::collections::BTreeMap;

use tidelog_core::{Peer, Slot};

use crate::wire::retrieval::{Question, RequestId};

/// How many questions wait for each peer. Those about the earliest slots keep their places.
const MOST_WAITING: usize = 16;

#[derive(Default)]
pub(super) struct Overdue {
    open: BTreeMap<Peer, (RequestId, Question)>,
    /// Oldest first.
    waiting: BTreeMap<Peer, Vec<Question>>,
}

impl Overdue {
    pub fn has(&self, peer: Peer) -> bool {
        self.open.contains_key(&peer)
    }

    /// `false` if `peer` has such a request already. That one stays, or none might ever be answered.
    pub fn keep(&mut self, peer: Peer, id: RequestId, question: &Question) -> bool {
        let (kept, open) = self.open.entry(peer).or_insert_with(|| (id, question.clone()));
        let waiting = self.waiting.entry(peer).or_default();
        if open != question && !waiting.contains(question) {
            waiting.push(question.clone());
        }
        if waiting.len() > MOST_WAITING {
            let last = (0..waiting.len()).max_by_key(|it| first_slot(&waiting[*it]));
            last.into_iter().for_each(|it| _ = waiting.remove(it));
        }
        *kept == id
    }

    /// Drops the waiting questions that are `meant`.
    pub fn forget(&mut self, meant: impl Fn(Peer, &Question) -> bool) {
        self.waiting.iter_mut().for_each(|(peer, all)| all.retain(|it| !meant(*peer, it)));
    }

    /// Makes the question whose turn has come the request `id` to `peer`, which must have none.
    pub fn reopen(&mut self, peer: Peer, id: RequestId) -> Option<Question> {
        let question = self.waiting.get_mut(&peer).filter(|it| !it.is_empty())?.remove(0);
        self.open.insert(peer, (id, question.clone()));
        Some(question)
    }

    /// Takes out the requests that are `meant`.
    pub fn take(
        &mut self,
        meant: impl Fn(Peer, RequestId, &Question) -> bool,
    ) -> Vec<(Peer, RequestId, Question)> {
        let taken = self.open.extract_if(.., |peer, (id, question)| meant(*peer, *id, question));
        taken.map(|(peer, (id, question))| (peer, id, question)).collect()
    }
}

fn first_slot(question: &Question) -> Option<Slot> {
    match question {
        Question::Batches { slots, .. } | Question::Shares { slots, .. } => slots.first().copied(),
        Question::Leaf { slot, .. } => Some(*slot),
        Question::Blocks { .. } | Question::BlockHash(_) | Question::Unordered { .. } => None,
    }
}
