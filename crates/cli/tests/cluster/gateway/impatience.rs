//! An application hangs up on each read long before the gateway has looked back far enough.

use std::sync::Arc;
use std::time::Duration;

use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_core::{Payment, Position, Slot, Validity};
use tidelog_gateway::api;
use tidelog_node::port::Tamper;
use tidelog_node::{Config, Hooks};
use tokio::sync::{oneshot, watch};

use super::harness::*;
use crate::harness::Cluster;

/// Each of these is too large to share a page.
const PAGES: u8 = 16;
const PAGES_UNTIL_IT_HANGS_UP: usize = 4;
const RETRIES: usize = 100;

/// Serves looks back slowly, and counts their pages.
struct Slow(watch::Sender<usize>);

impl Tamper for Slow {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, request: &ReadRequest, _: &mut Page) {
        if request.until > 0 {
            std::thread::sleep(Duration::from_millis(100));
            self.0.send_modify(|pages| *pages += 1);
        }
    }
}

/// A log in which one payment counts from slot `from` on, at `paid`. It takes a long look back to know that.
struct Scene {
    cluster: Cluster,
    from: Slot,
    paid: Position,
    /// How many pages of looks back validator 0 has served.
    served: watch::Receiver<usize>,
    _stop: oneshot::Sender<()>,
}

async fn scene() -> Scene {
    let mut cluster = Cluster::created(4);
    let (pages, served) = watch::channel(0);
    let config = Config::load(&cluster.path(".tidelog/node-0/node.toml")).unwrap();
    let hooks = Hooks { port: Some(Arc::new(Slow(pages))), ..Hooks::default() };
    let (_stop, stopped) = oneshot::channel::<()>();
    let stopped = async { stopped.await.or(Ok(())) };
    std::thread::spawn(move || tidelog_node::run_until(config, hooks, stopped));
    (1..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));

    let payer = direct(&cluster, 1);
    let validity = Validity::after(payer.head().await.unwrap(), Validity::LONGEST);
    let [repeated, new] =
        [b"1", b"2"].map(|key| Payment::new(validity, key, ["bob"], key).unwrap());
    payer.pay(&repeated).await.unwrap();
    let mut from = Slot(0);
    for filler in 0..PAGES {
        from = payer.submit(vec![filler; 600_000].into()).await.unwrap().position.slot.next();
    }
    direct(&cluster, 2).pay(&repeated).await.unwrap();
    let paid = payer.pay(&new).await.unwrap().position();
    Scene { cluster, from, paid, served, _stop }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_retry_of_a_read_goes_on_where_the_last_was_left() {
    let Scene { cluster, from, paid, mut served, _stop } = scene().await;
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    for _ in 0..RETRIES {
        let enough = *served.borrow() + PAGES_UNTIL_IT_HANGS_UP;
        tokio::select! {
            (_, page) = insist(app.get(&format!("/v1/log?from={from}&current=true"))) => {
                let entries = page["entries"].as_array().unwrap();
                return assert_eq!(Vec::from_iter(entries.iter().map(position)), [paid]);
            }
            _ = served.wait_for(|pages| *pages >= enough) => {}
        }
        // The gateway needs a moment to notice, as with any application that backs off.
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("{RETRIES} retries got no page");
}

#[tokio::test(flavor = "multi_thread")]
async fn new_reads_go_on_with_the_look_back_of_dropped_ones_and_do_not_repeat_it() {
    let Scene { cluster, from, paid, mut served, _stop } = scene().await;
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    // Unlike a read over HTTP, a stream leaves no cursor behind.
    let read = async |from: Slot| {
        let request = api::ReadRequest { from: from.0, current: true, ..Default::default() };
        let mut pages = app.grpc().read(request).await.unwrap().into_inner();
        let mut found = Vec::new();
        while let Some(page) = pages.message().await.unwrap() {
            let position = |it: &api::Entry| Position { slot: Slot(it.slot), index: it.index };
            found.extend(page.entries.iter().map(position));
        }
        found
    };
    for _ in 0..RETRIES {
        let enough = *served.borrow() + PAGES_UNTIL_IT_HANGS_UP;
        let found = tokio::select! {
            found = read(from) => Some(found),
            _ = served.wait_for(|pages| *pages >= enough) => None,
        };
        // The validator needs a moment to notice, and serves pages until then.
        tokio::time::sleep(Duration::from_millis(300)).await;
        let Some(found) = found else { continue };
        assert_eq!(found, [paid]);

        let before = *served.borrow();
        assert_eq!(read(paid.slot).await, [paid]);
        assert!(*served.borrow() - before < PAGES_UNTIL_IT_HANGS_UP, "it looked back again");
        return;
    }
    panic!("{RETRIES} reads got no page");
}
