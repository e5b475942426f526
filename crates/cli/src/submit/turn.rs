//! One run of `--lines` at a time for each key. Two that were under way together would take each other's
//! keys in turns, and if their lines differ, pay some twice and others not at all.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use tidelog_core::{Digest, Hasher};
use tokio::time::{Instant, sleep};

use crate::state;

const ASK_EVERY: Duration = Duration::from_millis(100);

/// This user's other runs under the same key wait until it is dropped.
pub(super) struct Turn {
    _lock: Option<File>,
}

impl Turn {
    /// It gives up after `patience`. Where no lock can be had, as on a read-only disk, it says so and goes on.
    pub async fn take(cluster: Digest, key: &str, patience: Duration) -> Result<Self> {
        let name = Hasher::new(&cluster.0).bytes(key.as_bytes()).finish().to_string();
        let folder = state::of_submit().ok_or_else(|| io::Error::other("HOME is not set"));
        let file = match folder.and_then(|it| open(&it.join(state::RUNS), &name)) {
            Ok(file) => file,
            Err(error) => return Ok(Self::unguarded(&error)),
        };
        let end = Instant::now() + patience;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self { _lock: Some(file) }),
                Err(TryLockError::Error(error)) => return Ok(Self::unguarded(&error)),
                Err(TryLockError::WouldBlock) if Instant::now() < end => sleep(ASK_EVERY).await,
                Err(TryLockError::WouldBlock) => bail!(
                    "another run with the key {key} is still under way, so nothing was sent\n\
                     remedy: run this again when that has ended, or stop it"
                ),
            }
        }
    }

    fn unguarded(error: &io::Error) -> Self {
        eprintln!(
            "cannot lock the state folder ({error}), so start no other run with this key meanwhile"
        );
        Self { _lock: None }
    }
}

fn open(folder: &Path, name: &str) -> io::Result<File> {
    fs::create_dir_all(folder)?;
    File::create(folder.join(name))
}
