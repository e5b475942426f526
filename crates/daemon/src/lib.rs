//! Two things that a daemon depends on can hang without ever returning an error: the reader of its log,
//! and its disk. With [`log`] it never waits for the first. With a [`DiskWatch`] it can say that it waits
//! for the second. A metric also names its [`release`].

mod disk_watch;
pub mod log;
pub mod release;

pub use self::disk_watch::{DiskHangs, DiskWatch};
