//! Puts the parts together.

use std::future::pending;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use tidelog_chain::Retention;
use tidelog_client::Client;
use tidelog_core::{Charter, Counting, Digest, PayerSigner, Signers, Verifier};
use tidelog_daemon::DiskWatch;
use tidelog_hsm::Device;
use tidelog_store::FolderDisk;
use tokio::signal::unix::Signal;
use tokio::time::Instant;

use crate::audit::AuditLog;
use crate::budget::{Application, Pool};
use crate::chain_end::ChainEnd;
use crate::driver::{Exposure, Handle, Setup};
use crate::earlier::{Earlier, Import};
use crate::folder::Evidence;
use crate::forks::ForkWatch;
use crate::metrics::Metrics;
use crate::payments::{OFFERED_BYTES, Payments};
use crate::port::{self, Listen, Listener, Recorder, Shared};
use crate::readers::Readers;
use crate::receipts::Receipts;
use crate::reuse::Reuse;
use crate::signer_metrics::SignerMetrics;
use crate::signing_key::SigningKey;
use crate::{Error, Refusal, beats};

/// A gateway that was just killed holds its folder until the kernel has finished its last write.
const LOCK_WAIT: Duration = Duration::from_secs(5);
/// The pause between two tries.
const LOCK_PAUSE: Duration = Duration::from_millis(50);

/// All that an operator chooses.
pub struct Config {
    /// Where applications reach the gateway, and how they are known.
    pub listen: Listen,
    /// Without this the gateway only reads.
    pub paying: Option<Paying>,
    /// Those that the client relies on, unless they are the listed mirrors. Statements are judged by them.
    pub signers: Option<Signers>,
    /// The file in which it records each payment, refusal and failed login.
    pub audit_log: Option<PathBuf>,
}

/// How a gateway pays.
pub struct Paying {
    /// The key of its account.
    pub key: SigningKey,
    /// Its folder, which may be empty or missing. One process at a time can hold it.
    pub folder: PathBuf,
    /// The most that all its files take.
    pub disk_bytes: u64,
    /// The memory for payments that have no outcome yet.
    pub pending_bytes: u64,
    /// A payment is cancelled once it has been pending for this long (rule X10).
    pub deadline: Option<Duration>,
    /// It keeps keys for at least this long, and takes no new key while the charter states less (rule T6).
    pub needed_retention: Duration,
    /// Whether the operator has said that no key from before signed payments will be retried.
    pub forgets_earlier_keys: bool,
}

/// A gateway that has its folder and its socket.
pub struct Gateway {
    listener: Listener,
    shared: Shared,
    forks: Option<ForkWatch>,
    client: Client,
}

impl Gateway {
    /// Opens the socket, and the folder, which blocks for a moment. It needs no validator for that, unless
    /// its key is newer than all the charters that `client` knows.
    pub async fn open(client: Client, config: Config) -> Result<Self, Error> {
        let Config { listen, paying, signers, audit_log } = config;
        let (access, is_shared) = (listen.load()?, listen.applications.is_some());
        // Before the socket, which a gateway that was just killed may hold for as long.
        let means = match &paying {
            Some(paying) => {
                Some((signer(&client, &paying.key).await?, lock(&paying.folder).await?))
            }
            None => None,
        };
        let listener = Listener::bind(listen, access, &client.cluster())?;
        let metrics = Metrics::new(paying.is_some(), |registry| {
            listener.register(registry);
            registry.register_collector(Box::new(SignerMetrics(client.clone())));
            tidelog_daemon::log::register(registry);
            tidelog_daemon::release::register(registry);
        });
        let audit_log =
            audit_log.map(|path| AuditLog::open(path, is_shared, &metrics)).transpose()?;
        let start = |(paying, means)| start_paying(&client, paying, means, &metrics);
        let (payments, forks) = paying.zip(means).map(start).transpose()?.unzip();
        let shared = Shared::new(payments, signers, audit_log, client.clone(), metrics);
        Ok(Self { listener, shared, forks, client })
    }

    /// Makes a gateway that only reads stand in for one whose key is in `device`. Without the key
    /// it cannot know its account, so all that concerns payments gets 503 with the device's trouble.
    pub fn standing_in_for(mut self, device: &Device) -> Self {
        let health = device.health();
        self.shared.metrics.show_that_it_cannot_pay();
        self.shared.awaited = Some(Box::new(move || {
            let why = health.borrow().clone().err().map(|it| it.to_string());
            Refusal::Device(why.unwrap_or("the gateway is starting".into()))
        }));
        self
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.listener.address()
    }

    /// What a stop should wait for while the gateway still serves: it takes no further payment, and
    /// its audit log gets the outcome of each that it has received. That takes a few seconds at most.
    pub fn wind_down(&self) -> impl Future<Output = ()> + use<> {
        let log = self.shared.audit_log.clone();
        async move { _ = OptionFuture::from(log.as_ref().map(AuditLog::close)).await }
    }

    /// Serves until it is dropped, or the log has forked. To end it at any moment, in any way, is safe. At each of
    /// `reloads` it reads the files of [`Listen`] again.
    pub async fn serve(self, reloads: Signal) -> Error {
        let shared = Arc::new(self.shared);
        let recorder =
            Recorder::new(shared.audit_log.clone(), shared.metrics.failed_logins.clone());
        let serve = self.listener.serve(port::routes(shared.clone()), recorder, reloads);
        let pay = async {
            let Some((payments, forks)) = shared.payments().ok().zip(self.forks.as_ref()) else {
                return pending().await;
            };
            tokio::select! {
                slot = payments.import().then(|()| pending()) => slot,
                never = beats::supply(&payments.driver, &self.client) => match never {},
                slot = forks.run(|| payments.driver.condition().ok()?.tip) => slot,
            }
        };
        let slot = tokio::select! {
            never = serve => match never {},
            never = shared.watch_rights() => match never {},
            slot = pay => slot,
            slot = shared.reads.forks.run() => slot,
        };
        tracing::error!(
            "the log has forked: the validators contradict what they had proven of slot {slot}. This gateway \
             has closed its port. Tell the other members, and restart it once they have restored the true log"
        );
        match self.forks {
            Some(forks) => forks.mark(slot).await,
            // It has no folder to mark. If it ended, a supervisor would start it again with no memory of the fork.
            None => pending().await,
        }
        Error::Forked
    }
}

pub(crate) fn start_paying(
    client: &Client,
    paying: Paying,
    (signer, disk): (PayerSigner, FolderDisk),
    metrics: &Metrics,
) -> Result<(Payments, ForkWatch), Error> {
    let Paying { disk_bytes, pending_bytes, deadline, needed_retention, .. } = paying;
    let founding_protocol = client.cluster().charters()[0].signers().rules().protocol;
    let has_earlier = !founding_protocol.is_signed_only() && !paying.forgets_earlier_keys;
    let retention = Retention { has_earlier, needed: needed_retention, ..Retention::default() };
    let committee = client.cluster().charter().signers().clone();
    let watch = DiskWatch::start();
    // The lock on the folder lasts as long as this, also while the folder is halted.
    let disk = watch.wrap(Arc::new(disk));
    let evidence = Evidence::new(disk.clone());
    let import = |earlier| Import::new(earlier, client.clone(), evidence.clone());
    let import = Earlier::open(&disk, committee.id())?.map(import);
    let reuse = Reuse::new(evidence.clone(), client.clone(), signer.account());
    let receipts = Receipts::new(evidence, client.clone());
    let chains = client.chains();
    let (prover, account) = (chains.clone(), signer.account());
    let forks = ForkWatch::new(disk.clone(), client.clone(), chains.clone(), account)?;
    let chain_end = ChainEnd::start(move || {
        let prover = prover.clone();
        async move { prover.end(account).await.ok() }
    });
    let (validators, seed) = (Vec::new(), Digest::ZERO);
    let denial = tokio::sync::watch::Sender::new(None);
    let exposure = Exposure::default();
    let driver = Handle::start(Setup {
        disk,
        config: tidelog_chain::Config {
            view_keys: client.view_keys().keyring().clone(),
            cluster: committee,
            signer,
            validators,
            retention,
            deadline,
            seed,
        },
        key: paying.key,
        import: import.clone(),
        denial: denial.subscribe(),
        disk_bytes,
        pending_bytes,
        client: client.clone(),
        lease: chains.lease(),
        exposure: exposure.clone(),
        chains,
        runtime: tokio::runtime::Handle::current(),
        metrics: metrics.clone(),
    })?;
    Ok((
        Payments {
            application: Application::unique(),
            client: client.clone(),
            driver,
            offers: Pool::new(OFFERED_BYTES),
            chain_end,
            exposure,
            first_receipts: receipts.clone(),
            receipts,
            reuse,
            readers: Readers(client.clone()),
            import,
            denial,
            disk: watch,
            metrics: metrics.clone(),
        },
        forks,
    ))
}

/// Finds `key` in the newest charter. The validators are asked for later ones only if no known one lists it.
pub(crate) async fn signer(client: &Client, key: &SigningKey) -> Result<PayerSigner, Error> {
    let under = |charter: &Charter| key.signer(&Counting::of(&**charter.signers()));
    let lists_it = |it: &tidelog_core::Cluster| it.charters().iter().any(|it| under(it).is_some());
    let cluster = client.look_for(lists_it).await.map_err(Error::UnconfirmedPayer)?;
    under(&cluster.charter()).ok_or_else(|| {
        let last = cluster.charters().iter().rposition(|it| under(it).is_some());
        last.map_or(Error::UnknownPayer(cluster.epoch()), |it| Error::StruckOff(it as u64 + 1))
    })
}

pub(crate) async fn lock(folder: &Path) -> Result<FolderDisk, tidelog_store::Error> {
    let (deadline, mut is_waiting) = (Instant::now() + LOCK_WAIT, false);
    while Instant::now() < deadline {
        match FolderDisk::open(folder) {
            Err(tidelog_store::Error::Locked(_)) if is_waiting => {}
            Err(tidelog_store::Error::Locked(_)) => {
                tracing::info!("waiting for another process to let go of the folder");
                is_waiting = true;
            }
            opened => return opened,
        }
        tokio::time::sleep(LOCK_PAUSE).await;
    }
    FolderDisk::open(folder)
}
