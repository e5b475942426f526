//! Puts the parts together.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use tidelog_client::Client;
use tidelog_core::{Committee, Validity, Verifier};
use tidelog_store::{Disk, FolderDisk};

use crate::Error;
use crate::courier::{Courier, Settings};
use crate::metrics::Metrics;
use crate::outbox::{Handle, Limits, Outbox};
use crate::payments::Payments;
use crate::port::{self, Listen, Listener, Shared};

/// All that an operator chooses.
pub struct Config {
    /// The folder of the outbox. One process at a time can hold it.
    pub folder: PathBuf,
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
}

impl Gateway {
    /// Opens the outbox, which blocks for a moment, and the socket. It needs no validator for that.
    pub async fn open(
        committee: &Committee,
        client: Client,
        config: Config,
    ) -> Result<Self, Error> {
        let Config { folder, listen, limits, settings } = config;
        if !(1..=Validity::LONGEST).contains(&settings.lifetime) {
            return Err(Error::Lifetime);
        }
        listen.check()?;
        // The lock on the folder lasts as long as this, also while the outbox is halted.
        let disk: Arc<dyn Disk> = Arc::new(FolderDisk::open(&folder)?);
        let (index, cluster) = (folder.join("index"), committee.id());
        let open = move || Outbox::open(disk.clone(), &index, cluster, limits);
        let outbox = open()?;
        let listener = Listener::bind(&listen).await?;

        let (identity, metrics) = (outbox.identity(), Metrics::new(limits));
        let (outbox, thresholds) = (Handle::start(outbox, open)?, committee.thresholds());
        let payments =
            Payments { outbox: outbox.clone(), identity, thresholds, metrics: metrics.clone() };
        let shared = Shared::new(payments, client.clone());
        let courier = Courier { searcher: client.separate(), client, outbox, settings, metrics };
        Ok(Self { listener, shared, courier })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.listener.address
    }

    /// Serves until it is dropped. To end it at any moment, in any way, is safe.
    pub async fn serve(self) -> Infallible {
        tokio::select! {
            never = self.listener.serve(port::routes(self.shared)) => never,
            never = self.courier.run() => never,
        }
    }
}
