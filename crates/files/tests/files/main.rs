//! Small files on the real file system.

mod owners;
mod syncs;
mod turns;
