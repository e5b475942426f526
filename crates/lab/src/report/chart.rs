//! Lines over time, as SVG.
//!
//! Results are kept in the repository, so a line has no more points than its panel can show.

use std::collections::BTreeSet;

use maud::{Markup, PreEscaped};
use plotters::coord::Shift;
use plotters::prelude::{
    AreaSeries, ChartBuilder, Color, DrawingArea, DrawingAreaErrorKind, FontStyle, IntoDrawingArea,
    IntoFont, LineSeries, RGBColor, Rectangle, SVGBackend, TextStyle, WHITE,
};

use super::table::spelled;
use crate::record::Mark;
use crate::verdict::Window;
use crate::words::figure;

/// The width of every plot.
pub const WIDTH: u32 = 960;

pub const BLUE: RGBColor = RGBColor(0x0b, 0x6f, 0xb8);
pub const TEAL: RGBColor = RGBColor(0x12, 0xa0, 0x90);
pub const AMBER: RGBColor = RGBColor(0xe0, 0x8a, 0x00);
pub const RED: RGBColor = RGBColor(0xd1, 0x38, 0x3d);
pub const VIOLET: RGBColor = RGBColor(0x5b, 0x4b, 0xb7);
pub const GREY: RGBColor = RGBColor(0x8d, 0x99, 0xa6);
const INK: RGBColor = RGBColor(0x3a, 0x47, 0x54);

const TITLE_HEIGHT: u32 = 36;
const PLOT_HEIGHT: u32 = 230;
const EVENT_ROW: u32 = 15;
/// The room for the labels on the left.
const LEFT: u32 = 76;
const PIXELS_A_POINT: u32 = 3;

/// With more events than this, shading them would only stripe the plot.
const MAX_SHADED: usize = 6;

pub type Canvas<'a> = DrawingArea<SVGBackend<'a>, Shift>;
pub type Drawn = Result<(), DrawingAreaErrorKind<std::io::Error>>;

/// One named line. It has a gap where a value is `None`, and an infinite one touches the top.
pub struct Line {
    pub name: &'static str,
    pub colour: RGBColor,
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
    /// A line for a panel `width` wide, each point being `value` over an equal part of the run.
    pub fn line(
        &self,
        name: &'static str,
        colour: RGBColor,
        width: u32,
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

/// Some lines on one pair of axes. Time runs to the right, and values rise from zero to `top`.
pub struct Panel<'a> {
    pub lines: &'a [Line],
    pub top: f64,
    /// The events that are shaded.
    pub marks: Vec<&'a Mark>,
    pub has_labels: bool,
}

impl Panel<'_> {
    pub fn draw(&self, canvas: &Canvas, timeline: Timeline<'_>) -> Drawn {
        let (end, top) = (timeline.seconds as f64, self.top);
        let mut builder = ChartBuilder::on(canvas);
        if self.has_labels {
            builder.y_label_area_size(LEFT).x_label_area_size(28).margin_top(8);
        }
        let mut chart = builder.build_cartesian_2d(0.0..end, 0.0..top)?;
        let span = |from, until, colour| Rectangle::new([(from, 0.0), (until, top)], colour);
        chart.draw_series([span(timeline.load_seconds, end, GREY.mix(0.12).filled())])?;
        chart.draw_series(
            self.marks.iter().map(|it| span(it.from, it.until, VIOLET.mix(0.1).filled())),
        )?;
        (chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(GREY.mix(0.25)))
        .y_labels(if self.has_labels { 7 } else { 1 })
        .axis_style(WHITE)
        .label_style(small())
        .x_label_formatter(&|second| format!("{second} s"))
        .y_label_formatter(&|value| figure(*value))
        .draw()?;
        // The areas go from the highest down, and the other lines over them.
        let of = |style| self.lines.iter().filter(move |line| line.style == style);
        for line in of(Style::Area).rev().chain(of(Style::Stroke)) {
            for run in line.points.split(|(_, value)| value.is_none()).filter(|it| !it.is_empty()) {
                let points = run.iter().filter_map(|&(time, it)| Some((time, it?.clamp(0.0, top))));
                match line.style {
                    Style::Area => chart.draw_series(AreaSeries::new(points, 0.0, line.colour))?,
                    Style::Stroke => {
                        chart.draw_series(LineSeries::new(points, line.colour.stroke_width(2)))?
                    }
                };
            }
        }
        Ok(())
    }
}

/// The style of all text but titles.
pub fn small() -> TextStyle<'static> {
    ("sans-serif", 14).into_font().color(&INK)
}

/// A whole picture: its title, a legend of `lines`, and below them what `body` draws.
pub fn picture(
    title: &str,
    lines: &[Line],
    height: u32,
    body: impl Fn(&Canvas) -> Drawn,
) -> Markup {
    let mut svg = String::new();
    let mut draw = || {
        let all =
            SVGBackend::with_string(&mut svg, (WIDTH, TITLE_HEIGHT + height)).into_drawing_area();
        all.fill(&WHITE)?;
        all.draw_text(
            title,
            &("sans-serif", 17, FontStyle::Bold).into_font().color(&INK),
            (12, 11),
        )?;
        let mut x = WIDTH as i32 - 8;
        for line in lines.iter().rev() {
            x -= 30 + 6 * line.name.len() as i32;
            all.draw(&Rectangle::new([(x, 13), (x + 10, 23)], line.colour.filled()))?;
            all.draw_text(&spelled(line.name), &small(), (x + 15, 13))?;
        }
        body(&all.margin(TITLE_HEIGHT, 0, 0, 20))?;
        all.present()
    };
    draw().expect("a string takes all that is written to it");
    PreEscaped(svg)
}

/// `lines` on one pair of axes, under a row for each kind of event.
pub fn chart(title: &str, timeline: Timeline<'_>, lines: &[Line]) -> Markup {
    let kinds = BTreeSet::from_iter(timeline.marks.iter().map(|mark| &mark.kind));
    let rows = EVENT_ROW * kinds.len() as u32;
    let shaded = if timeline.marks.len() <= MAX_SHADED { timeline.marks } else { &[] };
    let panel = Panel {
        lines,
        top: highest(lines) * 1.05,
        marks: shaded.iter().collect(),
        has_labels: true,
    };
    picture(title, lines, rows + PLOT_HEIGHT, |canvas| {
        let plot_width = f64::from(canvas.dim_in_pixel().0 - LEFT);
        let x = |time| LEFT as i32 + (plot_width * time / timeline.seconds as f64) as i32;
        for (y, kind) in (0..).step_by(EVENT_ROW as usize).zip(&kinds) {
            canvas.draw_text(kind, &small(), (12, y))?;
            for mark in timeline.marks.iter().filter(|mark| mark.kind == **kind) {
                let corners = [(x(mark.from), y + 1), (x(mark.until) + 1, y + 8)];
                canvas.draw(&Rectangle::new(corners, VIOLET.mix(0.6).filled()))?;
            }
        }
        panel.draw(&canvas.margin(rows, 0, 0, 0), timeline)
    })
}

/// The highest finite value of `lines`, or one if they have none above zero.
pub fn highest<'a>(lines: impl IntoIterator<Item = &'a Line>) -> f64 {
    let values = lines.into_iter().flat_map(|line| &line.points).filter_map(|(_, value)| *value);
    values.filter(|value| value.is_finite() && *value > 0.0).reduce(f64::max).unwrap_or(1.0)
}
