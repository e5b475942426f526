//! Whole runs with clients behind links, on each kind of network.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread;

use nix::sched::{CloneFlags, setns};
use tidelog_lab::links::Kind;
use tidelog_lab::record::Record;

use crate::runs::{Bench, assert_passes, claim_hosts, eventually, lab};

/// The gateway's validator is dead from the start. The outside client offers 2 Mbps to its link of
/// 1 Mbps, which carries at most 500 of its transactions a second.
const SCENARIO: &str = "nodes = 4
    seconds = 20
    network = { regions = ['a', 'b'], rtt_ms = [[2, 20], [20, 2]], loss_percent = 0.1 }
    link = [{ mbps = 100 }]
    event = [
        { at = 0, nodes = '1', do = 'kill' },
        { at = 15, nodes = '2', do = 'throttle', down_mbps = 1 },
    ]
    expect = [
        { metric = 'saved_tx_per_s', load = 'gateway', min = 10 },
        { metric = 'saved_tx_per_s', load = 'outside', until = 15, min = 10, max = 500 },
    ]
    [[load]]
    name = 'gateway'
    nodes = '1'
    tx_per_s = 200
    place = 'member'
    [[load]]
    name = 'outside'
    nodes = '0'
    tx_per_s = 1000
    failover = false
    place = 'outside'
    mbps = 1
    [[load]]
    name = 'remote'
    nodes = '2'
    tx_per_s = 1000
    failover = false
    remote = true";

/// Judges the records in `outs`, and looks at what the links carried.
fn assert_links_were_crossed(bench: &Bench, outs: &[&str]) {
    assert_passes(
        lab().arg("report").args(outs.iter().map(|out| bench.path(out))).spawn().unwrap(),
    );
    let records = outs.iter().flat_map(|out| Record::read_all(&bench.path(out)).unwrap());
    let nodes: Vec<_> = records.flat_map(|record| record.outside.nodes).collect();
    let link = |wanted| &nodes.iter().find(|(node, _)| *node == wanted).unwrap().1;

    let saved = bench.report(outs[0])["expect"][0]["value"].as_f64().unwrap();
    let sent_kbit: u64 = link(1).up_kbps[1..20].iter().sum();
    assert!(sent_kbit as f64 > saved * 19.0 * 2.0, "the gateway sent only {sent_kbit} kbit");
    let throttled = &link(2).down_kbps[16..20];
    assert!(throttled.iter().sum::<u64>() < 4400, "a link of 1 Mbps carried {throttled:?} kbps");
}

fn assert_the_throttle_cost_packets(report: &serde_json::Value) {
    let fitness = &report["fitness"];
    assert!(fitness["down_dropped_mbps"]["each"]["2"].as_f64().unwrap() > 0.0, "{fitness}");
    assert!(fitness["retransmissions_per_s"]["highest"].as_f64().unwrap() > 0.0, "{fitness}");
    assert!(fitness["busy_percent"]["median"].as_f64().unwrap() > 0.0, "{fitness}");
}

#[test]
fn placed_clients_cross_their_links_in_the_model_on_two_machines() {
    let bench = Bench::new();
    let file = bench.scenario(SCENARIO);
    let (_claim, hosts) = claim_hosts(2);
    let machines = ["0", "1"].map(|index| {
        bench.run(&file, index).args(["--hosts", &hosts, "--index", index]).spawn().unwrap()
    });
    machines.into_iter().for_each(assert_passes);
    assert_links_were_crossed(&bench, &["0", "1"]);
}

#[test]
#[ignore = "needs root, iproute2 and TUN devices"]
fn placed_clients_cross_their_links_in_the_kernel() {
    let bench = Bench::new();
    let file = bench.scenario(SCENARIO);
    assert_passes(bench.run(&file, "out").arg("--links=kernel").spawn().unwrap());
    assert_links_were_crossed(&bench, &["out"]);
    assert_the_throttle_cost_packets(&bench.report("out"));
    assert_eq!(bench.leftovers(), (0, 0));
}

/// Network namespaces on a bridge, which stand in for machines.
pub struct Machines(Vec<File>);

fn shell(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

impl Machines {
    /// The bridge is in a new namespace of the test's thread.
    pub fn new(count: usize) -> Self {
        let enter_new = || {
            Kind::Kernel.prepare().unwrap();
            PathBuf::from("/proc").join(Path::new("/proc/thread-self").read_link().unwrap())
        };
        let hub = enter_new().join("ns/net");
        shell("ip link add hub up type bridge");
        let machines = (1..=count).map(|number| {
            let machine = || {
                let own = File::open(enter_new().join("ns/net")).unwrap();
                shell(&format!(
                    "ip link add eth0 up type veth peer name port{number} netns {}
                    ip address add 10.9.0.{number}/24 dev eth0",
                    hub.display()
                ));
                own
            };
            let own = thread::scope(|scope| scope.spawn(machine).join().unwrap());
            shell(&format!("ip link set port{number} up master hub"));
            own
        });
        Self(machines.collect())
    }

    fn on<T: Send>(&self, index: usize, work: impl FnOnce() -> T + Send) -> T {
        let work = || setns(&self.0[index], CloneFlags::CLONE_NEWNET).map(|()| work()).unwrap();
        thread::scope(|scope| scope.spawn(work).join().unwrap())
    }

    pub fn run(&self, bench: &Bench, file: &Path) -> Vec<Child> {
        let hosts = Vec::from_iter((1..=self.0.len()).map(|it| format!("10.9.0.{it}"))).join(",");
        let start = |index: usize| {
            let mut command = bench.run(file, &index.to_string());
            command.args(["--links=real", "--hosts", &hosts, &format!("--index={index}")]);
            self.on(index, || command.spawn().unwrap())
        };
        (0..self.0.len()).map(start).collect()
    }

    /// How many of them have any of the lab's devices or filters.
    fn capped(&self) -> usize {
        let shown = (0..self.0.len()).map(|index| self.on(index, || shell("ip link; tc qdisc")));
        shown.filter(|shown| shown.contains("tidelog") || shown.contains("clsact")).count()
    }
}

#[test]
#[ignore = "needs root, iproute2, and a kernel with tbf and ifb"]
fn placed_clients_cross_their_links_on_real_machines() {
    let (bench, machines) = (Bench::new(), Machines::new(4));
    machines.run(&bench, &bench.scenario(SCENARIO)).into_iter().for_each(assert_passes);
    assert_links_were_crossed(&bench, &["0", "1", "2", "3"]);
    assert_the_throttle_cost_packets(&bench.report("0"));
    let record = Record::read_all(&bench.path("2")).unwrap().remove(0);
    assert_eq!(Vec::from_iter(record.outside.machine.round_trips_us.into_keys()), [0, 1, 3]);
    assert_eq!(machines.capped(), 0);
}

#[test]
#[ignore = "needs root, iproute2, and a kernel with tbf and ifb"]
fn no_cap_outlives_a_lab_that_is_killed() {
    let (bench, machines) = (Bench::new(), Machines::new(4));
    let labs = machines.run(&bench, &bench.scenario("nodes = 4\nseconds = 600"));
    let has_started = |index| bench.path(&format!("{index}/logs")).exists();
    eventually("all validators were founded", || (0..4).all(has_started));
    assert_eq!(machines.capped(), 4);
    for mut lab in labs {
        lab.kill().and_then(|()| lab.wait()).unwrap();
    }
    eventually("all was gone", || machines.capped() == 0 && bench.leftovers() == (0, 0));
}

#[test]
fn real_links_refuse_what_caps_cannot_do() {
    let bench = Bench::new();
    let delay = "event = [{ at = 3, nodes = '0', do = 'delay', ms = 5 }]";
    let file = bench.scenario(&format!("nodes = 4\nseconds = 9\n{delay}"));
    for (hosts, complaint) in [("a,b", "give 4 --hosts"), ("a,b,c,d", "the `delay` at 3 s")] {
        let mut command = bench.run(&file, "out");
        let output =
            command.args(["--links=real", "--hosts", hosts, "--index=0"]).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint));
    }
}
