//! Each kind of charter passes under load. Every process then starts again with its unchanged command line,
//! though that may name a node that has left, and the founders' cluster file.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use super::{Postgres, create};
use crate::gateway::harness::{App, insist, position};
use crate::harness::{Cluster, Process, get, until};

/// The running programs, each with its name and command line.
struct Fleet<'a> {
    cluster: &'a Cluster,
    running: BTreeMap<String, (String, Process)>,
    /// The folder and the client port of each seat's holder.
    seats: Vec<(String, u16)>,
    paid: Arc<AtomicUsize>,
}

impl Fleet<'_> {
    fn run(&self, line: &str) -> String {
        self.cluster.ok(&Vec::from_iter(line.split(' ')))
    }

    /// No program shares its stored proofs with another.
    fn start(&mut self, name: &str, line: String) {
        let log = self.cluster.path(&format!("{name}.log"));
        let mut command = self.cluster.command(&Vec::from_iter(line.split(' ')));
        command.env("TIDELOG_STATE", self.cluster.path(&format!("{name}.state")));
        command.stdout(std::process::Stdio::null());
        command.stderr(File::options().create(true).append(true).open(log).unwrap());
        self.running.insert(name.into(), (line, Process(command.spawn().unwrap())));
    }

    fn until(&mut self, what: &str, mut holds: impl FnMut() -> bool) {
        until(what, || {
            for (name, (_, process)) in &mut self.running {
                let log = || fs::read_to_string(self.cluster.path(&format!("{name}.log"))).unwrap();
                assert!(process.0.try_wait().unwrap().is_none(), "{name} has ended: {}", log());
            }
            holds()
        });
    }

    fn until_more_is_paid(&mut self) {
        let (paid, before) = (self.paid.clone(), self.paid.load(Relaxed));
        self.until("more is paid", || paid.load(Relaxed) > before + 200);
    }

    fn enrol(&self, name: &str, offset: u16, flags: &str) -> (String, u16) {
        let port = self.cluster.spare_port() + offset;
        let addresses = format!("--peer=127.0.0.1:{} --client=http://127.0.0.1:{port}", port + 1);
        self.run(&format!("charter enrol {name} {addresses}{flags}"));
        (name.into(), port)
    }

    /// Passes the charter with these `flags` and `seats`. A `newcomer` is given by its command and its name.
    fn pass(&mut self, flags: &str, seats: Vec<(String, u16)>, newcomer: Option<(&str, &str)>) {
        let path = |name: &str| self.cluster.path(name);
        fs::write(path("next.charter"), self.run(&format!("charter draft {flags}"))).unwrap();
        _ = [path("approvals"), path("exchange")].map(fs::remove_dir_all);
        if seats.len() != self.seats.len() {
            for step in ["deal", "check", "close", "finish"] {
                for (folder, _) in &seats {
                    self.run(&format!("found {step} --dir={folder} --charter=next.charter"));
                }
            }
        }
        for (folder, _) in &self.seats {
            self.run(&format!("charter approve next.charter --config={folder}/node.toml"));
        }
        if let Some((command, name)) = newcomer {
            fs::copy(path("next.charter"), path(&format!("{name}.charter"))).unwrap();
            self.start(
                name,
                format!("{command} --config={name}/node.toml --charter={name}.charter"),
            );
        }
        let epoch = self.run("charter submit next.charter approvals --timeout=120s");
        self.until(flags, || {
            seats.iter().all(|(_, port)| {
                let status: serde_json::Value =
                    serde_json::from_str(&get(*port, "/v1/status").1).unwrap_or_default();
                status["epoch"].as_u64() == epoch.trim().parse().ok()
                    && status["state"] == "voting"
                    && status["unrestored_slots"] == 0
            })
        });
        self.seats = seats;
        self.until_more_is_paid();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn each_kind_of_charter_passes_under_load_and_every_program_then_restarts_unchanged() {
    let cluster = Cluster::created_with_mirrors(4, 3);
    let (spare, paid) = (cluster.spare_port(), Arc::new(AtomicUsize::new(0)));
    let postgres = Postgres::running(spare);
    let mut seats =
        Vec::from_iter((0..4).map(|it| (format!(".tidelog/node-{it}"), cluster.client_port(it))));
    let mut fleet = Fleet {
        cluster: &cluster,
        running: BTreeMap::new(),
        seats: seats.clone(),
        paid: paid.clone(),
    };
    for node in 0..7 {
        let command = if node < 4 { "node" } else { "mirror" };
        fleet
            .start(&format!("node-{node}"), format!("{command} --config={}", cluster.config(node)));
    }
    (0..7).for_each(|node| cluster.until_ready(node));
    create(&cluster, &postgres, &["--table=whole"]);
    create(&cluster, &postgres, &["--table=bob", "--topic=bob"]);
    let export = format!("export --follow --database={}", postgres.address());
    fleet.start("all", format!("{export} --table=whole"));
    fleet.start("bob", format!("{export} --table=bob --topic=bob --mirror=mirror-6"));

    let (stop, mut payers) = (Arc::new(AtomicBool::new(false)), tokio::task::JoinSet::new());
    for (firm, flags) in [(0, "--node=3"), (1, "--mirror=mirror-6")] {
        let (listen, key) =
            (format!("127.0.0.1:{}", spare + 1 + firm), format!(".tidelog/payer-{firm}/payer.key"));
        let line =
            format!("gateway --listen={listen} --dir=gateway-{firm} --payer-key={key} {flags}");
        fleet.start(&format!("gateway-{firm}"), line);
        let app = App::at(format!("http://{listen}"));
        for clerk in 0..32 {
            let (app, stop, paid) = (app.clone(), stop.clone(), paid.clone());
            payers.spawn(async move {
                let mut answers = Vec::new();
                while !stop.load(Relaxed) {
                    let key = format!("{firm}-{clerk}-{}", answers.len());
                    let (status, answer) = insist(app.post(&key, "?topic=bob", [b'x'; 500])).await;
                    assert_eq!(status, 200, "{answer}");
                    answers.push((position(&answer), key));
                    paid.fetch_add(1, Relaxed);
                }
                answers
            });
        }
    }
    fleet.until_more_is_paid();

    fleet.run("charter rotate --config=.tidelog/node-0/node.toml");
    fleet.pass("--seat=0=node-0.member", seats.clone(), None);
    seats[3] = fleet.enrol("bank", 4, "");
    fleet.pass("--seat=3=bank.member --expel=node-3", seats.clone(), Some(("node", "bank")));
    let five = [&seats[..], &[fleet.enrol("fifth", 6, "")]].concat();
    fleet.pass("--add-seat=fifth.member", five, Some(("node", "fifth")));
    fleet.pass("--remove-seat=4", seats.clone(), None);
    let (_, mirror) = fleet.enrol("added", 8, " --mirror");
    let mirrors = "--add-mirror=added.member --remove-mirror=mirror-6 --agree=3";
    fleet.pass(mirrors, seats.clone(), Some(("mirror", "added")));
    fleet.run("found payer bolt");
    let rest = "--add-payer=exchange/bolt.payer --strike-key=payer-0=1 --contact=node-1=Eli";
    fleet.pass(rest, seats.clone(), None);

    let lines =
        std::mem::take(&mut fleet.running).into_iter().map(|(name, (line, _))| (name, line));
    Vec::from_iter(lines).into_iter().for_each(|(name, line)| fleet.start(&name, line));
    let others = [mirror, cluster.client_port(4), cluster.client_port(5), spare + 1, spare + 2];
    for port in seats.iter().map(|it| it.1).chain(others) {
        fleet.until(&format!("port {port} is ready"), || get(port, "/readyz").0 == 200);
    }
    fleet.until_more_is_paid();
    stop.store(true, Relaxed);

    let mut answers = payers.join_all().await.concat();
    answers.sort();
    let row =
        |(at, key): &(tidelog_core::Position, String)| format!("{}|{}|{key}", at.slot, at.index);
    let (expected, last) =
        (Vec::from_iter(answers.iter().map(row)), answers.last().unwrap().0.slot);
    for table in ["whole", "bob"] {
        fleet.until("all is exported", || postgres.next_slot(table) > Some(last.0));
        let rows =
            format!("SELECT slot, index, encode(key, 'escape') FROM {table} ORDER BY slot, index");
        assert!(postgres.query(&rows).lines().eq(&expected), "{table} differs from the answers");
    }
}
