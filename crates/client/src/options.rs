//! What a user of the library can choose.

use std::path::PathBuf;
use std::time::Duration;

use tidelog_core::{Mirrors, Signers, ValidatorId, ViewKey};

use crate::routing::RETRY_BUDGET_BYTES;
use crate::{Credentials, ProofStore};

/// Which proof of being saved to ask for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Receipts {
    /// Page receipts: about 10 KB with their acks, and ready once the batch is ordered.
    #[default]
    Pages,
    /// Compact receipts: two Merkle paths, which show no other transaction. They wait until f + 1
    /// validators have downloaded the batch.
    // Gains a receipt of about 4 KB, not 10, that shows nobody else's transactions. Off because it waits for
    // f + 1 downloads: on links slower than the log, 15,584 of 60,000 tx/s were saved. Turn it on for
    // receipts that are archived or shown to outsiders, while validators keep up. See
    // journal/decisions/reading/receipts.md and journal/decisions/reading/page-receipts.md.
    Compact,
}

/// The one port to which a client sends all that is for validators. Once home has left the cluster, it uses the
/// present members too, and shows them no token. An empty list of [`Options::spares`] forbids that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Via {
    /// That of the node which is home at the start, wherever a charter moves it.
    Home,
    /// That at this URL, which is taken for home's.
    Url(String),
}

/// How a client treats the proofs of an offline mirror, whose acks are of the epochs that made them (rule U9).
#[derive(Clone, Copy, Debug, Default)]
pub struct Offline {
    /// Whether it takes the acks of an epoch of which more than f keys are retired.
    // Gains the history of former members. Off because whoever has collected their keys can forge it. Turn it
    // on for a copy that you have kept yourself. See journal/bugs/members/retired-keys-forge-a-receipt.md.
    pub accepts_retired_keys: bool,
}

/// How a [`Client`](crate::Client) behaves.
#[derive(Clone)]
pub struct Options {
    /// The seat of the validator to use first. If that changes hands, the new holder is used, but is shown no token.
    pub home: ValidatorId,
    /// Whether to use others while that one is slow, overloaded, down or lying. A transaction that
    /// was sent to two validators can be in the log twice.
    pub failover: bool,
    /// The only other validators to use then, in the order of preference. By default they are all, in random order.
    pub spares: Option<Vec<ValidatorId>>,
    /// Makes it contact one node only, and mirrors only if `mirror` or `signers` is given. If that node is a
    /// mirror, a read by topic also gets the attestations of the listed ones.
    pub via: Option<Via>,
    /// For [`Client::new`](crate::Client::new), the cluster's mirrors until a charter lists others. If their `agree` is set,
    /// a client with failover reads the log from them, and from validators only when they do not serve it.
    pub mirrors: Mirrors,
    /// The name of the mirror to read from first, also without `agree` or failover.
    pub mirror: Option<String>,
    /// Whose attestations a verified read by topic relies on, in place of the listed `mirrors`. If neither has
    /// an `agree`, it relies on checkpoints.
    pub signers: Option<Signers>,
    /// Set by [`Self::at_offline_mirror`].
    pub offline: Option<Offline>,
    /// Which receipts to ask for.
    pub receipts: Receipts,
    /// Whether a pipeline goes on with page receipts once a validator refuses compact ones (rule U6).
    // Gains submissions that outlast a charter which sets `agree`. Off because a page receipt shows other
    // transactions. Turn it on where receipts are compact only to save room. See
    // journal/bugs/reading/compact-receipts-after-agree.md.
    pub falls_back_to_pages: bool,
    /// Token and certificates.
    pub credentials: Credentials,
    /// How long [`Client::submit`](crate::Client::submit) may wait. [`Client::receipt`](crate::Client::receipt) and a read that does not follow
    /// wait longer only for an answer that is still arriving.
    pub timeout: Duration,
    /// How much a pipeline holds before [`Sender::send`](crate::Sender::send) waits. A transaction counts until
    /// [`Saves::next`](crate::Saves::next) has returned it, however long it has been saved.
    pub pipeline_bytes: u32,
    /// How much of what a lost validator owes a new pipeline may send elsewhere at once. It earns a tenth of what it
    /// saves, and the rest waits for up to 30 s. More makes failover quicker, and can leave more copies in the log.
    pub retry_bytes: usize,
    /// How many unsigned payments the [`EntryReader`](crate::EntryReader)s of a client and its clones remember between
    /// them, at up to 40 bytes each. Each may also have a 64th of this, and one page. With more payments valid at
    /// once they read parts of the log several times, and so get slower.
    pub remembered_payments: usize,
    /// A folder in which those readers keep what a long look back has found, so that a restart does not begin it
    /// anew. It must hold nothing else, and may be shared or deleted at any time.
    // Gains a look back over up to 32,768 slots that outlasts restarts; the time saved was not measured. Off
    // because a library should write nowhere unasked. Turn it on for a reader that may be restarted often.
    // See journal/bugs/reading/look-back-begins-anew.md.
    pub memos: Option<PathBuf>,
    /// The most that this folder takes. The default holds the longest look back over 150,000 payments a second.
    pub memo_bytes: u64,
    /// Where it keeps the handover proofs that it has followed. Without this, each new client begins in the
    /// newest epoch of its cluster file, and trusts that epoch's keys until an honest node tells it of a later one.
    /// With this, it takes no answer in an epoch until that is noted there.
    // Gains that a restart never trusts retired keys again. Off because a library should write nowhere unasked;
    // the commands and the gateway turn it on. See journal/decisions/members/clients-across-epochs.md.
    pub proofs: Option<ProofStore>,
    /// The keys with which it opens sealed payments.
    pub view_keys: Vec<ViewKey>,
    /// Files of more such keys, which it reads again after a handover and whenever it lacks a key.
    /// One that does not exist is passed over.
    pub view_key_files: Vec<PathBuf>,
    /// Whether a read by topic or a statement goes on without any view key, and so lists every
    /// sealed payment as unreadable. Otherwise it fails with [`Error::NoViewKeys`](crate::Error::NoViewKeys).
    // Gains the payers, times and positions of a topic for a firm that is no party. Off because a payee that has
    // mislaid its keys would pass over all its payments. Turn it on to audit what everybody can see. See
    // journal/decisions/reading/reading-sealed-payments.md.
    pub sealed: bool,
}

impl Options {
    /// These options for a client that asks only the offline mirror at `url`. It can read, find times, and get
    /// receipts and statements. A read by topic downloads its slots whole, and so relies on no signer.
    #[must_use]
    pub fn at_offline_mirror(self, url: String, offline: Offline) -> Self {
        let (via, spares, offline) = (Some(Via::Url(url)), Some(Vec::new()), Some(offline));
        Self { home: ValidatorId(0), failover: false, mirror: None, via, spares, offline, ..self }
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            home: ValidatorId(0),
            failover: true,
            spares: None,
            via: None,
            mirrors: Mirrors::default(),
            mirror: None,
            signers: None,
            offline: None,
            receipts: Receipts::default(),
            falls_back_to_pages: false,
            credentials: Credentials::default(),
            timeout: Duration::from_secs(30),
            pipeline_bytes: 64 << 20,
            retry_bytes: RETRY_BUDGET_BYTES.0,
            remembered_payments: 64_000_000,
            memos: None,
            memo_bytes: 1_200_000_000,
            proofs: None,
            view_keys: Vec::new(),
            view_key_files: Vec::new(),
            sealed: false,
        }
    }
}
