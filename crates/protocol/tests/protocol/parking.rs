//! Signed batches that wait for their slots: what their carriers say, and who has their headers (rules X21 and O2).

use tidelog_core::{
    Batch, BlockNumber, Counting, Digest, FullBlock, Header, Parking, PayerSigner, Placement,
    Rules, SignedBatch, Slot, codec,
};
use tidelog_protocol::wire::LedgerMessage;
use tidelog_protocol::{CarryNews, Event};

use crate::carrying::{KEY, STREAM, hand, news, rules};
use crate::harness::*;
use crate::{any, find};

/// A takeover and the three batches that follow it, by height.
fn chain() -> Vec<SignedBatch> {
    let verifier = verifier(rules());
    let counting = Counting::of(&*verifier);
    let (signer, takeover) =
        (PayerSigner::new(&counting, &KEY).unwrap(), Placement::takeover(1, Digest::ZERO));
    let mut chain = vec![signer.sign(&counting, takeover, &Batch::default())];
    let mut previous = Digest::ZERO;
    for height in 1..=3 {
        previous = chain[chain.len() - 1].header.chain_after(&counting, &previous);
        let placement = Placement { previous, height, timestamp: noon(), ..takeover };
        chain.push(signer.sign(&counting, placement, &Batch::of([b"pay"]).unwrap()));
    }
    chain
}

/// The opening of `lane`, and the batches of these `heights` after it.
fn lane_of(lane: u16, heights: &[usize]) -> Vec<Header> {
    let (chain, mut headers) = (chain(), vec![opening(lane, 1)]);
    for height in heights {
        let parent = headers[headers.len() - 1].tip();
        headers.push(Header::carrying(&parent, &chain[*height].header, Digest::ZERO));
    }
    headers
}

/// Validator 0 once the takeover counts, and once it has sealed the batch of height 2 in its lane.
fn carrying_an_early_batch() -> (Solo, Header, Digest) {
    let mut solo = Solo::with(rules());
    solo.order(&lane_of(1, &[0]));
    let digest = hand(&mut solo, STREAM, &chain()[2]);
    let header = solo.wait(MOMENT).offered()[1];
    (solo, header, digest)
}

/// Asserts that `answers` give the batch with this `digest` a slot in which it counts, and prove that.
fn assert_counts(answers: &Answers, digest: Digest) {
    let proof = find!(&answers.0.events, Event::Saved(it) if it.before.is_some() => it).unwrap();
    assert_eq!(news(answers), [CarryNews::Ordered(digest, proof.slot)]);
    assert_eq!(proof.header.payer(), Some(chain()[2].header));
}

#[test]
fn a_carrier_says_that_its_batch_is_parked_and_proves_it_once_the_predecessor_has_counted() {
    let (mut solo, header, digest) = carrying_an_early_batch();
    assert_eq!(news(&solo.order(&[opening(0, 1), header])), [CarryNews::Parked(digest)]);
    assert_eq!(news(&solo.order(&[])), []);
    assert_counts(&solo.order(&lane_of(2, &[1])), digest);
}

#[test]
fn a_batch_that_another_lane_has_had_parked_is_not_sealed_again() {
    let mut solo = Solo::with(rules());
    solo.order(&lane_of(1, &[0, 2]));
    let digest = hand(&mut solo, STREAM, &chain()[2]);
    let answers = solo.wait(MOMENT);
    assert_eq!((news(&answers), answers.offered()), (vec![CarryNews::Parked(digest)], vec![]));
    assert_counts(&solo.order(&lane_of(2, &[1])), digest);
}

#[test]
fn a_copy_that_is_stale_because_another_is_parked_is_answered_for_that_other() {
    let (mut solo, header, digest) = carrying_an_early_batch();
    solo.order(&lane_of(3, &[2]));
    assert_eq!(news(&solo.order(&[opening(0, 1), header])), [CarryNews::Parked(digest)]);
    assert_counts(&solo.order(&lane_of(2, &[1])), digest);
}

#[test]
fn a_carrier_seals_the_waiting_batches_of_an_account_by_their_heights() {
    let (mut solo, chain) = (Solo::with(rules()), chain());
    let [third, first, second] = [3, 1, 2].map(|it| hand(&mut solo, STREAM, &chain[it]));
    let sealed =
        news(&solo.wait(SECOND)).into_iter().filter(|it| matches!(it, CarryNews::Sealed(_)));
    assert_eq!(Vec::from_iter(sealed), [first, second, third].map(CarryNews::Sealed));
}

#[test]
fn a_restart_neither_seals_a_parked_batch_again_nor_loses_its_header() {
    let (mut solo, header, _) = carrying_an_early_batch();
    solo.order(&[opening(0, 1), header]);
    (1..Parking::BLOCKS).for_each(|_| _ = solo.order(&[]));
    assert_eq!(solo.restart().offered(), []);
    solo.order(&lane_of(2, &[1]));
    let head = solo.block(solo.summary().block.0);
    assert_eq!((head.headers.last(), head.counted.len()), (Some(&header), 2));
}

#[test]
fn peers_are_sent_the_headers_that_a_block_has_parked() {
    let (mut solo, taken) = (Solo::with(rules()), lane_of(1, &[0, 2]));
    solo.order(&taken);
    let answers = solo.tell(2, LedgerMessage::WantDecisions(FIRST));
    assert!(any!(answers.ledger(), LedgerMessage::Decided(_, it) if *it == taken));
    let answers = solo.tell(2, LedgerMessage::WantHeaders(FIRST, vec![taken[2].tip()]));
    assert!(any!(answers.ledger(), LedgerMessage::Headers(FIRST, it) if *it == taken));
}

#[test]
fn a_header_that_a_skipped_block_has_parked_is_fetched_from_a_peer_when_it_gets_its_slot() {
    let (rules, taken) = (Rules { window: 1, ..rules() }, lane_of(1, &[0, 2]));
    let (mut ahead, mut solo) = (Solo::with(rules.clone()), Solo::with(rules));
    ahead.order(&taken);
    (0..30).for_each(|_| _ = ahead.order(&[]));
    let target = ahead.block(31);
    for id in OTHERS {
        let (number, ack) = (target.block.number, signer(id).sign(&target.block.statement()));
        solo.send(id, LedgerMessage::Newest(number, ack));
        solo.wait(MOMENT);
    }
    for id in OTHERS {
        solo.send(id, LedgerMessage::RecentBlock(Box::new((*target).clone())));
        solo.tell(
            id,
            LedgerMessage::Ack(BlockNumber(31), signer(id).sign(&target.block.statement())),
        );
    }
    assert_eq!(solo.summary().block, BlockNumber(31));

    let predecessor = lane_of(2, &[1]);
    let mut answers = solo.decide(32, &cut_at(&predecessor[1..]), &predecessor);
    answers.add(solo.wait(SECOND).0);
    let request = LedgerMessage::WantHeaders(FIRST, vec![taken[2].tip()]);
    assert!(answers.ledger().any(|it| *it == request));
    let other_copy = Header { nonce: Digest::of(b"other"), ..taken[2] };
    solo.tell(1, LedgerMessage::Headers(FIRST, vec![other_copy]));
    assert_eq!(solo.summary().block, BlockNumber(31));
    solo.tell(1, LedgerMessage::Headers(FIRST, taken));
    ahead.order(&predecessor);
    assert_eq!((solo.block(32), solo.summary().ordered), (ahead.block(32), Slot(5)));
}

#[test]
fn a_block_commits_to_its_list_and_to_the_headers_that_it_parks() {
    let mut solo = Solo::with(rules());
    solo.order(&lane_of(1, &[0, 2, 3]));
    let block = (*solo.block(1)).clone();
    assert_eq!(codec::decode::<FullBlock>(&codec::encode(&block)).unwrap(), block);
    let forgeries = [
        FullBlock { parked: block.parked[1..].to_vec(), ..block.clone() },
        FullBlock { parked: lane_of(2, &[2, 3])[1..].to_vec(), ..block.clone() },
        FullBlock { parked: Vec::new(), parking: Parking::default(), ..block.clone() },
    ];
    assert!(block.is_consistent() && !forgeries.iter().any(FullBlock::is_consistent));
}

#[test]
fn a_voter_with_a_small_store_counts_parked_batches_in_their_lanes_allowance_but_lets_empty_ones_pass()
 {
    for is_small in [false, true] {
        let mut rules = rules();
        rules.default_quota.unordered_bytes = 10;
        let (mut solo, lane) = (Solo::with(rules), lane_of(1, &[0, 2]));
        solo.disk.contents().is_small = is_small;
        solo.order(&lane);
        let (header, answers) = solo.offer(&lane[2].tip(), b"pay");
        assert_eq!(answers.has_lane_vote(), !is_small);
        assert!(solo.make_offer(empty_offer(child(&header))).has_lane_vote());
        assert_eq!(solo.order(&lane_of(2, &[1])).has_lane_vote(), is_small);
    }
}
