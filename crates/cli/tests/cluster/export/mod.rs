//! `tidelog export`, into a real PostgreSQL server. `checks/all` installs one.

mod access;
mod alterations;
mod charters;
mod forks;
mod hangs;
mod load;
mod migrations;
mod partitions;
mod payers;
mod postgres;
mod refutations;
mod restores;
mod settings;

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use rustix::process::Signal;
use tidelog_core::{Payment, Slot, Validity};

use crate::earlier_log::EarlierLog;
use crate::harness::{Cluster, Process, until};
use load::{Load, ROWS, expected};
use postgres::Postgres;

/// An exporter in the background. Unless it is made [`with`](Self::with) other arguments, it follows.
struct Exporter {
    process: Process,
    log: PathBuf,
}

impl Exporter {
    fn start(cluster: &Cluster, postgres: &Postgres, args: &[&str]) -> Self {
        Self::at(cluster, &postgres.address(), args)
    }

    fn at(cluster: &Cluster, address: &str, args: &[&str]) -> Self {
        Self::with(cluster, &[&["--follow", "--database", address], args].concat())
    }

    fn with(cluster: &Cluster, args: &[&str]) -> Self {
        let log = cluster.path("export.log");
        let file = File::options().create(true).append(true).open(&log).unwrap();
        let mut command = cluster.command(&["export"]);
        Self { process: Process(command.args(args).stderr(file).spawn().unwrap()), log }
    }

    fn logged(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    fn assert_running(&mut self) {
        assert!(self.process.0.try_wait().unwrap().is_none(), "it has ended:\n{}", self.logged());
    }

    fn until_beyond(&mut self, postgres: &Postgres, table: &str, slot: u64) {
        until("the table has grown", || {
            self.assert_running();
            postgres.next_slot(table).is_some_and(|next| next > slot)
        });
    }
}

/// A running server that has the tables for a plain `tidelog export`.
fn database(cluster: &Cluster) -> Postgres {
    let postgres = Postgres::running(cluster.spare_port());
    create(cluster, &postgres, &[]);
    postgres
}

fn create(cluster: &Cluster, postgres: &Postgres, args: &[&str]) {
    cluster.ok(&[&["export-tables", "create", "--database", &postgres.address()], args].concat());
}

/// Runs `export-tables adopt`, and returns its refusal if there is one.
fn adopt(cluster: &Cluster, postgres: &Postgres, next: u64, args: &[&str]) -> Result<(), String> {
    let mut command =
        cluster.command(&["export-tables", "adopt", "--database", &postgres.address()]);
    let output = command.arg(format!("--next-slot={next}")).args(args).output().unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

/// Adopts tables whose position is right.
fn adopt_as_they_are(cluster: &Cluster, postgres: &Postgres) {
    adopt(cluster, postgres, postgres.next_slot("tidelog").unwrap(), &[]).unwrap();
}

fn export(cluster: &Cluster, postgres: &Postgres, args: &[&str]) -> String {
    cluster.ok(&[&["export", "--database", &postgres.address()], args].concat())
}

fn refusal(cluster: &Cluster, postgres: &Postgres, args: &[&str]) -> String {
    cluster.refusal(&[&["export", "--database", &postgres.address()], args].concat())
}

fn assert_rows(postgres: &Postgres, table: &str, expected: &[String]) {
    let found = postgres.query(&format!("{ROWS} {table} ORDER BY slot, index"));
    for (found, expected) in found.lines().zip(expected) {
        assert_eq!(found, expected, "in {table}");
    }
    assert_eq!(found.lines().count(), expected.len(), "the number of rows in {table}");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn each_payment_has_one_row_whenever_exporters_the_server_and_validators_are_killed() {
    let (history, last_unsigned) = load::unsigned_history();
    let (mut cluster, mut unsigned_kills) = (history.running(), 0);
    // However fast the exporters are, this many kills fall on each side of the start of signing.
    while unsigned_kills < KILLS {
        unsigned_kills += export_under_kills(&mut cluster, last_unsigned, unsigned_kills, None);
    }
    let load = Load::start(&cluster);
    export_under_kills(&mut cluster, last_unsigned, 0, Some(load));
}

const KILLS: usize = 40;

/// Exports the whole log into a new server, and returns how many kills fell before the slot
/// `last_unsigned` was exported. Under a `load`, it has [`KILLS`] more after that.
fn export_under_kills(
    cluster: &mut Cluster,
    last_unsigned: Slot,
    first_round: usize,
    load: Option<Load>,
) -> usize {
    let mut postgres = Postgres::created(cluster.spare_port());
    // So a crash also loses writes that were confirmed, as a failover to a standby does.
    postgres.configure("synchronous_commit = off\nwal_writer_delay = 10s");
    postgres.start();
    create(cluster, &postgres, &[]);
    create(cluster, &postgres, &["--table", "alice", "--topic", "alice", "--from", "20"]);
    // These make most kills fall after the COPY, or into the commit.
    postgres.query(
        "CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.03); RETURN NULL; END';
         CREATE TRIGGER dawdle AFTER INSERT ON tidelog EXECUTE FUNCTION dawdle();
         CREATE TABLE commits ();
         CREATE CONSTRAINT TRIGGER dawdle AFTER INSERT ON commits INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION dawdle();
         CREATE FUNCTION postpone() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO commits DEFAULT VALUES; RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER postpone AFTER UPDATE ON tidelog_position INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION postpone();
         CHECKPOINT",
    );
    let roles: [(&str, &[&str]); 3] = [
        ("tidelog", &[]),
        ("tidelog", &["--node", "3"]),
        ("alice", &["--table", "alice", "--topic", "alice", "--from", "20", "--unsigned"]),
    ];
    let mut exporters = roles.map(|(_, args)| Exporter::start(cluster, &postgres, args));
    let (is_loaded, mut unsigned_kills, mut signed_kills) = (load.is_some(), 0, 0);
    for round in first_round.. {
        let victim = round % 4;
        let table = roles[victim % 3].0;
        let is_past = |it: &Postgres| it.next_slot(table).is_some_and(|at| at > last_unsigned.0);
        if signed_kills == KILLS || (!is_loaded && is_past(&postgres)) {
            break;
        }
        let next = postgres.next_slot(table).unwrap_or(0);
        let slot = if is_loaded { next } else { next.min(last_unsigned.0) };
        exporters[victim % 3].until_beyond(&postgres, table, slot);
        std::thread::sleep(Duration::from_millis(rand::random_range(0..200)));
        match is_past(&postgres) {
            true => signed_kills += 1,
            false => unsigned_kills += 1,
        }
        if let Some(exporter) = exporters.get_mut(victim) {
            exporter.assert_running();
            exporter.process.signal(Signal::KILL);
            *exporter = Exporter::start(cluster, &postgres, roles[victim].1);
        } else {
            postgres.kill();
            postgres.start();
        }
        // The exporters read from validator 3, and from 0 unless that fails.
        if round % 5 == 4 {
            let node = [0, 3][round % 2];
            cluster.kill(node);
            cluster.start(node);
        }
    }
    load.into_iter().for_each(Load::finish);

    let (all, alice) = (expected(cluster, 0, None), expected(cluster, 20, Some("alice")));
    println!(
        "{unsigned_kills} unsigned kills; {} rows, without {} copies and {} late payments",
        all.rows.len(),
        all.copies,
        all.late
    );
    assert!(alice.copies > 0 && alice.late > 0 && (alice.stale > 0 || !is_loaded));
    for (exporter, table, expected) in [(0, "tidelog", all), (2, "alice", alice)] {
        exporters[exporter].until_beyond(&postgres, table, expected.next - 1);
        assert_rows(&postgres, table, &expected.rows);
    }
    exporters.iter_mut().for_each(Exporter::assert_running);
    unsigned_kills
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_copy_of_a_payment_that_an_earlier_run_exported_gets_no_row() {
    let from_the_start = Validity { expiry: Slot(999), lifetime: 1000 };
    let payment = Payment::new(from_the_start, b"key", ["bob"], b"\0'\\\xff").unwrap();
    let mut log = EarlierLog::new();
    let [_, copy] = [(); 2].map(|()| log.save([payment.bytes().clone(), "plain".into()]));
    let cluster = log.running();
    let postgres = database(&cluster);
    assert!(export(&cluster, &postgres, &[]).starts_with("exported 3 rows"));
    // This is how a run leaves the tables that has ended before the copy.
    postgres.query(&format!(
        "DELETE FROM tidelog WHERE slot >= {copy};
         UPDATE tidelog_position SET next_slot = {copy}, landmark = NULL"
    ));
    adopt_as_they_are(&cluster, &postgres);
    assert!(export(&cluster, &postgres, &["--json"]).contains(r#""rows":1"#));
    assert_eq!(
        postgres.query("SELECT key, topics[1], data FROM tidelog ORDER BY slot, index"),
        "\\x6b6579|\\x626f62|\\x00275cff\n||\\x706c61696e\n||\\x706c61696e"
    );
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn it_waits_for_a_database_that_is_not_up_and_refills_one_that_is_restored() {
    let cluster = Cluster::running(4);
    let mut postgres = Postgres::created(cluster.spare_port());
    assert!(refusal(&cluster, &postgres, &[]).contains("make sure that it runs"));
    let mut exporter = Exporter::start(&cluster, &postgres, &[]);
    until("it has tried", || exporter.logged().contains("waiting for the database"));
    postgres.start();
    until("it misses its tables", || exporter.logged().contains("export-tables create"));
    create(&cluster, &postgres, &[]);
    for text in ["first", "second"] {
        cluster.submit(1, text);
    }
    let all = expected(&cluster, 0, None);
    exporter.until_beyond(&postgres, "tidelog", all.next - 1);

    // The log is idle, and the connection stays.
    postgres.query("UPDATE tidelog_position SET next_slot = 0; DELETE FROM tidelog");
    until("it has noticed", || exporter.logged().contains("export-tables adopt"));
    adopt(&cluster, &postgres, 0, &[]).unwrap();
    exporter.until_beyond(&postgres, "tidelog", all.next - 1);
    assert_rows(&postgres, "tidelog", &all.rows);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn it_leaves_a_frozen_validator_and_waits_for_its_only_one() {
    let mut cluster = Cluster::running(4);
    let postgres = database(&cluster);
    create(&cluster, &postgres, &["--table", "pinned"]);
    let mut pinned = cluster.command(&["export", "--follow", "--node", "0", "--table", "pinned"]);
    let _pinned = Process(pinned.env("TIDELOG_DATABASE", postgres.address()).spawn().unwrap());
    let mut exporter = Exporter::start(&cluster, &postgres, &[]);
    let load = Load::start(&cluster);
    exporter.until_beyond(&postgres, "tidelog", 10);
    cluster.signal(0, Signal::STOP);
    exporter.until_beyond(&postgres, "tidelog", expected(&cluster, 0, None).next + 10);
    drop(exporter);

    cluster.kill(0);
    cluster.start(0);
    load.finish();
    let all = expected(&cluster, 0, None);
    until("it has caught up", || postgres.next_slot("pinned") >= Some(all.next));
    assert_rows(&postgres, "pinned", &all.rows);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_table_of_anything_else_is_refused_and_left_alone() {
    let (cluster, other) = (Cluster::running(4), Cluster::created(4));
    let postgres = database(&cluster);
    cluster.submit(1, "pay alice 10");
    export(&cluster, &postgres, &[]);
    let contents = || postgres.query("SELECT * FROM tidelog, tidelog_position");
    let before = contents();
    assert!(refusal(&other, &postgres, &["--follow"]).contains("a copy of another cluster"));
    assert!(refusal(&cluster, &postgres, &["--topic", "bob"]).contains("holds the whole log"));
    assert!(refusal(&cluster, &postgres, &["--from", "5"]).contains("begins at slot 0"));
    let again = cluster.refusal(&["export-tables", "create", "--database", &postgres.address()]);
    assert!(again.contains("exists already"), "{again}");
    assert_eq!(contents(), before);

    postgres.query("CREATE SCHEMA bank; CREATE TABLE bank.accounts (); DROP TABLE tidelog");
    assert!(
        refusal(&cluster, &postgres, &["--table", "bank.accounts"])
            .contains("unknown what it holds")
    );
    assert!(refusal(&cluster, &postgres, &[]).contains("is gone"));
    create(&cluster, &postgres, &["--table", "bank.order"]);
    assert!(export(&cluster, &postgres, &["--table", "bank.order"]).starts_with("exported 1 rows"));

    // "To start over, drop both tables."
    postgres.query("DROP TABLE tidelog_position");
    create(&cluster, &postgres, &[]);
    assert!(export(&cluster, &postgres, &[]).starts_with("exported 1 rows"));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_spare_gets_past_an_exporter_that_is_frozen_in_a_copy() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    export(&cluster, &postgres, &[]);
    let _frozen = postgres
        .silent_session("BEGIN; SELECT FROM tidelog_position FOR UPDATE; COPY tidelog FROM STDIN");
    until("it copies", || postgres.query("SELECT count(*) FROM pg_stat_progress_copy") == "1");
    let before = postgres.next_slot("tidelog").unwrap();
    cluster.submit(0, "pay alice 10");
    Exporter::start(&cluster, &postgres, &[]).until_beyond(&postgres, "tidelog", before);
}
