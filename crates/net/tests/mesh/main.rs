//! The mesh on real loopback sockets.

mod budgets;
mod delivery;
mod intruders;
mod pair;
mod uploads;
