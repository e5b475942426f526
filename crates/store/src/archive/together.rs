//! Waiting for several calls to a bucket at once.
//!
//! A server or a link may bear fewer calls than are made. So once one of several has failed they
//! are made singly, and for twice as long each time that going back has failed.

use std::{panic, thread};

use parking_lot::Mutex;

use crate::Result;

/// How many calls must succeed singly after a first failure.
const FIRST_PAUSE: u32 = 16;

/// How many calls are made at once.
pub(super) struct Together {
    most: usize,
    pause: Mutex<Pause>,
}

/// Both count calls that succeed singly.
#[derive(Default)]
struct Pause {
    length: u32,
    left: u32,
}

impl Together {
    pub fn at_most(most: usize) -> Self {
        Self { most, pause: Mutex::default() }
    }

    /// Whether it ever makes more than one call at once.
    pub fn is_ever_wide(&self) -> bool {
        self.most > 1
    }

    /// How many items the next [round](Self::round) may have.
    pub fn width(&self) -> usize {
        if self.pause.lock().left > 0 { 1 } else { self.most }
    }

    /// What `call` gives for each of the `items`, in their order.
    pub fn round<T: Sync, U: Send>(
        &self,
        items: &[T],
        call: impl Fn(&T) -> Result<U> + Sync,
    ) -> Vec<Result<U>> {
        let outcomes = together(items, call);
        self.note(items.len(), outcomes.iter().all(Result::is_ok));
        outcomes
    }

    fn note(&self, calls: usize, have_worked: bool) {
        let mut pause = self.pause.lock();
        if calls == 1 {
            pause.left = pause.left.saturating_sub(have_worked.into());
        } else if !have_worked {
            pause.length = pause.length.saturating_mul(2).max(FIRST_PAUSE);
            pause.left = pause.length;
        } else if calls == self.most {
            pause.length -= pause.length / 16;
        }
    }
}

/// What `call` gives for each of the `items`, in their order. A single item takes no thread, so
/// an archive that is simulated replays. Nor does any item once the system has no more threads.
fn together<T: Sync, U: Send>(items: &[T], call: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let Some((first, others)) = items.split_first() else { return Vec::new() };
    let call = &call;
    thread::scope(|scope| {
        let start = |item| (item, thread::Builder::new().spawn_scoped(scope, move || call(item)));
        let started = Vec::from_iter(others.iter().map(start));
        let mut outcomes = vec![call(first)];
        outcomes.extend(started.into_iter().map(|(item, thread)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause)),
            Err(_) => call(item),
        }));
        outcomes
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_go_singly_for_twice_as_long_each_time_that_a_round_fails() {
        let together = Together::at_most(4);
        for pause in [16, 32, 64] {
            assert_eq!(together.width(), 4);
            together.note(4, false);
            for _ in 0..pause {
                assert_eq!(together.width(), 1);
                together.note(1, false);
                together.note(1, true);
            }
        }
        (0..100).for_each(|_| together.note(4, true));
        together.note(4, false);
        assert!(together.pause.lock().left < 32);
    }
}
