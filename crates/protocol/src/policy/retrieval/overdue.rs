//! The one late request that each peer may still answer (rule R4).
//!
//! Delays can grow faster than timeouts do. So once a search has been late round after round, one of its
//! requests is not cancelled. The search goes on as if it had been, and so a silent peer holds nobody up.

use std::collections::BTreeMap;

use tidelog_core::Peer;

use crate::wire::retrieval::{Question, RequestId};

#[derive(Default)]
pub(super) struct Overdue(BTreeMap<Peer, (RequestId, Question)>);

impl Overdue {
    pub fn has(&self, peer: Peer) -> bool {
        self.0.contains_key(&peer)
    }

    /// `false` if `peer` has such a request already. That one stays, or none might ever be answered.
    pub fn keep(&mut self, peer: Peer, id: RequestId, question: &Question) -> bool {
        self.0.entry(peer).or_insert_with(|| (id, question.clone())).0 == id
    }

    /// Takes out the requests that are `meant`.
    pub fn take(
        &mut self,
        meant: impl Fn(Peer, RequestId, &Question) -> bool,
    ) -> Vec<(Peer, RequestId, Question)> {
        let taken = self.0.extract_if(.., |peer, (id, question)| meant(*peer, *id, question));
        taken.map(|(peer, (id, question))| (peer, id, question)).collect()
    }
}
