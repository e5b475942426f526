//! Playing many histories at once.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_core::View;

use crate::{
    History, play, play_ailing, play_handovers, play_kept_archives, play_leases, play_mirrors,
    play_mirrors_and_handovers, play_old_disks, play_parking, play_payers, play_resizes,
    play_restoring, play_time,
};

/// After this many failures the remaining seeds are not played.
const MOST_FAILURES: usize = 20;

/// The results of a range of seeds.
#[derive(Debug, Default)]
pub struct Tally {
    /// How many histories kept every promise.
    pub passed: u64,
    /// The command that replays each of the others.
    pub failures: Vec<String>,
    /// The events of all that passed.
    pub events: u64,
    /// The sum of their hashes. A change that leaves behaviour alone leaves this alone.
    pub hash: u64,
    /// Their blocks.
    pub blocks: u64,
    /// Their saved transactions and passed barriers.
    pub saved: usize,
    /// How many copies of payments counted in them, and how many did not.
    pub copies: [usize; 2],
    /// The longest that one took to converge, and its seed.
    pub slowest: (Duration, u64),
    /// How many of them had each highest view.
    pub highest_views: BTreeMap<View, u64>,
    /// How often each fault struck in them, and each lie was told.
    pub troubles: BTreeMap<&'static str, u64>,
}

/// Plays the history of every seed, on all cores.
pub fn play_all(seeds: Range<u64>, n: Option<usize>) -> Tally {
    let nodes = n.map_or(String::new(), |n| format!(" --nodes {n}"));
    tally(seeds, &nodes, move |seed| play(seed, n))
}

/// The same for the histories of [`play_ailing`].
pub fn play_all_ailing(seeds: Range<u64>) -> Tally {
    tally(seeds, " --ailing", play_ailing)
}

/// Like [`play_all`], for the histories of [`play_kept_archives`].
pub fn play_all_kept_archives(seeds: Range<u64>) -> Tally {
    tally(seeds, " --kept-archives", play_kept_archives)
}

/// Like [`play_all`], for the histories of [`play_payers`].
pub fn play_all_payers(seeds: Range<u64>) -> Tally {
    tally(seeds, " --payers", play_payers)
}

/// Like [`play_all`], for the histories of [`play_restoring`].
pub fn play_all_restoring(seeds: Range<u64>) -> Tally {
    tally(seeds, " --restoring", play_restoring)
}

/// Like [`play_all`], for the histories of [`play_old_disks`].
pub fn play_all_old_disks(seeds: Range<u64>) -> Tally {
    tally(seeds, " --old-disks", play_old_disks)
}

/// Like [`play_all`], for the histories of [`play_handovers`].
pub fn play_all_handovers(seeds: Range<u64>) -> Tally {
    tally(seeds, " --handovers", play_handovers)
}

/// Like [`play_all`], for the histories of [`play_resizes`].
pub fn play_all_resizes(seeds: Range<u64>) -> Tally {
    tally(seeds, " --resizes", play_resizes)
}

/// Like [`play_all`], for the histories of [`play_mirrors`].
pub fn play_all_mirrors(seeds: Range<u64>) -> Tally {
    tally(seeds, " --mirrors", play_mirrors)
}

/// Like [`play_all`], for the histories of [`play_mirrors_and_handovers`].
pub fn play_all_mirrors_and_handovers(seeds: Range<u64>) -> Tally {
    tally(seeds, " --mirrors --handovers", play_mirrors_and_handovers)
}

/// Like [`play_all`], for the histories of [`play_time`].
pub fn play_all_time(seeds: Range<u64>) -> Tally {
    tally(seeds, " --time", play_time)
}

/// Like [`play_all`], for the histories of [`play_leases`].
pub fn play_all_leases(seeds: Range<u64>) -> Tally {
    tally(seeds, " --leases", play_leases)
}

/// Like [`play_all`], for the histories of [`play_parking`].
pub fn play_all_parking(seeds: Range<u64>) -> Tally {
    tally(seeds, " --parking", play_parking)
}

/// `flags` make the command replay a history of `play`.
fn tally(
    seeds: Range<u64>,
    flags: &str,
    play: impl Fn(u64) -> History + Copy + Send + Sync + 'static,
) -> Tally {
    let shared = Mutex::new((seeds, Tally::default()));
    let next_seed = || {
        let (seeds, tally) = &mut *shared.lock();
        seeds.next().filter(|_| tally.failures.len() < MOST_FAILURES)
    };
    let player = || {
        while let Some(seed) = next_seed() {
            // A release build ends at a panic, and then only the thread's name tells the seed.
            let named = thread::Builder::new().name(format!("seed {seed}"));
            let history = named.spawn(move || play(seed)).expect("a thread starts").join();
            let tally = &mut shared.lock().1;
            match history {
                Ok(history) => tally.add(seed, history),
                Err(panic) => {
                    let why = panic.downcast_ref::<String>().and_then(|text| text.lines().next());
                    let command = format!("cargo run -p tidelog-sim -- replay {seed}{flags}");
                    eprintln!("to replay the failure above: {command}");
                    tally.failures.push(format!("{command}  # {}", why.unwrap_or("a panic")));
                }
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(player);
        }
    });
    shared.into_inner().1
}

impl Tally {
    fn add(&mut self, seed: u64, history: History) {
        self.slowest = self.slowest.max((history.slowest_convergence, seed));
        self.passed += 1;
        self.events += history.events;
        self.hash = self.hash.wrapping_add(history.fingerprint);
        self.blocks += history.blocks;
        self.saved += history.saved;
        self.copies = [0, 1].map(|kind| self.copies[kind] + history.copies[kind]);
        *self.highest_views.entry(history.highest_view).or_default() += 1;
        for (name, times) in history.troubles {
            *self.troubles.entry(name).or_default() += times;
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { passed, events, blocks, saved, .. } = self;
        writeln!(f, "{passed} histories kept every promise, and {} did not", self.failures.len())?;
        writeln!(f, "{events} events, {blocks} blocks, {saved} transactions and barriers saved")?;
        writeln!(f, "{} payments counted, and {} copies did not", self.copies[0], self.copies[1])?;
        writeln!(f, "hash of all histories: {:016x}", self.hash)?;
        writeln!(f, "slowest to converge: seed {}, in {:.1?}", self.slowest.1, self.slowest.0)?;
        let views = self.highest_views.iter().map(|(view, count)| format!("{count} to {view}"));
        writeln!(f, "highest view: {}", views.collect::<Vec<_>>().join(", "))?;
        let troubles = self.troubles.iter().map(|(name, times)| format!("{name} {times}"));
        writeln!(f, "faults and lies: {}", troubles.collect::<Vec<_>>().join(", "))?;
        self.failures.iter().try_for_each(|failure| writeln!(f, "{failure}"))
    }
}
