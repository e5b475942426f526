//! A place off the disk that keeps one small value: the validator's newest stamp (rule X18).
//!
//! Others may be able to write there, so the value is followed by a MAC under the archive key. They can
//! still delete it or put back an older one, which the validator must take for no news.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use hmac::Mac as _;
use serde::{Serialize, de::DeserializeOwned};
use tidelog_core::codec;

use crate::{Archive, ArchiveKey, Owner, disk::if_present, durable};

const MAC_BYTES: usize = 32;

/// A validator's witness. A call may take any time.
pub struct Witness {
    place: Place,
    /// It names the cluster and the validator, so that any number of witnesses can share a place.
    name: String,
    key: ArchiveKey,
}

enum Place {
    Archive(Arc<dyn Archive>),
    Folder(PathBuf),
}

impl Witness {
    /// A witness in an `archive`, which must not be on the validator's disk.
    pub fn in_archive(archive: Arc<dyn Archive>, owner: Owner, key: ArchiveKey) -> Self {
        Self::new(Place::Archive(archive), owner, key)
    }

    /// A witness in a `folder`. That is never created, since it may be missing for want of a mount.
    pub fn in_folder(folder: PathBuf, owner: Owner, key: ArchiveKey) -> Self {
        Self::new(Place::Folder(folder), owner, key)
    }

    fn new(place: Place, Owner { cluster, node }: Owner, key: ArchiveKey) -> Self {
        Self { place, name: format!("witness-{node}.{cluster}"), key }
    }

    /// The stamp that it keeps, unless that is missing, damaged or forged.
    pub fn read<T: DeserializeOwned>(&self) -> io::Result<Option<T>> {
        let found = match &self.place {
            Place::Archive(archive) => archive.get(&self.name)?.map(Vec::from),
            Place::Folder(folder) => if_present(fs::read(self.file_in(folder)?))?,
        };
        let Some(found) = found else { return Ok(None) };
        let stamp = found
            .split_last_chunk::<MAC_BYTES>()
            .filter(|(stamp, mac)| self.key.mac_of_stamp(stamp).verify_slice(*mac).is_ok())
            .and_then(|(stamp, _)| codec::decode(stamp).ok());
        if stamp.is_none() {
            tracing::warn!(
                name = self.name,
                "the witness's stamp is damaged or forged, and is ignored"
            );
        }
        Ok(stamp)
    }

    /// Replaces the stamp, durably.
    pub fn write(&self, stamp: &impl Serialize) -> io::Result<()> {
        let stamp = codec::encode(stamp);
        let bytes = [&stamp[..], &self.key.mac_of_stamp(&stamp).finalize().into_bytes()].concat();
        match &self.place {
            Place::Archive(archive) => archive.put(&self.name, bytes.into()),
            Place::Folder(folder) => durable::write_file(&self.file_in(folder)?, &bytes, 0o666),
        }
    }

    fn file_in(&self, folder: &Path) -> io::Result<PathBuf> {
        let unusable =
            |cause| io::Error::other(format!("cannot open {}: {cause}", folder.display()));
        fs::metadata(folder).map_err(unusable)?;
        Ok(folder.join(&self.name))
    }
}
