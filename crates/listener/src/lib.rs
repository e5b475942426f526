//! The front of a validator's client port, and of a gateway's port. It accepts connections, finds out
//! who is behind them, and bounds what each can tie up, so that no caller can delay another.
//!
//! A server gives it an axum router and a list of clients. What a client may do is the server's own
//! matter, which it keeps in the client's [`Role`]. Each handler starts by asking for its [`Permit`].
//!
//! | what | is bounded in |
//! | --- | --- |
//! | web pages | `browsers`: they get no permit |
//! | compressed bodies | `encodings`: they are refused |
//! | descriptors | `descriptors`: what the rest of the process leaves over |
//! | connections | `access_list`: a share for the strangers, one for each client, and the rest for newcomers |
//! | input that no handler has taken | `input`, which `socket` and `frames` enforce |
//! | input that a handler has taken | `messages` |
//! | open requests, and answers until they are written | `exchange` |
//! | a client's requests and bytes | `client` |
//! | time without progress | `connection` |
//!
//! Its tests are those of the two ports, in `node/tests` and `cli/tests`.

mod accept;
mod access_list;
mod browsers;
mod budget;
mod client;
mod connection;
mod credentials;
mod descriptors;
mod encodings;
mod error;
mod exchange;
mod frames;
pub mod grpc;
mod holding;
mod input;
mod key_proof;
mod messages;
mod metrics;
mod pace;
mod problem;
mod serve;
mod socket;
mod tls;
mod unrecognised;

pub use self::accept::Listener;
pub use self::access_list::{Access, AccessList};
pub use self::budget::{Budget, Charge};
pub use self::client::{Caller, Credential, Entry, OPEN_SHARES, Permit, Role};
pub use self::credentials::{BadCredential, Credentials};
pub use self::descriptors::connection_limit;
pub use self::error::{Denial, Error, UnusablePem};
pub use self::key_proof::receive_key_proof;
pub use self::messages::Messages;
pub use self::metrics::PortMetrics;
pub use self::pace::{Pace, Stalled};
pub use self::problem::{problem, problem_with};
pub use self::tls::Tls;
