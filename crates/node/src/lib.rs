//! A validator: the protocol's state machines, driven by real disks, sockets and clocks.

pub mod config;
pub mod found;
pub mod port;
pub mod reading;

pub use config::Config;
