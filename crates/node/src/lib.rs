//! A validator or a mirror: the protocol's state machines, driven by real disks, sockets and clocks.
//!
//! A transaction comes in at the [`port`], is given its place by [`ordering`], comes back whole
//! through [`reading`], and leaves at the port again. [`run()`] starts all three from a [`Config`],
//! whose files were written by [`found`].

mod clock;
mod clock_memory;
mod clock_watch;
pub mod config;
mod epochs;
mod error;
pub mod found;
mod halts;
mod hooks;
mod notice;
mod observer;
pub mod ordering;
mod overview;
mod payers;
mod peers;
pub mod port;
mod proving;
mod quota_use;
pub mod reading;
mod refusals;
mod reload;
mod run;
mod status;
mod store_notes;
mod vote_only;
mod warnings;
mod witnessing;

pub use clock::confirm_clock;
pub use config::Config;
pub use error::Error;
pub use hooks::Hooks;
pub use run::{load, run, run_mirror, run_until, stop_signal};
pub use witnessing::{
    Appointment, Gate, Surroundings, appoint, appoint_founders, check_witness, take_word,
};
