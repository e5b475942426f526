//! Batches, cuts and certificates, as validators 1 to 3 can make them together.

use tidelog_core::{
    Ballot, Batch, BlockNumber, Digest, Encoding, Generation, Header, HeaderPart, Statement,
    Timestamp, Tip, ValidatorId, ValidatorSet, View,
};
use tidelog_protocol::wire::{
    AvailabilityCertificate, Cut, Decision, ElectedCertificate, LinkMessage, Offer,
    QuorumCertificate, SignedHeader, ViewChange, ViewChangeCertificate,
};

pub use super::keys::{coin, votes};
use super::{FIRST, OTHERS, THRESHOLDS, noon, signer};

pub fn set(ids: &[u16]) -> ValidatorSet {
    ids.iter().copied().map(ValidatorId).collect()
}

pub fn opening(lane: u16, generation: u64) -> Header {
    Header::opening(ValidatorId(lane), Generation(generation))
}

/// The header with its owner's signature.
pub fn signed(header: Header) -> SignedHeader {
    SignedHeader::new(header, &*signer(header.lane.0))
}

/// Validator 0's part of a batch of one transaction after `parent`, as of the genesis.
pub fn offer_after(parent: &Tip, transaction: &[u8]) -> Offer {
    offer_with(parent, transaction, Some(HeaderPart::Plain(noon())))
}

/// The same with another `part` than a timestamp of noon.
pub fn offer_with(parent: &Tip, transaction: &[u8], part: Option<HeaderPart>) -> Offer {
    let batch = Batch::of([transaction]).unwrap();
    let encoding = Encoding::of(THRESHOLDS, batch.bytes());
    let header = Header::after(parent, &batch, encoding.commitment(), Digest::ZERO);
    let header = Header { part, ..header };
    Offer { signed: signed(header), chunk: encoding.chunk(ValidatorId(0)), as_of: BlockNumber(0) }
}

/// The same for a batch with nothing in it, such as an opening.
pub fn empty_offer(header: Header) -> Offer {
    let chunk = Encoding::of(THRESHOLDS, &[]).chunk(ValidatorId(0));
    Offer { signed: signed(header), chunk, as_of: BlockNumber(0) }
}

/// The header of an empty batch after `parent`.
pub fn child(parent: &Header) -> Header {
    Header::after(&parent.tip(), &Batch::default(), tidelog_core::Commitment::EMPTY, Digest::ZERO)
}

/// The first `length` batches of a generation.
pub fn chain(lane: u16, generation: u64, length: usize) -> Vec<Header> {
    let chain = std::iter::successors(Some(opening(lane, generation)), |it| Some(child(it)));
    chain.take(length).collect()
}

pub fn certificate(header: Header) -> AvailabilityCertificate {
    certificate_as_of(header, 0)
}

pub fn certificate_as_of(header: Header, block: u64) -> AvailabilityCertificate {
    let (tip, as_of) = (header.tip(), BlockNumber(block));
    AvailabilityCertificate {
        header,
        as_of,
        votes: votes(&OTHERS, Statement::Batch { tip, as_of }),
    }
}

/// One of four different cuts that need no certificate.
pub fn cut(name: u16) -> Cut {
    Cut { tips: Vec::new(), leader: ValidatorId(name), timestamp: Timestamp::NONE }
}

/// That cut as a leader would propose it, at noon.
pub fn led(cut: Cut) -> Cut {
    Cut { timestamp: noon(), ..cut }
}

/// The answer to a ping, from a peer that says nothing of its clock.
pub fn pong(nonce: u64) -> LinkMessage {
    LinkMessage::Pong { nonce, clock: Default::default() }
}

pub fn cut_at(tips: &[Header]) -> Cut {
    Cut { tips: tips.iter().map(Header::tip).collect(), ..cut(1) }
}

pub fn ballot(view: u32, proposer: u16, cut: &Cut) -> Ballot {
    Ballot { instance: FIRST, view: View(view), proposer: ValidatorId(proposer), cut: cut.digest() }
}

pub fn winner(view: u32) -> u16 {
    coin(view).winner(THRESHOLDS).0
}

/// One of the others that does not win the view.
pub fn loser(view: u32) -> u16 {
    winner(view) % 3 + 1
}

pub fn lock_certificate(ballot: Ballot) -> QuorumCertificate {
    QuorumCertificate { ballot, votes: votes(&OTHERS, Statement::Lock(ballot)) }
}

pub fn commit_certificate(ballot: Ballot) -> QuorumCertificate {
    QuorumCertificate { ballot, votes: votes(&OTHERS, Statement::Commit(ballot)) }
}

/// The lock certificate of `proposer` with the view's coin, whether or not that elects it.
pub fn elected(view: u32, proposer: u16, cut: &Cut) -> ElectedCertificate {
    let certificate = lock_certificate(ballot(view, proposer, cut));
    ElectedCertificate { certificate, coin: Some(coin(view)) }
}

/// The decision of `cut` in the first view of `instance`, where that is a leader view.
pub fn decision(instance: u64, cut: &Cut) -> Decision {
    let certificate =
        commit_certificate(Ballot { instance: BlockNumber(instance), ..ballot(0, 1, cut) });
    Decision { proof: ElectedCertificate { certificate, coin: None }, cut: cut.clone() }
}

/// What a view change signs that leaves `view` and reports a lock of the view `lock`.
pub fn leaving(view: u32, lock: Option<u32>) -> Statement {
    Statement::ViewChange { instance: FIRST, view: View(view), lock: lock.map(View) }
}

/// The view change with which `from` leaves an asynchronous view.
pub fn view_change(from: u16, view: u32, lock: Option<ElectedCertificate>) -> ViewChange {
    let vote = signer(from).vote(&leaving(view, lock.as_ref().map(|it| it.ballot().view.0)));
    ViewChange { coin: Some(coin(view)), lock, vote }
}

/// What opens `view`: the view changes of the view before, which all report `lock`.
pub fn new_view(view: u32, lock: Option<ElectedCertificate>) -> ViewChangeCertificate {
    let reported = lock.as_ref().map(|lock| lock.ballot().view);
    let votes = votes(&OTHERS, leaving(view - 1, reported.map(|it| it.0)));
    ViewChangeCertificate { votes: vec![(reported, votes)], lock }
}
