//! The folder of a validator that is to take over a seat (rule H7).
//!
//! A newcomer's stores cannot be made with its keys, since only a charter gives it a node id and a seat. So its
//! data folder gets a *mark* instead, which says that these keys have never signed. The mark is exchanged for the
//! genesis record when the newcomer's epoch has begun, and before it signs anything.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidelog_core::{FileError, Member, SecretKeys};
use tidelog_store::{Disk, Error, Settings, durable};

use super::folder::{cannot_write, complete_folder, write_file};
use crate::config::{KeyFile, NodeFile, write_secret};
use crate::ordering;

const MARK: &str = "newcomer";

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
        write_file(&folder.join(&file.data).join(MARK), secrets.member().signing_key)?;
        write_secret(&key, secrets)?;
    }
    let keys = KeyFile::read(&key)?.present().member();
    Ok((complete_folder(folder, file)?, keys))
}

/// Writes the genesis record if the folder `data`, which is `disk`, has the mark of `signing_key`. Returns whether it has.
pub(crate) fn redeem_mark(
    data: &Path,
    disk: Arc<dyn Disk>,
    settings: &Settings,
    signing_key: &[u8; 32],
) -> Result<bool, Error> {
    if !std::fs::read(data.join(MARK)).is_ok_and(|named| named == signing_key) {
        return Ok(false);
    }
    match ordering::create(disk, settings) {
        Ok(()) | Err(Error::AlreadyCreated) => Ok(true),
        Err(error) => Err(error),
    }
}

/// Removes a mark that has been redeemed, durably.
pub(crate) fn remove_mark(data: &Path) -> Result<(), FileError> {
    let mark = data.join(MARK);
    let removed = std::fs::remove_file(&mark).and_then(|()| durable::create_folders(data));
    removed.map_err(|error| cannot_write(&mark, error))
}
