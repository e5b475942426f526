//! Standard error and standard output, for a process that must not wait for their readers.
//!
//! A line goes into a queue, and a thread of its own writes it. While the queue is full, new lines are
//! dropped whole and counted. Once the reader has caught up, the log says how many it lacks.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

/// Room for some thousands of lines.
const QUEUE_BYTES: usize = 1 << 20;

/// The log.
pub static STDERR: LazyLock<Output> = LazyLock::new(|| Output::new(io::stderr(), report_gap));
/// What a daemon announces. It may lead to the same pipe as the log.
pub static STDOUT: LazyLock<Output> = LazyLock::new(|| Output::new(io::stdout(), report_gap));

/// Adds the count of the log's dropped lines to a daemon's metrics.
pub fn register(registry: &mut Registry) {
    let help = "Lines that it dropped, because its standard error was blocked";
    registry.register("log_dropped_lines", help, STDERR.0.dropped.clone());
}

fn report_gap(lines: u64) {
    let text = format!("{lines} lines were dropped here, because nobody took them");
    if tracing::dispatcher::has_been_set() { tracing::warn!("{text}") } else { STDERR.line(text) }
}

/// A stream of lines. Each call of [`Write::write`] is one entry, which is written or dropped whole.
pub struct Output(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
    dropped: Counter,
}

#[derive(Default)]
struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// Those of `lines`, and of the one that is being written.
    bytes: usize,
    /// Dropped for lack of room since the last report.
    unreported: u64,
    has_failed: bool,
}

impl Output {
    fn new(sink: impl Write + Send + 'static, report_gap: impl Fn(u64) + Send + 'static) -> Self {
        let shared = Arc::new(Shared::default());
        let writer = shared.clone();
        std::thread::spawn(move || writer.write_all(sink, report_gap));
        Self(shared)
    }

    /// Queues `text` and a line break.
    pub fn line(&self, text: impl std::fmt::Display) {
        self.push(format!("{text}\n").into());
    }

    fn push(&self, line: Vec<u8>) {
        let mut queue = self.0.queue.lock();
        if queue.bytes >= QUEUE_BYTES {
            queue.unreported += 1;
            self.0.dropped.inc();
        } else {
            queue.bytes += line.len();
            queue.lines.push_back(line);
            self.0.changed.notify_all();
        }
    }

    /// Waits until all is written, for `limit` at the most. A process calls this before it ends.
    pub fn drain(&self, limit: Duration) {
        self.0.changed.wait_while_for(&mut self.0.queue.lock(), |it| it.bytes > 0, limit);
    }

    /// Whether the last write has failed, as it does once the terminal or the pipe is closed.
    pub fn has_failed(&self) -> bool {
        self.0.queue.lock().has_failed
    }
}

impl Shared {
    fn write_all(&self, mut sink: impl Write, report_gap: impl Fn(u64)) {
        let mut queue = self.queue.lock();
        loop {
            if let Some(line) = queue.lines.pop_front() {
                let write = || sink.write_all(&line).and_then(|()| sink.flush());
                queue.has_failed = MutexGuard::unlocked(&mut queue, write).is_err();
                self.dropped.inc_by(queue.has_failed.into());
                queue.bytes -= line.len();
                self.changed.notify_all();
            } else if let lines @ 1.. = std::mem::take(&mut queue.unreported) {
                MutexGuard::unlocked(&mut queue, || report_gap(lines));
            } else {
                self.changed.wait(&mut queue);
            }
        }
    }
}

impl Write for &Output {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn lines_beyond_the_queue_are_dropped_whole_and_counted_and_the_gap_is_reported() {
        const LINES: u64 = 10_000;
        let ((reader, writer), (report, reports)) = (io::pipe().unwrap(), mpsc::channel());
        let output = Output::new(writer, move |lines| report.send(lines).unwrap());
        (0..LINES).for_each(|number| output.line(format!("{number:999}")));
        output.drain(Duration::ZERO);
        let dropped = output.0.dropped.get();
        assert!(dropped > LINES / 2, "only {dropped} were dropped");

        let taken = BufReader::new(reader).lines().take((LINES - dropped) as usize);
        let numbers =
            Vec::from_iter(taken.map(|line| line.unwrap().trim().parse::<u64>().unwrap()));
        assert!(numbers[0] == 0 && numbers.is_sorted_by(|a, b| a < b));
        assert_eq!(reports.recv(), Ok(dropped));
    }
}
