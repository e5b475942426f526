//! A witness is refused if one file system or device holds it and the data, however that is
//! disguised (rule X18).

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use super::configure;
use crate::harness::{Cluster, until};
use crate::storage::config;

/// A cluster with mounts in its folder, which are taken down with it.
struct Machine {
    mounts: Vec<PathBuf>,
    cluster: Cluster,
    /// What a refusal must say of the witness.
    reason: &'static str,
}

impl Machine {
    fn new() -> Self {
        let reason = "is on the data folder's file system";
        Self { mounts: Vec::new(), cluster: Cluster::created(4), reason }
    }

    fn shell(&self, script: &str) {
        let mut shell = Command::new("sh");
        let done = shell.args(["-ec", script]).current_dir(self.cluster.path("")).output().unwrap();
        assert!(done.status.success(), "{script}: {}", String::from_utf8_lossy(&done.stderr));
    }

    fn mount(&mut self, what: &str, at: &str) {
        self.shell(&format!("mkdir -p {at}; mount {what} {at}"));
        self.mounts.push(self.cluster.path(at));
    }

    fn mount_image(&mut self, image: &str, mkfs: &str, at: &str) {
        self.shell(&format!("truncate -s 256M {image}; {mkfs} -q {image}"));
        self.mount(&format!("-o loop {image}"), at);
    }

    fn mount_overlay(&mut self, layers: &str, at: &str) {
        self.shell(&format!("mkdir -p {layers}/lower {layers}/upper {layers}/work"));
        let layers = self.cluster.path(layers);
        let layers = layers.display();
        let options =
            format!("lowerdir={layers}/lower,upperdir={layers}/upper,workdir={layers}/work");
        self.mount(&format!("-t overlay -o {options} overlay"), at);
    }

    /// Whether validator 0 starts with its `data` and its `witness` in these folders.
    fn accepts(&mut self, data: &str, witness: &str) -> bool {
        self.shell(&format!("mkdir -p {data} {witness}"));
        let file = self.cluster.path(&config(0));
        let original = fs::read_to_string(&file).unwrap();
        self.cluster.edit(&config(0), "data = \"data\"", &format!("data = '../../{data}'"));
        configure(&self.cluster, 0, &format!("same_disk = false\nfolder = '../../{witness}'"));
        let known = self.cluster.logged(0).len();
        self.cluster.start(0);
        let mut process = self.cluster.take_process(0).unwrap();
        let mut has_exited = false;
        until("it has judged the place", || {
            has_exited = process.0.try_wait().unwrap().is_some();
            has_exited || self.cluster.get(0, "/v1/status").0 == 200
        });
        let reason = format!("{witness}, {}", self.reason);
        assert!(!has_exited || self.cluster.logged(0)[known..].contains(&reason));
        fs::write(file, original).unwrap();
        !has_exited
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        for mount in self.mounts.iter().rev() {
            _ = Command::new("umount").arg("-l").arg(mount).status();
        }
    }
}

#[test]
#[ignore = "needs root and mount, and btrfs-progs"]
fn a_btrfs_subvolume_is_no_other_file_system_even_if_it_has_a_mount_of_its_own() {
    let mut machine = Machine::new();
    machine.mount_image("image", "mkfs.btrfs", "root");
    machine.shell("btrfs subvolume create root/var; btrfs subvolume create root/notes");
    machine.mount("-o loop,subvol=notes image", "notes");
    machine.mount("-t tmpfs tmpfs", "apart");
    assert!(!machine.accepts("root/var/data", "root/mnt"));
    assert!(!machine.accepts("root/var/data", "notes"));
    assert!(machine.accepts("root/var/data", "apart"));
}

#[test]
#[ignore = "needs root and mount, for a bind mount"]
fn a_bind_mount_is_the_file_system_that_it_shows() {
    let mut machine = Machine::new();
    machine.mount("-t tmpfs tmpfs", "apart");
    machine.shell("mkdir near");
    machine.mount("--bind near", "apart/near");
    machine.mount("--bind apart", "far");
    assert!(!machine.accepts("data", "apart/near"));
    assert!(machine.accepts("data", "far"));
}

#[test]
#[ignore = "needs root and mount, for a loop device"]
fn a_loop_device_is_part_of_the_file_system_that_holds_its_image() {
    let mut machine = Machine::new();
    machine.mount("-t tmpfs tmpfs", "apart");
    machine.mount_image("one.image", "mkfs.ext4", "one");
    machine.mount_image("two.image", "mkfs.ext4", "two");
    machine.mount_image("apart/image", "mkfs.ext4", "far");
    assert!(!machine.accepts("data", "one"));
    assert!(!machine.accepts("one/data", "notes"));
    assert!(!machine.accepts("one/data", "two"));
    assert!(machine.accepts("one/data", "far"));
}

#[test]
#[ignore = "needs root and mount, for an overlay"]
fn an_overlay_is_part_of_the_file_system_under_it_even_where_that_is_hidden() {
    let mut machine = Machine::new();
    machine.mount("-t tmpfs -o size=1g tmpfs", "base");
    machine.mount("-t tmpfs -o size=2g tmpfs", "apart");
    machine.mount_overlay("base/layers", "overlay");
    machine.mount("--bind base", "volume");
    for is_hidden in [false, true] {
        if is_hidden {
            // A container sees only the overlay and its volumes.
            machine.mount("-t tmpfs tmpfs", "base");
        }
        assert!(!machine.accepts("volume/data", "overlay/notes"));
        assert!(!machine.accepts("overlay/data", "volume/notes"));
        assert!(machine.accepts("apart/data", "overlay/notes"));
    }
}

#[test]
#[ignore = "needs root and mount, for a loop device with partitions"]
fn two_partitions_of_one_device_are_not_apart() {
    let mut machine = Machine::new();
    machine.reason = "is on a partition or volume of the data folder's device";
    machine.mount("-t tmpfs tmpfs", "apart");
    machine.mounts.extend(["part1", "part2"].map(|it| machine.cluster.path(it)));
    // With its image deleted, nothing shows under the device, as with a real one. It is detached
    // once it is no longer mounted.
    machine.shell(
        "truncate -s 256M image; device=$(losetup --find --show --partscan image); rm image
         trap 'losetup --detach $device' EXIT
         for part in 1 2; do
             addpart $device $part $((part * 131072)) 131072
             mkdir part$part; mkfs.ext4 -q ${device}p$part; mount ${device}p$part part$part
         done",
    );
    assert!(!machine.accepts("part1/data", "part2/notes"));
    assert!(machine.accepts("part1/data", "apart"));
}
