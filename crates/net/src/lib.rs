//! The authenticated mesh between the nodes of a cluster: validators, and mirrors, which have no seat.
//!
//! Every pair of nodes in the [`Roster`] keeps one TCP connection per [`Channel`], so that a pause or a backlog
//! on one never holds up another. The node with the lower id dials. Both sides prove their
//! Ed25519 key in TLS 1.3, and then exchange a [`Hello`] that names their wire versions, the cluster
//! and the channel. After that a connection carries frames: messages, heartbeats, [`Bulletin`]s, and
//! the stamps by which [`pacing`] shares the link among all connections.
//!
//! The mesh promises little, because the protocol needs little:
//!
//! - A message that arrives was sent by the peer it names. Within one connection, messages arrive
//!   in order and without gaps, except that uploads wait for their turn and can be withdrawn.
//! - Messages may be lost, but only together with their connection, or before the receiver's payers
//!   are in force. Both sides then get [`Event::Connected`], and should resend what the peer may lack.
//! - The ordering inbox holds only messages of validators that have this one's payers.
//! - Whatever a peer does, it costs no more than its [`Limits`], and delays another peer's message
//!   by at most one of its own per channel.
//! - Whatever peers and strangers do, the mesh holds no more than [`max_descriptors`] sockets.

mod bulletin;
mod calls;
mod channel;
mod connection;
mod dial;
mod flush_first;
mod frame;
mod handshake;
mod hello;
mod inbox;
mod link;
mod listener;
mod local;
mod mesh;
mod outgoing;
mod pacer;
pub mod pacing;
mod padding;
mod processes;
mod rate_limiter;
mod roster;
mod shunning;
mod socket;
mod tcp;
mod tls;
mod token;
mod turns;

pub use bulletin::{Bulletin, MAX_BULLETIN_BYTES};
pub use calls::{CALL_TIME, Call, Calls};
pub use channel::{Channel, Limits, PerChannel};
pub use flush_first::FlushFirst;
pub use hello::{Hello, Pin, WIRE_VERSIONS};
pub use inbox::{Event, Filter, Inbox};
pub use listener::max_descriptors;
pub use mesh::{Inboxes, Mesh, MeshConfig, Outbox};
pub use outgoing::Urgency;
pub use rate_limiter::RateLimiter;
pub use roster::{Peer, Roster, Who};
pub use shunning::Offence;
pub use socket::Traffic;
pub use tls::UnusableKey;
pub use turns::Turns;
