//! Makes the generated pages of `docs/reference/` from the real programs, and holds the committed
//! pages against them. `checks/reference` runs these tests so that they write the pages instead.

mod commands;
mod grpc;
mod http;
mod markdown;
mod metrics;

use std::{env, fs};

use crate::gateway::harness::start;
use crate::harness::{Cluster, get, until};

/// Checks or writes the page `name`, whose `body` is made from `source`.
fn publish(name: &str, title: &str, source: &str, body: &str) {
    let page = format!(
        "# {title}\n\n`checks/reference` writes this page from {source}. Make any change there.\n{body}"
    );
    let path = format!("{}/../../docs/reference/{name}", env!("CARGO_MANIFEST_DIR"));
    if env::var_os("WRITE_REFERENCE").is_some() {
        return fs::write(path, page).unwrap();
    }
    let committed = fs::read_to_string(path).unwrap();
    let same = committed.lines().zip(page.lines()).take_while(|(old, new)| old == new).count();
    assert!(
        committed == page,
        "docs/reference/{name} is stale from line {}, which should be: {}\n\
         remedy: run checks/reference, and commit what it writes",
        same + 1,
        page.lines().nth(same).unwrap_or("the end")
    );
}

#[test]
fn the_page_of_commands_is_current() {
    publish("commands.md", "Commands", "the `--help` of each command", &commands::page());
}

#[test]
fn the_page_of_grpc_is_current() {
    publish("grpc.md", "gRPC", "the files in [proto/](../../proto)", &grpc::page());
}

#[test]
fn the_pages_of_http_and_metrics_are_current() {
    let cluster = Cluster::mirrored(1);
    let (_gateway, _) = start(&cluster, &[]);
    let ports = [cluster.spare_port(), cluster.client_port(0), cluster.client_port(4)];

    let [gateway, node, _] = ports.map(|port| served(port, "/openapi.json", "openapi"));
    let source = "the `/openapi.json` that gateways and nodes serve";
    publish("http.md", "HTTP", source, &http::page(&gateway, &node));

    // A node shows the room on its disk only once it has measured that.
    let [gateway, validator, mirror] =
        ports.map(|port| served(port, "/metrics", "disk_free_bytes"));
    let source = "the help texts that `/metrics` serves";
    publish("metrics.md", "Metrics", source, &metrics::page(&gateway, &validator, &mirror));
}

/// The first answer to a GET that contains `wanted`.
fn served(port: u16, path: &str, wanted: &str) -> String {
    let mut body = String::new();
    until(&format!("{path} has {wanted}"), || {
        body = get(port, path).1;
        body.contains(wanted)
    });
    body
}
