//! The one object of the catalogue that changes. It is the same file on the disk and in the archive.

use bytes::Bytes;
use hmac::Mac;
use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, codec};

use super::{
    nodes::{from_file, to_file},
    tree::Tree,
};
use crate::{ArchiveKey, Owner, Result};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Root {
    /// Rises with each change. Two roots can have the same, after a lost answer or a wipe.
    pub edition: u64,
    pub tree: Tree,
    /// While the archive is [walked](super::walk), the last folder that has been taken in.
    pub walked: Option<String>,
}

/// A root is decoded only after its tag is checked, since others can write to the archive.
#[derive(Serialize, Deserialize)]
struct Sealed {
    owner: Owner,
    root: Bytes,
    tag: Digest,
}

/// What a file with the name of the root is.
pub(super) enum Opened {
    Own(Root),
    Foreign(Owner),
    /// It is damaged or forged.
    Bad,
}

impl Root {
    /// It knows no pack, and has yet to look for any.
    pub fn new() -> Self {
        Self { edition: 0, tree: Tree::default(), walked: Some(String::new()) }
    }

    pub fn walk_again(&mut self) {
        self.walked = Some(String::new());
    }

    pub fn seal(&self, owner: Owner, key: ArchiveKey) -> Bytes {
        let root = codec::encode(self);
        let tag = Digest(key.mac_of_catalogue(owner, &root).finalize().into_bytes().into());
        to_file(&Sealed { owner, root, tag })
    }

    pub fn open(file: &Bytes, owner: Owner, key: ArchiveKey) -> Result<Opened> {
        Ok(match from_file::<Sealed>(file)? {
            Some(sealed) if sealed.owner != owner => Opened::Foreign(sealed.owner),
            Some(Sealed { root, tag, .. })
                if key.mac_of_catalogue(owner, &root).verify_slice(&tag.0).is_ok() =>
            {
                codec::decode(&root).map_or(Opened::Bad, Opened::Own)
            }
            _ => Opened::Bad,
        })
    }
}
