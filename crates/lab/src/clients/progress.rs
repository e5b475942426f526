//! Live progress on standard error: one line that is redrawn on a terminal, and plain lines in a log.

use std::io::{IsTerminal, stderr};

use super::Scene;
use super::scene::CLEAR_LINE;
use crate::record::{Histogram, Seen};
use crate::scenario::{Node, Scenario};
use crate::verdict::Window;
use crate::words::{self, count, figure};

/// In a log, a line is printed this often.
const SECONDS_A_LINE: usize = 10;

/// On a terminal, rates are means over this many seconds.
const SECONDS_A_MEAN: usize = 2;

/// Shows how this machine's clients and nodes are doing, and the events as they begin, for ever.
pub async fn show(scene: &Scene) {
    let terminal = stderr().is_terminal();
    for second in 0.. {
        // A little into the second, so that its statuses are in.
        scene.sleep_until(second as u32 * 1000 + 200).await;
        let episodes = scene.stage.scenario.episodes.iter();
        for episode in episodes.filter(|episode| episode.from.as_secs() == second as u64) {
            let (fault, nodes) = (&episode.fault, words::nodes(&episode.nodes));
            let until = figure(episode.until.as_secs_f64());
            scene.say(
                format!("{} {nodes} until {until} s  {}", fault.name(), fault.detail()).trim(),
            );
        }
        let changes = scene.stage.scenario.membership.changes.iter();
        for change in changes.filter(|change| change.at.as_secs() == second as u64) {
            scene.say(&format!("change: {}", words::change(change)));
        }
        let over = |seconds| {
            let window = Window { from: second - second.min(seconds), until: second };
            let Scenario { vote_only, membership, .. } = &*scene.stage.scenario;
            line(
                &scene.tally.lock().seen,
                &Vec::from_iter(vote_only.iter().copied().chain(membership.all_shards())),
                window,
                offered(scene, window),
            )
        };
        if terminal && second > 0 {
            eprint!("{CLEAR_LINE}{second:>4} s  {}", over(SECONDS_A_MEAN));
        } else if second > 0 && second % SECONDS_A_LINE == 0 {
            scene.say(&over(SECONDS_A_LINE));
        }
    }
}

/// The mean rate that the scenario asks of this machine's clients, whether or not they can send it.
fn offered(scene: &Scene, window: Window) -> f64 {
    let (from, until) = (window.from as f64, window.until as f64);
    let sources = scene.traffic.sources().iter();
    let due = sources.filter(|source| scene.stage.local.contains(&source.node)).map(|source| {
        let load = &scene.stage.scenario.loads[source.load];
        let seconds = load.until.as_secs_f64().min(until) - load.from.as_secs_f64().max(from);
        source.tx_per_s * seconds.max(0.0)
    });
    due.sum::<f64>() / (until - from)
}

fn line(seen: &Seen, without_log: &[Node], window: Window, offered: f64) -> String {
    let (mut saved, mut waiting, mut latency) = (0, 0, Histogram::default());
    for group in &seen.groups {
        saved += window.total(&group.saved);
        waiting += group.unanswered();
        window.of(&group.latency).iter().for_each(|second| latency.merge(second));
    }
    let reading = || seen.statuses.iter().filter(|(node, _)| !without_log.contains(node));
    let newest = || reading().filter_map(|(_, statuses)| statuses.iter().flatten().last());
    let ordered = newest().map(|status| status.ordered.0).max().unwrap_or(0);
    let retrieved = newest().map(|status| status.retrieved.0).min().unwrap_or(0);
    let median = latency.quantile(0.5, latency.count());
    format!(
        "saved {} of {} tx/s{}, {} in flight, slots {}/{}",
        figure(window.per_second(saved)),
        figure(offered),
        median.map(|ms| format!(" in {} ms", figure(ms))).unwrap_or_default(),
        count(waiting),
        count(retrieved),
        count(ordered)
    )
}
