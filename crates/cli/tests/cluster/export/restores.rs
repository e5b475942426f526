//! A database that is restored under a running exporter.

use std::fs;

use super::postgres::Postgres;
use super::{Exporter, export, refusal};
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
    until("it misses the key", || exporter.logged().contains("a primary key is still missing"));
    postgres.query("ALTER TABLE tidelog ADD PRIMARY KEY (slot, index)");
    exporter.until_beyond(&postgres, "tidelog", unbooked);
    assert_eq!(postgres.query("SELECT encode(data, 'escape') FROM tidelog"), "unbooked");
}

/// What the manual tells an operator to run once a restore is over.
const RESTORE_IS_OVER: &str = "UPDATE \"tidelog_position\" SET seal = txid_current()";
const TRIGGER: &str =
    "CREATE TRIGGER book AFTER INSERT ON tidelog FOR EACH ROW EXECUTE FUNCTION book()";

/// A database whose trigger adds each payment to a wallet, at the rate in a materialized view.
fn bank() -> (Cluster, Postgres) {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    export(&cluster, &postgres, &[]);
    postgres.query(&format!(
        "CREATE TABLE wallet AS SELECT 0 AS payments; CREATE MATERIALIZED VIEW rates AS SELECT 1 AS rate;
         CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN UPDATE wallet SET payments = payments + (TABLE rates); RETURN NULL; END'; {TRIGGER}"
    ));
    (cluster, postgres)
}

fn follower(cluster: &Cluster, postgres: &Postgres) -> Exporter {
    let exporter = Exporter::start(cluster, postgres, &[]);
    until("it follows", || exporter.logged().contains("exporting to"));
    exporter
}

fn is_exported(postgres: &Postgres) -> bool {
    postgres.query("SELECT count(*) FROM tidelog") == "1"
}

/// Pays in the middle of a restore, which `finish` completes. The payment is booked once the operator says so.
fn assert_booked_after(
    finish: impl FnOnce(),
    (cluster, postgres): (&Cluster, &Postgres),
    mut exporter: Exporter,
) {
    cluster.submit(0, "pay alice");
    until("it has noticed", || {
        exporter.assert_running();
        assert!(!is_exported(postgres), "it has written into a half-restored database");
        exporter.logged().contains(RESTORE_IS_OVER)
    });
    assert!(refusal(cluster, postgres, &[]).contains(RESTORE_IS_OVER), "a new process knows too");
    finish();
    assert!(refusal(cluster, postgres, &[]).contains(RESTORE_IS_OVER));
    assert!(!is_exported(postgres));
    postgres.query(RESTORE_IS_OVER);
    until("it goes on", || is_exported(postgres));
    assert_eq!(postgres.query("TABLE wallet"), "1");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_until_a_restore_has_refilled_the_table_that_its_trigger_updates() {
    let (cluster, postgres) = bank();
    let exporter = follower(&cluster, &postgres);
    postgres.dump();
    postgres.query("TRUNCATE tidelog_position, tidelog, wallet");
    postgres.restore("--data-only -t tidelog -t tidelog_position");
    let finish = || postgres.restore("--data-only -t wallet");
    assert_booked_after(finish, (&cluster, &postgres), exporter);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_writes_no_row_before_a_restore_has_brought_back_its_triggers() {
    let (cluster, postgres) = bank();
    let exporter = follower(&cluster, &postgres);
    postgres.query(
        "LOCK tidelog_position; CREATE SCHEMA dump; ALTER TABLE tidelog SET SCHEMA dump;
         CREATE TABLE tidelog (LIKE dump.tidelog INCLUDING ALL)",
    );
    assert_booked_after(|| drop(postgres.query(TRIGGER)), (&cluster, &postgres), exporter);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_that_starts_during_a_restore_waits_for_triggers_and_views() {
    let (cluster, postgres) = bank();
    postgres.dump();
    postgres.query("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    postgres.restore("--section=pre-data --section=data");
    let exporter = Exporter::start(&cluster, &postgres, &[]);
    let finish = || postgres.restore("--section=post-data");
    assert_booked_after(finish, (&cluster, &postgres), exporter);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_for_a_view_that_a_restore_refreshes_after_the_triggers() {
    let (cluster, postgres) = bank();
    let exporter = follower(&cluster, &postgres);
    postgres.query(
        "LOCK tidelog_position; CREATE TABLE dump AS TABLE tidelog_position; TRUNCATE tidelog_position;
         INSERT INTO tidelog_position TABLE dump; REFRESH MATERIALIZED VIEW rates WITH NO DATA",
    );
    let finish = || drop(postgres.query("REFRESH MATERIALIZED VIEW rates"));
    assert_booked_after(finish, (&cluster, &postgres), exporter);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_for_its_triggers_at_a_new_server() {
    let (cluster, old) = bank();
    export(&cluster, &old, &[]);
    let dump = fs::read(old.dump()).unwrap();
    drop(old);
    let postgres = Postgres::running(cluster.spare_port());
    fs::write(postgres.dump(), dump).unwrap();
    postgres.restore("--exit-on-error");
    postgres.query("DROP TRIGGER book ON tidelog");
    // Now only the position's row tells that the table has had a trigger.
    postgres.query("VACUUM tidelog");
    let exporter = Exporter::start(&cluster, &postgres, &[]);
    assert_booked_after(|| drop(postgres.query(TRIGGER)), (&cluster, &postgres), exporter);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_new_trigger_a_full_vacuum_and_a_crash_are_not_taken_for_a_restore() {
    let (cluster, mut postgres) = bank();
    let mut exporter = follower(&cluster, &postgres);
    let renamed = TRIGGER.replace("TRIGGER book", "TRIGGER renamed");
    postgres.query(&format!("DROP TRIGGER book ON tidelog; {renamed}"));
    postgres.query("VACUUM (FULL, FREEZE) tidelog, tidelog_position");
    postgres.kill();
    postgres.start();
    cluster.submit(0, "pay alice");
    until("it goes on", || {
        exporter.assert_running();
        assert!(!exporter.logged().contains("replaced"), "{}", exporter.logged());
        is_exported(&postgres)
    });
    assert_eq!(postgres.query("TABLE wallet"), "1");
    assert_eq!(postgres.query("SELECT triggers FROM tidelog_position"), "{renamed}");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn tables_are_neither_created_nor_refilled_while_a_restore_is_connected() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    let sleeper = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    let assert_refused_beside = |program: &str| {
        let _session = postgres
            .silent_session(&format!("SET application_name = {program}; SELECT pg_sleep(1000)"));
        until("it is connected", || postgres.query(&format!("SELECT count(*) {sleeper}")) == "1");
        let refused = refusal(&cluster, &postgres, &[]);
        assert!(refused.contains(&format!("{program} is")), "{refused}");
        postgres.query(&format!("SELECT pg_terminate_backend(pid) {sleeper}"));
        until("it has gone", || postgres.query(&format!("SELECT count(*) {sleeper}")) == "0");
    };
    let until_exported = || {
        let mut command = cluster.command(&["export", "--database", &postgres.address()]);
        // The server ends a session a moment after its program has.
        until("it exports", || command.output().unwrap().status.success());
    };
    assert_refused_beside("pg_restore");
    until_exported();
    postgres.dump();
    postgres.restore("--clean");
    cluster.submit(0, "pay alice");
    assert_refused_beside("pg_restore");
    assert_refused_beside("psql");
    until_exported();
    assert!(is_exported(&postgres));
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
        "ALTER TABLE tidelog_position DROP landmark, DROP seal, DROP triggers; UPDATE tidelog_position SET version = 3",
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
    export(&cluster, &postgres, &[]);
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
    export(&cluster, &postgres, &[]);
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
fn an_exporter_that_starts_while_psql_loads_a_dump_of_the_last_release_waits() {
    let (cluster, postgres) = bank();
    postgres.query(
        "ALTER TABLE tidelog_position DROP landmark, DROP seal, DROP triggers; UPDATE tidelog_position SET version = 3;
         DROP TRIGGER book ON tidelog",
    );
    let _restore = postgres.silent_session("SELECT pg_sleep(1000)");
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    until("it is connected", || postgres.query(sleepers) == "1");
    cluster.submit(0, "pay alice");
    cluster.command(&["export", "--database", &postgres.address()]).output().unwrap();
    assert!(!is_exported(&postgres), "known issue: the row has passed by the trigger");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn old_rows_under_a_newer_position_are_refused_until_that_is_restored_too() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    export(&cluster, &postgres, &[]);
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    postgres.query("DROP TABLE tidelog");
    postgres.restore("-t tidelog");
    postgres.query("ALTER TABLE tidelog ADD PRIMARY KEY (slot, index)");
    let mut exporter = Exporter::start(&cluster, &postgres, &[]);
    until("it has noticed", || {
        assert!(!exporter.logged().contains("exporting to"), "it goes on behind a gap");
        exporter.logged().contains("from the same backup")
    });
    postgres.restore("--clean --single-transaction");
    until("the gap is filled", || {
        exporter.assert_running();
        is_exported(&postgres)
    });
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_operators_word_lets_no_row_pass_by_a_trigger_that_the_restore_has_left_out() {
    let (cluster, postgres) = bank();
    export(&cluster, &postgres, &[]);
    postgres.dump();
    postgres.restore("--clean -t tidelog -t tidelog_position -t wallet");
    cluster.submit(0, "pay alice");
    postgres.query(RESTORE_IS_OVER);
    let refused = refusal(&cluster, &postgres, &[]);
    assert!(refused.contains("still lacks the trigger book"), "{refused}");

    postgres.query(&TRIGGER.replace("TRIGGER book", "TRIGGER renamed"));
    postgres.query(refused.split_once("transaction: ").unwrap().1);
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("TABLE wallet"), "1");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_role_that_may_see_no_sessions_exports_but_takes_no_restore_for_finished() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    postgres.query(
        "CREATE ROLE robot LOGIN; GRANT CREATE ON SCHEMA public TO robot;
         REVOKE SELECT ON pg_stat_activity FROM PUBLIC",
    );
    let as_robot = ["export", "--database", &postgres.address().replace("postgres@", "robot@")];
    assert!(cluster.refusal(&as_robot).contains("may not read pg_stat_activity"));
    export(&cluster, &postgres, &[]);
    postgres.query("GRANT ALL ON tidelog, tidelog_position TO robot");
    cluster.ok(&as_robot);
    postgres.dump();
    postgres.restore("--clean");
    assert!(cluster.refusal(&as_robot).contains(RESTORE_IS_OVER));
    postgres.query(RESTORE_IS_OVER);
    cluster.ok(&as_robot);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_follower_misses_its_trigger_after_a_restore_from_before_its_upgrade() {
    let (cluster, postgres) = bank();
    postgres.query(
        "ALTER TABLE tidelog_position DROP landmark, DROP seal, DROP triggers;
         UPDATE tidelog_position SET version = 3",
    );
    postgres.dump();
    let mut exporter = follower(&cluster, &postgres);
    postgres.restore("--clean -t tidelog -t tidelog_position -t wallet");
    until("it has migrated them again", || {
        exporter.assert_running();
        exporter.logged().contains(RESTORE_IS_OVER)
    });
    assert!(exporter.logged().contains("still lacks the trigger book"), "{}", exporter.logged());

    cluster.submit(0, "pay alice");
    postgres.query(TRIGGER);
    postgres.query(RESTORE_IS_OVER);
    until("it goes on", || is_exported(&postgres));
    assert_eq!(postgres.query("TABLE wallet"), "1");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
#[should_panic(expected = "known issue")]
fn old_rows_in_a_truncated_table_leave_no_silent_gap() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    export(&cluster, &postgres, &[]);
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    postgres.query("TRUNCATE tidelog");
    postgres.restore("--data-only -t tidelog");
    let run = cluster.run(&["export", "--database", &postgres.address()], b"");
    assert!(!run.status.success() || is_exported(&postgres), "known issue: it exits with 0");
}
