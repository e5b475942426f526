//! Voting on the lanes of others (rules L3, L7 to L10 and P6).

use tidelog_core::{BlockNumber, Digest, Header, Height, LaneRates, Statement, ValidatorId};
use tidelog_protocol::Write;
use tidelog_protocol::wire::{DispersalMessage, Offer, SignedHeader};

use crate::harness::*;
use crate::{any, find};

fn payment() -> Offer {
    offer_after(&opening(1, 1).tip(), b"pay alice 10")
}

fn vote_on(header: &Header, block: u64) -> DispersalMessage {
    let (tip, as_of) = (header.tip(), BlockNumber(block));
    DispersalMessage::vote(&tip, as_of, signer(0).vote(&Statement::Batch { tip, as_of }))
}

fn conflict(answers: &Answers) -> Option<Header> {
    find!(answers.dispersal(), DispersalMessage::Conflict(it) => it.header)
}

#[test]
fn a_vote_signs_the_tip_and_a_repeated_offer_gets_it_again_with_no_second_write() {
    let (mut solo, header) = (Solo::new(), payment().signed.header);
    let [first, second] = [(); 2].map(|()| solo.make_offer(payment()));

    assert!([&first, &second].iter().all(|it| it.dispersal().any(|it| *it == vote_on(&header, 0))));
    assert!(
        any!(&first.0.writes, Write::Chunk(of, chunk) if *of == header && *chunk == payment().chunk)
    );
    assert!(second.0.writes.is_empty());
}

#[test]
fn an_offer_gets_no_vote_without_a_true_path_from_its_row_to_prints() {
    let false_prints = signed(Header { prints: Digest([1; 32]), ..payment().signed.header });
    for offer in [
        Offer { signed: false_prints, ..payment() },
        Offer { chunk: payment().chunk.without_row_path(), ..payment() },
    ] {
        assert!(!Solo::new().tell(1, DispersalMessage::Offer(Box::new(offer))).has_lane_vote());
    }
}

#[test]
fn a_false_offer_gets_no_vote_and_its_sender_is_ignored() {
    let header = payment().signed.header;
    let empty = child(&opening(1, 1));
    let offers = [
        (
            "another's signature",
            Offer { signed: SignedHeader::new(header, &*signer(2)), ..payment() },
        ),
        ("another's lane", offer_after(&opening(2, 1).tip(), b"pay alice 10")),
        (
            "another batch's chunk",
            Offer { chunk: offer_after(&header.tip(), b"pay bob 10").chunk, ..payment() },
        ),
        ("generation 0", offer_after(&opening(1, 0).tip(), b"pay alice 10")),
        ("height 0", empty_offer(Header { height: Height(0), ..empty })),
        (
            "a first batch that is no opening",
            empty_offer(Header { nonce: Digest([1; 32]), ..opening(1, 1) }),
        ),
    ];
    for (fault, offer) in offers {
        let mut solo = Solo::new();
        assert!(!solo.tell(1, DispersalMessage::Offer(Box::new(offer))).has_lane_vote(), "{fault}");
        assert_eq!(solo.ignored(), [1], "{fault}");
    }
}

#[test]
fn a_batch_beyond_the_largest_gets_no_vote() {
    let mut rules = asynchronous();
    rules.default_quota.unordered_bytes = 1000;
    let mut solo = Solo::with(rules);
    assert!(solo.offer(&opening(1, 1).tip(), &[7; 997]).1.has_lane_vote());
    assert!(!solo.offer(&opening(2, 1).tip(), &[7; 998]).1.has_lane_vote());
    assert_eq!(solo.ignored(), [2]);
}

#[test]
fn a_liar_is_listened_to_again_after_twenty_seconds() {
    let mut solo = Solo::new();
    solo.make_offer(empty_offer(opening(1, 0)));
    solo.wait(19 * SECOND);
    assert!(!solo.make_offer(payment()).has_lane_vote());
    solo.wait(SECOND);
    assert!(solo.make_offer(payment()).has_lane_vote());
}

#[test]
fn a_second_header_for_a_height_is_answered_with_the_first_and_the_proof_is_kept() {
    let mut solo = Solo::new();
    solo.make_offer(payment());
    assert!(solo.summary().accused.is_empty());
    let (_, answers) = solo.offer(&opening(1, 1).tip(), b"pay bob 10");
    assert_eq!(
        (answers.has_lane_vote(), conflict(&answers)),
        (false, Some(payment().signed.header))
    );

    solo.restart();
    assert_eq!(solo.summary().accused, [ValidatorId(1)]);
}

#[test]
fn a_lower_generation_is_answered_with_the_higher_and_a_lower_height_gets_its_vote() {
    let mut solo = Solo::new();
    let (second, third) = (child(&opening(1, 2)), child(&child(&opening(1, 2))));
    assert!(solo.make_offer(empty_offer(third)).has_lane_vote());
    assert!(solo.make_offer(empty_offer(second)).has_lane_vote());

    let answers = solo.make_offer(payment());
    assert_eq!((answers.has_lane_vote(), conflict(&answers)), (false, Some(third)));
    assert!(solo.summary().accused.is_empty());
}

#[test]
fn a_block_frees_the_allowance_and_nothing_up_to_its_tip_gets_a_vote() {
    let (mut solo, header) = (Solo::with(with_leaders()), payment().signed.header);
    solo.make_offer(payment());
    let (next, _) = solo.offer(&header.tip(), b"pay bob 10");
    assert_eq!(solo.summary().unordered_chunk_bytes, 2 * 64);
    solo.order(&[opening(1, 1), header]);

    for _before_and_after_a_restart in 0..2 {
        assert_eq!(solo.summary().unordered_chunk_bytes, 64);
        assert!(!solo.make_offer(payment()).has_lane_vote());
        assert!(!solo.make_offer(empty_offer(opening(1, 1))).has_lane_vote());
        assert!(solo.tell(1, DispersalMessage::WantVote(next.id(), FIRST)).has_lane_vote());
        solo.restart();
    }
}

#[test]
fn an_offer_beyond_its_lanes_own_rate_of_transactions_waits_for_its_vote() {
    let mut rules = asynchronous();
    let rates = LaneRates { transactions_per_s: Some(1), ..LaneRates::default() };
    rules.lane_rates.insert(ValidatorId(1), rates);
    let mut solo = Solo::with(rules);
    let mut votes_in = |lane| {
        let mut tip = opening(lane, 1).tip();
        [0; 4].map(|_| {
            let (header, answers) = solo.offer(&tip, b"x");
            tip = header.tip();
            answers.has_lane_vote()
        })
    };
    assert_eq!([votes_in(2), votes_in(1)], [[true; 4], [true, true, true, false]]);
    assert!(solo.wait(10 * MOMENT).has_lane_vote());
}

#[test]
fn an_offer_beyond_the_rate_waits_for_its_vote() {
    let mut rules = asynchronous();
    rules.default_quota.bytes_per_s = 1000;
    let mut solo = Solo::with(rules);
    // Two seconds' worth may go at once, so this overdraws the quota by one second.
    let (first, answers) = solo.offer(&opening(1, 1).tip(), &[7; 2997]);
    assert!(answers.has_lane_vote());
    assert!(!solo.offer(&first.tip(), b"pay alice 10").1.has_lane_vote());
    assert!(solo.offer(&opening(2, 1).tip(), b"another lane").1.has_lane_vote());
    assert!(!solo.wait(6 * MOMENT).has_lane_vote());
    assert!(solo.wait(2 * MOMENT).has_lane_vote());
}

#[test]
fn in_a_lane_in_debt_a_small_batch_does_not_overtake_a_large_one() {
    let mut rules = with_leaders();
    rules.default_quota.bytes_per_s = 1000;
    let mut solo = Solo::with(rules);
    let ordered = offer_after(&opening(1, 1).tip(), &[7; 100_000]).signed.header;
    solo.order(&[opening(1, 1), ordered]);
    let (large, answers) = solo.offer(&ordered.tip(), &[7; 997]);
    assert!(!answers.has_lane_vote() && !solo.offer(&large.tip(), b"x").1.has_lane_vote());
    assert!(!solo.wait(16 * MOMENT).has_lane_vote());
    let answers = solo.wait(2 * MOMENT);
    assert_eq!(
        answers.dispersal().filter(|it| matches!(it, DispersalMessage::Vote(..))).count(),
        2
    );
}

#[test]
fn with_no_room_for_chunks_only_offers_that_add_none_get_a_vote() {
    let mut solo = Solo::new();
    solo.make_offer(payment());
    solo.disk.contents().is_full = true;
    assert!(!solo.offer(&opening(2, 1).tip(), b"pay bob 10").1.has_lane_vote());
    assert!(solo.make_offer(payment()).has_lane_vote());
    assert!(solo.make_offer(empty_offer(opening(2, 2))).has_lane_vote());
}

#[test]
fn a_vote_as_of_a_block_waits_for_that_block() {
    let (mut solo, header) = (Solo::with(with_leaders()), payment().signed.header);
    assert!(!solo.make_offer(Offer { as_of: FIRST, ..payment() }).has_lane_vote());
    assert!(solo.order(&[]).dispersal().any(|it| *it == vote_on(&header, 1)));

    let mut ask =
        |from, block| solo.tell(from, DispersalMessage::WantVote(header.id(), BlockNumber(block)));
    assert!(ask(1, 0).dispersal().any(|it| *it == vote_on(&header, 0)));
    assert!(!ask(1, 2).has_lane_vote());
    assert!(!ask(2, 0).has_lane_vote());
}

#[test]
fn only_eight_of_the_largest_offers_wait() {
    let mut rules = with_leaders();
    rules.default_quota.unordered_bytes = 1003;
    let (mut solo, mut parent) = (Solo::with(rules), opening(1, 1).tip());
    for _ in 0..10 {
        let offer = Offer { as_of: FIRST, ..offer_after(&parent, &[7; 1000]) };
        parent = offer.signed.header.tip();
        solo.make_offer(offer);
    }
    let answers = solo.order(&[]);
    // Those at heights 2 and 3 have made way.
    assert_eq!(find!(answers.dispersal(), DispersalMessage::Vote(id, ..) => id.height.0), Some(4));
}

#[test]
fn thirty_four_offers_wait_and_the_lowest_makes_way() {
    let mut solo = Solo::with(with_leaders());
    let headers = std::iter::successors(Some(opening(1, 1)), |it| Some(child(it)));
    for header in headers.take(36) {
        solo.make_offer(Offer { as_of: FIRST, ..empty_offer(header) });
    }
    let answers = solo.order(&[]);
    let heights = answers
        .dispersal()
        .filter_map(|it| find!([it], DispersalMessage::Vote(id, ..) => id.height.0));
    assert_eq!(Vec::from_iter(heights), Vec::from_iter(3..=36));
}

#[test]
fn a_lane_gets_votes_up_to_its_allowance_and_a_new_generation_needs_none() {
    let mut rules = with_leaders();
    rules.default_quota.unordered_bytes = 4_000_000;
    let mut solo = Solo::with(rules);
    let mut tip = opening(1, 1).tip();
    let votes = [999_997, 999_997, 999_997, 999_997, 1].map(|bytes| {
        let (header, answers) = solo.offer(&tip, &vec![7; bytes]);
        tip = header.tip();
        answers.has_lane_vote()
    });
    assert_eq!(votes, [true, true, true, true, false]);

    let mut tip = opening(2, 1).tip();
    let batches = std::iter::from_fn(|| {
        let (header, answers) = solo.offer(&tip, b"small");
        tip = header.tip();
        answers.has_lane_vote().then_some(())
    });
    assert_eq!(batches.take(1000).count(), with_leaders().default_quota.unordered_batches() + 1);

    assert!(solo.make_offer(empty_offer(opening(1, 2))).has_lane_vote());
    assert!(solo.make_offer(empty_offer(opening(2, 2))).has_lane_vote());
}

#[test]
fn a_lane_vote_survives_a_restart() {
    let mut solo = Solo::new();
    assert!(solo.offer(&opening(1, 1).tip(), b"pay alice 10").1.has_lane_vote());
    solo.restart();
    assert!(!solo.offer(&opening(1, 1).tip(), b"pay bob 10").1.has_lane_vote());
    assert_eq!(solo.summary().accused, [opening(1, 1).lane]);
}
