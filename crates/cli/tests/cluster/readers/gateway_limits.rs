//! What one application's reads can tie up at a gateway, and at its validator.

use std::fs;

use tidelog_client::Select;
use tidelog_gateway::api::ReadRequest;

use crate::gateway::harness::{application, direct, insist, send, start_with};
use crate::harness::Cluster;
use crate::signing::{Writer, block_on, payment};

#[test]
fn a_small_entry_does_not_keep_the_large_batch_around_it_in_memory() {
    let cluster = Cluster::running(4);
    let slot = Writer::new(&cluster, 0).extend(&[payment("one", "bob", "10")]);
    block_on(async {
        let client = direct(&cluster, 0);
        client.submit(vec![b'x'; 500_000].into()).await.unwrap();
        let mut reader = client.entries(Select { from: slot, current: true, ..Select::default() });
        let transaction = reader.next().await.unwrap().unwrap().entries.remove(0).transaction;
        drop((reader, client));
        // Only the last owner of a buffer can take it over, and can then use all of it.
        let mut buffer = transaction.try_into_mut().expect("it shares a buffer");
        buffer.clear();
        assert!(!buffer.try_reclaim(100_000));
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_that_one_application_leaves_untaken_hold_up_no_other() {
    let mut cluster = Cluster::created(4);
    let listed = application("gateway", &["submit", "read"]).replace("application", "port.clients");
    let config = cluster.path(&cluster.config(0));
    fs::write(&config, fs::read_to_string(&config).unwrap() + &listed).unwrap();
    fs::write(cluster.path("token"), "gateway").unwrap();
    fs::write(
        cluster.path("apps"),
        ["slow", "payee"].map(|it| application(it, &["read"])).concat(),
    )
    .unwrap();
    (0..4).for_each(|node| cluster.start(node));
    let client = direct(&cluster, 1);
    for number in 0..24 {
        client.submit(vec![b'a' + number; 1_000_000].into()).await.unwrap();
    }
    let flags = ["--via", "0", "--token-file", "token", "--applications", "apps"];
    let (_gateway, app) = start_with(&cluster, 0, &flags);
    let end = || app.get("/v1/log?from=1000000&current=true").bearer_auth("payee");
    insist(end()).await;

    let mut untaken = Vec::new();
    for _ in 0..64 {
        let mut request = tonic::Request::new(ReadRequest { unsigned: true, ..Default::default() });
        request.metadata_mut().insert("authorization", "Bearer slow".parse().unwrap());
        untaken.push(async { app.grpc().read(request).await.unwrap() });
    }
    let _untaken = futures::future::join_all(untaken).await;
    for _ in 0..3 {
        let read = || app.get("/v1/log?topic=bob").bearer_auth("payee");
        assert_ne!(send(read()).await.0, 429);
        assert_eq!(insist(read()).await.0, 200);
    }
}
