//! Payments that a gateway has sent again are settled in bulk, and none waits for another.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::Signal;
use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_core::Validity;
use tidelog_node::port::Tamper;
use tokio::task::block_in_place;

use super::harness::*;
use crate::harness::Cluster;

async fn from_now(cluster: &Cluster) -> Validity {
    Validity::after(direct(cluster, 1).head().await.unwrap(), Validity::LONGEST)
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_hung_home_had_ordered_is_found_without_it_and_shares_its_proofs() {
    const PAYMENTS: usize = 3000;
    // Several times a payment, and a small part of a receipt.
    const MOST_BYTES_EACH: u64 = 500;
    let cluster = Cluster::running(4);
    let keys = Vec::from_iter((0..PAYMENTS).map(|key| key.to_string()));
    let payments = killed_while_sending(&cluster, &keys, from_now(&cluster).await);
    save_all(&direct(&cluster, 0), &payments).await;
    cluster.signal(0, Signal::STOP);

    let (_gateway, app) = start(&cluster, &["--node", "0"]);
    app.until_metric("pending", 0).await;
    assert!(app.metric("disk_bytes").await < PAYMENTS as u64 * MOST_BYTES_EACH);
    let copies = copies(&cluster, 1).await;
    for (key, payment) in keys.iter().zip(payments).step_by(97) {
        let answer = app.pay(key, "", key).await;
        assert_eq!(proven(&committee(&cluster), &answer), payment);
        assert_eq!(position(&answer), copies[key][0]);
    }
}

/// Serves no read that begins before this slot.
pub struct Withholds(pub Arc<AtomicU64>);

impl Tamper for Withholds {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, request: &mut ReadRequest) {
        if request.from < self.0.load(Relaxed) {
            request.from = request.until;
        }
    }

    fn page(&self, _: &ReadRequest, _: &mut Page) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_whose_slots_cannot_be_read_holds_up_no_other() {
    let withheld = Arc::new(AtomicU64::new(0));
    let (cluster, _stop) = tampered(Withholds(withheld.clone()));
    let old = from_now(&cluster).await;
    killed_while_sending(&cluster, &["old"], old);
    pass(&cluster, old.first()).await;
    let new = killed_while_sending(&cluster, &["new"], from_now(&cluster).await).remove(0);
    withheld.store(new.validity().first().0, Relaxed);

    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    assert_eq!(proven(&committee(&cluster), &app.pay("new", "", "new").await), new);
    assert_eq!(app.state("old").await["state"], "pending");
    app.until_metric("searching", 1).await;
    withheld.store(0, Relaxed);
    app.pay("old", "", "old").await;
    assert_eq!(app.metric("searching").await, 0);
}

/// As behind a thin link: a topic's page takes longer than a search first waits, and whole slots never come.
struct Thin;

impl Tamper for Thin {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, request: &mut ReadRequest) {
        if request.topic.is_none() {
            request.from = request.until;
        }
    }

    fn page(&self, request: &ReadRequest, _: &mut Page) {
        if request.topic.is_some() {
            block_in_place(|| std::thread::sleep(Duration::from_secs(6)));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_ends_on_a_link_that_is_too_thin_for_its_first_timeouts() {
    let (cluster, _stop) = tampered(Thin);
    killed_while_sending(&cluster, &["rent"], from_now(&cluster).await);
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    app.pay("rent", "", "rent").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_could_not_search_says_so_and_takes_no_new_payment() {
    let mut cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    let paid = app.pay("known", "", "10").await;
    let config = ".tidelog/node-0/node.toml";
    cluster.kill(0);
    cluster.edit(config, "\ndata = ", "\nvote_only = true\ndata = ");
    cluster.edit(config, "[limits]", "[limits]\nwhole_log_mb = 1024");
    cluster.start(0);

    app.until_metric("cannot_read", 1).await;
    for request in [app.get("/readyz"), app.post("new", "", "10")] {
        let (status, why) = send(request).await;
        assert_eq!(status, 503);
        assert!(why["detail"].as_str().unwrap().contains("a validator that downloads"), "{why}");
    }
    assert_eq!(send(app.get("/v1/transactions/new")).await.0, 404);
    assert_eq!(send(app.post("known", "", "10")).await, (200, paid));

    cluster.kill(0);
    cluster.edit(config, "vote_only = true", "vote_only = false");
    cluster.start(0);
    app.pay("new", "", "10").await;
}
