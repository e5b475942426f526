//! Hooks with which a test can wrap a validator's parts, to make it lie or its disk fail.
//!
//! `tidelog` runs with none of them, and no lie lives in this crate.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidelog_net::Mesh;
use tidelog_protocol::{Ordering, Retriever, Retrieving, Setup};
use tidelog_store::Disk;

use crate::port::Tamper;

/// The default changes nothing. A mirror has no [`Setup`], and so uses neither `ordering` nor `mesh`.
#[derive(Default)]
#[allow(clippy::type_complexity, reason = "each type is used once, and says what the hook does")]
pub struct Hooks {
    /// Wraps the orderer, anew each time that the disk is reopened.
    pub ordering: Option<Box<dyn Fn(Box<dyn Ordering>, &Setup) -> Box<dyn Ordering> + Send>>,
    /// Wraps retrieval.
    pub retrieval: Option<Box<dyn FnOnce(Retriever, Option<&Setup>) -> Box<dyn Retrieving> + Send>>,
    /// Comes between the client port and its clients.
    pub port: Option<Arc<dyn Tamper>>,
    /// Wraps the data folder.
    pub disk: Option<Box<dyn FnOnce(Arc<dyn Disk>) -> Arc<dyn Disk> + Send>>,
    /// Is handed the mesh once that has started, and so can send any bytes to any peer.
    pub mesh: Option<Box<dyn FnOnce(Mesh, &Setup) + Send>>,
    /// The wire versions that it offers, as another release would.
    pub wire_versions: Option<RangeInclusive<u16>>,
}
