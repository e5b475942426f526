//! A table of rows that its owner has partitioned.

use super::postgres::Postgres;
use super::restores::ADOPT;
use super::{adopt, adopt_as_they_are, database, export, refusal};
use crate::harness::Cluster;

/// Plain transactions go into the partition `plain`, and the former table is that for all else.
fn partitioned() -> (Cluster, Postgres) {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    postgres.query(
        "ALTER TABLE tidelog RENAME TO rest;
         CREATE TABLE tidelog (LIKE rest) PARTITION BY LIST (payer);
         ALTER TABLE rest RENAME CONSTRAINT tidelog_pkey TO rest_pkey;
         ALTER TABLE tidelog ATTACH PARTITION rest DEFAULT;
         CREATE TABLE plain PARTITION OF tidelog FOR VALUES IN (NULL)",
    );
    assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT));
    adopt_as_they_are(&cluster, &postgres);
    (cluster, postgres)
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_load_into_one_partition_breaks_the_seal() {
    let (cluster, postgres) = partitioned();
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    postgres.query("CREATE TABLE old AS TABLE plain; TRUNCATE plain");
    postgres.restore("--data-only -t plain");
    assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT));
    adopt(&cluster, &postgres, 0, &[]).unwrap();
    assert!(export(&cluster, &postgres, &[]).starts_with("exported 1 rows"));

    let anew = "DROP TABLE plain; CREATE TABLE plain PARTITION OF tidelog FOR VALUES IN (NULL)";
    let attach = "ALTER TABLE tidelog ATTACH PARTITION plain FOR VALUES IN (NULL)";
    for (before, load) in [
        (anew, "INSERT INTO plain TABLE old".into()),
        (anew, "SET session_replication_role = replica; INSERT INTO plain TABLE old".into()),
        (
            anew,
            format!(
                "ALTER TABLE tidelog DETACH PARTITION plain; INSERT INTO plain TABLE old; {attach}"
            ),
        ),
        (
            "DROP TABLE plain",
            format!("CREATE TABLE plain (LIKE rest); INSERT INTO plain TABLE old; {attach}"),
        ),
    ] {
        postgres.query(before);
        export(&cluster, &postgres, &[]);
        postgres.query(&load);
        assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT), "{load}");
        adopt_as_they_are(&cluster, &postgres);
    }
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn partitions_can_be_dropped_and_created_under_an_exporter_with_the_least_rights() {
    let (cluster, postgres) = partitioned();
    postgres.query(
        "CREATE ROLE robot LOGIN; GRANT INSERT ON tidelog TO robot;
         GRANT SELECT, UPDATE ON tidelog_position TO robot",
    );
    let as_robot = ["export", "--database", &postgres.address().replace("postgres@", "robot@")];
    for text in ["first", "second"] {
        postgres.query(
            "DROP TABLE plain; CREATE TABLE plain PARTITION OF tidelog FOR VALUES IN (NULL)",
        );
        cluster.submit(0, text);
        cluster.ok(&as_robot);
        cluster.ok(&as_robot);
        assert_eq!(postgres.query("SELECT encode(data, 'escape') FROM plain"), text);
    }
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_empty_dump_that_is_loaded_into_a_partition_younger_than_the_seal_leaves_no_silent_gap() {
    let (cluster, postgres) = partitioned();
    postgres
        .query("DROP TABLE plain; CREATE TABLE plain PARTITION OF tidelog FOR VALUES IN (NULL)");
    postgres.dump();
    cluster.submit(0, "pay alice");
    export(&cluster, &postgres, &[]);
    postgres.query("TRUNCATE plain");
    export(&cluster, &postgres, &[]);
    postgres.restore("--data-only -t plain");
    assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn disabling_one_guard_of_an_empty_partition_breaks_the_seal() {
    let (cluster, postgres) = partitioned();
    for guard in ["tidelog_seal_row", "tidelog_seal_statement"] {
        postgres.query(&format!("ALTER TABLE plain DISABLE TRIGGER {guard}"));
        assert!(refusal(&cluster, &postgres, &[]).contains(ADOPT), "{guard}");
        adopt_as_they_are(&cluster, &postgres);
    }
}
