//! Neither a flood of payments nor a validator that trickles stops a reader of what counts (rule E3).
//! These reads are raw, so that the log can be made up.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{self, StreamExt};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidelog_api::{Page, ReadRequest, SlotContent};
use tidelog_client::{Client, EntryReader, Options, Select};
use tidelog_core::{Payment, Position, Slot, Validity};
use tokio::time::{sleep, timeout};

use crate::log::COMMITTEE;
use crate::validator::Script;

const SLOTS: u64 = 120;
const PER_SLOT: usize = 6;
const PER_PAGE: usize = 5;
const SECOND: Duration = Duration::from_secs(1);

pub type Log = Arc<Vec<Vec<Payment>>>;

fn payment(key: u32, head: u64, lifetime: u16) -> Payment {
    Payment::new(Validity::after(Slot(head), lifetime), &key.to_be_bytes(), [""; 0], b"").unwrap()
}

/// Most payments are in it several times, and some copies are too early or too late.
pub fn flood(seed: u64) -> Log {
    let mut rng = StdRng::seed_from_u64(seed);
    let draw = |key| payment(key, rng.random_range(0..SLOTS) / 2, rng.random_range(1..150));
    let payments = Vec::from_iter((0..300).map(draw));
    let slot = |_| Vec::from_iter(payments.sample(&mut rng, PER_SLOT).cloned());
    Arc::new((0..SLOTS).map(slot).collect())
}

pub fn first_copies(log: &Log, from: u64) -> Vec<Position> {
    let (mut met, mut firsts) = (HashSet::new(), Vec::new());
    for (slot, payments) in (0..).map(Slot).zip(&log[..]) {
        for (index, payment) in (0..).zip(payments) {
            if payment.validity().contains(slot) && met.insert(payment.bytes()) && slot.0 >= from {
                firsts.push(Position { slot, index });
            }
        }
    }
    firsts
}

/// The pages of `slots` each from the request's first on, which go on past the end that it names.
pub fn pages(log: &Log, request: &ReadRequest, slots: usize) -> Vec<tonic::Result<Page>> {
    let content = |(slot, payments): (u64, &Vec<Payment>)| SlotContent {
        slot,
        header: vec![0; 32].into(),
        valid: true,
        transactions: payments.iter().map(|it| it.bytes().clone()).collect(),
        ..SlotContent::default()
    };
    let all = Vec::from_iter((0..).zip(&log[..]).skip(request.from as usize).map(content));
    all.chunks(slots).map(|slots| Ok(Page { slots: slots.to_vec(), ..Page::default() })).collect()
}

fn client(log: &Log, remembered_payments: usize) -> Client {
    let log = log.clone();
    // Pages end at other slots in each pass over the log.
    let answer = move |request: ReadRequest| {
        pages(&log, &request, PER_PAGE - (request.from as usize).wrapping_mul(7) % 3)
    };
    Script::Read(Box::new(answer))
        .client_with(Options { remembered_payments, ..Options::default() })
}

pub fn open(client: &Client, from: u64) -> EntryReader {
    client.entries(Select { from: Slot(from), verify: false, unsigned: true, ..Select::default() })
}

pub async fn next_positions(reader: &mut EntryReader) -> Option<Vec<Position>> {
    Some(reader.next().await?.unwrap().entries.iter().map(|it| it.position).collect())
}

#[tokio::test]
async fn however_little_a_reader_may_remember_it_finds_the_same_wherever_it_starts() {
    for (seed, most) in (0..).zip([0, 10, 40, 100, 1000]) {
        let log = flood(seed);
        let client = client(&log, most);
        for from in (0..SLOTS).step_by(13) {
            let (mut reader, mut found) = (open(&client, from), Vec::new());
            while let Some(positions) = next_positions(&mut reader).await {
                assert!(reader.remembered() <= most + PER_PAGE * PER_SLOT);
                found.extend(positions);
                if found.len() % 3 == 0 {
                    reader.resume(false, false);
                }
            }
            assert_eq!(found, first_copies(&log, from), "from {from}, with room for {most}");
        }
    }
}

#[tokio::test]
async fn the_readers_of_one_client_share_what_it_may_remember() {
    const MOST: usize = 200;
    let log = flood(0);
    let client = client(&log, MOST);
    let mut readers = Vec::from_iter((0..8).map(|_| (open(&client.separate(), 0), Vec::new())));
    for _ in 0..SLOTS {
        for (reader, found) in &mut readers {
            found.extend(next_positions(reader).await.unwrap_or_default());
        }
        let total: usize = readers.iter().map(|(reader, _)| reader.remembered()).sum();
        assert!(total <= MOST + readers.len() * (MOST / 64 + PER_PAGE * PER_SLOT), "{total}");
    }
    assert!(readers.iter().all(|(_, found)| *found == first_copies(&log, 0)));
}

#[tokio::test]
async fn a_search_for_earlier_copies_leaves_a_validator_that_trickles() {
    let mut slots = vec![Vec::new(); 1000];
    slots[999] = vec![payment(0, 0, 1000), payment(1, 0, 1000)];
    slots[900] = vec![payment(0, 0, 1000)];
    let (log, has_trickled) = (Arc::new(slots), AtomicBool::new(false));
    let answer = move |request: ReadRequest| {
        let trickles = request.until > 0 && !has_trickled.swap(true, Relaxed);
        let pause = Duration::from_secs(trickles.into());
        let pages = stream::iter(pages(&log, &request, if trickles { 1 } else { 1000 }));
        pages.then(move |page| async move { (sleep(pause).await, page).1 }).boxed()
    };
    let mut reader = open(&Script::Stream(Box::new(answer)).client(true), 999);
    let found = timeout(Duration::from_secs(60), next_positions(&mut reader)).await;
    assert_eq!(found, Ok(Some(vec![Position { slot: Slot(999), index: 1 }])));
}

/// A gateway keeps only so many readers, so with more payees than that each poll has a new one.
#[tokio::test]
async fn a_new_reader_that_finds_nothing_at_home_asks_another_validator_at_once() {
    let (log, has_asked_home) = (Arc::new(vec![vec![payment(0, 0, 9)]; 2]), AtomicBool::new(false));
    let answer = move |request: ReadRequest| match has_asked_home.swap(true, Relaxed) {
        false => vec![Ok(Page::default())],
        true => pages(&log, &request, PER_PAGE),
    };
    let (mut reader, mut found) =
        (open(&Script::Read(Box::new(answer)).client(true), 0), Vec::new());
    while let Some(positions) = next_positions(&mut reader).await {
        found.extend(positions);
    }
    assert_eq!(found, [Position { slot: Slot(1), index: 0 }]);
}

/// The pages that a reader is not taking would fill the window of the connection that all of them use.
#[tokio::test]
async fn readers_that_look_back_at_once_do_not_block_their_connection() {
    let mut slots = vec![Vec::new(); 3];
    slots[2] = vec![payment(0, 0, 1000)];
    let (log, all_have_begun) = (Arc::new(slots), Arc::new(tokio::sync::Barrier::new(8)));
    let answer = move |request: ReadRequest| {
        let pages = stream::iter(pages(&log, &request, 1));
        if request.until > 0 {
            let all_have_begun = all_have_begun.clone();
            let late = async move { (all_have_begun.wait().await, sleep(SECOND).await, pages).2 };
            return stream::once(late).flatten().boxed();
        }
        let bulk = |slot| SlotContent {
            slot,
            header: vec![0; 32].into(),
            valid: true,
            transactions: vec![vec![0; 100_000].into()],
            ..SlotContent::default()
        };
        let page = move |slot| Ok(Page { slots: vec![bulk(slot)], ..Page::default() });
        pages.chain(stream::iter((3..).map(page))).boxed()
    };
    let client = Script::Stream(Box::new(answer)).client(false);
    let read = |_| async { next_positions(&mut open(&client, 2)).await };
    let found = timeout(60 * SECOND, futures::future::join_all((0..8).map(read))).await;
    assert_eq!(found, Ok(vec![Some(vec![Position { slot: Slot(2), index: 0 }]); 8]));
}

/// A gateway resumes a reader for each page that an application asks for.
#[tokio::test]
async fn a_reader_that_is_resumed_for_each_page_does_not_wait_for_a_hung_home_each_time() {
    let log = flood(0);
    let served = log.clone();
    let sound = move |request: ReadRequest| pages(&served, &request, 1);
    let hung = |_| stream::pending().boxed();
    let mut addresses = vec![Script::Read(Box::new(sound)).serve(); 4];
    addresses[0] = Script::Stream(Box::new(hung)).serve();
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    let (mut reader, mut found) = (open(&client, 0), Vec::new());
    let read = async {
        while let Some(positions) = next_positions(&mut reader).await {
            found.extend(positions);
            reader.resume(false, false);
        }
    };
    // That is 12 times the wait for home, and there are 120 pages.
    timeout(60 * SECOND, read).await.unwrap();
    assert_eq!(found, first_copies(&log, 0));
}
