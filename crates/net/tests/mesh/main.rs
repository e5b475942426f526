//! The mesh on real loopback sockets.

mod budgets;
mod delivery;
mod distance;
mod intruders;
mod pair;
mod twin_keys;
mod uploads;
