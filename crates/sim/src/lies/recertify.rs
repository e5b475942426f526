//! `recertify`: makes its victims verify as many true signatures as it can.
//!
//! It passes on every certificate that it hears, since one that is not from its owner is verified at
//! once. It also gathers all votes for a batch above a gap in its own lane, which is therefore never
//! ordered. Every quorum of those votes is another true certificate, and it sends them in turn.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::{
    Batch, BlockNumber, Digest, Encoding, Generation, Header, Statement, ValidatorId, Vote,
};
use tidelog_protocol::wire::{
    AvailabilityCertificate, DispersalMessage, Message, Offer, SignedHeader,
};
use tidelog_protocol::{Event, Input, Outgoing, Refusal};

use super::strategy::{Context, Strategy};

/// How long it waits for votes before it offers the batch again.
const GATHER: Duration = Duration::from_secs(1);
const SEND_EVERY: Duration = Duration::from_millis(5);

pub(super) struct Recertify {
    victims: Vec<ValidatorId>,
    offer: SignedHeader,
    coding: Encoding,
    as_of: BlockNumber,
    votes: BTreeMap<ValidatorId, Vote>,
    certificates: VecDeque<AvailabilityCertificate>,
    next: Duration,
}

impl Recertify {
    pub fn new(cx: &Context, victims: Vec<ValidatorId>, generation: Generation) -> Self {
        let batch = Batch::of([b"x"]).expect("sizes within limits");
        let coding = Encoding::of(cx.thresholds, batch.bytes());
        let after = |it: Header| cx.header(&it.tip(), &batch, coding.commitment(), Digest::ZERO);
        // The silenced orderer may open the next generation for itself.
        let header = after(after(Header::opening_after(cx.origin, cx.me, generation.plus(2))));
        let (as_of, signer) = (cx.fences.newest(), &*cx.setup.signer);
        let votes = [(cx.me, signer.vote(&Statement::Batch { tip: header.tip(), as_of }))].into();
        let (offer, certificates) = (SignedHeader::new(header, signer), VecDeque::new());
        Self { victims, offer, coding, as_of, votes, certificates, next: cx.now }
    }

    /// The certificate of all votes but that of `absent`, if they are a quorum.
    fn without(&self, cx: &Context, absent: ValidatorId) -> Option<AvailabilityCertificate> {
        let votes = self.votes.iter().map(|(voter, vote)| (*voter, *vote));
        let votes: Vec<_> = votes.filter(|(voter, _)| *voter != absent).collect();
        let votes =
            (votes.len() >= cx.thresholds.q).then(|| cx.setup.verifier.aggregate(&votes))??;
        Some(AvailabilityCertificate { header: self.offer.header, as_of: self.as_of, votes })
    }

    fn gather(&mut self, cx: &mut Context) {
        self.certificates = self.votes.keys().filter_map(|id| self.without(cx, *id)).collect();
        for peer in cx.peers() {
            match self.certificates.back() {
                // An accomplice passes it on, and the victims then hold it as verified.
                Some(it) if cx.is_liar(peer) => {
                    cx.send([peer], DispersalMessage::Certified(it.clone()));
                }
                Some(_) => {}
                None => {
                    let (signed, chunk) = (self.offer, self.coding.chunk(peer));
                    let offer = Offer { signed, chunk, as_of: self.as_of };
                    cx.send([peer], DispersalMessage::Offer(Box::new(offer)));
                }
            }
        }
    }

    fn send(&self, cx: &mut Context, certificate: AvailabilityCertificate) {
        let victims = self.victims.iter().copied().filter(|victim| *victim != cx.me);
        cx.send(victims.collect::<Vec<_>>(), DispersalMessage::Certified(certificate));
        cx.count_lie();
    }
}

impl Strategy for Recertify {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        match &input {
            Input::Message { from, message: Message::Dispersal(message) } => match message {
                DispersalMessage::Certified(it) if it.header.lane == *from => {
                    self.send(cx, it.clone());
                }
                DispersalMessage::Vote(id, _, vote, _) if *id == self.offer.header.id() => {
                    self.votes.insert(*from, *vote);
                }
                _ => {}
            },
            &Input::Submit { ticket, .. } | &Input::Barrier { ticket, .. } => {
                cx.events.push(Event::Refused { ticket, why: Refusal::Overloaded });
                return None;
            }
            _ => {}
        }
        Some(input)
    }

    /// A later batch of its own lane would put an end to the one above the gap.
    fn say(&mut self, _: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        (!matches!(outgoing.message, Message::Dispersal(DispersalMessage::Offer(_))))
            .then_some(outgoing)
    }

    fn act(&mut self, cx: &mut Context) {
        while cx.reached(self.next) {
            if let Some(certificate) = self.certificates.front().cloned() {
                self.certificates.rotate_left(1);
                self.send(cx, certificate);
                self.next = cx.now + SEND_EVERY;
            } else {
                self.gather(cx);
                self.next = cx.now + GATHER;
            }
        }
    }
}
