//! Measures the validators, the gateways and the machine once a second, from outside, through `/proc`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use procfs::process::Process;
use procfs::{Current, CurrentSI, KernelStats, Meminfo, ProcResult};
use rustix::thread::sched_getaffinity;
use tokio::time::{Instant, sleep_until};

use crate::links::Links;
use crate::record::{Machine, Outside, grown};
use crate::resident::Resident;
use crate::scenario::{Node, Scenario};
use crate::validators::{Usage, usage};

/// Written to `clear_refs`, it starts a process's peak of resident memory afresh.
const RESET_PEAK: &str = "5";
/// A link's capacity in a second is the mean of this many moments.
const MOMENTS: u32 = 10;

/// What does not change during a run, for a machine whose validators keep their data in `data`.
pub fn describe(data: &Path, links: &Links) -> anyhow::Result<Machine> {
    let mounts = Process::myself()?.mountinfo()?.into_iter();
    let mount = mounts
        .filter(|mount| data.starts_with(&mount.mount_point))
        .max_by_key(|mount| mount.mount_point.components().count());
    let round_trips = links.round_trips().iter();
    Ok(Machine {
        cores: sched_getaffinity(None)?.count(),
        memory_mb: Meminfo::current()?.mem_total / 1_000_000,
        file_system: mount.map_or("unknown".into(), |mount| mount.fs_type),
        links: links.description().into(),
        round_trips_us: round_trips.map(|(node, time)| (*node, time.as_micros() as u32)).collect(),
        ..Machine::default()
    })
}

/// Notes what crosses the links, second by second. Returns only on failure.
pub async fn watch_links(links: &mut Links, outside: &Mutex<Outside>) -> anyhow::Result<()> {
    loop {
        let tally = links.next_tally().await?;
        let mut outside = outside.lock();
        outside.machine.links_late_ms.push(tally.late.as_millis() as u32);
        outside.machine.links_lost_packets.push(tally.lost_packets as u32);
        for (node, traffic) in tally.traffic {
            let series = outside.nodes.entry(node).or_default();
            series.up_kbps.push(traffic.up.bytes / 125);
            series.down_kbps.push(traffic.down.bytes / 125);
            series.dropped_kbps.push(traffic.down.dropped_bytes / 125);
            series.up_dropped_kbps.push(traffic.up.dropped_bytes / 125);
        }
        for (node, repairs) in tally.repairs {
            let series = outside.nodes.entry(node).or_default();
            series.retransmissions.push(repairs.retransmissions);
            series.tcp_timeouts.push(repairs.timeouts);
        }
    }
}

/// The processes of one machine.
pub struct Residents {
    pub validators: Vec<Resident>,
    pub gateways: Vec<Resident>,
}

/// Notes what the processes use, second by second from `start`. Returns only on failure.
pub async fn watch_processes(
    residents: &Arc<Residents>,
    scenario: &Scenario,
    start: Instant,
    outside: &Mutex<Outside>,
) -> anyhow::Result<()> {
    let sample_at = async |time| {
        sleep_until(start + time).await;
        let residents = residents.clone();
        tokio::task::spawn_blocking(move || Sample::take(&residents)).await?
    };
    let mut second = Duration::ZERO;
    let mut before = sample_at(second).await?;
    loop {
        let after = sample_at(second + Duration::from_secs(1)).await?;
        after.note_since(&before, &mut outside.lock());
        for validator in &residents.validators {
            let capacity = down_cap_kbps(scenario, validator.node, second);
            outside.lock().nodes.entry(validator.node).or_default().down_cap_kbps.push(capacity);
        }
        (before, second) = (after, second + Duration::from_secs(1));
    }
}

fn down_cap_kbps(scenario: &Scenario, node: Node, second: Duration) -> Option<u64> {
    let moments = (0..MOMENTS).map(|part| second + Duration::from_secs(1) * part / MOMENTS);
    let sum: Option<f64> = moments.map(|time| scenario.link_at(node, time).down_mbps).sum();
    Some((sum? * 1e3 / f64::from(MOMENTS)).round() as u64)
}

/// Processor times are in the kernel's ticks, and count from the start of whatever used them.
struct Sample {
    cores: Cores,
    lab_ticks: u64,
    validators: Vec<Used>,
    gateways: Vec<Used>,
}

/// What one validator or gateway has used.
struct Used {
    node: Node,
    running: Option<Running>,
    disk: Usage,
}

#[derive(Default)]
struct Cores {
    busy: u64,
    /// Part of `busy`.
    steal: u64,
    io_wait: u64,
    idle: u64,
}

struct Running {
    pid: u32,
    ticks: u64,
    peak_rss_kb: u64,
}

impl Sample {
    fn take(residents: &Residents) -> anyhow::Result<Self> {
        let (allowed, mut cores) = (sched_getaffinity(None)?, Cores::default());
        for (index, core) in KernelStats::current()?.cpu_time.iter().enumerate() {
            if allowed.is_set(index) {
                let interrupts: u64 = [core.irq, core.softirq, core.steal].iter().flatten().sum();
                cores.busy += core.user + core.nice + core.system + interrupts;
                cores.steal += core.steal.unwrap_or(0);
                cores.io_wait += core.iowait.unwrap_or(0);
                cores.idle += core.idle;
            }
        }
        let [validators, gateways] = [&residents.validators, &residents.gateways]
            .map(|residents| residents.iter().map(Used::by).collect());
        Ok(Self { cores, lab_ticks: ticks(&Process::myself()?)?, validators, gateways })
    }

    fn note_since(&self, before: &Self, outside: &mut Outside) {
        let since =
            |field: fn(&Cores) -> u64| field(&self.cores).saturating_sub(field(&before.cores));
        let (busy, io_wait) = (since(|cores| cores.busy), since(|cores| cores.io_wait));
        let all = (busy + io_wait + since(|cores| cores.idle)).max(1);
        outside.machine.busy_percent.push((100 * busy / all) as u32);
        let steal = (100 * since(|cores| cores.steal) + all / 2) / all;
        outside.machine.steal_percent.push(steal as u32);
        outside.machine.io_wait_percent.push((100 * io_wait / all) as u32);
        outside.machine.lab_cpu_percent.push(percent(self.lab_ticks - before.lab_ticks) as u32);

        for (used, before) in self.validators.iter().zip(&before.validators) {
            let series = outside.nodes.entry(used.node).or_default();
            series.cpu_percent.push(used.cpu_percent_since(before));
            series.rss_kb.push(used.rss_kb());
            series.chunk_store_kb.push(used.disk.chunk_store.div_ceil(1000));
            series.disk_kb.push(used.disk.total.div_ceil(1000));
        }
        for (index, (used, before)) in self.gateways.iter().zip(&before.gateways).enumerate() {
            let series = grown(&mut outside.gateways, index);
            series.node = used.node;
            series.cpu_percent.push(used.cpu_percent_since(before));
            series.rss_kb.push(used.rss_kb());
            series.disk_kb.push(used.disk.total.div_ceil(1000));
        }
    }
}

impl Used {
    fn by(resident: &Resident) -> Self {
        let running = resident.pid().and_then(|pid| Running::measure(pid).ok());
        Self { node: resident.node, running, disk: usage(&resident.data) }
    }

    fn cpu_percent_since(&self, before: &Self) -> u64 {
        let Some(now) = &self.running else { return 0 };
        let same = before.running.as_ref().filter(|earlier| earlier.pid == now.pid);
        percent(now.ticks.saturating_sub(same.map_or(0, |earlier| earlier.ticks)))
    }

    fn rss_kb(&self) -> u64 {
        self.running.as_ref().map_or(0, |now| now.peak_rss_kb)
    }
}

impl Running {
    /// The kernel keeps the peak, so one between two samples is not missed.
    fn measure(pid: u32) -> ProcResult<Self> {
        let process = Process::new(pid as i32)?;
        let peak_kib = process.status()?.vmhwm.unwrap_or(0);
        // Where this is refused, each second has the peak so far.
        std::fs::write(format!("/proc/{pid}/clear_refs"), RESET_PEAK).ok();
        Ok(Self { pid, ticks: ticks(&process)?, peak_rss_kb: peak_kib * 1024 / 1000 })
    }
}

fn ticks(process: &Process) -> ProcResult<u64> {
    process.stat().map(|stat| stat.utime + stat.stime)
}

/// Ticks in a second, as hundredths of a core.
fn percent(ticks: u64) -> u64 {
    ticks * 100 / procfs::ticks_per_second()
}
