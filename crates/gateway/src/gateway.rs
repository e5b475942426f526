//! Puts the parts together.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidelog_client::Client;
use tidelog_core::{Committee, Validity, Verifier};
use tidelog_store::{Disk, FolderDisk};
use tokio::time::Instant;

use crate::Error;
use crate::courier::{Courier, Settings};
use crate::large_proofs::LargeProofs;
use crate::lookout::Lookout;
use crate::metrics::Metrics;
use crate::outbox::{Assurance, Handle, Limits, Outbox};
use crate::pauses::Pauses;
use crate::payments::Payments;
use crate::port::{self, Listen, Listener, Shared};
use crate::read_access::ReadAccess;

/// A gateway that was just killed holds its folder until the kernel has finished its last write.
const LOCK_WAIT: Duration = Duration::from_secs(5);
/// The pause between two tries.
const LOCK_PAUSE: Duration = Duration::from_millis(50);

/// All that an operator chooses.
pub struct Config {
    /// The folder of the outbox. One process at a time can hold it.
    pub folder: PathBuf,
    /// Whether to make an outbox if there is none. Otherwise a lost one would pass for an empty one.
    pub new: bool,
    /// What the operator knows of an outbox that an earlier release has written.
    pub assurance: Assurance,
    /// Where applications reach the gateway, and how they are known.
    pub listen: Listen,
    /// How much the outbox holds.
    pub limits: Limits,
    /// How payments are sent.
    pub settings: Settings,
}

/// A gateway that has its outbox and its socket.
pub struct Gateway {
    listener: Listener,
    shared: Shared,
    courier: Courier,
    lookout: Lookout,
}

impl Gateway {
    /// Opens the outbox, which blocks for a moment, and the socket. It needs no validator for that.
    pub async fn open(
        committee: &Committee,
        client: Client,
        config: Config,
    ) -> Result<Self, Error> {
        let Config { folder, new, assurance, listen, limits, settings } = config;
        if !(1..=Validity::LONGEST).contains(&settings.lifetime) {
            return Err(Error::Lifetime);
        }
        listen.check()?;
        if !new && folder.try_exists().is_ok_and(|exists| !exists) {
            return Err(Error::NoOutbox);
        }
        // The lock on the folder lasts as long as this, also while the outbox is halted.
        let disk: Arc<dyn Disk> = Arc::new(lock(&folder).await?);
        let cluster = committee.id();
        if new && !Outbox::create(&disk, cluster)? {
            tracing::warn!("the outbox exists; leave out --new, or its loss will go unnoticed");
        }
        let open = move || Outbox::open(disk.clone(), &folder, cluster, limits);
        let mut outbox = open()?;
        if assurance != Assurance::None && !outbox.assure(assurance)? {
            tracing::warn!(
                "--upgrade changes nothing here; leave it out, or an old backup will be trusted too"
            );
        }
        let listener = Listener::bind(&listen)?;

        let identity = outbox.identity();
        let metrics = Metrics::new(limits, |registry| {
            listener.metrics().register(registry);
            tidelog_daemon::log::register(registry);
            tidelog_daemon::release::register(registry);
        });
        let sealer = outbox.sealer();
        let outbox = Handle::start(outbox, metrics.halts.clone(), open)?;
        let thresholds = committee.thresholds();
        let read_access = ReadAccess::new(client.clone(), &metrics);
        let payments = Payments {
            outbox: outbox.clone(),
            identity,
            thresholds,
            metrics: metrics.clone(),
            read_access,
        };
        let shared = Shared::new(payments, client.clone());
        let lookout = Lookout {
            client: client.separate(),
            outbox: outbox.clone(),
            sealer,
            metrics: metrics.clone(),
        };
        let (searcher, pauses) = (client.separate(), Pauses::new());
        let large_proofs = LargeProofs::new();
        let courier = Courier { searcher, client, outbox, large_proofs, pauses, settings, metrics };
        Ok(Self { listener, shared, courier, lookout })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.listener.address()
    }

    /// Serves until it is dropped. To end it at any moment, in any way, is safe.
    pub async fn serve(self) -> Infallible {
        let read_access = self.shared.payments.read_access.clone();
        read_access.look_first().await;
        let (outbox, hold) = (self.lookout.outbox.clone(), self.shared.hold.clone());
        let pauses = self.courier.pauses.clone();
        tokio::select! {
            never = read_access.watch() => never,
            never = self.listener.serve(port::routes(self.shared)) => never,
            never = self.courier.run() => never,
            never = self.lookout.run() => never,
            never = self.lookout.read_unsealed() => never,
            never = pauses.watch() => never,
            never = hold.watch(&outbox) => never,
            never = outbox.keep_time() => never,
        }
    }
}

async fn lock(folder: &Path) -> Result<FolderDisk, tidelog_store::Error> {
    let (deadline, mut is_waiting) = (Instant::now() + LOCK_WAIT, false);
    while Instant::now() < deadline {
        match FolderDisk::open(folder) {
            Err(tidelog_store::Error::Locked(_)) if is_waiting => {}
            Err(tidelog_store::Error::Locked(_)) => {
                tracing::info!("waiting for another process to let go of the outbox");
                is_waiting = true;
            }
            opened => return opened,
        }
        tokio::time::sleep(LOCK_PAUSE).await;
    }
    FolderDisk::open(folder)
}
