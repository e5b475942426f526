//! Who can read the account's payments (rules Y1 and Y3), as far as an application is concerned.

use tidelog_client::Client;
use tidelog_core::{Envelope, Meaning, Receipt};

use crate::Refusal;

/// The charter's parties, as the gateway knows them.
#[derive(Clone)]
pub struct Readers(pub Client);

impl Readers {
    /// Succeeds if an application can pay `to` these parties. A name that a charter has dropped
    /// still has an owner, and its payments may yet be retried.
    pub fn check_payees(&self, to: &[String]) -> Result<(), Refusal> {
        let is_unknown = |name: &&String| {
            self.0.cluster().party_lists().all().all(|parties| parties.get(name).is_none())
        };
        // A topic is short enough to be quoted.
        let refusal = |name: &String| match Envelope::check_topic(name.as_bytes()) {
            Ok(()) => format!("`to` must name a party, and the charter lists none named {name:?}"),
            Err(error) => format!("`to` must name a party: {error}"),
        };
        to.iter().find(is_unknown).map_or(Ok(()), |name| Err(Refusal::Invalid(refusal(name))))
    }

    /// The names of those for whom the payment of `receipt` is sealed. A clear one has none.
    pub fn of(&self, receipt: &Receipt) -> Vec<String> {
        let Ok(Meaning::Sealed(account, sealed, _)) = receipt.meaning() else { return Vec::new() };
        let cluster = self.0.cluster();
        let parties = cluster.party_lists().at(receipt.slot);
        let payer = cluster.payers().name(account).and_then(|name| parties.get(name));
        let readers = payer.map(|it| parties.readers(it, sealed.topics())).unwrap_or_default();
        readers.into_iter().map(|it| it.name.clone()).collect()
    }

    /// What `receipt` shows to be paid, by its disclosure if it is sealed.
    pub fn paid(&self, receipt: &Receipt) -> Option<Envelope> {
        match receipt.disclosed(&self.0.cluster().committee.id()) {
            Ok(Meaning::Payment(_, envelope)) => Some(envelope),
            _ => None,
        }
    }
}
