//! The columns `payer` and `time`, and the tables that earlier releases have made without them.

use super::postgres::Postgres;
use super::{Exporter, export, refusal};
use crate::clocks::{Clocked, at};
use crate::harness::{Cluster, until};
use crate::signing::{
    Writer, before_the_cut_over, cancellation, created_unsigned, payment, unsigned,
};

fn rows(postgres: &Postgres, table: &str) -> Vec<String> {
    let columns = "payer, encode(key, 'escape'), expiry, encode(data, 'escape')";
    let rows = postgres.query(&format!("SELECT {columns} FROM {table} ORDER BY slot, index"));
    rows.lines().map(String::from).collect()
}

/// Makes the tables as 190bdfcc leaves them, once it has exported the payment `old` of the topic `bravo`.
fn as_an_earlier_release(cluster: &Cluster, postgres: &Postgres) {
    let said = cluster.piped(&["submit", "-", "--json"], &unsigned("old", "bravo", "1"));
    let slot = serde_json::from_str::<serde_json::Value>(&said).unwrap()["slot"].as_u64().unwrap();
    let file = tidelog_core::Cluster::load(&cluster.path(".tidelog/cluster.toml")).unwrap();
    postgres.query(&format!(
        "CREATE TABLE tidelog (
             slot bigint, index integer, key bytea, topics bytea[], expiry bigint, data bytea NOT NULL,
             PRIMARY KEY (slot, index));
         CREATE TABLE tidelog_position (
             cluster text PRIMARY KEY, topic text, first_slot bigint NOT NULL, next_slot bigint NOT NULL,
             moved_at timestamptz NOT NULL);
         INSERT INTO tidelog VALUES ({slot}, 0, 'old', '{{bravo}}', 999, '1');
         INSERT INTO tidelog_position VALUES ('{}', 'bravo', 0, {slot} + 1, now())",
        file.committee.id()
    ));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn each_signed_payment_has_one_row_with_its_payer_and_its_key() {
    let cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
    let [mut acme, mut rival] = [0, 1].map(|number| Writer::new(&cluster, number));
    let invoice = [payment("invoice-1", "bravo", "1000")];
    let from = acme.extend(&[invoice[0].clone(), cancellation("invoice-2")]).to_string();
    acme.fork(&invoice);
    cluster.submit(1, "plain");
    rival.extend(&invoice);

    let paid = ["payer-0|invoice-1||1000", "payer-1|invoice-1||1000"];
    export(&cluster, &postgres, &[]);
    assert_eq!(rows(&postgres, "tidelog"), [paid[0], "|||plain", paid[1]]);
    export(&cluster, &postgres, &["--table", "bravo", "--topic", "bravo", "--from", &from]);
    assert_eq!(rows(&postgres, "bravo"), paid);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_table_of_an_earlier_release_keeps_its_rows_and_goes_on_across_the_cut_over() {
    let cluster = before_the_cut_over();
    let postgres = Postgres::running(cluster.spare_port());
    as_an_earlier_release(&cluster, &postgres);
    postgres.query("ALTER TABLE tidelog ADD handled boolean DEFAULT false");
    for key in ["old", "unexported"] {
        cluster.piped(&["submit", "-", "--node", "2"], &unsigned(key, "bravo", "1"));
    }
    Writer::new(&cluster, 0).extend(&[payment("new", "bravo", "2")]);

    // Two exporters find it at once.
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| export(&cluster, &postgres, &["--topic", "bravo"]));
        }
    });
    assert_eq!(rows(&postgres, "tidelog"), ["|old|999|1", "|unexported|999|1", "payer-0|new||2"]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_new_table_of_a_topic_begins_before_the_cut_over_only_if_that_is_asked_for() {
    let cluster = before_the_cut_over();
    let postgres = Postgres::running(cluster.spare_port());
    cluster.piped(&["submit", "-"], &unsigned("old", "bravo", "1"));
    Writer::new(&cluster, 0).extend(&[payment("new", "bravo", "2")]);
    assert!(refusal(&cluster, &postgres, &["--topic", "bravo"]).contains("--unsigned"));
    export(&cluster, &postgres, &["--topic", "bravo", "--unsigned"]);
    assert_eq!(rows(&postgres, "tidelog"), ["|old|999|1", "payer-0|new||2"]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_table_that_cannot_be_migrated_is_left_alone_and_the_remedy_works() {
    let cluster = before_the_cut_over();
    let postgres = Postgres::running(cluster.spare_port());
    as_an_earlier_release(&cluster, &postgres);
    Writer::new(&cluster, 0).extend(&[payment("new", "bravo", "2")]);
    postgres.query(
        "ALTER TABLE tidelog ADD payer text DEFAULT 'our own guess';
         CREATE ROLE exporter LOGIN;
         GRANT INSERT ON tidelog TO exporter;
         GRANT SELECT, UPDATE ON tidelog_position TO exporter",
    );
    let contents = || postgres.query("SELECT * FROM tidelog, tidelog_position");
    let before = contents();
    assert!(refusal(&cluster, &postgres, &[]).contains("only the topic bravo"));
    assert!(refusal(&cluster, &postgres, &["--topic", "bravo"]).contains("rename your own column"));
    let address = postgres.address().replace("postgres@", "exporter@");
    let as_exporter = ["export", "--database", &address, "--topic", "bravo"];
    let refused = cluster.refusal(&as_exporter);
    assert_eq!(contents(), before);

    postgres.query("ALTER TABLE tidelog RENAME payer TO guess");
    postgres.query("ALTER TABLE tidelog_position ADD seal text DEFAULT 'audited'");
    assert!(refusal(&cluster, &postgres, &["--topic", "bravo"]).contains("rename your own column"));
    postgres.query("ALTER TABLE tidelog_position RENAME seal TO audit");
    postgres.query(refused.split_once("have its owner run: ").expect(&refused).1);
    cluster.ok(&as_exporter);
    assert_eq!(rows(&postgres, "tidelog"), ["|old|999|1", "payer-0|new||2"]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_goes_on_when_its_validator_is_replaced() {
    let mut cluster = Cluster::running(4);
    let postgres = Postgres::running(cluster.spare_port());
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
    let cluster = created_unsigned();
    let (clocks, postgres) = (Clocked::start(&cluster), Postgres::running(cluster.spare_port()));
    cluster.submit(0, "before");
    export(&cluster, &postgres, &[]);
    postgres.query("ALTER TABLE tidelog DROP time; UPDATE tidelog_position SET version = 2");
    cluster.change_charter(&["--protocol", "3"]);
    clocks.reach(&cluster, "09:00");
    cluster.submit(0, "after");
    export(&cluster, &postgres, &[]);
    let query = format!(
        "SELECT encode(data, 'escape'), time = '{}' FROM tidelog ORDER BY slot",
        at("09:00")
    );
    assert_eq!(Vec::from_iter(postgres.query(&query).lines()), ["before|", "after|t"]);
}
