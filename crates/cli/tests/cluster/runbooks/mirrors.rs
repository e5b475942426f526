//! The commands of `docs/mirrors.md`, with loopback in place of its hosts. The test signals and restarts
//! processes where a command has `systemctl` do so.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::Signal;

use super::installing::{commands, machine, run, shell, start};
use super::says;
use crate::gateway::harness as gateway;
use crate::harness::{Cluster, Process, get, until};
use crate::manual::Page;

const MIRRORS: Page = Page("mirrors.md");
const INSTALL: &str = "install target/release/tidelog /usr/local/bin/";

#[test]
fn a_trial_cluster_with_mirrors_pays_and_reads_by_topic() {
    let cluster = machine();
    run(&cluster, &format!("rm -r .tidelog; {INSTALL}"));
    let dev = format!(
        "exec {} --base-port {}",
        commands(MIRRORS, "## Trying it").trim(),
        cluster.client_port(0)
    );
    let mut dev = Process(shell(&cluster, &dev).stdout(Stdio::piped()).spawn().unwrap());
    let mut greeting = BufReader::new(dev.0.stdout.take().unwrap()).lines();
    assert!(greeting.any(|line| line.unwrap().starts_with("Reads go to the mirrors")));

    let mut session = shell(&cluster, commands(MIRRORS, "In another terminal"));
    let output = session.stdout(Stdio::piped()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && said.contains("@payer-0/invoice-1 pay bob 10"),
        "{output:?}"
    );
    assert_eq!(said.matches("mirroring").count(), 3, "{said}");
    assert!(dev.terminate().success());
}

/// The client port of the mirror `acme-mNUMBER`. Its peer port is the next.
fn port(cluster: &Cluster, number: u16) -> u16 {
    cluster.spare_port() + 2 * number
}

/// Runs the commands after `heading` for the mirror `acme-mNUMBER`.
fn follow(cluster: &Cluster, heading: &str, number: u16) {
    let script = commands(MIRRORS, heading)
        .replace("acme-m1", &format!("acme-m{number}"))
        .replace("--id 201", &format!("--id 20{number}"))
        .replace(
            "https://mirror.acme.example:7400",
            &format!("http://127.0.0.1:{}", port(cluster, number)),
        )
        .replace("mirror.acme.example:7500", &format!("127.0.0.1:{}", port(cluster, number) + 1));
    assert!(!script.contains(".example"), "{script}");
    run(cluster, &script);
}

/// Starts the mirror that was enrolled last, without installing it.
fn start_enrolled(cluster: &Cluster, number: u16) -> Process {
    run(cluster, &format!("mv mirror m{number}"));
    let command = format!("exec tidelog mirror --config m{number}/node.toml 2>m{number}.log");
    Process(shell(cluster, &command).spawn().unwrap())
}

fn until_ready(cluster: &Cluster, number: u16) {
    until("a mirror is ready", || get(port(cluster, number), "/readyz").0 == 200);
}

fn reload(cluster: &Cluster) {
    (0..4).for_each(|node| cluster.signal(node, Signal::HUP));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_cluster_gets_mirrors_relies_on_them_and_replaces_one() {
    let mut cluster = machine();
    run(
        &cluster,
        &format!("{INSTALL}; ln -s ../.tidelog etc/tidelog; ln -s .tidelog/cluster.toml ."),
    );
    cluster.start_all();
    let (_gateway, app) = gateway::start(&cluster, &[]);
    app.pay("before", "?topic=bob", "10").await;

    follow(&cluster, "**1. Enrol it.**", 1);
    follow(&cluster, "**2. List it.**", 1);
    reload(&cluster);
    follow(&cluster, "**3. Install it.**", 1);
    says(MIRRORS, r#"Set `data = "/var/lib/tidelog-mirror"` in its `node.toml`"#);
    let data = format!("data = {:?}", cluster.path("var/lib/tidelog-mirror"));
    cluster.edit("etc/tidelog-mirror/node.toml", r#"data = "data""#, &data);
    let _first = start(&cluster, "tidelog-mirror.service", "");
    until_ready(&cluster, 1);
    follow(&cluster, "**1. Enrol it.**", 2);
    follow(&cluster, "**2. List it.**", 2);
    reload(&cluster);
    let _second = start_enrolled(&cluster, 2);
    until_ready(&cluster, 2);
    assert!(cluster.has_metric(0, "tidelog_vote_only 0") && !cluster.detail(0).contains("restart"));

    follow(&cluster, "## Setting `agree`", 1);
    cluster.signal(0, Signal::HUP);
    until("it asks for a restart", || {
        cluster.detail(0).contains("restart for the change to `agree`")
    });
    for node in 0..4 {
        assert!(cluster.terminate(node).success());
        cluster.start(node);
        cluster.until_voting(node);
        assert!(cluster.has_metric(node, "tidelog_vote_only 1"));
    }
    app.pay("after", "?topic=bob", "20").await;
    let payments =
        |cluster: &Cluster| cluster.ok(&["read", "--topic", "bob", "--current"]).lines().count();
    assert_eq!(payments(&cluster), 2);

    follow(&cluster, "**1. Enrol it.**", 4);
    follow(&cluster, "## Replacing a mirror", 1);
    reload(&cluster);
    let _replacement = start_enrolled(&cluster, 4);
    until_ready(&cluster, 4);
    until("the old mirror is cut off", || {
        get(port(&cluster, 1), "/v1/status").1.contains(r#""peers":0"#)
    });
    app.pay("last", "?topic=bob", "30").await;
    assert_eq!(payments(&cluster), 3);
}
