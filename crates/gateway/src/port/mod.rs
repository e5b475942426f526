//! The port that applications use: HTTP and gRPC on one socket.
//!
//! ```text
//! listener ──▶ guard ──▶ http, grpc ──▶ caller ──▶ payments, reads
//!    ▲                         └─▶ intake ─┘  └──▶ audit
//!    └── server ◀── applications
//! ```
//!
//! The listener is the one that validators use, `tidelog_listener`. It bounds what each application, and
//! each stranger, can tie up.

mod applications;
mod audit;
mod caller;
mod grpc;
mod guard;
mod health;
mod http;
mod intake;
mod metrics;
mod request;
mod server;
mod shared;

pub use self::applications::Applications;
pub use self::server::Listen;
pub(crate) use self::server::{Port, Prepared};
pub(crate) use self::shared::Shared;
