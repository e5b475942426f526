//! The keys of a simulated cluster's payers. They are real ones, since every validator verifies them itself.

use tidelog_core::{
    Account, Counting, Digest, KeyNumber, NumberedKey, Payer, PayerKey, PayerSigner, Payers,
    Verifier,
};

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

pub(crate) fn add_account(payers: &mut Payers) {
    let next = payer(Account(payers.iter().count() as u16));
    *payers = Payers::new(payers.iter().cloned().chain([next])).expect("few enough accounts");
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
