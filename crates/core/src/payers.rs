//! Who may pay (rule X1): accounts, each with its payer's name and a few numbered signing keys.
//!
//! Blocks depend on this list, so all validators must have the same one. They compare its
//! [fingerprint](Payers::fingerprint).

use std::collections::{BTreeMap, BTreeSet};

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::codec::byte_array;
use crate::signature::parse_key;
use crate::{Account, Digest, Hasher, KeyNumber, Signature, is_name};

byte_array! {
    /// The public half of a payer's Ed25519 key.
    PayerPublicKey[32]
}

impl PayerPublicKey {
    fn parse(&self) -> Option<VerifyingKey> {
        parse_key(&self.0)
    }
}

/// One account, as the cluster file lists it. A payer with several accounts is listed for each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payer {
    /// The account's number, which is never given to another payer.
    pub account: Account,
    /// The name that payees see.
    pub name: String,
    /// The keys that may sign for it. One with a higher number cuts off those below once it is used.
    #[serde(rename = "key")]
    pub keys: Vec<NumberedKey>,
}

/// One of an account's signing keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NumberedKey {
    /// Its rank among the account's keys.
    pub number: KeyNumber,
    /// The key.
    pub public: PayerPublicKey,
}

impl NumberedKey {
    /// A key whose secret nobody knows, as everybody can check: the first in a row of hashes that is a point. It
    /// stands in for a highest key that is struck off (rule H1).
    pub fn void(account: Account, number: KeyNumber) -> Self {
        let hash = |attempt: u64| {
            let hasher = Hasher::new(b"tidelog/void-key/").number(account.0).number(number.0);
            hasher.number(attempt).finish().0
        };
        let is_key =
            |bytes: &[u8; 32]| VerifyingKey::from_bytes(bytes).is_ok_and(|it| !it.is_weak());
        let public = (0..).map(hash).find(is_key).expect("every other hash is a point");
        Self { number, public: PayerPublicKey(public) }
    }
}

impl Payer {
    /// Whether it has a key that has not been struck off.
    pub fn can_pay(&self) -> bool {
        self.keys.iter().any(|key| *key != NumberedKey::void(self.account, key.number))
    }

    /// The number of its last key.
    pub fn highest_number(&self) -> KeyNumber {
        self.keys.last().map(|key| key.number).unwrap_or_default()
    }
}

/// Why a list of payers is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayersError {
    /// The number is too high.
    #[error("accounts are numbered from 0 to {most}, and one is {0}", most = Payers::MAX_ACCOUNTS - 1)]
    Number(Account),
    /// Two entries have one number.
    #[error("account {0} is listed twice")]
    RepeatedAccount(Account),
    /// The name is empty, too long, or has other characters.
    #[error("`name` of account {0} must be 1 to 40 letters, digits, - and _")]
    Name(Account),
    /// It has no key or too many, or they are out of order.
    #[error("account {0} must have 1 to {most} keys, with rising numbers", most = Payers::MAX_KEYS)]
    Keys(Account),
    /// A key is no point of the curve, or one for which anybody can sign.
    #[error("key {1} of account {0} is no Ed25519 key")]
    UnsoundKey(Account, KeyNumber),
    /// A key is listed twice, so a gateway could not tell its account from it.
    #[error("key {1} of account {0} is listed before")]
    RepeatedKey(Account, KeyNumber),
}

impl PayersError {
    /// The account that it is about.
    pub fn account(&self) -> Account {
        let (Self::Number(account)
        | Self::RepeatedAccount(account)
        | Self::Name(account)
        | Self::Keys(account)
        | Self::UnsoundKey(account, _)
        | Self::RepeatedKey(account, _)) = self;
        *account
    }
}

/// A checked list of payers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Payer>", into = "Vec<Payer>")]
pub struct Payers(BTreeMap<Account, Payer>);

impl Payers {
    /// The most accounts that a cluster can ever have.
    pub const MAX_ACCOUNTS: u16 = 512;
    /// The most keys that are listed for one account at a time.
    pub const MAX_KEYS: usize = 8;
    /// The list of a cluster in which nobody may pay.
    pub const NONE: Self = Self(BTreeMap::new());

    /// Checks every number, name and key.
    pub fn new(payers: impl IntoIterator<Item = Payer>) -> Result<Self, PayersError> {
        let (mut accounts, mut seen) = (BTreeMap::new(), BTreeSet::new());
        for payer in payers {
            let Payer { account, ref name, ref keys } = payer;
            if account.0 >= Self::MAX_ACCOUNTS {
                return Err(PayersError::Number(account));
            }
            if accounts.contains_key(&account) {
                return Err(PayersError::RepeatedAccount(account));
            }
            if !is_name(name) {
                return Err(PayersError::Name(account));
            }
            let rise = keys.is_sorted_by(|one, next| one.number < next.number);
            if !rise || !(1..=Self::MAX_KEYS).contains(&keys.len()) {
                return Err(PayersError::Keys(account));
            }
            for &NumberedKey { number, public } in keys {
                public.parse().ok_or(PayersError::UnsoundKey(account, number))?;
                if !seen.insert(public) {
                    return Err(PayersError::RepeatedKey(account, number));
                }
            }
            accounts.insert(account, payer);
        }
        Ok(Self(accounts))
    }

    /// Whether nobody may pay.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Every account, by rising number.
    pub fn iter(&self) -> impl Iterator<Item = &Payer> {
        self.0.values()
    }

    /// The name of the payer that holds `account`.
    pub fn name(&self, account: Account) -> Option<&str> {
        self.0.get(&account).map(|payer| &*payer.name)
    }

    /// The key of `account` that has `number`.
    pub fn key(&self, account: Account, number: KeyNumber) -> Option<PayerPublicKey> {
        let mut keys = self.0.get(&account)?.keys.iter();
        keys.find(|key| key.number == number).map(|key| key.public)
    }

    /// The account for which `public` is listed, and its number there.
    pub fn find(&self, public: &PayerPublicKey) -> Option<(Account, KeyNumber)> {
        self.iter().find_map(|payer| {
            let key = payer.keys.iter().find(|key| key.public == *public)?;
            Some((payer.account, key.number))
        })
    }

    /// Whether that key of `account` signed `digest`, by the strict rules of F8.
    pub fn verify(
        &self,
        account: Account,
        number: KeyNumber,
        digest: &Digest,
        signature: &Signature,
    ) -> bool {
        let key = self.key(account, number).and_then(|key| key.parse());
        key.is_some_and(|key| signature.is_by(&key, &digest.0))
    }

    /// The hash of every account, name and key.
    pub fn fingerprint(&self) -> Digest {
        let add = |hasher: Hasher, Payer { account, name, keys }: &Payer| {
            let hasher = hasher.number(account.0).digest(&Digest::of(name.as_bytes()));
            let add = |hasher: Hasher, key: &NumberedKey| {
                hasher.number(key.number.0).bytes(&key.public.0)
            };
            keys.iter().fold(hasher.number(keys.len() as u64), add)
        };
        self.iter().fold(Hasher::new(b"tidelog/payers/").number(self.0.len() as u64), add).finish()
    }
}

impl TryFrom<Vec<Payer>> for Payers {
    type Error = PayersError;

    fn try_from(payers: Vec<Payer>) -> Result<Self, PayersError> {
        Self::new(payers)
    }
}

impl From<Payers> for Vec<Payer> {
    fn from(payers: Payers) -> Self {
        payers.0.into_values().collect()
    }
}
