//! A client's home answers it, but hears no other validator.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_client::{Client, EntryReader, Options, Select};
use tidelog_core::{Position, Protocol};
use tidelog_node::port::Tamper;
use tokio::sync::Mutex;

use super::paying::{pay_all, payment, with_payer_under};
use crate::cluster::{Cluster, LONG, eventually};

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

/// Two clusters with the same keys, of which one has only validator 0 and the other all the rest.
/// They have no ticks, which would make their logs differ.
struct Parted {
    home: Cluster,
    rest: Cluster,
    reads_at_home: Arc<Reads>,
}

impl Parted {
    async fn start() -> Self {
        let reads_at_home = Arc::new(Reads::default());
        let mut home = with_payer_under(Protocol::SIGNED, Some(reads_at_home.clone()));
        let mut rest = with_payer_under(Protocol::SIGNED, None);
        home.wait_until_ready().await;
        rest.wait_until_ready().await;
        (1..4).for_each(|id| home.stop(id));
        rest.stop(0);
        Self { home, rest, reads_at_home }
    }

    fn client(&self) -> Client {
        let addresses = [&self.home.addresses[..1], &self.rest.addresses[1..]].concat();
        let options = Options { timeout: LONG, ..Options::default() };
        Client::new(self.rest.committee.clone(), addresses, options).unwrap()
    }

    async fn pay(&self) -> Position {
        pay_all(&self.rest, 1, &[payment(["alice"], b"10")]).await[0]
    }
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
    let parted = Parted::start().await;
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

/// A gateway keeps only so many readers, so with more payees than that each poll has a new one.
#[tokio::test]
async fn a_payee_whose_reader_is_never_kept_is_paid_too() {
    let parted = Parted::start().await;
    let (client, paid) = (parted.client(), parted.pay().await);
    let reader = || Mutex::new(client.entries(Select { from: paid.slot, ..Select::default() }));
    eventually(async || poll(&reader()).await.filter(|last| *last == paid)).await;
}
