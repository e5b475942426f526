//! What a reader that starts in the middle has to read (rule E3). These reads are raw, so that the log can be made up.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidelog_api::{Match, Page, ReadRequest, SlotContent};
use tidelog_client::{EntryReader, Memo, Options, Select};
use tidelog_core::{Digest, Payment, Position, Slot, Validity};

use crate::log::COMMITTEE;
use crate::validator::Script;

const SLOTS: u64 = 12_000;
const START: u64 = 11_000;
/// What a look back may take: the bytes of about 1,400 slots.
const MOST_BYTES: u64 = 100_000;
/// The copies before the start, but for a few.
const WHOLE: u64 = 2 * START - 10;
const PER_PAGE: u64 = 100;

/// A log, and up to which slot it is served by topic too.
#[derive(Clone)]
struct Served {
    log: Arc<Vec<Vec<Payment>>>,
    signed: u64,
}

fn payment(key: u64, head: u64, topics: &[String]) -> Payment {
    let validity = Validity::after(Slot(head), Validity::LONGEST);
    Payment::new(validity, &key.to_be_bytes(), topics, b"").unwrap()
}

impl Served {
    /// Each slot has an honest payment, and a copy of the one of 50 slots before. `more` are put in too.
    fn new(more: impl IntoIterator<Item = (u64, Payment)>) -> Self {
        let honest = |slot: u64| payment(slot, slot.saturating_sub(100), &["busy".into()]);
        let mut log =
            Vec::from_iter((0..SLOTS).map(|it| vec![honest(it), honest(it.saturating_sub(50))]));
        more.into_iter().for_each(|(slot, payment)| log[slot as usize].push(payment));
        Self { log: Arc::new(log), signed: SLOTS }
    }

    fn pages(&self, request: &ReadRequest) -> Vec<tonic::Result<Page>> {
        let end = if request.until > 0 { request.until } else { SLOTS };
        let starts = (request.from..end).step_by(PER_PAGE as usize);
        starts.map(|from| self.page(request, from, end.min(from + PER_PAGE))).collect()
    }

    fn page(&self, request: &ReadRequest, from: u64, next: u64) -> tonic::Result<Page> {
        let slots = (from..next).map(|slot| (slot, &self.log[slot as usize]));
        let Some(topic) = &request.topic else {
            let content = |(slot, payments): (u64, &Vec<Payment>)| SlotContent {
                slot,
                header: vec![0; 32].into(),
                valid: true,
                transactions: payments.iter().map(|it| it.bytes().clone()).collect(),
                proof: None,
            };
            return Ok(Page { slots: slots.map(content).collect(), ..Page::default() });
        };
        let all = slots.flat_map(|(slot, payments)| (0..).zip(payments).map(move |it| (slot, it)));
        let listed =
            all.filter(|(_, (_, it))| it.listed_under().chain([it.cohort()]).any(|it| it == topic));
        let matches = listed.map(|(slot, (index, it))| Match {
            slot,
            index,
            transaction: it.bytes().clone(),
        });
        let page = Page { matches: matches.collect(), next, ..Page::default() };
        (next <= self.signed).then_some(page).ok_or(tonic::Status::unavailable("no signers"))
    }

    fn reader(&self, from: u64) -> EntryReader {
        let served = self.clone();
        let options =
            Options { failover: false, look_back_bytes: MOST_BYTES, ..Options::default() };
        let client =
            Script::Read(Box::new(move |request| served.pages(&request))).client_with(options);
        client.entries(Select { from: Slot(from), verify: false, ..Select::default() })
    }

    /// The copies that count, worked out from the whole log.
    fn counting(&self) -> Vec<(Position, &Payment)> {
        let (mut met, slots) = (HashSet::new(), (0..).map(Slot).zip(&self.log[..]));
        let all =
            slots.flat_map(|(slot, it)| (0..).map(move |index| Position { slot, index }).zip(it));
        all.filter(|(at, it)| it.validity().contains(at.slot) && met.insert(it.bytes())).collect()
    }

    fn memo(&self, cluster: &Digest, topic: Option<&[u8]>, from: u64, next: u64) -> Memo {
        let counted =
            self.counting().into_iter().filter(|(at, _)| (from..next).contains(&at.slot.0));
        let memo = Memo::new(cluster, topic, Slot(from)..Slot(next), counted.map(|(_, it)| it));
        Memo::from_bytes(&memo.to_bytes()).unwrap()
    }

    /// How many payments of earlier slots a reader with `memos` has to read. It must find just what counts.
    async fn cost(&self, memos: &[Memo]) -> u64 {
        let (mut reader, mut found) = (self.reader(START), Vec::new());
        memos.iter().for_each(|memo| reader.recall(memo));
        let read = Arc::new(AtomicU64::new(0));
        let counter = read.clone();
        let mut reader = reader.keep_only(move |_| counter.fetch_add(1, Relaxed) < u64::MAX);
        while let Some(page) = reader.next().await {
            found.extend(page.unwrap().entries.iter().map(|it| it.position));
        }
        let due = self.counting().into_iter().map(|(at, _)| at).filter(|at| at.slot.0 >= START);
        assert_eq!(found, Vec::from_iter(due));
        read.load(Relaxed) - self.log[START as usize..].iter().flatten().count() as u64
    }
}

/// Two payments of the busiest topic whose validity began with the log. One has counted long ago.
fn stragglers() -> Served {
    let [new, old] = [SLOTS, SLOTS + 1].map(|key| payment(key, 0, &["busy".into()]));
    Served::new([(5, old.clone()), (START, old), (START + 1, new)])
}

#[tokio::test]
async fn a_straggler_is_looked_for_by_its_cohort_as_far_as_somebody_serves_that() {
    let cost = stragglers().cost(&[]).await;
    assert!(cost < 1000, "{cost}");
    let cost = Served { signed: START - 1000, ..stragglers() }.cost(&[]).await;
    assert!((2000..4000).contains(&cost), "{cost}");
    assert!(Served { signed: 0, ..stragglers() }.cost(&[]).await > WHOLE);
}

#[tokio::test]
async fn stragglers_force_the_whole_log_only_once_their_proofs_have_cost_as_much() {
    // With these a slot takes as much as the proofs of 40 cohorts.
    let heavy = (0..START).step_by(10).map(|slot| {
        let validity = Validity::after(Slot(slot), 5);
        (slot, Payment::new(validity, b"heavy", ["busy"], &[0; 10 * 40 * 512]).unwrap())
    });
    let heavy = Vec::from_iter(heavy.map(|(slot, it)| (slot + 1, it)));
    for (count, is_cheap) in [(30, true), (50, false)] {
        let stragglers = (0..count).map(|it| (START + 10 * it, payment(SLOTS + it, it, &[])));
        let cost = Served::new(stragglers.chain(heavy.clone())).cost(&[]).await;
        assert_eq!(cost < WHOLE / 2, is_cheap, "{count} stragglers cost {cost}");
    }
}

#[tokio::test]
async fn a_reader_finds_the_same_among_any_stragglers() {
    for (seed, count) in (0..).zip([1, 3, 10, 16, 17, 30, 100]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let topics = Vec::from_iter((0..count).map(|it: u64| it.to_string()));
        let mut copies = Vec::new();
        for key in SLOTS..SLOTS + 2 * count {
            let topics = Vec::from_iter(topics.sample(&mut rng, key as usize % 3).cloned());
            let payment = payment(key, rng.random_range(0..SLOTS), &topics);
            copies
                .extend([0..SLOTS, START..SLOTS].map(|it| (rng.random_range(it), payment.clone())));
        }
        Served::new(copies).cost(&[]).await;
    }
}

#[tokio::test]
async fn memos_save_a_look_back_as_far_as_they_reach_without_a_gap() {
    let (served, ours) = (Served { signed: 0, ..stragglers() }, COMMITTEE.id());
    let memo = |from, next| served.memo(&ours, None, from, next);
    assert_eq!(served.cost(&[memo(10_990, START), memo(0, 10_990)]).await, 0);
    assert!((19_000..WHOLE).contains(&served.cost(&[memo(10_000, START), memo(0, 9_999)]).await));
    let (foreign, narrow) = (Digest::ZERO, Some(&b""[..]));
    for useless in [
        memo(0, START + 1),
        served.memo(&foreign, None, 0, START),
        served.memo(&ours, narrow, 0, START),
    ] {
        assert!(served.cost(&[useless]).await > WHOLE);
    }
    let mut damaged = memo(0, START).to_bytes().to_vec();
    damaged[1000] ^= 1;
    assert_eq!(Memo::from_bytes(&damaged), None);
}
