//! Programs that share no code with Tidelog: the Python package, a stock gRPC client, a PromQL
//! parser and a browser. Their tests are in Python, and this gives each a cluster to talk to.
//!
//! What they need is installed on first use: Python packages into a virtual environment under
//! `target/`, and, only if they are missing, Python and Chromium with apt.

use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::Cluster;

const REQUIREMENTS: &str = include_str!("../outsiders/requirements.txt");
const BROWSERS: [&str; 3] = ["chromium", "chromium-browser", "google-chrome"];

#[test]
fn the_python_package_passes_the_golden_vectors_and_uses_a_live_cluster() {
    run(&mut pytest(&Cluster::running(4), "clients/python/tests"));
}

#[test]
fn a_stock_grpc_client_needs_nothing_but_reflection() {
    run(&mut pytest(&Cluster::running(4), "crates/cli/tests/outsiders/test_grpc.py"));
}

#[test]
fn the_alerts_and_the_dashboard_use_only_metrics_that_exist() {
    run(&mut pytest(&Cluster::running(4), "crates/cli/tests/outsiders/test_monitoring.py"));
}

#[test]
fn the_status_page_follows_the_cluster_in_a_browser() {
    let (browser, cluster) = (browser(), Cluster::running(4));
    let processes: Vec<_> = (0..4).map(|node| cluster.process_id(node).to_string()).collect();
    let mut pytest = pytest(&cluster, "crates/cli/tests/outsiders/test_status_page.py");
    run(pytest.env("CHROMIUM", browser).env("VALIDATOR_PROCESSES", processes.join(" ")));
}

fn pytest(cluster: &Cluster, tests: &str) -> Command {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut command = Command::new(python());
    command.args(["-B", "-m", "pytest", "-q", "-p", "no:cacheprovider", tests]);
    command.env("PYTHONPATH", repository.join("clients/python/src")).current_dir(repository);
    command.env("TIDELOG_CLUSTER", cluster.path(".tidelog/cluster.toml"));
    command
}

/// An interpreter that has the requirements.
fn python() -> PathBuf {
    let _alone = installing();
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("python");
    let (python, installed) = (folder.join("bin/python"), folder.join("installed.txt"));
    if !python.exists() || fs::read_to_string(&installed).ok().as_deref() != Some(REQUIREMENTS) {
        if !succeeds(Command::new("python3").args(["-c", "import ensurepip"])) {
            apt_install("python3-venv");
        }
        run(Command::new("python3").args(["-m", "venv", "--clear"]).arg(&folder));
        run(Command::new(&python).args(["-m", "pip", "install", "-q"]).args(REQUIREMENTS.lines()));
        fs::write(installed, REQUIREMENTS).unwrap();
    }
    python
}

/// The browser that `CHROMIUM` names, or else one on the path.
fn browser() -> PathBuf {
    let _alone = installing();
    let on_path = || {
        let path = env::var_os("PATH")?;
        let mut places =
            env::split_paths(&path).flat_map(|dir| BROWSERS.map(|name| dir.join(name)));
        places.find(|place| place.is_file())
    };
    env::var_os("CHROMIUM").map(PathBuf::from).or_else(on_path).unwrap_or_else(|| {
        apt_install("chromium");
        on_path().expect("set CHROMIUM to the browser's executable")
    })
}

/// Keeps other tests, also in other processes, from installing at the same time.
fn installing() -> File {
    let lock = File::create(Path::new(env!("CARGO_TARGET_TMPDIR")).join("install.lock")).unwrap();
    lock.lock().unwrap();
    lock
}

fn apt_install(package: &str) {
    let sudo = if rustix::process::geteuid().is_root() { "" } else { "sudo -n" };
    let apt = format!("{sudo} env DEBIAN_FRONTEND=noninteractive apt-get -qq");
    let script = format!("{apt} update; {apt} install -y --no-install-recommends {package}");
    let installed = succeeds(Command::new("sh").args(["-c", &script]));
    assert!(installed, "this test needs {package}, and could not install it: please do");
}

fn succeeds(command: &mut Command) -> bool {
    command.output().is_ok_and(|output| output.status.success())
}

fn run(command: &mut Command) {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
}
