//! Getting the owner's batches certified (rules L2 and L4): offer every validator its chunk, and
//! add up the votes.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{BatchId, Encoding, Statement, ValidatorId, ValidatorSet, Vote};

use super::{Certificate, LaneMessage, Offer, SignedHeader};
use crate::context::Context;
use crate::pace::Backoff;
use crate::tally::Tally;

/// A connection loses nothing, so an offer is repeated only in case its receiver dropped it.
const OFFER_AGAIN: Duration = Duration::from_secs(2);
const BATCH_BYTES: usize = 2_000_000;

#[derive(Default)]
pub(super) struct Dispersal {
    /// Batches without a certificate, lowest first.
    flights: VecDeque<Flight>,
    newest: Option<Certificate>,
}

struct Flight {
    signed: SignedHeader,
    encoding: Encoding,
    votes: Tally,
    offered: ValidatorSet,
    again: Backoff,
}

impl Dispersal {
    pub fn has_room(&self) -> bool {
        self.flights.is_empty()
    }

    /// How large the next batch should be at most.
    pub fn batch_bytes(&self) -> usize {
        BATCH_BYTES
    }

    /// How many submitted bytes may wait for a batch.
    pub fn queue_bytes(&self) -> usize {
        2 * BATCH_BYTES
    }

    pub fn launch(&mut self, cx: &Context, signed: SignedHeader, encoding: Encoding) {
        self.flights.push_back(Flight {
            signed,
            encoding,
            votes: Tally::new(Statement::Batch(signed.header.tip())),
            offered: ValidatorSet::default(),
            again: Backoff::new(cx.now, OFFER_AGAIN),
        });
    }

    /// Gives up the batches up to `last`, which need no certificate any more.
    pub fn abandon(&mut self, last: BatchId) {
        self.flights.retain(|flight| flight.signed.header.id() > last);
        self.newest.take_if(|certificate| certificate.header.id() < last);
    }

    pub fn on_vote(&mut self, cx: &mut Context, voter: ValidatorId, id: BatchId, vote: Vote) {
        let Some(flight) = self.flights.iter_mut().find(|it| it.signed.header.id() == id) else {
            return;
        };
        flight.votes.add(voter, vote);
        if let Some(votes) = flight.votes.quorum(cx) {
            let certificate = Certificate { header: flight.signed.header, votes };
            let offered = std::mem::take(&mut flight.offered);
            self.abandon(id);
            announce(cx, &certificate, &offered);
            self.newest = Some(certificate);
        }
    }

    pub fn on_connected(&mut self, peer: ValidatorId) {
        self.flights.iter_mut().for_each(|flight| flight.offered.remove(peer));
    }

    pub fn drive(&mut self, cx: &mut Context) {
        for flight in &mut self.flights {
            if flight.again.due(cx) {
                flight.offered = ValidatorSet::default();
            }
            let parent = flight.signed.header.parent_tip().id();
            let parent = self.newest.as_ref().filter(|it| it.header.id() == parent);
            for peer in cx.thresholds.validators() {
                if !flight.votes.has(peer) && flight.offered.insert(peer) {
                    let parent = parent.filter(|it| !it.votes.signers.contains(peer));
                    let offer = Offer {
                        signed: flight.signed,
                        chunk: flight.encoding.chunk(peer),
                        parent: parent.map(|it| it.votes.clone()),
                    };
                    cx.send(peer, LaneMessage::Offer(Box::new(offer)));
                }
            }
        }
    }
}

/// Tells everybody (rule L6). It is urgent only for leaders, and for those that cannot vouch for
/// the batch without it.
fn announce(cx: &mut Context, certificate: &Certificate, offered: &ValidatorSet) {
    let can_wait = |id: &ValidatorId| {
        offered.contains(*id) && cx.leaders.as_ref().is_some_and(|it| !it.contains(*id))
    };
    let (later, now): (Vec<_>, Vec<_>) = cx.thresholds.validators().partition(can_wait);
    cx.send_to(now.into_iter().collect(), LaneMessage::Certified(certificate.clone()));
    cx.send_lazily(later.into_iter().collect(), LaneMessage::Certified(certificate.clone()));
}
