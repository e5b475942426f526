//! Lines over time, as SVG.
//!
//! Results are kept in the repository, so size matters: a line is one path in whole pixels, each
//! step relative to the last, and has no more points than its frame can show.

use maud::{Markup, PreEscaped, html};

use super::table::spelled;
use crate::record::Mark;
use crate::verdict::Window;
use crate::words::{figure, nodes};

/// The width of every plot.
pub const WIDTH: f64 = 960.0;

pub const BLUE: &str = "#0b6fb8";
pub const TEAL: &str = "#12a090";
pub const AMBER: &str = "#e08a00";
pub const RED: &str = "#d1383d";
pub const VIOLET: &str = "#5b4bb7";
pub const GREY: &str = "#8d99a6";

const LEFT: f64 = 64.0;
const PLOT_HEIGHT: f64 = 190.0;
const EVENT_ROW: f64 = 15.0;
const PIXELS_A_POINT: f64 = 3.0;

/// With more events than this, shading them would only stripe the plot.
const MAX_SHADED: usize = 6;

const STYLE: &str = "svg text{font:11px system-ui,sans-serif;fill:#566370}\
    svg .title{font-size:14px;font-weight:600;fill:#16222e}\
    svg .line{fill:none;stroke-width:1.6;stroke-linejoin:round;stroke-linecap:round}\
    svg .grid{stroke:#e5e9ee}svg .event{fill:#8a5cd6}";

/// One named line. It has a gap where a value is `None`, and an infinite one touches the top.
pub struct Line {
    pub name: &'static str,
    pub colour: &'static str,
    pub style: Style,
    pub points: Vec<(f64, Option<f64>)>,
}

/// How a line is drawn.
#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    Stroke,
    /// Filled down to zero. Each area of a stack holds the sum of its own part and those below.
    Area,
}

/// The time that plots show.
#[derive(Clone, Copy)]
pub struct Timeline<'a> {
    /// The whole run, settling included.
    pub seconds: usize,
    /// Where settling begins.
    pub load_seconds: f64,
    pub marks: &'a [Mark],
}

impl Timeline<'_> {
    /// A line for a frame `width` wide, each point being `value` over an equal part of the run.
    pub fn line(
        &self,
        name: &'static str,
        colour: &'static str,
        width: f64,
        value: impl Fn(Window) -> Option<f64>,
    ) -> Line {
        let step = self.seconds.div_ceil((width / PIXELS_A_POINT) as usize);
        let points = (0..self.seconds).step_by(step).map(|from| {
            let until = (from + step).min(self.seconds);
            ((from + until) as f64 / 2.0, value(Window { from, until }))
        });
        Line { name, colour, style: Style::Stroke, points: points.collect() }
    }
}

/// A rectangle in which time runs to the right and values rise from zero to `top`.
#[derive(Clone, Copy)]
pub struct Frame {
    pub x: f64,
    pub y: f64,
    pub width: f64,
    pub height: f64,
    pub seconds: f64,
    pub top: f64,
}

impl Frame {
    fn x_of(&self, time: f64) -> f64 {
        (self.x + self.width * (time / self.seconds).min(1.0)).round()
    }

    fn y_of(&self, value: f64) -> f64 {
        (self.y + self.height * (1.0 - (value / self.top).min(1.0))).round()
    }

    /// The outline of the part between two times.
    fn span(&self, from: f64, until: f64) -> String {
        let width = (self.x_of(until) - self.x_of(from)).max(1.0);
        format!("M{} {}h{width}v{}h-{width}z", self.x_of(from), self.y, self.height)
    }

    /// The time of settling, and of `marks`, shaded.
    pub fn backdrop<'a>(&self, load_seconds: f64, marks: impl Iterator<Item = &'a Mark>) -> Markup {
        let spans: String = marks.map(|mark| self.span(mark.from, mark.until)).collect();
        html! {
            path d=(self.span(load_seconds, self.seconds)) fill="#f1f3f6" {}
            @if !spans.is_empty() { path.event d=(spans) opacity=".1" {} }
        }
    }

    /// A horizontal rule at `value`.
    pub fn rule(&self, value: f64) -> Markup {
        html! { path.grid d={ "M" (self.x) " " (self.y_of(value)) "h" (self.width) } {} }
    }

    /// `lines`, drawn in the frame: the areas from the highest down, and then the others over them.
    pub fn draw(&self, lines: &[Line]) -> Markup {
        let of = |style| lines.iter().filter(move |line| line.style == style);
        html! {
            @for line in of(Style::Area).rev() { (self.area(line)) }
            @for line in of(Style::Stroke) { (self.stroke(line)) }
        }
    }

    fn area(&self, line: &Line) -> Markup {
        let at = |time, value: f64| (self.x_of(time) as i32, self.y_of(value.max(0.0)) as i32);
        let mut path = String::new();
        for run in line.points.split(|(_, value)| value.is_none()) {
            let (Some(first), Some(last)) = (run.first(), run.last()) else { continue };
            let mut pen = at(first.0, 0.0);
            path += &format!("M{} {}l", pen.0, pen.1);
            let outline = run.iter().filter_map(|&(time, value)| Some(at(time, value?)));
            for (x, y) in outline.chain([at(last.0, 0.0)]) {
                path += &format!(" {} {}", x - pen.0, y - pen.1);
                pen = (x, y);
            }
        }
        html! { path fill=(line.colour) d=(path.replace(" -", "-")) {} }
    }

    fn stroke(&self, line: &Line) -> Markup {
        let mut path = String::new();
        let mut pen = None;
        for &(time, value) in &line.points {
            let point = value.map(|value| (self.x_of(time) as i32, self.y_of(value) as i32));
            match (pen, point) {
                (None, Some((x, y))) => path += &format!("M{x} {y}l0 0"),
                (Some((x0, y0)), Some((x, y))) => path += &format!(" {} {}", x - x0, y - y0),
                (_, None) => {}
            }
            pen = point;
        }
        html! { path.line stroke=(line.colour) d=(path.replace(" -", "-")) {} }
    }
}

/// A whole picture, with its title and a legend of `lines`.
pub fn picture(title: &str, lines: &[Line], height: f64, body: Markup) -> Markup {
    let mut right = WIDTH - 8.0;
    let legend = lines.iter().rev().map(|line| {
        right -= 30.0 + 6.0 * line.name.len() as f64;
        (right, line)
    });
    html! {
        svg xmlns="http://www.w3.org/2000/svg" viewBox={ "0 0 " (WIDTH) " " (height) } role="img" {
            title { (title) }
            style { (PreEscaped(STYLE)) }
            rect width="100%" height="100%" fill="#fff" {}
            text.title x="12" y="22" { (title) }
            @for (x, line) in legend {
                @match line.style {
                    Style::Stroke => path.line stroke=(line.colour) d={ "M" (x) " 18h14" } {},
                    Style::Area => path fill=(line.colour) d={ "M" (x + 4.0) " 13h10v10h-10z" } {},
                }
                text x=(x + 19.0) y="22" { (spelled(line.name)) }
            }
            (body)
        }
    }
}

/// `lines` on one pair of axes, under a row for each kind of event.
pub fn chart(title: &str, timeline: Timeline<'_>, lines: &[Line]) -> Markup {
    let mut kinds: Vec<&str> = Vec::new();
    for mark in timeline.marks {
        if !kinds.contains(&&*mark.kind) {
            kinds.push(&mark.kind);
        }
    }
    let step = round_step(highest(lines) / 6.0);
    let rules = (highest(lines) / step).ceil() as u32;
    let frame = Frame {
        x: LEFT,
        y: 42.0 + EVENT_ROW * kinds.len() as f64,
        width: WIDTH - LEFT - 20.0,
        height: PLOT_HEIGHT,
        seconds: timeline.seconds as f64,
        top: step * f64::from(rules),
    };
    let bottom = frame.y + frame.height;
    let shaded = if timeline.marks.len() <= MAX_SHADED { timeline.marks } else { &[] };
    let tick = round_step(frame.seconds / 12.0).max(1.0) as usize;
    let body = html! {
        @for (row, kind) in kinds.iter().enumerate() {
            (event_row(Frame { y: 37.0 + EVENT_ROW * row as f64, height: 7.0, ..frame }, kind, timeline))
        }
        (frame.backdrop(timeline.load_seconds, shaded.iter()))
        @for value in (0..=rules).map(|rule| step * f64::from(rule)) {
            (frame.rule(value))
            text x=(LEFT - 8.0) y=(frame.y_of(value) + 4.0) text-anchor="end" { (figure(value)) }
        }
        @for second in (0..=timeline.seconds).step_by(tick) {
            text x=(frame.x_of(second as f64)) y=(bottom + 17.0) text-anchor="middle" { (second) " s" }
        }
        (frame.draw(lines))
    };
    picture(title, lines, bottom + 28.0, body)
}

fn event_row(row: Frame, kind: &str, timeline: Timeline<'_>) -> Markup {
    html! {
        text x=(LEFT - 8.0) y=(row.y + 7.0) text-anchor="end" { (kind) }
        @for mark in timeline.marks.iter().filter(|mark| mark.kind == kind) {
            path.event d=(row.span(mark.from, mark.until)) opacity=".6" {
                title { (kind) " " (nodes(&mark.nodes)) " " (mark.detail) }
            }
        }
    }
}

/// The highest finite value of `lines`, or one if they have none above zero.
pub fn highest<'a>(lines: impl IntoIterator<Item = &'a Line>) -> f64 {
    let values = lines.into_iter().flat_map(|line| &line.points).filter_map(|(_, value)| *value);
    values.filter(|value| value.is_normal()).reduce(f64::max).unwrap_or(1.0)
}

/// The least of 1, 2 and 5 times a power of ten that is at least `value`.
pub fn round_step(value: f64) -> f64 {
    let power = 10_f64.powf(value.log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * power);
    steps.into_iter().find(|&step| step >= value).unwrap_or(10.0 * power)
}
