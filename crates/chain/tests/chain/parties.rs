//! The test cluster under later charters, each of which gives its payer a new view key.

use std::sync::{Arc, LazyLock};

use tidelog_core::*;

use crate::log::CLUSTER;

pub const PAYER: &str = "acme";
/// The party that owns the topic of every payment.
pub const PAYEE: &str = "topic";
/// No test gets beyond this epoch.
pub const LAST_EPOCH: u64 = 8;

pub fn view_key(party: &str, epoch: u64) -> ViewKey {
    ViewKey { party: party.into(), secret: Digest::of(format!("{party}/{epoch}").as_bytes()).0 }
}

pub fn keyring(party: &str, epochs: impl IntoIterator<Item = u64>) -> Arc<ViewKeyring> {
    Arc::new(ViewKeyring::new(CLUSTER.id(), epochs.into_iter().map(|it| view_key(party, it))))
}

pub static PAYERS_KEYS: LazyLock<Arc<ViewKeyring>> =
    LazyLock::new(|| keyring(PAYER, 1..=LAST_EPOCH));
pub static PAYEES_KEYS: LazyLock<Arc<ViewKeyring>> = LazyLock::new(|| keyring(PAYEE, [0]));

/// It has the founders' keys, and verifies nothing with them.
pub struct Amended {
    epoch: u64,
    rules: Rules,
    lists: PartyLists,
}

impl Amended {
    /// The epoch after that of `earlier`, from the slot `first` on. It may refuse unowned topics.
    pub fn after(earlier: &dyn Verifier, first: Slot, refuses: bool) -> Self {
        let epoch = earlier.epoch() + 1;
        let party =
            |key: ViewKey| Party { view_key: key.public(), name: key.party, topics: vec![] };
        let parties =
            Parties::new([view_key(PAYER, epoch), view_key(PAYEE, 0)].map(party), refuses);
        let parties = parties.unwrap().following(&earlier.rules().parties, epoch);
        let lists = earlier.party_lists().then(first, &parties);
        Self { epoch, rules: Rules { parties, ..earlier.rules().clone() }, lists }
    }
}

impl Verifier for Amended {
    fn cluster(&self) -> Digest {
        CLUSTER.cluster()
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn thresholds(&self) -> Thresholds {
        CLUSTER.thresholds()
    }

    fn sizes(&self) -> &Sizes {
        CLUSTER.sizes()
    }

    fn party_lists(&self) -> &PartyLists {
        &self.lists
    }

    fn rules(&self) -> &Rules {
        &self.rules
    }

    fn verify(&self, _: ValidatorId, _: &Statement, _: &Signature) -> bool {
        false
    }

    fn aggregate(&self, _: &[(ValidatorId, Vote)]) -> Option<Aggregate> {
        None
    }

    fn verify_aggregates(&self, _: &[(Statement, &Aggregate)]) -> bool {
        false
    }

    fn verify_share(&self, _: ValidatorId, _: &Statement, _: &CoinShare) -> bool {
        false
    }

    fn combine(&self, _: &[(ValidatorId, CoinShare)]) -> Option<Coin> {
        None
    }

    fn verify_coin(&self, _: &Statement, _: &Coin) -> bool {
        false
    }
}
