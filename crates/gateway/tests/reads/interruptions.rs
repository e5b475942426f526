//! Wherever a read is dropped or fails, its pages add up to the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, future, stream};
use tidelog_client::{Client, Options, Select};
use tidelog_core::Slot;
use tidelog_gateway::api::{ReadRequest, gateway_client::GatewayClient};
use tidelog_gateway::reads::{Cursor, Reads, Wanted};
use tokio::time::{Instant, timeout};
use tonic::{Code, Status};

use crate::mirrors::*;
use crate::refutations::serve;
use crate::signed_log::{SignedLog, TOPIC};

const PAID: [&str; 4] = ["1", "2", "3", "4"];
const END: Slot = Slot(5);

fn log() -> Arc<SignedLog> {
    log_of(PAID.map(|it| (batch(it, TOPIC, it), batch(it, TOPIC, it))))
}

fn resume(reads: &Reads, from: Slot) -> Cursor {
    let select = Select { from, topic: Some(TOPIC.into()), ..Select::default() };
    reads.resume(Wanted { select, payer: None, discarded: None }, 1).unwrap()
}

/// Gives the application one page, and returns where it stands.
fn deliver(cursor: &mut Cursor, got: &mut Vec<String>) -> Slot {
    let page = cursor.page(1).unwrap().unwrap();
    got.extend(page.entries.iter().map(|it| String::from_utf8(it.data().into()).unwrap()));
    page.next.slot
}

#[tokio::test]
async fn a_read_that_is_dropped_after_any_number_of_polls_loses_nothing() {
    let log = log();
    let (client, _) = client(&log, [(); 3].map(|()| paged(&truth(&log))), Options::default());
    for afterwards in ["go on", "pause", "poll long", "ask again"] {
        for polls in 0.. {
            // After a first request, the next one's page waits for the check for a fork.
            let (reads, mut got) = (Reads::new(client.clone()), Vec::new());
            let mut cursor = resume(&reads, Slot(0));
            while !cursor.has_advanced() {
                cursor.advance().await.unwrap();
            }
            cursor.pause();
            let read = async { while cursor.advance().await.unwrap() {} };
            let is_finished = after_polls(polls, read).await.is_some();
            let mut next = deliver(&mut cursor, &mut got);
            while next < END {
                match afterwards {
                    "pause" => _ = cursor.pause(),
                    "ask again" => {
                        reads.keep(cursor);
                        cursor = resume(&reads, next);
                    }
                    _ => {}
                }
                match afterwards {
                    "go on" | "pause" => {
                        while !cursor.has_advanced() && cursor.advance().await.unwrap() {}
                    }
                    _ => cursor
                        .fill(1, false, Instant::now() + Duration::from_secs(60))
                        .await
                        .unwrap(),
                }
                next = deliver(&mut cursor, &mut got);
            }
            assert_eq!(got, PAID, "{afterwards}");
            if is_finished {
                break;
            }
        }
    }
}

#[tokio::test]
async fn a_read_whose_sources_all_fail_in_any_way_at_any_slot_loses_nothing() {
    let log = log();
    // With `Ok` the stream ends early, and with `Unknown` its page is false.
    let codes = [
        Code::Unavailable,
        Code::Unauthenticated,
        Code::NotFound,
        Code::FailedPrecondition,
        Code::Ok,
        Code::Unknown,
    ];
    for (code, sound_pages) in codes.into_iter().flat_map(|it| (0..=5).map(move |at| (it, at))) {
        let left = Arc::new(AtomicI32::new(sound_pages));
        let failing = || -> Conduct {
            let (honest, left) = (paged(&truth(&log)), left.clone());
            Box::new(move |id, request| {
                let left = left.clone();
                let pages = honest(id, request).map(move |page| match code {
                    _ if left.fetch_sub(1, Relaxed) > 0 => Some(page),
                    Code::Ok => None,
                    Code::Unknown => Some(page.map(|mut it| {
                        it.attested.iter_mut().for_each(|it| it.acks.clear());
                        it
                    })),
                    code => Some(Err(Status::new(code, "injected"))),
                });
                pages.take_while(|it| future::ready(it.is_some())).map(Option::unwrap).boxed()
            })
        };
        let mirrors = [(); 3].map(|()| two_faced(failing(), reporting(&truth(&log))));
        let reads = Reads::new(client(&log, mirrors, Options::default()).0);
        let (mut next, mut got) = (Slot(0), Vec::new());
        while next < END {
            let mut cursor = resume(&reads, next);
            let before = next;
            if cursor.fill(1, false, Instant::now()).await.is_ok() {
                next = deliver(&mut cursor, &mut got);
            }
            if next == before {
                left.store(i32::MAX, Relaxed);
            }
            reads.keep(cursor);
        }
        assert_eq!(got, PAID, "{code} after {sound_pages} pages");
    }
}

/// Where an application stands after 40 blocks, its tail, and a new client that is slow to read that.
async fn long_tail() -> (Slot, String, Client) {
    let paid = |key: u64| batch(&key.to_string(), TOPIC, "1");
    let log = log_of((1..=40).map(|key| (paid(key), paid(key))));
    let mirrors = [paged(&truth(&log)), paged(&truth(&log)), silent()];
    let first = Reads::new(client(&log, mirrors, Options::default()).0);
    let (mut cursor, mut next, mut tail) = (resume(&first, Slot(0)), Slot(0), None);
    while next <= Slot(40) {
        cursor.fill(1, false, Instant::now()).await.unwrap();
        let page = cursor.page(1).unwrap().unwrap();
        (next, tail) = (page.next.slot, page.tail);
    }

    // Each request hangs after a few pages, as it seems to do on a thin link.
    let slow = || -> Conduct {
        let honest = paged(&truth(&log));
        Box::new(move |id, request| honest(id, request).take(4).chain(stream::pending()).boxed())
    };
    let [one, two] = [(); 2].map(|()| two_faced(slow(), reporting(&truth(&log))));
    (next, tail.unwrap(), client(&log, [one, two, silent()], Options::default()).0)
}

#[tokio::test]
async fn retries_that_each_get_through_a_part_of_a_tail_finish_comparing_it() {
    let (next, tail, client) = long_tail().await;
    let reads = Reads::new(client);
    for _ in 0..300 {
        let mut cursor = resume(&reads, next);
        match timeout(Duration::from_millis(200), reads.compare(&mut cursor, &tail)).await {
            Ok(outcome) => return outcome.unwrap(),
            Err(_) => reads.keep(cursor),
        }
    }
    panic!("each retry begins anew");
}

#[tokio::test]
async fn grpc_calls_that_each_get_through_a_part_of_a_tail_finish_comparing_it() {
    let (next, tail, client) = long_tail().await;
    let mut grpc = GatewayClient::connect(serve(&client).await).await.unwrap();
    let request = ReadRequest { from: next.0, topic: TOPIC.into(), tail, ..Default::default() };
    for _ in 0..25 {
        if let Ok(outcome) = timeout(Duration::from_millis(200), grpc.read(request.clone())).await {
            outcome.unwrap();
            return;
        }
    }
    panic!("each call begins anew");
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_that_take_turns_leave_a_mirror_that_has_nothing_new() {
    let log = log();
    // It answers at once that the log is empty, and then stays silent.
    let cut_off: Conduct = Box::new(|_, _| {
        stream::iter([Ok(tidelog_api::Page::default())]).chain(stream::pending()).boxed()
    });
    let mirrors = [cut_off, paged(&truth(&log)), paged(&truth(&log))];
    let reads = Reads::new(client(&log, mirrors, Options::default()).0);
    let followers = (0..200).map(async |_| {
        let select = Select { topic: Some(TOPIC.into()), follow: true, ..Select::default() };
        let mut cursor = reads.open(Wanted { select, payer: None, discarded: None }, 0).unwrap();
        while !cursor.has_reached(END) {
            cursor.advance().await.unwrap();
        }
    });
    timeout(Duration::from_secs(100), future::join_all(followers)).await.expect("they stay there");
}
