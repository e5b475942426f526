//! The parties of a scenario: each gateway's payer, and for each topic a payee that owns it. Their
//! keys follow from its seed, on every machine alike.

use std::sync::Arc;

use anyhow::Result;
use rand::RngExt;
use tidelog_client::SlotContent;
use tidelog_core::{
    Account, Committee, Envelope, Parties, Party, Sealed, SlotKind, Verifier, ViewKey, ViewKeyring,
};
use tidelog_node::found::DealtPayers;

use super::traffic::{Traffic, topic_name};
use crate::scenario::Scenario;

/// An account for each gateway of `scenario`.
pub fn payers(scenario: &Scenario) -> Result<DealtPayers> {
    let count = Traffic::new(scenario).sources().iter().filter_map(|it| it.account).count();
    Ok(DealtPayers::new(count.try_into()?, scenario.rng("payers").random())?)
}

/// The view key of each topic's payee, by the topic's number.
pub fn payees(scenario: &Scenario) -> Vec<ViewKey> {
    let paid = scenario.loads.iter().filter_map(|load| Some(load.payments?.topics));
    let read = scenario.payees().filter_map(|(_, terms, _)| Some(terms.topic? + 1));
    let mut rng = scenario.rng("payees");
    let key = |topic| ViewKey { party: topic_name(topic), secret: rng.random() };
    (0..paid.chain(read).max().unwrap_or(0)).map(key).collect()
}

/// What the founders list.
pub fn listed(scenario: &Scenario, payers: &DealtPayers) -> Result<Parties> {
    let party = |key: &ViewKey| Party {
        name: key.party.clone(),
        view_key: key.public(),
        topics: Vec::new(),
    };
    Ok(Parties::new(payers.view_keys().iter().chain(&payees(scenario)).map(party), false)?)
}

/// Opens what the lab reads raw, with the payees' keys alone.
pub struct Opener {
    committee: Arc<Committee>,
    keyring: ViewKeyring,
}

impl Opener {
    /// No charter of a scenario changes the parties of its founding `committee`.
    pub fn new(scenario: &Scenario, committee: Arc<Committee>) -> Self {
        Self { keyring: ViewKeyring::new(committee.id(), payees(scenario)), committee }
    }

    /// Puts the clear envelope in the place of each sealed one, and says whether a payment had been
    /// in the clear. One that does not open stays, and so differs from what its application has sent.
    pub fn open(&self, content: &mut SlotContent) -> bool {
        let (rules, mut was_clear) = (self.committee.rules(), false);
        let view = |account| {
            Some(self.keyring.of_payer(&rules.parties, rules.payers.name(account)?, account))
        };
        // The slot of a stale batch names no account.
        let opens_first = |account: &Account| {
            let first = content.transactions.first().cloned().and_then(Sealed::parse);
            first.and_then(|sealed| view(*account)?.open(&sealed).ok()).is_some()
        };
        let account = match content.kind {
            SlotKind::Stale => rules.payers.iter().map(|it| it.account).find(opens_first),
            kind => kind.account(),
        };
        let Some(mut view) = account.and_then(view) else { return false };
        for transaction in &mut content.transactions {
            match Sealed::parse(transaction.clone()).map(|sealed| view.open(&sealed)) {
                Some(Ok(opened)) => *transaction = opened.envelope.bytes().clone(),
                Some(Err(_)) => {}
                None => was_clear |= Envelope::is_one(transaction),
            }
        }
        was_clear
    }
}
