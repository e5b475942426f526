//! What every batch costs at n = 128: `cargo bench -p tidelog-core`.

use std::sync::Arc;

use divan::Bencher;
use divan::counter::{BytesCount, ItemsCount};
use rand::seq::IndexedRandom;
use tidelog_core::*;

const N: usize = 128;
const SIZES: [usize; 3] = [2_000, 150_000, 2_000_000];

fn main() {
    divan::main();
}

fn batch(bytes: usize) -> (Header, Batch, Encoding) {
    let batch = Batch::of((0..bytes / 250).map(|_| rand::random::<[u8; 250]>())).unwrap();
    let encoding = Encoding::of(Thresholds::of(N), batch.bytes());
    let parent = Header::opening(ValidatorId(0), Generation(1)).tip();
    (Header::after(&parent, &batch, encoding.commitment(), Digest::ZERO), batch, encoding)
}

#[divan::bench(args = SIZES)]
fn check_whole(bencher: Bencher, bytes: usize) {
    let (header, batch, _) = batch(bytes);
    bencher.bench(|| check(Thresholds::of(N), &header, batch.bytes().clone()).unwrap());
}

#[divan::bench(args = SIZES)]
fn code_and_fingerprint(bencher: Bencher, bytes: usize) {
    let (_, batch, _) = batch(bytes);
    bencher.bench(|| Encoding::of(Thresholds::of(N), batch.bytes()).commitment());
}

#[divan::bench(args = SIZES)]
fn check_offer(bencher: Bencher, bytes: usize) {
    let ((header, _, encoding), thresholds, me) =
        (batch(bytes), Thresholds::of(N), ValidatorId(99));
    let verify =
        |chunk: Chunk| chunk.verify(thresholds, &header, me)?.verify_row(thresholds, &header);
    bencher.with_inputs(|| encoding.chunk(me)).bench_values(|chunk| verify(chunk).unwrap());
}

#[divan::bench(args = SIZES)]
fn make_page_proof(bencher: Bencher, bytes: usize) {
    let (_, batch, _) = batch(bytes);
    let pages = Pages::of(Thresholds::of(N), &batch);
    bencher.bench(|| pages.prove([batch.count() / 2]).unwrap());
}

/// Of one transaction of 600, and of all.
#[divan::bench(args = [1, 600])]
fn verify_page_proof(bencher: Bencher, count: u32) {
    let ((header, batch, _), thresholds) = (batch(150_000), Thresholds::of(N));
    let proof = Pages::of(thresholds, &batch).prove(0..count).unwrap();
    bencher
        .bench(|| proof.verify(thresholds, &header, (0..count).zip(batch.transactions())).unwrap());
}

#[divan::bench(args = SIZES)]
fn hash_transactions(bencher: Bencher, bytes: usize) {
    let (_, batch, _) = batch(bytes);
    bencher.bench(|| Contents::of(&batch, SlotKind::Legacy, tidelog_core::SlotTime::Unknown));
}

/// All that a mirror computes for a batch of payments of uneven sizes: verify any k chunks, decode them, check
/// the bytes, and index them. 2.4 Gbps are 300 MB a second.
#[divan::bench(args = [250_000, 2_000_000], sample_count = 200)]
fn download(bencher: Bencher, bytes: usize) {
    let payment = |_| {
        let (key, topic) =
            (rand::random::<[u8; 16]>(), format!("firm-{}", rand::random_range(0..40)));
        let data = &rand::random::<[u8; 270]>()[..rand::random_range(230..270)];
        Envelope::payment(&key, [topic], data).unwrap().bytes().clone()
    };
    let (batch, thresholds) =
        (Batch::of((0..bytes / 280).map(payment)).unwrap(), Thresholds::of(N));
    let encoding = Encoding::of(thresholds, batch.bytes());
    let parent = Header::opening(ValidatorId(0), Generation(1)).tip();
    let header = Header::after(&parent, &batch, encoding.commitment(), Digest::ZERO);
    let all =
        Vec::from_iter(thresholds.validators().map(|id| (id, encoding.chunk_without_row_path(id))));
    let choose = || all.sample(&mut rand::rng(), thresholds.k).cloned().collect::<Vec<_>>();
    bencher.counter(BytesCount::new(header.length)).with_inputs(choose).bench_values(|chosen| {
        let verify = |(id, chunk): (_, Chunk)| chunk.verify(thresholds, &header, id).unwrap();
        let verified: Vec<_> = chosen.into_iter().map(verify).collect();
        let verdict = rebuild(thresholds, &header, &verified).unwrap();
        let (leaf, index) = Leaf::with_index(
            Slot(0),
            &header,
            SlotKind::Counted(Account(0)),
            tidelog_core::SlotTime::Unknown,
            &verdict,
        );
        (leaf, TopicOutline::encode(&index.unwrap()))
    });
}

/// All that a validator does with a liar's batch: verify k chunks, a new choice each time, decode
/// them and check. 500 a second fit in half a core if one takes under a millisecond.
#[divan::bench(sample_count = 1000)]
fn judge_inconsistent_150_kb(bencher: Bencher) {
    let thresholds = Thresholds::of(N);
    let mut header = batch(150_000).0;
    let noise = |_| (0..chunk_size(thresholds, header.length)).map(|_| rand::random()).collect();
    let chunks: Vec<Vec<u8>> = (0..N).map(noise).collect();
    let tree = chunk_tree(
        &Layout::new(thresholds, header.length),
        &Vec::from_iter(chunks.iter().map(Vec::as_slice)),
    );
    header.root = tree.root();
    let chunk = |id: ValidatorId| {
        (
            id,
            Chunk {
                data: chunks[id.index()].clone().into(),
                path: tree.path(id.index()),
                row_path: Vec::new(),
            },
        )
    };
    let all: Vec<_> = thresholds.validators().map(chunk).collect();
    let choose = || all.sample(&mut rand::rng(), thresholds.k).cloned().collect::<Vec<_>>();
    bencher.counter(ItemsCount::new(1u32)).with_inputs(choose).bench_values(|chosen| {
        let verify = |(id, chunk): (_, Chunk)| chunk.verify(thresholds, &header, id).unwrap();
        let verified: Vec<_> = chosen.into_iter().map(verify).collect();
        assert_eq!(rebuild(thresholds, &header, &verified), Some(Err(Invalid::Root)));
    });
}

fn quorum() -> (Arc<Committee>, Vec<Keyring>) {
    let (committee, secrets) = deal(N, Rules::for_size(N), &mut rand::rng()).unwrap();
    let committee = Arc::new(committee);
    let keys = secrets.iter().map(|it| Keyring::new(committee.clone(), it).unwrap());
    (committee.clone(), keys.take(committee.thresholds().q).collect())
}

fn on(lane: usize) -> Statement {
    Statement::Batch { tip: Tip::none(ValidatorId(lane as u16)), as_of: BlockNumber(0) }
}

#[divan::bench]
fn vote(bencher: Bencher) {
    let (_, keys) = quorum();
    bencher.bench(|| keys[0].vote(&on(0)));
}

#[divan::bench(args = [1, 16, 64])]
fn verify_certificates(bencher: Bencher, count: usize) {
    let (committee, keys) = quorum();
    let votes = |lane| keys.iter().map(|key| (key.id(), key.vote(&on(lane)))).collect::<Vec<_>>();
    let sums: Vec<_> = (0..count).map(|lane| committee.aggregate(&votes(lane)).unwrap()).collect();
    let claims: Vec<_> = sums.iter().enumerate().map(|(lane, sum)| (on(lane), sum)).collect();
    bencher.bench(|| assert!(committee.verify_aggregates(&claims)));
}

#[divan::bench]
fn make_coin(bencher: Bencher) {
    let (committee, keys) = quorum();
    let shares: Vec<_> = keys.iter().map(|key| (key.id(), key.share(&on(0)).unwrap())).collect();
    bencher.bench(|| assert!(committee.verify_coin(&on(0), &committee.combine(&shares).unwrap())));
}

/// A payer and a payee, and an envelope of so many `bytes` from the one to the other.
fn payment(bytes: usize) -> (Parties, [ViewKeyring; 2], Envelope) {
    let key = |party: String| ViewKey { party, secret: rand::random() };
    let keys = Vec::from_iter((0..N).map(|it| key(format!("firm-{it}"))));
    let party =
        |it: &ViewKey| Party { name: it.party.clone(), view_key: it.public(), topics: vec![] };
    let keyrings = [0, 1].map(|it| ViewKeyring::new(Digest::ZERO, [keys[it].clone()]));
    let envelope = Envelope::payment(&[7; 16], ["firm-1"], &vec![7; bytes - 35]).unwrap();
    (Parties::new(keys.iter().map(party), false).unwrap(), keyrings, envelope)
}

#[divan::bench(args = [250, 2_000], sample_size = 1000)]
fn seal_payment(bencher: Bencher, bytes: usize) {
    let (parties, [payer, _], envelope) = payment(bytes);
    bencher.bench(|| payer.seal(&parties, "firm-0", Account(0), &envelope).unwrap().bytes().len());
}

#[divan::bench(args = [250, 2_000], sample_size = 1000)]
fn open_payment(bencher: Bencher, bytes: usize) {
    let (parties, [payer, payee], envelope) = payment(bytes);
    let sealed = payer.seal(&parties, "firm-0", Account(0), &envelope).unwrap();
    bencher.bench(|| payee.open(&parties, "firm-0", Account(0), &sealed).unwrap().disclosure);
}
