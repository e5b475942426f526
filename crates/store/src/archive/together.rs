//! Waiting for several calls to a bucket at once.

use std::{panic, thread};

/// What `call` gives for each of the `items`, in their order. A single item takes no thread, so
/// an archive that is simulated replays. Nor does any item once the system has no more threads.
pub(super) fn together<T: Sync, U: Send>(items: &[T], call: impl Fn(&T) -> U + Sync) -> Vec<U> {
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
