//! The closed pages and volumes. Each is an object that is named by its hash, and never changes.

use std::{num::NonZeroUsize, ops::Range, sync::Arc};

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidelog_core::Digest;

use super::entry::Entry;
use crate::{
    Error, Result,
    archive::{
        access::Access,
        name::{CATALOGUE, Section, VOLUME_SLOTS},
    },
    format::{Draft, Frame, Scan},
};

const CACHED_NODES: NonZeroUsize = NonZeroUsize::new(64).unwrap();

#[derive(Serialize, Deserialize)]
pub(super) enum Node {
    Page(Vec<Entry>),
    Volume(Vec<Link>),
}

/// What leads to a node, with the sums of all that is below it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Link {
    pub section: Section,
    pub span: Range<u64>,
    pub bytes: u64,
    hash: Digest,
}

impl Link {
    pub fn volume(&self) -> u64 {
        self.span.start / VOLUME_SLOTS
    }

    pub fn path(&self) -> String {
        format!("{CATALOGUE}/{:06}/{}", self.volume(), hex::encode(self.hash.0))
    }
}

/// The checksums of a file cover its path, which cannot be the real one if that has its hash.
pub(super) fn to_file(value: &impl Serialize) -> Bytes {
    let mut draft = Draft::new(CATALOGUE);
    draft.push(value);
    draft.into_file()
}

/// The value in `file` unless it is damaged. It fails for the format of a later release.
pub(super) fn from_file<T: DeserializeOwned>(file: &Bytes) -> Result<Option<T>> {
    let scan = Scan::new(CATALOGUE, file)?;
    let is_flawless = !scan.is_damaged() && !scan.has_one_bad_mark;
    Ok(scan.frames.first().filter(|_| is_flawless).and_then(Frame::value))
}

pub(super) struct Nodes {
    access: Arc<Access>,
    cached: Mutex<LruCache<Digest, Arc<Node>>>,
}

impl Nodes {
    pub fn new(access: Arc<Access>) -> Self {
        Self { access, cached: LruCache::new(CACHED_NODES).into() }
    }

    /// Makes a node durable. A put that lands late can only repeat it.
    pub fn put(&self, section: Section, node: Node) -> Result<Link> {
        let parts: Vec<_> = match &node {
            Node::Page(entries) => entries.iter().map(|it| (it.name().slots(), it.bytes)).collect(),
            Node::Volume(pages) => pages.iter().map(|it| (it.span.clone(), it.bytes)).collect(),
        };
        let start = parts.iter().map(|(span, _)| span.start).min().unwrap_or(0);
        let end = parts.iter().map(|(span, _)| span.end).max().unwrap_or(0);
        let bytes = parts.iter().map(|(_, bytes)| *bytes).fold(0, u64::saturating_add);
        // A page that is put again has been lost, and its name may stay unreadable or give other
        // bytes. So the number of the try is in the file, and gives it another name.
        for attempt in 0_u32.. {
            let file = to_file(&(&node, attempt));
            let link = Link { section, span: start..end, bytes, hash: Digest::of(&file) };
            if !self.access.has_let_down(&link.path()) {
                self.access.put(&link.path(), file)?;
                self.cached.lock().put(link.hash, node.into());
                return Ok(link);
            }
        }
        unreachable!("the names that have failed are few")
    }

    /// It fails with [`Error::Damaged`] if the archive has answered, and does not give that node.
    pub fn get(&self, link: &Link) -> Result<Arc<Node>> {
        if let Some(node) = self.cached.lock().get(&link.hash) {
            return Ok(node.clone());
        }
        let path = link.path();
        let file = self.access.get_unless_passed_over(&path)?;
        let file = file.filter(|file| Digest::of(file) == link.hash);
        let Some(node) = file.map(|file| from_file::<Node>(&file)).transpose()?.flatten() else {
            self.access.note_let_down(&path);
            return Err(Error::Damaged(path));
        };
        Ok(self.cached.lock().get_or_insert(link.hash, || node.into()).clone())
    }

    /// Like [`Self::get`], with `None` for a node that is lost.
    pub fn get_unless_lost(&self, link: &Link) -> Result<Option<Arc<Node>>> {
        match self.get(link) {
            Err(Error::Damaged(_)) => Ok(None),
            node => node.map(Some),
        }
    }

    /// Has the next reads go to the archive, which may have lost what the cache still holds.
    pub fn forget_cached(&self) {
        self.cached.lock().clear();
    }
}
