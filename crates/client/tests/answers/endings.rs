//! A follower never ends by itself, and a read that has an end reaches it, beside a liar or on a thin link.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tidelog_api::{Page, ReadRequest, SlotContent};
use tidelog_client::{Client, Error, Options, Read, Select};
use tidelog_core::{Position, Slot, ValidatorId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use crate::log::{COMMITTEE, LONG, Log, end_of_long_log, receipt_of_only};
use crate::validator::Script;

/// It only turns a hang into a failure.
pub const DEADLINE: Duration = Duration::from_secs(120);

pub fn raw() -> Read {
    Read { verify: false, ..Read::default() }
}

pub fn raw_page(slots: std::ops::Range<u64>) -> Page {
    let content = |slot| SlotContent { slot, header: vec![0; 32].into(), ..SlotContent::default() };
    Page { slots: slots.map(content).collect(), ..Page::default() }
}

/// One slot after another for ever, with a pause before each.
fn trickle(request: ReadRequest) -> stream::BoxStream<'static, tonic::Result<Page>> {
    let page = async |slot| (sleep(Duration::from_secs(1)).await, Ok(raw_page(slot..slot + 1))).1;
    stream::iter(request.from..).then(page).boxed()
}

/// A client whose home follows `script`, and whose other validators serve the long log.
fn beside_honest_ones(script: Script) -> Client {
    let honest = |request: ReadRequest| match request.topic {
        Some(_) => vec![Ok(Page { topic: Some(end_of_long_log()), ..Page::default() })],
        None => vec![Ok(raw_page(request.from..LONG))],
    };
    let mut addresses = vec![Script::Read(Box::new(honest)).serve(); 4];
    addresses[0] = script.serve();
    Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap()
}

fn denying() -> Script {
    Script::Read(Box::new(|_| vec![Err(Status::unauthenticated("who are you?"))]))
}

fn locked_port() -> String {
    denying().serve()
}

async fn read_to_end(client: Client, read: Read) {
    let mut reader = client.read(read);
    let all = async {
        while let Some(page) = reader.next().await {
            page.unwrap();
        }
    };
    timeout(DEADLINE, all).await.unwrap();
}

/// The HTTP/2 library ends a connection on which some 35,000 small frames wait for their reader.
#[tokio::test]
async fn a_pinned_reader_that_pauses_under_very_many_tiny_pages_misses_none() {
    const PAGES: u64 = 200_000;
    let (hung_up, mut hang_ups) = tokio::sync::mpsc::unbounded_channel();
    let answer = move |request: ReadRequest| {
        let guard = DropNotice(hung_up.clone());
        let pages = stream::iter(request.from..PAGES).then(move |slot| {
            let _dropped_with_the_stream = &guard;
            async move { (tokio::task::yield_now().await, Ok(raw_page(slot..slot + 1))).1 }
        });
        pages.boxed()
    };
    let mut reader = Script::Stream(Box::new(answer)).client(false).read(raw());
    for slot in 0..PAGES {
        assert_eq!(reader.next().await.unwrap().unwrap().slots[0].slot, Slot(slot));
        if slot == 0 {
            // The pages do not fit in the window, so only the end of the connection ends their stream.
            timeout(DEADLINE, hang_ups.recv()).await.unwrap();
        }
    }
}

struct DropNotice(tokio::sync::mpsc::UnboundedSender<()>);

impl Drop for DropNotice {
    fn drop(&mut self) {
        _ = self.0.send(());
    }
}

/// A reader asks the four in turn, so every fourth request is to the same one.
#[tokio::test]
async fn a_follower_outlasts_one_liar_while_the_others_restart() {
    let asked = AtomicUsize::new(0);
    let answer = move |request: ReadRequest| match asked.fetch_add(1, Relaxed) {
        number if number % 4 == 0 => vec![Ok(Log::new(&[]).page(1))],
        ..20 => vec![Err(Status::unavailable("it is starting"))],
        _ => vec![Ok(Log::new(&[]).page(request.from))],
    };
    let client = Script::Read(Box::new(answer)).client(true);
    let page = client.read(Read { follow: true, ..Read::default() }).next().await;
    assert!(matches!(page, Some(Ok(_))), "{page:?}");
}

#[tokio::test]
async fn a_follower_outlasts_the_denials_of_all_but_its_home() {
    let asked = AtomicUsize::new(0);
    let home = move |request: ReadRequest| match asked.fetch_add(1, Relaxed) {
        ..3 => vec![Err(Status::unavailable("it is starting"))],
        _ => vec![Ok(Log::new(&[]).page(request.from))],
    };
    let mut addresses = vec![locked_port(); 4];
    addresses[0] = Script::Read(Box::new(home)).serve();
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    let page = client.read(Read { follow: true, ..Read::default() }).next().await;
    assert!(matches!(page, Some(Ok(_))), "{page:?}");
}

#[tokio::test]
async fn a_follower_goes_back_to_a_validator_that_once_only_voted() {
    let only_votes = || vec![Err(Status::failed_precondition("it only votes"))];
    let asked = AtomicUsize::new(0);
    let switched = move |request: ReadRequest| match asked.fetch_add(1, Relaxed) {
        0 => only_votes(),
        _ => vec![Ok(Log::new(&[]).page(request.from))],
    };
    let mut addresses = vec![Script::Read(Box::new(move |_| only_votes())).serve(); 4];
    addresses[0] = Script::Read(Box::new(|_| vec![Err(Status::unavailable("it is down"))])).serve();
    addresses[2] = Script::Read(Box::new(switched)).serve();
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    let page =
        timeout(DEADLINE, client.read(Read { follow: true, ..Read::default() }).next()).await;
    assert!(matches!(page, Ok(Some(Ok(_)))), "{page:?}");
}

#[tokio::test]
async fn also_if_for_a_moment_all_only_vote() {
    let asked = AtomicUsize::new(0);
    let answer = move |request: ReadRequest| match asked.fetch_add(1, Relaxed) {
        ..6 => vec![Err(Status::failed_precondition("it only votes"))],
        _ => vec![Ok(Log::new(&[]).page(request.from))],
    };
    let client = Script::Read(Box::new(answer)).client(true);
    let page = client.read(Read { follow: true, ..Read::default() }).next().await;
    assert!(matches!(page, Some(Ok(_))), "{page:?}");
}

#[tokio::test]
async fn a_current_read_ends_at_its_barrier_though_the_stream_stays_open() {
    let answer = |request: ReadRequest| {
        stream::iter([Ok(Log::new(&request.challenge).page(0))]).chain(stream::pending()).boxed()
    };
    let client = Script::Stream(Box::new(answer)).client(false);
    read_to_end(client, Read { current: true, ..Read::default() }).await;
}

#[tokio::test]
async fn a_plain_read_ends_though_every_validator_takes_it_for_one_that_follows() {
    read_to_end(Script::Stream(Box::new(trickle)).client(true), raw()).await;
}

/// No other validator admits the reader, so its turn never ends.
#[tokio::test]
async fn a_home_that_withholds_the_head_once_cannot_draw_a_plain_read_out_for_ever() {
    let mut addresses = vec![Script::Headless(Box::new(denying()), i32::MAX.into()).serve(); 4];
    addresses[0] = Script::Headless(Box::new(Script::Stream(Box::new(trickle))), 1.into()).serve();
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    read_to_end(client, raw()).await;
}

#[tokio::test]
async fn a_follower_leaves_a_validator_that_trickles() {
    let client = beside_honest_ones(Script::Stream(Box::new(trickle)));
    let mut reader = client.read(Read { follow: true, ..raw() });
    let catch_up = async { while reader.next().await.unwrap().unwrap().next.0 < LONG {} };
    timeout(DEADLINE, catch_up).await.unwrap();
}

#[tokio::test]
async fn a_payee_that_polls_is_not_held_by_a_home_that_trickles() {
    let home = Script::Stream(Box::new(|request| trickle(request).take(1).boxed()));
    let mut reader = beside_honest_ones(home).entries(Select {
        verify: false,
        unsigned: true,
        ..Select::default()
    });
    let catch_up = async {
        loop {
            match reader.next().await {
                Some(page) if page.as_ref().unwrap().next.0 == LONG => break,
                Some(_) => {}
                None => reader.resume(false, false),
            }
        }
    };
    timeout(DEADLINE, catch_up).await.unwrap();
}

/// The address of a link to `port` that carries at most 100 KB a second towards the client.
async fn thin_link(port: String) -> String {
    link(port, 100_000).await
}

async fn link(port: String, bytes_per_second: u32) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut asked, mut answered) = client.into_split();
            let (mut answers, mut asks) = TcpStream::connect(&port).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut asked, &mut asks).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; bytes_per_second as usize / 2];
                while let Ok(length @ 1..) = answers.read(&mut buffer).await
                    && answered.write_all(&buffer[..length]).await.is_ok()
                {
                    sleep(Duration::from_secs(length as u64) / bytes_per_second).await;
                }
            });
        }
    });
    address
}

/// The address of a port behind a thin link. It proves no topic, and answers any other read with
/// `page`, padded so that it takes at least `seconds`.
async fn slow_port(mut page: Page, seconds: usize) -> String {
    page.slots[0].transactions = vec![vec![0; 100_000].into(); seconds];
    let answer = move |request: ReadRequest| match request.topic {
        Some(_) => vec![Err(Status::unavailable("too few have downloaded it"))],
        None => vec![Ok(page.clone())],
    };
    thin_link(Script::Read(Box::new(answer)).serve()).await
}

#[tokio::test]
async fn a_page_that_takes_longer_than_any_silence_may_last_arrives() {
    let addresses = vec![slow_port(raw_page(0..1), 21).await; 4];
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    read_to_end(client, raw()).await;
}

#[tokio::test]
async fn a_slow_page_arrives_if_only_home_admits_the_reader() {
    let mut addresses = vec![locked_port(); 4];
    addresses[0] = slow_port(raw_page(0..1), 7).await;
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    read_to_end(client, raw()).await;
}

/// Its answer would come in 20 s. That of a liar could take hours.
#[tokio::test]
async fn a_slow_stranger_does_not_hold_a_reader_whom_all_others_deny() {
    let mut addresses = vec![locked_port(); 4];
    addresses[1] = slow_port(Log::new(&[]).page(0), 20).await;
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    let mut search = client.scan(b"alice", Slot(0)..Slot(2));
    let answer = timeout(DEADLINE, search.next()).await.unwrap().map(drop);
    assert!(matches!(answer, Err(Error::Denied { .. })), "{answer:?}");

    // Also if it is asked before home.
    let mut addresses = vec![Script::NoReceipt(Code::Unauthenticated).serve(); 4];
    addresses[1] =
        link(Script::Receipt(receipt_of_only(&[1; 800_000]).into()).serve(), 40_000).await;
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    let receipt = client.receipt_from(ValidatorId(1), Position::default());
    let answer = timeout(DEADLINE, receipt).await.unwrap().map(drop);
    assert!(matches!(answer, Err(Error::Denied { .. })), "{answer:?}");
}

#[tokio::test]
async fn a_search_reads_whole_slots_at_home_though_a_stranger_has_denied_it_the_topic() {
    let home = |request: ReadRequest| match request.topic {
        Some(_) => vec![Err(Status::unavailable("too few have downloaded it"))],
        None => vec![Ok(Log::new(&[]).page(0))],
    };
    let mut addresses = vec![locked_port(); 4];
    addresses[0] = Script::Read(Box::new(home)).serve();
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    let mut search = client.scan(b"alice", Slot(0)..Slot(2));
    assert!(timeout(DEADLINE, search.next()).await.unwrap().unwrap().is_some());
}

#[tokio::test]
async fn a_search_waits_for_a_page_that_is_arriving() {
    let search = async |failover| {
        let addresses = vec![slow_port(Log::new(&[]).page(0), 12).await; 4];
        let options = Options { failover, timeout: Duration::from_secs(10), ..Options::default() };
        let client = Client::new(COMMITTEE.clone(), addresses, options).unwrap();
        let mut search = client.scan(b"alice", Slot(0)..Slot(2));
        assert!(search.next().await.unwrap().is_some());
    };
    timeout(DEADLINE, async { tokio::join!(search(false), search(true)) }).await.unwrap();
}

/// The address of a port behind a thin link, whose receipt takes at least `seconds`.
async fn port_with_a_slow_receipt(seconds: usize) -> String {
    let receipt = receipt_of_only(&vec![1; 100_000 * seconds]);
    thin_link(Script::Receipt(receipt.into()).serve()).await
}

#[tokio::test]
async fn a_receipt_that_takes_longer_than_any_silence_may_last_arrives() {
    let fetch = async |failover| {
        let addresses = vec![port_with_a_slow_receipt(8).await; 4];
        let options = Options { failover, timeout: Duration::from_secs(5), ..Options::default() };
        let client = Client::new(COMMITTEE.clone(), addresses, options).unwrap();
        client.receipt(Position::default()).await.unwrap();
    };
    timeout(DEADLINE, async { tokio::join!(fetch(false), fetch(true)) }).await.unwrap();
}

/// The one that is down is asked before home's answer is cut off, and again before home's next turn.
#[tokio::test]
async fn one_validator_that_is_down_does_not_count_as_two_while_an_answer_needs_longer() {
    let mut addresses = vec![Script::NoReceipt(Code::FailedPrecondition).serve(); 4];
    addresses[0] = port_with_a_slow_receipt(8).await;
    addresses[1] = Script::NoReceipt(Code::Unavailable).serve();
    let client = Client::new(COMMITTEE.clone(), addresses, Options::default()).unwrap();
    let receipt = client.receipt_from(ValidatorId(1), Position::default());
    timeout(DEADLINE, receipt).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_receipt_arrives_at_3_kb_a_second_too() {
    let port = Script::Receipt(receipt_of_only(&[1; 60_000]).into()).serve();
    let addresses = vec![link(port, 3000).await; 4];
    let options =
        Options { failover: false, timeout: Duration::from_secs(5), ..Options::default() };
    let client = Client::new(COMMITTEE.clone(), addresses, options).unwrap();
    let receipt = timeout(DEADLINE, client.receipt(Position::default())).await.unwrap();
    assert!(receipt.is_ok(), "it was taken for silence: {receipt:?}");
}
