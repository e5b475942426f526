//! Rules F9 and L10: what a block commits to, and whose votes it stops counting.

use tidelog_core::*;

use crate::fixture;

/// The block after `parent` in which these lanes are at the opening of these generations.
fn moving(parent: &FullBlock, lanes: &[(u16, u64)]) -> FullBlock {
    let opening = |&(lane, to): &(u16, u64)| Header::opening(ValidatorId(lane), Generation(to));
    let (headers, mut tips) = (Vec::from_iter(lanes.iter().map(opening)), parent.tips.clone());
    headers.iter().for_each(|header| tips[header.lane.index()] = header.tip());
    parent.child(&Counting::NO_PAYERS, Digest::ZERO, None, headers, tips, Default::default())
}

#[test]
fn a_block_with_other_headers_tips_or_fences_is_not_consistent() {
    let first = fixture::log().block;
    let block = moving(&first, &[(1, 1), (2, 2)]);
    assert!(block.is_consistent());
    for forged in [
        FullBlock { headers: first.headers, ..block.clone() },
        FullBlock { tips: first.tips, ..block.clone() },
        FullBlock { fences: first.fences, ..block.clone() },
        FullBlock { block: Block { slot_count: 3, ..block.block }, ..block.clone() },
    ] {
        assert!(!forged.is_consistent());
    }
}

#[test]
fn a_block_has_its_own_slots_and_no_others() {
    let full = moving(&fixture::log().block, &[(0, 1), (1, 1)]);
    let slots = Vec::from_iter(full.slots());
    assert_eq!(slots, [(Slot(2), &full.headers[0]), (Slot(3), &full.headers[1])]);
    for slot in (0..6).map(Slot) {
        let own = slots.iter().find(|(own, _)| *own == slot).map(|(_, header)| *header);
        assert_eq!((full.header(slot), full.block.contains(slot)), (own, own.is_some()));
    }
}

#[test]
fn a_validator_is_fenced_by_each_generation_but_its_first() {
    let genesis = FullBlock::genesis(Thresholds::of(4));
    let first = moving(&genesis, &[(0, 1), (1, 1), (2, 1)]);
    assert_eq!(first.fences, genesis.fences);
    let third = moving(&moving(&first, &[(1, 2)]), &[(2, 5), (3, 2)]);
    assert_eq!(Vec::from_iter(third.fences.iter()), [0, 2, 3, 0].map(BlockNumber));
    assert_eq!(third.fences.newest(), BlockNumber(3));
    let counts = |as_of| third.fences.counts(ValidatorId(1), BlockNumber(as_of));
    assert_eq!([1, 2, 3].map(counts), [false, true, true]);
}

#[test]
fn a_header_names_its_parent_and_a_later_generation_is_beyond_any_height() {
    let header = fixture::log().header;
    let opening = |generation| Header::opening(header.lane, Generation(generation));
    assert_eq!(header.parent_tip(), opening(1).tip());
    assert_eq!(header.id(), header.tip().id());
    assert!(opening(1).id() < header.id() && header.id() < opening(2).id());
}
