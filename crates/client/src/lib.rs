//! The library that gateways use: it submits to a Tidelog cluster and reads from it, and believes
//! nothing that it has not verified against the committee's keys. A validator that lies, stalls or
//! dies costs it time, and never a wrong answer.
//!
//! ```no_run
//! # async fn read(committee: std::sync::Arc<tidelog_core::Committee>, addresses: Vec<String>)
//! # -> Result<(), Box<dyn std::error::Error>> {
//! use tidelog_client::{Client, Options, Select};
//!
//! let client = Client::new(committee, addresses, Options::default())?;
//! let topic = Some("alice".into());
//! let mut reader = client.entries(Select { topic, current: true, ..Select::default() });
//! while let Some(page) = reader.next().await {
//!     for entry in page?.entries {
//!         println!("{} {:?} {:?} {:?}", entry.position, entry.payer(), entry.key(), entry.data());
//!     }
//! }
//! # Ok(()) }
//! ```
//!
//! To pay, use a gateway, which sends its signed batches through [`Client::chains`]. [`Client::submit`] saves
//! plain bytes, which name no payer, and of which a retry can leave two copies in the log. For more than a
//! few of those a second, use [`Client::pipeline`].
//!
//! The library is pure Rust. For TLS it uses the rustls provider that the program has installed as
//! its default, or else Graviola, which needs a 64-bit ARM or x86 processor of about 2014 or later.

mod attestations;
mod audit;
mod carrier;
mod chains;
mod client;
mod connection;
mod counting;
mod dialer;
mod driver;
mod entries;
mod entry;
mod error;
mod findings;
mod key;
mod look_back;
mod memos;
mod meter;
mod options;
mod page;
mod page_stream;
mod pipeline;
mod race;
mod ranking;
mod read;
mod recent_head;
mod repeats;
pub mod routing;
mod saved;
mod scan;
mod source;
pub mod sources;
pub mod text;
mod tls;
mod trust;
mod unsent;
mod unserved;
mod validators;
mod vetting;

pub use carrier::Carrier;
pub use chains::{Chains, JudgedBatch};
pub use client::{Client, Right};
pub use connection::{Credentials, Traffic};
pub use entries::{CROWDED_ENTRIES, Entries, EntryReader, Select};
pub use entry::{Entry, Origin};
pub use error::Error;
pub use findings::Alerts;
pub use key::{KeyError, MAX_KEY_BYTES, check_key};
pub use options::{Options, Receipts};
pub use page::{Page, SlotContent};
pub use pipeline::{Saves, Sender};
pub use read::{Read, Reader};
pub use saved::Saved;
pub use scan::Scan;
pub use tidelog_api::{Overview, RETRY_ADVICE, State, Status};
pub use tls::{Handshake, Identity, Socket};
