//! Every validator's status, as one of them has heard it.
//!
//! An operator has credentials for one validator only, and yet needs to see who is slow or away.
//! So validators post the figures of their status to each other every few seconds. Nothing acts on
//! them: a liar can misreport only itself, and that misleads only operators.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use serde::Serialize;
use tidelog_api::Status;
use tidelog_core::{Thresholds, ValidatorId};
use tidelog_net::{Channel, Mesh};

/// The heartbeat interval of the control channel, so that bulletins replace heartbeats and add no
/// packets.
pub(crate) const POST_EVERY: Duration = Duration::from_secs(2);

/// The cluster, seen from one validator.
#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    validator: ValidatorId,
    quorum: usize,
    members: Vec<Member>,
}

#[derive(Clone, Debug, Serialize)]
struct Member {
    connected: bool,
    age_ms: Option<u64>,
    status: Option<Status>,
}

impl Overview {
    pub(crate) fn new(me: ValidatorId, own: &Status, thresholds: Thresholds, mesh: &Mesh) -> Self {
        let member = |id| {
            if id == me {
                return Member { connected: true, age_ms: Some(0), status: Some(own.clone()) };
            }
            let bulletin = mesh.bulletin(id);
            Member {
                connected: mesh.is_connected(id, Channel::Control),
                age_ms: bulletin.as_ref().map(|it| it.received.elapsed().as_millis() as u64),
                status: bulletin.and_then(|it| Status::decode(it.bytes).ok()),
            }
        };
        let members = thresholds.validators().map(member).collect();
        Self { validator: me, quorum: thresholds.q, members }
    }
}

/// The status as peers get it. Its text, accusations and figures by channel or lane are left out, being for
/// this validator's own operator.
pub(crate) fn bulletin(status: Status) -> Bytes {
    Status {
        detail: String::new(),
        accused: Vec::new(),
        channels: Vec::new(),
        quota_used_percent: Vec::new(),
        ..status
    }
    .encode_to_vec()
    .into()
}
