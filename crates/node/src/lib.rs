//! A validator: the protocol's state machines, driven by real disks, sockets and clocks.

pub mod config;
pub mod found;

pub use config::Config;
