//! What an honest validator's port makes of a lying owner's batches (rules F6, O7 and P9).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use tidelog_client::{Error, Read, Status};
use tidelog_core::{
    Batch, BlockNumber, Chunk, Commitment, Digest, Encoding, Fingerprinter, Generation, Header,
    HeaderPart, Layout, OrderProof, Position, Proof, Receipt, Slot, Thresholds, Timestamp,
    ValidatorId, Verifier, Vote, WholeBatch, chunk_tree, row_tree,
};
use tidelog_node::Hooks;
use tidelog_protocol::wire::{
    AvailabilityCertificate, DispersalMessage, Message, Offer, SignedHeader,
};
use tidelog_protocol::{
    Event, Input, Ordering, Outgoing, Retriever, Retrieving, Setup, Step, Summary, retrieval,
};
use tokio::sync::mpsc;

use super::http::get;
use super::raw::soon;
use crate::cluster::{Cluster, eventually, read, save};

const LIAR: ValidatorId = ValidatorId(3);
const PAYMENT: Bytes = Bytes::from_static(b"pay alice 10");
const AS_OF: BlockNumber = BlockNumber(0);
const RESEND: Duration = Duration::from_millis(200);

/// The liar's batch, as the three honest validators are offered it: two empty indices, and the payment.
/// The liar's own chunk or row may be false.
fn miscoded(false_chunk: bool, false_row: bool) -> (Header, Vec<Chunk>) {
    let (thresholds, bytes) = (Thresholds::of(4), [&[0; 8][..], &[12], &PAYMENT].concat());
    let encoding = Encoding::of(thresholds, &bytes);
    let codeword = Vec::from_iter(thresholds.validators().map(|id| encoding.chunk(id).data));
    let mut chunks = Vec::from_iter(codeword.iter().map(|chunk| &chunk[..]));
    if false_chunk {
        chunks[LIAR.index()] = &[7; 64];
    }
    let layout = Layout::new(thresholds, bytes.len() as u32);
    let tree = chunk_tree(&layout, &chunks);
    let fingerprinter = Fingerprinter::new(&layout, &tree.root());
    let mut rows = Vec::from_iter(codeword.iter().map(|chunk| fingerprinter.row(chunk)));
    rows[LIAR.index()][0] ^= u8::from(false_row);
    let rows = row_tree(&rows);

    let commitment = Commitment { root: tree.root(), prints: rows.root() };
    let parent = Header::opening(LIAR, Generation(1)).tip();
    let chunk = |(at, data)| Chunk { data, path: tree.path(at), row_path: rows.path(at) };
    let chunks = codeword.into_iter().take(3).enumerate().map(chunk).collect();
    let header = Header::after(&parent, &Batch::default(), commitment, Digest::ZERO);
    let part = Some(HeaderPart::Plain(Timestamp::at(UNIX_EPOCH.elapsed().unwrap())));
    (Header { length: layout.length, count: 3, part, ..header }, chunks)
}

/// An honest orderer that also gets one batch certified behind its own back.
struct Owner {
    honest: Box<dyn Ordering>,
    verifier: Arc<dyn Verifier>,
    signed: SignedHeader,
    chunks: Vec<Chunk>,
    votes: BTreeMap<ValidatorId, Vote>,
    deadline: Duration,
}

impl Ordering for Owner {
    fn handle(&mut self, now: Duration, input: Input) {
        if let Input::Message { from, message: Message::Dispersal(message) } = &input
            && let DispersalMessage::Vote(id, _, vote, _) = message
            && *id == self.signed.header.id()
        {
            self.votes.insert(*from, *vote);
        }
        self.honest.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        let mut step = self.honest.poll(now);
        if now < self.deadline {
            return step;
        }
        self.deadline = now + RESEND;
        let (signed, votes) = (self.signed, Vec::from_iter(self.votes.clone()));
        let votes = (votes.len() == 3).then(|| self.verifier.aggregate(&votes).unwrap());
        let send = |(to, chunk): (u16, Chunk)| {
            let message = match votes.clone() {
                None => DispersalMessage::Offer(Box::new(Offer { signed, chunk, as_of: AS_OF })),
                Some(votes) => {
                    let header = signed.header;
                    let certificate = AvailabilityCertificate { header, as_of: AS_OF, votes };
                    DispersalMessage::Certified(certificate)
                }
            };
            let to = [ValidatorId(to)].into_iter().collect();
            Outgoing { to, message: message.into(), lazy: false }
        };
        step.now.extend((0..).zip(self.chunks.clone()).map(send));
        step
    }

    fn deadline(&self) -> Duration {
        self.deadline.min(self.honest.deadline())
    }

    fn summary(&self) -> Summary {
        self.honest.summary()
    }
}

/// A cluster whose log has the liar's batch, with the slot and the validity that a verified read shows.
async fn with_miscoded(false_chunk: bool, false_row: bool) -> (Cluster, Slot, bool) {
    add_miscoded(Cluster::start(), false_chunk, false_row).await
}

async fn add_miscoded(
    cluster: Cluster,
    false_chunk: bool,
    false_row: bool,
) -> (Cluster, Slot, bool) {
    add_copies(cluster, 1, miscoded(false_chunk, false_row)).await
}

/// The liar's lane gets the batch `count` times. The slot is that of the last.
async fn add_copies(
    mut cluster: Cluster,
    count: usize,
    (first, chunks): (Header, Vec<Chunk>),
) -> (Cluster, Slot, bool) {
    let next = |it: &Header| Some(Header { height: it.height.next(), parent: it.digest(), ..*it });
    let headers = Vec::from_iter(std::iter::successors(Some(first), next).take(count));
    let header = headers[count - 1];
    let owner = move |honest, setup: &Setup| {
        headers.iter().fold(honest, |honest, header| -> Box<dyn Ordering> {
            Box::new(Owner {
                honest,
                verifier: setup.verifier.clone(),
                signed: SignedHeader::new(*header, &*setup.signer),
                chunks: chunks.clone(),
                votes: BTreeMap::new(),
                deadline: Duration::ZERO,
            })
        })
    };
    cluster.stop(LIAR.index());
    cluster.run_with(LIAR.index(), Hooks { ordering: Some(Box::new(owner)), ..Hooks::default() });
    let mut follower = cluster.pinned(0).read(Read { follow: true, ..Read::default() });
    let search = async {
        loop {
            let page = follower.next().await.unwrap().unwrap();
            if let Some(found) = page.slots.iter().find(|it| it.header == header.digest()) {
                return (found.slot, found.valid);
            }
        }
    };
    let (slot, is_valid) = soon(search).await;
    (cluster, slot, is_valid)
}

#[tokio::test]
async fn a_valid_batch_that_has_no_page_proof_has_a_compact_receipt_once_there_is_a_checkpoint() {
    for (false_chunk, false_row) in [(false, true), (true, false)] {
        let (cluster, slot, is_valid) = with_miscoded(false_chunk, false_row).await;
        let (client, position) = (cluster.pinned(0), Position { slot, index: 2 });
        assert!(is_valid);
        assert_eq!(read(&client, Read::default()).await.unwrap(), [(position, PAYMENT)]);
        eventually(async || {
            let receipt = client.receipt(position).await.unwrap();
            assert_eq!(receipt.transaction, PAYMENT);
            matches!(receipt.proof, Proof::Compact { .. }).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_batch_without_page_proofs_has_a_receipt_though_validators_only_vote() {
    for is_mended in [false, true] {
        let mut cluster = Cluster::start();
        (1..4).for_each(|id| cluster.restart_as(id, true));
        let (mut cluster, slot, _) = add_miscoded(cluster, is_mended, !is_mended).await;
        cluster.stop(LIAR.index());
        let assert_whole = |receipt: Receipt| {
            let Proof::Whole { body, .. } = receipt.proof else { panic!("{receipt:?}") };
            assert_eq!(receipt.transaction, PAYMENT);
            assert_eq!(matches!(body, WholeBatch::Chunks(_)), is_mended);
        };
        // Validator 0 has downloaded the batch, and the others must rebuild it.
        for id in 0..3 {
            assert_whole(cluster.pinned(id).receipt(Position { slot, index: 2 }).await.unwrap());
            let empty = cluster.pinned(id).receipt(Position { slot, index: 1 }).await;
            assert!(matches!(empty, Err(Error::NotFound { .. })), "{empty:?}");
        }
        let answer = get(&cluster, &format!("/v1/receipts/{slot}/2")).await;
        let receipt: Receipt = serde_json::from_slice(&answer.bytes().await.unwrap()).unwrap();
        assert_eq!(receipt.verify(&*cluster.committee), Ok(()));
        assert_whole(receipt);
    }
}

#[tokio::test]
async fn an_invalid_batch_is_read_as_that_and_has_no_receipt() {
    let (cluster, slot, is_valid) = with_miscoded(true, true).await;
    let receipt = cluster.pinned(0).receipt(Position { slot, index: 2 }).await;
    assert!(!is_valid && matches!(receipt, Err(Error::NotFound { .. })));
}

/// Only validator 0 downloads, and it has archived `count` unclean batches, the last at this slot. It now runs with `hooks`.
async fn with_archived_unclean(count: usize, false_row: bool, hooks: Hooks) -> (Cluster, Slot) {
    let mut cluster = Cluster::start();
    (1..4).for_each(|id| cluster.restart_as(id, true));
    cluster.restart_with_log_budget(0, 16);
    let (mut cluster, slot, is_valid) = add_copies(cluster, count, miscoded(true, false_row)).await;
    assert_eq!(is_valid, !false_row);

    let load = Vec::from_iter((0..40).map(|byte| Bytes::from(vec![byte; 500_000])));
    let client = cluster.pinned(0);
    let end = save(&client, &load).await.iter().map(|it| it.position.slot).max().unwrap();
    let is_thinned = |it: &Status| it.retrieved > end.0 && it.whole_log_bytes < 16_000_000;
    eventually(async || client.status(ValidatorId(0)).await.ok().filter(is_thinned)).await;
    // That empties its memory.
    cluster.stop(0);
    cluster.run_with(0, hooks);
    cluster.wait_until_ready().await;
    (cluster, slot)
}

/// No checkpoint can be had, so the chunks that the archive did not take must come from the voters.
#[tokio::test]
async fn an_archived_unclean_batch_is_proven_to_a_reader_though_nobody_else_downloads() {
    for false_row in [true, false] {
        let (cluster, slot) = with_archived_unclean(1, false_row, Hooks::default()).await;
        let from = Position { slot, index: 0 };
        let mut reader = cluster.pinned(0).read(Read { from, limit: Some(1), ..Read::default() });
        let page = soon(reader.next()).await.unwrap().unwrap();
        assert_eq!((page.slots[0].slot, page.slots[0].valid), (slot, !false_row));
    }
}

/// Reports the slots whose evidence it is asked for, and never finds any.
struct WithoutEvidence(Retriever, mpsc::UnboundedSender<Slot>);

impl Retrieving for WithoutEvidence {
    fn handle(&mut self, now: Duration, input: retrieval::Input) {
        match input {
            retrieval::Input::RecallEvidence(slot) => _ = self.1.send(slot),
            input => self.0.handle(now, input),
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

/// A read repeats each request that it waits for, so its first few show all that are open.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_read_asks_for_the_evidence_of_several_archived_unclean_batches_at_once() {
    let (report, mut requests) = mpsc::unbounded_channel();
    let wrap = |honest, _: Option<&Setup>| -> Box<dyn Retrieving> {
        Box::new(WithoutEvidence(honest, report))
    };
    let hooks = Hooks { retrieval: Some(Box::new(wrap)), ..Hooks::default() };
    let (cluster, _) = with_archived_unclean(4, true, hooks).await;
    let (client, mut slots) = (cluster.pinned(0), BTreeSet::new());
    let listen = async {
        for _ in 0..4 {
            slots.extend(requests.recv().await);
        }
    };
    tokio::select! {
        _ = eventually(async || read(&client, Read::default()).await.ok()) => panic!("it needs no evidence"),
        () = listen => assert!(slots.len() > 1, "known issue: it asks only about {slots:?}"),
    }
}

/// Otherwise a liar could make a current read end early, as if the log did.
#[tokio::test]
async fn empty_indices_count_against_no_limit_and_repeat_nothing() {
    let (cluster, slot, _) = with_miscoded(false, false).await;
    let (client, first) = (cluster.pinned(0), Position { slot, index: 2 });
    let log = [(first, PAYMENT), (client.submit(PAYMENT).await.unwrap().position, PAYMENT)];
    for limit in [1, 2] {
        let some = Read { limit: Some(limit as u64), current: true, ..Read::default() };
        assert_eq!(read(&client, some).await.unwrap(), log[..limit]);
    }
    let from = Position { slot, index: 0 };
    let mut reader = client.read(Read { from, mark_repeats: Some(0), ..Read::default() });
    assert_eq!(reader.next().await.unwrap().unwrap().slots[0].repeats, []);
}

/// An honest orderer, at which a reader always has the proof of a liar's batch with the same root just
/// before that of an own one.
struct Copied(Box<dyn Ordering>);

impl Ordering for Copied {
    fn handle(&mut self, now: Duration, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        let mut step = self.0.poll(now);
        let copy = |event: &Event| {
            let Event::Saved(own) = event else { return None };
            let header = Header { lane: LIAR, count: 0, ..own.header };
            Some(Event::Saved(OrderProof { header, ..own.clone() }))
        };
        step.events =
            step.events.into_iter().flat_map(|it| [copy(&it), Some(it)]).flatten().collect();
        step
    }

    fn deadline(&self) -> Duration {
        self.0.deadline()
    }

    fn summary(&self) -> Summary {
        self.0.summary()
    }
}

#[tokio::test]
async fn the_proof_of_another_lane_s_batch_with_the_same_root_is_sent_to_no_client() {
    let mut cluster = Cluster::start();
    cluster.stop(0);
    let copied = |honest, _: &Setup| -> Box<dyn Ordering> { Box::new(Copied(honest)) };
    cluster.run_with(0, Hooks { ordering: Some(Box::new(copied)), ..Hooks::default() });
    let receipt = cluster.pinned(0).submit(PAYMENT).await.unwrap().receipt(0);
    assert!(matches!(receipt.proof, Proof::Pages { order, .. } if order.header.lane.0 == 0));
}
