//! A span of whole seconds, and the part of a series that falls in it.

use crate::record::Histogram;

/// The seconds from `from` up to `until`; never none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Window {
    /// The first.
    pub from: usize,
    /// The one after the last.
    pub until: usize,
}

impl Window {
    /// The load, the settling and the audit. It is of no use for a rate.
    pub const ALWAYS: Self = Self { from: 0, until: usize::MAX };

    /// The whole seconds between two times, or else the second in which the first time lies.
    pub fn within(from: f64, until: f64) -> Self {
        let whole = Self { from: from.ceil() as usize, until: until as usize };
        if whole.from < whole.until { whole } else { Self::second(from as usize) }
    }

    /// One second.
    pub fn second(second: usize) -> Self {
        Self { from: second, until: second + 1 }
    }

    /// Whether `second` is one of its own.
    pub fn contains(self, second: usize) -> bool {
        (self.from..self.until).contains(&second)
    }

    /// The part of a series, with an element for each second, that falls in the window.
    pub fn of<T>(self, series: &[T]) -> &[T] {
        &series[self.from.min(series.len())..self.until.min(series.len())]
    }

    /// The sum of a series over the window.
    pub fn total(self, series: &[u64]) -> u64 {
        self.of(series).iter().sum()
    }

    /// A total for the window, as a rate.
    pub fn per_second(self, total: u64) -> f64 {
        total as f64 / (self.until - self.from) as f64
    }

    pub(super) fn merged<'a>(self, series: impl Iterator<Item = &'a Vec<Histogram>>) -> Histogram {
        let mut merged = Histogram::default();
        series.flat_map(|seconds| self.of(seconds)).for_each(|second| merged.merge(second));
        merged
    }
}
