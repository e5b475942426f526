//! A mounted file system that can really fill up.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// A shell unmounts it once its input ends, and so also if the test is killed.
pub struct SmallDisk(Child, PathBuf);

impl SmallDisk {
    pub fn at(folder: &Path, megabytes: u32) -> Self {
        let script = r#"mkdir "$0" && mount -t tmpfs -o size="$1"m small "$0" && echo mounted && cat && umount -l "$0""#;
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).arg(folder).arg(megabytes.to_string());
        shell.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut disk = Self(shell.spawn().unwrap(), folder.into());
        let said = BufReader::new(disk.0.stdout.take().unwrap()).lines().next();
        assert_eq!(said.unwrap().unwrap(), "mounted");
        disk
    }

    pub fn grow(&self, megabytes: u32) {
        let options = format!("remount,size={megabytes}m");
        assert!(
            Command::new("mount").args(["-o", &options]).arg(&self.1).status().unwrap().success()
        );
    }
}

impl Drop for SmallDisk {
    /// Waiting closes the shell's input first.
    fn drop(&mut self) {
        _ = self.0.wait();
    }
}
