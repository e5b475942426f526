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
    let (committee, mut expected, mut lies_in_paying) = (committee(&cluster), Vec::new(), 0);
    while lies_in_paying < 10 {
        // It leaves a validator that it has caught, and only a new process trusts that one again.
        let (_gateway, app) = start(&cluster, &[]);
        let (keys, before) =
            (Vec::from_iter((expected.len()..).take(5).map(|it| it.to_string())), lies());
        let answers = join_all(keys.iter().map(|key| app.pay(key, "?topic=alice", key))).await;
        lies_in_paying += lies() - before;
        for (key, answer) in keys.into_iter().zip(answers) {
            assert_eq!(proven(&committee, &answer).data(), key);
            expected.push(key);
        }
    }

    let copies = copies(&cluster, 1).await;
    let mut expected: Vec<_> = expected.into_iter().map(|key| (copies[&key][0], key)).collect();
    expected.sort();
    // The liar has also put garbled payments in the log, which are plain transactions there.
    let (_honest_gateway, honest) = start_in(&cluster, "other", 1, &["--node", "1"]);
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
