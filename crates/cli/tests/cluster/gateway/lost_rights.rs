//! A gateway that has lost its right at the validators says so before an application asks.

use rustix::process::Signal;
use tidelog_core::Digest;

use super::harness::*;
use crate::harness::{Cluster, get, until};

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_gateway_is_not_ready_without_its_right_or_its_validator() {
    let mut cluster = Cluster::running(4);
    let (config, hash) = (cluster.config(0), Digest::of(b"secret"));
    let client =
        format!("[[port.clients]]\nname = 'g'\ntoken_sha256 = '{hash}'\nrights = ['read']");
    cluster.kill(0);
    cluster.edit(&config, "[listen]", &format!("{client}\n[listen]"));
    cluster.start(0);
    cluster.until_ready(0);
    std::fs::write(cluster.path("token"), "secret").unwrap();
    let flags = ["--via", "0", "--token-file", "token"];
    let (_paying, app) = start(&cluster, &flags);
    let _reading = start_with(&cluster, 1, &flags);
    let readiness = |offset| get(cluster.spare_port() + offset, "/readyz");
    let is_denied =
        |offset| matches!(readiness(offset), (503, why) if why.contains("denies access"));

    until("only the reader is ready", || is_denied(0) && readiness(1).0 == 200);
    assert_eq!(app.metric("can_pay").await, 0);
    cluster.edit(&config, "['read']", "['submit']");
    cluster.signal(0, Signal::HUP);
    until("only the payer is ready", || is_denied(1) && readiness(0).0 == 200);
    assert_eq!(app.metric("can_pay").await, 1);

    cluster.kill(0);
    app.until_metric("can_pay", 0).await;
}
