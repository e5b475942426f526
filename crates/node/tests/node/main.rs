//! The parts of a validator that can be tried without a cluster.

mod config;
