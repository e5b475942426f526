//! Shares the work on one large batch among threads, since a payer's next batch waits for it.

use std::sync::LazyLock;
use std::thread;

/// A thread gets at least this much work, which takes several times as long as to start it.
const BYTES_FOR_A_THREAD: usize = 400_000;
const MOST_THREADS: usize = 8;

/// The results of `work` on consecutive parts of `items`, which together take about as long as to
/// hash so many `bytes` twice. Little work is done in one part, on the calling thread.
pub fn in_parts<T: Sync, R: Send>(
    items: &[T],
    bytes: usize,
    work: impl Fn(&[T]) -> R + Sync,
) -> Vec<R> {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    let threads = match bytes / BYTES_FOR_A_THREAD {
        ..2 => 1,
        wanted => wanted.min(MOST_THREADS).min(*CORES),
    };
    let (mut parts, work) = (items.chunks(items.len().div_ceil(threads).max(1)), &work);
    thread::scope(|scope| {
        let first = parts.next();
        let start = |part| (part, thread::Builder::new().spawn_scoped(scope, move || work(part)));
        let others = Vec::from_iter(parts.map(start)).into_iter();
        let others = others.map(|(part, thread)| {
            thread.ok().and_then(|it| it.join().ok()).unwrap_or_else(|| work(part))
        });
        first.map(work).into_iter().chain(others).collect()
    })
}
