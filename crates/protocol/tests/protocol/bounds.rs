//! What a peer can make a validator do or keep (rule L7), and what an owner may seal (rules L1, D5).

use tidelog_core::{
    Account, Accounts, Ack, BatchContext, Block, BlockNumber, ChainTip, Charter, Digest, Encoding,
    FullBlock, Generation, Handover, HandoverProof, Header, HeaderPart, Height, KeyNumber, Parked,
    PayerPart, Quota, Recoding, Room, Rules, Signature, Slot, Term, Thresholds, Timestamp, Timing,
    ValidatorId, codec,
};
use tidelog_protocol::wire::retrieval::{Form, Holding, Recoded};
use tidelog_protocol::wire::{DispersalMessage, HandoverMessage, LedgerMessage, Message, Offer};
use tidelog_protocol::{Input, Refusal, Ticket, Write};

use crate::any;
use crate::harness::*;

#[test]
fn a_flood_of_requests_gets_answers_up_to_the_peers_budget_and_fewer_large_ones() {
    let (mut solo, lane) = (Solo::with(with_leaders()), chain(1, 1, 45));
    solo.order(&lane);
    let mut answered = |from, request: LedgerMessage| {
        (0..1000).for_each(|_| solo.send(from, request.clone()));
        solo.wait(MOMENT).ledger().count()
    };
    assert_eq!(answered(2, LedgerMessage::WantAck(FIRST)), 41);
    assert_eq!(answered(3, LedgerMessage::WantHeaders(FIRST, vec![lane[44].tip()])), 29);
}

#[test]
fn offers_beyond_a_full_queue_are_checked_only_up_to_the_owners_budget() {
    let is_checked = |place: usize| {
        let mut solo = Solo::new();
        for (at, header) in chain(1, 1, 100).into_iter().enumerate() {
            let mut offer = empty_offer(header);
            if at == place {
                offer.signed.signature.0[0] ^= 1;
            }
            solo.send(1, DispersalMessage::Offer(Box::new(offer)));
        }
        solo.wait(MOMENT);
        solo.summary().ignored == [ValidatorId(1)]
    };
    assert!(is_checked(8 + 50) && !is_checked(8 + 51));
}

#[test]
fn a_repeated_offer_takes_no_second_place_in_the_queue() {
    let (mut solo, lane) = (Solo::with(with_leaders()), chain(1, 1, 2));
    for header in [lane[0]].into_iter().chain([lane[1]; 10]) {
        solo.make_offer(Offer { as_of: FIRST, ..empty_offer(header) });
    }
    assert!(
        any!(solo.order(&[]).dispersal(), DispersalMessage::Vote(id, ..) if *id == lane[0].id())
    );
}

#[test]
fn one_vote_on_an_opening_is_kept_and_every_vote_on_a_chunk() {
    let mut solo = Solo::new();
    let (header, _) = solo.offer(&opening(1, 1).tip(), b"pay alice 10");
    let records = Vec::from_iter((2..5).map(|generation| {
        let answers = solo.make_offer(empty_offer(opening(1, generation)));
        assert!(answers.has_lane_vote() && !any!(&answers.0.writes, Write::Chunk(..)));
        solo.disk.contents().records.len()
    }));
    assert_eq!(records, [records[0]; 3]);
    solo.restart();
    assert!(solo.tell(1, DispersalMessage::WantVote(header.id(), BlockNumber(0))).has_lane_vote());
    assert_eq!(solo.summary().restore_to.0, 0, "an opening has no chunk to lose");
}

#[test]
fn a_later_decision_keeps_the_headers_of_one_full_block_and_the_next_keeps_all() {
    let mut rules = with_leaders();
    rules.default_quota.batches_per_s = 8;
    let (mut solo, lane, second) = (Solo::with(rules), chain(1, 1, 100), BlockNumber(2));
    solo.decide(2, &cut_at(&lane[99..]), &lane[70..]);
    for part in [36..70, 20..36] {
        solo.tell(1, LedgerMessage::Headers(second, lane[part].to_vec()));
    }
    let request = LedgerMessage::WantHeaders(second, vec![lane[35].tip()]);
    assert!(solo.decide(1, &cut(1), &[]).ledger().any(|it| *it == request));
    solo.tell(1, LedgerMessage::Headers(second, lane[..36].to_vec()));
    assert_eq!(solo.block(2).headers, lane);
}

#[test]
fn an_owner_seals_within_its_quota_and_refuses_what_has_waited_too_long() {
    let quota = Quota { unordered_bytes: 2000, ..with_leaders().default_quota };
    let mut solo = Solo::with(Rules { default_quota: quota, ..with_leaders() });
    solo.submit(0, &[&[7; 497]]);
    for (ticket, bytes) in [(1, 497), (2, 497), (3, 496), (4, 1)] {
        let transactions = vec![vec![ticket as u8; bytes].into()];
        solo.input(Input::Submit { ticket: Ticket(ticket), client: 0, session: 0, transactions });
    }
    let mut lengths = Vec::new();
    for _ in 0..5 {
        lengths.extend(solo.wait(MOMENT).offered().iter().map(|it| it.length));
    }
    assert_eq!((lengths, solo.summary().queued_bytes), (vec![1000, 499], 4));
    assert_eq!(solo.wait(60 * SECOND).refusal(), Some(Refusal::Overloaded));
    assert_eq!(solo.summary().queued_bytes, 0);
}

/// One that gives slots to all that can be parked, and takes twice the `unordered` batches of one
/// lane and all of the others'. All are signed and like `header`, and as many as possible are parked.
fn largest_block(header: Header, unordered: usize) -> FullBlock {
    let (account, term) = (Account(511), Term { key: KeyNumber(u16::MAX), counter: u64::MAX });
    let context = BatchContext { timestamp: Timestamp::LAST, height: u64::MAX, parties: u64::MAX };
    let part = crate::carrying::signed_at(noon(), u64::MAX, &[]).header.part;
    let part = PayerPart { account, term, context: Some(context), ..part };
    let header = Header { part: Some(HeaderPart::Payer(part)), ..header };
    let taken = (THRESHOLDS.n + THRESHOLDS.f) * (unordered + 1);
    let entry = Parked {
        account,
        height: u64::MAX,
        tip: header.tip(),
        length: u32::MAX,
        block: BlockNumber(u64::MAX),
        beat: tidelog_core::Beat(u64::MAX),
    };
    let heights = Vec::from_iter((0..512).map(|it| (Account(it), u64::MAX)));
    let parking = codec::encode(&(vec![entry; taken.min(Room::MOST_BATCHES)], heights, false));
    let row = ChainTip { term, slot: Slot(u64::MAX), chain: Digest::ZERO };
    let genesis = FullBlock::genesis(THRESHOLDS);
    FullBlock {
        block: Block {
            accounts_root: Some(Digest::ZERO),
            timing: Some(Timing::default()),
            ..genesis.block
        },
        headers: vec![header; Room::MOST_BATCHES],
        counted: (0..Room::MOST_BATCHES as u32).map(|it| (it, Digest::ZERO)).collect(),
        accounts: Accounts::new((0..512).map(|it| (Account(it), row)).collect(), Digest::ZERO),
        parking: codec::decode(&parking).unwrap(),
        parked: vec![header; taken],
        ..genesis
    }
}

#[test]
fn the_largest_honest_messages_fit_their_channels_with_no_more_than_as_much_to_spare() {
    let quota = with_leaders().default_quota;
    let (generation, height) = (Generation(u64::MAX), Height(u64::MAX));
    let header = Header { generation, height, length: u32::MAX, count: u32::MAX, ..opening(1, 1) };
    let decision = codec::encode(&decision(u64::MAX, &cut_at(&[header; 4])));
    let block = FullBlock { decision, ..largest_block(header, quota.unordered_batches()) };
    let chunk = Encoding::of(THRESHOLDS, &vec![7; quota.largest_batch()]).chunk(ValidatorId(0));
    let offer = Offer { signed: signed(header), chunk, as_of: BlockNumber(u64::MAX) };

    let offer = DispersalMessage::Offer(Box::new(offer)).into();
    for message in [Message::from(LedgerMessage::RecentBlock(Box::new(block))), offer] {
        let (size, channel) = (codec::encode(&message).len(), message.channel());
        assert!((size..2 * size).contains(&channel.largest_message(THRESHOLDS, quota)));
    }
}

#[test]
fn the_largest_handover_fits_the_chunks_channel_and_is_read_in_any_epoch() {
    let term = Term { key: KeyNumber(u16::MAX), counter: u64::MAX };
    let row =
        |account| (Account(account), ChainTip { term, slot: Slot(u64::MAX), chain: Digest::ZERO });
    let table = codec::encode(&(Vec::from_iter((0..512).map(row)), Digest::ZERO));
    for n in [128, 1000] {
        let (thresholds, signature) = (Thresholds::of(n), Signature([0; 64]));
        let proof = HandoverProof {
            block: FullBlock::genesis(thresholds).block,
            charter: vec![0; Charter::most_bytes(n)].into(),
            signatures: vec![Ack { signer: ValidatorId(999), signature, epoch: u64::MAX }; n],
        };
        let handover = Handover { proof, accounts: codec::decode(&table).unwrap() };
        let message = Message::from(HandoverMessage::Proof(handover.into()));
        let (bytes, quota) = (message.to_wire(7), Rules::for_size(n).default_quota);
        assert!(
            (bytes.len()..2 * bytes.len())
                .contains(&message.channel().largest_message(thresholds, quota))
        );
        assert_eq!(Message::from_wire(&bytes, 3).unwrap(), message);
    }
    let of_one_epoch = Message::from(LedgerMessage::WantAck(FIRST));
    assert!(Message::from_wire(&of_one_epoch.to_wire(u64::MAX), 3).is_err());
}

#[test]
fn a_holding_is_never_heavier_than_its_weight_and_not_much_lighter() {
    let stored = Stored::of(&[7; 100_000]);
    let whole = Holding::Whole(stored.batch.bytes().clone());
    let (voted, id) = (stored.chunks[1].clone(), ValidatorId(1));
    let recoding = Recoding::of(THRESHOLDS, stored.batch.bytes(), id);
    let recoding = Box::new(Recoded { leaf: stored.leaf().hash(), recoding });
    for (form, holding) in [
        (Form::Chunk, stored.chunk(id)),
        (Form::Chunk, Holding::Mended(Some(voted.clone().without_row_path()), None)),
        (Form::Whole, whole),
        (Form::Unclean, Holding::Mended(Some(voted), Some(recoding))),
    ] {
        let size = codec::encode(&holding).len();
        assert!((size..size + 8).contains(&form.weight(THRESHOLDS, &stored.header)));
    }
}
