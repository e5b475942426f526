//! The library that gateways use: it submits to a Tidelog cluster and reads from it, and believes
//! nothing that it has not verified against the committee's keys. A validator that lies, stalls or
//! dies costs it time, and never a wrong answer.
//!
//! ```no_run
//! # async fn pay(committee: std::sync::Arc<tidelog_core::Committee>, addresses: Vec<String>)
//! # -> Result<(), tidelog_client::Error> {
//! use tidelog_client::{Client, Options, Read};
//!
//! let client = Client::new(committee, addresses, Options::default())?;
//! let saved = client.submit("pay alice 10".into()).await?;
//! println!("saved at {} with {} acks", saved.position, saved.acks());
//!
//! let mut reader = client.read(Read { from: saved.position, current: true, ..Read::default() });
//! while let Some(page) = reader.next().await {
//!     for (position, transaction) in page?.entries() {
//!         println!("{position} {transaction:?}");
//!     }
//! }
//! # Ok(()) }
//! ```
//!
//! For more than a few transactions a second, use [`Client::pipeline`].
//!
//! The library is pure Rust. For TLS it uses the rustls provider that the program has installed as
//! its default, or else Graviola, which needs a 64-bit ARM or x86 processor of about 2014 or later.

mod audit;
mod client;
mod connection;
mod driver;
mod error;
mod options;
mod page;
mod pipeline;
mod read;
mod repeats;
pub mod routing;
mod saved;
mod tls;
mod validators;

pub use client::Client;
pub use connection::{Credentials, Traffic};
pub use error::Error;
pub use options::{Options, Receipts};
pub use page::{Page, SlotContent};
pub use pipeline::{Saves, Sender};
pub use read::{Read, Reader};
pub use saved::Saved;
pub use tidelog_api::{RETRY_ADVICE, State, Status};
pub use tls::Identity;
