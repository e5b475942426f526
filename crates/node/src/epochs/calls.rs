//! What nodes ask each other beside the mesh, since they may be in different epochs (rule M9).
//!
//! Postcard numbers variants by position, so a release may only append them.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_core::{Chunk, Handover, Slot, codec};
use tidelog_net::Mesh;

use super::known::Listing;

/// The most bytes of chunks that one answer is asked to hold. It may end with one chunk more.
pub(super) const MOST_SHARE_BYTES: u32 = 4 << 20;
/// That leaves room for the largest chunk, and for the largest charter with its table and signatures.
const LARGEST_ANSWER: usize = 8 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// What has happened since this epoch, which is the newest that I know?
    News(u64),
    /// I hold the seat that you held. Give me your chunks of the first of these slots, up to about so many bytes.
    Shares(Vec<Slot>, u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Answer {
    /// This has ended your epoch.
    Proof(Arc<Handover>),
    /// I have no proof for you.
    NoProof {
        /// Whether I have durably entered your epoch.
        has_entered: bool,
        /// Whether the holder of your seat says that it votes in that epoch or a later one, and owes no share.
        is_seat_restored: bool,
    },
    /// One for each slot that I have looked at, if I have it.
    Shares(Vec<Option<Chunk>>),
}

/// Calls the address of `callee`. Returns the answer, and the key of whoever gave it.
pub(super) async fn call(
    mesh: &Mesh,
    callee: &Listing,
    request: &Request,
) -> io::Result<([u8; 32], Answer)> {
    let (expected, address) = ((callee.node.id, callee.key), &callee.node.addresses.peer);
    let (key, answer) =
        mesh.calls().ask(expected, address, &codec::encode(request), LARGEST_ANSWER).await?;
    Ok((key, codec::decode(&answer).map_err(io::Error::other)?))
}
