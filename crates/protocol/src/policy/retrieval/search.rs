//! The search for one batch: who has been asked, and what to ask for next.

use std::mem;
use std::time::Duration;

use tidelog_core::{Header, Thresholds, ValidatorId, ValidatorSet};

use crate::policy::parameters::retrieval::request::MAX_WAIT;
use crate::policy::parameters::retrieval::search::*;
use crate::wire::retrieval::Form;

/// What a search waits for before it asks anybody. Each pause also ends by itself after a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pause {
    OwnStores,
    Relay,
    NextRound,
}

/// Asking one peer for the whole batch, which is tried once at most.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WholeRequest {
    Possible,
    /// The batch belongs to a range that is relayed.
    Preferred,
    Awaited,
    Spent,
}

/// The search for k chunks. It goes in rounds, in each of which a peer is asked at most once.
pub(super) struct Search {
    pub header: Header,
    /// Whose chunks the download buffer has.
    held: ValidatorSet,
    /// Who has been asked in this round.
    tried: ValidatorSet,
    /// Who has not answered yet, and those of them that are counted on.
    open: ValidatorSet,
    awaited: ValidatorSet,
    /// How many requests beyond the k needed it sends in this round.
    spare: usize,
    whole: WholeRequest,
    is_unclean: bool,
    round: u32,
    pub pause: Option<Pause>,
    /// Whether somebody was busy in this round, and in how many earlier ones.
    met_busy: bool,
    busy_rounds: u32,
}

impl Search {
    pub fn new(header: Header) -> Self {
        let (held, tried, open, awaited) = Default::default();
        Self {
            header,
            held,
            tried,
            open,
            awaited,
            spare: 0,
            whole: WholeRequest::Possible,
            is_unclean: false,
            round: 0,
            pause: None,
            met_busy: false,
            busy_rounds: 0,
        }
    }

    /// Whether one more peer should be asked now.
    pub fn needs_request(&self, thresholds: Thresholds) -> bool {
        self.pause.is_none()
            && self.whole != WholeRequest::Awaited
            && self.held.len() + self.awaited.len() < thresholds.k + self.spare
    }

    /// A search for a batch whose whole bytes have turned out false.
    pub fn by_chunks(header: Header) -> Self {
        Self { whole: WholeRequest::Spent, ..Self::new(header) }
    }

    pub fn unclean(&mut self) {
        (self.is_unclean, self.whole) = (true, WholeRequest::Spent);
    }

    pub fn may_ask_whole(&self) -> bool {
        matches!(self.whole, WholeRequest::Possible | WholeRequest::Preferred)
            && !self.is_under_way()
    }

    /// Whether any peer has been asked.
    pub fn is_under_way(&self) -> bool {
        self.round > 0 || !self.tried.is_empty()
    }

    pub fn relay(&mut self) {
        self.whole = WholeRequest::Preferred;
    }

    pub fn is_relayed(&self) -> bool {
        self.whole == WholeRequest::Preferred
    }

    pub fn asked_whole(&mut self) {
        self.whole = WholeRequest::Awaited;
    }

    pub fn give_up_whole(&mut self) {
        self.whole = WholeRequest::Spent;
    }

    /// How many more chunks it needs.
    pub fn missing(&self, thresholds: Thresholds) -> usize {
        thresholds.k.saturating_sub(self.held.len())
    }

    /// What to ask `peer` for. It is asked to code a chunk again only once stored ones have proved
    /// scarce, and for another's only once it has given its own.
    pub fn form(&self, thresholds: Thresholds, peer: ValidatorId) -> Form {
        if self.is_unclean {
            return Form::Unclean;
        }
        let in_vain = self.tried.len().saturating_sub(self.open.len() + self.held.len());
        if self.round == 0 && 2 * in_vain < thresholds.k {
            return Form::Chunk;
        }
        let mut from_peer_on =
            thresholds.validators().cycle().skip(peer.index()).take(thresholds.n);
        Form::ChunkOf(from_peer_on.find(|id| !self.held.contains(*id)).unwrap_or(peer))
    }

    pub fn may_ask(&self, peer: ValidatorId) -> bool {
        (self.round >= OWN_CHUNK_ROUNDS || !self.held.contains(peer))
            && !self.tried.contains(peer)
            && !self.open.contains(peer)
    }

    /// `peer` has given the chunk of `owner`.
    pub fn got_chunk(&mut self, peer: ValidatorId, owner: ValidatorId) {
        self.held.insert(owner);
        // A peer that gave another's chunk has the whole batch, and can give more.
        if owner != peer {
            self.tried.remove(peer);
        }
    }

    /// How long a peer may hold up a request. It grows with each round in which somebody was busy.
    pub fn max_wait(&self) -> Duration {
        MAX_WAIT * (1 << self.busy_rounds.min(WAIT_DOUBLINGS))
    }

    pub fn asked(&mut self, peer: ValidatorId, counted_on: bool) {
        self.tried.insert(peer);
        self.open.insert(peer);
        if counted_on {
            self.awaited.insert(peer);
        }
    }

    /// Near the end, each peer that is late is replaced by two. Otherwise the search for the last
    /// chunk could wait for f dead peers one after the other.
    pub fn late(&mut self, thresholds: Thresholds, peer: ValidatorId) {
        self.awaited.remove(peer);
        self.spare += usize::from(2 * self.held.len() > thresholds.k);
    }

    pub fn ended(&mut self, peer: ValidatorId, busy: bool) {
        self.awaited.remove(peer);
        self.open.remove(peer);
        self.met_busy |= busy;
    }

    /// Makes everybody worth asking again, and says how long to wait before doing so.
    pub fn next_round(&mut self) -> Duration {
        let pause = ROUND_PAUSE * (1 << self.round.min(PAUSE_DOUBLINGS));
        (self.tried, self.spare) = (ValidatorSet::default(), 0);
        self.pause = Some(Pause::NextRound);

        self.round = self.round.saturating_add(1);
        self.busy_rounds = self.busy_rounds.saturating_add(mem::take(&mut self.met_busy).into());
        pause
    }
}
