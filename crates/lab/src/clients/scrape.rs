//! Reads a validator's `/metrics` every second, as an operator's Prometheus would.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidelog_core::Slot;
use tokio::sync::watch;

use super::Scene;
use super::tally::{next_second_ms, second_between};
use crate::record::{Reconnects, STAGES, Scraped, grown};
use crate::scenario::{Membership, Node};

/// A paused validator takes the connection and never answers.
const TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECTS: &str = "reconnects_total";

/// Scrapes `node` each second, and a last time when `end` is known, by when all receipts are in.
pub async fn scrape(scene: &Scene, node: Node, mut end: watch::Receiver<Option<Slot>>) {
    let every_second = async {
        let request = scene.stage.accesses.direct.get(node, "/metrics")?.timeout(TIMEOUT);
        let members = &scene.stage.scenario.membership;
        let mut last: Option<(u32, Page)> = None;
        scene.sleep_until(0).await;
        loop {
            let is_over = end.borrow().is_some();
            if let Some(page) = fetch(&request).await? {
                let now_ms = scene.now_ms();
                let mut tally = scene.tally.lock();
                let scraped = tally.seen.scraped.entry(node).or_default();
                if let Some((last_ms, before)) = &last {
                    page.since(before).note(scraped, second_between(*last_ms, now_ms), members)?;
                }
                last = Some((now_ms, page));
            } else {
                // One that is away from the start has done all its work since.
                last.get_or_insert((0, Page(BTreeMap::new())));
            }
            if is_over {
                return anyhow::Ok(());
            }
            tokio::select! {
                () = scene.sleep_until(next_second_ms(scene.now_ms())) => {}
                _ = end.changed() => {}
            }
        }
    };
    if let Err(error) = every_second.await {
        scene.fail(format!("cannot read the metrics of node {node}: {error:#}"));
    }
}

/// `None` if the validator is away or busy, which is for the scenario to judge.
async fn fetch(request: &reqwest::RequestBuilder) -> Result<Option<Page>> {
    let request = request.try_clone().expect("it has no body");
    let Ok(response) = request.send().await else { return Ok(None) };
    match response.status().as_u16() {
        200 => Ok(response.text().await.ok().map(|text| Page::parse(&text))),
        429 | 503 => Ok(None),
        status => bail!("it answered with status {status}"),
    }
}

/// The counters of one page, by their name after `tidelog_` and their labels.
struct Page(BTreeMap<(String, Labels), f64>);

type Labels = BTreeMap<String, String>;

impl Page {
    /// No label's value holds a comma or a quote, so nothing is escaped.
    fn parse(text: &str) -> Self {
        let counter = |line: &str| {
            let (series, value) = line.strip_prefix("tidelog_")?.rsplit_once(' ')?;
            let (name, labels) = series.split_once('{').unwrap_or((series, ""));
            ["_total", "_sum", "_count"].iter().find(|end| name.ends_with(*end))?;
            let labels = labels.trim_end_matches('}').split(',').filter_map(|label| {
                let (key, value) = label.split_once('=')?;
                Some((key.into(), value.trim_matches('"').into()))
            });
            Some(((name.into(), labels.collect()), value.parse().ok()?))
        };
        Self(text.lines().filter_map(counter).collect())
    }

    /// How far each counter has risen. If any has fallen, the process is new and all began at zero.
    fn since(&self, before: &Self) -> Self {
        let value = |page: &Self, series| page.0.get(series).copied().unwrap_or(0.0);
        let is_new = before.0.iter().any(|(series, earlier)| value(self, series) < *earlier);
        let rises = self.0.iter().map(|(series, now)| {
            (series.clone(), if is_new { *now } else { now - value(before, series) })
        });
        Self(rises.collect())
    }

    fn get(&self, name: &str, labels: &[(&str, &str)]) -> Result<f64> {
        let labels = labels.iter().map(|&(key, value)| (key.into(), value.into())).collect();
        let series = (name.to_owned(), labels);
        self.0.get(&series).copied().with_context(|| format!("it has no series {series:?}"))
    }

    /// Adds these rises to `second`.
    fn note(&self, scraped: &mut Scraped, second: usize, members: &Membership) -> Result<()> {
        let Scraped { votes, chunks, bulk, useful_download_bytes, receipts, stage_ms, reconnects } =
            scraped;
        for (channel, bytes) in [("control", votes), ("chunks", chunks), ("bulk", bulk)] {
            let sent = self.get("channel_sent_bytes_total", &[("channel", channel)])?;
            let received = self.get("channel_received_bytes_total", &[("channel", channel)])?;
            bytes.add(second, sent as u64, received as u64);
        }
        *grown(useful_download_bytes, second) +=
            self.get("useful_download_bytes_total", &[])? as u64;
        *grown(receipts, second) +=
            self.get("stage_seconds_count", &[("stage", "receipt")])? as u64;
        for (stage, ms) in STAGES.into_iter().zip(stage_ms) {
            let seconds = self.get("stage_seconds_sum", &[("stage", stage)])?;
            *grown(ms, second) += (seconds * 1e3).round() as u64;
        }
        let again = self.0.iter().filter(|((name, _), rise)| name == RECONNECTS && **rise > 0.0);
        for ((_, labels), rise) in again {
            let label = |key| labels.get(key).with_context(|| format!("{RECONNECTS} has no {key}"));
            let (peer, channel) = (label("peer")?.parse()?, label("channel")?.clone());
            let peer = members.ids().find(|(_, id)| id.0 == peer).map_or(peer, |(node, _)| node);
            reconnects.push(Reconnects { second, peer, channel, count: *rise as u64 });
        }
        Ok(())
    }
}
