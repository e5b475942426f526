//! The folder of a validator that is to take over a seat (rule H7).
//!
//! A newcomer's stores cannot be made with its keys, since only a charter gives it a node id and a seat. So its
//! data folder gets a *mark* instead, which says that these keys have never signed. The mark is exchanged for the
//! genesis record when the newcomer's epoch has begun, and before it signs anything.
//!
//! A backup can bring the mark back after that. So it is void if the key file has been through a handover, or if it
//! is a copy of one that a process has started on.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidelog_core::{FileError, Member, SecretKeys, codec};
use tidelog_store::{Disk, Error, FileId, Settings, Store, durable};

use super::folder::{cannot_write, complete_folder, write_file, write_genesis};
use crate::config::{KeyFile, NodeFile, write_secret};

const MARK: &str = "newcomer";
/// Holds the identity that the mark's file had at the first start (rule X19).
const BINDING: &str = "newcomer-started";

/// Makes `folder` a newcomer with new keys. Returns the path of its `node.toml`, and the keys' public half.
///
/// It goes on from wherever a crash has stopped it, and replaces no key. The mark comes before the key file and
/// never after it, so a validator that lost its disk cannot get a second.
pub fn create_newcomer(folder: &Path, file: &NodeFile) -> Result<(PathBuf, Member), FileError> {
    let (signing, voting) = rand::random();
    let secrets = SecretKeys { signing, voting, coin: SecretKeys::NO_COIN, archive: None };
    create_newcomer_with(folder, file, &secrets)
}

/// The same with given `secrets`, which must never have signed anything.
pub fn create_newcomer_with(
    folder: &Path,
    file: &NodeFile,
    secrets: &SecretKeys,
) -> Result<(PathBuf, Member), FileError> {
    let key = folder.join(&file.key);
    if !key.try_exists().map_err(|error| cannot_write(&key, error))? {
        let data = folder.join(&file.data);
        let made = durable::create_unsynced_folders(&data, durable::PRIVATE);
        made.map_err(|error| cannot_write(&data, error))?;
        write_file(&data.join(MARK), secrets.member().signing_key)?;
        write_secret(&key, secrets)?;
    }
    let keys = KeyFile::read(&key)?.present().member();
    Ok((complete_folder(folder, file)?, keys))
}

/// Ties the mark in the folder `data`, which is `disk`, to its file, if there is one that is not tied yet.
pub(crate) fn bind_mark(data: &Path, disk: &dyn Disk) -> std::io::Result<()> {
    if data.join(MARK).try_exists()? && !data.join(BINDING).try_exists()? {
        durable::write_file(&data.join(BINDING), &codec::encode(&disk.identity(MARK)?), 0o666)?;
    }
    Ok(())
}

/// Writes the genesis record if `disk` has a mark of `unused_key` that is no copy. Returns whether it has any mark.
pub(crate) fn redeem_mark(
    disk: Arc<dyn Disk>,
    settings: &Settings,
    unused_key: Option<[u8; 32]>,
) -> Result<bool, Error> {
    let Some(named) = Store::peek_file(disk.clone(), MARK)? else { return Ok(false) };
    let file = disk.identity(MARK).map_err(|cause| Error::Disk {
        action: "read",
        path: MARK.into(),
        cause,
    })?;
    let is_original = Store::peek_file(disk.clone(), BINDING)?
        .is_none_or(|bound| codec::decode::<FileId>(&bound).is_ok_and(|it| it.is_same_file(file)));
    if is_original && unused_key.is_some_and(|key| named[..] == key) {
        write_genesis(disk, settings)?;
    }
    Ok(true)
}

/// Removes a mark that has been redeemed or is void, durably.
pub(crate) fn remove_mark(data: &Path) -> Result<(), FileError> {
    let mark = data.join(MARK);
    durable::remove_file(&mark).map_err(|error| cannot_write(&mark, error))?;
    // Without the mark it means nothing.
    _ = durable::remove_file(&data.join(BINDING));
    Ok(())
}
