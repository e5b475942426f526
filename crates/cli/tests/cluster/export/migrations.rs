//! The tables that earlier releases have made.

use super::payers::rows;
use super::postgres::Postgres;
use super::{Exporter, adopt, adopt_as_they_are, database, export, refusal};
use crate::earlier_log::EarlierLog;
use crate::harness::{Cluster, until};
use crate::signing::{Writer, payment, unsigned};

/// The columns that a release's two tables have beyond those of the first release.
pub struct Release {
    rows: &'static str,
    position: &'static str,
}

/// 77a5a8b and 190bdfcc.
const VERSION_1: Release = Release { rows: "", position: "" };
/// ec3b636a, which is 0.3.0.
pub const VERSION_3: Release = Release {
    rows: "payer text, time timestamptz,",
    position: ", version integer NOT NULL DEFAULT 3",
};
/// c7995528. Its exporter takes this seal for intact.
const VERSION_5: Release = Release {
    rows: VERSION_3.rows,
    position: ", version integer NOT NULL DEFAULT 5, landmark text, \
               seal text DEFAULT txid_current(), triggers text[] DEFAULT '{}'",
};

impl Release {
    /// Makes empty tables as that release does. `topic` is in SQL.
    pub fn create(&self, cluster: &Cluster, postgres: &Postgres, topic: &str) {
        let file = tidelog_core::Cluster::load(&cluster.path(".tidelog/cluster.toml")).unwrap();
        let (Self { rows, position }, id) = (self, file.committee.id());
        postgres.query(&format!(
            "CREATE TABLE tidelog (
                 slot bigint, index integer, key bytea, topics bytea[], expiry bigint, data bytea NOT NULL,
                 {rows} PRIMARY KEY (slot, index));
             CREATE TABLE tidelog_position (
                 cluster text PRIMARY KEY, topic text, first_slot bigint NOT NULL, next_slot bigint NOT NULL,
                 moved_at timestamptz NOT NULL {position});
             INSERT INTO tidelog_position VALUES ('{id}', {topic}, 0, 0, now())"
        ));
    }

    /// Makes the tables as it leaves them once it has exported the first slot of [`with_old_payments`].
    fn export(&self, cluster: &Cluster, postgres: &Postgres) {
        self.create(cluster, postgres, "'bravo'");
        postgres.query(
            "INSERT INTO tidelog VALUES (0, 0, 'old', '{bravo}', 999, '1');
             UPDATE tidelog_position SET next_slot = 1",
        );
    }
}

/// A cluster whose first slots have an unsigned payment with each of these `keys`, and the topic `bravo`.
pub fn with_old_payments(keys: &[&str]) -> Cluster {
    let mut log = EarlierLog::new();
    keys.iter().for_each(|key| _ = log.save([unsigned(key, "bravo", "1")]));
    log.running()
}

const BRAVO: &[&str] = &["--topic", "bravo"];

fn contents(postgres: &Postgres) -> String {
    postgres.query("SELECT * FROM tidelog, tidelog_position")
}

fn assert_migrates(release: &Release) {
    let cluster = with_old_payments(&["old", "old", "unexported"]);
    let postgres = Postgres::running(cluster.spare_port());
    release.export(&cluster, &postgres);
    postgres.query("ALTER TABLE tidelog ADD handled boolean DEFAULT false");
    Writer::new(&cluster, 0).extend(&[payment("new", "bravo", "2")]);
    let before = contents(&postgres);
    assert!(refusal(&cluster, &postgres, BRAVO).contains("export-tables adopt"));
    assert_eq!(contents(&postgres), before);

    adopt_as_they_are(&cluster, &postgres);
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| export(&cluster, &postgres, BRAVO));
        }
    });
    assert_eq!(rows(&postgres, "tidelog"), ["|old|999|1", "|unexported|999|1", "payer-0|new||2"]);
    let accounts = postgres.query("SELECT account, handled FROM tidelog ORDER BY slot");
    assert_eq!(accounts, "|f\n|f\n0|f");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_tables_of_version_1_keep_their_rows_and_go_on_across_the_cut_over() {
    assert_migrates(&VERSION_1);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_tables_of_version_3_keep_their_rows_and_go_on_across_the_cut_over() {
    assert_migrates(&VERSION_3);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_tables_of_version_5_keep_their_rows_and_go_on_across_the_cut_over() {
    assert_migrates(&VERSION_5);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_table_that_cannot_be_migrated_is_left_alone_and_the_remedy_works() {
    let cluster = with_old_payments(&["old"]);
    let postgres = Postgres::running(cluster.spare_port());
    VERSION_1.export(&cluster, &postgres);
    Writer::new(&cluster, 0).extend(&[payment("new", "bravo", "2")]);
    postgres.query(
        "ALTER TABLE tidelog ADD payer text DEFAULT 'our own guess', ADD account text DEFAULT 'ours';
         ALTER TABLE tidelog_position ADD seal text DEFAULT 'audited';
         CREATE ROLE exporter LOGIN;
         GRANT INSERT ON tidelog TO exporter;
         GRANT SELECT, UPDATE ON tidelog_position TO exporter",
    );
    let (before, next) = (contents(&postgres), postgres.next_slot("tidelog").unwrap());
    assert!(refusal(&cluster, &postgres, &[]).contains("only the topic bravo"));
    let as_exporter =
        format!("--database={}", postgres.address().replace("postgres@", "exporter@"));
    let refused =
        cluster.refusal(&["export-tables", "adopt", &as_exporter, &format!("--next-slot={next}")]);
    assert!(refused.contains("grant the rights"), "{refused}");

    for (table, column) in
        [("tidelog", "payer"), ("tidelog", "account"), ("tidelog_position", "seal")]
    {
        let refused = adopt(&cluster, &postgres, next, &[]).unwrap_err();
        assert!(refused.contains(column) && refused.contains("rename your own"), "{refused}");
        assert_eq!(contents(&postgres), before);
        postgres.query(&format!("ALTER TABLE {table} RENAME {column} TO our_{column}"));
    }
    adopt_as_they_are(&cluster, &postgres);
    cluster.ok(&["export", &as_exporter, "--topic", "bravo"]);
    assert_eq!(rows(&postgres, "tidelog"), ["|old|999|1", "payer-0|new||2"]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_rows_of_an_earlier_release_can_be_loaded_into_new_tables_and_adopted() {
    let cluster = with_old_payments(&["old"]);
    let postgres = Postgres::running(cluster.spare_port());
    VERSION_3.export(&cluster, &postgres);
    postgres.dump();
    adopt_as_they_are(&cluster, &postgres);
    let mut exporter = Exporter::start(&cluster, &postgres, BRAVO);
    until("it follows", || exporter.logged().contains("exporting to"));
    postgres.query("TRUNCATE tidelog_position, tidelog");
    postgres.restore("--data-only");
    Writer::new(&cluster, 0).extend(&[payment("new", "bravo", "2")]);
    until("it has noticed", || exporter.logged().contains("an earlier release's"));
    adopt_as_they_are(&cluster, &postgres);
    until("it goes on", || {
        exporter.assert_running();
        rows(&postgres, "tidelog") == ["|old|999|1", "payer-0|new||2"]
    });
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_tables_of_a_later_release_are_neither_written_nor_adopted() {
    let cluster = Cluster::created(4);
    let postgres = database(&cluster);
    postgres.query("UPDATE tidelog_position SET version = version + 1");
    assert!(refusal(&cluster, &postgres, &["--follow"]).contains("a later release's"));
    assert!(adopt(&cluster, &postgres, 0, &[]).unwrap_err().contains("a later release's"));
}
