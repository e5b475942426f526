//! No answer makes a client take much more memory than the answer's length.

use std::time::Duration;

use bytes::Bytes;
use tidelog_api::submit_response::Outcome;
use tidelog_api::{BarrierProof, Numbers, Page, Refused, SlotContent, Window};
use tidelog_client::{Client, Error, Options, Read};
use tidelog_core::MAX_BATCH_BYTES;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::log::COMMITTEE;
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

fn pinned(address: String, seconds: u64) -> Client {
    let options =
        Options { failover: false, timeout: Duration::from_secs(seconds), ..Options::default() };
    Client::new(COMMITTEE.clone(), vec![address; 4], options).unwrap()
}

#[tokio::test]
async fn a_head_is_not_read_beyond_what_a_head_can_take() {
    let proof = BarrierProof { path: vec![vec![0; 2_000_000].into()], ..BarrierProof::default() };
    let error = pinned(Script::Head(proof.into()).serve(), 5).fresh_head().await.unwrap_err();
    assert!(error.to_string().contains("too large"), "{error}");
}

#[tokio::test]
async fn pings_whose_answers_a_liar_does_not_read_do_not_pile_up() {
    const SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];
    const PING: [u8; 17] = [0, 0, 8, 6, 0, 0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut reader = pinned(listener.local_addr().unwrap().to_string(), 600).read(Read::default());
    tokio::spawn(async move { reader.next().await });
    let (mut liar, _) = listener.accept().await.unwrap();
    liar.write_all(&SETTINGS).await.unwrap();
    let (pings, mut sent) = (PING.repeat(1000), 0);
    while let Ok(Ok(())) = timeout(Duration::from_secs(2), liar.write_all(&pings)).await {
        sent += pings.len();
        assert!(sent < 64 << 20, "it has taken more than the sockets can hold");
    }
    assert!(sent > 0);
}

#[tokio::test]
async fn a_page_of_many_crowded_batches_is_refused_before_it_is_decoded() {
    let transactions = vec![Bytes::new(); MAX_BATCH_BYTES / 3];
    let slot = SlotContent { transactions, ..SlotContent::default() };
    for (batches, why) in [(2, "too many parts"), (4, "too large")] {
        let error = read_raw(vec![slot.clone(); batches]).await.err().unwrap();
        assert!(error.to_string().contains(why), "{error}");
    }
}
