//! Daemons whose output goes to a pipe that nobody drains, as when a collector of logs hangs.

use std::io::{self, PipeReader, Write};
use std::net::TcpStream;

use rustix::io::ioctl_fionbio;
use rustix::process::Signal;

use crate::harness::{Cluster, Process, until};

/// Runs the command with both of its outputs on one pipe, which is full from the start.
pub fn blocked(cluster: &Cluster, args: &[&str]) -> (Process, PipeReader) {
    let (reader, mut writer) = io::pipe().unwrap();
    ioctl_fionbio(&writer, true).unwrap();
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    ioctl_fionbio(&writer, false).unwrap();
    let mut command = cluster.command(args);
    command.stdout(writer.try_clone().unwrap()).stderr(writer);
    (Process(command.spawn().unwrap()), reader)
}

fn assert_stops(mut daemon: Process) {
    daemon.signal(Signal::TERM);
    until("it stops", || daemon.0.try_wait().unwrap().is_some());
    assert!(daemon.0.wait().unwrap().success());
}

fn is_ready(port: u16) -> bool {
    let ask = || {
        let mut socket = TcpStream::connect(("127.0.0.1", port))?;
        socket.set_read_timeout(Some(crate::harness::TIMEOUT))?;
        socket.write_all(b"GET /readyz HTTP/1.0\r\n\r\n")?;
        io::read_to_string(socket)
    };
    ask().is_ok_and(|answer| answer.ends_with("\r\nready\n"))
}

#[test]
fn a_validator_votes_reloads_counts_its_dropped_lines_and_stops() {
    let mut cluster = Cluster::created(4);
    let args = ["node", "--config", ".tidelog/node-0/node.toml", "--log", "trace"];
    let (validator, _pipe) = blocked(&cluster, &args);
    (1..3).for_each(|node| cluster.start(node));
    cluster.until_voting(0);
    validator.signal(Signal::HUP);
    until("it reloads", || cluster.has_metric(0, "tidelog_reloads_total{outcome=\"applied\"} 1"));
    cluster.submit(1, "this needs the vote of validator 0");
    until("it drops lines", || {
        cluster.status(0);
        !cluster.has_metric(0, "tidelog_log_dropped_lines_total 0")
    });
    assert_stops(validator);
}

#[test]
fn a_gateway_serves_and_stops() {
    let cluster = Cluster::running(4);
    let listen = format!("127.0.0.1:{}", cluster.spare_port());
    let args = ["gateway", "--dir", "outbox", "--listen", &listen, "--log", "debug"];
    let args = [&args[..], &crate::gateway::harness::PAYER].concat();
    let (gateway, _pipe) = blocked(&cluster, &args);
    until("it is ready", || is_ready(cluster.spare_port()));
    assert_stops(gateway);
}

#[test]
fn a_dev_cluster_serves_reloads_and_stops() {
    let cluster = Cluster::created(4);
    let (dev, _pipe) = blocked(&cluster, &["dev"]);
    until("its gateway is ready", || is_ready(cluster.spare_port()));
    dev.signal(Signal::HUP);
    until("they reload", || cluster.has_metric(0, "tidelog_reloads_total{outcome=\"applied\"} 1"));
    assert_stops(dev);
}

#[test]
fn a_daemon_that_cannot_start_ends() {
    let cluster = Cluster::created(4);
    let (mut validator, _pipe) = blocked(&cluster, &["node", "--config", "missing.toml"]);
    until("it ends", || validator.0.try_wait().unwrap().is_some_and(|it| it.code() == Some(1)));
}
