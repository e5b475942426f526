//! Rule R7: a gap is filled only with the chain that ends at a known hash.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::{
    Account, Accounts, Batch, BlockNumber, Counting, Digest, FullBlock, Generation, Header,
    KeyNumber, NumberedKey, Payer, PayerKey, PayerSigner, Payers, Placement, Slot, Thresholds,
    ValidatorId,
};

use super::{INTERVALS, SECOND, at, only, thresholds};
use crate::retrieval::backfill::{Backfill, Backfills, STRETCHES};
use crate::retrieval::requests::Check;
use crate::retrieval::step::{Step, Storage, Task};
use crate::wire::retrieval::Answer;

/// Of so many validators, 333 may lie, and a gap is long from 18 blocks on.
const N: usize = 1000;

/// The disk of a validator that lacks all blocks between the genesis and this one.
struct Gap(Option<FullBlock>, u64);

impl Gap {
    fn before(number: u64) -> Self {
        Self(Some(block(number)), number)
    }
}

fn block(number: u64) -> FullBlock {
    let child = |parent: FullBlock, _| {
        parent.child(
            &Counting::NO_PAYERS,
            Digest::ZERO,
            None,
            Vec::new(),
            parent.tips.clone(),
            "a decision".into(),
        )
    };
    (0..number).fold(FullBlock::genesis(thresholds()), child)
}

impl Storage for Gap {
    fn block(&self, number: BlockNumber) -> Option<Arc<FullBlock>> {
        self.0.clone().filter(|it| it.block.number == number).map(Arc::new)
    }

    fn block_of(&self, _: Slot) -> Option<Arc<FullBlock>> {
        None
    }

    fn first_gap(&self) -> Option<Range<BlockNumber>> {
        Some(BlockNumber(1)..BlockNumber(self.1)).filter(|gap| !gap.is_empty())
    }

    fn durable(&self) -> Slot {
        Slot(0)
    }

    fn first_damaged(&self) -> Option<Range<Slot>> {
        None
    }

    fn first_whole(&self) -> Slot {
        Slot(0)
    }

    fn root(&self, _: Slot) -> Option<Digest> {
        None
    }
}

fn backfill() -> Backfill {
    Backfill::new(Thresholds::of(N), INTERVALS)
}

fn newest_wanted(backfill: &Backfill) -> Option<u64> {
    backfill.wanted().inspect(|(first, _)| assert_eq!(first.0, 1)).map(|(_, last)| last.0)
}

#[test]
fn only_the_consistent_chain_below_the_anchor_is_stored_and_without_its_decisions() {
    let (mut backfill, mut step) = (backfill(), Step::default());
    assert_eq!(backfill.poll(&Gap::before(4), &[], &mut at(0)), None);
    assert_eq!(newest_wanted(&backfill), Some(3));
    let mut answer =
        |last, blocks| backfill.handle_blocks(BlockNumber(last), Answer::Blocks(blocks), &mut step);

    let without_tips = FullBlock { tips: Vec::new(), ..block(3) };
    let [skipping, too_many] = [&[3, 1][..], &[3, 2, 1, 0]].map(|it| it.iter().copied().map(block));
    for blocks in
        [vec![], vec![block(2)], vec![without_tips], skipping.collect(), too_many.collect()]
    {
        assert!(matches!(answer(3, blocks), Check::Failed));
    }
    assert!(matches!(answer(2, vec![block(3)]), Check::Unchecked));
    assert!(matches!(answer(3, [3, 2, 1].map(block).into()), Check::Passed));

    let stored = [1, 2, 3].map(|it| Arc::new(FullBlock { decision: Bytes::new(), ..block(it) }));
    assert!(matches!(only(step.jobs).1, Task::Backfill(blocks) if blocks == stored));
}

/// Blocks 0 to 3. Block 1 has no signed batch. In block 2 a payer takes its account over, and a copy of
/// that batch follows, which does not count. In block 3 it takes over again.
fn signed_chain() -> [FullBlock; 4] {
    let key = PayerKey { secret: [7; 32] };
    let keys = vec![NumberedKey { number: KeyNumber(0), public: key.public() }];
    let payers = Payers::new([Payer { account: Account(0), name: "acme".into(), keys }]).unwrap();
    let counting = Counting { payers: &payers, ..Counting::NO_PAYERS };
    let signer = PayerSigner::new(&counting, &key).unwrap();
    let takeover = |counter| {
        let signed = signer.sign(
            &counting,
            Placement::takeover(counter, Digest::of(b"random")),
            &Batch::default(),
        );
        let parent = Header::opening(ValidatorId(2), Generation(1)).tip();
        Header::carrying(&parent, &signed.header, Digest::ZERO)
    };
    let child = |parent: &FullBlock, headers| {
        parent.child(&counting, Digest::ZERO, None, headers, parent.tips.clone(), Bytes::new())
    };
    let second = child(&block(1), vec![takeover(1), takeover(1)]);
    let third = child(&second, vec![takeover(2)]);
    [block(0), block(1), second, third]
}

/// The hash of each false block is the true one, so only the roots that it covers can show the lie.
#[test]
fn a_block_with_false_marks_or_a_false_table_of_accounts_is_refused() {
    let [_, first, second, third] = signed_chain();
    let (mut backfill, mut step) = (backfill(), Step::default());
    backfill.poll(&Gap(Some(third.clone()), 3), &[], &mut at(0));
    let mut answer = |blocks: [&FullBlock; 2]| {
        let blocks = Answer::Blocks(blocks.map(FullBlock::clone).into());
        backfill.handle_blocks(BlockNumber(2), blocks, &mut step)
    };

    let before = second.counted[&0];
    assert_eq!(second.counted.len(), 1);
    let marked = |marks: &[(u32, Digest)]| FullBlock {
        counted: marks.iter().copied().collect(),
        ..second.clone()
    };
    let with_table = |accounts, full: &FullBlock| FullBlock { accounts, ..full.clone() };
    for (lie, blocks) in [
        ("a mark is missing", [&marked(&[]), &first]),
        ("the copy counts too", [&marked(&[(0, before), (1, before)]), &first]),
        ("the copy counts in its place", [&marked(&[(1, before)]), &first]),
        ("a mark has another chain", [&marked(&[(0, Digest::of(b"another"))]), &first]),
        ("a mark has no slot", [&marked(&[(0, before), (2, before)]), &first]),
        ("the table is empty", [&with_table(Accounts::default(), &second), &first]),
        ("the table is a later one", [&with_table(third.accounts.clone(), &second), &first]),
        (
            "a table precedes the start of signing",
            [&second, &with_table(second.accounts.clone(), &first)],
        ),
    ] {
        assert!(matches!(answer(blocks), Check::Failed), "it is taken though {lie}");
    }

    assert!(matches!(answer([&second, &first]), Check::Passed));
    let stored = [FullBlock { decision: Bytes::new(), ..first }, second].map(Arc::new);
    assert!(matches!(only(step.jobs).1, Task::Backfill(blocks) if blocks == stored));
}

#[test]
fn the_start_of_a_long_gap_is_anchored_by_f_plus_one_equal_hashes() {
    let (mut backfill, gap) = (backfill(), Gap::before(40));
    assert_eq!(
        [(); 2].map(|()| backfill.poll(&gap, &[], &mut at(0))),
        [Some(BlockNumber(17)), None]
    );
    let mut tell = |peers: Range<u16>, number, hash| {
        for peer in peers.map(ValidatorId) {
            backfill.handle_hash(peer, BlockNumber(number), Answer::BlockHash(hash));
        }
        newest_wanted(&backfill)
    };
    let true_hash = block(17).block.hash();
    assert_eq!(tell(0..334, 16, block(16).block.hash()), None);
    assert_eq!([(); 2].map(|()| tell(0..333, 17, Digest::ZERO)), [None; 2]);
    assert_eq!(tell(333..666, 17, true_hash), None);
    assert_eq!(tell(666..667, 17, true_hash), Some(17));
}

#[test]
fn if_the_peers_do_not_agree_the_block_after_the_gap_is_the_anchor() {
    let (mut backfill, gap) = (backfill(), Gap::before(40));
    backfill.poll(&gap, &[], &mut at(0));
    backfill.poll(&gap, &[], &mut at(1));
    assert_eq!(newest_wanted(&backfill), Some(39));
}

/// Has the blocks of the gap before block 4 `stored`, or not, after five seconds.
fn store(backfill: &mut Backfill, stored: bool) {
    let mut step = Step::default();
    backfill.handle_blocks(BlockNumber(3), Answer::Blocks(vec![block(3)]), &mut step);
    backfill.stored(5 * SECOND, &only(step.jobs).0, stored);
}

#[test]
fn after_any_failure_it_wakes_up_and_tries_again() {
    let failures: [fn(&mut Backfill); 3] = [
        |it| it.retry_later(&mut at(5)),
        |it| store(it, false),
        |it| {
            let mut timer = at(5);
            store(it, true);
            it.poll(&Gap(None, 4), &[], &mut timer);
            assert_eq!(timer.next, Some(6 * SECOND));
        },
    ];
    for fail in failures {
        let (mut backfill, gap) = (backfill(), Gap::before(4));
        backfill.poll(&gap, &[], &mut at(0));
        fail(&mut backfill);
        let wanted =
            [5, 6].map(|now| (backfill.poll(&gap, &[], &mut at(now)), newest_wanted(&backfill)).1);
        assert_eq!(wanted, [None, Some(3)]);
    }
}

#[test]
fn a_gap_that_opens_later_is_found() {
    let mut backfill = backfill();
    backfill.poll(&Gap::before(1), &[], &mut at(0));
    backfill.look();
    backfill.poll(&Gap::before(4), &[], &mut at(0));
    assert_eq!(newest_wanted(&backfill), Some(3));
}

#[test]
fn a_long_gap_is_filled_in_stretches_side_by_side_and_only_one_search_falls_back_on_its_end() {
    let (mut all, disk) = (Backfills::new(Thresholds::of(N), INTERVALS), Gap::before(100));
    let mut poll = |now| {
        let polled = (0..STRETCHES).map(|place| all.poll((place, true), &disk, &mut at(now)));
        (Vec::from_iter(polled.flatten().map(|it| it.0)), all.0.each_ref().map(Backfill::wanted))
    };
    assert_eq!(poll(0), (vec![17, 34, 51, 68], [None; STRETCHES]));
    // No f + 1 peers have agreed on any of those hashes.
    assert_eq!(poll(1000).1, [Some((BlockNumber(1), BlockNumber(99))), None, None, None]);
}
