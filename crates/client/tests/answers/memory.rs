//! No answer makes a client take much more memory than the answer's length.

use std::time::Duration;

use bytes::Bytes;
use tidelog_api::submit_response::Outcome;
use tidelog_api::{Numbers, Page, Refused, SlotContent, Window};
use tidelog_client::{Error, Read};
use tidelog_core::MAX_BATCH_BYTES;
use tokio::time::{sleep, timeout};

use crate::validator::Script;

async fn read_raw(slots: Vec<SlotContent>) -> Result<tidelog_client::Page, Error> {
    let answer = move |_| vec![Ok(Page { slots: slots.clone(), ..Page::default() })];
    let client = Script::Read(Box::new(answer)).client(false);
    client.read(Read { verify: false, ..Read::default() }).next().await.unwrap()
}

#[tokio::test]
async fn a_page_of_empty_slots_is_refused_before_it_is_decoded() {
    let error = read_raw(vec![SlotContent::default(); 100_000]).await.unwrap_err();
    assert!(error.to_string().contains("too many parts"), "{error}");
}

#[tokio::test]
async fn the_densest_true_page_is_read() {
    // An index takes three bytes of its batch.
    let transactions = vec![Bytes::new(); MAX_BATCH_BYTES / 3];
    let slot = SlotContent { header: vec![0; 32].into(), transactions, ..SlotContent::default() };
    assert_eq!(read_raw(vec![slot]).await.unwrap().slots.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_refuses_what_it_has_not_read_is_left() {
    let numbers = Some(Numbers { first: 0, count: u32::MAX });
    let refusal = Outcome::Refused(Refused { numbers, ..Refused::default() });
    let room = Outcome::Window(Window { bytes: u64::MAX, ..Window::default() });
    let (mut sender, saves) = Script::Deaf(vec![room, refusal]).client(false).pipeline();
    // More than the connection takes unread.
    sender.send(vec![Bytes::from(vec![0; 100_000]); 200]).await.unwrap();
    let is_found_out = async {
        while !matches!(saves.trouble(), Some(Error::FalseAnswer { .. })) {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(Duration::from_secs(60), is_found_out).await.unwrap();
}
