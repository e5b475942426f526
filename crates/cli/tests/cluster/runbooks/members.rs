//! The commands of `docs/members.md`, with loopback in place of its hosts, and each firm's folder in place of
//! `/etc/tidelog`. The tests restart processes where a command has `systemctl` do so.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;
use tidelog_core::Digest;

use super::installing::{commands, machine, run, shell};
use super::says;
use crate::gateway::harness as gateway;
use crate::harness::{Cluster, Process, get, until};
use crate::manual::Page;

const MEMBERS: Page = Page("members.md");

/// Four firms, with the cluster file of their clients in `.tidelog`.
struct Firms {
    cluster: Cluster,
    /// The folder of each seat's holder.
    folders: Vec<String>,
    /// The credentials of all commands.
    exports: &'static str,
}

impl Firms {
    fn dealt() -> Self {
        let cluster = machine();
        run(&cluster, "apt install ./tidelog_0.deb");
        Self {
            cluster,
            folders: (0..4).map(|it| format!(".tidelog/node-{it}")).collect(),
            exports: "",
        }
    }

    /// They have founded the cluster by the ceremony, and their ports have TLS and admit one certificate.
    fn founded() -> Self {
        let exports = "export TIDELOG_CA=ports TIDELOG_IDENTITY=identity.pem";
        let mut firms = Self { exports, ..Self::dealt() };
        for firm in 0..4 {
            let (peer, client) = (firms.cluster.peer_port(firm), firms.cluster.client_port(firm));
            let addresses = format!("--peer 127.0.0.1:{peer} --client https://127.0.0.1:{client}");
            firms.run(&format!("tidelog found enrol firm-{firm} --dir firm-{firm} {addresses}"));
        }
        firms.run(
            "for step in deal check close finish; do for firm in firm-?; do tidelog found $step --dir $firm; done; done
             sed -i '1i rehearsal = true' firm-?/cluster.toml
             rm -r exchange .tidelog/*; cp firm-0/cluster.toml .tidelog; mkdir ports",
        );
        let rcgen::CertifiedKey { cert, signing_key } =
            rcgen::generate_simple_self_signed(["operator.example".into()]).unwrap();
        let hash = Digest::of(cert.der());
        firms.write("identity.pem", &(cert.pem() + &signing_key.serialize_pem()));
        firms.run("chmod 600 identity.pem");
        firms.write(
            "port.toml",
            &format!(
                "[port]\ncertificate = 'port.pem'\nkey = 'port.key'\n[[port.clients]]\n\
                 name = 'operators'\ncertificate_sha256 = '{hash}'\nrights = ['submit', 'read']\n"
            ),
        );
        firms.folders = firms.file().operators.into_iter().map(|it| it.name).collect();
        (0..4).for_each(|node| firms.lock(&firms.folders[node], node));
        firms
    }

    fn lock(&self, folder: &str, node: usize) {
        let port = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        self.write(&format!("ports/{node}.pem"), &port.cert.pem());
        self.write(&format!("{folder}/port.key"), &port.signing_key.serialize_pem());
        self.run(&format!(
            "chmod 600 {folder}/port.key
             cp ports/{node}.pem {folder}/port.pem; cat port.toml >>{folder}/node.toml"
        ));
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.cluster.path(name), text).unwrap();
    }

    fn file(&self) -> tidelog_core::Cluster {
        tidelog_core::Cluster::load(&self.cluster.path(".tidelog/cluster.toml")).unwrap()
    }

    fn start(mut self) -> Self {
        (0..4).for_each(|seat| self.restart(seat));
        self.until_well(0);
        self
    }

    fn restart(&mut self, seat: usize) {
        self.cluster.kill(seat);
        self.cluster.start_from(seat, &format!("{}/node.toml", self.folders[seat]));
    }

    /// The client port of the node that a test enrols. Its peer port is the next.
    fn new_port(&self) -> u16 {
        self.cluster.spare_port() + 2
    }

    fn shell(&self, script: &str) -> Command {
        let mut script = format!("{}\n{script}", self.exports);
        for host in ["tidelog.bank7.example", "mirror.acme.example"] {
            script =
                script.replace(&format!("{host}:7400"), &format!("127.0.0.1:{}", self.new_port()));
            script = script
                .replace(&format!("{host}:7500"), &format!("127.0.0.1:{}", self.new_port() + 1));
        }
        let scheme = if self.exports.is_empty() { "http:" } else { "https:" };
        shell(&self.cluster, &script.replace("https:", scheme))
    }

    /// All that `script` prints.
    fn run(&self, script: &str) -> String {
        let output = self.shell(script).stdout(Stdio::piped()).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success(), "this fails:\n{script}\n{said}");
        said
    }

    fn run_at(&self, seat: usize, script: &str) -> String {
        self.run(&script.replace("/etc/tidelog", &self.folders[seat]))
    }

    /// Runs the commands after `heading`, of which the last stays.
    fn run_and_stay(&self, heading: &str) -> Process {
        let (first, last) = commands(MEMBERS, heading).trim().rsplit_once('\n').unwrap();
        self.run(first);
        Process(self.shell(&format!("exec {last} 2>>node-3.log")).spawn().unwrap())
    }

    fn approve(&self, seats: &[usize]) -> String {
        self.run("rm -rf approvals");
        seats.iter().map(|seat| self.run_at(*seat, commands(MEMBERS, "**Each member**"))).collect()
    }

    fn submit(&self) {
        self.run(commands(MEMBERS, "**Anybody** who has"));
        self.run(&commands(MEMBERS, "**Afterwards**").replace("/etc/tidelog", ".tidelog"));
        self.until_well(self.file().epoch());
    }

    fn pass(&self) {
        self.approve(&[0, 1, 2]);
        self.submit();
    }

    fn new_coin(&self) {
        self.run("rm -rf exchange");
        for step in commands(MEMBERS, "## A new coin").lines() {
            (0..self.folders.len()).for_each(|seat| drop(self.run_at(seat, step)));
        }
    }

    fn statuses(&self) -> Vec<Value> {
        let output = self.shell("tidelog status --json").stdout(Stdio::piped()).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    fn until_well(&self, epoch: u64) {
        let is_well = |it: &&Value| {
            it["state"] == "voting" && it["unrestored_slots"] == 0 && it["epoch"] == epoch
        };
        until("all vote in the newest epoch", || {
            self.statuses().iter().filter(is_well).count() == self.folders.len()
        });
    }

    /// With seat 0 away, that takes the votes of all the others.
    fn assert_saves_without_seat_0(&mut self) {
        self.cluster.kill(0);
        self.run("tidelog submit --node 1 --timeout 120 \"$(date +%N)\" --receipt r.json; tidelog verify r.json");
        self.restart(0);
        self.until_well(self.file().epoch());
    }
}

#[test]
fn founders_with_locked_ports_replace_a_key_a_member_and_the_coin() {
    let mut firms = Firms::founded().start();
    firms.run("tidelog submit --timeout 120 first --receipt first.json");

    firms
        .run_at(2, &commands(MEMBERS, "## A validator's key").replace("acme-1", &firms.folders[2]));
    assert!(firms.approve(&[0, 2, 3]).contains("): its key changes from "));
    firms.submit();
    firms.assert_saves_without_seat_0();

    firms.run(commands(MEMBERS, "## A new member"));
    let said = firms.approve(&[1, 2, 3]);
    assert!(said.contains("2 shares of the coin") && !said.contains("health is unknown"), "{said}");
    firms.lock("bank-7", 4);
    let _newcomer = firms.run_and_stay("**Before the charter is submitted,**");
    firms.submit();
    let port = firms.file().addresses[3].client.clone();
    let ask = commands(MEMBERS, "## A leaver").replace("https://tidelog.acme.example:7400", &port);
    let ask = ask.replace("port.pem", "ports/3.pem");
    says(MEMBERS, "Once that says that it may be switched off, stop it");
    until("the leaver may go", || firms.run(&ask).contains("may be switched off"));
    firms.cluster.kill(3);
    firms.folders[3] = "bank-7".into();
    assert_eq!(firms.statuses()[3]["lacks_coin_share"], false);

    firms.run("tidelog charter draft > next.charter");
    for step in commands(MEMBERS, "## A new coin").lines() {
        (0..4).for_each(|seat| drop(firms.run_at(seat, step)));
    }
    firms.pass();
    assert_ne!(
        firms.file().charter().terms().coin_key,
        firms.file().committee.membership().coin_key
    );
    assert!(firms.statuses()[..4].iter().all(|it| it["lacks_coin_share"] == false));
    firms.assert_saves_without_seat_0();
    assert!(
        firms
            .run("tidelog verify first.json; tidelog read --current --node 3")
            .contains(" first\n")
    );
}

#[test]
fn a_leaver_that_was_cut_off_gets_what_it_accepted_past_locked_ports_with_no_setting() {
    let mut firms = Firms::founded().start();
    firms.run("tidelog submit --node 3 --timeout 120 first");
    firms.run(commands(MEMBERS, "## A new member"));
    firms.approve(&[1, 2, 3]);
    firms.lock("bank-7", 4);

    (0..3).for_each(|seat| firms.cluster.kill(seat));
    let submit = "exec tidelog submit --node 3 --timeout 600 never-sent-again";
    let client = Process(firms.shell(submit).spawn().unwrap());
    let stored = format!("grep -rq never-sent-again {}/data/own", firms.folders[3]);
    until("it is accepted", || firms.shell(&stored).status().unwrap().success());
    drop(client);
    firms.cluster.signal(3, rustix::process::Signal::STOP);

    (0..3).for_each(|seat| firms.restart(seat));
    let _newcomer = firms.run_and_stay("**Before the charter is submitted,**");
    firms.submit();
    let copies = || firms.run("tidelog read --current").matches("never-sent-again").count();
    assert_eq!(copies(), 0);
    firms.cluster.signal(3, rustix::process::Signal::CONT);
    until("the leaver may go", || firms.cluster.logged(3).contains("may be switched off"));
    assert_ne!(copies(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payer_and_a_mirror_join_and_a_payers_keys_are_replaced() {
    let firms = Firms::dealt().start();
    let cluster = &firms.cluster;
    let (old, app) = gateway::start(cluster, &[]);
    let first = app.pay("first", "", "10").await;

    firms.run(&commands(MEMBERS, "## A payer's key").replace("acme", "payer-0"));
    firms.pass();
    says(MEMBERS, "restart the account's gateways with `--payer-key new-keys/payer.key`");
    assert!(old.terminate().success());
    let (_new, app) = gateway::start(cluster, &["--payer-key", "new-keys/payer.key"]);
    assert_eq!(gateway::position(&app.pay("first", "", "10").await), gateway::position(&first));
    app.pay("second", "", "20").await;

    firms.run(commands(MEMBERS, "## A new payer"));
    firms.pass();
    says(MEMBERS, "with `--payer-key payer/payer.key`");
    let (_bolt, bolt) = gateway::start_in(cluster, "bolt", 1, &["--payer-key", "payer/payer.key"]);
    bolt.pay("third", "", "30").await;

    let _mirror = firms.run_and_stay("## A new mirror");
    firms.pass();
    until("the mirror is ready", || get(firms.new_port(), "/readyz").0 == 200);
    let keys = "--view-keys .tidelog/view.keys --view-keys payer/view.keys";
    let log = firms.run(&format!("tidelog read --current --via acme-m2 {keys}"));
    for payment in ["@payer-0/first 10", "@payer-0/second 20", "@bolt/third 30"] {
        assert_eq!(log.matches(payment).count(), 1, "{log}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seat_is_added_and_removed_while_a_gateway_pays_and_a_mirror_follows() {
    let mut firms = Firms::dealt().start();
    let (_gateway, app) = gateway::start(&firms.cluster, &[]);
    // Its node id is the number of the coming seat.
    let (client, peer) = (firms.new_port() + 2, firms.new_port() + 3);
    firms.run(&format!(
        "tidelog charter enrol m --mirror --peer 127.0.0.1:{peer} --client http://127.0.0.1:{client}
         tidelog charter draft --add-mirror m.member > next.charter"
));
    let mirror = "exec tidelog mirror --config m/node.toml --charter next.charter 2>>node-3.log";
    let _mirror = Process(firms.shell(mirror).spawn().unwrap());
    firms.pass();
    until("the mirror is ready", || get(client, "/readyz").0 == 200);
    let first = app.pay("first", "", "10").await;
    firms.run("tidelog submit --timeout 120 of-four --receipt 4.json");

    firms.run(commands(MEMBERS, "## More seats"));
    let early = ["charter", "approve", "next.charter", "--config", ".tidelog/node-0/node.toml"];
    assert!(firms.cluster.refusal(&early).contains("has no share of it"));
    firms.folders.push("bank-7".into());
    firms.new_coin();
    assert!(firms.approve(&[0, 1, 2]).contains("Seat 4 is added for bank-7"));
    let newcomer = firms.run_and_stay("**The holder of a new seat**");
    firms.submit();
    let second = app.pay("second", "", "20").await;
    firms.assert_saves_without_seat_0();
    assert!(firms.run("tidelog read --current --node 4").contains(" of-four\n"));

    firms.run(commands(MEMBERS, "## Fewer seats"));
    firms.folders.pop();
    firms.new_coin();
    assert!(firms.approve(&[0, 1, 2, 3]).contains("Seat 4 is removed, and bank-7 leaves."));
    firms.submit();
    let ask = format!("tidelog status --via http://127.0.0.1:{}", firms.new_port());
    until("the leaver may go", || firms.run(&ask).contains("may be switched off"));
    assert!(newcomer.terminate().success());
    app.pay("third", "", "30").await;
    let said = gateway::logged(&firms.cluster);
    assert!(!said.contains("dropped a batch"), "{said}");

    // An empty folder reads the chain through all three codes.
    let (_standby, standby) = gateway::start_in(&firms.cluster, "standby", 1, &[]);
    for (paid, key, data) in [(first, "first", "10"), (second, "second", "20")] {
        assert_eq!(gateway::position(&standby.pay(key, "", data).await), gateway::position(&paid));
    }
    firms.run("tidelog verify 4.json; tidelog verify r.json");
    let log = firms.run("tidelog read --current --via m");
    for payment in ["/first 10", "/second 20", "/third 30"] {
        assert_eq!(log.matches(payment).count(), 1, "{log}");
    }
    firms.cluster.kill(1);
    firms.run("tidelog fsck --config .tidelog/node-1/node.toml");
}

#[test]
fn after_a_seat_is_added_only_validators_that_have_their_chunks_approve_another_change_of_seats() {
    let mut firms = Firms::dealt().start();
    firms.run("tidelog submit --timeout 120 of-four");
    firms.run(commands(MEMBERS, "## More seats"));
    firms.folders.push("bank-7".into());
    firms.new_coin();
    let refusal = |firms: &Firms, config: &str| {
        firms.run("rm -rf approvals");
        let refusal =
            firms.cluster.refusal(&["charter", "approve", "next.charter", "--config", config]);
        assert!(!firms.cluster.path("approvals").exists());
        refusal
    };
    firms.run(
        "cd .tidelog/node-0
         sed -e '/chunk_store_mb/d' -e '/^.limits./a chunk_store_mb = 16' node.toml >small.toml",
    );
    assert!(refusal(&firms, ".tidelog/node-0/small.toml").contains("with 5 seats, `limits.chunk"));
    firms.approve(&[0, 1, 2]);

    // The newcomer downloads nothing, and a file is in the way of the archive to which it would restore.
    firms.run(
        "sed -i -e '1i vote_only = true' -e '/^.limits./a whole_log_mb = 16' bank-7/node.toml
         touch bank-7/data/archive",
    );
    let (appoint, start) =
        commands(MEMBERS, "**The holder of a new seat**").trim().split_once('\n').unwrap();
    firms.run(appoint);
    let _newcomer = Process(firms.shell(&format!("exec {start} 2>>newcomer")).spawn().unwrap());
    firms.run(commands(MEMBERS, "**Anybody** who has"));
    until("it votes", || firms.statuses().get(4).is_some_and(|it| it["state"] == "voting"));
    firms.run(
        "tidelog charter enrol late --peer 127.0.0.1:1 --client http://127.0.0.1:2
         tidelog charter draft --seat 1=late.member > next.charter",
    );
    assert!(refusal(&firms, "bank-7/node.toml").contains("has yet to restore them"));
    (0..2).for_each(|seat| firms.cluster.kill(seat));
    assert!(refusal(&firms, ".tidelog/node-0/node.toml").contains("could not be asked"));
    // A leaver need not run, and a charter that takes no seat away waits for nobody.
    firms.approve(&[1]);
    firms.run("mv next.charter late.charter; tidelog charter draft --node 2 > next.charter");
    firms.approve(&[4]);

    (0..2).for_each(|seat| firms.restart(seat));
    firms.run("rm bank-7/data/archive; mv late.charter next.charter");
    firms.until_well(1);
    firms.approve(&[0, 4]);
}

/// Only one release speaks this wire version so far, so it stands for both.
#[test]
fn a_release_that_keeps_the_protocol_is_rolled_out_and_rolled_back() {
    let mut firms = Firms::dealt().start();
    let (upgrade, back) = ("## A rolling upgrade", "**To roll back,**");
    for (seat, heading) in
        [(0, upgrade), (0, back), (0, upgrade), (1, upgrade), (2, upgrade), (3, upgrade)]
    {
        firms.run(commands(MEMBERS, heading));
        firms.restart(seat);
        firms.until_well(0);
    }
    firms.assert_saves_without_seat_0();
}

#[test]
fn the_retention_of_keys_is_lowered_by_a_quorum_that_is_told_what_that_means() {
    let firms = Firms::dealt().start();
    firms.run(&commands(MEMBERS, "## How long keys are kept").replace("acme", "payer-1"));
    assert!(firms.approve(&[0, 1]).contains("(payer-1) may forget an idempotency key after 2h"));
    let refusal = firms.cluster.refusal(&["charter", "submit", "next.charter", "approvals"]);
    assert!(refusal.contains("2 of the 3") && refusal.contains("(node-3): missing"), "{refusal}");
    firms.pass();
    firms.submit();
    assert!(firms.statuses()[..4].iter().all(|it| it["epoch"] == 1));
}

#[test]
fn dev_restarts_on_a_folder_whose_members_have_changed() {
    let firms = Firms::dealt();
    let dev = || {
        let mut dev = Process(
            firms.shell("exec tidelog dev 2>>node-0.log").stdout(Stdio::piped()).spawn().unwrap(),
        );
        let mut greeting = BufReader::new(dev.0.stdout.as_mut().unwrap()).lines();
        assert!(greeting.any(|line| line.unwrap().starts_with("Ctrl-C")));
        dev
    };
    let first = dev();
    firms.run(
        &commands(MEMBERS, "## A new member")
            .replace("--contact", "--dir .tidelog/bank-7 --contact"),
    );
    firms.run("ln -s .tidelog/bank-7 .");
    firms.approve(&[1, 2, 3]);
    let newcomer = firms.run_and_stay("**Before the charter is submitted,**");
    firms.run(commands(MEMBERS, "**Anybody** who has"));
    firms.until_well(1);
    assert!(newcomer.terminate().success() && first.terminate().success());

    let second = dev();
    firms.until_well(1);
    firms.run(
        "kill $(cat .tidelog/node-1.pid); while [ -e .tidelog/node-1.pid ]; do sleep 0.1; done",
    );
    firms.run("tidelog submit --timeout 120 --key after 10");
    firms.run("tidelog charter rotate --config .tidelog/node-2/node.toml");
    firms.run("tidelog charter draft --seat 2=node-2.member > next.charter");
    let warning = "f = 1:\n  seat 1 (node-1) is not heard from\n  seat 2 (node-2) changes\nremedy";
    until("approving warns", || firms.approve(&[0]).contains(warning));
    assert!(second.terminate().success());
}
