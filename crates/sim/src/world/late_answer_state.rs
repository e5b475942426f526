//! Which answers of retrieval are held back.

use std::collections::BTreeMap;

use tidelog_protocol::wire::retrieval::{Envelope, RequestId};

use crate::network::HostId;

/// All that has been answered to one host.
pub(crate) struct LateAnswers {
    pub(super) asker: HostId,
    /// For each peer and id, the parts that each of the asker's incarnations was sent.
    pub(super) parts: BTreeMap<(HostId, RequestId), BTreeMap<u32, Vec<Envelope>>>,
    /// How many have been sent again.
    pub sent: u64,
}

impl LateAnswers {
    pub fn to(asker: HostId) -> Self {
        Self { asker, parts: BTreeMap::new(), sent: 0 }
    }
}
