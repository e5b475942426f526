//! Programs in other languages: the Python package, a stock gRPC client, a PromQL
//! parser and a browser. Their tests are in Python, and this gives each a cluster to talk to.
//!
//! `checks/all` installs what they need. They use the `python3` on the path, and the browser that
//! `CHROMIUM` names.

use std::path::Path;
use std::process::Command;

use crate::harness::Cluster;

const PYTEST: [&str; 4] = ["pytest", "-q", "-p", "no:cacheprovider"];

#[test]
#[ignore = "needs Python packages: run checks/all"]
fn the_python_package_passes_the_golden_vectors_and_uses_a_live_cluster() {
    // Its tests kill validators, so each starts its own.
    run(python(&PYTEST).arg("clients/python/tests").env("TIDELOG", env!("CARGO_BIN_EXE_tidelog")));
}

#[test]
#[ignore = "needs Python packages: run checks/all"]
fn the_python_package_is_typed_and_tidy() {
    let typed = ["mypy", "--strict", "--cache-dir=/dev/null", "clients/python/src"];
    run(python(&typed).arg("clients/python/benchmark.py"));
    run(python(&["mypy.stubtest", "tidelog._native"]).env("MYPY_CACHE_DIR", "/dev/null"));
    run(&mut python(&["ruff", "check", "--no-cache", "clients/python"]));
    run(&mut python(&["ruff", "format", "--no-cache", "--check", "clients/python"]));
}

#[test]
#[ignore = "needs Python packages: run checks/all"]
fn a_stock_grpc_client_needs_nothing_but_reflection() {
    run(&mut pytest(&Cluster::running(4), "crates/cli/tests/outsiders/test_grpc.py"));
}

#[test]
#[ignore = "needs Python packages and promtool: run checks/all"]
fn the_alerts_pass_their_tests_and_use_only_metrics_that_exist() {
    run(&mut pytest(&Cluster::running(4), "crates/cli/tests/outsiders/test_monitoring.py"));
}

#[test]
#[ignore = "needs Python packages and Chromium: run checks/all"]
fn the_status_page_follows_the_cluster_in_a_browser() {
    let browser = std::env::var_os("CHROMIUM").expect("set CHROMIUM to the browser's executable");
    let cluster = Cluster::running(4);
    let processes: Vec<_> = (0..4).map(|node| cluster.process_id(node).to_string()).collect();
    let mut pytest = pytest(&cluster, "crates/cli/tests/outsiders/test_status_page.py");
    run(pytest.env("CHROMIUM", browser).env("VALIDATOR_PROCESSES", processes.join(" ")));
}

#[test]
#[ignore = "needs Python packages and promtool: run checks/all"]
fn the_gateway_serves_a_stock_grpc_client_and_the_metrics_of_its_alerts() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = crate::gateway::harness::start(&cluster, &[]);
    run(pytest(&cluster, "crates/cli/tests/outsiders/test_gateway.py").env("GATEWAY", app.address));
}

fn pytest(cluster: &Cluster, tests: &str) -> Command {
    let mut command = python(&PYTEST);
    command.arg(tests).env("TIDELOG_CLUSTER", cluster.path(".tidelog/cluster.toml"));
    command
}

/// Runs a module, at the top of the repository.
fn python(args: &[&str]) -> Command {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut command = Command::new("python3");
    command.args(["-B", "-m"]).args(args);
    command.env("PYTHONPATH", repository.join("clients/python/src")).current_dir(repository);
    command
}

fn run(command: &mut Command) {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
}
