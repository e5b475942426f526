//! The columns `payer`, `account`, `time`, `not_after` and `disclosure`.

use super::migrations::with_old_payments;
use super::postgres::Postgres;
use super::{Exporter, adopt_as_they_are, create, database, export, refusal};
use crate::earlier_log::EarlierLog;
use crate::gateway::harness::start_in;
use crate::harness::{Cluster, until};
use crate::signing::{Writer, cancellation, due, payment};

pub fn rows(postgres: &Postgres, table: &str) -> Vec<String> {
    let columns = "payer, encode(key, 'escape'), expiry, encode(data, 'escape')";
    let rows = postgres.query(&format!("SELECT {columns} FROM {table} ORDER BY slot, index"));
    rows.lines().map(String::from).collect()
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn each_signed_payment_has_one_row_with_its_payer_its_account_and_its_key() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    let [mut acme, mut rival] = [0, 1].map(|number| Writer::new(&cluster, number));
    let invoice = [payment("invoice-1", "bravo", "1000")];
    let from = acme.extend(&[invoice[0].clone(), cancellation("invoice-2")]).to_string();
    acme.fork(&invoice);
    cluster.submit(1, "plain");
    rival.extend(&invoice);

    let paid = ["payer-0|invoice-1||1000", "payer-1|invoice-1||1000"];
    export(&cluster, &postgres, &[]);
    assert_eq!(rows(&postgres, "tidelog"), [paid[0], "|||plain", paid[1]]);
    let accounts = postgres.query("SELECT account, not_after FROM tidelog ORDER BY slot, index");
    assert_eq!(accounts, "0|\n|\n1|");
    let bravo = ["--table", "bravo", "--topic", "bravo", "--from", &from];
    create(&cluster, &postgres, &bravo);
    export(&cluster, &postgres, &bravo);
    assert_eq!(rows(&postgres, "bravo"), paid);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_row_has_the_deadline_that_it_has_kept_and_an_expired_payment_has_no_row() {
    const DISTANT: &str = "2999-01-01T00:00:00.123Z";
    let cluster = Cluster::running(4);
    let (postgres, mut acme) = (database(&cluster), Writer::new(&cluster, 0));
    let batch = [due("late", "bravo", "2020-01-01"), due("kept", "bravo", DISTANT)];
    until("it counts in a checked block", || {
        acme.extend(&batch);
        !cluster.log(1).is_empty()
    });
    export(&cluster, &postgres, &[]);
    let query = format!("SELECT encode(key, 'escape'), not_after = '{DISTANT}' FROM tidelog");
    assert_eq!(postgres.query(&query), "kept|t");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_new_table_of_a_topic_begins_before_the_cut_over_only_if_that_is_asked_for() {
    let cluster = with_old_payments(&["old"]);
    let postgres = Postgres::running(cluster.spare_port());
    create(&cluster, &postgres, &["--topic", "bravo"]);
    Writer::new(&cluster, 0).extend(&[payment("new", "bravo", "2")]);
    assert!(refusal(&cluster, &postgres, &["--topic", "bravo"]).contains("--unsigned"));
    export(&cluster, &postgres, &["--topic", "bravo", "--unsigned"]);
    assert_eq!(rows(&postgres, "tidelog"), ["|old|999|1", "payer-0|new||2"]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_goes_on_when_its_validator_is_replaced() {
    let mut cluster = Cluster::running(4);
    let postgres = database(&cluster);
    let mut exporter = Exporter::start(&cluster, &postgres, &["--node", "3"]);
    cluster.submit(0, "before");
    exporter.until_beyond(&postgres, "tidelog", 0);
    cluster.replace(3);
    cluster.submit(0, "after");
    until("both are exported", || {
        exporter.assert_running();
        rows(&postgres, "tidelog") == ["|||before", "|||after"]
    });
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_table_without_the_column_time_gets_it_and_each_later_row_has_its_time() {
    let mut log = EarlierLog::new();
    log.save(["before"]);
    let cluster = log.running();
    let postgres = database(&cluster);
    export(&cluster, &postgres, &[]);
    postgres.query("ALTER TABLE tidelog DROP time; UPDATE tidelog_position SET version = 2");
    adopt_as_they_are(&cluster, &postgres);
    cluster.submit(0, "after");
    export(&cluster, &postgres, &[]);
    let read = cluster.ok(&["read", "--current", "--json"]);
    let after: serde_json::Value = serde_json::from_str(read.lines().last().unwrap()).unwrap();
    let time = after["time"].as_str().unwrap();
    let query =
        format!("SELECT encode(data, 'escape'), time = '{time}' FROM tidelog ORDER BY slot");
    assert_eq!(Vec::from_iter(postgres.query(&query).lines()), ["before|", "after|t"]);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn a_sealed_payment_has_a_row_with_its_disclosure_only_in_the_tables_of_its_parties() {
    let cluster = Cluster::running(4);
    let (postgres, (_gateway, payer)) = (database(&cluster), start_in(&cluster, "outbox", 5, &[]));
    payer.pay("own", "", "1").await;
    let paid = payer.pay("invoice", "?to=payer-1", "1000").await;
    std::fs::remove_file(cluster.path(".tidelog/view.keys")).unwrap();
    assert!(refusal(&cluster, &postgres, &[]).contains("--sealed"));

    export(&cluster, &postgres, &["--view-keys", ".tidelog/payer-1/view.keys"]);
    assert_eq!(rows(&postgres, "tidelog"), ["payer-0|invoice||1000"]);
    let disclosure = postgres.query("SELECT encode(disclosure, 'hex') FROM tidelog");
    assert_eq!(disclosure, paid["receipt"]["disclosure"]);
    create(&cluster, &postgres, &["--table", "stranger"]);
    export(&cluster, &postgres, &["--table", "stranger", "--sealed"]);
    assert_eq!(rows(&postgres, "stranger"), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn an_export_refuses_view_keys_that_would_leave_a_hole_in_a_partys_payments() {
    let [payer_keys, payee_keys] =
        [0, 1].map(|it| format!("--view-keys=.tidelog/payer-{it}/view.keys"));
    let cluster = Cluster::running(4);
    let (postgres, (_gateway, payer)) = (database(&cluster), start_in(&cluster, "outbox", 5, &[]));
    std::fs::remove_file(cluster.path(".tidelog/view.keys")).unwrap();
    for table in ["keyless", "growing"] {
        create(&cluster, &postgres, &["--table", table]);
    }
    payer.pay("first", "?to=payer-1", "1").await;
    export(&cluster, &postgres, &["--table=keyless", "--sealed"]);
    export(&cluster, &postgres, &["--table=growing", &payee_keys]);
    payer.pay("own", "", "2").await;
    export(&cluster, &postgres, &[&payee_keys]);
    payer.pay("second", "?to=payer-1", "3").await;

    let next = postgres.next_slot("tidelog");
    for flags in [&["--sealed"][..], &[&payer_keys], &[], &["--follow", "--sealed"]] {
        let said = refusal(&cluster, &postgres, flags);
        assert!(said.contains(r#"no view key of "payer-1""#), "{said}");
    }
    let said = refusal(&cluster, &postgres, &[&payer_keys, &payee_keys]);
    assert!(said.contains(r#"has passed over payments of "payer-0""#), "{said}");
    let said = refusal(&cluster, &postgres, &["--table=keyless", &payee_keys]);
    assert!(said.contains(r#"has passed over payments of "payer-1""#), "{said}");
    assert_eq!(postgres.next_slot("tidelog"), next);
    export(&cluster, &postgres, &[&payee_keys]);
    assert_eq!(rows(&postgres, "tidelog"), ["payer-0|first||1", "payer-0|second||3"]);

    // This table has left out no payment yet, so it can take on a party.
    export(&cluster, &postgres, &["--table=growing", &payer_keys, &payee_keys]);
    assert_eq!(rows(&postgres, "growing").len(), 3);
    let said = refusal(&cluster, &postgres, &["--table=growing", &payee_keys]);
    assert!(said.contains(r#"no view key of "payer-0""#), "{said}");
}
