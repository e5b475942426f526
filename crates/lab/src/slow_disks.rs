//! Disks and witnesses that take their time, whatever really holds the files.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::sync::OnceLock;

use rustix::fs::{MemfdFlags, memfd_create};

use crate::scenario::Limits;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/slow_syncs.so"));

/// The environment that gives a node or a gateway the delays of `limits`.
pub fn variables(limits: &Limits) -> io::Result<Vec<(&'static str, String)>> {
    if limits.sync_time.is_zero() && limits.witness_time.is_zero() {
        return Ok(Vec::new());
    }
    Ok(vec![
        ("LD_PRELOAD", library_path()?),
        ("TIDELOG_LAB_SYNC_US", limits.sync_time.as_micros().to_string()),
        ("TIDELOG_LAB_WITNESS_US", limits.witness_time.as_micros().to_string()),
    ])
}

/// The library stays in this process's memory, since the run's folder may allow no programs.
fn library_path() -> io::Result<String> {
    static FILE: OnceLock<File> = OnceLock::new();
    let file = match FILE.get() {
        Some(file) => file,
        None => {
            let mut file = File::from(memfd_create("slow_syncs", MemfdFlags::CLOEXEC)?);
            file.write_all(LIBRARY)?;
            FILE.get_or_init(|| file)
        }
    };
    Ok(format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd()))
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn a_sync_and_a_write_to_the_witness_each_take_at_least_their_own_time() {
        let (folder, delay) = (tempfile::tempdir().unwrap(), Duration::from_millis(300));
        for (name, limits) in [
            ("journal", Limits { sync_time: delay, ..Limits::default() }),
            ("witness", Limits { witness_time: delay, ..Limits::default() }),
        ] {
            let (path, began) = (folder.path().join(name), Instant::now());
            File::create(&path).unwrap();
            let synced = Command::new("sync").arg(path).envs(variables(&limits).unwrap()).status();
            assert!(synced.unwrap().success() && began.elapsed() >= delay, "{name}");
        }
    }
}
