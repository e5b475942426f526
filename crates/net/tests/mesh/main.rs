//! The mesh on real loopback sockets.

mod budgets;
mod delivery;
mod distance;
#[cfg(target_os = "linux")]
mod flapping;
mod intruders;
mod pair;
mod twin_keys;
mod uploads;
