//! Changing the members, keys, payers, mirrors or protocol of a running cluster (rules H1, H2 and H8).
//!
//! | step | who takes it | writes |
//! | --- | --- | --- |
//! | [`rotate`], [`enrol`] | the node concerned | `NAME.member`, its public keys |
//! | [`draft()`] | anybody | a `.charter` file, which the others open as a [`Proposal`] |
//! | [`approve`] | each validator's operator | `NAME.approval`, which from a leaver also holds its share of the coin |
//! | [`inherit`] | a newcomer | that share, into its key file |
//! | [`gather`] | anybody | nothing. It gives the approved charter to propose. |
//!
//! No step uses the network, and none of the files is secret.

mod approvals;
mod candidates;
mod differences;
mod draft;
mod node_files;
mod party_changes;
mod payer_changes;
mod proposal;
mod retention;

pub use approvals::{Gathered, approve, gather, inherit};
pub use candidates::{Candidate, Enrolment, NewRole, enrol, rotate};
pub use differences::{cautions, differences};
pub use draft::{Change, draft};
pub use node_files::{NodeFiles, append_handovers};
pub use party_changes::PartyChange;
pub use payer_changes::PayerChange;
pub use proposal::Proposal;
pub use retention::RetentionChange;
