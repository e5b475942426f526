//! What all reads of one client have found out about its signers and about payers' keys (rule X15).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidelog_core::{Account, Culprit, KeyNumber, NodeId, Payee, Signers, Slot};
use tokio::sync::watch;

use crate::fallbacks::Fallbacks;

/// What an operator should know about a client's reads by topic. All of it is forgotten with the client.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Alerts {
    /// The mirrors and validators that a batch has proven faulty, by name. Nothing more is taken from them.
    pub faulty: Vec<String>,
    /// The keys that have signed a false topics root. What they pay is taken on the signers' word.
    pub lying_keys: Vec<(Account, KeyNumber)>,
    /// The signers that contradict each other about a block. Reads wait until its batches show which
    /// of them are faulty.
    pub dissenting: BTreeSet<String>,
    /// Why a read has been waiting for its signers for some seconds, if one has.
    pub waiting: Option<String>,
    /// Why reads download and check whole batches in place of attested pages, if they do.
    pub reading_whole: Option<String>,
    /// How many reads have ended with [`Error::Unattested`](crate::Error::Unattested).
    pub unattested_reads: u64,
}

/// Clones share the findings.
#[derive(Clone)]
pub(crate) struct SharedFindings(watch::Sender<Findings>);

impl SharedFindings {
    pub fn new(signers: Signers, mirrors: &BTreeMap<NodeId, String>) -> Self {
        let names = mirrors
            .clone()
            .into_iter()
            .chain(signers.iter().map(|it| (it.id, it.name.clone())))
            .collect();
        let (payee, (unattested_reads, waiting, is_fetching, fetch_failure)) =
            (Payee::new(signers), Default::default());
        Self(watch::Sender::new(Findings {
            payee,
            names,
            unattested_reads,
            waiting,
            is_fetching,
            fetch_failure,
            fallbacks: Fallbacks::default(),
        }))
    }

    /// Takes over the findings of the epoch `before`: all about payers, and those about each source that has a `present` number.
    pub fn inherit(&self, before: &Self, present: impl Fn(NodeId) -> Option<NodeId>) {
        let before = before.borrow();
        self.0.send_modify(|findings| {
            findings.payee.inherit(&before.payee, &present);
            findings.unattested_reads = before.unattested_reads;
        });
    }

    pub fn borrow(&self) -> watch::Ref<'_, Findings> {
        self.0.borrow()
    }

    /// It is told whenever a ruling may have changed, or another batch can be fetched.
    pub fn subscribe(&self) -> watch::Receiver<Findings> {
        self.0.subscribe()
    }

    pub fn update<T>(&self, change: impl FnOnce(&mut Findings) -> T) -> T {
        let mut outcome = None;
        self.0.send_if_modified(|findings| {
            let (known, was_fetching) = (findings.payee.culprits().len(), findings.is_fetching);
            let was_contested = findings.is_contested();
            outcome = Some(change(findings));
            let has_new_contest = findings.is_contested() && !was_contested;
            if has_new_contest {
                let signers = Vec::from_iter(findings.contestants()).join(", ");
                tracing::warn!(%signers, "signers contradict each other about a block, so reads by topic wait until its batches are judged");
            }
            let new = &findings.payee.culprits()[known..];
            new.iter().for_each(|(culprit, slot)| findings.announce(*culprit, *slot));
            !new.is_empty() || has_new_contest || findings.is_fetching != was_fetching
        });
        outcome.expect("the change is always made")
    }
}

pub(crate) struct Findings {
    pub payee: Payee,
    /// Those of the signers and the listed mirrors.
    names: BTreeMap<NodeId, String>,
    pub unattested_reads: u64,
    /// Why each read waits that has waited long. An entry lapses once its read has dropped its own copy.
    waiting: Vec<Arc<str>>,
    /// Whether a disputed batch or block is being fetched. One at a time is, so that many reads
    /// share one download.
    pub is_fetching: bool,
    /// Why the last such fetch has failed, if it has.
    pub fetch_failure: Option<String>,
    pub fallbacks: Fallbacks,
}

impl Findings {
    /// Whether signers contradict each other about a block that is yet to be judged.
    pub fn is_contested(&self) -> bool {
        self.payee.contestants().next().is_some()
    }

    /// Whether a read may download whole batches now. A dispute is judged first, since it may refute
    /// pages that the read has already given.
    pub fn allow_a_fallback(&self) -> bool {
        let is_disputed = self.is_contested() || self.is_fetching || self.fetch_failure.is_some();
        !is_disputed && self.fallbacks.obstacle().is_none()
    }

    /// See [`Client::signers_lost_at`](crate::Client::signers_lost_at).
    pub fn signers_lost_at(&self) -> Option<Slot> {
        let is_signer =
            |culprit| self.payee.signers().iter().any(|it| Culprit::Node(it.id) == culprit);
        let lies = self.payee.culprits().iter().filter(|(culprit, _)| is_signer(*culprit));
        lies.map(|(_, slot)| *slot).max().filter(|_| self.payee.has_too_few_signers())
    }

    fn contestants(&self) -> BTreeSet<String> {
        self.payee.contestants().map(|it| self.name(it)).collect()
    }

    /// Shows that a read waits, for as long as the result is kept.
    pub fn note_waiting(&mut self, why: &str) -> Arc<str> {
        self.waiting.retain(is_held);
        self.waiting.push(why.into());
        self.waiting[self.waiting.len() - 1].clone()
    }

    pub fn alerts(&self) -> Alerts {
        let waiting = self.waiting.iter().find(|it| is_held(it)).map(ToString::to_string);
        let (dissenting, unattested_reads) = (self.contestants(), self.unattested_reads);
        let mut alerts = Alerts { dissenting, waiting, unattested_reads, ..Alerts::default() };
        alerts.reading_whole = self.fallbacks.reason();
        for (culprit, _) in self.payee.culprits() {
            match *culprit {
                Culprit::Node(node) => alerts.faulty.push(self.name(node)),
                Culprit::Key(account, key) => alerts.lying_keys.push((account, key)),
            }
        }
        alerts
    }

    fn name(&self, node: NodeId) -> String {
        self.names.get(&node).cloned().unwrap_or_else(|| format!("validator {node}"))
    }

    fn announce(&self, culprit: Culprit, slot: Slot) {
        match culprit {
            Culprit::Node(node) => {
                tracing::warn!(node = %self.name(node), %slot, "a node is proven faulty: it has misreported the block of this slot, and is not used any more; tell its operator");
            }
            Culprit::Key(account, key) => {
                tracing::warn!(%account, %key, %slot, "a payer's key has signed a false topics root, so its payments now rest on the signers' word; tell the payer, whose key may be stolen");
            }
        }
    }
}

fn is_held(why: &Arc<str>) -> bool {
    Arc::strong_count(why) > 1
}
