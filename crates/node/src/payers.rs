//! Making sure that a quorum has the payers of this validator's cluster file (rule M8).
//!
//! Blocks depend on that list, so a validator with another would sign blocks that nobody else has. It
//! therefore hears no ordering message until its list is *in force*, which takes two steps:
//!
//! 1. Once q validators list the same payers, it *pins* them on its disk.
//! 2. Once q have pinned them, they are in force, since no other list can be pinned by q.
//!
//! Until the first step an operator can simply correct the file. After the second, the validator refuses
//! to start with any other list. An empty list needs neither: no signed batch is ordered under it.
//! All this ends with epoch 0, since every later one has its payers from its charter.

use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Accounts, Digest, FileError, Thresholds, Verifier};
use tidelog_net::{Mesh, Pin};
use tidelog_store::{PayersPin, Store};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::Config;
use crate::epochs::Epochs;
use crate::status::StatusBoard;

/// How often the status is brought up to date, and the file is checked, if no peer has news.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The most validators that the status names.
const MOST_NAMED: usize = 10;

/// Runs a `task` that compares payers until epoch 0 has ended, and then takes its warnings back.
pub(crate) async fn during_epoch_0(
    task: impl Future<Output = ()>,
    epochs: Arc<Epochs>,
    board: Arc<StatusBoard>,
) {
    let mut known = epochs.watch_known();
    tokio::select! {
        biased;
        _ = known.wait_for(|known| known.epoch() > 0) => {}
        () = task => {}
    }
    for topic in ["own payers", "peers' payers"] {
        board.set_warning(topic, None);
    }
}

/// What a validator's disk says of its payers.
pub(crate) struct Stored {
    pin: Option<PayersPin>,
    /// The table of its newest block, which outlasts a deleted pin.
    accounts: Accounts,
}

impl Stored {
    pub fn read(store: &Store) -> tidelog_store::Result<Self> {
        let newest = store.blocks().newest()?;
        let accounts = newest.map(|it| it.accounts.clone()).unwrap_or_default();
        Ok(Self { pin: store.payers_pin()?, accounts })
    }
}

/// One validator's progress in binding itself to the payers in its file.
#[derive(Clone, Copy)]
struct Binding {
    thresholds: Thresholds,
    listed: Digest,
    stored: Option<PayersPin>,
}

impl Binding {
    fn pin(&self) -> Pin {
        match self.stored.filter(|it| it.fingerprint == self.listed) {
            None => Pin::Listed,
            Some(PayersPin { is_in_force: false, .. }) => Pin::Pinned,
            Some(PayersPin { is_in_force: true, .. }) => Pin::InForce,
        }
    }

    /// What to store next, given the pins of the `peers` that list the same payers. A pin on another list
    /// yields only to f + 1 peers: one of those is honest, and so that pin can never come into force.
    fn next(&self, peers: &[Pin]) -> Option<PayersPin> {
        let Thresholds { f, q, .. } = self.thresholds;
        let reached = |pin| peers.iter().filter(|it| **it >= pin).count();
        let is_in_force = match self.pin() {
            Pin::InForce => return None,
            _ if reached(Pin::InForce) > f => true,
            Pin::Pinned if 1 + reached(Pin::Pinned) >= q => true,
            Pin::Listed if self.stored.is_none() && 1 + peers.len() >= q => false,
            Pin::Listed | Pin::Pinned => return None,
        };
        Some(PayersPin { fingerprint: self.listed, is_in_force })
    }
}

/// The task that does so, and that reports the peers with other payers.
pub(crate) struct Binder {
    binding: Binding,
    has_payers: bool,
    store: Arc<Store>,
    mesh: Mesh,
    board: Arc<StatusBoard>,
}

impl Binder {
    /// Goes on from the stored pin, unless that or the log forbids the payers in the cluster file.
    pub fn new(
        config: &Config,
        Stored { pin: stored, accounts }: Stored,
        store: Arc<Store>,
        mesh: Mesh,
        board: Arc<StatusBoard>,
    ) -> Result<Self, FileError> {
        let committee = &config.cluster.committee;
        let payers = &committee.rules().payers;
        let (listed, has_payers) = (committee.rules().payers_fingerprint(), !payers.is_empty());
        let forbids = |it: &PayersPin| it.fingerprint != listed && (it.is_in_force || !has_payers);
        let problem = match stored.filter(forbids) {
            Some(PayersPin { fingerprint, .. }) => Some(format!(
                "its payers have the fingerprint {listed}, but this validator and its peers have \
                 agreed on those with {fingerprint}, and blocks depend on them"
            )),
            None => (!accounts.is_named_by(payers))
                .then(|| "it drops or renames a payer whose account is in use in the log".into()),
        };
        if let Some(problem) = problem {
            let remedy = "put back the `[[payer]]` and `[[party]]` tables that it ran with, or copy \
                          them from another validator's cluster file";
            return Err(FileError::new(&config.file.cluster, problem, remedy));
        }
        let binding = Binding { thresholds: committee.thresholds(), listed, stored };
        mesh.raise_pin(binding.pin());
        Ok(Self { binding, has_payers, store, mesh, board })
    }

    /// Runs for ever.
    pub async fn run(mut self) {
        loop {
            let (same, others) = self.peers();
            let mut failure = None;
            if let Some(next) = self.binding.next(&same).filter(|_| self.has_payers) {
                failure = self.write(next, Store::pin_payers).await.err();
                if failure.is_none() {
                    self.binding.stored = Some(next);
                    self.mesh.raise_pin(self.binding.pin());
                    continue;
                }
            }
            self.report(failure, &others);
            if timeout(LOOK_EVERY, self.mesh.new_hello()).await.is_err()
                && let Some(stored) = self.binding.stored
            {
                // The store raises its own alarms about a disk that fails.
                _ = self.write(stored, Store::mend_payers_pin).await;
            }
        }
    }

    /// The pins of the connected peers that list the same payers, and the seats of the others.
    fn peers(&self) -> (Vec<Pin>, Vec<String>) {
        let (mut same, mut others) = (Vec::new(), Vec::new());
        for seat in self.binding.thresholds.validators() {
            match self.mesh.hello_of(seat) {
                Some(hello) if hello.payers == self.binding.listed => same.push(hello.pin),
                Some(_) => others.push(seat.to_string()),
                None => {}
            }
        }
        (same, others)
    }

    async fn write(
        &self,
        pin: PayersPin,
        write: fn(&Store, PayersPin) -> tidelog_store::Result<()>,
    ) -> Result<(), String> {
        let store = self.store.clone();
        let written = spawn_blocking(move || write(&store, pin)).await;
        written.map_err(|error| error.to_string())?.map_err(|error| error.to_string())
    }

    fn report(&self, failure: Option<String>, others: &[String]) {
        let Binding { thresholds: Thresholds { f, q, .. }, listed, stored } = self.binding;
        let pinned = stored.map(|it| it.fingerprint).filter(|it| *it != listed);
        let named = others[..others.len().min(MOST_NAMED)].join(", ");
        let own_trouble = if let Some(failure) = failure {
            Some(format!("it does not vote until it has pinned its payers on its disk: {failure}"))
        } else if others.len() > f {
            Some(format!(
                "it cannot vote, since {} validators ({named}) have other payers than its cluster \
                 file: give all the same list, and restart those whose file has changed",
                others.len()
            ))
        } else {
            pinned.map(|pinned| {
                format!(
                    "it has pinned the payers with the fingerprint {pinned}, and votes with those in \
                     its cluster file only once {q} other validators have pinned them"
                )
            })
        };
        if !self.board.set_warning("own payers", own_trouble.clone())
            && let Some(trouble) = &own_trouble
        {
            tracing::error!("{trouble}");
        }
        // The mesh logs each such peer.
        let odd_peers = (1..=f).contains(&others.len()).then(|| {
            format!("these validators have other payers, and so count as faulty: {named}")
        });
        self.board.set_warning("peers' payers", odd_peers);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const LISTS: [Digest; 2] = [Digest([1; 32]), Digest([2; 32])];

    /// The list in a validator's file, and the list and force of its pin.
    type State = (Digest, Option<(Digest, bool)>);

    fn binding((listed, stored): State) -> Binding {
        let stored =
            stored.map(|(fingerprint, is_in_force)| PayersPin { fingerprint, is_in_force });
        Binding { thresholds: Thresholds::of(4), listed, stored }
    }

    /// All that three honest validators can come to. Operators swap the lists whenever a start allows
    /// it, each validator hears any of its peers, and the fourth tells each whatever it likes.
    fn reachable() -> BTreeSet<[State; 3]> {
        let (mut seen, mut open) = (BTreeSet::<[State; 3]>::new(), vec![[(LISTS[0], None); 3]]);
        while let Some(all) = open.pop() {
            if !seen.insert(all) {
                continue;
            }
            for me in 0..3 {
                let mut reach =
                    |state| open.push([0, 1, 2].map(|id| if id == me { state } else { all[id] }));
                let (listed, stored) = all[me];
                if stored.is_none_or(|(_, is_in_force)| !is_in_force) {
                    LISTS.into_iter().for_each(|list| reach((list, stored)));
                }
                let says =
                    |id: usize| (all[id % 3].0 == listed).then(|| binding(all[id % 3]).pin());
                let words = [says(me + 1), says(me + 2), Some(Pin::InForce)];
                for heard in 0..8 {
                    let peers = (0..3).filter_map(|at| words[at].filter(|_| heard >> at & 1 == 1));
                    if let Some(next) = binding(all[me]).next(&Vec::from_iter(peers)) {
                        reach((listed, Some((next.fingerprint, next.is_in_force))));
                    }
                }
            }
        }
        seen
    }

    #[test]
    fn two_lists_are_never_in_force_though_two_can_be_pinned() {
        let lists = |all: &[State; 3], needs_force: bool| {
            let pins = all.iter().filter_map(|it| it.1).filter(|it| it.1 || !needs_force);
            BTreeSet::from_iter(pins.map(|it| it.0)).len()
        };
        let reachable = reachable();
        assert_eq!(reachable.iter().map(|all| lists(all, true)).max(), Some(1));
        assert_eq!(reachable.iter().map(|all| lists(all, false)).max(), Some(2));
    }

    #[test]
    fn a_pin_that_never_came_into_force_yields_to_the_list_that_did() {
        let corrected = binding((LISTS[1], Some((LISTS[0], false))));
        assert_eq!(corrected.next(&[Pin::Pinned, Pin::Pinned, Pin::InForce]), None);
        let in_force = PayersPin { fingerprint: LISTS[1], is_in_force: true };
        assert_eq!(corrected.next(&[Pin::InForce, Pin::InForce]), Some(in_force));
    }
}
