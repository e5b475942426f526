//! What a process has used, as Linux counts it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

/// Linux counts a process's time in hundredths of a second.
const TICKS_PER_S: f64 = 100.0;

/// Whose processor time is meant.
#[derive(Clone, Copy)]
pub enum Spender {
    Process(u32),
    /// The commands that this process has run to their end.
    Commands,
}

impl Spender {
    fn seconds(self) -> f64 {
        match self {
            Self::Process(id) => stat(&folder(id)).unwrap().own,
            Self::Commands => stat(&folder(std::process::id())).unwrap().of_children,
        }
    }
}

pub struct Stopwatch {
    spender: Spender,
    spent: f64,
    start: Instant,
}

impl Stopwatch {
    pub fn start(spender: Spender) -> Self {
        Self { spender, spent: spender.seconds(), start: Instant::now() }
    }

    /// The rate and the cost of `count` payments since the start.
    pub fn report(&self, count: usize) -> String {
        let rate = count as f64 / self.start.elapsed().as_secs_f64();
        format!("{rate:.0} tx/s, {:.2} µs each", self.cost(count))
    }

    /// The microseconds of processor time for each of them.
    pub fn cost(&self, count: usize) -> f64 {
        1e6 * (self.spender.seconds() - self.spent) / count as f64
    }
}

/// The seconds of processor time and the name of the thread that has had the most.
pub fn busiest_thread(process: u32) -> (f64, String) {
    let threads = fs::read_dir(folder(process).join("task")).unwrap().flatten();
    let busiest = threads.filter_map(|it| stat(&it.path())).max_by(|a, b| a.own.total_cmp(&b.own));
    busiest.map(|it| (it.own, it.name)).unwrap()
}

pub fn folder_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(it) if it.is_dir() => folder_bytes(&entry.path()),
        file => file.map_or(0, |it| it.len()),
    };
    fs::read_dir(folder).unwrap().flatten().map(size).sum()
}

struct Stat {
    name: String,
    own: f64,
    of_children: f64,
}

fn folder(process: u32) -> PathBuf {
    format!("/proc/{process}").into()
}

fn stat(folder: &Path) -> Option<Stat> {
    let stat = fs::read_to_string(folder.join("stat")).ok()?;
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
    let ticks = |first| fields.split(' ').skip(first).take(2).flat_map(str::parse::<f64>);
    let [own, of_children] = [11, 13].map(|first| ticks(first).sum::<f64>() / TICKS_PER_S);
    Some(Stat { name: name.into(), own, of_children })
}
