//! The closed pages and days. Each is an object that is named by its hash, and never changes.

use std::{num::NonZeroUsize, ops::Range, sync::Arc};

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidelog_core::Digest;

use super::entry::{Entry, day_name};
use crate::{
    Archive, Error, Result,
    archive::{name::Section, packs::failure},
    format::{Draft, Frame, Scan},
};

/// The checksums of a file cover its path, which cannot be the real one if that has its hash.
const FRAMED_AS: &str = "catalogue";
const CACHED_NODES: NonZeroUsize = NonZeroUsize::new(64).unwrap();

#[derive(Serialize, Deserialize)]
pub(super) enum Node {
    Page(Vec<Entry>),
    Day(Vec<Link>),
}

/// What leads to a node, with the sums of all that is below it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Link {
    pub section: Section,
    pub day: u32,
    pub span: Range<u64>,
    pub bytes: u64,
    hash: Digest,
}

impl Link {
    pub fn path(&self) -> String {
        format!("catalogue/{}/{}", day_name(self.day), hex::encode(self.hash.0))
    }
}

pub(super) fn to_file(value: &impl Serialize) -> Bytes {
    let mut draft = Draft::new(FRAMED_AS);
    draft.push(value);
    draft.into_file()
}

/// The value in `file` unless it is damaged. It fails for the format of a later release.
pub(super) fn from_file<T: DeserializeOwned>(file: &Bytes) -> Result<Option<T>> {
    Ok(Scan::new(FRAMED_AS, file)?.frames.first().and_then(Frame::value))
}

pub(super) struct Nodes {
    archive: Arc<dyn Archive>,
    cached: Mutex<LruCache<Digest, Arc<Node>>>,
}

impl Nodes {
    pub fn new(archive: Arc<dyn Archive>) -> Self {
        Self { archive, cached: LruCache::new(CACHED_NODES).into() }
    }

    /// Makes a node of that section and day durable. A put that lands late can only repeat it.
    pub fn put(&self, section: Section, day: u32, node: Node) -> Result<Link> {
        let parts: Vec<_> = match &node {
            Node::Page(entries) => {
                entries.iter().map(|it| (it.label.slots.span(), it.bytes)).collect()
            }
            Node::Day(pages) => pages.iter().map(|it| (it.span.clone(), it.bytes)).collect(),
        };
        let start = parts.iter().map(|(span, _)| span.start).min().unwrap_or(0);
        let end = parts.iter().map(|(span, _)| span.end).max().unwrap_or(0);
        let (file, bytes) = (to_file(&node), parts.iter().map(|(_, bytes)| bytes).sum());
        let link = Link { section, day, span: start..end, bytes, hash: Digest::of(&file) };
        let path = link.path();
        self.archive.put(&path, file).map_err(|cause| failure("store", &path, cause))?;
        self.cached.lock().put(link.hash, node.into());
        Ok(link)
    }

    /// It fails with [`Error::Damaged`] if the archive has answered, and does not have that node.
    pub fn get(&self, link: &Link) -> Result<Arc<Node>> {
        if let Some(node) = self.cached.lock().get(&link.hash) {
            return Ok(node.clone());
        }
        let path = link.path();
        let file = self.archive.get(&path).map_err(|cause| failure("read", &path, cause))?;
        let file = file.filter(|file| Digest::of(file) == link.hash);
        let node = file.map(|file| from_file::<Node>(&file)).transpose()?.flatten();
        let node = Arc::new(node.ok_or(Error::Damaged(path))?);
        self.cached.lock().put(link.hash, node.clone());
        Ok(node)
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
