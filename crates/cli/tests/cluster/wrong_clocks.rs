//! Clocks that leap or lag, long outages, and `tidelog clock confirm` (rules T1, T2 and T4).
//!
//! A test cannot set the machine's clock. So a validator with a wrong one runs in this process, on
//! real sockets and disks, and every other is a process of its own.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{self, AtomicI64};
use std::thread::JoinHandle;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value;
use tidelog_core::Timestamp;
use tidelog_node::{Config, Hooks};
use tidelog_protocol::{Input, Ordering, Step, Summary};
use tokio::sync::oneshot;

use crate::gateway::harness::{counted, send, start};
use crate::harness::{Cluster, TIMEOUT, until};

const HOUR_S: i64 = 3600;
const COUNT: &str = "clock-count";

/// A validator whose wall clock is ahead by some seconds. Dropping it stops it.
struct Skewed {
    ahead_s: Arc<AtomicI64>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Skewed {
    fn start(cluster: &Cluster, node: usize, ahead_s: i64) -> Self {
        let ahead_s = Arc::new(AtomicI64::new(ahead_s));
        let shared = ahead_s.clone();
        let wrap = move |orderer, _: &_| Box::new(Skewing(orderer, shared.clone())) as _;
        let hooks = Hooks { ordering: Some(Box::new(wrap)), ..Hooks::default() };
        let config = Config::load(&cluster.path(&cluster.config(node))).unwrap();
        let (stop, stopped) = oneshot::channel();
        let stopped = async { stopped.await.or(Ok(())) };
        let run = move || tidelog_node::run_until(config, hooks, stopped).unwrap();
        Self { ahead_s, running: Some((stop, std::thread::spawn(run))) }
    }

    fn set(&self, ahead_s: i64) {
        self.ahead_s.store(ahead_s, atomic::Ordering::Relaxed);
    }
}

impl Drop for Skewed {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            _ = thread.join();
        }
    }
}

struct Skewing(Box<dyn Ordering>, Arc<AtomicI64>);

impl Ordering for Skewing {
    fn handle(&mut self, now: Duration, mut input: Input) {
        if let Input::Clock(reading) = &mut input {
            let ahead_ms = 1000 * self.1.load(atomic::Ordering::Relaxed);
            reading.wall = reading.wall.millis().strict_add_signed(ahead_ms).try_into().unwrap();
        }
        self.0.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        self.0.poll(now)
    }

    fn deadline(&self) -> Duration {
        self.0.deadline()
    }

    fn summary(&self) -> Summary {
        self.0.summary()
    }
}

fn now() -> Timestamp {
    Timestamp::at(UNIX_EPOCH.elapsed().unwrap())
}

/// The files of four validators that doubt their clocks as they would on machines of their own.
fn as_in_production() -> Cluster {
    let cluster = Cluster::created(4);
    for node in 0..4 {
        let mut file = File::options().append(true).open(cluster.path(&cluster.config(node)));
        writeln!(file.as_mut().unwrap(), "[clock]\ndoubt_on_loopback = true").unwrap();
    }
    cluster
}

/// Has the validators save an entry two hours ago, and stop.
fn run_two_hours_ago(cluster: &Cluster) {
    let _validators = [0, 1, 2, 3].map(|node| Skewed::start(cluster, node, -2 * HOUR_S));
    (0..4).for_each(|node| cluster.until_voting(node));
    cluster.submit(0, "before the outage");
    (0..4).for_each(|node| assert_eq!(cluster.log(node).len(), 1));
}

/// Saves `text` through `node`, and checks that its time is the true one.
fn saves_with_the_true_time(cluster: &Cluster, node: usize, text: &str) {
    let sent = now();
    cluster.submit(node, text);
    let latest = now().plus(Duration::from_millis(500));
    let read = cluster.ok(&["read", "--current", "--times", "--node", &node.to_string()]);
    let line = read.lines().find(|it| it.ends_with(text)).unwrap();
    let time: Timestamp = line.split(' ').next().unwrap().parse().unwrap();
    assert!((sent..=latest).contains(&time), "{line} was sent at {sent}");
}

fn doubts(cluster: &Cluster, node: usize) -> bool {
    cluster.status(node)["clock_in_doubt"] == true
}

fn refuses_for_its_clock(cluster: &Cluster, node: usize) {
    let node = node.to_string();
    let args = ["submit", "refused", "--node", &node, "--no-failover", "--timeout", "2"];
    until("it says why", || cluster.refusal(&args).contains("doubts its clock"));
}

/// Makes the stopped validators' machines look as if they had booted.
fn boot(cluster: &Cluster) {
    for node in 0..4 {
        let path = cluster.data(node).join(COUNT);
        let mut note: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        note["boot"] = "an earlier one".into();
        std::fs::write(path, note.to_string()).unwrap();
    }
}

#[test]
fn a_bare_quorum_saves_again_with_no_operator_after_its_machines_were_off_for_hours() {
    let mut cluster = as_in_production();
    run_two_hours_ago(&cluster);
    boot(&cluster);
    (0..3).for_each(|node| cluster.start(node));
    (0..3).for_each(|node| cluster.until_voting(node));
    saves_with_the_true_time(&cluster, 2, "after the outage");
}

#[test]
fn clocks_that_have_leapt_between_two_starts_of_one_boot_wait_for_f_plus_one_confirmations() {
    let mut cluster = as_in_production();
    run_two_hours_ago(&cluster);
    (0..3).for_each(|node| cluster.start(node));
    (0..3).for_each(|node| until("it doubts its clock", || doubts(&cluster, node)));
    assert!(cluster.detail(0).contains("run `tidelog clock confirm"));
    assert!(cluster.has_metric(0, "tidelog_clock_in_doubt 1"));
    until("it logs the remedy", || cluster.logged(0).contains("run `tidelog clock confirm"));
    assert!(!cluster.run(&["status"], b"").status.success());
    refuses_for_its_clock(&cluster, 0);

    let confirm = |node| cluster.ok(&["clock", "confirm", "--config", &cluster.config(node)]);
    assert!(confirm(0).contains("believes its clock") && !doubts(&cluster, 0));
    refuses_for_its_clock(&cluster, 2);
    confirm(1);
    until("two peers second its clock", || !doubts(&cluster, 2));
    saves_with_the_true_time(&cluster, 2, "after the outage");
    assert!(cluster.has_metric(0, "tidelog_clock_in_doubt 0"));

    // One validator that has been away needs nobody.
    cluster.start(3);
    cluster.until_voting(3);
    saves_with_the_true_time(&cluster, 3, "through the last");
    assert_eq!(cluster.log(3).len(), 3);
}

#[test]
fn a_confirmation_outlasts_a_kill() {
    let mut cluster = as_in_production();
    run_two_hours_ago(&cluster);
    (0..3).for_each(|node| cluster.start(node));
    (0..3).for_each(|node| until("it doubts its clock", || doubts(&cluster, node)));
    cluster.ok(&["clock", "confirm", "--config", &cluster.config(0)]);
    cluster.kill(0);
    cluster.start(0);
    cluster.until_voting(0);
    assert!(!doubts(&cluster, 0));
    refuses_for_its_clock(&cluster, 2);
    cluster.ok(&["clock", "confirm", "--config", &cluster.config(1)]);
    until("two peers second its clock", || !doubts(&cluster, 2));
    saves_with_the_true_time(&cluster, 2, "after the outage");
}

#[test]
fn a_machine_that_boots_with_a_fast_clock_is_outvoted_and_is_not_shown_as_full() {
    let mut cluster = as_in_production();
    (1..4).for_each(|node| cluster.start(node));
    let first = Skewed::start(&cluster, 0, 0);
    (0..4).for_each(|node| cluster.until_voting(node));
    cluster.submit(0, "first");
    (0..4).for_each(|node| assert_eq!(cluster.log(node).len(), 1));
    drop(first);
    std::fs::remove_file(cluster.data(0).join(COUNT)).unwrap();

    let booted = Skewed::start(&cluster, 0, HOUR_S / 3);
    until("it doubts its clock", || cluster.status(0)["lacks_time"] == true);
    refuses_for_its_clock(&cluster, 0);
    let table = String::from_utf8(cluster.run(&["status"], b"").stdout).unwrap();
    assert!(table.contains("voting") && !table.contains(" full "), "{table}");
    booted.set(0);
    saves_with_the_true_time(&cluster, 0, "second");
}

#[test]
fn a_rehearsal_on_loopback_goes_on_after_a_long_outage_without_a_confirmation() {
    let mut cluster = Cluster::created(4);
    run_two_hours_ago(&cluster);
    cluster.start_all();
    saves_with_the_true_time(&cluster, 0, "the next morning");
}

#[test]
fn a_confirmation_that_no_validator_takes_fails_and_leaves_nothing_for_a_later_start() {
    let cluster = as_in_production();
    let refusal = cluster.refusal(&["clock", "confirm", "--config", &cluster.config(0)]);
    assert!(refusal.contains("nothing is confirmed") && refusal.contains("remedy"), "{refusal}");
    assert!(!cluster.data(0).join("clock-confirmed").exists());
}

#[test]
fn a_halted_validator_does_not_claim_to_have_taken_a_confirmation() {
    let mut cluster = as_in_production();
    cluster.start_all();
    std::fs::remove_dir_all(cluster.data(0).with_file_name("witness")).unwrap();
    std::fs::write(cluster.data(0).with_file_name("witness"), "").unwrap();
    until("it halts", || {
        cluster.run(&["submit", "waits", "--node", "0", "--no-failover", "--timeout", "1"], b"");
        cluster.status(0)["state"] == "halted"
    });
    let refusal = cluster.refusal(&["clock", "confirm", "--config", &cluster.config(0)]);
    assert!(refusal.contains("nothing is confirmed"), "{refusal}");
}

#[test]
fn a_needed_validator_whose_clock_leaps_goes_on_voting_and_the_time_stays_true() {
    let mut cluster = as_in_production();
    let leaping = Skewed::start(&cluster, 0, 0);
    [1, 2].into_iter().for_each(|node| cluster.start(node));
    (0..3).for_each(|node| cluster.until_voting(node));
    cluster.submit(0, "first");
    for leap in [24 * HOUR_S, -24 * HOUR_S] {
        leaping.set(leap);
        until("it doubts its clock", || doubts(&cluster, 0));
        assert!(cluster.detail(0).contains("it has counted to"));
        refuses_for_its_clock(&cluster, 0);
        saves_with_the_true_time(&cluster, 1, &format!("beside a leap of {leap} s"));
        leaping.set(0);
        until("it believes its clock", || !doubts(&cluster, 0));
        saves_with_the_true_time(&cluster, 0, &format!("after a leap of {leap} s"));
    }
}

#[test]
fn if_all_clocks_leap_ahead_the_logs_time_does_not() {
    let cluster = as_in_production();
    let validators = [0, 1, 2, 3].map(|node| Skewed::start(&cluster, node, 0));
    (0..4).for_each(|node| cluster.until_voting(node));
    cluster.submit(0, "first");
    validators.iter().for_each(|it| it.set(24 * HOUR_S));
    (0..4).for_each(|node| until("it doubts its clock", || doubts(&cluster, node)));
    assert_eq!(cluster.log(1).len(), 1, "a barrier still passes");
    validators.iter().for_each(|it| it.set(0));
    until("it believes its clock", || !doubts(&cluster, 0));
    saves_with_the_true_time(&cluster, 0, "second");
}

#[test]
fn a_needed_validator_whose_clock_is_seconds_late_says_so_and_the_log_goes_on() {
    let mut cluster = as_in_production();
    let _late = Skewed::start(&cluster, 0, -3);
    [1, 2].into_iter().for_each(|node| cluster.start(node));
    (0..3).for_each(|node| cluster.until_voting(node));
    saves_with_the_true_time(&cluster, 1, "slowly");
    until("it names its lag", || cluster.detail(0).contains("s behind its peers' clocks"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_whose_clock_is_ahead_of_the_validators_names_both_and_pays_once_they_agree() {
    let cluster = Cluster::created(4);
    let validators = [0, 1, 2, 3].map(|node| Skewed::start(&cluster, node, -HOUR_S));
    (0..4).for_each(|node| cluster.until_voting(node));
    let (_gateway, app) = start(&cluster, &[]);
    let names_a_clock = |(_, problem): &(u16, Value)| problem.to_string().contains("clock shows");
    let refused = async {
        loop {
            match send(app.post("k", "", "10")).await {
                answer if names_a_clock(&answer) => return answer,
                (status, problem) => assert!(matches!(status, 503 | 504), "{problem}"),
            }
        }
    };
    let (status, problem) = tokio::time::timeout(TIMEOUT, refused).await.unwrap();
    let words = problem["detail"].as_str().unwrap().split([' ', ',']);
    let clocks = Vec::from_iter(words.filter_map(|it| Timestamp::parse_deadline(it).ok()));
    assert_eq!((status, clocks.len()), (503, 2), "{problem}");
    assert!(clocks[0].since(clocks[1]).as_secs().abs_diff(3600) < 600, "{problem}");

    validators.iter().for_each(|it| it.set(0));
    app.pay("k", "", "10").await;
    assert!(counted(&cluster, 0).await.keys().eq(["k"]));
}
