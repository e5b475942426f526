//! What all links of one node share, whoever its peers are.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::inbox::Queues;
use crate::pacer::Pacer;
use crate::{Channel, Hello};

/// The inbox that a link delivers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Ordering,
    Seatless,
    Bulk,
    Relay,
}

/// What two nodes are to each other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Relation {
    Validators,
    /// A coordinator and one of its shards.
    OneMirror,
    Other,
}

impl Route {
    pub fn of(channel: Channel, relation: Relation) -> Self {
        match (channel, relation) {
            (Channel::Bulk, _) | (Channel::Control, Relation::OneMirror) => Self::Bulk,
            (Channel::Chunks, Relation::OneMirror) => Self::Relay,
            (_, Relation::Validators) => Self::Ordering,
            (_, Relation::Other) => Self::Seatless,
        }
    }
}

pub(crate) struct Local {
    pub hello: watch::Sender<Hello>,
    /// Whether the payers come from a charter, and no longer from each node's cluster file.
    pub has_charter: AtomicBool,
    pub pacer: Pacer,
    pub restarts_bbr: AtomicBool,
    /// The last bulletin that this node posted, with which every control connection begins.
    pub posted: Mutex<Option<Bytes>>,
    /// Notified when a peer has connected, or has reached a later pin.
    pub heard_news: Notify,
    inboxes: [Arc<Queues>; 4],
}

impl Local {
    pub fn new(hello: Hello) -> Arc<Self> {
        let (has_charter, posted, heard_news, inboxes) = Default::default();
        let (hello, pacer) = (watch::Sender::new(hello), Pacer::new());
        Arc::new(Self {
            hello,
            has_charter,
            pacer,
            restarts_bbr: true.into(),
            posted,
            heard_news,
            inboxes,
        })
    }

    pub fn inbox(&self, route: Route) -> &Arc<Queues> {
        &self.inboxes[route as usize]
    }
}
