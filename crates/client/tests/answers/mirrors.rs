//! Three scripted mirrors of which two must agree, and a validator that serves no topic.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use tidelog_api as api;
use tidelog_client::{Client, Options};
use tidelog_core::*;
use tokio::sync::watch;

use crate::report::{Report, attester};
use crate::signed_log::{self, SignedLog, TOPIC, committee, envelope};
use crate::validator::Script;

pub const ACME: Account = Account(0);

pub type Pages = BoxStream<'static, tonic::Result<api::Page>>;
/// How the mirror with this id answers a read.
pub type Conduct = Box<dyn Fn(u8, api::ReadRequest) -> Pages + Send + Sync>;

pub fn batch(key: &str, topic: &str, data: &str) -> Batch {
    Batch::of([envelope(key, topic, data)]).unwrap()
}

/// The time of the block that has `slot`, in a log of [`log_of`].
pub fn time_of(slot: u64) -> Timestamp {
    (1000 * (slot + 1)).try_into().unwrap()
}

/// Acme's takeover, and then a block for each of `batches`. Beside each is the batch whose topics root Acme signs.
pub fn log_of(batches: impl IntoIterator<Item = (Batch, Batch)>) -> Arc<SignedLog> {
    partly_checked_log(batches, |_| true)
}

/// The same, where only the blocks of some slots have a checked time.
pub fn partly_checked_log(
    batches: impl IntoIterator<Item = (Batch, Batch)>,
    is_checked: fn(u64) -> bool,
) -> Arc<SignedLog> {
    let committee = committee(2);
    let counting = Counting { protocol: Protocol::CURRENT, ..Counting::of(&*committee) };
    let signer = PayerSigner::new(&counting, &signed_log::key(ACME.0)).unwrap();
    let mut head = FullBlock::genesis(counting.thresholds);
    let order = |(height, (batch, signed_for)): (u64, (Batch, Batch))| {
        let timestamp = time_of(height);
        let placement = match head.accounts.get(ACME) {
            Some(tip) => {
                Placement { counter: 1, previous: tip.chain, elapsed: 0, timestamp, height }
            }
            None => Placement::takeover(1, Digest::ZERO),
        };
        let mut header = signer.sign(&counting, placement, &batch).header;
        header.part.topics = TopicIndex::signed(&signed_for).root();
        let header = signer.sign_header(&counting, header);
        let header = Header::carrying(&Tip::none(ValidatorId(0)), &header, Digest::ZERO);
        let (checked, tips) = (is_checked(height).then_some(timestamp), head.tips.clone());
        head = head.child(&counting, Digest::ZERO, checked, vec![header], tips, Bytes::new());
        (head.clone(), batch)
    };
    let slots = (0..).zip([Default::default()].into_iter().chain(batches));
    let (blocks, batches) = slots.map(order).unzip();
    Arc::new(SignedLog { blocks, batches })
}

pub fn truth(log: &SignedLog) -> Report {
    let leaves = (0..log.batches.len()).map(|slot| log.leaf(slot)).collect();
    Report { committee: committee(2), chain: log.chain(), leaves, batches: log.batches.clone() }
}

/// Serves `report`, and attests to it.
pub fn reporting(report: &Report) -> Conduct {
    let report = report.clone();
    Box::new(move |id, request| {
        let (from, end) = (request.from as usize, report.leaves.len());
        let mut page = api::Page { retrieved: end as u64, ..api::Page::default() };
        let blocks = report
            .chain
            .links
            .iter()
            .map(|it| it.block)
            .filter(|it| it.end_slot().0 > request.from);
        if request.attestations {
            let attest = |block| report.attestation(id, &block).into();
            page.attestations = blocks.take(request.limit as usize).map(attest).collect();
        } else if !request.attested {
            return dead()(id, request);
        } else if from < end {
            page.attested = Some(report.page(TOPIC, from..end).into());
        }
        let is_full = request.limit > 0 && page.attestations.len() as u64 == request.limit;
        let rest = stream::pending().take(usize::from(request.follow && !is_full));
        stream::iter([Ok(page)]).chain(rest).boxed()
    })
}

/// The same, with a page for each slot.
pub fn paged(report: &Report) -> Conduct {
    let (whole, report) = (reporting(report), report.clone());
    Box::new(move |id, request| {
        let end = report.leaves.len();
        if !request.attested || request.from as usize >= end {
            return whole(id, request);
        }
        let page = |slot| {
            let attested = Some(report.page(TOPIC, slot..slot + 1).into());
            Ok(api::Page { attested, retrieved: end as u64, ..api::Page::default() })
        };
        let pages = Vec::from_iter((request.from as usize..end).map(page));
        stream::iter(pages).chain(stream::pending().take(request.follow.into())).boxed()
    })
}

/// Acme pays under the keys 1 to 3, each in the slot of that number. In slot 2 it signs as if it
/// paid under another key, and the report says so too.
pub fn false_slot_2() -> (Arc<SignedLog>, Report) {
    let paid = |key| batch(key, TOPIC, "1");
    let log = log_of(
        [("1", "1"), ("2", "false"), ("3", "3")].map(|(key, shown)| (paid(key), paid(shown))),
    );
    let lying = truth(&log).lying(2, Some(paid("false")));
    (log, lying)
}

/// A client of that log whose first `agree` mirrors lie. The others attest once the gate is set to true.
pub fn misled_client(agree: usize) -> (Client, watch::Sender<bool>) {
    let (log, lying) = false_slot_2();
    let (gate, late) = gated(reporting(&truth(&log)));
    let late = two_faced(late_after(&gate, reporting(&truth(&log))), late);
    let second = if agree == 2 { reporting(&lying) } else { dead() };
    let signers = Signers::new([4, 5, 6].map(attester).into(), agree).ok();
    let options = Options { signers, ..Options::default() };
    (client(&log, [reporting(&lying), second, late], options).0, gate)
}

/// It is down until `gate` is set to true.
fn late_after(gate: &watch::Sender<bool>, conduct: Conduct) -> Conduct {
    let is_open = gate.subscribe();
    Box::new(
        move |id, request| {
            if *is_open.borrow() { conduct(id, request) } else { dead()(id, request) }
        },
    )
}

/// The outcome of `call`, unless it takes more than so many `polls`. It is then dropped.
pub async fn after_polls<T>(mut polls: usize, call: impl Future<Output = T>) -> Option<T> {
    let mut call = pin!(call);
    poll_fn(|context| match call.as_mut().poll(context) {
        Poll::Pending if polls == 0 => Poll::Ready(None),
        poll => {
            polls = polls.saturating_sub(1);
            poll.map(Some)
        }
    })
    .await
}

pub fn dead() -> Conduct {
    Box::new(|_, _| stream::iter([Err(tonic::Status::unavailable("it is down"))]).boxed())
}

pub fn silent() -> Conduct {
    Box::new(|_, _| stream::pending().boxed())
}

/// Answers nothing until the gate is set to true.
pub fn gated(conduct: Conduct) -> (watch::Sender<bool>, Conduct) {
    let (gate, is_open) = watch::channel(false);
    let gated = move |id, request| {
        let (mut is_open, pages) = (is_open.clone(), conduct(id, request));
        stream::once(async move { (is_open.wait_for(|it| *it).await.is_ok(), pages).1 })
            .flatten()
            .boxed()
    };
    (gate, Box::new(gated))
}

/// Serves pages in one way, and attests in another.
pub fn two_faced(serves: Conduct, attests: Conduct) -> Conduct {
    Box::new(
        move |id, request| {
            if request.attestations { attests(id, request) } else { serves(id, request) }
        },
    )
}

/// A client that asks the first of `mirrors` first, with the number of whole batches that it has fetched.
pub fn client(
    log: &Arc<SignedLog>,
    mirrors: [Conduct; 3],
    options: Options,
) -> (Client, Arc<AtomicUsize>) {
    client_with_timeout(log, mirrors, Options { timeout: Duration::from_secs(600), ..options })
}

/// The same, with the timeout of `options`.
pub fn client_with_timeout(
    log: &Arc<SignedLog>,
    mirrors: [Conduct; 3],
    options: Options,
) -> (Client, Arc<AtomicUsize>) {
    client_with_shards(log, mirrors, Vec::new(), options)
}

/// The same, where the first mirror has these `shards`.
pub fn client_with_shards(
    log: &Arc<SignedLog>,
    mirrors: [Conduct; 3],
    shards: Vec<Script>,
    options: Options,
) -> (Client, Arc<AtomicUsize>) {
    let fetched = Arc::<AtomicUsize>::default();
    (client_at(Script::Whole(log.clone(), fetched.clone()), mirrors, shards, options), fetched)
}

/// A client to which no validator serves whole batches, with a timeout of so many `seconds`.
pub fn client_without_batches(mirrors: [Conduct; 3], seconds: u64) -> Client {
    let options = Options { timeout: Duration::from_secs(seconds), ..Options::default() };
    client_at(Script::NoReceipt(tonic::Code::Unavailable), mirrors, Vec::new(), options)
}

fn client_at(home: Script, mirrors: [Conduct; 3], shards: Vec<Script>, options: Options) -> Client {
    let listed = |(id, script): (u8, Script)| {
        let client = script.serve();
        let Attester { id, name, key } = attester(id);
        let (operator, peer) = (Operator { name, ..Operator::default() }, String::new());
        Mirror {
            shards: Vec::new(),
            node: Node { id, operator, addresses: Addresses { peer, client } },
            signing_key: key,
        }
    };
    let serve = |(id, conduct): (u8, Conduct)| {
        listed((id, Script::Stream(Box::new(move |request| conduct(id, request)))))
    };
    let mut mirrors = Vec::from_iter((4..).zip(mirrors).map(serve));
    let shard = |Mirror { node, signing_key, .. }| Shard { node, signing_key };
    mirrors[0].shards = (7..).zip(shards).map(listed).map(shard).collect();
    let mirrors = Mirrors::new(mirrors, 2).unwrap();
    let mut addresses = vec![Script::NoReceipt(tonic::Code::Unavailable).serve(); 4];
    addresses[0] = home.serve();
    let options = Options { mirrors, mirror: Some("mirror-4".into()), ..options };
    Client::new(committee(2), addresses, options).unwrap()
}
