//! What a user of the library can choose.

use std::path::PathBuf;
use std::time::Duration;

use tidelog_core::ValidatorId;

use crate::{Credentials, Signers};

/// Which proof of being saved to ask for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Receipts {
    /// Page receipts: about 10 KB with their acks, and ready once the batch is ordered.
    #[default]
    Pages,
    /// Compact receipts: two Merkle paths, which show no other transaction. They wait until f + 1
    /// validators have downloaded the batch.
    Compact,
}

/// How a [`Client`](crate::Client) behaves.
#[derive(Clone)]
pub struct Options {
    /// The validator to use first. A client that only reads may name one of its `mirrors`.
    pub home: ValidatorId,
    /// Mirrors to read from before any validator, in this order, each with its id and its address. What
    /// they send is verified like a validator's.
    pub mirrors: Vec<(ValidatorId, String)>,
    /// Whether to use others while that one is slow, overloaded, down or lying. A transaction that
    /// was sent to two validators can be in the log twice, and only a payment then counts once.
    pub failover: bool,
    /// Which receipts to ask for.
    pub receipts: Receipts,
    /// Token and certificates.
    pub credentials: Credentials,
    /// How long [`Client::submit`](crate::Client::submit), [`Client::receipt`](crate::Client::receipt) and a read that does not follow may wait.
    pub timeout: Duration,
    /// How much a pipeline holds that is not yet saved, before [`Sender::send`](crate::Sender::send) waits.
    pub pipeline_bytes: u32,
    /// How many payments the [`EntryReader`](crate::EntryReader)s of a client and its clones remember between
    /// them, at up to 40 bytes each. Each may also have a 64th of this, and one page. With more payments valid at
    /// once they read parts of the log several times, and so get slower.
    pub remembered_payments: usize,
    /// How much of the log or of its topic a reader downloads in one look back for a few payments. If it would take more, it
    /// reads only their [cohorts](tidelog_core::Payment::cohort). The default is a little over the 10 s that honest payers need at 150,000 payments a second.
    pub look_back_bytes: u64,
    /// How much its verified readers keep of what their looks back have read, at 35 bytes a payment, so that none of
    /// them downloads that again. The default is nothing.
    pub memo_bytes: u64,
    /// Where they keep it, so that it outlasts a restart, or else in memory. The folder is made when it is first needed.
    /// What is in it is believed, so nobody else may write there. It can be deleted at any time.
    pub memo_folder: Option<PathBuf>,
    /// Whose word is taken that a topic is complete, and so that a payment never counts. With `None` it takes
    /// f + 1 validators, which trusts nobody, but waits until that many have downloaded the slot.
    pub signers: Option<Signers>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            home: ValidatorId(0),
            mirrors: Vec::new(),
            failover: true,
            receipts: Receipts::default(),
            credentials: Credentials::default(),
            timeout: Duration::from_secs(30),
            pipeline_bytes: 64 << 20,
            remembered_payments: 64_000_000,
            look_back_bytes: 512_000_000,
            memo_bytes: 0,
            memo_folder: None,
            signers: None,
        }
    }
}
