//! The interfaces through which the whole log is read. Each must give every payment once, where its payer was told.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use tidelog_client::Select;
use tidelog_core::{Position, Slot};
use tidelog_gateway::api::ReadRequest;

use crate::gateway::{self, App};
use crate::harness::Cluster;
use crate::load::{self, Load};
use crate::postgres::Postgres;

/// The payments that a read has yet to give. It must have given all when this is dropped.
pub struct Expected<'a> {
    load: Load,
    positions: &'a [Position],
    last: Option<Position>,
    count: usize,
}

impl<'a> Expected<'a> {
    pub fn new(load: Load, positions: &'a [Position]) -> Self {
        Self { load, positions, last: None, count: 0 }
    }

    fn take(&mut self, position: Position, key: &str, data: &[u8]) {
        let number = load::number(key);
        assert!(self.last.replace(position) < Some(position));
        assert!(self.positions[number] == position && self.load.data(number) == data);
        self.count += 1;
    }
}

impl Drop for Expected<'_> {
    fn drop(&mut self) {
        assert!(self.count == self.positions.len() || std::thread::panicking());
    }
}

pub async fn library(cluster: &Cluster, mut expected: Expected<'_>) {
    let select = Select { current: true, ..Select::default() };
    let mut reader = gateway::direct(cluster, 0).entries(select);
    while let Some(page) = reader.next().await {
        for entry in page.unwrap().entries {
            let key = str::from_utf8(entry.key().unwrap()).unwrap();
            expected.take(entry.position, key, &entry.data());
        }
    }
}

pub async fn grpc(app: &App, mut expected: Expected<'_>) {
    let request = ReadRequest { current: true, parts: true, ..ReadRequest::default() };
    let mut pages = app.grpc().read(request).await.unwrap().into_inner();
    while let Some(page) = pages.message().await.unwrap() {
        for it in page.entries {
            expected.take(Position { slot: Slot(it.slot), index: it.index }, &it.key, &it.data);
        }
    }
}

pub async fn http(app: &App, mut expected: Expected<'_>) {
    #[derive(serde::Deserialize)]
    struct Page<'a> {
        #[serde(borrow)]
        entries: Vec<Entry<'a>>,
        next: u64,
    }

    #[derive(serde::Deserialize)]
    struct Entry<'a> {
        slot: Slot,
        index: u32,
        key: &'a str,
        data: &'a str,
    }

    let mut from = 0;
    while expected.count < expected.positions.len() {
        let response = app.get(&format!("/v1/log?from={from}&limit=50000")).send().await.unwrap();
        let body = response.error_for_status().unwrap().bytes().await.unwrap();
        let Page { entries, next } = serde_json::from_slice(&body).unwrap();
        for Entry { slot, index, key, data } in entries {
            expected.take(Position { slot, index }, key, &STANDARD.decode(data).unwrap());
        }
        from = next;
    }
}

/// `tidelog read`.
pub fn command(cluster: &Cluster, mut expected: Expected<'_>) {
    let mut child = cluster.command(&["read", "--current"]).stdout(Stdio::piped()).spawn().unwrap();
    for line in BufReader::with_capacity(1 << 16, child.stdout.take().unwrap()).lines() {
        let line = line.unwrap();
        let (position, rest) = line.split_once('@').unwrap();
        let (key, data) = rest.strip_prefix("payer-0/").unwrap().split_once(' ').unwrap();
        expected.take(position.parse().unwrap(), key, data.as_bytes());
    }
    assert!(child.wait().unwrap().success());
}

pub fn check_table(postgres: &Postgres, mut expected: Expected<'_>) {
    let rows = "SELECT slot || '.' || index, encode(key, 'escape'), encode(data, 'escape') \
                FROM tidelog ORDER BY slot, index";
    for row in postgres.query(rows).lines() {
        let [position, key, data] = Vec::from_iter(row.split('|'))[..] else { panic!("{row}") };
        expected.take(position.parse().unwrap(), key, data.as_bytes());
    }
}
