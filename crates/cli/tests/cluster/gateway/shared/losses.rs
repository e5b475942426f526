//! A database that is lost or old is not taken for the outbox, because keys could then be paid again.

use std::fs;

use crate::gateway::harness::*;
use crate::harness::{Cluster, until};
use crate::postgres::Postgres;

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn a_running_gateway_refuses_an_empty_database_and_a_backup_and_goes_on_with_its_own() {
    let cluster = Cluster::running(4);
    let port = cluster.spare_port() + 2;
    let mut newest = Postgres::running(port);
    let outbox = ["--outbox", &newest.address()];
    let another = [&["gateway", "--listen", "127.0.0.1:0"], &outbox[..]].concat();
    assert!(cluster.refusal(&another).contains("there is no outbox"));
    let (_gateway, app) = start_with(&cluster, 0, &[&outbox[..], &["--new"]].concat());
    assert!(logged(&cluster).contains("no synchronous standby"));
    app.pay("1", "", "before the backup").await;
    let backup = newest.copy(port, &[]);
    let answer = app.pay("2", "", "after the backup").await;
    newest.kill();

    for (mut server, reason) in
        [(Postgres::created(port), "there is no outbox"), (backup, "has lost commits")]
    {
        server.start();
        until("it has looked", || logged(&cluster).contains(reason));
        let (status, why) = send(app.post("2", "", "after the backup")).await;
        assert!(status == 503 && why.to_string().contains(reason), "{status} {why}");
        assert!(cluster.refusal(&another).contains(reason));
    }
    newest.start();
    assert_eq!(app.pay("2", "", "after the backup").await, answer);
    assert_eq!(copies(&cluster, 1).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn a_gateway_that_is_started_on_a_backup_learns_from_the_log_that_it_is_old() {
    let cluster = Cluster::running(4);
    let newest = Postgres::running(cluster.spare_port() + 2);
    let (gateway, app) = start_with(&cluster, 0, &["--outbox", &newest.address(), "--new"]);
    app.pay("1", "", "before the backup").await;
    let mut backup = newest.copy(cluster.spare_port() + 3, &[]);
    app.pay("2", "", "after the backup").await;
    drop(gateway);
    assert_eq!(copies(&cluster, 0).await.len(), 2);

    backup.start();
    let on_backup = ["gateway", "--listen", "127.0.0.1:0", "--outbox", &backup.address()];
    assert!(cluster.refusal(&on_backup).contains("old or a copy"));
    assert!(cluster.refusal(&on_backup).contains("has lost commits"));
    let (_gateway, app) = start_with(&cluster, 0, &["--outbox", &newest.address()]);
    app.pay("3", "", "the newest goes on").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn it_needs_only_the_documented_rights_and_takes_no_password_from_the_command_line() {
    let cluster = Cluster::running(4);
    let mut postgres = Postgres::created(cluster.spare_port() + 2);
    postgres.write("pg_hba.conf", "local all all trust\nhost all all all scram-sha-256\n");
    postgres.start();
    postgres.query("CREATE USER gateway PASSWORD 'sesame'; CREATE SCHEMA AUTHORIZATION gateway");
    fs::write(cluster.path("password"), "sesame\n").unwrap();
    let as_user = |user: &str| postgres.address().replace("postgres@", &format!("{user}@"));

    for (user, remedy) in [("gateway:sesame", "command line"), ("gateway", "password")] {
        let said = cluster.refusal(&["gateway", "--new", "--outbox", &as_user(user)]);
        assert!(
            said.contains(remedy)
                && said.contains("--outbox-password-file")
                && !said.contains("sesame")
        );
    }
    let flags = ["--new", "--outbox", &as_user("gateway"), "--outbox-password-file", "password"];
    let (_gateway, app) = start_with(&cluster, 0, &flags);
    app.pay("1", "", "10").await;
    assert_eq!(postgres.query("SELECT count(*) FROM gateway.tidelog_keys"), "1");
}
