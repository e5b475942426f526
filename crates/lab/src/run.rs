//! One machine's part of a run, from an empty folder to its record.
//!
//! 1. The machines find each other, and build their links.
//! 2. The validators start, and connect to all their peers. Then the gateways start.
//! 3. The machines agree on the start of the load. From then on, links, events, gauges and clients
//!    each follow the scenario by the clock.
//! 4. When the clients of all machines are done, everything is killed and its disks are removed.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{select_all, try_join_all};
use parking_lot::Mutex;
use rand::RngExt;
use rustix::process::{Resource, getrlimit, setrlimit};
use tidelog_client::State;
use tidelog_core::{Digest, Quota, Rules, Thresholds, ValidatorId};
use tidelog_store::Settings;
use tokio::time::{Instant, sleep};

use crate::children::{Programs, Scratch};
use crate::clients::{self, Accesses, Stage, parties};
use crate::gateways::{self, Gateway, Keeper};
use crate::gauges::Residents;
use crate::links::{self, Links, Ports};
use crate::machines::{Machine, Rendezvous};
use crate::record::{Outside, Record, Seen, Setting};
use crate::scenario::{Node, Place, Scenario};
use crate::validators::{self, Authority, Operators, Supervisor};
use crate::{gauges, report};

/// How long the other machines, and then the validators, may take to be ready.
const READY_TIMEOUT: Duration = Duration::from_secs(180);
const READY_POLL: Duration = Duration::from_millis(100);
/// From the decision to start until the start: time for everyone to hear of it.
const NOTICE: Duration = Duration::from_secs(1);
/// How long validators are kept running for another machine's audit, after settling is over.
const AUDITS: Duration = Duration::from_secs(300);

/// What `tidelog-lab run` is told.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The scenario.
    file: PathBuf,
    /// Where the record, the report and the validators' logs go.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Where the validators' disks go while they run [default: the temporary folder].
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// How much is kept of the logs of all nodes, on all machines together. Gateways get as much.
    #[arg(long, default_value_t = 8, value_name = "MB")]
    log_mb: u32,
    /// What lies between the validators.
    #[arg(long, value_enum, default_value = "user")]
    pub links: links::Kind,
    /// Overrides how many agreement instances may be open at once.
    #[arg(long, value_name = "W", help_heading = "Experiments")]
    window: Option<u8>,
    /// Overrides how many views have one known proposer; 0 leaves the asynchronous ones alone.
    #[arg(long, value_name = "N", help_heading = "Experiments")]
    leader_views: Option<u8>,
    /// A line for every validator's `[ordering]` table, such as `leader_last=false`. It may be repeated.
    #[arg(long, value_name = "KEY=VALUE", help_heading = "Experiments")]
    ordering: Vec<String>,
    /// All machines of the run, in the same order on each: HOST or HOST:PORT, separated by commas.
    #[arg(long, value_delimiter = ',', requires = "index", help_heading = "Many machines")]
    hosts: Vec<String>,
    /// This machine's place in --hosts, from 0.
    #[arg(long, requires = "hosts", help_heading = "Many machines")]
    index: Option<usize>,
    /// When the load starts, in seconds since 1970 [default: as soon as all machines are ready].
    #[arg(long, value_name = "UNIX_TIME", help_heading = "Many machines")]
    start_at: Option<u32>,
    /// A machine listens on this port, and on some that follow it.
    #[arg(long, default_value_t = 9400, value_parser = clap::value_parser!(u16).range(1..65_000))]
    #[arg(help_heading = "Many machines")]
    base_port: u16,
}

/// What is known before anything is started.
struct Run<'a> {
    options: &'a Options,
    programs: &'a Programs,
    scenario: Arc<Scenario>,
    machine: Machine,
    outside: Mutex<Outside>,
}

/// Runs this machine's part and writes its record. On one machine it goes on to judge the run.
/// Returns whether that passed. Dropping the future leaves nothing but the logs behind.
///
/// The validators are tethered to the thread that polls this, which must therefore be the main one.
pub async fn run(options: &Options, programs: &Programs) -> Result<bool> {
    let scenario = Arc::new(Scenario::load(&options.file)?);
    let machine = Machine { index: options.index.unwrap_or(0), count: options.hosts.len().max(1) };
    ensure!(machine.index < machine.count, "--index must be below {}", machine.count);
    ensure!(machine.count <= scenario.nodes.into(), "there are more --hosts than nodes");
    options.links.check(&scenario, machine)?;
    programs.tidelog()?;
    // If this run fails, a script must not find the verdict of an earlier one.
    std::fs::remove_file(options.out.join("report.json")).ok();
    let mut descriptors = getrlimit(Resource::Nofile);
    descriptors.current = descriptors.maximum;
    setrlimit(Resource::Nofile, descriptors)?;

    let run = Run { options, programs, scenario, machine, outside: Mutex::default() };
    let seen = run.build_and_play().await?;
    let name = options.file.file_stem().unwrap_or_default().to_string_lossy();
    let setting = Setting::new(&run.scenario, &name, machine.count);
    let outside = run.outside.into_inner();
    let path = Record { setting, machine: machine.index, seen, outside }.write(&options.out)?;
    if machine.count == 1 {
        return report::publish(&[&options.out], &options.out);
    }
    eprintln!("wrote {}: give all machines' folders to `tidelog-lab report`", path.display());
    Ok(true)
}

impl Run<'_> {
    async fn build_and_play(&self) -> Result<Seen> {
        let Self { options, programs, scenario, machine, .. } = self;
        let parent = options.data.clone().unwrap_or_else(std::env::temp_dir);
        let scratch = Scratch::new(&parent, programs)?;
        let (hosts, run) = (self.hosts()?, self.fingerprint()?);
        let deadline = self.asked_start().map_or(Instant::now(), instant) + READY_TIMEOUT;
        let rendezvous = match machine.count {
            1 => Rendezvous::default(),
            _ => Rendezvous::join(&hosts, machine.index, run, deadline).await?,
        };
        let (file, hosts, machine) = (&options.file, &hosts, *machine);
        let setup = links::Setup { scenario, file, machine, hosts, run, programs };
        let links = tokio::time::timeout(READY_TIMEOUT, Links::build(options.links, &setup)).await;
        let mut links = links.context("the machines' links could not reach each other")??;
        self.outside.lock().machine = gauges::describe(scratch.path(), &links)?;
        self.outside.lock().remarks.extend(links.remark());

        let (local, logs) = (machine.share_of(scenario.nodes), options.out.join("logs"));
        eprintln!("starting {} nodes; links: {}", local.len(), links.description());
        // Only on loopback may a port be open, and a client with a place would never find it so.
        let is_open = options.links == links::Kind::User
            && scenario.loads.iter().all(|load| load.place == Place::Anywhere);
        let authority = (!is_open).then(|| Authority::new(scenario)).transpose()?;
        let payers = parties::payers(scenario)?;
        let parties = parties::listed(scenario, &payers)?;
        let rules = Rules { payers: payers.list(), parties, ..self.rules() };
        let authority = authority.as_ref();
        let tuning = toml::from_str(&options.ordering.join("\n")).context("in --ordering")?;
        let remarks = options.ordering.iter().map(|line| format!("run with --ordering {line}"));
        self.outside.lock().remarks.extend(remarks);
        let (cluster, charters, validators) =
            validators::found(rules, tuning, &local, &links, authority, scratch.path(), &logs)?;
        let accesses = Accesses::new(&cluster, &links, authority)?;
        let gateways = gateways::install(scenario, &payers, &accesses, scratch.path(), &logs)?;
        let direct = accesses.direct.clone();
        let connect = &|node: Option<Node>| {
            node.map_or_else(|| direct.client(Default::default()), |node| direct.pinned(node))
        };
        let (charters, validators, outside) = (Arc::new(charters), &validators[..], &self.outside);
        let operators = Operators { scenario, charters, validators, connect, outside };
        let stage = Stage { scenario: scenario.clone(), start: Instant::now(), accesses, local };

        let seen = self.play(stage, &operators, &gateways, &mut links, &rendezvous).await;
        let share = u64::from(options.log_mb) * 1_000_000 / u64::from(self.scenario.nodes);
        validators.iter().try_for_each(|validator| validator.resident.trim_log(share))?;
        let share = share * validators.len() as u64 / gateways.len().max(1) as u64;
        gateways.iter().try_for_each(|gateway| gateway.resident.trim_log(share))?;
        seen
    }

    async fn play(
        &self,
        mut stage: Stage,
        operators: &Operators<'_>,
        gateways: &[Gateway],
        links: &mut Links,
        rendezvous: &Rendezvous,
    ) -> Result<Seen> {
        let Self { scenario, programs, outside, .. } = self;
        let (validators, first_charter) = (operators.validators, operators.prepare().await?);
        let supervisors =
            validators.iter().map(|it| Supervisor::begin(it, scenario, programs, outside));
        let mut supervisors = supervisors.collect::<Result<Vec<_>>>()?;
        let accidents =
            select_all(supervisors.iter_mut().map(|supervisor| Box::pin(supervisor.accident())));
        let get_ready = async {
            let deadline = Instant::now() + READY_TIMEOUT;
            await_validators(&stage, deadline).await?;
            let keepers = gateways.iter().map(|it| Keeper::begin(it, scenario, programs, deadline));
            let keepers = try_join_all(keepers).await?;
            anyhow::Ok((keepers, self.agree_on_start(rendezvous, deadline).await?))
        };
        let (mut keepers, start) = tokio::select! {
            ready = get_ready => ready?,
            (accident, ..) = accidents => bail!(accident?),
        };
        links.begin(start).await?;
        let start = instant(start);
        stage.start = start;

        let clients = async {
            let seen = clients::observe(stage, rendezvous, operators.done()).await?;
            rendezvous.meet(0, start + scenario.length + scenario.settle + AUDITS).await;
            Ok(seen)
        };
        let residents = Arc::new(Residents {
            validators: validators.iter().map(|it| it.resident.clone()).collect(),
            gateways: gateways.iter().map(|it| it.resident.clone()).collect(),
        });
        let world = async {
            tokio::try_join!(
                try_join_all(supervisors.iter_mut().map(|supervisor| supervisor.live(start))),
                try_join_all(keepers.iter_mut().map(|keeper| keeper.live(start, outside))),
                operators.act(first_charter, start),
                gauges::watch_links(links, outside),
                gauges::watch_processes(&residents, scenario, start, outside),
            )
        };
        tokio::select! {
            seen = clients => seen,
            Err(error) = world => Err(error),
        }
    }

    /// The time that was asked for, unless a machine is not ready by then.
    async fn agree_on_start(
        &self,
        rendezvous: &Rendezvous,
        deadline: Instant,
    ) -> Result<SystemTime> {
        let ready = SystemTime::now() + NOTICE;
        let earliest = self.asked_start().map_or(ready, |asked| asked.max(ready));
        let millis = earliest.duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let start = UNIX_EPOCH + Duration::from_millis(rendezvous.meet(millis, deadline).await);
        if let Some(late) = self.asked_start().and_then(|asked| start.duration_since(asked).ok())
            && !late.is_zero()
        {
            let remark = format!("the load started {} s late: not all were ready", late.as_secs());
            self.outside.lock().remarks.push(remark);
        }
        Ok(start)
    }

    /// A validator refuses a chunk store that is too small for the quota. So the founders choose
    /// the largest quota that fits, as its error message advises.
    fn fit_quota(&self, quota: &mut Quota, chunk_store_mb: u64) {
        let thresholds = Thresholds::of(self.scenario.membership.seats.into());
        let store = Settings {
            chunk_budget: chunk_store_mb.saturating_mul(1_000_000),
            ..Settings::new(Digest::ZERO, ValidatorId(0), thresholds)
        };
        let usual = quota.unordered_bytes;
        while quota.unordered_bytes > Quota::LEAST_UNORDERED_BYTES && !store.has_room_for(*quota) {
            quota.unordered_bytes -= 100_000;
        }
        if quota.unordered_bytes < usual {
            let mb = quota.unordered_bytes as f64 / 1e6;
            let remark =
                format!("each lane may have only {mb} MB unordered, to fit the chunk stores");
            self.outside.lock().remarks.push(remark);
        }
    }

    /// The cluster's settings. The report names those that the scenario's file does not explain.
    fn rules(&self) -> Rules {
        let mut rules = Rules::for_size(self.scenario.membership.seats.into());
        if let Some(batches_per_s) = self.scenario.limits.lane_batches_per_s {
            rules.default_quota.batches_per_s = batches_per_s;
        }
        if let Some(bytes_per_s) = self.scenario.limits.lane_bytes_per_s {
            rules.default_quota.bytes_per_s = bytes_per_s;
        }
        if let Some(transactions_per_s) = self.scenario.limits.lane_transactions_per_s {
            rules.default_quota.transactions_per_s = transactions_per_s;
        }
        if let Some(mb) = self.scenario.limits.chunk_store_mb {
            self.fit_quota(&mut rules.default_quota, mb);
        }
        for (option, given, rule) in [
            ("--window", self.options.window, &mut rules.window),
            ("--leader-views", self.options.leader_views, &mut rules.leader_views),
        ] {
            if let Some(value) = given {
                *rule = value;
                self.outside.lock().remarks.push(format!("run with {option} {value}"));
            }
        }
        rules
    }

    fn asked_start(&self) -> Option<SystemTime> {
        self.options.start_at.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds.into()))
    }

    /// Each machine's address and first port.
    fn hosts(&self) -> Result<Vec<SocketAddr>> {
        let Options { hosts, base_port, .. } = self.options;
        if self.machine.count == 1 {
            return Ok(vec![(Ports::of_this_process().ip, *base_port).into()]);
        }
        let resolve = |host: &String| {
            let with_port =
                if host.contains(':') { host.clone() } else { format!("{host}:{base_port}") };
            let found = with_port.to_socket_addrs().into_iter().flatten().find(SocketAddr::is_ipv4);
            found.with_context(|| format!("cannot find an IPv4 address for `{host}` in --hosts"))
        };
        hosts.iter().map(resolve).collect()
    }

    /// The same on all machines that were given the same run.
    fn fingerprint(&self) -> Result<u64> {
        let Options { file, hosts, start_at, window, leader_views, .. } = self.options;
        let text = std::fs::read_to_string(file)?;
        let given = (text, hosts, start_at, window, leader_views);
        Ok(self.scenario.rng(&format!("run {given:?}")).random())
    }
}

/// Waits until every founder and mirror here votes or follows, and is connected to all validators.
async fn await_validators(stage: &Stage, deadline: Instant) -> Result<()> {
    let validators = u32::from(stage.scenario.membership.seats);
    for &node in stage.local.iter().filter(|it| !stage.scenario.membership.is_spare(**it)) {
        let client = stage.accesses.direct.pinned(node)?;
        let ready = match stage.scenario.membership.is_mirror(node) {
            true => (State::Mirroring, validators),
            false => (State::Voting, validators - 1),
        };
        loop {
            let trouble = match client.status(client.home()).await {
                Ok(status) if (status.state(), status.peers) == ready => break,
                Ok(status) => format!("it is {:?} with {} peers", status.state(), status.peers),
                Err(error) => error.to_string(),
            };
            ensure!(Instant::now() < deadline, "node {node} did not get ready: {trouble}");
            sleep(READY_POLL).await;
        }
    }
    Ok(())
}

fn instant(time: SystemTime) -> Instant {
    links::instant(time).into()
}
