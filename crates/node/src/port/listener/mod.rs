//! Accepts connections, finds out who is behind them, and bounds what each can tie up.
//!
//! | what | is bounded in |
//! | --- | --- |
//! | descriptors | `descriptors`: what the mesh and the stores leave over |
//! | connections | `access_list`: a share for the strangers, and one for each client |
//! | input that no handler has taken | `input`, which `socket` and `frames` enforce |
//! | open requests, and answers until they are written | `exchange` |
//! | a client's requests, bytes and rates | `client` |
//! | time without progress | `connection` |

mod accept;
mod access_list;
mod client;
mod connection;
mod descriptors;
mod exchange;
mod frames;
mod input;
mod serve;
mod socket;
mod tls;

pub use self::accept::Listener;
pub use self::access_list::AccessList;
pub use self::client::Permit;
pub use self::connection::TIMEOUT;
pub use self::descriptors::connection_limit;
