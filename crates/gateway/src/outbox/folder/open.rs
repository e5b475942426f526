//! Opens a folder, and offers its records as an [`Outbox`].

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Digest, Payment, Slot, Validity};
use tidelog_store::{Disk, FolderDisk};

use super::records::Records;
use super::thread::Handle;
use crate::outbox::digests::KeyHash;
use crate::outbox::identity::{Draft, Identity, Seal};
use crate::outbox::interface::{Answer, Known, Outbox, Sealing};
use crate::outbox::settlement::Settlement;
use crate::outbox::usage::{Condition, Limits};
use crate::{Error, Refusal};

/// A gateway that was just killed holds its folder until the kernel has finished its last write.
const LOCK_WAIT: Duration = Duration::from_secs(5);
const LOCK_ATTEMPTS: u32 = 100;

/// An outbox in a folder, which one process at a time can hold.
pub struct Folder {
    records: Handle,
    identity: Identity,
    sealing: Sealing,
}

impl Folder {
    /// Opens the outbox of `cluster` at `path`, which blocks for a moment. If there is none, it is made
    /// if it is to be `new`.
    pub async fn open(
        path: &Path,
        new: bool,
        cluster: Digest,
        limits: Limits,
    ) -> Result<Self, Error> {
        if !new && !path.exists() {
            return Err(Error::NoOutbox);
        }
        // The lock on the folder lasts as long as this, also while the outbox is halted.
        let (disk, index): (Arc<dyn Disk>, _) = (Arc::new(lock(path).await?), path.join("index"));
        let is_made = new && Records::create(&disk, cluster)?;
        if new && !is_made {
            tracing::warn!("the outbox exists; leave out --new, so that its loss would be noticed");
        }
        let open = move || Records::open(disk.clone(), &index, cluster, limits);
        let records = open()?;
        let (identity, slot) = (records.identity(), records.last_known_slot());
        let sealing = if is_made { Sealing::New } else { Sealing::Since(slot) };
        Ok(Self { records: Handle::start(records, open)?, identity, sealing })
    }
}

#[tonic::async_trait]
impl Outbox for Folder {
    fn identity(&self) -> Identity {
        self.identity
    }

    fn condition(&self) -> Condition {
        self.records.condition()
    }

    async fn accept(&self, drafts: Arc<[Draft]>) -> Result<Vec<Answer>, Refusal> {
        self.records.call(move |records| records.accept(&drafts)).await
    }

    async fn status(&self, key: KeyHash) -> Result<Option<Known>, Refusal> {
        self.records.call(move |records| records.status(key)).await
    }

    async fn unsettled(&self) -> Result<Vec<Payment>, Refusal> {
        self.records.call(|records| Ok(records.unsettled())).await
    }

    async fn until_work(&self) {
        self.records.until_unstamped().await;
    }

    async fn stamp(&self, validity: Validity) -> Result<Vec<Payment>, Refusal> {
        self.records.stamp(validity).await
    }

    async fn settle(&self, settlements: Vec<Settlement>) -> Result<(), Refusal> {
        let settle =
            |records: &mut Records| settlements.into_iter().try_for_each(|it| records.settle(it));
        self.records.call(settle).await
    }

    fn sealing(&self) -> Sealing {
        self.sealing
    }

    async fn owns(&self, seal: Seal, slot: Slot) -> Result<bool, Refusal> {
        // A call that halts the records gives no result, so the verdict takes another way.
        let (report, verdict) = tokio::sync::oneshot::channel();
        let _ = self.records.call(move |records| Ok(report.send(records.owns(seal, slot)))).await;
        verdict.await.map_err(|_| Refusal::halted(self.condition()))
    }
}

async fn lock(folder: &Path) -> Result<FolderDisk, tidelog_store::Error> {
    for attempt in 0..LOCK_ATTEMPTS {
        match FolderDisk::open(folder) {
            Err(tidelog_store::Error::Locked(_)) if attempt > 0 => {}
            Err(tidelog_store::Error::Locked(_)) => {
                tracing::info!("waiting for another process to let go of the outbox");
            }
            opened => return opened,
        }
        tokio::time::sleep(LOCK_WAIT / LOCK_ATTEMPTS).await;
    }
    FolderDisk::open(folder)
}
