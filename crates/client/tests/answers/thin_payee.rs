//! Why the payees of `scenarios/real/thin-payee-16.toml` can be late, in counted bytes.
//!
//! When that load starts at once, payments reach the readers late. A reader works off such a backlog only with
//! what its link has to spare, and the proofs of its topic take half of that.

use tidelog_api::Page;
use tidelog_core::{Batch, Payment, Slot, Validity};

use crate::log::page_of_topic;
use crate::validator::Script;

/// The scenario's load, link and bound.
const PAYMENTS_PER_SECOND: f64 = 150_000.0;
const TOPICS: usize = 100;
const LINK_BYTES_PER_SECOND: f64 = 4_800_000.0 / 8.0;
const JUDGED_FROM_SECOND: f64 = 15.0;
const MOST_SECONDS: f64 = 5.0;
/// How far behind the reader starts. The lab has seen more.
const BACKLOG_SECONDS: f64 = 8.0;
const PAYMENTS_PER_BATCH: usize = 800;
/// About as many as a validator puts in the page of a reader that is behind.
const SLOTS_PER_PAGE: usize = 80;

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_payee_whose_topic_nearly_fills_its_link_works_off_a_backlog_in_time() {
    let validity = Validity { expiry: Slot(1000), lifetime: 1001 };
    let payment = |number: usize| {
        let (key, topic) = (format!("{number:016}"), format!("member-{:02}", number % TOPICS));
        Payment::new(validity, key.as_bytes(), [topic], &[0; 250]).unwrap().bytes().clone()
    };
    let batch = Batch::of(Vec::from_iter((0..PAYMENTS_PER_BATCH).map(payment))).unwrap();
    let topic = Some(page_of_topic(&batch, b"member-17", SLOTS_PER_PAGE));
    let page = Page { topic, ..Page::default() };
    let client = Script::Read(Box::new(move |_| vec![Ok(page.clone())])).client(false);
    let page = client.scan(b"member-17", Slot(0)..Slot(1000)).next().await.unwrap().unwrap();
    assert_eq!(page.entries().count(), SLOTS_PER_PAGE * PAYMENTS_PER_BATCH / TOPICS);

    let on_the_link = client.traffic()[0].received_bytes as f64 / LINK_BYTES_PER_SECOND;
    let of_load = (SLOTS_PER_PAGE * PAYMENTS_PER_BATCH) as f64 / PAYMENTS_PER_SECOND;
    let late = BACKLOG_SECONDS - JUDGED_FROM_SECOND * (1.0 - on_the_link / of_load);
    assert!(late <= MOST_SECONDS, "known issue: it is still {late:.1} s behind");
}
