//! Rule R9, on the real threads: requests with small answers that take much reading of the archive.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use parking_lot::RwLock;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Batch, BlockNumber, Committee, Counting, Digest, Encoding, FullBlock, Header, Keyring, Leaf,
    NodeId, Rules, Slot, SlotKind, SlotTime, Thresholds, ValidatorId, deal,
};
use tidelog_net::{
    Hello, Inboxes, Limits, Mesh, MeshConfig, Peer, PerChannel, Pin, Roster, WIRE_VERSIONS,
};
use tidelog_node::reading::{self, Reading};
use tidelog_protocol::retrieval::{Input, Outcome, Step, Storage};
use tidelog_protocol::wire::retrieval::{
    Answer, Form, Holding, Message, Question, REQUEST_SLOTS, Request, RequestId,
};
use tidelog_protocol::{Retriever, Retrieving};
use tidelog_store::{
    Archive, Commit, FolderArchive, LogEntry, Maintenance, MemoryDisk, Settings, Store,
};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

const N: usize = 16;
/// The lower id dials, so this one waits for peers that never come.
const ME: ValidatorId = ValidatorId(15);
const HONEST: ValidatorId = ValidatorId(14);
const SEGMENTS: u64 = 24;
const HANG: Duration = Duration::from_secs(60);

/// An archive that counts the bytes that are read, and whose reads and listings wait while `gate` is held.
struct Bucket {
    folder: FolderArchive,
    gate: RwLock<()>,
    read: AtomicUsize,
}

impl Archive for Bucket {
    fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        drop(self.gate.read());
        let object = self.folder.get(name)?;
        self.read.fetch_add(object.as_ref().map_or(0, Bytes::len), Relaxed);
        Ok(object)
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.folder.put(name, bytes)
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.folder.put_if_absent(name, bytes)
    }

    fn sizes(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.folder.sizes(folder)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        drop(self.gate.read());
        self.folder.list(folder)
    }
}

/// A thinned log of 24 segments of the usual size, in which every fourth batch is empty.
fn thinned_log(settings: Settings, bucket: Arc<Bucket>) -> Arc<Store> {
    let disk = Arc::new(MemoryDisk::new(0));
    let store = Store::open(disk.clone(), bucket.clone(), settings).unwrap().0;
    let full = Batch::of(vec![7; 5_000_000].chunks(1_000_000)).unwrap();
    let coded = [Batch::default(), full]
        .map(|batch| (Encoding::of(settings.thresholds, batch.bytes()).commitment(), batch));
    let genesis = FullBlock::genesis(settings.thresholds);
    let (mut tips, mut headers) = (genesis.tips.clone(), Vec::new());
    for slot in (0..4 * SEGMENTS).map(Slot) {
        let (commitment, batch) = &coded[usize::from(slot.0 % 4 != 1)];
        let header = Header::after(&tips[15], batch, *commitment, Digest::ZERO);
        let (leaf, bytes) = (
            Leaf::new(slot, &header, SlotKind::Legacy, SlotTime::Unknown, &Ok(batch.clone())),
            batch.bytes().clone(),
        );
        let entry = LogEntry {
            leaf,
            recoding: None,
            header,
            bytes,
            chunks: Vec::new(),
            outline: Default::default(),
        };
        store.log().append(&[entry]).unwrap();
        tips[15] = header.tip();
        headers.push(header);
    }
    let block =
        genesis.child(&Counting::NO_PAYERS, Digest::ZERO, None, headers, tips, Bytes::new());
    let mut commit = Commit::default();
    commit.put_block(block.into());
    store.commit(&commit).unwrap();
    drop(store);
    let settings = Settings { log_budget: Some(1_000_000), ..settings };
    let store = Store::open(disk, bucket, settings).unwrap().0;
    while store.maintain(Maintenance::Archive).unwrap() {}
    Arc::new(store)
}

async fn lonely_mesh(committee: &Committee) -> (Mesh, Inboxes) {
    let key = |id: usize| SigningKey::from_bytes(&[id as u8 + 1; 32]);
    let limits = Limits {
        message_bytes: 1 << 20,
        queued_bytes: 4 << 20,
        unprocessed_bytes: 2 << 20,
        bytes_per_second: u64::MAX,
        invited_bytes_per_second: 0,
        burst_bytes: 0,
        messages_per_second: 50_000,
    };
    let limits = PerChannel::from_fn(|_| limits);
    let peer = |id| Peer {
        id: NodeId(id as u16),
        key: key(id).verifying_key(),
        address: "127.0.0.1:1".into(),
        limits,
    };
    let config = MeshConfig {
        me: NodeId::founder(ME),
        hello: Hello {
            versions: WIRE_VERSIONS,
            cluster: committee.id(),
            quotas: Digest::ZERO,
            payers: Digest::ZERO,
            pin: Pin::InForce,
        },
        roster: Roster {
            shards: [].into(),
            key: key(ME.index()),
            seats: (0..N).map(peer).collect(),
            seatless: Vec::new(),
            shut_out: [].into(),
        },
        queued_bytes: 64 << 20,
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mesh, inboxes) = Mesh::start(config, listener).unwrap();
    (mesh, inboxes)
}

/// Shows the test each answer that the stores have found.
struct Watched(Retriever, mpsc::Sender<(ValidatorId, Answer)>);

impl Retrieving for Watched {
    fn handle(&mut self, now: Duration, input: Input) {
        if let Input::Done(_, Outcome::Served(peer, answer)) = &input {
            _ = self.1.send((peer.chunk(), answer.clone()));
        }
        self.0.handle(now, input);
    }

    fn poll(&mut self, now: Duration, storage: &dyn Storage) -> Step {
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

fn request(from: ValidatorId, question: Question) -> Input {
    let envelope = Message::Request(Request { id: RequestId(0), question }).into();
    Input::Message { from: from.into(), envelope }
}

fn empty_bucket() -> Arc<Bucket> {
    let folder = FolderArchive::new(Arc::new(MemoryDisk::new(0)));
    Arc::new(Bucket { folder, gate: RwLock::new(()), read: AtomicUsize::new(0) })
}

/// A validator on its real threads.
struct Server {
    answers: mpsc::Receiver<(ValidatorId, Answer)>,
    _reading: Reading,
    _runtime: Runtime,
}

impl Server {
    fn start(store: Arc<Store>, inputs: Vec<Input>) -> Self {
        let dealt = deal(N, Rules::for_size(N), &mut ChaCha8Rng::seed_from_u64(1)).unwrap();
        let (committee, runtime) = (Arc::new(dealt.0), Runtime::new().unwrap());
        let (mesh, Inboxes { bulk: inbox, relay: relayed, .. }) =
            runtime.block_on(lonely_mesh(&committee));
        let signer = Arc::new(Keyring::new(committee.clone(), &dealt.1[ME.index()]).unwrap());
        let setup = reading::Setup {
            verifier: committee,
            signer: Some(signer),
            store,
            mesh,
            relayed,
            inbox,
            vote_only: false,
        };
        let (served, answers) = mpsc::channel();
        let reading = reading::start(setup, |mut retriever| {
            inputs.into_iter().for_each(|input| retriever.handle(Duration::ZERO, input));
            Box::new(Watched(retriever, served))
        });
        Self { answers, _reading: reading.unwrap(), _runtime: runtime }
    }
}

fn settings() -> Settings {
    Settings::new(Digest::of(b"cluster"), ME, Thresholds::of(N))
}

#[test]
fn five_liars_of_sixteen_neither_read_much_of_the_archive_nor_stop_the_serving_of_others() {
    let bucket = empty_bucket();
    let store = thinned_log(settings(), bucket.clone());

    // Each liar names 1,024 empty batches, in one pack after another. The answer has 2 KB.
    let mut inputs = vec![Input::Block(store.blocks().newest().unwrap().unwrap())];
    for (liar, step) in (0..).map(ValidatorId).zip([1, 5, 7, 11, 13]) {
        let slots = (0..REQUEST_SLOTS as u64).map(|at| Slot(4 * (at * step % SEGMENTS) + 1));
        let slots = slots.collect();
        inputs.push(request(liar, Question::Batches { form: Form::Whole, slots, bytes: 10_000 }));
    }
    inputs.push(request(HONEST, Question::BlockHash(BlockNumber(1))));

    let (gate, before) = (bucket.gate.write(), bucket.read.load(Relaxed));
    let server = Server::start(store, inputs);
    let first = server.answers.recv_timeout(HANG);
    drop(gate);
    assert!(matches!(first, Ok((HONEST, Answer::BlockHash(_)))), "the honest peer waits");

    for _ in 0..5 {
        let (_, answer) = server.answers.recv_timeout(HANG).unwrap();
        assert!(matches!(answer, Answer::Holdings(it) if matches!(it[0], Holding::Whole(_))));
    }
    let megabytes = (bucket.read.load(Relaxed) - before) / 1_000_000;
    assert!(megabytes < 500, "five requests read {megabytes} MB of the archive");
}

/// Peers ask all the time for chunks that it never voted for, and only a listing shows that no pack has them.
#[test]
fn a_bucket_that_hangs_in_a_listing_stops_only_those_who_need_it() {
    let bucket = empty_bucket();
    let store = Store::open(Arc::new(MemoryDisk::new(0)), bucket.clone(), settings()).unwrap().0;
    let (genesis, batch) = (FullBlock::genesis(store.sizes().newest()), Batch::of([[7]]).unwrap());
    let commitment = Encoding::of(store.sizes().newest(), batch.bytes()).commitment();
    let mut tips = genesis.tips.clone();
    let header = Header::after(&tips[0], &batch, commitment, Digest::ZERO);
    tips[0] = header.tip();
    let block = Arc::new(genesis.child(
        &Counting::NO_PAYERS,
        Digest::ZERO,
        None,
        vec![header],
        tips,
        Bytes::new(),
    ));
    store.blocks().backfill(std::slice::from_ref(&block)).unwrap();

    let chunk = || Question::Batches { form: Form::Chunk, slots: vec![Slot(0)], bytes: 10_000 };
    let mut inputs = vec![Input::Block(block)];
    inputs.extend((0..8).map(|peer| request(ValidatorId(peer), chunk())));
    inputs.push(request(HONEST, Question::BlockHash(BlockNumber(1))));

    let gate = bucket.gate.write();
    let server = Server::start(Arc::new(store), inputs);
    let first = server.answers.recv_timeout(HANG);
    drop(gate);
    assert!(matches!(first, Ok((HONEST, Answer::BlockHash(_)))), "the other peer waits");
}
