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

/// The accounts below `count`.
pub(crate) fn list(count: u16) -> Payers {
    let payer = |account| {
        let key = |number| NumberedKey { number, public: secret(account, number).public() };
        Payer {
            account,
            name: format!("payer-{account}"),
            keys: [FIRST_KEY, SPARE_KEY].map(key).into(),
        }
    };
    Payers::new((0..count).map(Account).map(payer)).expect("few enough accounts")
}

pub(crate) fn signer(verifier: &dyn Verifier, account: Account, number: KeyNumber) -> PayerSigner {
    PayerSigner::new(&Counting::of(verifier), &secret(account, number)).expect("a listed account")
}
