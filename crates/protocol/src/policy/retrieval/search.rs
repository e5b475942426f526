//! The search for one batch: who has been asked, and what to ask for next.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Header, Peer, Thresholds, ValidatorId, ValidatorSet};

use super::sources::End;
use crate::policy::parameters::retrieval::search::*;
use crate::wire::retrieval::Form;

/// What a search waits for before it asks anybody. Each pause also ends by itself after a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pause {
    OwnStores,
    NextRound,
    /// Chunks that were asked for before the batch was ordered are on their way.
    Prefetch,
}

/// Asking one peer for the whole batch, which is tried once at most.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WholeRequest {
    Possible,
    Awaited(Peer),
    Spent,
}

/// The search for k chunks. It goes in rounds, in each of which a peer is asked at most once.
pub(super) struct Search {
    pub header: Header,
    pub code: Thresholds,
    /// Whose chunks the download buffer has.
    held: ValidatorSet,
    /// Who has been asked for a chunk in this round.
    tried: ValidatorSet,
    /// Which of those have not answered yet.
    open: ValidatorSet,
    /// How many of its requests have been late.
    late: usize,
    whole: WholeRequest,
    is_unclean: bool,
    /// The place of the next chunk in each peer's full share.
    full_share_places: BTreeMap<ValidatorId, u16>,
    /// Whose latest request was for such a chunk.
    asked_for_full_share: ValidatorSet,
    /// Who has just given one and has more. It is asked for the next, though the round may have ended.
    giving_full_share: ValidatorSet,
    round: u32,
    /// How often the timeouts of this round are doubled, and those of the next.
    pub patience: u32,
    next_patience: u32,
    pub pause: Option<Pause>,
}

impl Search {
    pub fn new(header: Header, code: Thresholds) -> Self {
        let (held, tried, open) = Default::default();
        Self {
            header,
            code,
            held,
            tried,
            open,
            late: 0,
            whole: WholeRequest::Possible,
            is_unclean: false,
            full_share_places: BTreeMap::new(),
            asked_for_full_share: ValidatorSet::default(),
            giving_full_share: ValidatorSet::default(),
            round: 0,
            patience: 0,
            next_patience: 0,
            pause: None,
        }
    }

    /// A search for a batch whose whole bytes have turned out false.
    pub fn by_chunks(header: Header, code: Thresholds) -> Self {
        Self { whole: WholeRequest::Spent, ..Self::new(header, code) }
    }

    pub fn unclean(&mut self) {
        (self.is_unclean, self.whole) = (true, WholeRequest::Spent);
    }

    /// How many more peers to ask now. Two that were late are replaced by three, or the search for
    /// the last chunk could wait for f dead peers one after the other.
    pub fn needs(&self) -> usize {
        if self.pause.is_some() || matches!(self.whole, WholeRequest::Awaited(_)) {
            return 0;
        }
        (self.code.k + self.late / 2).saturating_sub(self.held.len() + self.open.len())
    }

    /// The bytes of the chunks that have come.
    pub fn arrived(&self) -> usize {
        self.held.len() * Form::Chunk.weight(self.code, &self.header)
    }

    /// Whether nobody has been asked yet.
    pub fn may_ask_whole(&self) -> bool {
        self.whole == WholeRequest::Possible
    }

    /// What to ask `peer` for. It is asked to code a chunk again only once stored ones have proved
    /// scarce, and for another's only once it has given its own.
    pub fn form(&self, peer: ValidatorId) -> Form {
        // Each new disk turns a chunk of an unclean batch into a full share, so those are asked for early.
        let is_time = self.round % FULL_SHARE_ROUNDS == FULL_SHARE_ROUNDS - 1
            || self.is_unclean && self.round == 1;
        if is_time || self.giving_full_share.contains(peer) {
            return Form::FullShare(self.full_share_places.get(&peer).copied().unwrap_or(0));
        }
        if self.is_unclean {
            return Form::Unclean;
        }
        let in_vain = self.tried.len().saturating_sub(self.open.len() + self.held.len());
        if self.round == 0 && 2 * in_vain < self.code.k {
            return Form::Chunk;
        }
        let mut from_peer_on = self.code.validators().cycle().skip(peer.index()).take(self.code.n);
        Form::ChunkOf(
            from_peer_on.find(|id| !self.held.contains(*id)).unwrap_or(self.code.chunk_of(peer)),
        )
    }

    pub fn may_ask(&self, peer: ValidatorId) -> bool {
        (self.round >= OWN_CHUNK_ROUNDS || !self.held.contains(self.code.chunk_of(peer)))
            && !self.tried.contains(peer)
            && !self.open.contains(peer)
    }

    pub fn asked(&mut self, peer: ValidatorId, form: Form) {
        self.open.insert(peer);
        self.giving_full_share.remove(peer);
        match form {
            Form::FullShare(_) => _ = self.asked_for_full_share.insert(peer),
            _ => self.asked_for_full_share.remove(peer),
        }
        self.whole = WholeRequest::Spent;
        self.tried.insert(peer);
    }

    pub fn asked_whole(&mut self, peer: Peer) {
        self.whole = WholeRequest::Awaited(peer);
    }

    /// Who owes it an answer.
    pub fn awaited(&self) -> impl Iterator<Item = Peer> {
        let for_whole =
            if let WholeRequest::Awaited(peer) = self.whole { Some(peer) } else { None };
        self.open.iter().map(Peer::from).chain(for_whole)
    }

    /// `peer` has given the chunk of `owner`.
    pub fn got_chunk(&mut self, peer: ValidatorId, owner: ValidatorId) {
        self.held.insert(owner);
        // A peer that gave another's chunk has the whole batch, and can give more.
        let mut has_more = owner != self.code.chunk_of(peer);
        if self.asked_for_full_share.contains(peer) {
            let place = self.full_share_places.entry(peer).or_default();
            *place = (*place + 1) % self.code.k as u16;
            has_more = *place > 0;
            if has_more {
                self.giving_full_share.insert(peer);
            }
        }
        if has_more {
            self.tried.remove(peer);
        }
    }

    pub fn ended(&mut self, peer: Peer, end: End) {
        let for_chunk = peer.seat().filter(|seat| self.open.contains(*seat));
        if for_chunk.is_some() || self.whole == WholeRequest::Awaited(peer) {
            for_chunk.into_iter().for_each(|seat| self.open.remove(seat));
            self.whole = WholeRequest::Spent;
            if let End::Late(patience) = end {
                self.late += 1;
                self.next_patience = self.next_patience.max(patience + 1);
            }
        }
    }

    /// Makes everybody worth asking again, and says how long to wait before doing so.
    pub fn next_round(&mut self) -> Duration {
        let pause =
            ROUND_PAUSE.0.saturating_mul(2u32.saturating_pow(self.round)).min(ROUND_PAUSE.1);
        (self.tried, self.pause) = (ValidatorSet::default(), Some(Pause::NextRound));
        (self.round, self.patience) = (self.round.saturating_add(1), self.next_patience);
        pause
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::Generation;

    use super::*;

    /// While peers are late a search wants more than it can ask for, and so ends each round at once.
    #[test]
    fn a_full_share_is_fetched_to_its_end_though_each_round_ends_before_its_answer() {
        let (thresholds, peer) = (Thresholds::of(7), ValidatorId(1));
        let mut search = Search::new(Header::opening(ValidatorId(6), Generation(1)), thresholds);
        (1..FULL_SHARE_ROUNDS).for_each(|_| _ = search.next_round());
        for place in 0..thresholds.k as u16 {
            assert_eq!(search.form(peer), Form::FullShare(place));
            search.asked(peer, Form::FullShare(place));
            search.next_round();
            search.got_chunk(peer, ValidatorId(place));
        }
        assert!(matches!(search.form(peer), Form::ChunkOf(_)));
    }
}
