//! A read returns the log with no gap, repeat or change, and a current one is never stale.

use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_api::slot_proof::Body;
use tidelog_api::{self as api, ReadRequest};
use tidelog_client::{Client, Error, Page, Read};
use tidelog_core::{Batch, Position};
use tonic::Status;

use crate::assert_false;
use crate::log::{BARRIER, INVALID, Log, SLOTS, bytes};
use crate::validator::Script;

const ALL: &str = "1.0=a 1.1=b 1.2=c 1.3=d 1.4=e 3.0=f 3.1=a 3.2=g 5.0=h";

type Requests = Arc<Mutex<Vec<ReadRequest>>>;

/// A client of validators that each turn the true page into what they send, and what they are asked.
fn serving(
    failover: bool,
    send: impl Fn(api::Page) -> Vec<tonic::Result<api::Page>> + Send + Sync + 'static,
) -> (Client, Requests) {
    let requests = Requests::default();
    let asked = requests.clone();
    let answer = move |request: ReadRequest| {
        asked.lock().push(request.clone());
        send(Log::new(&request.challenge).page(request.from))
    };
    (Script::Read(Box::new(answer)).client(failover), requests)
}

async fn pages(client: &Client, read: Read) -> Result<Vec<Page>, Error> {
    let (mut reader, mut pages) = (client.read(read), Vec::new());
    while let Some(page) = reader.next().await {
        pages.push(page?);
    }
    Ok(pages)
}

/// Reads from one validator, which sends a single page after `change` has had its way with it.
async fn read_changed(read: Read, change: fn(&mut api::Page)) -> Result<Vec<Page>, Error> {
    let send = move |mut page| {
        change(&mut page);
        vec![Ok(page)]
    };
    pages(&serving(false, send).0, read).await
}

fn text(pages: &[Page]) -> String {
    let entries = pages.iter().flat_map(Page::entries);
    Vec::from_iter(entries.map(|(at, bytes)| format!("{at}={}", bytes.escape_ascii()))).join(" ")
}

fn at(position: &str) -> Position {
    position.parse().unwrap()
}

fn proof(page: &mut api::Page, slot: usize) -> &mut api::SlotProof {
    page.slots[slot].proof.as_mut().unwrap()
}

fn chain(page: &mut api::Page) -> &mut api::ChainProof {
    proof(page, 0).chain.as_mut().unwrap()
}

fn body(transactions: &[&str]) -> Option<Body> {
    Some(Body::Batch(Batch::of(transactions).unwrap().bytes().clone()))
}

fn current() -> Read {
    Read { current: true, ..Read::default() }
}

#[tokio::test]
async fn a_read_starts_and_stops_inside_slots_and_asks_for_no_more_than_it_needs() {
    let (client, requests) = serving(false, |page| vec![Ok(page)]);
    assert_eq!(text(&pages(&client, Read::default()).await.unwrap()), ALL);
    let part = Read { from: at("1.3"), limit: Some(4), ..Read::default() };
    let read = pages(&client, part).await.unwrap();
    assert_eq!(text(&read), "1.3=d 1.4=e 3.0=f 3.1=a");
    assert_eq!(read[0].next, at("3").slot);
    assert_eq!(Vec::from_iter(requests.lock().iter().map(|it| it.limit)), [0, 7]);
}

#[tokio::test]
async fn limited_reads_that_each_go_on_from_the_last_give_the_log_once() {
    let (client, _) = serving(false, |page| vec![Ok(page)]);
    for limit in 1..=9 {
        let (mut from, mut all) = (Position::default(), Vec::new());
        for _ in 0..9u64.div_ceil(limit) {
            let part = Read { from, limit: Some(limit), ..Read::default() };
            all.extend(pages(&client, part).await.unwrap());
            from = all.last().unwrap().next_position();
        }
        assert_eq!(text(&all), ALL, "{limit} at a time");
    }
}

#[tokio::test]
async fn a_repeat_is_marked_though_its_first_copy_is_before_the_read() {
    let (client, requests) = serving(false, |page| vec![Ok(page)]);
    let read = Read { from: at("3"), limit: Some(3), mark_repeats: Some(2), ..Read::default() };
    let read = pages(&client, read).await.unwrap();
    assert_eq!(text(&read), "3.0=f 3.1=a 3.2=g");
    let repeats = [0, 1, 2].map(|index| read[0].slots[0].repeat_of(index));
    assert_eq!(repeats, [None, Some(at("1.0")), None]);
    assert_eq!(requests.lock()[0].limit, 0);
}

#[tokio::test]
async fn a_batch_must_pass_the_check_for_its_header() {
    let changes: [fn(&mut api::Page); 4] = [
        |page| proof(page, 1).body = body(&["b", "a", "c", "d", "e"]),
        |page| proof(page, 1).body = body(&["a", "b", "c", "d"]),
        |page| proof(page, 1).body = body(&[]),
        |page| proof(page, INVALID).body = body(&["x"]),
    ];
    for change in changes {
        assert_false(read_changed(Read::default(), change).await, "its header's");
    }
}

#[tokio::test]
async fn a_header_must_be_the_one_that_a_chain_lists_at_its_slot() {
    let changes: [fn(&mut api::Page); 4] = [
        |page| page.slots[1].proof = page.slots[3].proof.clone(),
        |page| proof(page, 0).chain = None,
        |page| proof(page, 0).chain = Some(Log::new(&[]).chain(0..1)),
        |page| proof(page, 0).chain = Some(Log::new(&[]).chain(2..3)),
    ];
    for change in changes {
        assert_false(read_changed(Read::default(), change).await, "other bytes");
    }
}

#[tokio::test]
async fn a_valid_batch_cannot_be_called_invalid() {
    fn leaf(page: &mut api::Page) -> &mut api::CheckpointProof {
        proof(page, 1).body = Some(Log::new(&[]).checkpointed(1));
        let Some(Body::Checkpoint(it)) = &mut proof(page, 1).body else { unreachable!() };
        it.log.as_mut().unwrap()
    }
    type Change = fn(&mut api::Page);
    let changes: [(Change, _); 5] = [
        (|page| proof(page, 1).body = proof(page, INVALID).body.clone(), "other bytes"),
        (|page| _ = leaf(page), "header's length"),
        (|page| leaf(page).contents = None, "path of the slot"),
        (|page| leaf(page).checkpoint_root = vec![7; 32].into(), "not its signature"),
        (|page| proof(page, 1).body = Some(Body::Chunks(Default::default())), "its chunks"),
    ];
    for (change, why) in changes {
        assert_false(read_changed(Read::default(), change).await, why);
    }
}

#[tokio::test]
async fn the_transactions_come_from_the_proof_whatever_is_sent_beside_it() {
    let read = read_changed(Read::default(), |page| page.slots[1].transactions = bytes(&["x"]));
    assert_eq!(text(&read.await.unwrap()), ALL);
    let bare = read_changed(Read::default(), |page| page.slots[1].proof = None);
    assert_false(bare.await, "missing");
}

#[tokio::test]
async fn acks_on_the_last_block_prove_only_the_headers_that_hash_to_it() {
    let reordered = read_changed(Read::default(), |page| chain(page).links[0].headers.swap(0, 1));
    assert_false(reordered.await, "path of the header");
    let changes: [fn(&mut api::Page); 3] = [
        |page| chain(page).links[0].block.as_mut().unwrap().first_slot += 1,
        |page| drop(chain(page).links.remove(1)),
        |page| chain(page).links.clear(),
    ];
    for change in changes {
        assert_false(read_changed(Read::default(), change).await, "do not form a chain");
    }
    let cut_short = read_changed(Read::default(), |page| chain(page).links.truncate(1));
    assert_false(cut_short.await, "not its signature");
    let too_few = read_changed(Read::default(), |page| chain(page).acks.truncate(1));
    assert_false(too_few.await, "1 acks");
}

#[tokio::test]
async fn a_slot_may_be_neither_skipped_nor_repeated_and_only_the_first_page_may_be_empty() {
    assert_false(read_changed(Read::default(), |page| drop(page.slots.remove(1))).await, "skips");
    let repeat = |page: &mut api::Page| page.slots.insert(1, page.slots[1].clone());
    assert_false(read_changed(Read::default(), repeat).await, "repeats");

    let empty = || Ok(api::Page::default());
    let (client, _) = serving(false, move |page| vec![empty(), Ok(page)]);
    assert_eq!(text(&pages(&client, Read::default()).await.unwrap()), ALL);
    let (client, _) = serving(false, move |page| vec![empty(), empty(), Ok(page)]);
    assert_false(pages(&client, Read::default()).await, "skips");
}

#[tokio::test]
async fn verified_acks_stand_in_for_those_of_the_same_block_and_of_no_other() {
    let same = read_changed(Read::default(), |page| {
        proof(page, 3).chain = Some(api::ChainProof { acks: Vec::new(), ..chain(page).clone() });
    });
    assert_eq!(text(&same.await.unwrap()), ALL);
    let other = read_changed(Read::default(), |page| {
        let chain = api::ChainProof { acks: Vec::new(), ..Log::new(&[]).chain(0..1) };
        proof(page, 1).chain = Some(chain);
    });
    assert_false(other.await, "0 acks");
}

#[tokio::test]
async fn a_current_read_needs_a_barrier_that_was_made_from_its_challenge_and_is_in_the_log() {
    assert!(read_changed(current(), |_| ()).await.unwrap()[0].current);
    let changes: [fn(&mut api::Page); 3] = [
        |page| page.barrier = None,
        |page| *page = Log::new(b"an earlier challenge").page(0),
        |page| page.barrier.as_mut().unwrap().order = Some(Log::new(&[]).order_proof(0)),
    ];
    for change in changes {
        assert_false(read_changed(current(), change).await, "old log");
    }
    fn order(page: &mut api::Page) -> &mut api::OrderProof {
        page.barrier.as_mut().unwrap().order.as_mut().unwrap()
    }
    assert_false(read_changed(current(), |page| order(page).slot -= 1).await, "path");
    assert_false(read_changed(current(), |page| order(page).acks.clear()).await, "0 acks");
}

#[tokio::test]
async fn a_current_read_must_reach_its_barrier_and_need_go_no_further() {
    fn end_at<const SLOT: usize>(page: &mut api::Page) {
        page.slots.truncate(SLOT);
        page.retrieved = BARRIER as u64;
    }
    assert!(read_changed(current(), end_at::<BARRIER>).await.is_ok());
    assert_false(read_changed(current(), end_at::<{ BARRIER - 1 }>).await, "old log");
    let short = |page: &mut api::Page| page.retrieved = BARRIER as u64 - 1;
    assert_false(read_changed(current(), short).await, "old log");
    assert_false(pages(&serving(false, |_| Vec::new()).0, current()).await, "old log");
}

#[tokio::test]
async fn only_a_raw_read_takes_the_validators_word() {
    let bare = |page: &mut api::Page| page.barrier = None;
    assert!(!read_changed(Read::default(), bare).await.unwrap()[0].current);
    let raw = read_changed(Read { verify: false, ..current() }, |page| {
        page.barrier = None;
        page.slots.truncate(1);
        (page.slots[0].header, page.slots[0].transactions) = (vec![0; 32].into(), bytes(&["x"]));
    });
    let raw = raw.await.unwrap();
    assert!(raw[0].current && text(&raw) == "0.0=x");
}

#[tokio::test]
async fn a_read_that_breaks_after_every_slot_goes_on_where_it_was() {
    let (client, requests) = serving(false, |mut page| {
        let last = page.slots.len() == 1;
        page.slots.truncate(1);
        [Ok(page)].into_iter().chain((!last).then(|| Err(Status::unavailable("gone")))).collect()
    });
    assert_eq!(text(&pages(&client, Read::default()).await.unwrap()), ALL);
    assert_eq!(requests.lock().len(), SLOTS.len());
}

#[tokio::test]
async fn a_read_gives_up_only_when_more_than_the_liars_have_failed_it() {
    let (client, requests) = serving(true, |_| vec![Err(Status::unavailable("gone"))]);
    assert!(matches!(pages(&client, Read::default()).await, Err(Error::Unavailable { .. })));
    assert_eq!(requests.lock().len(), 2);
}

#[tokio::test]
async fn a_follower_outlasts_the_end_of_a_stream_but_not_lies_from_everybody() {
    let follow = Read { follow: true, limit: Some(6), ..Read::default() };
    let (client, _) = serving(false, |mut page| {
        page.slots.truncate(2);
        vec![Ok(page)]
    });
    assert_eq!(text(&pages(&client, follow).await.unwrap()), ALL[..35]);

    let (client, requests) = serving(true, |_| vec![Ok(Log::new(&[]).page(1))]);
    assert_false(pages(&client, follow).await, "skips");
    assert_eq!(requests.lock().len(), 4);
}
