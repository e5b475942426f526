//! The open requests for attestations, which all reads of one client share (rule U5).
//!
//! A node gives each client a few hundred requests, and a gateway can have more reads than that. Those
//! that wait for the next block all need the same attestations, and so take them from the oldest
//! request that has got as far as they have.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidelog_core::{Attestation, NodeId, Slot};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::Error;

/// What a signer has sent for one request.
#[derive(Default)]
pub(crate) struct Sent {
    /// Whether any page has come.
    pub has_begun: bool,
    /// By rising end.
    pub attestations: Vec<Attestation>,
    /// How the request has ended, if it has.
    pub end: Option<Result<(), Error>>,
}

/// One request, which is cancelled once no read holds it.
pub(crate) struct Feed {
    /// The epoch, and the signer.
    signer: (u64, NodeId),
    from: Slot,
    pub sent: watch::Receiver<Sent>,
    _task: AbortOnDropHandle<()>,
}

impl Feed {
    /// Whether it has or will bring the first attestation that ends after `slot`.
    fn covers(&self, slot: Slot) -> bool {
        let sent = self.sent.borrow();
        let reach = sent.attestations.last().map_or(self.from, |it| it.end);
        sent.end.is_none() && (self.from..=reach).contains(&slot)
    }
}

/// Oldest first. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Feeds(Arc<Mutex<Vec<Weak<Feed>>>>);

impl Feeds {
    /// A feed of `signer` that goes on at `from`. If there is none, it makes this `request`.
    pub fn join<F: Future<Output = Result<(), Error>> + Send + 'static>(
        &self,
        signer: (u64, NodeId),
        from: Slot,
        request: impl FnOnce(watch::Sender<Sent>) -> F,
    ) -> Arc<Feed> {
        let mut feeds = self.0.lock();
        feeds.retain(|it| it.strong_count() > 0);
        let mut open = feeds.iter().filter_map(Weak::upgrade);
        if let Some(feed) = open.find(|it| it.signer == signer && it.covers(from)) {
            return feed;
        }
        let (sender, sent) = watch::channel(Sent::default());
        let request = request(sender.clone());
        let task = tokio::spawn(async move {
            let end = request.await;
            sender.send_modify(|it| it.end = Some(end));
        });
        let feed = Arc::new(Feed { signer, from, sent, _task: AbortOnDropHandle::new(task) });
        feeds.push(Arc::downgrade(&feed));
        feed
    }
}
