//! Acts out one validator's part of the scenario.
//!
//! At every moment at which one of its episodes begins or ends, the validator is brought into the
//! state that all of them together ask for. That is how overlapping events all apply: it runs when
//! no episode kills it, and a process that starts while another pauses it is paused at once.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::{Instant, sleep_until};

use super::founding::Tenure;
use super::misbehaving::Orders;
use super::process::{News, Process};
use super::{Validator, disk};
use crate::children::Programs;
use crate::record::Outside;
use crate::scenario::{Episode, Fault, Scenario};

/// A validator, and what is in store for it. Its process is killed when this is dropped.
pub struct Supervisor<'a> {
    validator: &'a Validator,
    scenario: &'a Scenario,
    programs: &'a Programs,
    /// Where its lies and accidents are noted.
    outside: &'a Mutex<Outside>,
    episodes: Vec<&'a Episode>,
    /// When its episodes freeze it.
    freezes: Vec<Range<Duration>>,
    process: Option<Process>,
    tenure: Tenure,
    /// When the load starts, once that is known.
    start: Instant,
    /// When one of its episodes last began or ended.
    moment: Duration,
}

impl<'a> Supervisor<'a> {
    /// Starts the validator, unless it is a spare whose charter is yet to be drafted.
    pub fn begin(
        validator: &'a Validator,
        scenario: &'a Scenario,
        programs: &'a Programs,
        outside: &'a Mutex<Outside>,
    ) -> anyhow::Result<Self> {
        let own = scenario.episodes.iter().filter(|it| it.nodes.contains(&validator.resident.node));
        let episodes: Vec<_> = own.collect();
        let (tenure, start, moment) = (*validator.tenure.borrow(), Instant::now(), Duration::ZERO);
        let phase = scenario.rng(&format!("starve {}", validator.resident.node)).random();
        let mut supervisor = Self {
            validator,
            scenario,
            programs,
            outside,
            freezes: episodes.iter().flat_map(|it| it.freezes(phase)).collect(),
            episodes,
            process: None,
            tenure,
            start,
            moment,
        };
        for episode in &supervisor.episodes {
            if let Fault::Lie(lies) = &episode.fault {
                supervisor.count_lies(lies.how.iter().map(|how| (how.to_string(), 0)));
            }
        }
        if tenure == Tenure::Running {
            supervisor.start()?;
        }
        Ok(supervisor)
    }

    /// Waits for the process to exit by itself, and says how it did.
    pub async fn accident(&mut self) -> anyhow::Result<String> {
        loop {
            let Some(process) = &mut self.process else { return std::future::pending().await };
            match process.news().await? {
                News::Lied(counts) => self.count_lies(counts),
                News::Exited(status) => {
                    self.forget_process();
                    return Ok(self.validator.resident.obituary(status)?);
                }
            }
        }
    }

    /// Follows the scenario, for a load that starts at `start`. Returns only on failure.
    pub async fn live(&mut self, start: Instant) -> anyhow::Result<()> {
        self.start = start;
        let copies = self.copy_times();
        let ends = self.episodes.iter().flat_map(|episode| [episode.from, episode.until]);
        let freezes = self.freezes.iter().flat_map(|freeze| [freeze.start, freeze.end]);
        let moments: BTreeSet<_> = ends.chain(freezes).chain(copies.iter().copied()).collect();
        for time in moments {
            self.watch_until(sleep_until(start + time)).await?;
            let (node, second) = (self.validator.resident.node, time.as_secs_f64());
            self.act(time, copies.contains(&time))
                .await
                .with_context(|| format!("cannot act out node {node} at {second} s"))?;
        }
        self.watch_until(std::future::pending()).await
    }

    /// Notes accidents, and starts or deletes the validator when its operator wants that.
    async fn watch_until(&mut self, end: impl Future<Output = ()>) -> anyhow::Result<()> {
        let (mut end, mut tenure) = (pin!(end), self.validator.tenure.subscribe());
        loop {
            let before = self.tenure;
            let changed = async { tenure.wait_for(|it| *it != before).await.map(|it| *it) };
            tokio::select! {
                () = &mut end => return Ok(()),
                accident = self.accident() => self.outside.lock().note_accident(accident?),
                changed = changed => self.enter(changed?).await?,
            }
        }
    }

    async fn enter(&mut self, tenure: Tenure) -> anyhow::Result<()> {
        self.tenure = tenure;
        if tenure != Tenure::Over {
            return self.conform(true).await;
        }
        let (resident, time) = (&self.validator.resident, self.start.elapsed());
        self.strike(&Fault::Wipe, time).await?;
        self.outside.lock().nodes.entry(resident.node).or_default().gone = Some(time.as_secs_f64());
        Ok(resident.log(time, "switched off and deleted, as it said that it may be")?)
    }

    async fn act(&mut self, time: Duration, is_copied: bool) -> anyhow::Result<()> {
        self.moment = time;
        if self.tenure != Tenure::Running {
            return Ok(());
        }
        if is_copied {
            if let Some(process) = &mut self.process {
                process.freeze().await?;
            }
            let (data, copy) = (self.validator.resident.data.clone(), self.copy_path(time));
            off_thread(move || disk::copy(&data, &copy)).await?;
        }
        for episode in self.episodes.clone() {
            if episode.until == time {
                self.validator
                    .resident
                    .log(time, &format!("the end of {}", episode.fault.name()))?;
            }
            if episode.from == time {
                self.validator
                    .resident
                    .log(time, &format!("{} {}", episode.fault.name(), episode.fault.detail()))?;
                self.strike(&episode.fault, time).await?;
            }
        }

        self.conform(self.episodes.iter().any(|it| it.fault.kills() && it.until == time)).await
    }

    /// Brings the process into the state that the episodes ask for, after starting it if that `is_due`.
    async fn conform(&mut self, is_due: bool) -> anyhow::Result<()> {
        let on: Vec<_> =
            self.episodes.iter().filter(|it| it.is_on(self.moment)).map(|it| &it.fault).collect();
        if is_due && !on.iter().any(|fault| fault.kills()) {
            self.start()?;
        }
        if let Some(process) = &mut self.process {
            process.order(Orders::of(&on, self.scenario)).await;
            process.set_paused(self.freezes.iter().any(|it| it.contains(&self.moment)))?;
        }
        Ok(())
    }

    /// Does what happens once, as an episode begins.
    async fn strike(&mut self, fault: &Fault, time: Duration) -> io::Result<()> {
        if fault.kills()
            && let Some(process) = self.forget_process()
        {
            process.kill().await?;
        }
        let data = self.validator.resident.data.clone();
        match *fault {
            Fault::Wipe => off_thread(move || disk::wipe(&data)).await,
            Fault::RollBack { to } => {
                let copy = self.copy_path(to);
                off_thread(move || disk::copy(&copy, &data)).await?;
                // The copy must pass for the original, so that only its peers can expose it.
                let tidelog = self.programs.tidelog().map_err(io::Error::other)?;
                let mut moved = self.programs.tethered(&tidelog, None);
                moved.args(["node", "--moved", "--config"]).arg(&self.validator.config);
                let said = String::from_utf8_lossy(&moved.output().await?.stderr).into_owned();
                self.validator.resident.log(time, &format!("passed the copy off as moved {said}"))
            }
            Fault::Corrupt { files } => {
                let mut rng = self
                    .scenario
                    .rng(&format!("corrupt {} {time:?}", self.validator.resident.node));
                let damaged = off_thread(move || disk::corrupt(&data, files, &mut rng)).await?;
                self.validator.resident.log(time, &format!("damaged {damaged:?}"))
            }
            _ => Ok(()),
        }
    }

    fn start(&mut self) -> anyhow::Result<()> {
        let needs_hooks = |it: &&Episode| matches!(it.fault, Fault::Lie(_) | Fault::FillDisk);
        let mut rng = self.scenario.rng(&format!("lies {}", self.validator.resident.node));
        let misbehaviour_seed = self.episodes.iter().any(needs_hooks).then(|| rng.random());
        let limits = &self.scenario.limits;
        let process = Process::spawn(self.validator, self.programs, limits, misbehaviour_seed)?;
        self.validator.resident.set_pid(process.id());
        self.process = Some(process);
        Ok(())
    }

    fn forget_process(&mut self) -> Option<Process> {
        self.validator.resident.set_pid(None);
        self.process.take()
    }

    /// The times to which it will be rolled back.
    fn copy_times(&self) -> BTreeSet<Duration> {
        let times = self.episodes.iter().filter_map(|episode| match episode.fault {
            Fault::RollBack { to } => Some(to),
            _ => None,
        });
        times.collect()
    }

    fn copy_path(&self, time: Duration) -> PathBuf {
        self.validator.resident.data.with_file_name(format!("copy-at-{}-ms", time.as_millis()))
    }

    fn count_lies(&self, counts: impl IntoIterator<Item = (String, u64)>) {
        let mut outside = self.outside.lock();
        let process = outside.nodes.entry(self.validator.resident.node).or_default();
        for (lie, count) in counts {
            if count > 0 {
                process.last_lies.insert(lie.clone(), self.start.elapsed().as_secs_f64());
            }
            *process.lies.entry(lie).or_default() += count;
        }
    }
}

/// Work on one validator's disk must not hold up the events of the others.
async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
