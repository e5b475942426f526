//! The gateways of one machine: a real `tidelog gateway` for each application, and the events that
//! kill them.
//!
//! A gateway is told only what a firm would tell it: where the validators are, which of them is its
//! own, its credentials, and its account's keys. All else is left at its default.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tidelog_node::found::DealtPayers;
use tidelog_store::durable::{PRIVATE, write_file};
use tokio::process::Child;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout_at};

use crate::children::Programs;
use crate::clients::traffic::{Source, Traffic};
use crate::clients::{Access, Accesses};
use crate::record::Outside;
use crate::resident::Resident;
use crate::scenario::{Episode, Fault, Limits, Scenario};
use crate::slow_disks;

const READY_POLL: Duration = Duration::from_millis(50);

/// Where one gateway is and how it is started, whether or not it runs just now.
pub struct Gateway {
    /// Its first validator, its outbox and its log.
    pub resident: Resident,
    arguments: Vec<OsString>,
    address: SocketAddr,
    /// Its threads can reach `address`.
    runtime: Handle,
}

/// Writes the files of this machine's gateways inside `folder`, with their logs in `logs`.
pub fn install(
    scenario: &Scenario,
    payers: &DealtPayers,
    accesses: &Accesses,
    folder: &Path,
    logs: &Path,
) -> Result<Vec<Gateway>> {
    let mut gateways = Vec::new();
    for source @ Source { client, load, node, account, .. } in
        Traffic::new(scenario).sources().iter().copied()
    {
        let Some(access) = accesses.clients.get(&client) else { continue };
        let Some((address, account)) = access.gateway.zip(account) else { continue };
        let name = format!("gateway-{client}-at-node-{node}");
        let own = folder.join(&name);
        let (outbox, namespace) = (own.join("outbox"), access.namespace.clone());
        let resident = Resident::new(name, node, outbox, logs, namespace)?;

        let mut arguments = write_files(access, &own)?;
        let home = if scenario.loads[load].failover { "--node" } else { "--via" };
        arguments.extend([
            format!("{home}={}", source.seat(scenario).0).into(),
            format!("--listen={address}").into(),
        ]);
        arguments.extend(["--dir".into(), resident.data.clone().into()]);
        arguments.extend(["--payer-key".into(), payers.write(account, &own)?.into()]);
        gateways.push(Gateway { resident, arguments, address, runtime: access.runtime.clone() });
    }
    Ok(gateways)
}

/// Puts the cluster file as `access` needs it, and its credentials, in `folder`. Returns the flags
/// that name them.
fn write_files(access: &Access, folder: &Path) -> Result<Vec<OsString>> {
    let (trusted, identity) = access.pems.clone().unzip();
    let files = [
        ("--cluster", "cluster.toml", Some(access.cluster.to_toml())),
        ("--ca", "ports.pem", trusted),
        ("--identity", "identity.pem", identity),
    ];
    fs::create_dir_all(folder)?;
    let mut flags = Vec::new();
    for (flag, name, content) in files {
        if let Some(content) = content {
            write_file(&folder.join(name), content.as_bytes(), PRIVATE)?;
            flags.extend([flag.into(), folder.join(name).into()]);
        }
    }
    Ok(flags)
}

/// A gateway, and what is in store for it. Its process is killed when this is dropped.
pub struct Keeper<'a> {
    gateway: &'a Gateway,
    programs: &'a Programs,
    limits: &'a Limits,
    kills: Vec<&'a Episode>,
    process: Option<Child>,
}

impl<'a> Keeper<'a> {
    /// Starts the gateway on a new outbox, and waits until its port answers.
    ///
    /// It is not asked whether it is ready, since a scenario may have broken its links from the start.
    pub async fn begin(
        gateway: &'a Gateway,
        scenario: &'a Scenario,
        programs: &'a Programs,
        deadline: Instant,
    ) -> Result<Self> {
        let Resident { name, node, .. } = &gateway.resident;
        let is_own = |it: &&Episode| it.fault == Fault::KillGateway && it.nodes.contains(node);
        let kills = scenario.episodes.iter().filter(is_own).collect();
        let mut keeper = Self { gateway, programs, limits: &scenario.limits, kills, process: None };
        keeper.start()?;
        let alive = gateway.runtime.spawn(timeout_at(deadline, await_port(gateway.address)));
        tokio::select! {
            alive = alive => alive?.with_context(|| format!("{name} never answered"))??,
            accident = keeper.accident() => bail!(accident?),
        }
        Ok(keeper)
    }

    /// Follows the scenario, for a load that starts at `start`. Returns only on failure.
    pub async fn live(&mut self, start: Instant, outside: &Mutex<Outside>) -> Result<()> {
        let moments: BTreeSet<_> = self.kills.iter().flat_map(|it| [it.from, it.until]).collect();
        let resident = &self.gateway.resident;
        for time in moments {
            while let Ok(accident) = timeout_at(start + time, self.accident()).await {
                outside.lock().note_accident(accident?);
            }
            if self.kills.iter().any(|kill| kill.from == time)
                && let Some(mut process) = self.forget_process()
            {
                resident.log(time, "kill-gateway")?;
                process.kill().await?;
            }
            if !self.kills.iter().any(|kill| kill.is_on(time)) {
                resident.log(time, "the end of kill-gateway")?;
                self.start()?;
            }
        }
        loop {
            let accident = self.accident().await?;
            outside.lock().note_accident(accident);
        }
    }

    /// Waits for the process to exit by itself, and says how it did.
    async fn accident(&mut self) -> Result<String> {
        let Some(process) = &mut self.process else { return std::future::pending().await };
        let status = process.wait().await?;
        self.forget_process();
        Ok(self.gateway.resident.obituary(status)?)
    }

    fn start(&mut self) -> Result<()> {
        let Gateway { resident, arguments, .. } = self.gateway;
        let (tidelog, log) = (self.programs.tidelog()?, resident.open_log()?);
        let mut command = self.programs.tethered(&tidelog, resident.namespace.as_deref());
        command.arg("gateway").args(arguments).envs(slow_disks::variables(self.limits)?);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let process = command.spawn().context("cannot start a gateway")?;
        resident.set_pid(process.id());
        self.process = Some(process);
        Ok(())
    }

    fn forget_process(&mut self) -> Option<Child> {
        self.gateway.resident.set_pid(None);
        self.process.take()
    }
}

async fn await_port(address: SocketAddr) -> reqwest::Result<()> {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
    while http.get(format!("http://{address}/livez")).send().await.is_err() {
        sleep(READY_POLL).await;
    }
    Ok(())
}
