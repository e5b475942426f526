//! Founding with no trusted party. Each firm makes its own keys, and the coin's key comes from a
//! Joint-Feldman distributed key generation, in which no machine ever holds the whole of it.
//!
//! There are five steps. In each, every firm writes one file to its exchange folder, and takes the
//! next step once all the others' files have been copied there, by whatever means.
//!
//! | step | writes | which holds |
//! | --- | --- | --- |
//! | [`enrol`] | `NAME.member` | public keys, addresses, a contact, a quota and a retention of keys |
//! | [`Founder::deal`] | `NAME.dealing` | a commitment, and a share encrypted to each member |
//! | [`Founder::check`] | `NAME.approvals` | a signature for each dealing whose share was right |
//! | [`Founder::close`] | `NAME.transcript` | the approvals of its dealing |
//! | [`Founder::finish`] | the validator's own folder | the sum of q sound dealings |
//!
//! Beside the first step, each payer writes a `NAME.payer` with [`enrol_payer`]. Mirrors join at any time
//! after the last, with [`enrol_mirror`] and [`change_mirrors`]. All later changes go by a [`charter`], for which
//! [`NewCoin`] repeats the last four steps.
//!
//! Nothing in the exchange folder is secret, and every file is signed: all but the first together with
//! the lists of members and payers. The firms end by comparing one fingerprint, which is equal only if they saw
//! the same members and payers, and summed the same dealings.
//!
//! A dealer answers a missing approval by disclosing that member's share of its dealing. Whoever
//! carries the files must not be able to cause that, so a file that is missing or wrongly signed
//! stops the step, until the operator says to go on without that member.

pub mod charter;
mod encryption;
mod exchange;
mod listing;
mod mirrors;
mod new_coin;
mod parties;
mod payers;
mod remark;
mod roster;
mod signatures;
mod steps;

pub use mirrors::{
    EnrolledMirror, MirrorChange, change_mirrors, enrol_mirror, mirrors_fingerprint,
};
pub use new_coin::NewCoin;
pub use parties::{EnrolledParty, new_view_key};
pub use payers::{
    DeviceSigner, EnrolledPayer, enrol_payer, enrol_payer_with_devices, gather_payers,
};
pub use remark::Remark;
pub use roster::{Application, enrol};
pub use steps::{Founded, Founder};
