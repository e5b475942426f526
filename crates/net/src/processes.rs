//! Noticing that two processes use one validator's key (rule M7).
//!
//! Each process makes up a random id when it starts, and gives it in every hello. A restart changes
//! the id for good. So if an earlier id comes back, its process was alive all the while that the
//! other was connected. Two processes with one key keep displacing each other's connections, and so
//! this is seen within seconds.

use std::collections::VecDeque;
use std::time::Instant;

/// How many ids are remembered. An intruder may give a new one each time, but it can connect only a
/// few times before the rightful process is back.
const REMEMBERED: usize = 32;

/// What its handshakes show of one process.
struct Life {
    id: u64,
    /// It had started by then: its first handshake ended.
    started_by: Instant,
    /// It was alive after this: its latest handshake began.
    alive_after: Instant,
}

/// The processes that have been at the other end of one link.
#[derive(Default)]
pub(crate) struct Processes {
    /// The latest is last.
    lives: VecDeque<Life>,
    /// When two of them were last both alive.
    pub overlapped: Option<Instant>,
}

impl Processes {
    /// Takes the hello of a handshake that `began` then.
    pub fn on_hello(&mut self, id: u64, began: Instant, now: Instant) {
        let known = self.lives.iter().position(|life| life.id == id);
        let mut life = known.and_then(|at| self.lives.remove(at)).unwrap_or(Life {
            id,
            started_by: now,
            alive_after: began,
        });
        life.alive_after = life.alive_after.max(began);
        // The order of hellos alone proves nothing, since the last may be from a process that has just died.
        let overlap = |other: &Life| {
            let both_alive = life.alive_after.min(other.alive_after);
            let overlaps =
                life.started_by < other.alive_after && other.started_by < life.alive_after;
            overlaps.then_some(both_alive)
        };
        self.overlapped = self.overlapped.max(self.lives.iter().filter_map(overlap).max());
        if self.lives.len() == REMEMBERED {
            self.lives.pop_front();
        }
        self.lives.push_back(life);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Whether hellos show two processes. Each has an id, and the seconds at which it began and ended.
    fn shows_two(hellos: &[(u64, u64, u64)]) -> bool {
        let (start, mut processes) = (Instant::now(), Processes::default());
        let at = |second| start + Duration::from_secs(second);
        hellos.iter().for_each(|&(id, began, ended)| processes.on_hello(id, at(began), at(ended)));
        processes.overlapped.is_some()
    }

    #[test]
    fn only_a_process_that_outlives_its_successor_shows_two() {
        assert!(shows_two(&[(1, 0, 1), (2, 2, 3), (3, 4, 5), (1, 6, 7)]));
        assert!(!shows_two(&[(1, 0, 1), (1, 2, 3), (2, 4, 5), (2, 6, 7), (3, 8, 9)]), "restarts");
        assert!(!shows_two(&[(1, 0, 1), (2, 3, 4), (1, 2, 5), (2, 6, 7)]), "a late hello");
        assert!(!shows_two(&[(2, 3, 4), (1, 2, 5), (2, 6, 7)]), "a late first hello");
    }

    #[test]
    fn a_thief_cannot_hide_the_owner_by_ending_a_handshake_during_each_of_the_owners() {
        assert!(shows_two(&[(1, 0, 1), (2, 2, 3), (2, 4, 6), (1, 5, 7)]));
    }
}
