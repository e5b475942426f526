//! The authenticated mesh between validators.
//!
//! Every pair of validators keeps one TCP connection per [`Channel`], so that a pause or a backlog
//! on one never holds up another. The validator with the lower id dials. Both sides prove their
//! Ed25519 key in TLS 1.3, and then exchange a hello that names the wire version, the cluster and
//! the channel. After that a connection carries frames: messages, heartbeats, [`Bulletin`]s, and
//! the stamps by which [`pacing`] shares the link among all connections.
//!
//! The mesh promises little, because the protocol needs little:
//!
//! - A message that arrives was sent by the peer it names. Within one connection, messages arrive
//!   in order and without gaps, except that uploads wait for their turn and can be withdrawn.
//! - Messages may be lost, but only together with their connection. The next connection begins with
//!   [`Event::Connected`] on both sides, which is the cue to resend what the peer may lack.
//! - Whatever a peer does, it costs no more than its [`Limits`], and delays another peer's message
//!   by at most one of its own per channel.
//! - Whatever peers and strangers do, the mesh holds no more than [`max_descriptors`] sockets.

mod bulletin;
mod channel;
mod connection;
mod dial;
mod flush_first;
mod frame;
mod handshake;
mod inbox;
mod link;
mod listener;
mod mesh;
mod outgoing;
mod pacer;
pub mod pacing;
mod padding;
mod processes;
mod rate_limiter;
mod socket;
mod tcp;
mod tls;
mod token;

pub use bulletin::{Bulletin, MAX_BULLETIN_BYTES};
pub use channel::{Channel, Limits, PerChannel};
pub use flush_first::FlushFirst;
pub use handshake::WIRE_VERSION;
pub use inbox::{Event, Inbox};
pub use listener::max_descriptors;
pub use mesh::{Inboxes, Mesh, MeshConfig, Outbox, Peer};
pub use outgoing::Urgency;
pub use rate_limiter::RateLimiter;
pub use socket::Traffic;
pub use tls::UnusableKey;
