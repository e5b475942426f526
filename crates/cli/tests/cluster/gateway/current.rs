//! What a page says of the log's end, when the validator is slow or misstates its prefix.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidelog_api::{OrderedBatch, Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_core::ValidatorId;
use tidelog_node::port::Tamper;
use tokio::task::block_in_place;

use super::harness::*;
use crate::harness::Cluster;

/// Does something to each page of a read.
struct Pages(fn(&mut Page));

impl Tamper for Pages {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, page: &mut Page) {
        self.0(page);
    }
}

/// The request is that of docs/tutorial.md, with which Bob "is sure to see all that was saved".
#[tokio::test(flavor = "multi_thread")]
async fn a_current_page_that_is_not_full_has_all_that_was_saved() {
    let slowly = |_: &mut Page| block_in_place(|| std::thread::sleep(Duration::from_secs(3)));
    let (cluster, _stop) = tampered(Pages(slowly));
    // Each of these ends a validator's page.
    let (_other, stranger) = start_in(&cluster, "other", 1, &OTHER_FIRM);
    for key in 0..8 {
        stranger.pay(&key.to_string(), "?topic=bob", &"0".repeat(300_000)).await;
    }

    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    let paid = app.pay("invoice-1", "?topic=bob", "alice pays bob 10").await;
    let (_, page) = insist(app.get("/v1/log?from=0&topic=bob&current=true")).await;
    assert_eq!(page["current"], true);
    assert_eq!(page["entries"].as_array().unwrap().last().map(position), Some(position(&paid)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_overstates_the_log_keeps_no_reader_waiting_for_the_rest() {
    const EXCESS: u64 = 1_000_000_000;
    let (cluster, _stop) = tampered(Pages(|page| page.retrieved += EXCESS));
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    for key in ["1", "2"] {
        app.pay(key, "?topic=bob", "alice pays bob 10").await;
    }
    for query in ["&current=true&limit=1", "&current=true", ""] {
        let (_, page) = insist(app.get(&format!("/v1/log?from=0&topic=bob{query}"))).await;
        assert!(page["retrieved"].as_u64().unwrap() < EXCESS, "{query}: {page}");
    }
    assert_eq!(app.log(0, "&topic=bob").await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_never_ends_beyond_the_prefix_that_it_names() {
    let (cluster, _stop) = tampered(Pages(|page| page.retrieved = 0));
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    app.pay("1", "", "alice pays bob 10").await;
    let page = loop {
        let (_, page) = insist(app.get("/v1/log?from=0")).await;
        if page["next"] != 0 {
            break page;
        }
    };
    assert_eq!(page["retrieved"], page["next"]);
}

/// Python's `read` ends at the least `retrieved` that it is told.
#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_was_read_ahead_long_ago_names_the_present_prefix() {
    let (cluster, _stop) = tampered(Pages(|_| ()));
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    for key in 0..8 {
        app.pay(&key.to_string(), "", "alice pays bob 10").await;
    }
    let (_, first) = insist(app.get("/v1/log?from=0&limit=1")).await;
    let later = position(&app.pay("later", "", "alice pays bob 11").await).slot;
    while direct(&cluster, 0).status(ValidatorId(0)).await.unwrap().retrieved <= later.0 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    // That is how old the figure may be.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (_, second) = insist(app.get(&format!("/v1/log?from={}&limit=1", first["next"]))).await;
    assert!(second["retrieved"].as_u64().unwrap() > later.0, "{second}");
}

/// A validator that has not caught up names no prefix beyond its log, but serves the slots that it has.
#[tokio::test(flavor = "multi_thread")]
async fn such_a_page_comes_also_while_there_is_no_quorum() {
    let mut cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    for key in 0..8 {
        app.pay(&key.to_string(), "", "alice pays bob 10").await;
    }
    let (_, first) = insist(app.get("/v1/log?from=0&limit=1")).await;
    (0..4).for_each(|node| cluster.kill(node));
    (0..2).for_each(|node| cluster.start(node));
    tokio::time::sleep(Duration::from_secs(1)).await;
    let second = insist(app.get(&format!("/v1/log?from={}&limit=1", first["next"])));
    let (_, second) = tokio::time::timeout(Duration::from_secs(60), second).await.unwrap();
    assert_eq!(second["entries"].as_array().unwrap().len(), 1, "{second}");
}

/// Fails a gateway's check for a fork while this is set.
struct Unproven(Arc<AtomicBool>);

impl Tamper for Unproven {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, _: &mut Page) {}

    fn batch(&self, answer: &mut OrderedBatch) {
        answer.order.take_if(|_| self.0.load(Ordering::SeqCst));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_does_not_get_the_prefix_of_a_request_that_ended_in_the_check_for_a_fork() {
    let fails = Arc::new(AtomicBool::new(false));
    let (cluster, _stop) = tampered(Unproven(fails.clone()));
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    app.pay("first", "", "10").await;
    let (_, first) = insist(app.get("/v1/log?from=0&current=true")).await;
    for key in 0..8 {
        app.pay(&key.to_string(), "", "10").await;
    }
    let read = || app.get(&format!("/v1/log?from={}&limit=1&current=true", first["next"]));
    fails.store(true, Ordering::SeqCst);
    assert_eq!(send(read()).await.0, 503);
    fails.store(false, Ordering::SeqCst);

    let later = position(&app.pay("later", "", "10").await).slot;
    let (_, page) = insist(read()).await;
    assert!(page["current"] == true && page["retrieved"].as_u64().unwrap() > later.0, "{page}");
}
