//! The payments of one `SubmitInOrder` stream, of which each may be paid only if all before it are its own.

use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_chain::{Number, Pending, Predecessors};

/// What the driver knows of such a stream. Clones share it.
#[derive(Clone, Default)]
pub struct Sequence(Arc<Mutex<Progress>>);

#[derive(Default)]
struct Progress {
    is_stopped: bool,
    /// Its last new key, and the pending keys that it has repeated since.
    latest: Predecessors,
}

impl Sequence {
    /// Makes it take no new key any more.
    pub fn stop(&self) {
        self.0.lock().is_stopped = true;
    }

    pub fn is_stopped(&self) -> bool {
        self.0.lock().is_stopped
    }

    /// Notes that its next payment is pending under `number`.
    pub(super) fn push(&self, number: Number) {
        let latest = &mut self.0.lock().latest;
        match latest.last_mut().filter(|last| (last.start..=last.end).contains(&number)) {
            Some(last) => last.end = last.end.max(number + 1),
            None => latest.push(number..number + 1),
        }
    }

    /// Those of a new key, which then stands for them.
    pub(super) fn take_predecessors(&self) -> Predecessors {
        std::mem::take(&mut self.0.lock().latest)
    }

    /// Forgets keys that are no longer `pending`. Any that has failed has stopped it.
    pub(super) fn forget_settled(&self, pending: &Pending) {
        self.0.lock().latest.retain(|it| it.end > pending.first_number());
    }
}
