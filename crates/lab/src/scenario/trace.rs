//! Traces: CSV files that say how each node's link changes. A row holds until that node's next.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use super::file::Amount;
use super::mistake::Source;
use super::{Link, Mistake, Node};

const HEADER: [&str; 5] = ["second", "node", "up_mbps", "down_mbps", "extra_delay_ms"];

/// Each node's link from each time on.
#[derive(Clone, Debug, Default)]
pub struct Trace(BTreeMap<(Node, Duration), Link>);

impl Trace {
    pub fn parse(text: &str, path: &Path) -> Result<Self, Mistake> {
        let source = Source { path, text };
        let mut reader =
            csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(text.as_bytes());
        if !reader.headers().is_ok_and(|header| header == HEADER.as_slice()) {
            return Err(source.at_byte(0, format!("expected the header {}", HEADER.join(","))));
        }
        let mut rows = BTreeMap::new();
        for row in reader.deserialize::<(Amount, Node, Amount, Amount, Amount)>() {
            let (second, node, up, down, delay) = row.map_err(|error| {
                let offset = error.position().map_or(0, |position| position.byte() as usize);
                let expected =
                    format!("expected five numbers, none negative: {}", HEADER.join(","));
                source.at_byte(offset, expected)
            })?;
            let link =
                Link { up_mbps: Some(up.0), down_mbps: Some(down.0), extra_delay: delay.millis() };
            rows.insert((node, second.seconds()), link);
        }
        Ok(Self(rows))
    }

    /// The row that holds for `node` at `time`, if it has had one.
    pub fn at(&self, node: Node, time: Duration) -> Option<Link> {
        self.0.range((node, Duration::ZERO)..=(node, time)).next_back().map(|(_, link)| *link)
    }

    /// The times of all rows.
    pub fn times(&self) -> impl Iterator<Item = Duration> {
        self.0.keys().map(|(_, time)| *time)
    }
}
