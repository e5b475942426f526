//! The archives of an offline mirror, which may grow while it runs: a copy is finished, or a
//! bucket's mirror goes on.

use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_core::Cluster;
use tidelog_store::{ArchiveCopy, Place};

use super::history::{History, Unusable};
use crate::port::rejection::Rejection;

/// A mirror's archive with its shards'.
pub struct Archives {
    last_seen: Mutex<Arc<History>>,
}

impl Archives {
    /// Opens these `places`, each with its name, and follows their handovers. It waits for them.
    pub fn open(cluster: Cluster, places: Vec<(String, Place)>) -> Result<Self, Unusable> {
        for (name, place) in &places {
            let owner = place.owner()?.ok_or_else(|| Unusable::NoArchive(name.clone()))?;
            if owner.cluster != cluster.committee.id() {
                return Err(Unusable::OtherCluster(name.clone(), owner));
            }
        }
        let copy = ArchiveCopy::new(places.into_iter().map(|it| it.1).collect());
        Ok(Self { last_seen: Mutex::new(History::of(cluster, copy.into())?.into()) })
    }

    /// What they had at the last look.
    pub(super) fn last_seen(&self) -> Arc<History> {
        self.last_seen.lock().clone()
    }

    /// What they have now. It waits for them.
    pub(super) fn look(&self) -> Result<Arc<History>, Rejection> {
        let seen = self.last_seen().again().map_err(|it| Rejection::Unavailable(it.to_string()))?;
        let (seen, mut last) = (Arc::new(seen), self.last_seen.lock());
        // Of two looks at once, the one that ends later may have begun earlier.
        if seen.cluster.epoch() >= last.cluster.epoch() {
            *last = seen.clone();
        }
        Ok(seen)
    }

    /// What `find` makes of them. They are listed again only if it fails.
    pub(super) fn find<T>(
        &self,
        find: impl Fn(&History) -> Result<T, Rejection>,
    ) -> Result<T, Rejection> {
        find(&self.last_seen()).or_else(|_| find(&*self.look()?))
    }
}
