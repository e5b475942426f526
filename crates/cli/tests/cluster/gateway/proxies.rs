//! A gateway behind a proxy, which may limit what one connection sends, or keep answers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::stream;
use tidelog_gateway::api::{Payment, State, SubmitRequest};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};

use super::grpc::payment;
use super::harness::*;
use crate::harness::Cluster;

/// The URL of a proxy before `port`, which ends each connection that has sent `limit` bytes.
async fn proxy(port: u16, limit: Arc<AtomicU64>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let limit = limit.load(Ordering::Relaxed);
            tokio::spawn(async move {
                let mut far = TcpStream::connect(("127.0.0.1", port)).await?;
                let ((upload, mut back), (mut answers, mut on)) = (near.split(), far.split());
                let mut upload = upload.take(limit);
                tokio::select! {
                    ended = copy(&mut upload, &mut on) => ended,
                    ended = copy(&mut answers, &mut back) => ended,
                }
            });
        }
    });
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_pass_one_that_is_too_large_and_that_is_paid_in_order_once_it_fits() {
    for restarts in [false, true] {
        let (cluster, limit) = (Cluster::running(4), Arc::new(AtomicU64::new(200_000)));
        let url = proxy(cluster.client_port(0), limit.clone()).await;
        let (mut gateway, app) = start(&cluster, &["--via", &url]);
        let large =
            Payment { key: "large".into(), data: vec![b'x'; 600_000].into(), ..Payment::default() };
        let list = SubmitRequest { payments: vec![large, payment("next", "10")] };
        let call = app.grpc().submit_in_order(stream::iter([list])).await.unwrap();
        app.state("next").await;
        for key in ["other 1", "other 2"] {
            app.pay(key, "", "10").await;
        }
        assert!(counted(&cluster, 0).await.keys().eq(["other 1", "other 2"]));

        if restarts {
            drop(gateway);
            (gateway, _) = start(&cluster, &[]);
            app.until_metric("pending", 0).await;
        } else {
            limit.store(u64::MAX, Ordering::Relaxed);
            let outcomes = call.into_inner().message().await.unwrap().unwrap().outcomes;
            assert!(outcomes.iter().all(|it| it.state() == State::Saved), "{outcomes:?}");
        }
        let counted = counted(&cluster, 0).await;
        assert!(counted["large"] < counted["next"]);
        drop(gateway);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_cache_may_keep_an_answer_of_a_gateway_or_a_validator() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("paid", "", "10").await;
    let validator = App::at(format!("http://127.0.0.1:{}", cluster.client_port(0)));
    let of_both = ["/v1/log?current=true", "/readyz", "/", "/nothing"];
    let of_keys = ["/v1/transactions/paid", "/v1/transactions/unpaid"];
    let requests = of_both.iter().chain(&of_keys).map(|path| app.get(path));
    for request in requests.chain(of_both.iter().map(|path| validator.get(path))) {
        let answer = request.send().await.unwrap();
        let rules = Vec::from_iter(answer.headers().get_all("cache-control"));
        assert_eq!(rules, ["no-store"], "{answer:?}");
    }
}
