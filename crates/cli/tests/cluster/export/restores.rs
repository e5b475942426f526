//! A database that is restored under a running exporter.

use std::fs;

use super::migrations::VERSION_3;
use super::postgres::Postgres;
use super::{Exporter, adopt, adopt_as_they_are, create, database, export, refusal};
use crate::harness::{Cluster, until};

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_for_its_tables_while_a_dump_is_restored() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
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
    until_logged("do not exist");
    postgres.query(
        "CREATE TABLE tidelog (LIKE dump.tidelog);
         CREATE TABLE tidelog_position (LIKE dump.tidelog_position INCLUDING ALL)",
    );
    until_logged("must have exactly one row");
    postgres.query("INSERT INTO tidelog_position SELECT * FROM dump.tidelog_position");
    until("it has noticed", || exporter.logged().contains(ADOPT));
    postgres.query("ALTER TABLE tidelog ADD PRIMARY KEY (slot, index)");
    assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT));
    adopt_as_they_are(&cluster, &postgres);
    exporter.until_beyond(&postgres, "tidelog", unbooked);
    assert_eq!(postgres.query("SELECT encode(data, 'escape') FROM tidelog"), "unbooked");
}

/// What an operator is told to run once a restore is over.
pub const ADOPT: &str = "export-tables adopt --next-slot SLOT";
const TRIGGER: &str =
    "CREATE TRIGGER book AFTER INSERT ON tidelog FOR EACH ROW EXECUTE FUNCTION book()";

/// A database whose trigger adds each payment to a wallet, at the rate in a materialized view.
fn bank() -> (Cluster, Postgres) {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    add_books(&postgres);
    (cluster, postgres)
}

fn add_books(postgres: &Postgres) {
    postgres.query(&format!(
        "CREATE TABLE wallet AS SELECT 0 AS payments; CREATE MATERIALIZED VIEW rates AS SELECT 1 AS rate;
         CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN UPDATE wallet SET payments = payments + (TABLE rates); RETURN NULL; END'; {TRIGGER}"
    ));
}

pub fn follower(cluster: &Cluster, postgres: &Postgres) -> Exporter {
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
        exporter.logged().contains(ADOPT)
    });
    assert!(refusal(cluster, postgres, &[]).contains(ADOPT), "a new process knows too");
    finish();
    assert!(refusal(cluster, postgres, &[]).contains(ADOPT));
    assert!(!is_exported(postgres));
    adopt_as_they_are(cluster, postgres);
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
fn a_new_trigger_a_full_vacuum_a_new_column_and_a_crash_are_not_taken_for_a_restore() {
    let (cluster, mut postgres) = bank();
    let mut exporter = follower(&cluster, &postgres);
    let renamed = TRIGGER.replace("TRIGGER book", "TRIGGER renamed");
    postgres.query(&format!("DROP TRIGGER book ON tidelog; {renamed}"));
    postgres.query("VACUUM (FULL, FREEZE) tidelog, tidelog_position");
    postgres.query("ALTER TABLE tidelog_position ADD noted timestamptz DEFAULT clock_timestamp()");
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
fn pg_repack_does_not_stop_the_export() {
    let (cluster, postgres) = bank();
    postgres.query("CREATE EXTENSION pg_repack");
    let mut exporter = follower(&cluster, &postgres);
    let files = "SELECT pg_relation_filenode('tidelog'), pg_relation_filenode('tidelog_position')";
    for payments in ["1", "2"] {
        let before = postgres.query(files);
        postgres.run("pg_repack", "--no-kill-backend");
        let after = postgres.query(files);
        assert!(before.split('|').zip(after.split('|')).all(|(old, new)| old != new));
        cluster.submit(0, &format!("payment {payments}"));
        until("it goes on", || {
            exporter.assert_running();
            assert!(!exporter.logged().contains(ADOPT), "{}", exporter.logged());
            postgres.query("TABLE wallet") == payments
        });
    }
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_neither_creates_tables_nor_goes_on_in_restored_ones_that_have_no_trigger() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    let mut exporter = Exporter::start(&cluster, &postgres, &[]);
    until("it waits", || exporter.logged().contains("export-tables create"));
    assert!(refusal(&cluster, &postgres, &[]).contains("export-tables create"));
    assert_eq!(postgres.query("SELECT count(*) FROM pg_class WHERE relname ~ 'tidelog'"), "0");

    create(&cluster, &postgres, &[]);
    postgres.dump();
    postgres.restore("--clean");
    cluster.submit(0, "pay alice");
    assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT));
    assert!(!is_exported(&postgres));
    adopt_as_they_are(&cluster, &postgres);
    until("it goes on", || {
        exporter.assert_running();
        is_exported(&postgres)
    });
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_for_tables_that_a_restore_drops_while_it_first_opens_them() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    postgres.dump();
    let _restore = postgres.silent_session(
        "BEGIN; LOCK tidelog_position;
         DO $$ BEGIN
             WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND locktype = 'relation')
             LOOP PERFORM pg_sleep(0.01); END LOOP;
         END $$;
         DROP TABLE tidelog, tidelog_position; COMMIT",
    );
    let locks = "SELECT count(*) FROM pg_locks WHERE relation = 'tidelog_position'::regclass";
    until("the restore has begun", || postgres.query(locks) == "1");
    let mut exporter = Exporter::start(&cluster, &postgres, &[]);
    until("it waits", || {
        exporter.assert_running();
        exporter.logged().contains("export-tables create")
    });
    postgres.restore("--clean --if-exists");
    cluster.submit(0, "pay alice");
    adopt_as_they_are(&cluster, &postgres);
    until("it goes on", || {
        exporter.assert_running();
        is_exported(&postgres)
    });
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_waits_for_another_tables_key_that_its_trigger_needs() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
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
fn an_exporter_waits_for_the_rights_that_a_restore_grants_last() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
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
    let postgres = database(&cluster);
    export(&cluster, &postgres, &[]);
    postgres.query("CREATE ROLE robot LOGIN; GRANT ALL ON tidelog_position TO robot");
    cluster.submit(0, "one");
    let mut exporter =
        Exporter::at(&cluster, &postgres.address().replace("postgres@", "robot@"), &[]);
    until("it exits", || exporter.process.0.try_wait().unwrap().is_some());
    assert!(exporter.logged().contains("remedy: grant"), "{}", exporter.logged());
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_that_starts_while_psql_loads_a_dump_of_the_last_release_waits() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    let exporter = Exporter::start(&cluster, &postgres, &[]);
    until("it misses its tables", || exporter.logged().contains("do not exist"));
    VERSION_3.create(&cluster, &postgres, "NULL");
    assert_booked_after(|| add_books(&postgres), (&cluster, &postgres), exporter);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn old_rows_under_a_newer_position_are_refused_until_that_is_restored_too() {
    let (cluster, postgres) = one_row_after_a_dump();
    postgres.query("DROP TABLE tidelog");
    postgres.restore("-t tidelog");
    postgres.query("ALTER TABLE tidelog ADD PRIMARY KEY (slot, index)");
    let mut exporter = Exporter::start(&cluster, &postgres, &[]);
    until("it has noticed", || {
        assert!(!exporter.logged().contains("exporting to"), "it goes on behind a gap");
        exporter.logged().contains(ADOPT)
    });
    postgres.restore("--clean --if-exists --single-transaction");
    adopt_as_they_are(&cluster, &postgres);
    until("the gap is filled", || {
        exporter.assert_running();
        is_exported(&postgres)
    });
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn adopting_lets_no_row_pass_by_a_trigger_that_the_restore_has_left_out() {
    let (cluster, postgres) = bank();
    export(&cluster, &postgres, &[]);
    let next = postgres.next_slot("tidelog").unwrap();
    postgres.dump();
    postgres.restore("--clean -t tidelog -t tidelog_position -t wallet");
    cluster.submit(0, "pay alice");
    let refused = adopt(&cluster, &postgres, next, &[]).unwrap_err();
    assert!(refused.contains("still lacks the trigger book"), "{refused}");
    assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT));

    postgres.query(&TRIGGER.replace("TRIGGER book", "TRIGGER renamed"));
    adopt(&cluster, &postgres, next, &["--without-trigger=renamed"]).unwrap_err();
    adopt(&cluster, &postgres, next, &["--without-trigger=book"]).unwrap();
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("TABLE wallet"), "1");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_role_that_may_see_no_sessions_creates_exports_and_adopts() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    postgres.query(
        "CREATE ROLE robot LOGIN; GRANT CREATE ON SCHEMA public TO robot;
         REVOKE SELECT ON pg_stat_activity FROM PUBLIC",
    );
    let as_robot = format!("--database={}", postgres.address().replace("postgres@", "robot@"));
    cluster.ok(&["export-tables", "create", &as_robot]);
    postgres.dump();
    cluster.submit(0, "pay alice");
    cluster.ok(&["export", &as_robot]);
    postgres.restore("--clean");
    assert!(cluster.refusal(&["export", &as_robot]).contains(ADOPT));
    cluster.ok(&["export-tables", "adopt", &as_robot, "--next-slot=0"]);
    cluster.ok(&["export", &as_robot]);
    assert!(is_exported(&postgres));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_follower_writes_nothing_after_a_restore_from_before_its_upgrade() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    VERSION_3.create(&cluster, &postgres, "NULL");
    add_books(&postgres);
    postgres.dump();
    adopt_as_they_are(&cluster, &postgres);
    let exporter = follower(&cluster, &postgres);
    postgres.restore("--clean -t tidelog -t tidelog_position -t wallet");
    let refused = adopt(&cluster, &postgres, 0, &[]).unwrap_err();
    assert!(refused.contains("its triggers may be missing"), "{refused}");
    let finish = || postgres.restore("--clean --if-exists --section=post-data");
    assert_booked_after(finish, (&cluster, &postgres), exporter);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn old_tables_without_their_keys_are_adopted_only_once_the_operator_has_checked_their_triggers() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    VERSION_3.create(&cluster, &postgres, "NULL");
    add_books(&postgres);
    postgres.dump();
    postgres.restore("--clean -t tidelog");
    cluster.submit(0, "pay alice");
    assert!(adopt(&cluster, &postgres, 0, &[]).unwrap_err().contains("--triggers-checked"));
    postgres.query(TRIGGER);
    adopt(&cluster, &postgres, 0, &["--triggers-checked"]).unwrap();
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("TABLE wallet"), "1");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn books_that_are_restored_alone_stop_the_export() {
    let (cluster, postgres) = bank();
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("TABLE wallet"), "1");
    postgres.query("VACUUM FULL wallet");
    postgres.query("ALTER TABLE wallet ALTER payments TYPE bigint");
    export(&cluster, &postgres, &[]);
    postgres.restore("--clean -t wallet");
    assert_eq!(postgres.query("TABLE wallet"), "0");
    assert!(refusal(&cluster, &postgres, &[]).contains("wallet, which your triggers write"));
    postgres.query("DELETE FROM tidelog");
    adopt(&cluster, &postgres, 0, &[]).unwrap();
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("TABLE wallet"), "1");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn books_stay_watched_through_adoptions() {
    let (cluster, postgres) = bank();
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("TABLE wallet"), "1");
    // No trigger writes the books between these restores.
    for _ in 0..2 {
        postgres.restore("--clean -t wallet");
        assert!(refusal(&cluster, &postgres, &[]).contains("wallet, which your triggers write"));
        adopt_as_they_are(&cluster, &postgres);
        export(&cluster, &postgres, &[]);
    }
}

#[test]
#[should_panic(expected = "known issue")]
#[ignore = "needs PostgreSQL: run checks/all"]
fn books_that_are_replaced_before_a_trigger_was_seen_to_write_them_stop_the_export() {
    let (cluster, postgres) = bank();
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    // This is how a write of 0.4.0 leaves the position.
    postgres.query(
        "SET tidelog.writing = on; UPDATE tidelog_position
         SET seal = split_part(seal, ' {', 1), landmark = landmark::jsonb - 'books'",
    );
    postgres.restore("--clean -t wallet");
    let again = cluster.command(&["export", "--database", &postgres.address()]).output().unwrap();
    assert!(!again.status.success(), "known issue: it goes on beside books that lack a payment");
}

#[test]
#[should_panic(expected = "known issue")]
#[ignore = "needs PostgreSQL: run checks/all"]
fn books_whose_rows_are_loaded_again_in_place_stop_the_export() {
    let (cluster, postgres) = bank();
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    postgres.query("DELETE FROM wallet");
    postgres.restore("--data-only -t wallet");
    assert_eq!(postgres.query("TABLE wallet"), "0");
    let again = cluster.command(&["export", "--database", &postgres.address()]).output().unwrap();
    assert!(!again.status.success(), "known issue: it goes on beside books that lack a payment");
}

/// Tables that were dumped while they were empty, and have one row by now.
fn one_row_after_a_dump() -> (Cluster, Postgres) {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    (cluster, postgres)
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn old_rows_in_a_truncated_table_leave_no_silent_gap() {
    let (cluster, postgres) = one_row_after_a_dump();
    for how in ["--data-only", "--data-only --disable-triggers"] {
        postgres.query("TRUNCATE tidelog");
        export(&cluster, &postgres, &[]);
        postgres.restore(&format!("{how} -t tidelog"));
        assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT), "{how}");
        adopt(&cluster, &postgres, 0, &[]).unwrap();
        export(&cluster, &postgres, &[]);
        assert!(is_exported(&postgres));
    }
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_old_position_beside_deleted_rows_books_nothing_twice() {
    let (cluster, postgres) = bank();
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    let booked = postgres.next_slot("tidelog").unwrap();
    postgres.query("TRUNCATE tidelog_position");
    postgres.restore("--data-only -t tidelog_position");
    assert!(adopt(&cluster, &postgres, 0, &[]).unwrap_err().contains("exported again"));
    postgres.query("DELETE FROM tidelog");
    assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT));

    adopt(&cluster, &postgres, booked, &[]).unwrap();
    cluster.submit(0, "pay bob");
    export(&cluster, &postgres, &[]);
    postgres.query("DELETE FROM tidelog");
    assert!(adopt(&cluster, &postgres, booked, &[]).unwrap_err().contains("is sealed"));
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("TABLE wallet"), "2");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn every_load_by_somebody_else_breaks_the_seal_even_before_the_first_run_after_adopting() {
    let (cluster, postgres) = one_row_after_a_dump();
    postgres.query("CREATE TABLE old AS TABLE tidelog");
    let reload = "DELETE FROM tidelog; INSERT INTO tidelog TABLE old";
    for load in [
        reload.into(),
        format!("SET session_replication_role = replica; {reload}"),
        format!(
            "ALTER TABLE tidelog DISABLE TRIGGER ALL; {reload};
             ALTER TABLE tidelog ENABLE ALWAYS TRIGGER tidelog_seal_row,
                 ENABLE ALWAYS TRIGGER tidelog_seal_statement"
        ),
        "MERGE INTO tidelog USING old ON false WHEN NOT MATCHED THEN INSERT (slot, index, data) \
         VALUES (old.slot, 9, '')"
            .into(),
        "UPDATE tidelog_position SET next_slot = next_slot + 1".into(),
        "DROP TABLE tidelog; CREATE TABLE tidelog AS TABLE old".into(),
    ] {
        postgres.query(&load);
        assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT), "{load}");
        adopt_as_they_are(&cluster, &postgres);
    }
    postgres.query("UPDATE tidelog SET data = ''; DELETE FROM tidelog; TRUNCATE tidelog");
    export(&cluster, &postgres, &[]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn no_row_goes_into_a_table_that_is_replaced_while_a_write_waits_for_it() {
    let (cluster, postgres) = bank();
    let exporter = follower(&cluster, &postgres);
    let _restore = postgres.silent_session(
        "BEGIN; LOCK tidelog;
         DO $$ BEGIN
             WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND locktype = 'relation')
             LOOP PERFORM pg_sleep(0.01); END LOOP;
         END $$;
         CREATE SCHEMA old; ALTER TABLE tidelog SET SCHEMA old;
         CREATE TABLE tidelog (LIKE old.tidelog INCLUDING ALL); COMMIT",
    );
    let locks = "SELECT count(*) FROM pg_locks WHERE relation = 'tidelog'::regclass";
    until("the restore has begun", || postgres.query(locks) == "1");
    cluster.submit(0, "pay alice");
    until("it has noticed", || exporter.logged().contains(ADOPT));
    assert!(!is_exported(&postgres));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_deferred_check_of_the_books_waits_for_both_halves_of_a_deferred_booking() {
    let (cluster, postgres) = bank();
    postgres.query(
        "CREATE TABLE entries (amount int);
         CREATE FUNCTION balance() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN ASSERT (SELECT sum(amount) FROM entries) = 0; RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON entries INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION balance();
         CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN INSERT INTO entries VALUES (1); INSERT INTO entries VALUES (-1); RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER enter AFTER INSERT ON tidelog INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION enter()",
    );
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("SELECT count(*) FROM entries"), "2");
    postgres.query("ALTER TABLE entries RENAME CONSTRAINT balance TO enter");
    cluster.submit(0, "pay bob");
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("SELECT count(*) FROM entries"), "4");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_deferred_trigger_of_the_books_runs_after_the_whole_booking_that_sets_it_off() {
    let (cluster, postgres) = bank();
    postgres.query(
        "CREATE TABLE vouchers (); CREATE TABLE lines (); CREATE TABLE totals (lines int);
         CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN INSERT INTO totals SELECT count(*) FROM lines; RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER total AFTER INSERT ON vouchers INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION total();
         CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN INSERT INTO vouchers DEFAULT VALUES; INSERT INTO lines DEFAULT VALUES; RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER enter AFTER INSERT OR UPDATE ON wallet INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION enter()",
    );
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("TABLE totals"), "1");
}

#[test]
#[should_panic(expected = "known issue")]
#[ignore = "needs PostgreSQL: run checks/all"]
fn books_of_a_deferred_trigger_are_watched() {
    let (cluster, postgres) = bank();
    postgres.query(
        "DROP TRIGGER book ON tidelog; CREATE CONSTRAINT TRIGGER book AFTER INSERT ON tidelog
             INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book()",
    );
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    assert_eq!(postgres.query("TABLE wallet"), "1");
    postgres.restore("--clean -t wallet");
    let again = cluster.command(&["export", "--database", &postgres.address()]).output().unwrap();
    assert!(!again.status.success(), "known issue: it goes on beside books that lack a payment");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_table_of_a_trigger_that_was_given_up_is_watched_no_more() {
    let (cluster, postgres) = bank();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    postgres.query("DROP TRIGGER book ON tidelog");
    let next = postgres.next_slot("tidelog").unwrap();
    adopt(&cluster, &postgres, next, &["--without-trigger=book"]).unwrap();
    postgres.query("DROP TABLE wallet; CREATE TABLE wallet ()");
    cluster.submit(0, "pay bob");
    assert!(export(&cluster, &postgres, &[]).starts_with("exported 1 rows"));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn books_that_were_missing_at_an_adoption_stop_the_export_when_they_come_back() {
    let (cluster, postgres) = bank();
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    postgres.query("DROP TABLE wallet; UPDATE tidelog_position SET seal = NULL");
    adopt(&cluster, &postgres, postgres.next_slot("tidelog").unwrap(), &[]).unwrap();
    postgres.restore("-t wallet");
    assert!(refusal(&cluster, &postgres, &[]).contains("wallet, which your triggers write"));
}
