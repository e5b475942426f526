//! The shape of a message is checked when it comes in, before any signature.

use tidelog_core::{Ballot, BlockNumber, FullBlock, Header, Tip, ValidatorId, View};
use tidelog_protocol::wire::{
    AgreementMessage, AvailabilityCertificate, Cut, Decision, DispersalMessage, ElectedCertificate,
    LedgerMessage, Message, Newest, Proposal, QuorumCertificate, RecoveryMessage, Unheard,
    ViewChange, ViewChangeCertificate, ViewMessage,
};

use crate::harness::*;

/// So far ahead that validator 0 looks at nothing but the shape of a message about it.
const LATER: BlockNumber = BlockNumber(1000);

fn is_malformed(message: &Message) -> bool {
    let mut solo = Solo::new();
    solo.send(1, message.clone());
    solo.ignored() == [1]
}

/// `messages(3)` are all well-formed, and `messages(4)` are all malformed.
fn four_is_too_much(messages: impl Fn(u16) -> Vec<Message>) {
    messages(3).iter().for_each(|message| assert!(!is_malformed(message), "{message:?}"));
    messages(4).iter().for_each(|message| assert!(is_malformed(message), "{message:?}"));
}

fn in_view(body: ViewMessage) -> Message {
    AgreementMessage { instance: LATER, view: View(0), body }.into()
}

fn proposal(cut: &Cut, new_view: Option<ViewChangeCertificate>) -> Message {
    let proposal = Proposal { cut: cut.digest(), compact: Some(cut.compact()), new_view };
    in_view(ViewMessage::Propose(Box::new(proposal)))
}

fn carrying_cut(cut: Cut) -> Vec<Message> {
    vec![
        proposal(&cut, None),
        in_view(ViewMessage::Cut(cut.clone(), Vec::new())),
        LedgerMessage::Decided(Box::new(decision(LATER.0, &cut)), Vec::new()).into(),
        LedgerMessage::Cut(LATER, cut).into(),
    ]
}

fn carrying_new_view(certificate: ViewChangeCertificate) -> Vec<Message> {
    vec![
        proposal(&cut(1), Some(certificate.clone())),
        in_view(ViewMessage::NewView(Box::new(certificate))),
    ]
}

fn carrying_quorum_certificate(certificate: QuorumCertificate) -> Vec<Message> {
    let proof = ElectedCertificate { certificate: certificate.clone(), coin: None };
    let lock = Some(proof.clone());
    let view_change = ViewChange { lock: lock.clone(), ..view_change(1, 0, None) };
    let newest = Newest { decision: lock.clone(), header: None, stamp: None };
    let mut messages = carrying_new_view(ViewChangeCertificate { lock, ..new_view(1, None) });
    messages.extend([
        in_view(ViewMessage::LockCertificate(certificate.clone())),
        in_view(ViewMessage::CommitCertificate(certificate)),
        in_view(ViewMessage::ViewChange(Box::new(view_change))),
        LedgerMessage::Decided(Box::new(Decision { proof, cut: cut(1) }), Vec::new()).into(),
        RecoveryMessage::Newest(0, Box::new(newest)).into(),
    ]);
    messages
}

fn carrying_certificate(certificate: AvailabilityCertificate) -> Vec<Message> {
    let shown = in_view(ViewMessage::Cut(cut(1), vec![certificate.clone()]));
    vec![shown, DispersalMessage::Certified(certificate).into()]
}

fn carrying_tips(lanes: [u16; 2]) -> Vec<Message> {
    let tips = Vec::from_iter(lanes.map(|lane| opening(lane, 1).tip()));
    let mut messages = carrying_cut(Cut { tips: tips.clone(), ..cut(1) });
    messages.push(LedgerMessage::WantHeaders(LATER, tips).into());
    messages
}

#[test]
fn tips_are_of_members_and_by_strictly_rising_lane() {
    four_is_too_much(|lane| carrying_tips([0, lane]));
    assert!([[1, 1], [2, 1]].into_iter().flat_map(carrying_tips).all(|it| is_malformed(&it)));
}

#[test]
fn leaders_and_lanes_are_members() {
    four_is_too_much(|id| carrying_cut(Cut { leader: ValidatorId(id), ..cut(1) }));
    four_is_too_much(|id| vec![in_view(ViewMessage::WantCut(set(&[id])))]);
}

#[test]
fn a_quorum_certificate_names_only_members() {
    let of =
        |proposer| lock_certificate(Ballot { instance: LATER, ..ballot(0, proposer, &cut(1)) });
    four_is_too_much(|id| carrying_quorum_certificate(of(id)));
    four_is_too_much(|id| {
        let mut certificate = of(1);
        certificate.votes.signers = set(&[1, 2, id]);
        carrying_quorum_certificate(certificate)
    });
}

#[test]
fn an_availability_certificate_names_only_members() {
    four_is_too_much(|id| {
        carrying_certificate(certificate(Header { lane: ValidatorId(id), ..opening(1, 1) }))
    });
    four_is_too_much(|id| {
        let mut certificate = certificate(opening(1, 1));
        certificate.votes.signers = set(&[1, 2, id]);
        carrying_certificate(certificate)
    });
}

#[test]
fn a_view_change_certificate_has_at_most_n_aggregates_of_members_by_rising_view() {
    let of = |views: Vec<u16>, signer| {
        let mut aggregate = votes(&OTHERS, leaving(0, None));
        aggregate.signers = set(&[signer]);
        let votes = views.iter().map(|view| (Some(View((*view).into())), aggregate.clone()));
        carrying_new_view(ViewChangeCertificate { votes: votes.collect(), lock: None })
    };
    four_is_too_much(|id| of(vec![0], id));
    four_is_too_much(|last| of((0..=last).collect(), 1));
    four_is_too_much(|first| of(vec![first, 4], 1));
}

#[test]
fn a_block_has_one_tip_for_each_lane() {
    four_is_too_much(|last| {
        let tips = (0..=last).map(ValidatorId).map(Tip::none).collect();
        let block = FullBlock { tips, ..FullBlock::genesis(THRESHOLDS) };
        vec![LedgerMessage::RecentBlock(Box::new(block)).into()]
    });
}

#[test]
fn messages_in_its_own_name_or_from_a_stranger_are_dropped() {
    let mut solo = Solo::new();
    for from in [0, 4] {
        assert_eq!(solo.propose(from, 0, &cut(1), None).agreement().count(), 0);
    }
}

#[test]
fn a_message_is_heard_only_in_its_own_epoch_and_of_any_other_only_the_epoch_is_read() {
    let pong = Message::from(pong(9));
    assert_eq!(pong.to_wire(3), [3, 4, 1, 9, 0, 0][..]);
    assert_eq!(Message::from_wire(&pong.to_wire(3), 3).unwrap(), pong);
    assert!(matches!(Message::from_wire(&pong.to_wire(3), 2), Err(Unheard::OtherEpoch(3))));
    let of_a_later_release = [4, 99, 99];
    assert!(matches!(Message::from_wire(&of_a_later_release, 3), Err(Unheard::OtherEpoch(4))));
    assert!(matches!(Message::from_wire(&of_a_later_release, 4), Err(Unheard::Malformed(_))));
}
