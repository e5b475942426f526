//! Puts the parts together.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidelog_client::Client;
use tidelog_core::{Committee, Digest, Validity, Verifier};
use tidelog_database::Database;
use tokio::time::timeout;

use crate::Error;
use crate::courier::{Courier, Settings};
use crate::lookout::Lookout;
use crate::metrics::Metrics;
use crate::outbox::folder::Folder;
use crate::outbox::postgres::Postgres;
use crate::outbox::{Limits, Outbox};
use crate::payments::Payments;
use crate::port::{Listen, Port, Prepared, Shared};

/// How long a start waits for the log to show whether its outbox is old. The look goes on afterwards.
const FIRST_LOOK: Duration = Duration::from_secs(2);

/// Where the outbox is kept.
pub enum Store {
    /// In this folder, which one process at a time can hold.
    Folder(PathBuf),
    /// In this database, which several gateways can share.
    Postgres(Database),
}

impl Store {
    async fn open(
        self,
        new: bool,
        cluster: Digest,
        limits: Limits,
    ) -> Result<Arc<dyn Outbox>, Error> {
        match self {
            Self::Folder(path) => Ok(Arc::new(Folder::open(&path, new, cluster, limits).await?)),
            Self::Postgres(it) => Ok(Arc::new(Postgres::open(it, new, cluster, limits).await?)),
        }
    }
}

/// All that an operator chooses.
pub struct Config {
    /// Where the outbox is.
    pub store: Store,
    /// Whether to make the outbox if there is none. Otherwise a lost one would pass for an empty one.
    pub new: bool,
    /// Where applications reach the gateway, and how they are known.
    pub listen: Listen,
    /// How much the outbox holds.
    pub limits: Limits,
    /// How payments are sent.
    pub settings: Settings,
}

/// A gateway that has its outbox and its socket.
pub struct Gateway {
    port: Port,
    shared: Shared,
    courier: Courier,
    lookout: Option<Lookout>,
}

impl Gateway {
    /// Opens the outbox, which blocks for a moment, and the socket. It needs no validator for that.
    pub async fn open(
        committee: &Committee,
        client: Client,
        config: Config,
    ) -> Result<Self, Error> {
        let Config { store, new, listen, limits, settings } = config;
        if !(1..=Validity::LONGEST).contains(&settings.lifetime) {
            return Err(Error::Lifetime);
        }
        let port = Prepared::new(listen)?;
        let outbox = store.open(new, committee.id(), limits).await?;
        // The first payment then does not wait for the head of the log.
        let early = client.clone();
        tokio::spawn(async move { early.head().await });
        let mut lookout = Lookout::new(client.separate(), outbox.clone());
        if let Some(lookout) = lookout.as_mut().filter(|it| it.has_a_past()) {
            timeout(FIRST_LOOK, lookout.look()).await.unwrap_or(Ok(()))?;
        }
        let port = port.bind()?;

        let metrics = Metrics::new(limits);
        let payments = Payments {
            outbox: outbox.clone(),
            limits,
            client: client.separate(),
            identity: outbox.identity(),
            thresholds: committee.thresholds(),
            metrics: metrics.clone(),
        };
        let shared = Shared::new(payments, client.clone());
        let courier = Courier { searcher: client.separate(), client, outbox, settings, metrics };
        Ok(Self { port, shared, courier, lookout })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.port.address()
    }

    /// Serves until it is dropped, or the log shows that the outbox is old or a copy. To end it at any
    /// moment, in any way, is safe.
    pub async fn serve(self) -> Error {
        let (room, lookout) = (self.shared.payments.clone().report_room(), self.lookout);
        tokio::select! {
            Some(proof) = async { Some(lookout?.run().await) } => proof,
            never = self.port.serve(self.shared) => match never {},
            never = self.courier.run() => match never {},
            never = room => match never {},
        }
    }
}
