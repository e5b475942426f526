//! The retention that gateways stated in their terms' counters before protocol 5. The charter of a
//! cut-over proposes it, and nothing else reads it.

use std::time::Duration;

use tidelog_core::Term;

/// A counter that states a retention is t·2²⁹ + r·2¹³ + flags·2¹⁰, with t from 1.
const TAKEOVER: u64 = 1 << 29;
const RETENTION: u64 = 1 << 13;
const LOWEST_FLAG: u64 = 1 << 10;
/// Below this, r is in seconds. From here on each step is an hour.
const HOUR: u64 = 3600;

/// The retention that the writer of `term` has stated, if that term began before protocol 5. It
/// holds for the whole chain if a batch of that term that is not empty has counted.
pub fn retention_stated_by(Term { counter, .. }: Term) -> Option<Duration> {
    let code = counter % TAKEOVER / RETENTION;
    let seconds = if code < HOUR { code } else { (code + 1 - HOUR) * HOUR };
    let is_statement = counter >= TAKEOVER && counter.is_multiple_of(LOWEST_FLAG);
    is_statement.then_some(Duration::from_secs(seconds))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_of_c7995528_states_its_retention_and_one_of_an_earlier_gateway_states_none() {
        let stated = |counter| retention_stated_by(Term { counter, ..Term::default() });
        let three_days = (5 << 29) + ((3599 + 72) << 13) + (1 << 12);
        assert_eq!(stated(three_days), Some(Duration::from_hours(72)));
        assert_eq!(stated((1 << 29) + (90 << 13)), Some(Duration::from_secs(90)));
        assert_eq!([0, 1024, three_days + 1].map(stated), [None; 3]);
    }
}
