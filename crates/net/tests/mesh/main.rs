//! The mesh on real loopback sockets.

mod budgets;
mod calls;
mod delivery;
mod distance;
#[cfg(target_os = "linux")]
mod flapping;
mod hellos;
mod intruders;
mod pair;
mod rosters;
mod twin_keys;
mod uploads;
