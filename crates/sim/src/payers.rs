//! The keys of a simulated cluster's payers. They are real ones, since every validator verifies them itself.

use tidelog_core::{
    Account, Counting, Digest, KeyNumber, NumberedKey, Parties, Party, Payer, PayerKey,
    PayerSigner, Payers, Terms, Verifier, ViewKey, ViewKeyring,
};

/// The parties that have no account. Each owns the topic that is its name, and other topics have no owner.
const PAYEES: [&str; 2] = ["alice", "bob"];

/// The key that an account's gateways begin with, and its spare.
pub(crate) const FIRST_KEY: KeyNumber = KeyNumber(0);
pub(crate) const SPARE_KEY: KeyNumber = KeyNumber(1);

fn secret(account: Account, number: KeyNumber) -> PayerKey {
    PayerKey { secret: Digest::of(format!("{account}/{number}").as_bytes()).0 }
}

fn payer(account: Account) -> Payer {
    let key = |number| NumberedKey { number, public: secret(account, number).public() };
    Payer {
        account,
        name: format!("payer-{account}"),
        keys: [FIRST_KEY, SPARE_KEY].map(key).into(),
    }
}

/// The accounts below `count`.
pub(crate) fn list(count: u16) -> Payers {
    Payers::new((0..count).map(Account).map(payer)).expect("few enough accounts")
}

/// A charter that changes the parties gives each a new view key.
fn view_key(party: &str, epoch: u64) -> ViewKey {
    ViewKey { party: party.into(), secret: Digest::of(format!("{party}/{epoch}").as_bytes()).0 }
}

/// The `payers` and the payees, with their view keys of `epoch`.
pub(crate) fn parties(payers: &Payers, epoch: u64) -> Parties {
    let names = payers.iter().map(|it| &it.name[..]).chain(PAYEES);
    let party = |name: &str| Party {
        name: name.into(),
        view_key: view_key(name, epoch).public(),
        topics: Vec::new(),
    };
    Parties::new(names.map(party), false).expect("their names differ")
}

/// Lists parties in `terms` for the first time, or rotates their view keys.
pub(crate) fn change_parties(terms: &mut Terms) {
    let (parties, epoch) = (parties(&terms.payers, terms.epoch), terms.epoch);
    terms.amend(terms.protocol, |it| it.parties = parties.following(&Parties::default(), epoch));
}

/// Gives `keyring` every view key that `party` has had.
pub(crate) fn add_view_keys(keyring: &ViewKeyring, verifier: &dyn Verifier, party: &str) {
    keyring.add(verifier.party_lists().all().map(|it| view_key(party, it.changed_in())));
}

pub(crate) fn add_account(terms: &mut Terms) {
    let next = payer(Account(terms.payers.iter().count() as u16));
    let payers = terms.payers.iter().cloned().chain([next]);
    terms.payers = Payers::new(payers).expect("few enough accounts");
    if !terms.settings().parties.is_empty() {
        change_parties(terms);
    }
}

pub(crate) fn strike_first_key(payers: &mut Payers, account: Account) {
    let mut list = Vec::from_iter(payers.iter().cloned());
    list[usize::from(account.0)].keys.retain(|key| key.number != FIRST_KEY);
    *payers = Payers::new(list).expect("the spare is left");
}

pub(crate) fn is_listed(verifier: &dyn Verifier, account: Account, number: KeyNumber) -> bool {
    verifier.rules().payers.key(account, number).is_some()
}

/// The key of that `number`, or the spare if a charter has struck it off.
pub(crate) fn signer(verifier: &dyn Verifier, account: Account, number: KeyNumber) -> PayerSigner {
    let number = if is_listed(verifier, account, number) { number } else { SPARE_KEY };
    PayerSigner::new(&Counting::of(verifier), &secret(account, number)).expect("a listed account")
}
