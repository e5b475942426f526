//! What can be tried of a validator inside one process.

mod cluster;
mod commits;
mod config;
mod members;
mod payers;
mod port;
mod resumed;
mod slow_disk;
mod succession;
