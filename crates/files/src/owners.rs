//! Whose a file is, and who else may read it.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{
    self,
    ErrorKind::{InvalidInput, PermissionDenied},
};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

/// The permissions of a file with secrets or payments.
pub const PRIVATE: u32 = 0o600;
/// The permissions of a file that anybody may read, as far as the umask allows.
pub const PUBLIC: u32 = 0o666;

const GROUP: u32 = 0o070;
const OTHERS: u32 = 0o007;

/// Takes all rights to `file` from those who are neither its owner nor in its group. Only its owner
/// can do that, and only on a file system that has permissions, so a failure changes nothing.
pub fn hide_from_others(file: &File) {
    if let Ok(mode) = file.metadata().map(|it| it.mode())
        && mode & OTHERS != 0
    {
        _ = file.set_permissions(Permissions::from_mode(mode & !OTHERS));
    }
}

/// Gives a `new` file or folder to the owner of the `folder` that holds it, if root has made it.
pub(crate) fn give_to_owner_of(folder: &Path, new: &File) -> io::Result<()> {
    let folder = fs::metadata(folder)?;
    match (new.metadata()?.uid(), folder.uid()) {
        (0, user @ 1..) => match fchown(new, Some(user), Some(folder.gid())) {
            // This root may not give files away, as in a container, so it is the service itself.
            Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput) => Ok(()),
            outcome => outcome,
        },
        _ => Ok(()),
    }
}

/// Lets the same users at `new` as at the `old` file that it replaces.
pub(crate) fn inherit(old: &Metadata, new: &File) -> io::Result<()> {
    let made = new.metadata()?;
    // Only root can give a file away, and a sandbox may forbid the call altogether. So the group is
    // left as it is, unless the permissions give it something.
    let is_root = made.uid() == 0;
    let owner = if is_root { old.uid() } else { made.uid() };
    let is_group_special = (old.mode() & GROUP) >> 3 != old.mode() & OTHERS;
    let group = if is_root || is_group_special { old.gid() } else { made.gid() };
    if (owner, group) != (made.uid(), made.gid()) {
        fchown(new, Some(owner), Some(group))?;
    }
    new.set_permissions(old.permissions())
}
