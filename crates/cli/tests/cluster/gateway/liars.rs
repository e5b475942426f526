//! The gateway's own validator lies to it.

use futures::future::join_all;
use tidelog_node::Config;
use tidelog_sim::lies::{Lie, Misbehaviour};

use super::harness::*;
use crate::harness::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn false_receipts_and_false_pages_do_not_reach_an_application() {
    let mut cluster = Cluster::created(4);
    let misbehaviour = Misbehaviour::new(0);
    misbehaviour.set_lies(vec![Lie::CheatClients]);
    let config = Config::load(&cluster.path(".tidelog/node-0/node.toml")).unwrap();
    let (hooks, (_stop, stopped)) = (misbehaviour.hooks(), tokio::sync::oneshot::channel::<()>());
    let stopped = async { stopped.await.or(Ok(())) };
    std::thread::spawn(move || tidelog_node::run_until(config, hooks, stopped));
    (1..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));

    let lies = || misbehaviour.told().values().sum::<u64>();
    let (committee, (gateway, app)) = (committee(&cluster), start(&cluster, &[]));
    let mut expected = Vec::new();
    for round in 0..4 {
        let keys = Vec::from_iter((0..5).map(|it| format!("{round}-{it}")));
        let answers = join_all(keys.iter().map(|key| app.pay(key, "?topic=alice", key))).await;
        for (key, answer) in keys.into_iter().zip(answers) {
            assert_eq!(proven(&committee, &answer).data(), key);
            expected.push((position(&answer), key));
        }
    }
    drop(gateway);
    expected.sort();
    let counted = counted(&cluster, 1).await;
    assert!(expected.iter().all(|(position, key)| counted[key] == Some(*position)));

    let (_honest_gateway, honest) = start_with(&cluster, 1, &["--node", "1"]);
    let ((_gateway, app), before) = (start(&cluster, &[]), lies());
    while lies() < before + 30 {
        assert_eq!(app.log(0, "&topic=alice").await, expected);
        for query in ["", "&limit=3"] {
            let log = app.log(0, query).await;
            assert!(honest.log(0, "").await.starts_with(&log));
            assert!(expected.iter().all(|payment| log.contains(payment)));
        }
    }
}
