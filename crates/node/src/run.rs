//! A validator or a mirror from start to stop. A mirror has a follower in place of the orderer, and
//! shares all the rest (rule U1). A shard has neither, and only keeps what it is dealt (rule U8).
//!
//! The mesh, the client port and reading last as long as the process. Ordering lasts as long as the
//! disk works: after a failed commit its memory may be ahead of its disk, so it is dropped,
//! and begins a new incarnation from what the disk holds once that works again.
//!
//! The mesh has the calling thread to itself, so that no client can delay a vote.

use std::convert::Infallible;
use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tidelog_core::{Charter, Epoch, FileError, Slot, Thresholds, Verifier};
use tidelog_net::Mesh;
use tidelog_protocol::{Ordering, Setup, Unreadable};
use tidelog_store::{Disk, FolderDisk, Found, Opening, ShardStore, Store};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{self, SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;

use crate::config::proofs;
use crate::epochs::{self, Epochs, Known};
use crate::found::{CharterFile, bind_mark, redeem_mark, remove_mark};
use crate::ordering::{self, Environment, Inbound, Incarnation, Outlet};
use crate::payers::{self, Binder};
use crate::port::{Admission, Backend, Members, Port, connection_limit};
use crate::proving::Prover;
use crate::reading::{self, Reading, Shard};
use crate::reload::Reloader;
use crate::status::StatusBoard;
use crate::witnessing::Witnessing;
use crate::{Config, Error, Hooks, clock_watch, observer, refusals, vote_only, warnings};

/// One for looking up each peer's name, so that slow name servers hold up nothing else, and a few
/// for the disk. They are started only when needed.
const MAIN_BLOCKING_THREADS: usize = *Thresholds::SIZES.end() + 8;
const PORT_THREADS: usize = 2;
/// Threads on which the client port may wait for the disk. Readers of topics can take seven, and
/// other readers of the archive eight.
const PORT_BLOCKING_THREADS: usize = 18;
/// Requests of the client port that may wait for the orderer.
const CLIENT_INPUTS: usize = 256;
/// How often a disk that cannot be read or written is tried again.
const RETRY: Duration = Duration::from_millis(500);
/// How long a stop waits in all for a slow disk or archive, which leaves time to exit within 3 s.
/// Stopping short is as safe as a crash.
const GRACE: Duration = Duration::from_millis(2700);
/// The client port's part of that.
const PORT_GRACE: Duration = Duration::from_secs(1);

/// Runs the validator of the `node.toml` at `path` until SIGTERM or SIGINT. SIGHUP reloads it. A newcomer
/// needs the file of its `charter` until that has been passed.
pub fn run(path: &Path, charter: Option<&Path>, hooks: Hooks) -> Result<(), Error> {
    run_with_signals(|| load(path, charter)?.of_validator(), hooks)
}

/// The same for a mirror, whose log begins with the block that holds the slot `from`, if one is named.
pub fn run_mirror(
    path: &Path,
    charter: Option<&Path>,
    from: Option<Slot>,
    hooks: Hooks,
) -> Result<(), Error> {
    run_with_signals(|| load(path, charter)?.of_mirror(from), hooks)
}

/// The configuration at `path`. A newcomer needs the file of its `charter` until that has been passed.
pub fn load(path: &Path, charter: Option<&Path>) -> Result<Config, FileError> {
    match charter.map(CharterFile::open) {
        Some(Ok((coming, handovers))) => Config::load_newcomer(path, coming, handovers),
        // This succeeds only if a charter in force lists the node.
        Some(Err(error)) => {
            let config = Config::load(path).map_err(|_| error.clone())?;
            let FileError { path, problem, .. } = error;
            tracing::warn!("{}: {problem}; this node needs `--charter` no more", path.display());
            Ok(config)
        }
        None => Config::load(path),
    }
}

fn run_with_signals(
    load: impl FnOnce() -> Result<Config, FileError>,
    hooks: Hooks,
) -> Result<(), Error> {
    let main = main_runtime()?;
    // These signals kill the process until they have handlers, so install those before the slow
    // check of the configuration.
    let entered = main.enter();
    let (reloads, stop) = (signal(SignalKind::hangup())?, stop_signal()?);
    drop(entered);
    run_on(main, load()?, hooks, Some(reloads), stop.map(Ok))
}

/// Runs a validator or a mirror until `stop` completes, which is polled on the node's own runtime.
pub fn run_until(
    config: Config,
    hooks: Hooks,
    stop: impl Future<Output = io::Result<()>>,
) -> Result<(), Error> {
    run_on(main_runtime()?, config, hooks, None, stop)
}

fn main_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().max_blocking_threads(MAIN_BLOCKING_THREADS).enable_all().build()
}

fn run_on(
    main: Runtime,
    config: Config,
    hooks: Hooks,
    reloads: Option<unix::Signal>,
    stop: impl Future<Output = io::Result<()>>,
) -> Result<(), Error> {
    // With three connections for each peer, the usual soft limit on open files is soon reached. So
    // raise it to the hard limit, which the operator sets.
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });

    let clients = Builder::new_multi_thread()
        .worker_threads(PORT_THREADS)
        .max_blocking_threads(PORT_BLOCKING_THREADS)
        .thread_name("port")
        .enable_all()
        .build()?;
    let (config, mut running) = (Arc::new(config), Running::default());
    let outcome = main.block_on(async {
        // A limit on file size then fails the write, as a full disk does, instead of killing the
        // process.
        let _too_large = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?;
        tokio::select! {
            biased;
            stopped = stop => Ok(stopped?),
            Err(error) = serve(&config, hooks, reloads, clients.handle(), &mut running) => Err(error),
        }
    });
    shut_down(clients, main, running);
    outcome.inspect(|()| tracing::info!("stopped"))
}

fn shut_down(clients: Runtime, main: Runtime, running: Running) {
    let began = Instant::now();
    // This closes the port, which a restart within the same process binds again at once.
    clients.shutdown_timeout(PORT_GRACE);
    main.spawn_blocking(move || drop(running));
    main.shutdown_timeout(GRACE.saturating_sub(began.elapsed()));
}

/// Starts listening for SIGTERM and SIGINT, on the current runtime, and waits for the first.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// The parts whose threads are waited for at a stop, in this order.
#[derive(Default)]
struct Running {
    ordering: Option<Incarnation>,
    reading: Option<Reading>,
    shard: Option<Shard>,
    witnessing: Option<Witnessing>,
}

async fn serve(
    config: &Arc<Config>,
    hooks: Hooks,
    reloads: Option<unix::Signal>,
    clients: &Handle,
    running: &mut Running,
) -> Result<Infallible, Error> {
    let mut disk: Arc<dyn Disk> = Arc::new(FolderDisk::open(&config.file.data)?);
    if let Some(wrap) = hooks.disk {
        disk = wrap(disk);
    }
    refusals::check(config, &disk).await?;
    let (epochs, inboxes) =
        Epochs::start(config, hooks.wire_versions.unwrap_or(tidelog_net::WIRE_VERSIONS))?;
    let (mesh, committee) = (epochs.mesh.clone(), &config.cluster.committee);
    let board = Arc::new(StatusBoard::new(config, epochs.clone()));
    let disk = board.disk.wrap(disk);
    tokio::spawn(epochs.clone().shut_out_retired_keys());
    tokio::spawn(board.clone().sample());
    tokio::spawn(board.clone().watch_room());
    tokio::spawn(board.clone().publish());
    tokio::spawn(clock_watch::keep_notes(config.clone(), board.clone()));
    tokio::spawn(clock_watch::log_troubles(board.clone()));
    tokio::spawn(observer::run(board.clone()));
    let (changes, proven) = (epochs.watch_known(), epochs.keys.watch_proven());
    let port = Arc::new(open_port(config, &epochs.known(), &board, hooks.port, clients).await?);
    clients.spawn(follow_members(config.clone(), changes, proven, port.clone()));
    port.watch_disk(board.disk.clone());
    tokio::spawn(warnings::watch_certificate(port.clone(), board.clone()));
    tokio::spawn(warnings::watch_submissions(port.clone(), board.clone()));
    if let Some(requests) = reloads {
        let (started, port, epochs) = (config.clone(), port.clone(), epochs.clone());
        let reloader = Reloader { started, port, epochs, disk: disk.clone(), board: board.clone() };
        tokio::spawn(Arc::new(reloader).run(requests));
    }
    let (peers_at, clients_at) = (config.file.listen.peers, port.address());
    let (validator, mirror) = (
        config.me.seat().map(|_| config.me.node.0),
        config.me.is_mirror().then_some(config.me.node.0),
    );
    tracing::info!(validator, mirror, cluster = %committee.id(), %peers_at, %clients_at, "starting");

    let (its_config, its_disk, its_epochs) = (config.clone(), disk.clone(), epochs.clone());
    let take_up_folder = move || {
        // A full disk must not keep a newcomer from waiting, and its key file also guards the mark.
        _ = bind_mark(its_config.data(), &*its_disk);
        proofs::stored(&its_disk).map(|all| all.into_iter().for_each(|it| _ = its_epochs.learn(it)))
    };
    retry_on_disk(&board, take_up_folder, is_transient).await?;
    epochs::start(&epochs, &board, &port);
    epochs.listed().await?;
    let (settings, its_disk) = (config.store_settings(), disk.clone());
    let key = epochs.known().own_key.verifying_key().to_bytes();
    let unused_key = (!epochs.keys.have_been_in_force()).then_some(key);
    let redeem = move || redeem_mark(its_disk.clone(), &settings, unused_key);
    if retry_on_disk(&board, redeem, is_transient).await? {
        let data = config.data().to_owned();
        spawn_blocking(move || remove_mark(&data)).await.map_err(|_| Error::Crashed)??;
    }

    let archive = config.archive(disk.clone())?;
    let opening =
        Opening { sizes: epochs.known().cluster.sizes().clone(), ..config.store_opening() };
    let bucket = config.file.archive.bucket.is_some().then(|| archive.clone());
    if config.me.is_shard() {
        let open = move || ShardStore::open(disk.clone(), archive.clone(), opening.clone());
        let store = retry_on_disk(&board, open, is_transient).await?;
        board.resume();
        let mut changes = epochs.watch_known();
        let (own, inboxes) =
            ((config.me.node, newest_epoch(&epochs)), [inboxes.bulk, inboxes.relay]);
        let shard = {
            let _on_its_own_threads = clients.enter();
            running.shard.insert(Shard::start(own, store, mesh, inboxes)?)
        };
        port.attach_shard(board.shard.get_or_init(|| shard.stores.clone()).clone());
        loop {
            changes.changed().await.map_err(|_| Error::Crashed)?;
            shard.enter(newest_epoch(&epochs));
        }
    }
    let open = move || Store::open(disk.clone(), archive.clone(), opening.clone());
    let (store, mut found) = retry_on_disk(&board, open, is_transient).await?;
    let store = Arc::new(store);
    regain_lost_proofs(config, &epochs, &board, &store, &found).await?;
    let witnessing = running.witnessing.insert(Witnessing::start(
        config,
        bucket.clone(),
        &store,
        &found,
        board.clone(),
    )?);
    if let Some(bucket) = bucket {
        tokio::spawn(warnings::probe_bucket(bucket, Arc::downgrade(&store), board.clone()));
    }
    if config.me.is_mirror() {
        config.check_first_slot(&store)?;
        let watch = warnings::watch_payers(mesh.clone(), committee.thresholds(), board.clone());
        tokio::spawn(payers::during_epoch_0(watch, epochs.clone(), board.clone()));
        let (port, board) = (port.clone(), board.clone());
        clients.spawn(async move { board.watch_catching_up(|| port.catch_up()).await });
    } else {
        // Its newest block may already be the first of epoch 1, whose proof it must help to make again.
        let opened = store.clone();
        let pin =
            retry_on_disk(&board, move || payers::Stored::read(&opened), is_transient).await?;
        if epochs.known().epoch() == 0 {
            let binder = Binder::new(config, pin, store.clone(), mesh.clone(), board.clone())?;
            tokio::spawn(payers::during_epoch_0(binder.run(), epochs.clone(), board.clone()));
        }
    }

    let parts = reading::Setup {
        verifier: committee.clone(),
        signer: setup(config, &epochs).map(|it| it.signer),
        store: store.clone(),
        mesh: mesh.clone(),
        inbox: inboxes.bulk,
        relayed: inboxes.relay,
        vote_only: config.is_vote_only(),
    };
    let reading =
        running.reading.insert(reading::start(parts, |retriever| match hooks.retrieval {
            Some(wrap) => wrap(retriever, setup(config, &epochs).as_ref()),
            None => Box::new(retriever),
        })?);
    board.watch_stores(store.clone(), reading.reader());
    let (me, its_port, its_store) = (config.me.node, port.clone(), store.clone());
    let prover = Prover {
        me,
        epochs: epochs.clone(),
        board: board.clone(),
        port: its_port,
        store: its_store,
    };
    clients.spawn(prover.run());
    epochs::start_with_stores(&epochs, &store, reading.inlet());
    tokio::spawn(vote_only::follow_charters(config.clone(), epochs.clone(), reading.reader()));
    if let Some((hand_over, setup)) = hooks.mesh.zip(setup(config, &epochs)) {
        hand_over(mesh.clone(), &setup);
    }

    let long_lived = LongLived {
        config,
        epochs: epochs.clone(),
        store,
        board,
        mesh,
        reading,
        witnessing,
        port,
        clients,
    };
    let mut inbox = Inbound {
        me: config.me.node,
        mesh: long_lived.mesh.clone(),
        ordering: inboxes.ordering,
        seatless: inboxes.seatless,
    };
    loop {
        let mut orderer = match long_lived.open(found) {
            Ok(opened) => opened,
            Err(unreadable) => {
                found = long_lived.reopen(unreadable, &mut inbox).await?;
                continue;
            }
        };
        long_lived.board.resume();
        if let Some((wrap, mut setup)) = hooks.ordering.as_ref().zip(setup(config, &epochs)) {
            setup.enter(&epochs.durable().borrow());
            orderer = wrap(orderer, &setup);
        }
        let incarnation = running.ordering.insert(long_lived.begin(orderer, inbox)?);
        let failure;
        (failure, inbox) = incarnation.ended().await.ok_or(Error::Crashed)?;
        found = long_lived.reopen(failure, &mut inbox).await?;
    }
}

/// Waits until the node knows the epoch of its newest block again. With fewer proofs it would believe retired keys.
async fn regain_lost_proofs(
    config: &Config,
    epochs: &Epochs,
    board: &StatusBoard,
    store: &Arc<Store>,
    found: &Found,
) -> Result<(), Error> {
    let its_store = store.clone();
    let newest = retry_on_disk(board, move || its_store.blocks().newest(), is_transient).await?;
    // A crash can come between an epoch's first block and the journal's proof of it. The validator has then not
    // entered that epoch, and may be needed to sign the proof again.
    let has_journal = !config.me.is_mirror() && matches!(found, Found::Intact(_));
    let next = epochs.known().epoch() + 1;
    let newest = newest.filter(|it| !(has_journal && it.follows_handover() && it.epoch() == next));
    let Some(epoch) = newest.map(|it| it.epoch()).filter(|it| *it > epochs.known().epoch()) else {
        return Ok(());
    };
    let warning = format!(
        "it has lost the handovers up to epoch {epoch}, and waits for them: if this lasts, run `tidelog charter \
         update` on its cluster file, and reload it"
    );
    tracing::warn!("{warning}");
    board.set_warning("lost proofs", Some(warning));
    _ = epochs.watch_known().wait_for(|known| known.epoch() >= epoch).await;
    board.set_warning("lost proofs", None);
    let (known, store) = (epochs.known(), store.clone());
    let compare = move || known.first_contradiction(store.blocks());
    // Only a block that an earlier release has moved there takes the archive.
    let may_pass = |it: &_| is_transient(it) || matches!(it, tidelog_store::Error::Archive { .. });
    let Some(forged) = retry_on_disk(board, compare, may_pass).await? else { return Ok(()) };
    let problem =
        format!("it was given a handover to epoch {forged} that its own blocks contradict");
    let remedy = "retired keys have leaked: delete `handovers` in the data folder, and get a member's cluster file";
    Err(config.refuse(problem, remedy).into())
}

/// The newest epoch that a mirror or a shard has the proof of.
fn newest_epoch(epochs: &Epochs) -> Epoch {
    let proofs = epochs.known().cluster.handovers().to_vec();
    Epoch::after(&*epochs.keychain(), proofs).expect("every known proof has been checked")
}

/// What a validator's state machines are made from. A mirror has no such keys.
fn setup(config: &Config, epochs: &Epochs) -> Option<Setup> {
    Some(Setup {
        verifier: config.cluster.committee.clone(),
        signer: epochs.last_signer()?,
        keychain: Some(epochs.keychain()),
        tuning: config.file.ordering,
        is_hasty: false,
        seed: rand::random(),
    })
}

async fn open_port(
    config: &Config,
    known: &Known,
    board: &Arc<StatusBoard>,
    tamper: Option<Arc<dyn crate::port::Tamper>>,
    clients: &Handle,
) -> Result<Port, Error> {
    let (address, settings, board) =
        (config.file.listen.clients, config.file.port.clone(), board.clone());
    let connections = connection_limit(
        config.cluster.thresholds().n + config.cluster.present_mirrors().nodes().count(),
    )?;
    let rules = config.cluster.committee.rules();
    let quota = config.me.seat().map_or(rules.default_quota, |seat| rules.quota(seat));
    let watched = board.clone();
    let overview = Arc::new(move || watched.overview());
    let status = Arc::new(move || board.status());
    let members = members(config, known, &known.cluster.charter());
    let was_locked = settings.record_lock(config.data(), config.key_path())?;
    let bind = clients.spawn(async move {
        let access = Admission::new(&settings, quota, connections, members)?;
        if was_locked {
            access.lock();
        }
        Port::bind(address, access, status, overview, tamper).await
    });
    Ok(bind.await.map_err(|_| Error::Crashed)??)
}

fn members(config: &Config, known: &Known, proven: &Arc<Charter>) -> Members {
    Members::of(&known.cluster, proven, config.coming.as_deref(), config.me.node)
}

/// The port goes by the newest proven charter, also while the node starts, is halted or waits for its key file, and
/// so enters no epoch.
async fn follow_members(
    config: Arc<Config>,
    mut changes: watch::Receiver<Arc<Known>>,
    mut proven: watch::Receiver<Arc<Charter>>,
    port: Arc<Port>,
) {
    while tokio::select! { it = changes.changed() => it, it = proven.changed() => it }.is_ok() {
        let known = changes.borrow_and_update().clone();
        let newest = proven.borrow_and_update().clone();
        port.set_members(members(&config, &known, &newest));
        if let Err(error) = port.leave_room_for(known.present().count()) {
            tracing::error!("epoch {} may take too many open files: {error}", known.epoch());
        }
    }
}

/// What outlasts each incarnation of ordering.
struct LongLived<'a> {
    config: &'a Config,
    epochs: Arc<Epochs>,
    store: Arc<Store>,
    board: Arc<StatusBoard>,
    mesh: Mesh,
    reading: &'a Reading,
    witnessing: &'a Witnessing,
    port: Arc<Port>,
    clients: &'a Handle,
}

impl LongLived<'_> {
    /// The state machine that goes on from what was `found` on the disk. Reading is told of the newest block there.
    fn open(&self, found: Found) -> Result<Box<dyn Ordering>, Unreadable> {
        let (Config { me, .. }, store) = (self.config, &self.store);
        let (machine, newest): (Box<dyn Ordering>, _) =
            if let Some(setup) = setup(self.config, &self.epochs) {
                let (orderer, newest) = ordering::open(store, found, &setup, Duration::ZERO)?;
                let epoch = orderer.epoch().cloned();
                epoch.iter().for_each(|epoch| self.resume_in(epoch));
                (ordering::feed(Box::new(orderer), epoch, store, &setup), newest)
            } else {
                let (keys, epoch) = (self.epochs.keychain(), newest_epoch(&self.epochs));
                self.resume_in(&epoch);
                let (follower, newest) = ordering::follow(store, keys, epoch, me.node)?;
                (Box::new(follower), newest)
            };
        newest.into_iter().for_each(|newest| self.reading.inlet().block(newest));
        Ok(machine)
    }

    fn resume_in(&self, epoch: &Epoch) {
        self.epochs.on_entered(epoch);
        self.board.quota_use.enter(&*epoch.verifier);
        self.reading.inlet().epoch(epoch.clone());
        self.epochs.on_durable(epoch.clone());
    }

    fn begin(&self, orderer: Box<dyn Ordering>, peers: Inbound) -> io::Result<Incarnation> {
        let me = &self.config.me;
        let (inputs, clients) = mpsc::channel(CLIENT_INPUTS);
        let (port, events) = mpsc::unbounded_channel();
        let (on_ordered, ordered) = watch::channel(orderer.summary().ordered);
        let (on_notice, notice) = watch::channel(None);
        let (store, board) = (self.store.clone(), self.board.clone());
        let on_its_own_threads = self.clients.enter();
        tokio::spawn(epochs::hand_on(
            self.epochs.clone(),
            board.clone(),
            store.clone(),
            inputs.clone(),
        ));
        self.port.attach(Backend {
            inputs,
            events,
            ordered,
            notice,
            epoch: self.epochs.durable(),
            keychain: self.epochs.keychain(),
            log: self.reading.reader(),
            store: store.clone(),
            mirror_key: me.is_mirror().then(|| self.epochs.known().own_key.clone()),
        });
        drop(on_its_own_threads);
        let outlet = Outlet {
            mesh: self.mesh.clone(),
            epochs: self.epochs.clone(),
            reading: self.reading.inlet(),
            port,
            ordered: on_ordered,
            notice: on_notice,
            quota_use: board.quota_use.clone(),
        };
        let (testimony, witness) =
            (self.witnessing.testimony.clone(), self.witnessing.keeper.clone());
        let environment = Environment { store, board, peers, clients, testimony, witness, outlet };
        ordering::begin(orderer, environment)
    }

    /// Waits until the disk and the witness work again. What peers send meanwhile is dropped: the next incarnation asks
    /// for what it needs, as after any restart.
    async fn reopen(&self, failure: impl Display, inbox: &mut Inbound) -> Result<Found, Error> {
        self.board.halt(&failure);
        let store = self.store.clone();
        let reopen = async {
            tokio::time::sleep(RETRY).await;
            self.witnessing.works().await;
            retry_on_disk(&self.board, move || store.reopen(), |_| true).await
        };
        tokio::pin!(reopen);
        loop {
            tokio::select! {
                found = &mut reopen => return found,
                _ = inbox.recv() => {}
            }
        }
    }
}

/// Repeats `attempt` for as long as it fails with a transient error, and shows that error in the
/// status.
async fn retry_on_disk<T: Send + 'static>(
    board: &StatusBoard,
    attempt: impl Fn() -> tidelog_store::Result<T> + Clone + Send + 'static,
    is_transient: fn(&tidelog_store::Error) -> bool,
) -> Result<T, Error> {
    loop {
        match spawn_blocking(attempt.clone()).await.map_err(|_| Error::Crashed)? {
            Err(error) if is_transient(&error) => board.halt(&error),
            outcome => return Ok(outcome?),
        }
        tokio::time::sleep(RETRY).await;
    }
}

/// Whether a start should wait for the disk. It stops only for what is wrong with its set-up.
fn is_transient(error: &tidelog_store::Error) -> bool {
    use ErrorKind::{FileTooLarge, NotADirectory, PermissionDenied, ReadOnlyFilesystem};
    matches!(error, tidelog_store::Error::Disk { cause, .. }
        if ![PermissionDenied, ReadOnlyFilesystem, NotADirectory, FileTooLarge].contains(&cause.kind()))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// A runtime with a thread that waits until the sender is dropped.
    fn hung() -> (Runtime, mpsc::Sender<()>) {
        let runtime = main_runtime().unwrap();
        let ((release, released), (begin, begun)) = (mpsc::channel(), mpsc::channel());
        runtime.spawn_blocking(move || (begin.send(()), released.recv()));
        begun.recv().unwrap();
        (runtime, release)
    }

    #[test]
    fn a_stop_takes_under_3_s_though_the_port_and_the_rest_both_hang() {
        // A busy machine can only add to the time, so one stop that is quick enough shows the bound.
        assert!((0..10).any(|_| {
            let ((clients, _port), (main, _rest)) = (hung(), hung());
            let began = Instant::now();
            shut_down(clients, main, Running::default());
            began.elapsed() < Duration::from_secs(3)
        }));
    }
}
