//! A whole cluster in one thread, for tests that tell a story.
//!
//! Validators are named by their number. Whatever the story is about, the promises are checked
//! throughout, and a method panics as soon as one is broken.

mod damage;
mod faults;
mod handovers;
mod impersonation;
mod mirrors;
mod paying;
mod scatterer;
mod scattering;
mod settling;
mod time;
mod upgrade;
mod witnesses;

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use tidelog_core::{BlockNumber, Digest, Header, Position, Slot, ValidatorId, Verifier, View};
use tidelog_node::reading::LogStores;
use tidelog_protocol::{Input, Summary, retrieval};

pub use self::damage::Cut;
pub use self::scatterer::Scatterer;
pub use self::upgrade::EarlierRelease;
use crate::world::{Host, World};
use crate::{Outcome, Request, Shape};

/// Validators with the real state machines and stores, on a seeded network, clock and disk.
pub struct Cluster {
    pub(crate) world: World,
    /// What operators do from time to time while a story waits.
    pub(crate) operators: Option<fn(&mut Self)>,
    /// Whether the liars vote in place of a newcomer whose machine its leaver still needs.
    pub(crate) has_stand_ins: bool,
    /// Those of a random history.
    pub(crate) scatterers: Vec<Scatterer>,
}

impl Cluster {
    /// `n` honest validators on a calm network, all voting.
    pub fn new(n: usize) -> Self {
        Self::of(Shape::of(n))
    }

    /// A cluster of this shape on a calm network, all voting.
    pub fn of(shape: Shape) -> Self {
        let mut cluster = Self::starting(shape);
        cluster.run_until_quiet();
        cluster
    }

    /// A cluster whose validators have only just started.
    pub fn starting(shape: Shape) -> Self {
        Self {
            world: World::new(shape),
            operators: None,
            has_stand_ins: false,
            scatterers: Vec::new(),
        }
    }

    /// Hands a validator a transaction, which must be new to it.
    pub fn submit(&mut self, at: u16, transaction: impl AsRef<[u8]>) -> Request {
        let bytes = Bytes::copy_from_slice(transaction.as_ref());
        let request = self.world.audit.hand_in(ValidatorId(at), Some(bytes.clone()));
        let input =
            Input::Submit { ticket: request.0, client: 0, session: 0, transactions: vec![bytes] };
        self.world.tell_orderer(at.into(), input);
        request
    }

    /// Hands a validator a new transaction of `bytes` random bytes, and at least 16.
    pub fn submit_any(&mut self, at: u16, bytes: usize) -> Request {
        let mut transaction = vec![0_u8; bytes.max(16)];
        self.world.rng.fill(&mut transaction[..]);
        self.submit(at, transaction)
    }

    /// Begins a current read at a validator, by sending a barrier through its lane.
    pub fn read_current(&mut self, at: u16) -> Request {
        let request = self.world.audit.hand_in(ValidatorId(at), None);
        let nonce = Digest(self.world.rng.random());
        self.world.tell_orderer(at.into(), Input::Barrier { ticket: request.0, nonce });
        request
    }

    /// Asks a validator for both kinds of proof of a slot. They are verified when they come.
    pub fn ask_for_proofs(&mut self, at: u16, slot: Slot) -> &mut Self {
        self.world.tell_retriever(at.into(), retrieval::Input::Prove(slot));
        let stores = self.host(at).stores();
        if let Some(full) = stores.and_then(|it| it.store().blocks().containing(slot).ok()?) {
            self.world.tell_orderer(at.into(), Input::Prove { slot, block: full.block.number });
        }
        self
    }

    /// Lets time pass.
    pub fn run_for(&mut self, duration: Duration) -> &mut Self {
        self.world.run_for(duration);
        self
    }

    /// The time since the cluster was founded.
    pub fn now(&self) -> Duration {
        self.world.now
    }

    /// What has become of a transaction or a barrier.
    pub fn outcome(&self, request: Request) -> &Outcome {
        self.world.audit.outcome(request)
    }

    /// Whether an honest validator has shown f + 1 acks for a transaction, or passed a barrier.
    pub fn is_saved(&self, request: Request) -> bool {
        self.outcome(request).saved.is_some()
    }

    /// Where readers have found a transaction.
    pub fn positions_of(&self, request: Request) -> &[Position] {
        &self.outcome(request).positions
    }

    /// The batches of `lane` in the blocks of validator `at`.
    pub fn ordered_in_lane(&self, at: u16, lane: u16) -> Vec<Header> {
        let blocks = self.stores(at).store().blocks();
        let header = |slot| blocks.containing(Slot(slot)).unwrap()?.header(Slot(slot)).copied();
        let headers = (0..self.summary(at).ordered.0).filter_map(header);
        headers.filter(|header| header.lane.0 == lane).collect()
    }

    /// The newest block of any honest validator.
    pub fn newest_block(&self) -> BlockNumber {
        self.world.audit.newest_block().0
    }

    /// The length of the longest log that an honest validator has ordered.
    pub fn ordered(&self) -> Slot {
        self.world.audit.ordered
    }

    /// The slots that readers have found invalid.
    pub fn invalid_slots(&self) -> Vec<Slot> {
        self.world.audit.invalid_slots()
    }

    /// For how many transactions of mended batches their owners could give page receipts.
    pub fn proven_in_mended(&self) -> usize {
        self.world.audit.proven_in_mended
    }

    /// The highest view in which an honest validator has spoken.
    pub fn highest_view(&self) -> View {
        self.world.honest().map(|host| host.witness.highest_view()).max().unwrap_or_default()
    }

    /// A running validator's summary.
    pub fn summary(&self, of: u16) -> Summary {
        self.host(of).summary().expect("the validator is running")
    }

    /// How many slots a validator has given its readers.
    pub fn retrieved(&self, of: u16) -> Slot {
        self.host(of).retrieved()
    }

    /// Whether a validator says that it votes and has no chunks to restore, which is the operator's
    /// cue that the next disk may be replaced.
    pub fn is_restored(&self, id: u16) -> bool {
        self.host(id).is_restored()
    }

    /// How many slots a validator can give compact receipts for.
    pub fn certified(&self, of: u16) -> Slot {
        self.host(of).certified()
    }

    /// A running validator's stores.
    pub fn stores(&self, of: u16) -> &LogStores {
        self.host(of).stores().expect("the validator is running")
    }

    /// What a client would verify receipts with.
    pub fn verifier(&self) -> &dyn Verifier {
        self.world.verifier()
    }

    fn host(&self, id: u16) -> &Host {
        &self.world.hosts[usize::from(id)]
    }

    fn host_mut(&mut self, id: u16) -> &mut Host {
        &mut self.world.hosts[usize::from(id)]
    }
}
