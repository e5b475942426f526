//! Rule U8, on the real thread and mesh: what a shard reports while it reaches too few validators.

use std::sync::Arc;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Committee, Digest, Keyring, NodeId, Rules, Slot, Thresholds, ValidatorId, codec, deal,
};
use tidelog_net::{
    Event, Hello, Inbox, Inboxes, Limits, Mesh, MeshConfig, Peer, PerChannel, Pin, Roster,
    WIRE_VERSIONS,
};
use tidelog_node::reading;
use tidelog_protocol::Retrieving;
use tidelog_protocol::retrieval::{Input, Step, Storage};
use tidelog_protocol::wire::dealing::{Report, Standing};
use tidelog_protocol::wire::retrieval::{Envelope, Message};
use tidelog_store::{FolderArchive, MemoryDisk, Settings, Store};
use tokio::net::TcpListener;
use tokio::time::timeout;

/// The lower id dials, so only this one needs an address.
const ME: ValidatorId = ValidatorId(3);
const HANG: Duration = Duration::from_secs(60);

/// Plays a shard whose disk is ready, with validator 0 for its coordinator. It has its next report's time.
struct Ready(Duration);

impl Retrieving for Ready {
    fn handle(&mut self, _: Duration, _: Input) {}

    fn poll(&mut self, now: Duration, _: &dyn Storage) -> Step {
        self.0 = now + Duration::from_millis(20);
        let report = Report::Standing(Standing { is_ready: true, ..Standing::default() });
        let sends = vec![(ValidatorId(0).into(), Message::Reports(vec![report]).into())];
        Step { sends, ..Step::default() }
    }

    fn deadline(&self) -> Duration {
        self.0
    }

    fn retrieved(&self) -> Slot {
        Slot(0)
    }

    fn behind_since(&self) -> Option<Duration> {
        None
    }
}

/// The mesh of validator `id`, which finds [`ME`] at `address`.
fn mesh(committee: &Committee, id: u16, listener: TcpListener, address: &str) -> (Mesh, Inboxes) {
    let key = |id: u16| SigningKey::from_bytes(&[id as u8 + 1; 32]);
    let limits = PerChannel::from_fn(|_| Limits {
        message_bytes: 1 << 20,
        queued_bytes: 4 << 20,
        unprocessed_bytes: 2 << 20,
        bytes_per_second: 1 << 30,
        invited_bytes_per_second: 0,
        burst_bytes: 0,
        messages_per_second: 50_000,
    });
    let peer = |id| Peer {
        id: NodeId(id),
        key: key(id).verifying_key(),
        address: if id == ME.0 { address.into() } else { String::new() },
        limits,
    };
    let (zero, pin, cluster) = (Digest::ZERO, Pin::InForce, committee.id());
    let hello = Hello { versions: WIRE_VERSIONS, cluster, quotas: zero, payers: zero, pin };
    let (key, seats) = (key(id), (0..4).map(peer).collect());
    let roster =
        Roster { key, seats, seatless: Vec::new(), shut_out: [].into(), shards: [].into() };
    let config = MeshConfig { me: NodeId(id), hello, roster, queued_bytes: 64 << 20 };
    Mesh::start(config, listener).unwrap()
}

/// What the next report says.
async fn is_ready(inbox: &mut Inbox) -> bool {
    loop {
        if let Event::Message { bytes, .. } = inbox.recv().await
            && let Ok(Envelope { message: Message::Reports(reports), .. }) = codec::decode(&bytes)
            && let [Report::Standing(standing)] = reports[..]
        {
            return standing.is_ready;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_is_ready_only_while_it_is_connected_to_k_validators() {
    let (committee, secrets) =
        deal(4, Rules::for_size(4), &mut ChaCha8Rng::seed_from_u64(1)).unwrap();
    let committee = Arc::new(committee);
    let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listener = listen().await;
    let address = listener.local_addr().unwrap().to_string();
    let (own, Inboxes { bulk: inbox, relay: relayed, .. }) =
        mesh(&committee, ME.0, listener, &address);
    let archive = Arc::new(FolderArchive::new(Arc::new(MemoryDisk::new(0))));
    let settings = Settings::new(Digest::of(b"cluster"), ME, Thresholds::of(4));
    let setup = reading::Setup {
        verifier: committee.clone(),
        signer: Some(Arc::new(Keyring::new(committee.clone(), &secrets[ME.index()]).unwrap())),
        store: Arc::new(Store::open(Arc::new(MemoryDisk::new(0)), archive, settings).unwrap().0),
        mesh: own,
        relayed,
        inbox,
        vote_only: false,
    };
    let _reading = reading::start(setup, |_| Box::new(Ready(Duration::ZERO))).unwrap();

    let (_first, mut inboxes) = mesh(&committee, 0, listen().await, &address);
    let story = async {
        for _ in 0..10 {
            assert!(!is_ready(&mut inboxes.ordering).await);
        }
        let second = mesh(&committee, 1, listen().await, &address);
        while !is_ready(&mut inboxes.ordering).await {}
        drop(second);
        while is_ready(&mut inboxes.ordering).await {}
    };
    timeout(HANG, story).await.unwrap();
}
