//! The one part of the catalogue that changes, as the disk and the archive have it.

use bytes::Bytes;
use hmac::Mac;
use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Slot, codec};

use super::{
    nodes::{from_file, to_file},
    tree::Tree,
};
use crate::{ArchiveKey, Owner, Result, archive::name::Section};

/// What the disk has.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Root {
    /// Rises with each change of the tree. Two roots can have the same, after a lost answer.
    pub edition: u64,
    pub tree: Tree,
    /// The edition and the hash of the last root that the archive is known to have had.
    pub in_archive: Option<(u64, Digest)>,
    /// Whether the archive's root has yet to get this tree.
    pub is_ahead: bool,
    /// While the archive is walked, the first folder that has yet to be taken in.
    pub walk: Option<(Section, u64)>,
    pub heritage: Heritage,
}

/// What an earlier release has left for this one to heed.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Heritage {
    /// It may have deleted the spilled packs that end below this slot.
    pub released: Slot,
    /// Whether it may have put spilled packs that are [unlisted](crate::unlisted), and not owed.
    pub has_unlisted: bool,
}

/// What the archive has. It is decoded only after its tag is checked, since others can write there.
#[derive(Serialize, Deserialize)]
struct Sealed {
    content: Bytes,
    tag: Digest,
}

impl Root {
    /// It knows no pack, and has yet to look for any.
    pub fn new() -> Self {
        let (edition, tree, in_archive, is_ahead, heritage) = Default::default();
        let mut root = Self { edition, tree, in_archive, is_ahead, walk: None, heritage };
        root.walk_again();
        root
    }

    pub fn walk_again(&mut self) {
        self.walk = Some((Section::ALL[0], 0));
    }

    pub fn seal(&self, owner: Owner, key: ArchiveKey) -> Bytes {
        let content = codec::encode(&(self.edition, &self.tree));
        let tag = Digest(key.mac_of_catalogue(owner, &content).finalize().into_bytes().into());
        to_file(&Sealed { content, tag })
    }

    /// The edition and the tree in the archive's `file`, unless that is damaged, forged or another's.
    pub fn unseal(file: &Bytes, owner: Owner, key: ArchiveKey) -> Result<Option<(u64, Tree)>> {
        let is_own =
            |it: &Sealed| key.mac_of_catalogue(owner, &it.content).verify_slice(&it.tag.0).is_ok();
        Ok(from_file(file)?.filter(is_own).and_then(|it| codec::decode(&it.content).ok()))
    }
}
