//! `tidelog-sim`: plays seeded histories of a cluster, and replays one that failed.

use std::process::ExitCode;

use clap::{ArgAction, Parser, Subcommand};
use tidelog_core::Thresholds;
use tidelog_sim::{
    play, play_ailing, play_all, play_all_ailing, play_all_handovers, play_all_kept_archives,
    play_all_mirrors, play_all_old_disks, play_all_payers, play_all_restoring, play_handovers,
    play_kept_archives, play_mirrors, play_old_disks, play_payers, play_restoring,
};
use tracing::Level;

/// Plays seeded histories of a Tidelog cluster, and checks every promise in them.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The number of validators. Without it, each seed draws one from 4 to 64.
    #[arg(long, global = true, value_parser = committee_size)]
    nodes: Option<usize>,
    /// Plays the histories in which one validator is damaged while it runs, and gets results late.
    // Finds faults that 100,000 ordinary seeds had passed: a late task in 3 of 1,200 seeds, and a late answer
    // in 20 of 293. Off because it replaces the ordinary histories, and has only 4 or 7 validators. Turn it
    // on after a change to the stores or to retrieval. See
    // journal/bugs/testing/simulator-spared-running-validators.md.
    #[arg(long, global = true, conflicts_with = "nodes")]
    ailing: bool,
    /// Plays the histories in which disks are lost and their archives are kept.
    // Tries how a new disk takes over an old archive; how often that finds a fault was not measured. Off
    // because it replaces the ordinary histories. Turn it on after a change to the archive. See
    // journal/bugs/storage/kept-bucket-restored.md.
    #[arg(long, global = true, conflicts_with_all = ["nodes", "ailing"])]
    kept_archives: bool,
    /// Plays the histories in which gateways pay with signed batches.
    // Runs the gateways' real machine against real validators. Off because it replaces the ordinary histories,
    // which have no gateways. Turn it on after a change to lanes, blocks or chains. See
    // journal/decisions/agreement/carrying-signed-batches.md.
    #[arg(long, global = true, conflicts_with_all = ["nodes", "ailing", "kept_archives"])]
    payers: bool,
    /// Plays the histories in which disks are replaced while few validators download or none.
    // Tries restoring by chunks and the upgrade from programs that released chunks. Off because it replaces the
    // ordinary histories. Turn it on after a change to restoring. See journal/decisions/storage/ending-releases.md.
    #[arg(long, global = true, conflicts_with_all = ["nodes", "ailing", "kept_archives", "payers"])]
    restoring: bool,
    /// Plays the histories in which witnesses fail, folders are moved, and disks are put back.
    // Tries rules X18 and X19 amid other faults. Off because it replaces the ordinary histories. Turn it on
    // after a change to recovery or to the journal. See journal/decisions/recovery/the-witness.md.
    #[arg(long, global = true, conflicts_with_all = ["nodes", "ailing", "kept_archives", "payers", "restoring"])]
    old_disks: bool,
    /// Plays the histories in which keys, members and rules change by handovers.
    // Tries rules H3 to H7 amid other faults. Off because it replaces the ordinary histories. Turn it on after a
    // change to ordering or recovery. See journal/decisions/members/entering-an-epoch-in-place.md.
    #[arg(long, global = true, conflicts_with_all = ["nodes", "ailing", "kept_archives", "payers", "restoring", "old_disks"])]
    handovers: bool,
    /// Plays the histories in which handovers also add and remove seats.
    // Tries rule H12 amid other faults. Off because it replaces the ordinary histories. Turn it on after a
    // change to handovers, retrieval or the stores. See journal/decisions/members/changing-the-number-of-seats.md.
    #[arg(long, global = true, conflicts_with_all = ["nodes", "ailing", "kept_archives", "payers", "restoring", "old_disks", "handovers", "mirrors"])]
    resizes: bool,
    /// Plays the histories in which mirrors follow the log, fail and lie. With `--handovers`, the members change meanwhile.
    // Tries rules U1, U3 and X15 amid other faults. Off because it replaces the ordinary histories. Turn it on
    // after a change to mirroring or retrieval. See journal/decisions/reading/following-without-a-seat.md.
    #[arg(long, global = true, conflicts_with_all = ["nodes", "ailing", "kept_archives", "payers", "restoring", "old_disks"])]
    mirrors: bool,
    /// Plays the histories in which clocks are wrong, and the true time leaps.
    // Tries rules T1 to T5 amid other faults. Off because it replaces the ordinary histories. Turn it on after a change
    // to blocks, ticks or handovers. See journal/decisions/testing/checking-the-time.md.
    #[arg(long, global = true, conflicts_with_all = ["nodes", "ailing", "kept_archives", "payers", "restoring", "old_disks", "handovers", "mirrors"])]
    time: bool,
    /// Plays the histories in which the leases on leavers' pieces end amid faults and handovers.
    // Tries rules H14 and L5 amid other faults. Off because it replaces the ordinary histories, which are shorter than
    // a lease. Turn it on after a change to lanes or handovers. See journal/decisions/members/leases-on-pieces.md.
    #[arg(long, global = true, conflicts_with_all = ["nodes", "ailing", "kept_archives", "payers", "restoring", "old_disks", "handovers", "resizes", "mirrors", "time"])]
    leases: bool,
    /// Plays the histories in which payers scatter their batches over the lanes, and blocks park them.
    // Tries rule X21 amid other faults. Off because it replaces the ordinary histories, which have no payers. Turn it
    // on after a change to blocks, the chunk store or recovery. See
    // journal/decisions/agreement/parking-early-batches.md.
    #[arg(long, global = true, conflicts_with_all = ["nodes", "ailing", "kept_archives", "payers", "restoring", "old_disks", "handovers", "resizes", "mirrors", "time", "leases"])]
    parking: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Plays many histories on all cores.
    Run {
        /// How many.
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
    },
    /// Plays one history, and tells its faults and the validators' warnings.
    Replay {
        /// Its seed.
        seed: u64,
        /// Once for every event that an orderer announces, twice for every message too.
        #[arg(short, long, action = ArgAction::Count)]
        verbose: u8,
    },
    /// Plays one fixed schedule of faults, by default with 1,000 validators.
    Rehearse,
}

fn committee_size(text: &str) -> Result<usize, &'static str> {
    let n = text.parse().ok().filter(|n| Thresholds::SIZES.contains(n));
    n.ok_or("a cluster has 4 to 1,000 validators")
}

fn main() -> ExitCode {
    let Arguments {
        command,
        nodes,
        ailing,
        kept_archives,
        payers,
        restoring,
        old_disks,
        handovers,
        resizes,
        mirrors,
        time,
        leases,
        parking,
    } = Arguments::parse();
    match command {
        Command::Run { seeds, from } => {
            let seeds = from..from.saturating_add(seeds);
            let tally = match (ailing, kept_archives) {
                (true, _) => play_all_ailing(seeds),
                (_, true) => play_all_kept_archives(seeds),
                _ if time => tidelog_sim::play_all_time(seeds),
                _ if leases => tidelog_sim::play_all_leases(seeds),
                _ if parking => tidelog_sim::play_all_parking(seeds),
                _ if payers => play_all_payers(seeds),
                _ if restoring => play_all_restoring(seeds),
                _ if old_disks => play_all_old_disks(seeds),
                _ if handovers && mirrors => tidelog_sim::play_all_mirrors_and_handovers(seeds),
                _ if handovers => play_all_handovers(seeds),
                _ if resizes => tidelog_sim::play_all_resizes(seeds),
                _ if mirrors => play_all_mirrors(seeds),
                _ => play_all(seeds, nodes),
            };
            print!("{tally}");
            if !tally.failures.is_empty() {
                return ExitCode::FAILURE;
            }
        }
        Command::Replay { seed, verbose } => {
            tell([Level::INFO, Level::DEBUG, Level::TRACE][usize::from(verbose.min(2))]);
            let history = match (ailing, kept_archives) {
                (true, _) => play_ailing(seed),
                (_, true) => play_kept_archives(seed),
                _ if time => tidelog_sim::play_time(seed),
                _ if leases => tidelog_sim::play_leases(seed),
                _ if parking => tidelog_sim::play_parking(seed),
                _ if payers => play_payers(seed),
                _ if restoring => play_restoring(seed),
                _ if old_disks => play_old_disks(seed),
                _ if handovers && mirrors => tidelog_sim::play_mirrors_and_handovers(seed),
                _ if handovers => play_handovers(seed),
                _ if resizes => tidelog_sim::play_resizes(seed),
                _ if mirrors => play_mirrors(seed),
                _ => play(seed, nodes),
            };
            println!("{history:?}");
        }
        Command::Rehearse => {
            tell(Level::INFO);
            println!("{:?}", tidelog_sim::rehearse(nodes.unwrap_or(*Thresholds::SIZES.end())));
        }
    }
    ExitCode::SUCCESS
}

/// Prints the validators' logs. They bear the simulated time, so the real one is left out.
fn tell(level: Level) {
    let log = tracing_subscriber::fmt().with_max_level(level).with_ansi(false);
    log.without_time().with_target(false).init();
}
