//! How many of one caller's refusals get a line. They cost it nothing, so it could otherwise fill
//! the disk, and so stop everybody's payments.

use std::time::Duration;

use tokio::time::Instant;

/// The refusals that get a line in one [`WINDOW`].
const LINES: u64 = 600;
const WINDOW: Duration = Duration::from_secs(60);

pub struct Allowance {
    window_start: Instant,
    lines: u64,
    omitted: u64,
}

impl Allowance {
    pub fn new() -> Self {
        Self { window_start: Instant::now(), lines: 0, omitted: 0 }
    }

    /// If one more gets a line, how many have had none since the last that did.
    pub fn count(&mut self) -> Option<u64> {
        if self.window_start.elapsed() >= WINDOW {
            (self.window_start, self.lines) = (Instant::now(), 0);
        }
        if self.lines == LINES {
            self.omitted += 1;
            return None;
        }
        self.lines += 1;
        Some(std::mem::take(&mut self.omitted))
    }

    /// Takes back a [count](Self::count) of so many `omitted`, whose line has no room.
    pub fn omit(&mut self, omitted: u64) {
        self.omitted += omitted + 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_refusals_gets_few_lines_and_the_next_line_counts_the_rest() {
        let mut allowance = Allowance::new();
        assert_eq!((0..LINES + 50).filter_map(|_| allowance.count()).count() as u64, LINES);
        tokio::time::advance(WINDOW).await;
        assert_eq!([allowance.count(), allowance.count()], [Some(50), Some(0)]);
    }
}
