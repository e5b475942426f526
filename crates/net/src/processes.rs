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

/// The processes that have been at the other end of one link.
#[derive(Default)]
pub(crate) struct Processes {
    /// The latest is last.
    ids: VecDeque<u64>,
    last_hello: Option<Instant>,
    /// When an earlier id last came back.
    pub overlapped: Option<Instant>,
}

impl Processes {
    /// Takes the hello of a handshake that `began` then.
    pub fn on_hello(&mut self, id: u64, began: Instant, now: Instant) {
        // Of two handshakes that overlap, the later to end may be that of a process which has died.
        if self.last_hello.is_some_and(|last| began < last) {
            return;
        }
        self.last_hello = Some(now);
        if self.ids.back() != Some(&id) && self.ids.contains(&id) {
            self.overlapped = Some(now);
        }
        self.ids.retain(|known| *known != id);
        if self.ids.len() == REMEMBERED {
            self.ids.pop_front();
        }
        self.ids.push_back(id);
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
}
