//! A database that is restored under a running exporter.

use super::Exporter;
use super::postgres::Postgres;
use crate::harness::{Cluster, until};

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_for_its_tables_while_a_dump_is_restored() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    let slot = |line: String| line.split('.').next().unwrap().parse().unwrap();
    let mut exporter = Exporter::start(&cluster, &postgres, &[]);
    exporter.until_beyond(&postgres, "tidelog", slot(cluster.submit(0, "booked")));
    postgres.query(
        "LOCK tidelog_position; DELETE FROM tidelog; CREATE SCHEMA dump;
         ALTER TABLE tidelog_position SET SCHEMA dump; ALTER TABLE tidelog SET SCHEMA dump;
         SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'tidelog export'",
    );
    let unbooked = slot(cluster.submit(0, "unbooked"));
    let mut until_logged = |text| {
        until(text, || {
            exporter.assert_running();
            assert_eq!(postgres.next_slot("tidelog"), None, "it has started over");
            exporter.logged().contains(text)
        });
    };
    until_logged("have gone");
    postgres.query(
        "CREATE TABLE tidelog (LIKE dump.tidelog);
         CREATE TABLE tidelog_position (LIKE dump.tidelog_position INCLUDING ALL)",
    );
    until_logged("must have exactly one row");
    postgres.query("INSERT INTO tidelog_position SELECT * FROM dump.tidelog_position");
    until("it misses the key", || exporter.logged().contains("lacks constraint tidelog_pkey"));
    postgres.query("ALTER TABLE tidelog ADD PRIMARY KEY (slot, index)");
    exporter.until_beyond(&postgres, "tidelog", unbooked);
    assert_eq!(postgres.query("SELECT encode(data, 'escape') FROM tidelog"), "unbooked");
}

const REPLACE_TABLE: &str =
    "LOCK tidelog_position; CREATE SCHEMA dump; ALTER TABLE tidelog SET SCHEMA dump;
    CREATE TABLE tidelog (LIKE dump.tidelog INCLUDING ALL)";

/// After `restore` has left the table without its trigger, an exporter waits for one of this `name`, and for no other.
fn assert_waits_for_trigger(name: &str, restore: impl FnOnce(&Cluster, &mut Postgres)) {
    let cluster = Cluster::running(4);
    let mut postgres = Postgres::running(cluster.spare_port());
    super::export(&cluster, &postgres, &[]);
    let trigger = |name| {
        format!(
            "CREATE TRIGGER {name} AFTER INSERT ON tidelog FOR EACH ROW EXECUTE FUNCTION book()"
        )
    };
    postgres.query(&format!(
        "CREATE TABLE ledger (data bytea);
         CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN INSERT INTO ledger VALUES (NEW.data); RETURN NULL; END'; {}",
        trigger("book")
    ));
    let exporter = Exporter::start(&cluster, &postgres, &[]);
    until("it follows", || exporter.logged().contains("exporting to"));
    restore(&cluster, &mut postgres);
    cluster.submit(0, "pay alice");
    let is_exported = || postgres.query("SELECT count(*) FROM tidelog") == "1";
    until("it has noticed", || {
        assert!(!is_exported(), "the row has passed by the trigger");
        exporter.logged().contains(&format!("still lacks trigger {name}\n"))
    });
    postgres.query(&trigger(name));
    until("it goes on", is_exported);
    assert_eq!(postgres.query("SELECT encode(data, 'escape') FROM ledger"), "pay alice");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_writes_no_row_before_a_restore_has_brought_back_its_triggers() {
    assert_waits_for_trigger("book", |_, postgres| drop(postgres.query(REPLACE_TABLE)));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_for_its_triggers_at_a_new_server_whose_tables_have_the_same_ids() {
    assert_waits_for_trigger("book", |_, postgres| {
        postgres.query("DROP TRIGGER book ON tidelog");
        postgres.kill();
        postgres.start();
    });
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_for_a_renamed_trigger_under_its_new_name_alone() {
    assert_waits_for_trigger("renamed", |cluster, postgres| {
        postgres.query("ALTER TRIGGER book ON tidelog RENAME TO renamed");
        cluster.submit(0, "before the restore");
        until("that is booked", || postgres.query("SELECT count(*) FROM ledger") == "1");
        postgres.query(&format!("{REPLACE_TABLE}; DELETE FROM ledger"));
    });
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_for_another_tables_key_that_its_trigger_needs() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    let mut exporter = Exporter::start(&cluster, &postgres, &[]);
    until("it follows", || exporter.logged().contains("exporting to"));
    postgres.query(
        "CREATE TABLE ledger (data bytea);
         CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN INSERT INTO ledger VALUES (NEW.data) ON CONFLICT (data) DO NOTHING; RETURN NULL; END';
         CREATE TRIGGER book AFTER INSERT ON tidelog FOR EACH ROW EXECUTE FUNCTION book()",
    );
    cluster.submit(0, "pay alice");
    until("the trigger fails", || exporter.logged().contains("ON CONFLICT"));
    postgres.query("ALTER TABLE ledger ADD PRIMARY KEY (data)");
    until("it goes on", || {
        exporter.assert_running();
        postgres.query("SELECT encode(data, 'escape') FROM ledger") == "pay alice"
    });
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_migrates_a_restored_dump_of_the_last_release() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    let mut exporter = Exporter::start(&cluster, &postgres, &[]);
    until("it follows", || exporter.logged().contains("exporting to"));
    postgres.query(
        "ALTER TABLE tidelog_position DROP landmark; UPDATE tidelog_position SET version = 3",
    );
    cluster.submit(0, "pay alice");
    until("it goes on", || {
        exporter.assert_running();
        postgres.query("SELECT count(*) FROM tidelog") == "1"
    });
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_for_the_rights_that_a_restore_grants_last() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    super::export(&cluster, &postgres, &[]);
    let grant = "GRANT ALL ON tidelog, tidelog_position TO robot";
    postgres.query(&format!("CREATE ROLE robot LOGIN; {grant}"));
    let mut exporter =
        Exporter::at(&cluster, &postgres.address().replace("postgres@", "robot@"), &[]);
    until("it follows", || exporter.logged().contains("exporting to"));
    postgres.query("REVOKE ALL ON tidelog_position FROM robot");
    until("it has noticed", || exporter.logged().contains("permission denied"));
    let before = postgres.next_slot("tidelog").unwrap();
    postgres.query(grant);
    cluster.submit(0, "after");
    exporter.until_beyond(&postgres, "tidelog", before);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_follower_exits_for_a_right_that_it_lacks_at_its_start() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    super::export(&cluster, &postgres, &[]);
    postgres.query("CREATE ROLE robot LOGIN; GRANT ALL ON tidelog_position TO robot");
    cluster.submit(0, "one");
    let mut exporter =
        Exporter::at(&cluster, &postgres.address().replace("postgres@", "robot@"), &[]);
    until("it exits", || exporter.process.0.try_wait().unwrap().is_some());
    assert!(exporter.logged().contains("remedy: grant"), "{}", exporter.logged());
}

#[test]
#[should_panic(expected = "known issue")]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_until_a_restore_has_refilled_the_table_that_its_trigger_updates() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    super::export(&cluster, &postgres, &[]);
    postgres.query(
        "CREATE TABLE wallet AS SELECT 0 AS payments;
         CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN UPDATE wallet SET payments = payments + 1; RETURN NULL; END';
         CREATE TRIGGER book AFTER INSERT ON tidelog FOR EACH ROW EXECUTE FUNCTION book()",
    );
    let exporter = Exporter::start(&cluster, &postgres, &[]);
    until("it follows", || exporter.logged().contains("exporting to"));
    postgres.query(
        "LOCK tidelog_position; CREATE TABLE dump AS TABLE tidelog_position;
         TRUNCATE tidelog_position, tidelog, wallet",
    );
    cluster.submit(0, "pay alice");
    postgres.query("INSERT INTO tidelog_position TABLE dump");
    until("it goes on", || postgres.query("SELECT count(*) FROM tidelog") == "1");
    postgres.query("INSERT INTO wallet VALUES (0)");
    assert_eq!(postgres.query("TABLE wallet"), "1", "known issue: the payment is not booked");
}
