//! What is plotted. Every point is a metric over a short window, so plots and table cannot differ.

use maud::Markup;
use plotters::style::RGBColor;

use super::breakdown::{areas, with_one_download};
use super::chart::{
    AMBER, BLUE, GREY, Line, Panel, RED, TEAL, Timeline, WIDTH, chart, highest, picture, small,
};
use crate::record::Machine;
use crate::scenario::Metric;
use crate::verdict::{Direction, Run, Scope, Window};
use crate::words::figure;

/// One picture.
pub struct Plot {
    /// The stem of its file.
    pub name: &'static str,
    pub svg: Markup,
}

struct Plotter<'a> {
    run: &'a Run,
    timeline: Timeline<'a>,
}

/// Every plot of `run`, in the order of the page.
pub fn draw(run: &Run) -> Vec<Plot> {
    let setting = run.setting();
    let timeline =
        Timeline { seconds: run.seconds(), load_seconds: setting.seconds, marks: &setting.marks };
    let plotter = Plotter { run, timeline };
    let plots = [
        ("throughput", plotter.throughput()),
        ("latency", plotter.latency()),
        ("stages", plotter.stages()),
        ("lag", plotter.spread("Lag of the honest nodes' logs, seconds", Metric::LagSeconds)),
        ("links", plotter.links()),
        ("uplinks", plotter.traffic("uplink", Direction::Up)),
        ("downlinks", plotter.traffic("downlink", Direction::Down)),
        (
            "retransmissions",
            plotter.spread(
                "TCP segments sent again over a link, a second",
                Metric::RetransmissionsPerS,
            ),
        ),
        ("drops", plotter.drops()),
        ("memory", plotter.spread("Memory of an honest node, MB", Metric::RssMb)),
        ("disk", plotter.disk()),
        ("cpu", plotter.spread("Processor use of an honest node, cores", Metric::CpuCores)),
        ("machine", plotter.machine()),
    ];
    let of_gateways = [
        ("gateway-memory", "Memory of a gateway, MB", Metric::GatewayRssMb),
        ("gateway-disk", "Outbox of a gateway, MB", Metric::GatewayDiskMb),
        ("gateway-cpu", "Processor use of a gateway, cores", Metric::GatewayCpuCores),
    ];
    let of_gateways = (of_gateways.into_iter().filter(|_| run.gateways().next().is_some()))
        .map(|(name, title, metric)| (name, plotter.spread(title, metric)));
    plots.into_iter().chain(of_gateways).map(|(name, svg)| Plot { name, svg }).collect()
}

impl Plotter<'_> {
    fn of_clients(&self, name: &'static str, colour: RGBColor, metric: Metric) -> Line {
        let value = |window| self.run.measure(metric, Scope::default(), window);
        self.timeline.line(name, colour, WIDTH, value)
    }

    /// The value below which `share` of the honest nodes lie.
    fn of_nodes(&self, name: &'static str, colour: RGBColor, metric: Metric, share: f64) -> Line {
        let honest = self.run.setting().honest();
        self.timeline.line(name, colour, WIDTH, |window| {
            let values = self.run.measure_each(metric, None, &honest, window);
            let mut values: Vec<_> = values.into_iter().filter_map(|(_, value)| value).collect();
            values.sort_by(f64::total_cmp);
            Some(values[(values.len().checked_sub(1)? as f64 * share) as usize])
        })
    }

    fn throughput(&self) -> Markup {
        let offered = |window| Some(self.run.offered_tx_per_s(window));
        let lines = [
            self.timeline.line("offered", GREY, WIDTH, offered),
            self.of_clients("saved", BLUE, Metric::SavedTxPerS),
        ];
        chart("Transactions a second", self.timeline, &lines)
    }

    fn latency(&self) -> Markup {
        let lines = [
            self.of_clients("slowest", GREY, Metric::SavedMaxMs),
            self.of_clients("99th percentile", AMBER, Metric::SavedP99Ms),
            self.of_clients("median", BLUE, Metric::SavedP50Ms),
        ];
        chart("Milliseconds from due until saved, by when due", self.timeline, &lines)
    }

    fn spread(&self, title: &str, metric: Metric) -> Markup {
        let lines = [
            self.of_nodes("highest", AMBER, metric, 1.0),
            self.of_nodes("median", BLUE, metric, 0.5),
        ];
        chart(title, self.timeline, &lines)
    }

    fn disk(&self) -> Markup {
        let lines = [
            self.of_nodes("all data, highest", AMBER, Metric::DiskMb, 1.0),
            self.of_nodes("all data, median", BLUE, Metric::DiskMb, 0.5),
            self.of_nodes("chunk store, highest", TEAL, Metric::ChunkStoreMb, 1.0),
        ];
        chart("Disk of an honest node, MB", self.timeline, &lines)
    }

    fn drops(&self) -> Markup {
        let lines = [
            self.of_nodes("down, highest", AMBER, Metric::DownDroppedMbps, 1.0),
            self.of_nodes("down, median", BLUE, Metric::DownDroppedMbps, 0.5),
            self.of_nodes("up, highest", RED, Metric::UpDroppedMbps, 1.0),
            self.of_nodes("up, median", TEAL, Metric::UpDroppedMbps, 0.5),
        ];
        chart("Dropped by a link's queues, Mbps", self.timeline, &lines)
    }

    fn machine(&self) -> Markup {
        let busiest = |name, colour, percent: fn(&Machine, Window) -> Option<f64>| {
            self.timeline.line(name, colour, WIDTH, |window| {
                let machines = self.run.records().iter().map(|record| &record.outside.machine);
                machines.filter_map(|machine| percent(machine, window)).reduce(f64::max)
            })
        };
        fn peak(series: &[u32]) -> Option<f64> {
            series.iter().max().map(|&value| value.into())
        }
        let lines = [
            busiest("busy", BLUE, |machine, window| peak(window.of(&machine.busy_percent))),
            busiest("stolen", RED, |machine, window| peak(window.of(&machine.steal_percent))),
            busiest("the lab's part", TEAL, |machine, window| {
                Some(peak(window.of(&machine.lab_cpu_percent))? / f64::from(machine.cores))
            }),
            busiest("waiting for a disk", AMBER, |machine, window| {
                peak(window.of(&machine.io_wait_percent))
            }),
        ];
        chart("The busiest machine, percent of its cores", self.timeline, &lines)
    }

    fn stages(&self) -> Markup {
        let honest = self.run.setting().honest();
        let areas = areas(self.timeline, WIDTH, |window| self.run.stages(&honest, window).1);
        chart("Mean milliseconds at a validator, by when the receipt left", self.timeline, &areas)
    }

    /// Each node's link against its reading and its lag.
    fn links(&self) -> Markup {
        let width = WIDTH / self.columns();
        let of_node = |node| {
            let scope = Scope { load: None, node: Some(node) };
            let of = |metric| move |window| self.run.measure(metric, scope, window);
            [
                self.timeline.line("downlink", GREY, width, |w| self.run.downlink_mbps(node, w)),
                self.timeline.line("reading", BLUE, width, of(Metric::ReadMbps)),
                self.timeline.line("lag", RED, width, of(Metric::LagSeconds)),
            ]
        };
        let mut lines: Vec<_> = (0..self.run.setting().nodes).map(of_node).map(Vec::from).collect();
        let mbps = self.top_during_load(lines.iter().flat_map(|lines| &lines[..2]));
        let lag = highest(lines.iter().map(|lines| &lines[2])).max(5.0).ceil();
        // The lag has a scale of its own, which fills the same height.
        let lags = lines.iter_mut().flat_map(|lines| &mut lines[2].points);
        lags.for_each(|(_, value)| *value = value.map(|seconds| seconds / lag * mbps));
        let title = format!(
            "Each node's link against its reading (0 to {} Mbps) and its lag (0 to {} s)",
            figure(mbps),
            figure(lag)
        );
        self.for_each_node(&title, &lines, mbps)
    }

    /// What each node's link carried in one direction.
    fn traffic(&self, name: &str, way: Direction) -> Markup {
        let width = WIDTH / self.columns();
        let link = |node, window| self.run.link_breakdown(node, way, window).map(with_one_download);
        let of_node = |node| areas(self.timeline, width, |window| link(node, window));
        let areas: Vec<_> = (0..self.run.setting().nodes).map(of_node).collect();
        let mbps = self.top_during_load(areas.iter().flatten());
        let title = format!("Each {name}, 0 to {} Mbps", figure(mbps));
        self.for_each_node(&title, &areas, mbps)
    }

    /// Caps lift when the load ends, and the rush that follows would flatten all before it.
    fn top_during_load<'a>(&self, lines: impl Iterator<Item = &'a Line>) -> f64 {
        let end = self.timeline.load_seconds;
        let during_load = |line: &Line| Line {
            points: line.points.iter().copied().filter(|(time, _)| *time < end).collect(),
            ..*line
        };
        highest(&Vec::from_iter(lines.map(during_load))).ceil()
    }

    /// How many nodes' panels stand side by side.
    fn columns(&self) -> u32 {
        if self.run.setting().nodes <= 32 { 4 } else { 8 }
    }

    /// A small panel for each node with its `lines`, all from zero to `top`.
    fn for_each_node(&self, title: &str, lines: &[Vec<Line>], top: f64) -> Markup {
        let (setting, columns) = (self.run.setting(), self.columns());
        let rows = u32::from(setting.nodes).div_ceil(columns);
        let legend = lines.iter().max_by_key(|lines| lines.len()).map_or(&[][..], Vec::as_slice);
        picture(title, legend, rows * (24 + WIDTH / columns / 3), |canvas| {
            let cells = canvas.split_evenly((rows as usize, columns as usize));
            for (node, (cell, lines)) in (0..).zip(cells.iter().zip(lines)) {
                let role = if setting.is_honest(node) { "" } else { ", a liar" };
                cell.draw_text(&format!("node {node}{role}"), &small(), (12, 2))?;
                let marks = setting.marks.iter().filter(|it| it.nodes.contains(&node)).collect();
                let panel = Panel { lines, top, marks, has_labels: false };
                panel.draw(&cell.margin(16, 8, 12, 0), self.timeline)?;
            }
            Ok(())
        })
    }
}
