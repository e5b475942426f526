//! Tidelog's validators on a seeded network, clock and disk, and the lies they must survive.
//!
//! The state machines, the stores and the glue between them are the ones that `tidelog` runs. Only
//! what lies outside them is played: sockets, threads, the file system, and usually signatures.
//!
//! | to | use |
//! | --- | --- |
//! | tell one story | [`Cluster`] |
//! | let a seed draw the story | [`play`], [`play_all`], or the `tidelog-sim` command |
//! | let a seed damage a running validator | [`play_ailing`], [`play_all_ailing`], or `tidelog-sim --ailing` |
//! | let a seed replace disks and keep their archives | [`play_kept_archives`], [`play_all_kept_archives`], or `tidelog-sim --kept-archives` |
//! | let gateways pay with signed batches meanwhile | [`play_payers`], [`play_all_payers`], or `tidelog-sim --payers` |
//! | let a seed replace disks while few download | [`play_restoring`], [`play_all_restoring`], or `tidelog-sim --restoring` |
//! | let a seed move folders, and put back disks and witnesses | [`play_old_disks`], [`play_all_old_disks`], or `tidelog-sim --old-disks` |
//! | let a seed change keys, members and rules meanwhile | [`play_handovers`], [`play_all_handovers`], or `tidelog-sim --handovers` |
//! | let it add and remove seats too | [`play_resizes`], [`play_all_resizes`], or `tidelog-sim --resizes` |
//! | let mirrors follow, fail and lie meanwhile | [`play_mirrors`], [`play_all_mirrors`], or `tidelog-sim --mirrors` |
//! | let clocks be wrong meanwhile | [`play_time`], [`play_all_time`], or `tidelog-sim --time` |
//! | try a very large committee | [`rehearse`] |
//! | make a validator lie, here or on a real network | [`lies`] |
//!
//! ```
//! let mut cluster = tidelog_sim::Cluster::new(4);
//! let payment = cluster.submit(3, "pay alice 10");
//! cluster.hold_messages_from(3).run_for_blocks(0, 20);
//! cluster.release().run_until_quiet();
//! assert_eq!(cluster.positions_of(payment).len(), 1);
//! ```

mod audit;
mod chains;
mod chaos;
mod clocks;
mod cluster;
mod counting;
mod keys;
pub mod lies;
mod machines;
mod network;
mod parked;
mod payers;
mod rehearsal;
mod scheduler;
mod seeds;
mod shape;
mod truth;
mod vault;
mod witness;
mod world;

pub use audit::{Outcome, Request};
pub use chaos::{
    History, play, play_ailing, play_handovers, play_kept_archives, play_leases, play_mirrors,
    play_mirrors_and_handovers, play_old_disks, play_parking, play_payers, play_resizes,
    play_restoring, play_time,
};
pub use cluster::{Cluster, Cut, EarlierRelease, Scatterer};
pub use machines::Machine;
pub use network::{Conditions, Packet, Payload};
pub use rehearsal::rehearse;
pub use scheduler::Foresight;
pub use seeds::{
    Tally, play_all, play_all_ailing, play_all_handovers, play_all_kept_archives, play_all_leases,
    play_all_mirrors, play_all_mirrors_and_handovers, play_all_old_disks, play_all_parking,
    play_all_payers, play_all_resizes, play_all_restoring, play_all_time,
};
pub use shape::{Shape, Signatures};
pub use world::MirrorTraffic;
