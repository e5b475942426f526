//! The library that gateways use: it submits to a Tidelog cluster and reads from it, and believes
//! nothing that it has not verified against the committee's keys. A validator that lies, stalls or
//! dies costs it time, and never a wrong answer. When the members or their keys change, it follows the
//! handover proofs, and from then on takes no answer that former keys have signed.
//!
//! ```no_run
//! # async fn read(cluster: tidelog_core::Cluster)
//! # -> Result<(), Box<dyn std::error::Error>> {
//! use tidelog_client::{Client, Options, Select};
//!
//! let client = Client::of(cluster, Options::default())?;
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
mod charters;
mod client;
mod confirmation;
mod congestion;
mod connection;
mod counting;
mod cross_check;
mod delivery;
mod dialer;
mod downloads;
mod driver;
mod entries;
mod entry;
mod epochs;
mod error;
mod fallbacks;
mod feeds;
mod findings;
mod fork_watch;
mod fresh_acks;
mod joining;
mod judging;
mod key;
mod key_proof;
mod late_check;
mod lease;
mod liveness;
mod look_back;
mod members;
mod memos;
mod meter;
mod options;
mod page;
mod page_stream;
mod past;
mod period;
mod pipeline;
mod proof_store;
mod race;
mod ranking;
mod read;
mod recent_head;
mod renewal;
mod repeats;
mod reviews;
pub mod routing;
mod saved;
mod scan;
mod source;
pub mod sources;
mod statement;
mod tail;
pub mod text;
mod tls;
mod token;
mod trust;
mod unsent;
mod unserved;
mod validators;
mod vetting;
mod view_keys;

pub use carrier::Carrier;
pub use chains::{Chains, JudgedBatch};
pub use client::{Client, Right};
pub use connection::{Credentials, Traffic};
pub use delivery::Delivery;
pub use entries::{CROWDED_ENTRIES, Entries, EntryReader, Peeked, Provenance, Select};
pub use entry::{Entry, Origin};
pub use error::{Error, LOST_PROOF_ADVICE, PeriodError, STALE_FILE_ADVICE};
pub use findings::Alerts;
pub use fork_watch::ForkWatch;
pub use key::{KeyError, MAX_KEY_BYTES, check_key};
pub use key_proof::{KeyHolder, MemberKeys};
pub use lease::{Lease, Moment};
pub use members::{has_left, mirror_number, nodes_called};
pub use options::{Offline, Options, Receipts, Via};
pub use page::{Landmark, Page, SlotContent};
pub use period::Reached;
pub use pipeline::{Saves, Sender};
pub use proof_store::ProofStore;
pub use read::{Read, Reader};
pub use saved::Saved;
pub use scan::Scan;
pub use statement::StatementWriter;
pub use tail::{Seen, Stretch, Tail};
pub use tidelog_api::{Membership, Overview, RETRY_ADVICE, State, Status};
pub use tls::{Handshake, Identity, OwnTls, Socket};
pub use token::new_token;
pub use view_keys::{Opener, Reason, ViewKeys};
