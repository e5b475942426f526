//! Which signed batches wait for their slots, and for how long (rule X21).

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use tidelog_core::*;

use crate::signed_log::{ACME, BOLT, SignedLog, payment};

/// Blocks as rule X21 arranges them. Each header has a place of its own in one lane.
struct Log {
    cluster: SignedLog,
    parking: Parking,
    accounts: Accounts,
    next: NextBlock,
    lane: Tip,
    /// Every header that a block has kept as parked.
    kept: BTreeMap<Tip, Header>,
}

/// A slot, by the height of its batch, and by whether that counts.
type Outcome = (u64, bool);

impl Log {
    fn new() -> Self {
        let (number, first_slot) = (BlockNumber(1), Slot(0));
        Self {
            cluster: SignedLog::empty(Protocol::CURRENT),
            parking: Parking::default(),
            accounts: Accounts::default(),
            next: NextBlock {
                number,
                first_slot,
                is_checked: true,
                follows_checked: true,
                beat: Beat(0),
            },
            lane: Header::opening(ValidatorId(2), Generation(1)).tip(),
            kept: BTreeMap::new(),
        }
    }

    /// One in which `ACME` has taken over, with the chain that it signs, by height.
    fn with_chain(length: u64) -> (Self, Vec<PayerHeader>) {
        let mut log = Self::new();
        let chain = log.chain(ACME, 1, length);
        assert_eq!(log.order(&chain[..1]), [(0, true)]);
        (log, chain)
    }

    /// A takeover, and `length` batches that follow it if it is the next to count.
    fn chain(&self, account: Account, counter: u64, length: u64) -> Vec<PayerHeader> {
        let (counting, signer) = (self.cluster.counting(), self.cluster.signer(account, 0));
        let takeover = Placement::takeover(counter, Digest::of(b"random"));
        let mut chain = vec![signer.sign(&counting, takeover, &Batch::default()).header];
        let mut previous = self.accounts.get(account).map_or(Digest::ZERO, |row| row.chain);
        for height in 1..=length {
            previous = chain[height as usize - 1].chain_after(&counting, &previous);
            let batch = Batch::of([payment(&format!("key-{height}"), "bob")]).unwrap();
            let placement = Placement { previous, height, ..takeover };
            chain.push(signer.sign(&counting, placement, &batch).header);
        }
        chain
    }

    /// `header` as its payer would have signed it after `change`.
    fn changed(&self, mut header: PayerHeader, change: impl Fn(&mut PayerHeader)) -> PayerHeader {
        change(&mut header);
        self.cluster.signer(header.part.account, 0).sign_header(&self.cluster.counting(), header)
    }

    fn carry(&mut self, payer: &PayerHeader) -> Header {
        let header = Header::carrying(&self.lane, payer, Digest::ZERO);
        self.lane = header.tip();
        header
    }

    fn take(&mut self, taken: &[Header]) -> Arrangement {
        let (counting, find) =
            (self.cluster.counting(), |it: &Parked| self.kept.get(&it.tip).copied());
        let block = self.parking.take(&counting, &mut self.accounts, self.next, taken, find);
        let block = block.expect("a block keeps each header that it parks");
        self.kept.extend(block.parked.iter().map(|header| (header.tip(), *header)));
        self.next.number = self.next.number.next();
        self.next.first_slot = self.next.first_slot.plus(block.headers.len() as u64);
        self.next.follows_checked = self.next.is_checked;
        block
    }

    fn order(&mut self, batches: &[PayerHeader]) -> Vec<Outcome> {
        let taken = Vec::from_iter(batches.iter().map(|it| self.carry(it)));
        outcomes(&self.take(&taken))
    }
}

fn outcomes(block: &Arrangement) -> Vec<Outcome> {
    let outcome = |(offset, header): (u32, &Header)| {
        Some((header.payer()?.part.context?.height, block.counted.contains_key(&offset)))
    };
    (0..).zip(&block.headers).filter_map(outcome).collect()
}

fn set_height(height: u64) -> impl Fn(&mut PayerHeader) {
    move |header| header.part.context.as_mut().unwrap().height = height
}

#[test]
fn early_batches_get_their_slots_right_after_their_predecessor() {
    let (mut log, chain) = Log::with_chain(5);
    assert_eq!(log.order(&[chain[3], chain[5]]), []);
    assert_eq!(log.order(&[chain[2], chain[1]]), [(1, true), (2, true), (3, true)]);
    assert_eq!(log.order(&[chain[4]]), [(4, true), (5, true)]);
    assert_eq!(log.parking.list(), []);
}

#[test]
fn replays_and_second_copies_are_stale_at_once_and_take_no_room() {
    let (mut log, chain) = Log::with_chain(3);
    let batches = [chain[1], chain[1], chain[0], chain[3], chain[3]];
    assert_eq!(log.order(&batches), [(1, true), (1, false), (0, false), (3, false)]);
    assert_eq!(log.parking.list().len(), 1);
}

#[test]
fn nobody_but_the_present_writer_can_park_a_batch_in_its_account() {
    let (mut log, chain) = Log::with_chain(2);
    let forged = PayerHeader { count: 2, ..chain[2] };
    let of_another_term = log.changed(chain[2], |it| it.part.term.counter = 9);
    let for_other_parties =
        log.changed(chain[2], |it| it.part.context.as_mut().unwrap().parties = 9);
    assert_eq!(log.order(&[forged, of_another_term, for_other_parties]), [(2, false); 3]);
}

#[test]
fn a_batch_is_parked_only_within_reach_of_its_accounts_height() {
    let (mut log, chain) = Log::with_chain(2);
    let heights = [Room::MOST_AHEAD, Room::MOST_AHEAD + 1, u64::MAX];
    let batches = heights.map(|height| log.changed(chain[2], set_height(height)));
    assert_eq!(log.order(&batches), [(heights[1], false), (heights[2], false)]);
}

#[test]
fn a_payer_that_fills_its_room_leaves_that_of_others_free() {
    let (mut log, chain) = Log::with_chain(3);
    let room = Room::of(&log.cluster.counting());
    let filling = log.changed(chain[2], |it| it.length = room.bytes as u32);
    assert_eq!(log.order(&[filling, chain[3]]), [(3, false)]);
    let other = log.chain(BOLT, 1, 2);
    assert_eq!(log.order(&[other[0], other[2], other[1]]), [(0, true), (1, true), (2, true)]);
}

#[test]
fn the_rooms_of_all_accounts_fit_the_longest_list() {
    for accounts in 1..=Payers::MAX_ACCOUNTS.into() {
        let all = Room::of_all(Thresholds::of(128), accounts);
        assert!((4 * accounts..=Room::MOST_BATCHES).contains(&all.batches), "{accounts}");
    }
}

#[test]
fn by_default_a_dozen_lanes_and_the_room_take_a_hundred_thousand_payments_a_second_of_one_account()
{
    const BYTES_PER_S: u64 = 100_000 * 370;
    for (n, accounts) in [(20, 8), (128, 41)] {
        // A client may use three quarters of a lane.
        let (lane, lanes) = (Quota::for_size(n), 12 * 3 / 4);
        assert!(
            lanes * lane.bytes_per_s >= 3 * BYTES_PER_S
                && lanes * lane.transactions_per_s >= 300_000
        );
        // Three seconds of bytes, and over two of batches at twenty a second.
        let room = Room::of_all(Thresholds::of(n), accounts);
        assert!(room.bytes >= 3 * BYTES_PER_S * accounts as u64 && room.batches >= 48 * accounts);
    }
}

#[test]
fn a_takeover_gives_stale_slots_to_the_parked_batches_of_its_account_alone() {
    let (mut log, chain) = Log::with_chain(3);
    let other = log.chain(BOLT, 1, 2);
    log.order(&[chain[2], chain[3], other[0], other[2]]);
    assert_eq!(log.order(&log.chain(ACME, 2, 0)), [(0, true), (2, false), (3, false)]);
    assert_eq!(log.order(&[other[1]]), [(1, true), (2, true)]);
}

#[test]
fn a_batch_that_has_waited_too_long_gets_a_stale_slot_and_counts_when_it_is_carried_again() {
    let (mut log, chain) = Log::with_chain(2);
    log.order(&[chain[2]]);
    (1..Parking::BLOCKS).for_each(|_| assert_eq!(log.order(&[]), []));
    assert_eq!(log.order(&[]), [(2, false)]);
    assert_eq!(log.order(&[chain[2], chain[1]]), [(1, true), (2, true)]);
}

#[test]
fn where_blocks_are_slow_a_batch_waits_for_only_two_beats() {
    let (mut log, chain) = Log::with_chain(2);
    log.order(&[chain[2]]);
    log.next.beat = Beat(1);
    assert_eq!(log.order(&[]), []);
    log.next.beat = Beat(2);
    assert_eq!(log.order(&[]), [(2, false)]);
}

#[test]
fn nothing_stays_parked_once_a_charter_is_ordered() {
    let (mut log, chain) = Log::with_chain(3);
    log.order(&[chain[2]]);
    let charter = Header { part: Some(HeaderPart::Charter(Digest::ZERO)), ..log.carry(&chain[0]) };
    assert_eq!(outcomes(&log.take(&[charter])), [(2, false)]);
    assert_eq!(log.order(&[chain[3]]), [(3, false)]);
}

#[test]
fn what_an_unchecked_block_has_parked_never_counts_in_a_checked_one() {
    let (mut log, chain) = Log::with_chain(4);
    log.next.is_checked = false;
    // It extends the chain as soon as height 2 has counted, but claims a height that nothing releases.
    let lying = log.changed(chain[3], set_height(9));
    log.order(&[chain[2], lying, chain[4]]);
    assert_eq!(log.order(&[chain[1]]), [(1, true), (2, true)]);
    log.next.is_checked = true;
    assert_eq!(log.order(&[chain[3]]), [(4, false), (9, false), (3, true)]);
}

#[test]
fn no_block_is_made_without_a_header_that_it_releases() {
    let (mut log, chain) = Log::with_chain(2);
    log.order(&[chain[2]]);
    let (taken, other) = ([log.carry(&chain[1])], log.carry(&chain[2]));
    for found in [None, Some(other)] {
        let (mut parking, mut accounts) = (log.parking.clone(), log.accounts.clone());
        let counting = log.cluster.counting();
        assert_eq!(parking.take(&counting, &mut accounts, log.next, &taken, |_| found), None);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_chain_counts_whole_in_whatever_order_its_batches_are_taken(
        heights in Just(Vec::from_iter(1..=Room::MOST_AHEAD as usize)).prop_shuffle(),
        block_size in 1..20usize,
    ) {
        let (mut log, chain) = Log::with_chain(Room::MOST_AHEAD);
        let batches = Vec::from_iter(heights.iter().map(|it| chain[*it]));
        let slots = Vec::from_iter(batches.chunks(block_size).flat_map(|it| log.order(it)));
        prop_assert_eq!(slots, Vec::from_iter((1..=Room::MOST_AHEAD).map(|it| (it, true))));
    }

    /// The pool has two accounts, each with a second term, and a copy of a gateway that signs rivals.
    #[test]
    fn shuffled_dropped_and_repeated_batches_each_get_one_slot_and_the_mark_of_rule_x4(
        blocks in prop::collection::vec(
            (prop::collection::vec(any::<prop::sample::Index>(), 0..12), prop::bool::weighted(0.9)),
            1..40,
        ),
    ) {
        let (mut log, mut pool) = Log::with_chain(12);
        let rivals = pool[1..].iter().map(|it| log.changed(*it, |it| it.part.elapsed = 1));
        pool.extend(Vec::from_iter(rivals));
        pool.extend([log.chain(BOLT, 1, 8), log.chain(BOLT, 2, 3)].concat());
        let (mut judge, mut waiting) = (log.accounts.clone(), BTreeSet::new());
        let idle = (0..Parking::BLOCKS).map(|_| (Vec::new(), true));
        for (picks, is_checked) in blocks.into_iter().chain(idle) {
            let taken = Vec::from_iter(picks.iter().map(|it| log.carry(it.get(&pool))));
            waiting.extend(taken.iter().map(Header::tip));
            log.next.is_checked = is_checked;
            let (first_slot, block) = (log.next.first_slot, log.take(&taken));
            for (offset, header) in (0..).zip(&block.headers) {
                prop_assert!(waiting.remove(&header.tip()), "a header has two slots");
                let (slot, payer) = (first_slot.plus(offset.into()), header.payer().unwrap());
                let before = judge.count(&log.cluster.counting(), slot, &payer);
                prop_assert_eq!(before.as_ref(), block.counted.get(&offset));
            }
            prop_assert_eq!(&waiting, &BTreeSet::from_iter(log.parking.list().iter().map(|it| it.tip)));
        }
        prop_assert!(waiting.is_empty());
        prop_assert_eq!(judge, log.accounts);
    }
}
