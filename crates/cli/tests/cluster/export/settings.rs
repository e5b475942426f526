//! What an exporter may meet where it runs: the server's limits, libpq's habits, and a log that hangs.

use std::fs;

use super::load::expected;
use super::postgres::Postgres;
use super::{assert_rows, create, database, export};
use crate::blocked_logs::blocked;
use crate::harness::{Cluster, until};

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_write_outlasts_the_servers_limits_on_statements_and_locks() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    export(&cluster, &postgres, &[]);
    cluster.submit(1, "pay alice 10");
    let _builder = postgres.begin_index();
    postgres.query(
        "CREATE USER clerk SUPERUSER;
         ALTER USER clerk SET statement_timeout = '2s'; ALTER USER clerk SET lock_timeout = '1s'",
    );

    let address = postgres.address().replace("postgres@", "clerk@");
    std::thread::scope(|scope| {
        let exporter = scope.spawn(|| cluster.ok(&["export", "--database", &address]));
        let overdue = "SELECT count(*) FROM pg_stat_activity
                       WHERE wait_event = 'relation' AND query_start < now() - interval '3 s'";
        until("its COPY has waited long", || {
            exporter.is_finished() || postgres.query(overdue) == "1"
        });
        postgres.end_index();
    });
    assert_rows(&postgres, "tidelog", &expected(&cluster, 0, None).rows);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_mode_of_tls_is_ignored_for_a_unix_socket() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    let folder = postgres.query("SHOW unix_socket_directories");
    let address =
        format!("host={folder} port={} user=postgres sslmode=verify-full", cluster.spare_port());
    cluster.ok(&["export", "--database", &address]);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_root_certificate_may_be_the_systems_and_a_common_name_alone_gets_its_remedy() {
    let cluster = Cluster::running(4);
    let mut postgres = Postgres::created(cluster.spare_port());
    postgres.configure("ssl = on\nssl_cert_file = 'server.pem'\nssl_key_file = 'server.pem'");
    let address = postgres.address().replace("127.0.0.1", "localhost");
    for (names, outcome) in [(vec!["localhost".into()], "exported 0"), (vec![], "subjectAltName")] {
        let mut params = rcgen::CertificateParams::new(names).unwrap();
        params.distinguished_name.push(rcgen::DnType::CommonName, "localhost");
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = params.self_signed(&key).unwrap().pem();
        postgres.write("server.pem", &(certificate.clone() + &key.serialize_pem()));
        fs::write(cluster.path("roots.pem"), certificate).unwrap();
        postgres.start();
        if postgres.next_slot("tidelog").is_none() {
            create(&cluster, &postgres, &[]);
        }

        let mut command = cluster.command(&["export", "--database", &address]);
        let output =
            command.env("PGSSLROOTCERT", "system").env("SSL_CERT_FILE", "roots.pem").output();
        let said =
            output.map(|it| String::from_utf8([it.stdout, it.stderr].concat())).unwrap().unwrap();
        assert!(said.contains(outcome), "{said}");
        postgres.kill();
    }
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_follower_exports_while_nobody_takes_its_log() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    let _exporter = blocked(&cluster, &["export", "--follow", "--database", &postgres.address()]);
    cluster.submit(1, "pay alice 10");
    until("the table grows", || postgres.next_slot("tidelog").is_some_and(|next| next > 0));
}
