//! Whether a validator counts as halted by its disk.
//!
//! A disk that is all but full takes the small writes of a start, and fails the next large one. So after
//! a relapse the validator counts as halted until the disk has worked for a while, or no alert would ever fire.

use std::time::{Duration, Instant};

/// A failure this soon after the disk seemed to work is a relapse. A log that moves writes far more often.
const STEADY: Duration = Duration::from_secs(5);

#[derive(Clone)]
struct Halt {
    why: String,
    is_relapse: bool,
    resumed: Option<Instant>,
}

/// The latest halt, if there has been one.
#[derive(Clone, Default)]
pub(crate) struct Halts(Option<Halt>);

impl Halts {
    /// Returns whether that is news.
    pub fn halt(&mut self, why: String, now: Instant) -> bool {
        let is_news = self.why(now).is_none();
        let is_relapse = self.0.as_ref().is_some_and(|last| {
            last.resumed.map_or(last.is_relapse, |resumed| now - resumed < STEADY)
        });
        self.0 = Some(Halt { why, is_relapse, resumed: None });
        is_news
    }

    /// Returns whether that ends the halt at once.
    pub fn resume(&mut self, now: Instant) -> bool {
        let Some(halt) = self.0.as_mut().filter(|halt| halt.resumed.is_none()) else {
            return false;
        };
        halt.resumed = Some(now);
        !halt.is_relapse
    }

    /// Returns true once, when a relapse is over.
    pub fn settle(&mut self, now: Instant) -> bool {
        let is_over = self.why(now).is_none();
        self.0.take_if(|halt| halt.is_relapse && is_over).is_some()
    }

    pub fn why(&self, now: Instant) -> Option<&str> {
        let halt = self.0.as_ref()?;
        let lasts = halt.resumed.is_none_or(|resumed| halt.is_relapse && now - resumed < STEADY);
        lasts.then_some(&halt.why)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_fails_again_after_each_reopening_is_one_halt() {
        let (mut halts, start) = (Halts::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        assert!(halts.halt("full".into(), at(0)) && !halts.halt("full".into(), at(1)));
        assert!(halts.resume(at(2)));
        assert_eq!(halts.why(at(2)), None);

        for round in 1..20 {
            assert_eq!(halts.halt("full".into(), at(4 * round)), round == 1);
            assert!(!halts.resume(at(4 * round + 1)));
            assert_eq!(halts.why(at(4 * round + 3)), Some("full"));
        }
        assert_eq!(halts.why(at(77) + STEADY), None);
        assert_eq!([81, 82, 83].map(|second| halts.settle(at(second))), [false, true, false]);
        assert!(halts.halt("full".into(), at(100)) && halts.resume(at(101)));
    }
}
