//! Mirrors as sources of the log, beside validators.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ed25519_dalek::SigningKey;
use futures::stream::{self, StreamExt};
use tidelog_api::ReadRequest;
use tidelog_client::{Client, Error, Options, Read, Select};
use tidelog_core::{Addresses, Mirror, Mirrors, Node, NodeId, Operator, ValidatorId};
use tokio::sync::Notify;
use tokio::time::timeout;
use tonic::Status;

use crate::endings::{DEADLINE, raw, raw_page};
use crate::log::{COMMITTEE, Log};
use crate::validator::Script;

fn honest() -> Script {
    Script::Read(Box::new(|request| vec![Ok(Log::new(&request.challenge).page(request.from))]))
}

fn refusing(status: Status) -> Script {
    Script::Read(Box::new(move |_| vec![Err(status.clone())]))
}

fn voting() -> Script {
    refusing(Status::failed_precondition("it only votes"))
}

/// The mirrors are called m10, m20 and so on, after their ids.
fn options(mirrors: impl IntoIterator<Item = Script>, agree: u8) -> Options {
    let mirror = |(id, script): (u8, Script)| Mirror {
        shards: Vec::new(),
        node: Node {
            id: NodeId(id.into()),
            operator: Operator { name: format!("m{id}"), ..Operator::default() },
            addresses: Addresses { peer: String::new(), client: script.serve() },
        },
        signing_key: SigningKey::from_bytes(&[id; 32]).verifying_key().to_bytes(),
    };
    let mirrors = (10..).step_by(10).zip(mirrors).map(mirror).collect();
    Options { mirrors: Mirrors::new(mirrors, agree).unwrap(), ..Options::default() }
}

fn client(validators: Script, options: Options) -> Client {
    Client::new(COMMITTEE.clone(), vec![validators.serve(); 4], options).unwrap()
}

async fn server(client: &Client) -> Result<u16, Error> {
    client.read(Read::default()).next().await.unwrap().map(|page| page.validator.0)
}

#[tokio::test]
async fn mirrors_are_asked_first_once_agree_is_set_or_one_is_named() {
    let two = |agree| options([honest(), honest()], agree);
    let named = |name: &str| Options { mirror: Some(name.into()), ..two(0) };
    assert!(server(&client(honest(), two(1))).await.unwrap() >= 10);
    assert!(server(&client(honest(), two(0))).await.unwrap() < 4);
    assert_eq!(server(&client(honest(), Options { failover: false, ..two(1) })).await.unwrap(), 0);
    assert_eq!(server(&client(honest(), named("m20"))).await.unwrap(), 20);
    let unknown = Client::new(COMMITTEE.clone(), vec![honest().serve(); 4], named("m30"));
    assert!(matches!(unknown, Err(Error::Setup(why)) if why.contains("no mirror is called m30")));
}

fn bad_mirrors() -> Options {
    let skipping = Script::Read(Box::new(|_| vec![Ok(Log::new(&[]).page(1))]));
    let (down, locked) = (Status::unavailable("it is starting"), Status::unauthenticated("who?"));
    options([refusing(down), refusing(locked), skipping], 2)
}

#[tokio::test]
async fn validators_serve_what_no_mirror_does() {
    assert!(server(&client(honest(), bad_mirrors())).await.unwrap() < 4);
}

#[tokio::test]
async fn a_read_that_nobody_serves_says_why_for_each_source() {
    let error = server(&client(voting(), bad_mirrors())).await.unwrap_err();
    for cause in [
        "no mirror serves this read",
        "mirror m10: it is starting",
        "mirror m20: access is denied (who?)",
        "mirror m30: the answer does not verify (it skips or repeats a slot)",
        "validators 0, 1, 2, 3: it only votes",
    ] {
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[tokio::test]
async fn later_reads_do_not_wait_again_for_a_mirror_that_hangs() {
    let asked = Arc::new(AtomicUsize::new(0));
    let count = asked.clone();
    let hung = Script::Stream(Box::new(move |_| {
        (count.fetch_add(1, Relaxed), stream::pending().boxed()).1
    }));
    let client = client(voting(), options([hung, honest()], 1));
    for _ in 0..20 {
        assert_eq!(server(&client).await.unwrap(), 20);
    }
    assert_eq!(asked.load(Relaxed), 1);
}

#[tokio::test]
async fn a_payee_that_polls_leaves_two_mirrors_that_say_the_log_is_empty() {
    let empty = || Script::Read(Box::new(|_| vec![Ok(raw_page(0..0))]));
    let client = client(voting(), options([empty(), empty(), honest()], 2));
    let poll = async || {
        let mut reader = client.entries(Select { unsigned: true, ..Select::default() });
        let first = reader.next().await.unwrap().unwrap().validator;
        while reader.next().await.is_some() {}
        first
    };
    let mut first_sources = Vec::new();
    for _ in 0..100 {
        first_sources.push(poll().await);
    }
    assert_eq!(first_sources[90..], [ValidatorId(30); 10]);
}

#[tokio::test]
async fn of_pages_that_overlap_a_reader_takes_only_what_is_new() {
    let (second_asked, first_read) = (Arc::new(Notify::new()), Arc::new(Notify::new()));
    let (asked, read) = (second_asked.clone(), first_read.clone());
    let after = |event: Arc<Notify>, page| {
        stream::once(async move { (event.notified().await, Ok(page)).1 })
            .chain(stream::pending())
            .boxed()
    };
    let mirror = move |_| after(second_asked.clone(), raw_page(0..2));
    let validator = move |request: ReadRequest| {
        asked.notify_one();
        after(read.clone(), raw_page(request.from..4))
    };
    let options = options([Script::Stream(Box::new(mirror))], 1);
    let mut reader = client(Script::Stream(Box::new(validator)), options).read(raw());
    for expected in [[0, 1], [2, 3]] {
        let page = timeout(DEADLINE, reader.next()).await.unwrap().unwrap().unwrap();
        assert_eq!(Vec::from_iter(page.slots.iter().map(|it| it.slot.0)), expected);
        first_read.notify_one();
    }
}
