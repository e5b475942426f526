//! Each read of a start and of a handover fails in turn, for a moment, and nobody has to help.
//!
//! `failing_reads.c` lists the reads and fails them, also those of files outside the stores. A node may exit only
//! before it has opened its ports, and must then name the error. It is started again, as its service unit would do.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::harness::{Cluster, Process, until};

/// A read that is repeated fails at each of its first so many turns.
const TURNS: usize = 3;
const MIRROR: usize = 4;

/// Which turn of which read fails. Its path has `NODE` in place of the node's own folder and id.
type Fault = (usize, String);

struct Rig {
    processes: BTreeMap<usize, Process>,
    cluster: Cluster,
    /// How many faults have been set, and how many of those have struck.
    tried: usize,
    struck: usize,
}

impl Rig {
    fn running() -> Self {
        let cluster = Cluster::created_with_mirrors(4, 1);
        fs::write(cluster.path("reads.c"), include_str!("failing_reads.c")).unwrap();
        let mut cc = Command::new("cc");
        cc.args(["-shared", "-fPIC", "-o", "reads.so", "reads.c"]).current_dir(cluster.path(""));
        assert!(cc.status().unwrap().success());
        let mut rig = Self { processes: BTreeMap::new(), cluster, tried: 0, struck: 0 };
        (0..=MIRROR).for_each(|node| rig.start(node));
        rig.settle(0);
        rig
    }

    fn file(&self, name: &str, node: usize) -> PathBuf {
        self.cluster.path(&format!("{name}-{node}"))
    }

    fn start(&mut self, node: usize) {
        self.processes.remove(&node);
        let config = self.cluster.path(&self.cluster.config(node));
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.file("node", node).with_extension("log"));
        let mut command = self.cluster.command(&[role(node), "--stop-with-input", "--config"]);
        command.arg(config).stdin(Stdio::piped()).stderr(log.unwrap());
        command.env("LD_PRELOAD", self.cluster.path("reads.so"));
        command.env("READS_ROOT", self.cluster.path(".tidelog"));
        command
            .env("READS_TRACE", self.file("trace", node))
            .env("READS_FAULT", self.file("fault", node));
        self.processes.insert(node, Process(command.spawn().unwrap()));
    }

    /// Waits until every node is in `epoch`, is ready, and has nothing to restore or to warn of.
    fn settle(&mut self, epoch: u64) {
        until("all nodes are well", || {
            (0..=MIRROR).for_each(|node| self.supervise(node));
            (0..=MIRROR).all(|node| {
                let status = self.cluster.get(node, "/v1/status").1;
                let status: Value = serde_json::from_str(&status).unwrap_or_default();
                (status["epoch"] == epoch
                    && status["detail"] == ""
                    && status["unrestored_slots"] == 0)
                    && self.cluster.get(node, "/readyz").0 == 200
            })
        });
    }

    fn supervise(&mut self, node: usize) {
        let Some(exit) = self.processes.get_mut(&node).unwrap().0.try_wait().unwrap() else {
            return;
        };
        let said = self.cluster.logged(node);
        assert!(
            exit.code() == Some(1)
                && said.contains("Input/output error")
                && !said.contains("starting")
        );
        fs::write(self.file("fault", node), "").unwrap();
        self.start(node);
    }

    /// The faults that could strike the reads of `node` since it was last armed.
    fn faults_of(&self, node: usize) -> Vec<Fault> {
        let mut turns = BTreeMap::new();
        for read in fs::read_to_string(self.file("trace", node)).unwrap().lines() {
            *turns.entry(read.replace(&format!("-{node}"), "-NODE")).or_insert(0) += 1;
        }
        let faults = |(read, count): (String, usize)| {
            (1..=count.min(TURNS)).map(move |turn| (turn, read.clone()))
        };
        turns.into_iter().flat_map(faults).collect()
    }

    /// Does `work` with one of the `faults` at each validator, and one of `at_mirror` at the mirror.
    fn under(&mut self, [faults, at_mirror]: &mut [Vec<Fault>; 2], work: impl FnOnce(&mut Self)) {
        for node in 0..=MIRROR {
            let fault = match node {
                MIRROR => at_mirror.pop(),
                // Only this one changes its keys.
                0 => faults.pop(),
                _ => faults
                    .iter()
                    .position(|it| !it.1.contains("node.key"))
                    .map(|at| faults.remove(at)),
            };
            self.tried += usize::from(fault.is_some());
            let fault = fault.map_or_else(String::new, |(turn, read)| format!("{turn} {read}\n"));
            eprint!("{fault}");
            fs::write(self.file("fault", node), fault.replace("NODE", &node.to_string())).unwrap();
            fs::write(self.file("trace", node), "").unwrap();
            fs::write(self.file("node", node).with_extension("log"), "").unwrap();
        }
        work(self);
        for node in 0..=MIRROR {
            fs::write(self.file("fault", node), "").unwrap();
            self.struck += usize::from(
                fs::read_to_string(self.file("trace", node)).unwrap().contains("failed"),
            );
            let said = self.cluster.logged(node);
            assert!(
                !said.contains("recovering") && !said.contains("damage"),
                "node {node} took it for a loss"
            );
        }
    }

    /// Does `work` once to learn its reads, and then until each has failed that falls to this `part` of so many.
    fn sweep(
        &mut self,
        (part, parts): (usize, usize),
        prepare: impl Fn(&mut Self),
        mut work: impl FnMut(&mut Self),
    ) {
        let before = self.cluster.submit(0, "before");
        prepare(self);
        self.under(&mut Default::default(), &mut work);
        let mut faults = [0, MIRROR].map(|node| self.faults_of(node));
        // The stores' folders are read alike at both.
        faults[1].retain(|(_, read)| read.matches('/').count() <= 3);
        let is_own =
            |(_, read): &Fault| read.bytes().map(usize::from).sum::<usize>() % parts == part;
        faults.iter_mut().for_each(|it| it.retain(is_own));
        while faults.iter().any(|it| !it.is_empty()) {
            prepare(self);
            self.under(&mut faults, &mut work);
        }
        let after = self.cluster.submit(1, "after");
        let log = self.cluster.ok(&["read", "--current"]);
        assert_eq!(Vec::from_iter(log.lines()), [before, after]);
        // A read that maintenance makes now and then may not come in time.
        eprintln!("{} of {} faults struck", self.struck, self.tried);
        assert!(self.struck > self.tried / 3);
    }

    /// Has a charter approved that gives validator 0 new keys.
    fn prepare_new_keys(&mut self) {
        self.cluster.ok(&["charter", "rotate", "--config", &self.cluster.config(0)]);
        self.cluster.approve_charter(&["--seat", "0=node-0.member"]);
    }

    fn hand_over(&mut self, epoch: u64) {
        let keys = || fs::read(self.cluster.data(0).with_file_name("node.key")).unwrap();
        let with_former_keys = keys();
        assert!(self.cluster.submit_charter().0.wait().unwrap().success());
        until("it has deleted its former keys", || keys() != with_former_keys);
        self.settle(epoch);
    }
}

fn role(node: usize) -> &'static str {
    if node == MIRROR { "mirror" } else { "node" }
}

/// Runs `test` on so many clusters at once.
fn in_parts(parts: usize, test: fn(Rig, (usize, usize))) {
    std::thread::scope(|scope| {
        (0..parts).for_each(|part| _ = scope.spawn(move || test(Rig::running(), (part, parts))));
    });
}

#[test]
fn all_nodes_come_up_whichever_read_of_their_start_fails_for_a_moment() {
    in_parts(4, |mut rig, part| {
        rig.prepare_new_keys();
        rig.hand_over(1);
        let start_all = |rig: &mut Rig| {
            (0..=MIRROR).for_each(|node| rig.start(node));
            rig.settle(1);
        };
        rig.sweep(part, |rig| rig.processes.clear(), start_all);
    });
}

#[test]
fn all_nodes_enter_the_epoch_whichever_read_of_the_handover_fails_for_a_moment() {
    in_parts(2, |mut rig, part| {
        let mut epochs = 1..;
        rig.sweep(part, Rig::prepare_new_keys, |rig| rig.hand_over(epochs.next().unwrap()));
    });
}
