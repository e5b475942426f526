//! The authenticated mesh between validators.
//!
//! This is the QUIC prototype, which was built to be measured against TCP. Every pair of validators
//! keeps one connection, with a stream for each [`Channel`] and one for each answer to a download.
//! It has no defence against strangers, and bounds a peer's memory only by its large windows.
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

mod answers;
mod bulletin;
mod channel;
mod connection;
mod flush_first;
mod frame;
mod inbox;
mod link;
mod mesh;
mod outgoing;
mod pacer;
pub mod pacing;
mod quic;
mod rate_limiter;
mod socket;
mod tls;
mod window;

pub use bulletin::{Bulletin, MAX_BULLETIN_BYTES};
pub use channel::{Channel, Limits, PerChannel};
pub use flush_first::FlushFirst;
pub use inbox::{Event, Inbox};
pub use mesh::{Inboxes, Mesh, MeshConfig, Outbox, Peer};
pub use outgoing::Urgency;
pub use quic::max_descriptors;
pub use rate_limiter::RateLimiter;
pub use socket::Traffic;
pub use tls::UnusableKey;
