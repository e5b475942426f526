//! Changing a running cluster's charter. The operators have a cluster file and a state folder of their own, so that
//! the clients of a test learn nothing from them.

use std::fs;
use std::process::{Command, Stdio};

use crate::harness::{Cluster, Process, get, until};

const FILE: &str = "operators.toml";

impl Cluster {
    /// Passes the charter that `flags` draft.
    pub fn change_charter(&self, flags: &[&str]) {
        self.approve_charter(flags);
        assert!(self.submit_charter().0.wait().unwrap().success());
    }

    pub fn approve_charter(&self, flags: &[&str]) {
        fs::write(self.path("next.charter"), self.charter(&[&["draft"], flags].concat())).unwrap();
        drop(fs::remove_dir_all(self.path("approvals")));
        for seat in 0..4 {
            let founder = Some(self.config(seat)).filter(|it| self.path(it).exists());
            let config = founder.unwrap_or(format!("new-{seat}/node.toml"));
            self.charter(&["approve", "next.charter", "--config", &config]);
        }
    }

    pub fn submit_charter(&self) -> Process {
        let mut command =
            self.operator(&["submit", "next.charter", "approvals", "--timeout", "120s"]);
        Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }

    /// Gives a founder's `seat` to a newcomer at another address, and destroys the founder once it may go.
    pub fn replace(&mut self, seat: usize) {
        let name = format!("new-{seat}");
        let port = self.enrol(&name, seat as u16, &[]);
        self.approve_charter(&["--seat", &format!("{seat}={name}.member")]);
        let config = format!("{name}/node.toml");
        self.charter(&["inherit", "next.charter", "approvals", "--config", &config]);
        let founder = self.take_process(seat);
        self.start_with(seat, &["node", "--config", &config, "--charter", "next.charter"]);
        assert!(self.submit_charter().0.wait().unwrap().success());
        until("the leaver may go", || {
            self.get(seat, "/v1/status").1.contains(r#""membership":"left""#)
        });
        until("the newcomer is ready", || get(port, "/readyz").0 == 200);
        drop(founder);
        fs::remove_dir_all(self.data(seat).parent().unwrap()).unwrap();
    }

    /// Adds a mirror on which all readers by topic rely.
    pub fn add_mirror(&self) -> Process {
        self.enrol("added", 0, &["--mirror"]);
        self.change_charter(&["--add-mirror", "added.member", "--agree", "1"]);
        let mut command =
            self.command(&["mirror", "--config", "added/node.toml", "--charter", "next.charter"]);
        command.arg("--stop-with-input").stdin(Stdio::piped()).stderr(Stdio::null());
        Process(command.spawn().unwrap())
    }

    /// The client port of the newcomer with this `rank`, which is its seat if it replaces a founder.
    pub fn newcomer_port(&self, rank: u16) -> u16 {
        self.spare_port() + 10 + 2 * rank
    }

    /// Makes the folder of the newcomer with this `rank`, and returns its client port.
    fn enrol(&self, name: &str, rank: u16, flags: &[&str]) -> u16 {
        let port = self.newcomer_port(rank);
        let (client, peer) =
            (format!("http://127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1));
        self.charter(&[&["enrol", name, "--peer", &peer, "--client", &client], flags].concat());
        port
    }

    pub fn charter(&self, args: &[&str]) -> Vec<u8> {
        let output = self.operator(args).output().unwrap();
        assert!(output.status.success(), "{args:?}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    fn operator(&self, args: &[&str]) -> Command {
        if !self.path(FILE).exists() {
            fs::copy(self.path(".tidelog/cluster.toml"), self.path(FILE)).unwrap();
        }
        let mut command = self.command(&[&["charter"], args].concat());
        command.env("TIDELOG_CLUSTER", FILE).env("TIDELOG_STATE", self.path("operators"));
        if self.path("operator.pem").exists() {
            command.env("TIDELOG_IDENTITY", "operator.pem").env("TIDELOG_CA", "port.pem");
        }
        command
    }
}

#[test]
fn a_newcomer_is_told_that_its_charter_has_lost_to_a_rival_and_joins_by_the_next() {
    let cluster = Cluster::running(4);
    let port = cluster.enrol("bank", 1, &[]);
    let apply = || {
        cluster.approve_charter(&["--seat=3=bank.member"]);
        let mut node =
            cluster.command(&["node", "--config=bank/node.toml", "--charter=next.charter"]);
        let log = fs::File::create(cluster.path("bank.log")).unwrap();
        let process = Process(node.stderr(log).spawn().unwrap());
        until("it waits", || get(port, "/v1/status").1.contains("waits for the handover"));
        process
    };
    let loser = apply();
    // The rival gives its id to another node.
    let _mirror = cluster.add_mirror();
    until("it is told", || {
        let said =
            [get(port, "/v1/status").1, fs::read_to_string(cluster.path("bank.log")).unwrap()];
        said.iter().all(|it| it.contains("another charter has been passed"))
    });

    drop(loser);
    let newcomer = apply();
    assert!(cluster.submit_charter().0.wait().unwrap().success());
    until("it is ready", || get(port, "/readyz").0 == 200);

    // A member needs the file of its `--charter` no more.
    until("it has stored the proofs", || {
        tidelog_node::Config::load(&cluster.path("bank/node.toml")).is_ok()
    });
    drop(newcomer);
    let mut node = cluster.command(&["node", "--config=bank/node.toml", "--charter=deleted"]);
    let _member = Process(node.stderr(Stdio::null()).spawn().unwrap());
    until("it is ready again", || get(port, "/readyz").0 == 200);
}

#[test]
fn a_validator_says_that_set_mirrors_has_removed_nobody_after_the_first_charter() {
    let cluster = Cluster::mirrored(1);
    cluster.change_charter(&[]);
    cluster.ok(&[
        "found",
        "set-mirrors",
        ".tidelog/cluster.toml",
        "--remove=mirror-4",
        "--agree=0",
    ]);
    cluster.signal(0, rustix::process::Signal::HUP);
    let is_noted = || cluster.get(0, "/v1/status").1.contains("--remove-mirror mirror-4");
    until("it says so", || is_noted() && cluster.logged(0).contains("is still served"));
    cluster.change_charter(&["--remove-mirror=mirror-4", "--agree=0"]);
    until("the note has gone", || !is_noted());
}
