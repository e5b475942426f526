//! What can be tried of a validator inside one process.

mod config;
mod port;
