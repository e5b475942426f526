//! Tokens whose node is named by a number, beside a cluster file that is older than a handover.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tonic::codegen::http::HeaderMap;
use tonic::service::Routes;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;

use crate::gateway::harness::application;
use crate::harness::{Cluster, until};

#[test]
fn locked_ports_confirm_only_a_seat_that_has_not_changed_hands() {
    let mut cluster = Cluster::running(4);
    cluster.replace(3);
    fs::write(cluster.path("token"), "ops").unwrap();
    let listed = application("ops", &["submit", "read"]).replace("application", "port.clients");
    for node in 0..4 {
        cluster.kill(node);
        let config = if node < 3 { cluster.config(node) } else { "new-3/node.toml".into() };
        let path = cluster.path(&config);
        fs::write(&path, fs::read_to_string(&path).unwrap() + &listed).unwrap();
        cluster.start_from(node, &config);
    }

    // The leaver says that it knows of no handover.
    let has_token = Arc::new(AtomicBool::new(false));
    let seen = has_token.clone();
    let leaver = Routes::default().into_axum_router().fallback(async move |headers: HeaderMap| {
        seen.fetch_or(headers.contains_key("authorization"), Relaxed);
        [("content-type", "application/grpc"), ("grpc-status", "16"), ("tidelog-epoch", "0")]
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let port = TcpIncoming::bind(([127, 0, 0, 1], cluster.client_port(3)).into()).unwrap();
    runtime.spawn(Server::builder().serve_with_incoming(Routes::from(leaver), port));

    let read = |flag| ["read", flag, "--token-file=token"];
    until("seat 2 is confirmed", || cluster.run(&read("--via=2"), b"").status.success());
    for flag in ["--via=3", "--node=3"] {
        drop(fs::remove_dir_all(cluster.path("state")));
        let refusal = cluster.refusal(&read(flag));
        assert!(!has_token.load(Relaxed));
        assert!(refusal.contains("the token is held back"), "{refusal}");
    }
}
