//! Whole runs of the real program, on real validators.
//!
//! They need `tidelog` beside `tidelog-lab`, as `cargo test --workspace` builds it.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tidelog_lab::record::{Histogram, Purpose, Record};
use tokio::sync::RwLockReadGuard;

use crate::port_claims::claim_ports;
use crate::scenarios::public;

/// A folder for one test's scenario, disks and results.
pub struct Bench {
    folder: TempDir,
    _cores: RwLockReadGuard<'static, ()>,
}

impl Bench {
    pub fn new() -> Self {
        Self { folder: tempfile::tempdir().unwrap(), _cores: crate::CORES.blocking_read() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn scenario(&self, text: &str) -> PathBuf {
        fs::write(self.path("scenario.toml"), text).unwrap();
        self.path("scenario.toml")
    }

    pub fn run(&self, file: &Path, out: &str) -> Command {
        let mut command = lab();
        command.arg("run").arg(file).arg("--out").arg(self.path(out));
        command.arg("--data").arg(self.path("data"));
        command
    }

    pub fn report(&self, out: &str) -> serde_json::Value {
        serde_json::from_slice(&fs::read(self.path(out).join("report.json")).unwrap()).unwrap()
    }

    fn log(&self, node: u16) -> String {
        fs::read_to_string(self.path(&format!("out/logs/node-{node}.log"))).unwrap_or_default()
    }

    /// The processes whose command names this folder, and the disks in it.
    pub fn leftovers(&self) -> (usize, usize) {
        let folder = self.folder.path().to_str().unwrap();
        let commands = procfs::process::all_processes().unwrap().flat_map(|it| it?.cmdline());
        let processes = commands.filter(|words| words.iter().any(|word| word.contains(folder)));
        (processes.count(), fs::read_dir(self.path("data")).unwrap().count())
    }
}

pub fn lab() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidelog-lab"));
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
pub fn assert_passes(lab: Child) {
    let output = lab.wait_with_output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{stderr}\n{stdout}");
}

#[track_caller]
pub fn eventually(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        sleep(Duration::from_millis(50));
    }
}

/// A claim on ports, and a value of `--hosts` for so many `machines`, each with ten ports.
pub fn claim_hosts(machines: u16) -> (TcpListener, String) {
    let (claim, first) = claim_ports();
    let hosts = (0..machines).map(|machine| format!("localhost:{}", first + 10 * machine));
    (claim, Vec::from_iter(hosts).join(","))
}

#[test]
fn smoke_4_passes_and_leaves_nothing_behind() {
    let bench = Bench::new();
    assert_passes(bench.run(&public("faults/smoke-4.toml"), "out").spawn().unwrap());
    assert_eq!(bench.report("out")["passed"], true);
    assert_eq!(bench.leftovers(), (0, 0));
}

#[test]
fn every_promise_outlasts_every_event() {
    let bench = Bench::new();
    let file = bench.scenario(
        "nodes = 7
        seconds = 20
        network = { regions = ['a', 'b'], rtt_ms = [[2, 20], [20, 2]], jitter_ms = 2 }
        load = [
            { name = 'near', tx_per_s = 300, tx_bytes = [1, 2000] },
            { name = 'far', tx_per_s = 50, failover = false, remote = true },
        ]
        reader = [{ mode = 'follow' }, { mode = 'current', reads_per_s = 1 }]
        event = [
            { at = 0, nodes = '0', do = 'lie', how = 'bad-encoding', batches_per_s = 5 },
            { at = 1, for = 2, nodes = '1', do = 'throttle', mbps = 1 },
            { at = 1, for = 2, nodes = '1', do = 'delay', ms = 50 },
            { at = 3, for = 1, nodes = '2', do = 'cut', one_way = true },
            { at = 4, for = 1, nodes = '0,3', do = 'pause' },
            { at = 5, for = 2, nodes = '4', do = 'fill-disk' },
            { at = 8, for = 1, nodes = '5', do = 'roll-back', to = 2 },
            { at = 12, for = 1, nodes = '6', do = 'wipe' },
            { at = 16, for = 1, nodes = '1', do = 'corrupt', files = 3 },
            { at = 19, nodes = 'all', do = 'kill' },
        ]",
    );
    assert_passes(bench.run(&file, "out").spawn().unwrap());
}

#[test]
fn three_machines_make_one_run_and_clients_fail_over_between_them() {
    let bench = Bench::new();
    let file = bench.scenario(
        "nodes = 4
        seconds = 10
        network = { regions = ['a', 'b'], rtt_ms = [[2, 40], [40, 2]] }
        link = [{ mbps = 100 }]
        load = [{ name = 'payments', nodes = '1', tx_per_s = 500 }]
        reader = [{ mode = 'follow' }]
        event = [{ at = 1, nodes = '1', do = 'kill' }]
        expect = [{ metric = 'saved_tx_per_s', from = 2, min = 100 }]",
    );
    let (_claim, hosts) = claim_hosts(3);
    let outs = ["0", "1", "2"];
    let machines = outs.map(|index| {
        let mut command = bench.run(&file, index);
        command.args(["--hosts", &hosts, "--index", index]).spawn().unwrap()
    });
    machines.into_iter().for_each(assert_passes);
    assert_passes(lab().arg("report").args(outs.map(|out| bench.path(out))).spawn().unwrap());
    assert_eq!(bench.report("0")["passed"], true);
}

#[test]
fn a_lane_saves_no_more_bytes_than_its_quota() {
    let bench = Bench::new();
    // Twice the quota is offered. The bound leaves room for a burst, and for one batch over it.
    let file = bench.scenario(
        "nodes = 4
        seconds = 10
        limits = { lane_mb_per_s = 0.25 }
        load = [{ name = 'junk', nodes = '0', tx_per_s = 500, tx_bytes = 1000, failover = false }]
        expect = [{ metric = 'saved_tx_per_s', min = 1, max = 350 }]",
    );
    assert_passes(bench.run(&file, "out").spawn().unwrap());
}

#[test]
fn every_promise_outlasts_a_validator_that_lures_clients_and_floods_its_peers() {
    let bench = Bench::new();
    let file = bench.scenario(
        "nodes = 4
        seconds = 5
        link = [{ mbps = 20 }]
        load = [{ name = 'a', nodes = '0,1', tx_per_s = 200 }]
        event = [{ at = 0, nodes = '1', do = 'lie', how = ['lure', 'gloom', 'downpour'], victims = '2' }]",
    );
    // A run fails if one of its lies was never told.
    assert_passes(bench.run(&file, "out").spawn().unwrap());
    let home_share = bench.report("out")["metrics"]["home_share"].as_f64().unwrap();
    assert!(home_share < 0.7, "the liar saved for its own clients: {home_share}");
}

#[test]
fn verifying_readers_count_nothing_that_a_cheat_serves() {
    let bench = Bench::new();
    let file = bench.scenario(
        "nodes = 4
        seconds = 8
        load = [{ name = 'payments', nodes = '1', tx_per_s = 200, failover = false }]
        reader = [{ nodes = '0,1', verify = true }, { nodes = '0,1', mode = 'current', verify = true }]
        event = [{ at = 0, nodes = '0', do = 'lie', how = 'cheat-clients' }]
        expect = [
            { metric = 'current_reads_answered', nodes = '0', from = 2, until = 4, max = 0 },
            { metric = 'current_reads_answered', nodes = '1', min = 0.01 },
            { metric = 'readable_p99_ms', nodes = '1', max = 1e9 },
        ]",
    );
    assert_passes(bench.run(&file, "out").spawn().unwrap());
    let readings = Record::read_all(&bench.path("out")).unwrap().remove(0).seen.readings;
    let read_at = |node| -> u64 {
        let follower = readings.iter().find(|it| (it.node, it.purpose) == (node, Purpose::Follow));
        follower.unwrap().readable.iter().map(Histogram::count).sum()
    };
    // It changes every other page, and a verifying reader ends at the first of those.
    assert!(read_at(0) < read_at(1) / 4, "{} of {}", read_at(0), read_at(1));
}

#[test]
fn nothing_outlives_the_lab_however_it_ends() {
    // The lab, a sweeper, a shaper and four validators.
    end_the_lab_and_find_nothing_left("--links=user", 7);
}

/// Namespaces without a name end with the last process in them.
#[test]
#[ignore = "needs root, iproute2 and TUN devices"]
fn nothing_outlives_a_lab_with_kernel_links() {
    end_the_lab_and_find_nothing_left("--links=kernel", 6);
}

fn end_the_lab_and_find_nothing_left(links: &str, processes: usize) {
    for signal in [Signal::INT, Signal::KILL] {
        let bench = Bench::new();
        let file = bench.scenario(
            "nodes = 4
            seconds = 600
            link = [{ mbps = 100 }]
            event = [{ at = 0, nodes = '2', do = 'pause' }]",
        );
        let mut lab = bench.run(&file, "out").arg(links).spawn().unwrap();
        eventually("node 2 was paused", || bench.log(2).contains("pause"));
        assert!(bench.leftovers() >= (processes, 1));
        kill_process(Pid::from_child(&lab), signal).unwrap();
        assert!(!lab.wait().unwrap().success());
        eventually("all was gone", || bench.leftovers() == (0, 0));
    }
}
