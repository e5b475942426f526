//! A client's home answers it, but hears no other validator.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_client::{Client, EntryReader, Select};
use tidelog_core::{Position, Slot};
use tidelog_node::Hooks;
use tidelog_node::port::Tamper;
use tidelog_protocol::{self as protocol, Retriever, Retrieving, retrieval};
use tokio::sync::Mutex;

use super::paying::{pay_all, payment, with_payer};
use crate::cluster::{Cluster, eventually};

#[derive(Default)]
struct Reads(AtomicUsize);

impl Tamper for Reads {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    fn page(&self, _: &ReadRequest, _: &mut Page) {}
}

/// Which parts of home have stopped hearing their peers.
#[derive(Default)]
struct Cut {
    ordering: AtomicBool,
    retrieval: AtomicBool,
    /// Where its log has ended.
    end: OnceLock<Slot>,
}

struct Deaf<T>(T, Arc<Cut>);

impl protocol::Ordering for Deaf<Box<dyn protocol::Ordering>> {
    fn handle(&mut self, now: Duration, input: protocol::Input) {
        if self.1.end.get().is_none() || !matches!(input, protocol::Input::Message { .. }) {
            self.0.handle(now, input);
        }
    }

    fn poll(&mut self, now: Duration) -> protocol::Step {
        let step = self.0.poll(now);
        if self.1.ordering.load(Ordering::Relaxed) {
            self.1.end.get_or_init(|| self.0.summary().ordered);
        }
        step
    }

    fn deadline(&self) -> Duration {
        self.0.deadline()
    }

    fn summary(&self) -> protocol::Summary {
        self.0.summary()
    }
}

impl Retrieving for Deaf<Retriever> {
    fn handle(&mut self, now: Duration, input: retrieval::Input) {
        let is_deaf = self.1.retrieval.load(Ordering::Relaxed);
        if !(is_deaf && matches!(input, retrieval::Input::Message { .. })) {
            self.0.handle(now, input);
        }
    }

    fn poll(&mut self, now: Duration, storage: &dyn retrieval::Storage) -> retrieval::Step {
        self.0.poll(now, storage)
    }

    fn deadline(&self) -> Duration {
        self.0.deadline()
    }

    fn retrieved(&self) -> Slot {
        self.0.retrieved()
    }

    fn behind_since(&self) -> Option<Duration> {
        self.0.behind_since()
    }
}

struct Parted {
    cluster: Cluster,
    reads_at_home: Arc<Reads>,
}

impl Parted {
    /// A validator gathers a checkpoint only for a reader. Without one, it cannot serve a topic even from its own slots.
    async fn start(has_checkpoint: bool) -> Self {
        let (reads_at_home, cut) = (Arc::new(Reads::default()), Arc::new(Cut::default()));
        let (mut cluster, for_ordering, for_retrieval) =
            (with_payer(None), cut.clone(), cut.clone());
        let hooks = Hooks {
            ordering: Some(Box::new(move |it, _| Box::new(Deaf(it, for_ordering.clone())))),
            retrieval: Some(Box::new(|it, _| Box::new(Deaf(it, for_retrieval)))),
            port: Some(reads_at_home.clone()),
            ..Hooks::default()
        };
        cluster.stop(0);
        cluster.run_with(0, hooks);
        cluster.wait_until_ready().await;
        pay_all(&cluster, 0, &[payment(["bob"], b"10")]).await;
        cut.ordering.store(true, Ordering::Relaxed);
        let end = eventually(async || cut.end.get().copied()).await;
        if has_checkpoint {
            let reader = Mutex::new(cluster.pinned(0).entries(of_alice()));
            eventually(async || {
                poll(&reader).await;
                (reader.lock().await.proven_length() >= end).then_some(())
            })
            .await;
        }
        cut.retrieval.store(true, Ordering::Relaxed);
        Self { cluster, reads_at_home }
    }

    fn client(&self) -> Client {
        self.cluster.roaming()
    }

    async fn pay(&self) -> Position {
        pay_all(&self.cluster, 1, &[payment(["alice"], b"10")]).await[0]
    }
}

fn of_alice() -> Select {
    Select { topic: Some("alice".into()), ..Select::default() }
}

/// One plain read to the end, as a gateway makes for each request of a payee. It returns the last entry.
async fn poll(reader: &Mutex<EntryReader>) -> Option<Position> {
    let (mut reader, mut last) = (reader.lock().await, None);
    reader.resume(false, false);
    while let Some(page) = reader.next().await {
        last = page.unwrap().entries.last().map(|entry| entry.position).or(last);
    }
    last
}

#[tokio::test]
async fn a_payee_that_polls_is_paid_all_the_same() {
    let parted = Parted::start(true).await;
    for topic in [None, Some("alice".into())] {
        let reader = Mutex::new(parted.client().entries(Select { topic, ..Select::default() }));
        for _ in 0..2 {
            let paid = parted.pay().await;
            eventually(async || poll(&reader).await.filter(|last| *last == paid)).await;
        }
        // Home is still asked first, so the payee returns there as soon as it has news.
        let before = parted.reads_at_home.0.load(Ordering::Relaxed);
        poll(&reader).await;
        assert!(parted.reads_at_home.0.load(Ordering::Relaxed) > before);
    }
}

#[tokio::test]
async fn a_payee_is_paid_while_its_home_waits_for_a_checkpoint() {
    let parted = Parted::start(false).await;
    let (reader, paid) = (Mutex::new(parted.client().entries(of_alice())), parted.pay().await);
    eventually(async || poll(&reader).await.filter(|last| *last == paid)).await;
}

/// A gateway keeps only so many readers, so with more payees than that each poll has a new one.
#[tokio::test]
async fn a_payee_whose_reader_is_never_kept_is_paid_too() {
    let parted = Parted::start(true).await;
    let (client, paid) = (parted.client(), parted.pay().await);
    let reader = || Mutex::new(client.entries(Select { from: paid.slot, ..Select::default() }));
    eventually(async || poll(&reader()).await.filter(|last| *last == paid)).await;
}
