//! A batch whose page is larger than gRPC's libraries take by default.

use std::future::ready;
use std::iter::once;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tidelog_core::{Payment, Slot, Validity};
use tidelog_gateway::api::{Page, ReadRequest};
use tidelog_node::port::Tamper;
use tidelog_node::{Config, Hooks};
use tidelog_protocol::{Input, Ordering, Setup, Step, Summary};
use tokio::sync::{oneshot, watch};

use super::harness::{direct, insist, peak_mb, position, start_with, tampered_in};
use crate::earlier_log::EarlierLog;
use crate::harness::Cluster;

/// With their lengths, this many transactions of one byte make the largest submission.
const TINY: usize = 400_000;

/// An orderer that fills a batch with tiny transactions in place of each submission.
struct Crowding(Box<dyn Ordering>);

impl Ordering for Crowding {
    fn handle(&mut self, now: Duration, mut input: Input) {
        if let Input::Submit { transactions, .. } = &mut input {
            transactions.resize(TINY, "x".into());
        }
        self.0.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        self.0.poll(now)
    }

    fn deadline(&self) -> Duration {
        self.0.deadline()
    }

    fn summary(&self) -> Summary {
        self.0.summary()
    }
}

/// A cluster whose validator 0 crowds its batches, and runs until the sender is dropped.
fn with_crowding(port: Option<Arc<dyn Tamper>>) -> (Cluster, oneshot::Sender<()>) {
    let mut cluster = Cluster::created(4);
    let config = Config::load(&cluster.path(".tidelog/node-0/node.toml")).unwrap();
    let crowding = |honest, _: &Setup| -> Box<dyn Ordering> { Box::new(Crowding(honest)) };
    let hooks = Hooks { ordering: Some(Box::new(crowding)), port, ..Hooks::default() };
    let (stop, stopped) = oneshot::channel();
    let stopped = async { stopped.await.or(Ok(())) };
    std::thread::spawn(move || tidelog_node::run_until(config, hooks, stopped));
    (1..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));
    (cluster, stop)
}

fn all_entries() -> ReadRequest {
    ReadRequest { unsigned: true, ..ReadRequest::default() }
}

fn submit_at(cluster: &Cluster, node: &str) {
    cluster.ok(&["submit", "--node", node, "--no-failover", "--timeout", "120", "x"]);
}

/// Each read ends with the first transaction, and has read the large batch ahead, which takes 48 MB.
#[tokio::test(flavor = "multi_thread")]
async fn reads_that_end_before_a_batch_of_many_tiny_transactions_do_not_each_keep_it() {
    let (cluster, _stop) = with_crowding(None);
    submit_at(&cluster, "1");
    submit_at(&cluster, "0");
    let (gateway, app) = start_with(&cluster, 0, &["--node", "1"]);
    for _ in 0..32 {
        let (_, page) = insist(app.get("/v1/log?from=0&limit=1&current=true&unsigned=true")).await;
        assert_eq!(page["entries"].as_array().unwrap().len(), 1);
    }
    assert!(peak_mb(&gateway) < 1000, "{} MB", peak_mb(&gateway));
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_that_take_parts_do_not_each_keep_a_crowded_batch() {
    followers_do_not_each_keep_it(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_of_whole_batches_do_not_each_keep_a_crowded_batch() {
    followers_do_not_each_keep_it(false).await;
}

async fn followers_do_not_each_keep_it(parts: bool) {
    let (cluster, _stop) = with_crowding(None);
    submit_at(&cluster, "0");
    let (gateway, app) = start_with(&cluster, 0, &["--node", "1"]);
    let mut followers = Vec::new();
    for _ in 0..32 {
        let request = ReadRequest { follow: true, parts, ..all_entries() };
        let mut client =
            app.grpc().max_decoding_message_size(if parts { 4 << 20 } else { 128 << 20 });
        let mut pages = client.read(request).await.unwrap().into_inner();
        while pages.message().await.unwrap().unwrap().entries.is_empty() {}
        followers.push(pages);
    }
    assert!(peak_mb(&gateway) < 1000, "{} MB", peak_mb(&gateway));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stock_client_reads_past_a_batch_of_many_tiny_transactions() {
    let (cluster, _stop) = with_crowding(None);
    submit_at(&cluster, "1");
    submit_at(&cluster, "0");
    let (_gateway, app) = start_with(&cluster, 0, &["--node", "1"]);
    let read = async |from, from_index, limit| -> Vec<Page> {
        let following = ReadRequest { follow: true, parts: true, ..all_entries() };
        let request = ReadRequest { from, from_index, limit, ..following };
        let pages = app.grpc().read(request).await.unwrap().into_inner();
        pages.try_filter(|it| ready(!it.entries.is_empty())).try_collect().await.unwrap()
    };
    let indices = |pages: &[Page]| {
        Vec::from_iter(pages.iter().flat_map(|it| &it.entries).map(|it| it.index as usize))
    };
    let pages = read(0, 0, 2).await;
    assert!(indices(&pages).into_iter().eq(once(0).chain(0..TINY)));
    assert_eq!(pages[0].entries.len(), 1, "a page ends between batches where it can");
    let (last, parts) = pages.split_last().unwrap();
    assert!(parts.len() > 1 && last.next > last.entries[0].slot && last.next <= last.retrieved);

    // The stream breaks after each page in turn.
    for (number, part) in parts.iter().enumerate() {
        let rest = indices(&pages[number + 1..]);
        assert!(indices(&read(part.next, part.next_index, 1).await) == rest);
        assert!(part.next <= last.entries[0].slot, "no slot passes for read before it is whole");
    }
}

/// The pages that a client with a limit of `bytes` gets up to the large batch, if it knows nothing of parts.
async fn read_whole_batches(bytes: usize) -> tonic::Result<Vec<Page>> {
    let (cluster, _stop) = with_crowding(None);
    submit_at(&cluster, "0");
    let (_gateway, app) = start_with(&cluster, 0, &["--node", "1"]);
    let request = ReadRequest { follow: true, limit: 1, ..all_entries() };
    let pages = app.grpc().max_decoding_message_size(bytes).read(request).await?.into_inner();
    pages.try_filter(|it| ready(!it.entries.is_empty())).try_collect().await
}

/// It resumes from `next` alone, and takes all slots before that for read.
#[tokio::test(flavor = "multi_thread")]
async fn an_application_that_knows_nothing_of_parts_gets_whole_batches() {
    let pages = read_whole_batches(128 << 20).await.unwrap();
    assert_eq!(Vec::from_iter(pages.iter().map(|it| it.entries.len())), [TINY]);
    assert!(pages[0].entries[0].slot < pages[0].next && pages[0].next <= pages[0].retrieved);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn whole_batches_need_no_higher_limit() {
    let stock = read_whole_batches(4 << 20).await.map(drop);
    assert!(stock.is_ok(), "known issue: a whole batch can be too large: {stock:?}");
}

/// Has each look back that ends before this slot wait for ever, and counts them.
struct Stalling(watch::Sender<(Slot, usize)>);

impl Tamper for Stalling {
    fn submission(&self, _: &mut tidelog_api::SubmitRequest) {}

    fn answer(&self, _: &mut tidelog_api::SubmitResponse) {}

    fn read(&self, request: &mut tidelog_api::ReadRequest) {
        if request.until > 0 && Slot(request.until) == self.0.borrow().0 {
            (request.from, request.until, request.follow) = (1 << 40, 0, true);
            self.0.send_modify(|(_, stalled)| *stalled += 1);
        }
    }

    fn page(&self, _: &tidelog_api::ReadRequest, _: &mut tidelog_api::Page) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_do_not_hold_a_batch_of_many_tiny_transactions_while_they_look_back() {
    let stalling = watch::Sender::new((Slot(0), 0));
    let mut log = EarlierLog::new();
    let validity = Validity::after(log.save(["first"]), Validity::LONGEST);
    let repeated = Payment::new(validity, b"1", ["bob"], b"1").unwrap();
    log.save([repeated.bytes()]);
    let from = log.save([&repeated.bytes()[..]].into_iter().chain([&b"x"[..]].repeat(TINY - 1)));
    let (cluster, _stop) = tampered_in(log.cut_over(), Stalling(stalling.clone()));
    let (gateway, app) = start_with(&cluster, 0, &["--via", "0"]);
    let request = ReadRequest { from: from.0, follow: true, ..all_entries() };

    stalling.send_replace((from, 0));
    let mut followers = Vec::new();
    for count in 1..=32 {
        followers.push(app.grpc().read(request.clone()).await.unwrap());
        stalling.subscribe().wait_for(|(_, stalled)| *stalled >= count).await.unwrap();
    }
    assert!(peak_mb(&gateway) < 1000, "{} MB", peak_mb(&gateway));

    stalling.send_replace((Slot(0), 0));
    let (_, page) =
        insist(app.get(&format!("/v1/log?from={from}&current=true&unsigned=true"))).await;
    let indices = page["entries"].as_array().unwrap().iter().map(|it| position(it).index as usize);
    assert!(indices.eq(1..TINY), "all but the repeated payment");
}

/// Withholds the slots after this one.
struct Withholding(watch::Sender<Slot>);

impl Tamper for Withholding {
    fn submission(&self, _: &mut tidelog_api::SubmitRequest) {}

    fn answer(&self, _: &mut tidelog_api::SubmitResponse) {}

    fn read(&self, _: &mut tidelog_api::ReadRequest) {}

    fn page(&self, _: &tidelog_api::ReadRequest, page: &mut tidelog_api::Page) {
        page.slots.retain(|it| Slot(it.slot) <= *self.0.borrow());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowded_batch_is_answered_without_waiting_for_the_slots_after_it() {
    let last = watch::Sender::new(Slot(u64::MAX));
    let (cluster, _stop) = with_crowding(Some(Arc::new(Withholding(last.clone()))));
    let crowded = direct(&cluster, 0).submit("x".into()).await.unwrap().position.slot;
    submit_at(&cluster, "1");
    let (_gateway, app) = start_with(&cluster, 0, &["--via", "0"]);
    last.send_replace(crowded);
    let (_, page) =
        insist(app.get(&format!("/v1/log?from={crowded}&current=true&unsigned=true"))).await;
    assert_eq!(page["entries"].as_array().unwrap().len(), TINY);
}
