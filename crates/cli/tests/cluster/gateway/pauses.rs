//! A gateway that has stood still, as on a machine that hung or was suspended.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use rustix::process::Signal;
use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_node::port::Tamper;
use tokio::sync::oneshot;
use tokio::task::block_in_place;

use super::folders::is_refused;
use super::harness::*;
use crate::harness::{Cluster, Process};

/// Longer than the shortest pause that a gateway notices.
const PAUSE: Duration = Duration::from_secs(3);

/// While it is set, no page of a read goes out, as at a validator whose download is behind.
#[derive(Clone, Default)]
struct Lags(Arc<AtomicBool>);

impl Tamper for Lags {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, _: &mut Page) {
        while self.0.load(SeqCst) {
            block_in_place(|| std::thread::sleep(Duration::from_millis(10)));
        }
    }
}

/// A gateway that has paid, and whose only validator has begun to lag.
struct Story {
    gateway: Process,
    app: App,
    lags: Lags,
    cluster: Cluster,
    _stop: oneshot::Sender<()>,
}

impl Story {
    async fn begin() -> Self {
        let lags = Lags::default();
        let (cluster, _stop) = tampered(lags.clone());
        let (gateway, app) = start(&cluster, &["--via", "0"]);
        app.pay("before", "", "10").await;
        lags.0.store(true, SeqCst);
        Self { gateway, app, lags, cluster, _stop }
    }

    /// Has a copy of the folder pay the key "since".
    async fn pay_at_a_copy(&self) {
        let [from, to] = ["outbox", "copy"].map(|name| self.cluster.path(name));
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
        let (_copy, app) = start_in(&self.cluster, "copy", 1, &["--via", "1"]);
        app.pay("since", "", "10").await;
    }

    /// Retries that key at the original, and ends the lag once a payment would long have been saved.
    async fn status_of_a_retry(&self) -> u16 {
        let retry = tokio::spawn(send(self.app.post("since", "", "10")));
        self.app.state("since").await;
        let head = direct(&self.cluster, 1).fresh_head().await.unwrap();
        pass(&self.cluster, head.plus(10)).await;
        self.lags.0.store(false, SeqCst);
        retry.await.unwrap().0
    }
}

impl Drop for Story {
    fn drop(&mut self) {
        self.lags.0.store(false, SeqCst);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_wakes_up_does_not_pay_what_its_replacement_has_paid() {
    let story = Story::begin().await;
    story.gateway.signal(Signal::STOP);
    tokio::join!(story.pay_at_a_copy(), tokio::time::sleep(PAUSE));
    story.gateway.signal(Signal::CONT);
    assert_ne!(story.status_of_a_retry().await, 200, "it has paid the key again");
    is_refused(&story.app, "since", "a copy of it is in use").await;
    assert_eq!(copies(&story.cluster, 1).await["since"].len(), 1);
}

/// P2: the log makes progress, and three validators download it.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_pays_while_its_only_validator_lags_also_after_a_pause() {
    let story = Story::begin().await;
    story.app.pay("running", "", "10").await;
    story.gateway.signal(Signal::STOP);
    tokio::time::sleep(PAUSE).await;
    story.gateway.signal(Signal::CONT);
    story.app.pay("woken", "", "10").await;
}
