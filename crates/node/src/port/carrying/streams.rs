//! Passes the orderer's news to the streams that it is for.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tidelog_core::{Digest, OrderProof, PayerHeader, Slot};
use tidelog_listener::Charge;
use tidelog_protocol::{CarryNews, Input, StreamId};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use crate::port::rejection::Rejection;
use crate::port::timing::Timing;

/// A batch that has come whole, and is not answered yet.
pub struct Unanswered {
    pub header: PayerHeader,
    pub digest: Digest,
    pub timing: Timing,
    /// For its bytes and its chunks, until it is dispersed. From then on the lane's quota bounds those.
    pub memory: Option<Charge>,
    /// One of the few that its stream has. So the notices about batches are bounded, though their channel is not.
    pub _place: OwnedSemaphorePermit,
}

/// What a stream's session is told.
pub enum Notice {
    /// It comes before any news of that batch.
    Arrived(Box<Unanswered>),
    /// From the orderer, or from the intake about a batch that did not get that far.
    News(CarryNews),
    /// The lane has ordered a batch, and its proof will be sent here unless acks are lost.
    Proving(Digest, Slot, oneshot::Receiver<OrderProof>),
}

/// The open streams of one incarnation of the orderer.
pub struct Streams {
    orderer: mpsc::Sender<Input>,
    numbers: AtomicU64,
    open: Mutex<HashMap<StreamId, mpsc::UnboundedSender<Notice>>>,
    proving: Mutex<BTreeMap<Slot, oneshot::Sender<OrderProof>>>,
}

impl Streams {
    pub fn new(orderer: mpsc::Sender<Input>) -> Self {
        let (numbers, open, proving) = Default::default();
        Self { orderer, numbers, open, proving }
    }

    /// Begins a stream of `client`, which lasts until [`Self::close`].
    pub(super) fn open(&self, client: u64, notices: mpsc::UnboundedSender<Notice>) -> StreamId {
        let stream = StreamId { client, number: self.numbers.fetch_add(1, Relaxed) };
        self.open.lock().insert(stream, notices);
        stream
    }

    pub(super) async fn close(&self, stream: StreamId) {
        self.open.lock().remove(&stream);
        // An orderer that has gone has dropped the stream's batches too.
        let _ = self.tell(Input::HangUp(stream)).await;
    }

    pub(super) async fn tell(&self, input: Input) -> Result<(), Rejection> {
        self.orderer.send(input).await.map_err(|_| Rejection::away())
    }

    /// Completes when the orderer has gone.
    pub(super) async fn ended(&self) {
        self.orderer.closed().await;
    }

    pub fn on_news(&self, stream: StreamId, news: CarryNews) {
        let Some(notices) = self.open.lock().get(&stream).cloned() else { return };
        let notice = match news {
            CarryNews::Ordered(digest, slot) => {
                let (proven, proof) = oneshot::channel();
                let mut proving = self.proving.lock();
                proving.retain(|_, it| !it.is_closed());
                proving.insert(slot, proven);
                Notice::Proving(digest, slot, proof)
            }
            news => Notice::News(news),
        };
        // A session that has ended is about to close its stream.
        let _ = notices.send(notice);
    }

    pub fn on_saved(&self, proof: &OrderProof) {
        if let Some(proven) = self.proving.lock().remove(&proof.slot) {
            let _ = proven.send(proof.clone());
        }
    }
}
