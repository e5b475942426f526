//! Signed batches at the client port: carrying them (rule X6), listing an account's chain (rule X9), and
//! serving one slot on demand (rule U7).
//!
//! ```text
//! intake ──checked batches──▶ the orderer ──▶ streams ──▶ session ──▶ the client
//!    └──────────────── batches that are invalid, or have counted ───────▲
//! ```
//!
//! None of this passes through the retry cache, or waits for it to load. All of it is charged to what its client
//! has for paying, which that client's reads cannot use up.

mod intake;
mod queries;
mod session;
mod streams;

pub use self::queries::{batch, chain};
pub use self::session::serve;
pub use self::streams::Streams;
