//! Follows docs/tutorial.md and docs/two-banks.md as a newcomer would, on other ports.
//!
//! A `python` or `xml` block is saved under the name in its first line. In a `console` block, each command
//! must succeed and print what follows it, where `…` matches any part of a line. The first command runs in
//! a terminal of its own, and all the others in one shell.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};

use crate::harness::{Cluster, Process, until};
use crate::manual::Page;

const FIRST: Page = Page("tutorial.md");
const TWO_BANKS: Page = Page("two-banks.md");
/// The shell prints this after each command.
const DONE: &str = "\u{1e}";

struct Step {
    command: String,
    prints: Vec<String>,
}

impl Step {
    fn check(&self, printed: &[impl AsRef<str> + std::fmt::Debug]) {
        let Self { command, prints } = self;
        let agree = prints.len() == printed.len()
            && prints.iter().zip(printed).all(|(line, it)| matches(line, it.as_ref()));
        assert!(agree, "`{command}` printed {printed:?}, and the page says {prints:?}");
    }
}

fn matches(pattern: &str, line: &str) -> bool {
    pattern.split_once('…').map_or(pattern == line, |(start, end)| {
        line.strip_prefix(start).is_some_and(|rest| rest.ends_with(end))
    })
}

fn blocks<'a>(page: &'a str, language: &'a str) -> impl Iterator<Item = &'a str> {
    let fenced = page.split("```").skip(1).step_by(2);
    fenced.filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

fn steps(page: &str) -> Vec<Step> {
    let mut steps = Vec::<Step>::new();
    for line in blocks(&page.replace("\\\n", ""), "console").flat_map(str::lines) {
        match line.strip_prefix("$ ") {
            Some(command) => steps.push(Step { command: command.into(), prints: Vec::new() }),
            None => steps.last_mut().unwrap().prints.push(line.into()),
        }
    }
    steps
}

/// A shell that takes all that it has started with it.
struct Terminal<'a> {
    shell: Process,
    cluster: &'a Cluster,
}

impl<'a> Terminal<'a> {
    fn open(cluster: &'a Cluster, script: &str, output: impl Into<Stdio>) -> Self {
        let programs = Path::new(env!("CARGO_BIN_EXE_tidelog")).parent().unwrap().display();
        let errors = File::options().create(true).append(true).open(cluster.path("errors"));
        let mut shell = Command::new("bash");
        shell.args(["-e", "-o", "pipefail", "-c", script]).current_dir(cluster.path(""));
        shell.env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
        shell.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python/src"));
        shell.env("PYTHONDONTWRITEBYTECODE", "1").env("no_proxy", "127.0.0.1");
        shell.env_remove("TIDELOG_CLUSTER").process_group(0);
        shell.stdin(Stdio::null()).stdout(output).stderr(errors.unwrap());
        Self { shell: Process(shell.spawn().unwrap()), cluster }
    }
}

impl Drop for Terminal<'_> {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.shell.0), Signal::KILL);
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.cluster.path("errors")).unwrap());
        }
    }
}

#[test]
#[ignore = "needs curl, jq and Python packages: run checks/all"]
fn the_tutorial_works_as_it_is_written() {
    follow(&FIRST, &Cluster::empty(4));
}

#[test]
#[ignore = "needs curl and jq: run checks/all"]
fn the_tutorial_of_two_banks_works_as_it_is_written() {
    follow(&TWO_BANKS, &Cluster::empty(4));
}

/// Four firms and a payer found a cluster by the ceremony, in the folders that `dev` runs.
fn founded() -> Cluster {
    let cluster = Cluster::empty(4);
    let step = |args: &[&str], dir: &str| cluster.ok(&[&["found", "--dir", dir], args].concat());
    // Seats go by the members' keys, and the pages need validator 0 at the first port.
    for firm in 0..4 {
        let addresses = format!("--peer=127.0.0.1:7{firm}01 --client=http://127.0.0.1:7{firm}02");
        let name = format!("firm-{firm}");
        step(&Vec::from_iter(["enrol", &name].into_iter().chain(addresses.split(' '))), &name);
    }
    step(&["payer", "payer-0"], ".tidelog/payer-0");
    for name in ["deal", "check", "close", "finish"] {
        (0..4).for_each(|firm| drop(step(&[name], &format!("firm-{firm}"))));
    }
    let mut file = tidelog_core::Cluster::load(&cluster.path("firm-0/cluster.toml")).unwrap();
    for seat in 0..4 {
        let (folder, old) = (format!(".tidelog/node-{seat}"), file.addresses[seat].clone());
        fs::rename(cluster.path(&file.operators[seat].name), cluster.path(&folder)).unwrap();
        let (peer, client) = (cluster.peer_port(seat), cluster.client_port(seat));
        for (old, port) in [(old.peer, peer), (old.client, client)] {
            let old = format!(":{}\"", old.rsplit(':').next().unwrap());
            cluster.edit(&format!("{folder}/node.toml"), &old, &format!(":{port}\""));
        }
        file.addresses[seat].peer = format!("127.0.0.1:{peer}");
        file.addresses[seat].client = format!("http://127.0.0.1:{client}");
    }
    for folder in ["", "node-0/", "node-1/", "node-2/", "node-3/"] {
        fs::write(cluster.path(&format!(".tidelog/{folder}cluster.toml")), file.to_toml()).unwrap();
    }
    assert!(!file.party_lists().newest().is_empty());
    cluster
}

#[test]
#[ignore = "needs curl, jq and Python packages: run checks/all"]
fn the_tutorial_works_as_it_is_written_on_a_founded_cluster() {
    follow(&FIRST, &founded());
}

#[test]
fn the_commands_of_the_readme_work_on_a_cluster_of_dev_and_on_a_founded_one() {
    let readme = Page("../README.md").text();
    let script = blocks(readme, "sh").nth(1).unwrap().split_once('\n').unwrap().1;
    let script = script.replace("--follow", "--current");
    // A founded cluster has no view keys beside its public file.
    let (paid, told) = ("@payer-0/invoice-1 pay alice 10\n", "name its view.keys with");
    let with_keys = format!("export TIDELOG_VIEW_KEYS=.tidelog/payer-0/view.keys\n{script}");
    for (mut cluster, script, last_words) in [
        (Cluster::created(4), &script, paid),
        (founded(), &with_keys, paid),
        (founded(), &script, "!foreign payer-0\n"),
    ] {
        cluster.start_all();
        let _gateway = super::harness::start(&cluster, &[]);
        let output = File::create(cluster.path("output")).unwrap();
        assert!(Terminal::open(&cluster, script, output).shell.0.wait().unwrap().success());
        let said = fs::read_to_string(cluster.path("output")).unwrap();
        assert!(said.contains("valid: paid by payer-0 under the key invoice-1"), "{said}");
        assert!(said.ends_with(last_words), "{said}");
        let errors = fs::read_to_string(cluster.path("errors")).unwrap();
        assert_eq!(errors.contains(told), last_words != paid, "{errors}");
    }
}

fn follow(page: &Page, cluster: &Cluster) {
    let (base, gateway) = (cluster.client_port(0), cluster.spare_port());
    let ports = [(7400, base), (7408, gateway), (7409, gateway + 1), (7410, gateway + 2)];
    let page = ports.iter().fold(page.text().to_owned(), |text, (written, free)| {
        text.replace(&format!(":{written}"), &format!(":{free}"))
    });
    for file in blocks(&page, "python").chain(blocks(&page, "xml")) {
        let name = file.split_whitespace().nth(1).unwrap();
        fs::write(cluster.path(name), file).unwrap();
    }
    let steps = steps(&page);
    let (dev, steps) = steps.split_first().unwrap();

    let script = format!("{} --base-port {base}", dev.command);
    let mut first = Terminal::open(cluster, &script, Stdio::piped());
    let said = BufReader::new(first.shell.0.stdout.as_mut().unwrap()).lines();
    dev.check(&Vec::from_iter(said.take(dev.prints.len()).map(Result::unwrap)));

    let script: String =
        steps.iter().map(|it| format!("{}\nprintf {DONE}\n", it.command)).collect();
    let output = File::create(cluster.path("output")).unwrap();
    let mut second = Terminal::open(cluster, &script, output);
    for (number, step) in steps.iter().enumerate() {
        let mut printed = None;
        until(&format!("`{}` ends", step.command), || {
            let has_ended = second.shell.0.try_wait().unwrap().is_some();
            let output = fs::read_to_string(cluster.path("output")).unwrap();
            let own = output.split_inclusive(DONE).nth(number);
            printed = own.and_then(|it| it.strip_suffix(DONE)).map(String::from);
            assert!(printed.is_some() || !has_ended, "`{}` failed", step.command);
            printed.is_some()
        });
        step.check(&Vec::from_iter(printed.unwrap().lines()));
    }
}
