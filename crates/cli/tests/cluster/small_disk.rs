//! A mounted file system that can really fill up.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind};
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
        self.remount(&format!("size={megabytes}m"));
    }

    /// Fills it so that not even an empty file fits, as on a full XFS.
    pub fn fill_with_empty_files(&self) {
        self.remount("nr_inodes=200");
        let full = (0..).find_map(|it| File::create(self.1.join(it.to_string())).err());
        assert_eq!(full.unwrap().kind(), ErrorKind::StorageFull);
    }

    fn remount(&self, option: &str) {
        let options = format!("remount,{option}");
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
