//! What nodes ask each other beside the mesh, since they may be in different epochs (rule M9).
//!
//! Postcard numbers variants by position, so a release may only append them. Calls have no wire version:
//! by [`Request::News`] a node gets the proof of a cut-over from a peer of any release (rule H16).

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};
use tidelog_core::{
    Attestation, BlockNumber, Charter, Chunk, Digest, Handover, NodeId, Slot, Tip, ValidatorId,
    codec,
};
use tidelog_net::CALL_TIME;

use super::known::Listing;
use super::piece::Contents;
use super::tracker::Epochs;
use crate::port::MOST_ATTESTATIONS;

/// As many as fit in one question.
pub(super) const MOST_SLOTS: usize = 1500;
/// The most bytes of chunks that one answer is asked to hold. It may end with one chunk more.
pub(super) const MOST_SHARE_BYTES: u32 = 4 << 20;
/// What an answer may hold besides those bytes: that chunk, or a proof's block, table and signatures beside its charter.
const LAST_CHUNK_BYTES: usize = tidelog_core::MAX_BATCH_BYTES;
const PROOF_BYTES: usize = 256 << 10;
const SHORT_ANSWER_BYTES: usize = 64;
/// As many as a short answer has room for.
pub(super) const MOST_BATCHES: usize = 60;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// What has happened since this epoch, which is the newest that I know?
    News(u64),
    /// I hold the seat that you held, or that is removed. Give me your chunks of the first of these slots, up to about so many bytes.
    /// Each comes with the digest of its header, in case you lack its block.
    Shares(Vec<(Slot, Digest)>, u32),
    /// Keeps the numbers of the later variants. It gets no answer.
    Retired,
    /// Is that piece of mine in this slot?
    Confirm(Slot, Contents),
    /// Were these batches of my lane ordered before I left? Each is in no block up to the one that comes with it.
    Ordered(
        #[serde(deserialize_with = "codec::at_most::<MOST_BATCHES, _, _>")] Vec<(Tip, BlockNumber)>,
    ),
    /// I have left. Pass a barrier, and name its block.
    Head,
    /// I have left. Have this piece of a batch that I had accepted ordered, by that block or never.
    SaveBy(BlockNumber, Bytes),
    /// I am a mirror like you. Attest to the blocks from the one that holds this slot on (rule U9).
    Attestations(Slot),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Answer {
    /// This has ended your epoch.
    Proof(Arc<Handover>),
    /// I have no proof for you.
    NoProof {
        /// Whether I have durably entered your epoch.
        has_entered: bool,
        /// Whether the holder of your seat says that it votes in that epoch or a later one, and owes no share. If the seat has
        /// been removed, this is the same as the next.
        is_seat_restored: bool,
        /// Whether enough of today's seats say so to keep the batches from before their number last changed (rule H12).
        are_old_codes_kept: bool,
    },
    /// One for each slot that I have looked at, if I have it: a chunk with its number.
    Shares(
        #[serde(deserialize_with = "codec::at_most::<MOST_SLOTS, _, _>")]
        Vec<Option<(ValidatorId, Chunk)>>,
    ),
    /// Your piece has this slot, where it is coded into so many chunks.
    Saved { slot: Slot, chunks: usize },
    /// It is in the slot that you name.
    Confirmed,
    /// Whether each of those batches was.
    Ordered(Vec<bool>),
    /// This block has ordered the barrier.
    Head(BlockNumber),
    /// I could not have your piece ordered.
    NotSaved,
    /// One for each block that has a slot, and the epoch in which they are signed.
    Attestations(Vec<Attestation>, u64),
}

/// What the mirror `node` says that it attests to, from the block that holds the slot `from` on, and in which epoch.
pub(crate) async fn attestations_of(
    epochs: &Epochs,
    node: NodeId,
    from: Slot,
) -> Option<(Vec<Attestation>, u64)> {
    let known = epochs.known();
    let callee = known.present().find(|it| it.node.id == node)?;
    match call(epochs, &known.own_key, callee, &Request::Attestations(from)).await.ok()?.1 {
        Answer::Attestations(words, epoch) => Some((words, epoch)),
        _ => None,
    }
}

/// Calls the address of `callee` with the key `own`. Returns the answer, and the key of whoever gave it.
pub(super) async fn call(
    epochs: &Epochs,
    own: &SigningKey,
    callee: &Listing,
    request: &Request,
) -> io::Result<([u8; 32], Answer)> {
    tokio::time::timeout(CALL_TIME, call_without_limit(epochs, own, callee, request)).await?
}

/// The same, for a caller that decides by itself how long to wait.
pub(super) async fn call_without_limit(
    epochs: &Epochs,
    own: &SigningKey,
    callee: &Listing,
    request: &Request,
) -> io::Result<([u8; 32], Answer)> {
    let (expected, address) = ((callee.node.id, callee.key), &callee.node.addresses.peer);
    let largest = match request {
        Request::News(_) => {
            Charter::most_bytes(epochs.known().cluster.thresholds().most_seats_next()) + PROOF_BYTES
        }
        Request::Shares(_, bytes) => *bytes as usize + LAST_CHUNK_BYTES,
        Request::Attestations(_) => {
            SHORT_ANSWER_BYTES + MOST_ATTESTATIONS as usize * (8 + size_of::<Attestation>())
        }
        _ => SHORT_ANSWER_BYTES,
    };
    let (key, answer) =
        epochs.mesh.calls().ask(own, expected, address, &codec::encode(request), largest).await?;
    Ok((key, codec::decode(&answer).map_err(io::Error::other)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A missing share takes one byte in an answer, and 80 in memory.
    #[test]
    fn an_answer_with_more_shares_than_a_question_can_ask_for_is_not_decoded() {
        let decodes = |count| {
            codec::decode::<Answer>(&codec::encode(&Answer::Shares(vec![None; count]))).is_ok()
        };
        assert_eq!([MOST_SLOTS, MOST_SLOTS + 1].map(decodes), [true, false]);
    }
}
