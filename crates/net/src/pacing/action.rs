//! What pacing asks of the mesh.

use bytes::Bytes;
use tidelog_core::NodeId;

/// What the mesh is to do.
#[derive(Debug, PartialEq)]
pub enum Action {
    /// Write this part of an upload to the bulk connection.
    Send(NodeId, Bytes),
    /// Report that the upload with this tag has no more parts waiting.
    Uploaded(NodeId, u64),
    /// Write a stamp to the control connection now.
    Stamp(NodeId),
    /// Ask the kernel what it has sent to a peer, and call [`Pacing::on_packets`](super::Pacing::on_packets).
    Count(NodeId),
    /// Have the kernel send to a peer no faster than so many bytes a second.
    Limit {
        /// The peer.
        to: NodeId,
        /// On the connection for chunks.
        chunks: f64,
        /// On that for downloads.
        bulk: f64,
    },
}

impl Action {
    /// The peer that it is about.
    pub fn peer(&self) -> NodeId {
        let (Self::Send(to, _)
        | Self::Uploaded(to, _)
        | Self::Stamp(to)
        | Self::Count(to)
        | Self::Limit { to, .. }) = self;
        *to
    }
}
