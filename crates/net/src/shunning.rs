//! For how long a peer has no connection after it has sent what no honest one sends (rule M5).

use std::time::Duration;

use tokio::time::Instant;

const SHORTEST: Duration = Duration::from_secs(20);
const LONGEST: Duration = Duration::from_secs(320);

/// What a peer has sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Offence {
    /// Bytes that are no message. Each return of such a peer lets it flood for a round trip, so a
    /// relapse costs it four times as long.
    #[error("garbage")]
    Garbage,
    /// A false signature or proof. That may be a fault which is being repaired, so its cost stays the same.
    #[error("something false")]
    Falsehood,
}

pub(crate) struct Shunning {
    pub until: Instant,
    length: Duration,
}

impl Shunning {
    pub fn new(now: Instant) -> Self {
        Self { until: now, length: Duration::ZERO }
    }

    /// Returns the length of the shunning, unless one is in force already.
    pub fn impose(&mut self, now: Instant, offence: Offence) -> Option<Duration> {
        let calm = now.checked_duration_since(self.until)?;
        let is_relapse = offence == Offence::Garbage && calm < self.length;
        self.length = if is_relapse { LONGEST.min(4 * self.length) } else { SHORTEST };
        self.until = now + self.length;
        Some(self.length)
    }
}

#[cfg(test)]
mod tests {
    use super::Offence::{Falsehood, Garbage};
    use super::*;

    #[test]
    fn only_garbage_that_comes_soon_after_a_return_makes_the_shunning_longer() {
        let (mut shunning, soon) = (Shunning::new(Instant::now()), SHORTEST / 2);
        let offences =
            [(soon, Garbage); 4].into_iter().chain([(LONGEST, Garbage), (soon, Falsehood)]);
        let lengths = offences.map(|(calm, offence)| {
            let now = shunning.until + calm;
            let length = shunning.impose(now, offence);
            assert_eq!(shunning.impose(now + soon, offence), None);
            length.unwrap().as_secs()
        });
        assert_eq!(Vec::from_iter(lengths), [20, 80, 320, 320, 20, 20]);
    }
}
