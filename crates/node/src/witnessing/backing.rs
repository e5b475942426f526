//! What really holds a folder, since a snapshot of that puts back all that is in it (rule X18).
//!
//! The device number of a file does not say: btrfs gives each subvolume its own, an overlay keeps its
//! files in another file system, and so does a loop device. So this follows Linux's table of mounts
//! and its tree of block devices as far down as they go. It cannot see into a server or a hypervisor.

use std::collections::BTreeSet;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use procfs_core::process::MountInfo;
use rustix::fs::{Mode, OFlags, major, minor, open, statvfs};

/// The most that two folders have in common.
#[derive(Debug, PartialEq)]
pub(super) enum Shared {
    /// A file system, or a pool of them, holds both.
    FileSystem,
    /// Their file systems are on partitions or volumes of one device.
    Device,
    Nothing,
}

/// What the folders at `one` and `other` have in common.
pub(super) fn shared(one: &Path, other: &Path) -> io::Result<Shared> {
    let table = fs::read("/proc/self/mountinfo")?;
    let table = String::from_utf8_lossy(&table);
    let mounts = Vec::from_iter(table.lines().filter_map(|it| MountInfo::from_line(it).ok()));
    let [mut first, mut second] = [Backing::default(), Backing::default()];
    first.add_file(one, &mounts)?;
    second.add_file(other, &mounts)?;
    let may_hide = |a: &Backing, b: &Backing| !a.hidden_sizes.is_disjoint(&b.sizes);
    Ok(
        if !first.file_systems.is_disjoint(&second.file_systems)
            || may_hide(&first, &second)
            || may_hide(&second, &first)
        {
            Shared::FileSystem
        } else if !first.devices.is_disjoint(&second.devices) {
            Shared::Device
        } else {
            Shared::Nothing
        },
    )
}

/// All that is known to hold a file.
#[derive(Default)]
struct Backing {
    /// By device number, or by the name of a pool.
    file_systems: BTreeSet<String>,
    /// By their folders in `/sys`.
    devices: BTreeSet<PathBuf>,
    /// The sizes of the file systems.
    sizes: BTreeSet<u64>,
    /// A container cannot see the folder that is under its overlay, but is shown that file system's size.
    hidden_sizes: BTreeSet<u64>,
}

impl Backing {
    fn add_file(&mut self, path: &Path, mounts: &[MountInfo]) -> io::Result<()> {
        let (device, space) = (fs::metadata(path)?.dev(), statvfs(path)?);
        let size = space.f_blocks.saturating_mul(space.f_frsize);
        self.sizes.insert(size);
        let id = mount_id(path)?;
        let mount = mounts.iter().find(|it| Some(it.mnt_id) == id);
        let is_new = mount.is_some_and(|it| self.file_systems.insert(it.majmin.clone()));
        self.file_systems.insert(format!("{}:{}", major(device), minor(device)));
        let Some(mount) = mount.filter(|_| is_new) else { return Ok(()) };

        let source = mount.mount_source.as_deref().unwrap_or_default();
        self.add_device(&Path::new("/sys/dev/block").join(&mount.majmin), mounts);
        match &*mount.fs_type {
            "overlay" => {
                let upper = mount.super_options.get("upperdir").and_then(Option::as_deref);
                if upper.is_none_or(|it| !self.add_if_visible(it.as_ref(), mounts)) {
                    self.hidden_sizes.insert(size);
                }
            }
            "zfs" => {
                let pool = source.split('/').next().unwrap_or_default();
                self.file_systems.insert(format!("zfs pool {pool}"));
            }
            // Its device number is made up, so only its source names the device.
            "btrfs" => {
                let device = fs::canonicalize(source).unwrap_or(source.into());
                let name = device.file_name().unwrap_or_default();
                self.add_device(&Path::new("/sys/class/block").join(name), mounts);
            }
            // A file system in user space that passes on a folder names that as its source.
            kind if kind.starts_with("fuse") && Path::new(source).is_dir() => {
                self.add_if_visible(source.as_ref(), mounts);
            }
            _ => {}
        }
        Ok(())
    }

    /// The kernel names files as whoever has mounted them saw them, which may be outside this sandbox.
    fn add_if_visible(&mut self, path: &Path, mounts: &[MountInfo]) -> bool {
        path.is_absolute() && self.add_file(path, mounts).is_ok()
    }

    /// Adds the block device that `/sys` has at `link`, if any, and those that it is made of.
    fn add_device(&mut self, link: &Path, mounts: &[MountInfo]) {
        let Ok(device) = link.canonicalize() else { return };
        if !self.devices.insert(device.clone()) {
            return;
        }
        if device.join("partition").exists() {
            self.add_device(&device.join(".."), mounts);
        }
        for part in fs::read_dir(device.join("slaves")).into_iter().flatten().flatten() {
            self.add_device(&part.path(), mounts);
        }
        if let Ok(image) = fs::read_to_string(device.join("loop/backing_file")) {
            let image = Path::new(image.trim_end_matches('\n'));
            // A device can be an image too, and its node in `/dev` holds nothing.
            if image.is_file() {
                self.add_if_visible(image, mounts);
            }
        }
    }
}

/// The mount that `path` is on. Mounts can cover each other, so no comparison of paths can tell.
fn mount_id(path: &Path) -> io::Result<Option<i32>> {
    // This needs no right to read the file.
    let file = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let facts = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd()))?;
    Ok(facts.lines().find_map(|it| it.strip_prefix("mnt_id:")?.trim().parse().ok()))
}
