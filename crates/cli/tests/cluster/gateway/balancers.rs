//! Two gateways behind the real balancers, with the settings of docs/two-gateways.md.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use futures::SinkExt;
use tidelog_gateway::api::{State, SubmitRequest};
use tokio::sync::watch;
use tokio::time::sleep;

use super::grpc::payment;
use super::harness::{App, counted, send, start_in};
use crate::harness::{Cluster, Process, TIMEOUT};

/// Gateways that fight take the chain from each other at least once in this time.
const SETTLED: Duration = Duration::from_secs(12);
const PAUSE: Duration = Duration::from_millis(50);

/// The manual's settings for `program`, with the addresses of this `cluster`.
fn settings(cluster: &Cluster, program: &str) -> String {
    let page = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/two-gateways.md");
    let page = fs::read_to_string(page).unwrap();
    let block = page.split("```").find_map(|it| it.strip_prefix(program)).unwrap().to_owned();
    let addresses = ["10.0.0.1:7408", "10.0.0.2:7408", "10.0.0.9:8080", "10.0.0.9:8081"];
    let local =
        |block: String, (port, address)| block.replace(address, &format!("127.0.0.1:{port}"));
    (cluster.spare_port()..).zip(addresses).fold(block, local)
}

/// Makes a new connection for each payment, so that the balancer chooses each time.
async fn pay_over_http(address: String, paid: watch::Sender<usize>) {
    loop {
        let key = format!("http-{}", *paid.borrow());
        // nginx says 502 while both gateways refuse.
        let (status, _) = send(App::at(address.clone()).post(&key, "", "data")).await;
        paid.send_modify(|it| *it += usize::from(status == 200));
        sleep(PAUSE).await;
    }
}

/// Keeps its connection and its stream for as long as the gateway does.
async fn pay_over_grpc(address: String, paid: watch::Sender<usize>) {
    let mut stub = App::at(address).grpc();
    loop {
        let next = || {
            let key = format!("grpc-{}", *paid.borrow());
            SubmitRequest { payments: vec![payment(&key, "data")] }
        };
        let (mut requests, stream) = futures::channel::mpsc::unbounded();
        _ = requests.send(next()).await;
        if let Ok(mut responses) = stub.submit(stream).await {
            while let Ok(Some(response)) = responses.get_mut().message().await {
                paid.send_modify(|it| {
                    *it += usize::from(response.outcomes[0].state() == State::Saved)
                });
                sleep(PAUSE).await;
                _ = requests.send(next()).await;
            }
        }
        sleep(PAUSE).await;
    }
}

/// Kills the active gateway and starts it again. The balancer has gRPC on the port `grpc_offset`.
async fn fail_over_and_back(cluster: &Cluster, balancer: &mut Command, grpc_offset: u16) {
    let (active, first) = start_in(cluster, "first", 0, &[]);
    let (_standby, second) = start_in(cluster, "second", 1, &[]);
    let _balancer = Process(balancer.current_dir(cluster.path("")).spawn().unwrap());
    let address = |offset| format!("http://127.0.0.1:{}", cluster.spare_port() + offset);
    let paid = [(); 2].map(|()| watch::Sender::new(0));
    tokio::spawn(pay_over_http(address(2), paid[0].clone()));
    tokio::spawn(pay_over_grpc(address(grpc_offset), paid[1].clone()));
    let both_pay = async || {
        for mut paid in paid.each_ref().map(|it| it.subscribe()) {
            let wanted = *paid.borrow() + 5;
            tokio::time::timeout(TIMEOUT, paid.wait_for(|it| *it >= wanted))
                .await
                .unwrap()
                .unwrap();
        }
    };

    both_pay().await;
    drop(active);
    both_pay().await;
    let (_active, _) = start_in(cluster, "first", 0, &[]);
    first.until_metric("writer", 1).await;
    let (began, mut settled_at, mut before) = (Instant::now(), Instant::now(), 0);
    while settled_at.elapsed() < SETTLED {
        both_pay().await;
        let takeovers =
            first.metric("takeovers_total").await + second.metric("takeovers_total").await;
        if std::mem::replace(&mut before, takeovers) != takeovers {
            assert!(began.elapsed() < TIMEOUT, "they still fight, after {takeovers} takeovers");
            settled_at = Instant::now();
        }
    }
    let answered = paid.each_ref().map(|it| *it.borrow());
    let counted = counted(cluster, 0).await;
    for (kind, count) in ["http", "grpc"].into_iter().zip(answered) {
        assert!((0..count).all(|it| counted[&format!("{kind}-{it}")].is_some()));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs HAProxy"]
async fn two_gateways_behind_haproxy_settle_on_one_writer_after_a_restart() {
    let cluster = Cluster::running(4);
    // It would take its limit from that of open files, and may then lack the memory.
    let text = format!("global\n    maxconn 200\n{}", settings(&cluster, "haproxy"));
    fs::write(cluster.path("haproxy.cfg"), text).unwrap();
    fail_over_and_back(&cluster, Command::new("haproxy").args(["-db", "-f", "haproxy.cfg"]), 2)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs nginx"]
async fn two_gateways_behind_nginx_settle_on_one_writer_after_a_restart() {
    let cluster = Cluster::running(4);
    let folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let folders = folders.map(|it| format!("{it}_temp_path {it};")).concat();
    let text = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {folders} {} }}",
        settings(&cluster, "nginx")
    );
    fs::write(cluster.path("nginx.conf"), text).unwrap();
    let flags = ["-p", ".", "-c", "nginx.conf", "-e", "stderr"];
    fail_over_and_back(&cluster, Command::new("nginx").args(flags), 3).await;
}
