//! A client's home answers it, but hears no other validator.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_client::{Client, EntryReader, Options, Outcome, Select};
use tidelog_core::{Payment, Position, Validity};
use tidelog_node::port::{PortConfig, Tamper};
use tokio::sync::Mutex;

use super::payments::{copy, make};
use crate::cluster::{Cluster, LONG, eventually, own_address};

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
struct Parted {
    home: Cluster,
    rest: Cluster,
    reads_at_home: Arc<Reads>,
}

impl Parted {
    async fn start() -> Self {
        let reads_at_home = Arc::new(Reads::default());
        let mut home =
            Cluster::start_at(own_address(), PortConfig::default(), Some(reads_at_home.clone()));
        let mut rest = Cluster::start();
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

    async fn pay(&self) -> (Payment, Position) {
        let payer = self.rest.pinned(1);
        let mut payments = make(&payer, Validity::LONGEST, &[&["alice"]]).await;
        let position = copy(&payer, &payments).await[0];
        (payments.remove(0), position)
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
            let (_, paid) = parted.pay().await;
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
async fn so_is_a_payee_whose_reader_is_never_kept() {
    let parted = Parted::start().await;
    let (client, (_, paid)) = (parted.client(), parted.pay().await);
    let reader = || Mutex::new(client.entries(Select { from: paid.slot, ..Select::default() }));
    eventually(async || poll(&reader()).await.filter(|last| *last == paid)).await;
}

#[tokio::test]
async fn outcomes_are_read_where_the_head_came_from() {
    let parted = Parted::start().await;
    let (payment, paid) = parted.pay().await;
    assert_eq!(parted.client().outcomes(&[payment]).await.unwrap(), [Outcome::Counted(paid)]);
    assert_eq!(parted.reads_at_home.0.load(Ordering::Relaxed), 0);
}
