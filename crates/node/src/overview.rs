//! Every validator's and mirror's status, as one of them has heard it.
//!
//! An operator has credentials for one validator only, and yet needs to see who is slow or away.
//! So validators post the figures of their status to each other every few seconds. No answer depends on
//! them, but for one signature that its reader verifies (rule X20): a liar can misreport only itself.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tidelog_api::{Member, Status};
use tidelog_core::{NodeId, Operator, ValidatorId};
use tidelog_net::{Channel, MAX_BULLETIN_BYTES, Mesh};

/// The heartbeat interval of the control channel, so that bulletins replace heartbeats and add no
/// packets.
pub(crate) const POST_EVERY: Duration = Duration::from_secs(2);

/// The most ids in a bulletin's list, which must leave room for its figures.
const MOST_LISTED: usize = 32;

/// What the mesh has heard from `peer`, whom `operator` runs.
pub(crate) fn member(mesh: &Mesh, peer: NodeId, operator: Operator) -> Member {
    // In this order, so that a new connection never vouches for what an earlier process has said.
    let connected = mesh.is_connected(peer, Channel::Control);
    let bulletin = mesh.bulletin(peer).filter(|it| !(connected && it.is_outdated));
    Member {
        id: peer.0.into(),
        name: operator.name,
        contact: operator.contact,
        signing_key: Bytes::new(),
        shards: Vec::new(),
        connected,
        age_ms: bulletin.as_ref().map_or(0, |it| it.received.elapsed().as_millis() as u64),
        status: bulletin.and_then(|it| Status::decode(it.bytes).ok()).map(figures),
    }
}

/// The last bulletin of `peer`, on whichever connection it came: two processes with one key take that
/// from each other all the time.
pub(crate) fn last_status(mesh: &Mesh, peer: ValidatorId) -> Option<Status> {
    mesh.bulletin(peer).and_then(|it| Status::decode(it.bytes).ok())
}

/// Whether `peer` has said on its present connection that it does not vote.
pub(crate) fn says_it_abstains(mesh: &Mesh, peer: ValidatorId) -> bool {
    let bulletin = mesh.bulletin(peer).filter(|it| !it.is_outdated);
    let status = bulletin.and_then(|it| Status::decode(it.bytes).ok());
    status.is_some_and(|it| !it.can_vote())
}

/// The status as peers get it.
pub(crate) fn bulletin(status: Status) -> Bytes {
    let mut status = figures(status);
    // The signature takes the place of long counters that no table shows of a peer.
    if status.encoded_len() > MAX_BULLETIN_BYTES {
        (
            status.sent_bytes,
            status.received_bytes,
            status.bytes_read,
            status.useful_download_bytes,
        ) = Default::default();
        (status.queue_limit_bytes, status.link_bytes_per_s, status.lane_height) =
            Default::default();
        status.clock_ahead_ms = 0;
    }
    if status.encoded_len() > MAX_BULLETIN_BYTES {
        (status.mirrors_time_ms, status.mirrors_signature) = Default::default();
    }
    status.encode_to_vec().into()
}

/// Text, accusations, the free room and the figures by channel or lane are for a validator's own operator.
fn figures(mut status: Status) -> Status {
    status.keys_used_twice.truncate(MOST_LISTED);
    let (detail, charter, release, accused, channels, reloads, quota_used_percent) =
        Default::default();
    Status {
        detail,
        charter,
        release,
        accused,
        channels,
        reloads,
        quota_used_percent,
        disk_free_bytes: None,
        damaged_files: 0,
        warnings: 0,
        ..status
    }
}
