//! Whatever is done to the tables, their triggers or the exporter's role, and though the server
//! then crashes, the export is whole or refuses.

use super::load::expected;
use super::postgres::Postgres;
use super::restores::ADOPT;
use super::{Exporter, adopt, adopt_as_they_are, assert_rows, create, database, export, refusal};
use crate::harness::{Cluster, until};

/// Changes that the export goes on through. `@` is the table of rows, and the exporter's role.
const HARMLESS: &[&str] = &[
    "ALTER TABLE @ ADD noted text DEFAULT 'x', ADD spare int; ALTER TABLE @ DROP spare",
    "ALTER TABLE @ ADD number int GENERATED ALWAYS AS IDENTITY",
    "ALTER TABLE @ ALTER data SET DEFAULT '', ALTER data DROP NOT NULL, ALTER time SET NOT NULL",
    "ALTER TABLE @ ALTER data SET STATISTICS 5, ALTER data SET (n_distinct = 1)",
    "ALTER TABLE @ ALTER data SET STORAGE MAIN, ALTER data SET COMPRESSION pglz",
    "ALTER TABLE @ ALTER slot TYPE bigint USING slot + 0",
    "ALTER TABLE @ ADD CONSTRAINT c CHECK (slot >= 0) NOT VALID; ALTER TABLE @ VALIDATE CONSTRAINT c",
    "ALTER TABLE @ CLUSTER ON @_pkey, SET (fillfactor = 50), REPLICA IDENTITY FULL",
    "ALTER TABLE @ RENAME CONSTRAINT @_pkey TO @_key; ALTER TABLE @ DROP CONSTRAINT @_key",
    "ALTER TABLE @ SET TABLESPACE pg_default, SET ACCESS METHOD heap, SET WITHOUT OIDS",
    "ALTER TABLE @ OWNER TO @",
    "ALTER TABLE @ SET UNLOGGED; ALTER TABLE @ SET LOGGED",
    "ALTER TABLE @ DISABLE TRIGGER book; ALTER TABLE @ ENABLE ALWAYS TRIGGER book",
    "CREATE TRIGGER t BEFORE DELETE ON @ EXECUTE FUNCTION skip(); ALTER TABLE @ DISABLE TRIGGER t",
    "ALTER TRIGGER book ON @ RENAME TO renamed",
    "CREATE TABLE @_parent (); ALTER TABLE @ INHERIT @_parent",
    "CREATE RULE r AS ON DELETE TO @ DO INSTEAD NOTHING",
    "ALTER ROLE @ SET session_replication_role = local; ALTER ROLE @ SET timezone = 'Asia/Tokyo'",
    "ALTER ROLE @ SET default_transaction_isolation = serializable",
];

/// Changes that it refuses, each with a part of the reason and with what mends it.
const REFUSED: &[(&str, &str, &str)] = &[
    ("ALTER TABLE @ DISABLE TRIGGER book", "would not fire", "ALTER TABLE @ ENABLE TRIGGER book"),
    (
        "ALTER TABLE @ ENABLE REPLICA TRIGGER book",
        "would not fire",
        "ALTER TABLE @ ENABLE TRIGGER book",
    ),
    (
        "ALTER ROLE @ SET session_replication_role = replica",
        "session_replication_role",
        "ALTER ROLE @ RESET ALL",
    ),
    (
        "CREATE TRIGGER t BEFORE INSERT ON @ FOR EACH ROW WHEN (NEW.data = 'third')
             EXECUTE FUNCTION skip(); GRANT SELECT ON @ TO @",
        "a trigger has let only",
        "DROP TRIGGER t ON @;
         CREATE TRIGGER t BEFORE INSERT ON @ FOR EACH ROW WHEN (false) EXECUTE FUNCTION skip()",
    ),
    ("DROP TRIGGER book ON @", "has been dropped", BOOK),
    (
        "CREATE TRIGGER t BEFORE UPDATE ON @_position FOR EACH ROW EXECUTE FUNCTION skip()",
        "has not stored",
        "DROP TRIGGER t ON @_position",
    ),
    ("CREATE RULE r AS ON INSERT TO @ DO ALSO NOTIFY books", "the rule r", "DROP RULE r ON @"),
    (
        "CREATE RULE r AS ON UPDATE TO @_position DO INSTEAD NOTHING",
        "rule",
        "DROP RULE r ON @_position",
    ),
    (
        "ALTER TABLE @ ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "row-level security",
        "ALTER TABLE @ DISABLE ROW LEVEL SECURITY",
    ),
    (
        "ALTER TABLE @_position ENABLE ROW LEVEL SECURITY",
        "exactly one row",
        "ALTER TABLE @_position DISABLE ROW LEVEL SECURITY",
    ),
    ("ALTER TABLE @ ALTER slot TYPE float8", "slot bigint", "ALTER TABLE @ ALTER slot TYPE bigint"),
    (
        "ALTER TABLE @ ALTER not_after TYPE timestamptz(0)",
        "not_after timestamp",
        "ALTER TABLE @ ALTER not_after TYPE timestamptz",
    ),
    ("ALTER TABLE @ RENAME data TO body", "data bytea", "ALTER TABLE @ RENAME body TO data"),
    ("ALTER TABLE @ RENAME TO @_old", "is gone", "ALTER TABLE @_old RENAME TO @"),
    (
        "CREATE SCHEMA @_old; ALTER TABLE @ SET SCHEMA @_old",
        "is gone",
        "ALTER TABLE @_old.@ SET SCHEMA public",
    ),
    (
        "ALTER TABLE @ ADD CONSTRAINT c CHECK (data <> 'third')",
        "violates",
        "ALTER TABLE @ DROP CONSTRAINT c",
    ),
];

const FUNCTIONS: &str = "
    CREATE TABLE books (name name, data bytea);
    CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
        AS 'BEGIN INSERT INTO books VALUES (TG_ARGV[0], NEW.data); RETURN NULL; END';
    CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'";
const BOOK: &str = "CREATE TRIGGER book AFTER INSERT ON @ FOR EACH ROW EXECUTE FUNCTION book(@)";

fn booked(postgres: &Postgres, table: &str) -> String {
    postgres.query(&format!(
        "SELECT string_agg(encode(data, 'escape'), ' ' ORDER BY data) FROM books WHERE name = '{table}'"
    ))
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn after_each_alteration_and_a_crash_the_export_is_whole_or_refuses_until_that_is_mended() {
    let cluster = Cluster::running(4);
    let mut postgres = Postgres::running(cluster.spare_port());
    postgres.query(FUNCTIONS);
    let cases = HARMLESS.iter().map(|change| (*change, None));
    let cases = cases.chain(REFUSED.iter().map(|(change, why, mend)| (*change, Some((why, mend)))));
    let cases = Vec::from_iter(cases.enumerate().map(|(at, case)| (format!("t{at}"), case)));
    let address = postgres.address();
    let run = |table: &str| {
        let address = address.replace("postgres@", &format!("{table}@"));
        let output = cluster
            .command(&["export", "--database", &address, "--table", table])
            .output()
            .unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    };

    cluster.submit(0, "first");
    for (table, (change, _)) in &cases {
        create(&cluster, &postgres, &["--table", table]);
        let rights = "GRANT INSERT ON @ TO @; GRANT SELECT, UPDATE ON @_position TO @";
        postgres.query(&format!("CREATE ROLE @ LOGIN; {rights}; {BOOK}").replace('@', table));
        run(table).unwrap();
        postgres.query(&change.replace('@', table));
    }
    cluster.submit(0, "second");
    cluster.submit(0, "third");
    let outcomes = Vec::from_iter(cases.iter().map(|(table, _)| run(table)));
    postgres.kill();
    postgres.start();

    let all = expected(&cluster, 0, None);
    for ((table, (change, refusal)), outcome) in cases.iter().zip(outcomes) {
        if let Some((why, mend)) = refusal {
            let said = outcome.expect_err(change);
            assert!(said.contains(*why) && said.contains("remedy"), "{change}: {said}");
            postgres.query(&mend.replace('@', table));
            run(table).expect(change);
        } else {
            outcome.expect(change);
        }
        assert_rows(&postgres, table, &all.rows);
        assert_eq!(booked(&postgres, table), "first second third", "{change}");
    }
}

/// Tables with a trigger that books, and with all rows in the partition `part`.
fn partitioned() -> (Cluster, Postgres) {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    postgres.query(&format!(
        "ALTER TABLE tidelog RENAME TO old; CREATE TABLE tidelog (LIKE old) PARTITION BY RANGE (slot);
         CREATE TABLE part PARTITION OF tidelog DEFAULT; {FUNCTIONS}; {}",
        BOOK.replace('@', "tidelog")
    ));
    adopt_as_they_are(&cluster, &postgres);
    (cluster, postgres)
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_unlogged_or_foreign_table_is_refused_and_breaks_the_seal() {
    let (cluster, mut postgres) = partitioned();
    create(&cluster, &postgres, &["--table", "plain"]);
    cluster.submit(0, "first");
    for (table, unlogged) in [("plain", "plain"), ("tidelog", "part")] {
        let flags = &["--table", table];
        export(&cluster, &postgres, flags);
        postgres.query(&format!("ALTER TABLE {unlogged} SET UNLOGGED"));
        postgres.kill();
        postgres.start();
        assert!(refusal(&cluster, &postgres, flags).contains("is unlogged"));
        assert!(adopt(&cluster, &postgres, 0, flags).unwrap_err().contains("SET LOGGED"));
        postgres.query(&format!("ALTER TABLE {unlogged} SET LOGGED"));
        assert!(refusal(&cluster, &postgres, flags).contains(ADOPT));
        adopt(&cluster, &postgres, 0, flags).unwrap();
        export(&cluster, &postgres, flags);
        assert_rows(&postgres, table, &expected(&cluster, 0, None).rows);
    }

    postgres.query("CREATE FOREIGN DATA WRAPPER w; CREATE SERVER s FOREIGN DATA WRAPPER w");
    for (change, why, mend) in [
        (
            "ALTER TABLE tidelog_position SET UNLOGGED",
            "is unlogged",
            "ALTER TABLE tidelog_position SET LOGGED",
        ),
        (
            "CREATE FOREIGN TABLE far PARTITION OF tidelog FOR VALUES FROM (-9) TO (-1) SERVER s",
            "no table of this database",
            "DROP FOREIGN TABLE far",
        ),
    ] {
        postgres.query(change);
        assert!(refusal(&cluster, &postgres, &[]).contains(why), "{change}");
        assert!(adopt(&cluster, &postgres, 99, &[]).unwrap_err().contains(why), "{change}");
        postgres.query(mend);
        adopt_as_they_are(&cluster, &postgres);
    }
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_follower_sees_a_change_that_commits_while_its_write_waits() {
    let (cluster, postgres) = partitioned();
    let mut exporter = super::restores::follower(&cluster, &postgres);
    let pay_during = |change: &str, text| {
        let owner = postgres.silent_session(&format!(
            "BEGIN; {change};
             DO $$ BEGIN
                 WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND locktype = 'relation')
                 LOOP PERFORM pg_sleep(0.01); END LOOP;
             END $$; COMMIT"
        ));
        let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        until("the change is under way", || postgres.query(sleepers) == "1");
        cluster.submit(0, text);
        owner
    };
    let until_booked = |exporter: &mut Exporter, texts| {
        until("it is booked", || {
            exporter.assert_running();
            assert!(!exporter.logged().contains(ADOPT), "{}", exporter.logged());
            booked(&postgres, "tidelog") == texts
        });
    };

    let _owner =
        pay_during("CREATE TABLE next PARTITION OF tidelog FOR VALUES FROM (0) TO (9999)", "first");
    until_booked(&mut exporter, "first");
    let _owner = pay_during("ALTER TABLE next DISABLE TRIGGER book", "second");
    until("it has noticed", || exporter.logged().contains("the trigger book on next"));
    postgres.query("ALTER TABLE next ENABLE TRIGGER book");
    until_booked(&mut exporter, "first second");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_trigger_may_file_rows_in_a_child_table_that_is_sealed_but_not_in_one_that_it_creates() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    let child = "CREATE TABLE IF NOT EXISTS child () INHERITS (tidelog)";
    postgres.query(&format!(
        "CREATE FUNCTION file() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN {child}; INSERT INTO child SELECT NEW.*; RETURN NULL; END';
         CREATE TRIGGER file BEFORE INSERT ON tidelog FOR EACH ROW EXECUTE FUNCTION file()"
    ));
    cluster.submit(0, "first");
    assert!(refusal(&cluster, &postgres, &[]).contains("create those beforehand"));
    postgres.query(child);
    adopt_as_they_are(&cluster, &postgres);
    assert!(export(&cluster, &postgres, &[]).starts_with("exported 1 rows"));
    assert_rows(&postgres, "child", &expected(&cluster, 0, None).rows);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn no_row_is_written_while_a_trigger_is_dropped() {
    let (cluster, postgres) = partitioned();
    let mut exporter = super::restores::follower(&cluster, &postgres);
    postgres.query("DROP TRIGGER book ON tidelog");
    cluster.submit(0, "first");
    until("it has noticed", || exporter.logged().contains("has been dropped"));
    postgres.query(&BOOK.replace('@', "tidelog"));
    until("it is booked", || {
        exporter.assert_running();
        booked(&postgres, "tidelog") == "first"
    });
    drop(exporter);

    postgres.query("DROP TRIGGER book ON tidelog");
    assert!(refusal(&cluster, &postgres, &[]).contains("--without-trigger"));
    let next = postgres.next_slot("tidelog").unwrap();
    adopt(&cluster, &postgres, next, &[]).unwrap_err();
    adopt(&cluster, &postgres, next, &["--without-trigger=book"]).unwrap();
    export(&cluster, &postgres, &[]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn no_row_is_written_while_a_trigger_on_the_position_is_dropped() {
    let (cluster, postgres) = partitioned();
    let create = "CREATE TRIGGER moved AFTER UPDATE ON tidelog_position EXECUTE FUNCTION skip()";
    postgres.query(create);
    export(&cluster, &postgres, &[]);
    postgres.query("DROP TRIGGER moved ON tidelog_position");
    cluster.submit(0, "first");
    assert!(refusal(&cluster, &postgres, &[]).contains("has been dropped"));
    assert_eq!(booked(&postgres, "tidelog"), "");
    postgres.query(create);
    export(&cluster, &postgres, &[]);
    assert_eq!(booked(&postgres, "tidelog"), "first");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_emptied_unlogged_table_stops_the_export_at_a_server_that_is_older_than_the_last_write() {
    let (cluster, mut postgres) = partitioned();
    cluster.submit(0, "first");
    export(&cluster, &postgres, &[]);
    postgres.query("ALTER TABLE part SET UNLOGGED");
    postgres.kill();
    postgres.start();
    // A promoted standby has started before the position last moved.
    postgres.query("SET tidelog.writing = on; UPDATE tidelog_position SET moved_at = now()");
    postgres.query("ALTER TABLE part SET LOGGED");
    assert!(refusal(&cluster, &postgres, &[]).contains("has become empty"));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_table_that_a_crash_has_emptied_while_it_was_unlogged_stops_the_export() {
    let (cluster, mut postgres) = partitioned();
    cluster.submit(0, "first");
    // The second crash is of one session, which leaves the server's first process running.
    for is_of_server in [true, false] {
        export(&cluster, &postgres, &[]);
        postgres.query("ALTER TABLE part SET UNLOGGED");
        if is_of_server {
            postgres.kill();
            postgres.start();
        } else {
            postgres.crash_a_session();
        }
        postgres.query("ALTER TABLE part SET LOGGED");
        assert_eq!(postgres.query("SELECT count(*) FROM tidelog"), "0");
        assert!(refusal(&cluster, &postgres, &[]).contains("has become empty"));
        assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT));
        adopt(&cluster, &postgres, 0, &[]).unwrap();
    }
    export(&cluster, &postgres, &[]);
    assert_rows(&postgres, "tidelog", &expected(&cluster, 0, None).rows);

    // The owner's own emptying is no loss, and a later crash does not make it one.
    postgres.query("TRUNCATE tidelog");
    export(&cluster, &postgres, &[]);
    postgres.query("VACUUM FULL part");
    postgres.kill();
    postgres.start();
    export(&cluster, &postgres, &[]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_trigger_may_move_rows_to_another_table_only_if_that_keeps_them_whole() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    postgres.query(
        "CREATE FUNCTION file() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
             INSERT INTO day SELECT * FROM jsonb_populate_record(NULL::day, to_jsonb(NEW))
             WHERE NEW.slot <= (SELECT last FROM wanted); RETURN NULL; END';
         CREATE TRIGGER file BEFORE INSERT ON tidelog FOR EACH ROW EXECUTE FUNCTION file();
         CREATE TABLE day (LIKE tidelog); CREATE TABLE wanted AS SELECT 1000000 AS last",
    );
    cluster.submit(0, "first");
    for (spoil, mend) in [
        ("ALTER TABLE day SET UNLOGGED", "ALTER TABLE day SET LOGGED"),
        ("ALTER TABLE day DROP data", "ALTER TABLE day ADD data bytea"),
        (
            "UPDATE wanted SET last = -1; ALTER TABLE day ALTER data SET DEFAULT '';
             INSERT INTO day (slot, index) VALUES (999999, 0)",
            "UPDATE wanted SET last = 1000000; DELETE FROM day",
        ),
    ] {
        postgres.query(spoil);
        assert!(refusal(&cluster, &postgres, &[]).contains("only 0 of 1 rows"), "{spoil}");
        postgres.query(mend);
    }
    assert!(export(&cluster, &postgres, &[]).starts_with("exported 1 rows"));
    assert_rows(&postgres, "day", &expected(&cluster, 0, None).rows);
}
