//! "Installing" in `docs/operations.md` and "Running one" in `docs/gateway.md`, with the units of `deploy/`.
//!
//! The commands are taken from the pages, and run by a shell in the test's folder, which also stands for `/`.
//! Those that need root, systemd or a compiler do nothing, and each unit's `ExecStart` is run in its place.
//! `apt` puts the program and the units where the package has them. `checks/package` installs the real one.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::{Command, Stdio};

use super::{OPERATIONS, says, until_the_cue};
use crate::gateway::harness::App;
use crate::harness::{Cluster, Process};
use crate::manual::Page;

const GATEWAY: Page = Page("gateway.md");
const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
const FOLDERS: [&str; 4] = ["/etc/", "/mnt/", "/var/lib/", "/usr/local/bin/"];
const STAND_INS: &str = r#"
    cargo() { :; }; useradd() { :; }; chown() { :; }; systemctl() { :; }
    runuser() { shift 3; exec "$@"; }
    apt() {
        case "$*" in "install "*./tidelog_*.deb) ;; *) exit 1 ;; esac
        install target/release/tidelog usr/bin/ && cp deploy/*.service usr/lib/systemd/system/
    }
"#;

/// A machine on which the program has been built, and the cluster's other files are in `.tidelog`.
pub fn machine() -> Cluster {
    let cluster = Cluster::created(4).in_the_open();
    for folder in [
        "etc/systemd/system",
        "etc/bash_completion.d",
        "mnt/tidelog-witness",
        "var/lib",
        "usr/bin",
        "usr/lib/systemd/system",
        "usr/local/bin",
        "target/release",
    ] {
        fs::create_dir_all(cluster.path(folder)).unwrap();
    }
    symlink(DEPLOY, cluster.path("deploy")).unwrap();
    // The real one is too large to be copied in each run.
    let program = format!("#!/bin/sh\nexec {} \"$@\"\n", env!("CARGO_BIN_EXE_tidelog"));
    fs::write(cluster.path("target/release/tidelog"), program).unwrap();
    cluster
}

/// The first block of commands after `heading`.
pub fn commands(page: Page, heading: &str) -> &'static str {
    let (_, rest) = page.text().split_once(heading).unwrap().1.split_once("```sh\n").unwrap();
    rest.split_once("```").unwrap().0
}

pub fn shell(cluster: &Cluster, script: &str) -> Command {
    let root = cluster.path("").display().to_string();
    let moved = |script: String, folder: &str| {
        script.replace(&format!(" {folder}"), &format!(" {root}{}", &folder[1..]))
    };
    let script = script.replace("-o tidelog-gateway ", "");
    let script = FOLDERS.into_iter().fold(script, moved);
    let mut shell = Command::new("sh");
    shell.args([
        "-ec",
        &format!("{STAND_INS}\nPATH={root}usr/local/bin:{root}usr/bin:$PATH\n{script}"),
    ]);
    shell.current_dir(&root).env("TIDELOG_STATE", cluster.path("state")).stdout(Stdio::null());
    shell
}

pub fn run(cluster: &Cluster, script: &str) {
    let output = shell(cluster, script).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "this fails:\n{script}\n{said}");
}

/// Runs what the installed `unit` starts, after the commands of `first`.
pub fn start(cluster: &Cluster, unit: &str, first: &str) -> Process {
    let read = |folder| fs::read_to_string(cluster.path(folder).join(unit));
    let unit = read("etc/systemd/system").or_else(|_| read("usr/lib/systemd/system")).unwrap();
    let unit = unit.replace("\\\n", "");
    let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
    Process(shell(cluster, &format!("{first}\nexec {command} 2>service.log")).spawn().unwrap())
}

#[test]
fn an_installed_validator_keeps_its_genesis_record_and_votes() {
    installs_and_votes(commands(OPERATIONS, "## Installing"));
}

#[test]
fn a_validator_that_is_installed_without_the_package_votes() {
    let (apt, rest) = commands(OPERATIONS, "## Installing").split_once('\n').unwrap();
    assert!(apt.starts_with("apt install"), "{apt}");
    installs_and_votes(&[commands(OPERATIONS, "### Without the package"), rest].concat());
}

fn installs_and_votes(script: &str) {
    let mut cluster = machine();
    // That is how a ceremony leaves it.
    run(&cluster, "mv .tidelog/node-3 validator; cp .tidelog/cluster.toml validator");
    cluster.edit("validator/node.toml", "../cluster.toml", "cluster.toml");

    run(&cluster, script);
    says(
        OPERATIONS,
        r#"data = "/var/lib/tidelog" [witness] folder = "/mnt/tidelog-witness/notes""#,
    );
    let data = format!("data = {:?}", cluster.path("var/lib/tidelog"));
    cluster.edit("etc/tidelog/node.toml", r#"data = "data""#, &data);
    let witness =
        format!("[witness]\nfolder = {:?}\n[limits]", cluster.path("mnt/tidelog-witness/notes"));
    cluster.edit("etc/tidelog/node.toml", "[limits]", &witness);
    let validator = start(&cluster, "tidelog.service", "");
    run(&cluster, commands(OPERATIONS, "waits until you have appointed"));

    // With one more away, the cluster never starts unless this one knows that it is new.
    (0..2).for_each(|node| cluster.start(node));
    until_the_cue(&cluster, 3);
    let payment = cluster.submit(3, "pay alice 10");
    assert_eq!(cluster.log(0), [payment]);
    assert!(validator.terminate().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_installed_gateway_pays() {
    let mut cluster = machine();
    cluster.start_all();
    let rcgen::CertifiedKey { cert, .. } =
        rcgen::generate_simple_self_signed(["port.example".into()]).unwrap();
    run(
        &cluster,
        "cp .tidelog/cluster.toml .tidelog/payer-0/payer.key .tidelog/payer-0/view.keys .; mkdir ports",
    );
    fs::write(cluster.path("ports/3.pem"), cert.pem()).unwrap();
    // The usual port may be taken.
    let listen = format!("127.0.0.1:{}", cluster.spare_port());
    let commands =
        commands(GATEWAY, "## Running one").replace("FLAGS=", &format!("FLAGS=--listen {listen} "));
    let app = App::at(format!("http://{listen}"));

    run(&cluster, &commands);

    let environment = "FLAGS=$(cut -d= -f2- /etc/tidelog-gateway/environment)";
    let _gateway = start(&cluster, "tidelog-gateway.service", environment);
    app.pay("first", "", "pay alice 10").await;
    assert_eq!(app.log(0, "").await.len(), 1);
}

/// systemd gives every command of a unit the environment file, which the service's user can write.
#[test]
fn no_unit_runs_a_command_with_more_rights_than_its_service() {
    for name in ["tidelog", "tidelog-mirror", "tidelog-gateway"] {
        let unit = fs::read_to_string(format!("{DEPLOY}/{name}.service")).unwrap();
        assert!(
            unit.contains(&format!("\nUser={name}\n")) && !unit.contains("PermissionsStartOnly")
        );
        for line in unit.lines().filter(|it| it.starts_with("Exec")) {
            let command = line.split_once('=').unwrap().1.trim_start_matches(['-', '@', ':']);
            assert!(!command.starts_with(['+', '!']), "{name}: {line}");
        }
    }
}
