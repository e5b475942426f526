//! Who can read the account's payments (rules Y1 and Y3), as far as an application is concerned.

use tidelog_client::Client;
use tidelog_core::{Envelope, Meaning, Receipt};

/// The charter's parties, as the gateway knows them.
#[derive(Clone)]
pub struct Readers(pub Client);

impl Readers {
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
