//! A gateway pays with no download, whatever happens to its validator or to itself.

use std::time::Instant;

use futures::future::join_all;
use rustix::process::Signal;

use super::harness::*;
use crate::harness::{Cluster, TIMEOUT};

/// A running cluster in which nobody downloads the log.
fn only_voting() -> Cluster {
    let mut cluster = Cluster::created(4);
    for config in (0..4).map(|node| format!(".tidelog/node-{node}/node.toml")) {
        cluster.edit(&config, "\ndata = ", "\nvote_only = true\ndata = ");
        cluster.edit(&config, "[limits]", "[limits]\nwhole_log_mb = 1024");
    }
    cluster.start_all();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn restarts_and_a_hung_or_dead_validator_cost_a_lone_gateway_no_download() {
    let mut cluster = only_voting();
    let (gateway, app) = start(&cluster, &[]);
    app.pay("first", "", "10").await;
    let keys = |name: &str| Vec::from_iter((0..20).map(|it| format!("{name} {it}")));

    // It may choose another carrier by itself, and then has nothing to send again.
    let began = Instant::now();
    for round in 0.. {
        let carrier = app.metric("carrier").await as usize;
        let hedges = app.metric("hedges_total").await;
        pause(cluster.process_id(carrier));
        join_all(keys(&format!("hung {round}")).iter().map(|key| app.pay(key, "", "10"))).await;
        let has_hedged = app.metric("hedges_total").await > hedges;
        cluster.signal(carrier, Signal::CONT);
        cluster.until_voting(carrier);
        if has_hedged {
            break;
        }
        assert!(began.elapsed() < TIMEOUT, "no batch was sent again");
    }

    let unanswered = keys("killed").into_iter().map(|key| send(app.post(&key, "", "10")));
    let unanswered = tokio::spawn(join_all(unanswered));
    app.state("killed 19").await;
    drop(gateway);
    cluster.kill(0);
    unanswered.await.unwrap();
    let (_gateway, app) = start(&cluster, &[]);
    for answer in join_all(keys("killed").iter().map(|key| app.pay(key, "", "10"))).await {
        proven(&committee(&cluster), &answer);
    }
    assert_eq!(app.metric("batches_read_total").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_folder_reads_its_chain_from_validators_that_only_vote() {
    let cluster = only_voting();
    let (gateway, app) = start(&cluster, &[]);
    let paid = position(&app.pay("first", "", "10").await);
    drop(gateway);
    let (_gateway, app) = start_in(&cluster, "empty", 0, &["--node", "2"]);
    assert_eq!(position(&app.pay("first", "", "10").await), paid);
}
