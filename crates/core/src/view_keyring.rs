//! Sealing and opening with view keys (rules Y3 and Y4): who the readers are, and which ways to an
//! envelope's disclosure the keys at hand can take.

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::fmt;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use crate::view_key::Pair;
use crate::{
    Account, Digest, Envelope, Opened, Parties, Party, Sealed, Unreadable, ViewKey, ViewPublicKey,
};

/// Why an envelope was not sealed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The charter lists parties, and the payer is none of them.
    #[error("the charter lists no party named {0}")]
    NoParty(String),
    /// The payer's view key is not at hand.
    #[error("the view key {public} of {party} is missing")]
    LacksKey {
        /// The payer's name.
        party: String,
        /// The public half of the key that the charter lists.
        public: ViewPublicKey,
    },
    /// The charter refuses topics that have no owner, and this is one.
    #[error("no party owns the topic {0:?}, and the charter refuses such topics")]
    Unowned(String),
    /// One of its topics is owned by this party, which nobody can read for any more.
    #[error("a charter has struck off the party {0}, so nobody could read what is paid to it")]
    StruckOff(String),
    /// It might not fit a transaction.
    #[error(
        "a sealed payment may have {most} bytes with its key and topics, and this has {0}",
        most = Sealed::MAX_ENVELOPE_BYTES
    )]
    Size(usize),
}

impl SealError {
    /// Succeeds if a payer can seal `envelope` for `parties`, given its view key.
    pub fn check(parties: &Parties, envelope: &Envelope) -> Result<(), Self> {
        if envelope.bytes().len() > Sealed::MAX_ENVELOPE_BYTES {
            return Err(Self::Size(envelope.bytes().len()));
        }
        if let Some(party) = envelope.topics().find_map(|it| parties.struck_off_owner(it)) {
            return Err(Self::StruckOff(party.name.clone()));
        }
        let is_refused = |it: &&[u8]| parties.refuses_other_topics() && parties.owner(it).is_none();
        let refused = envelope.topics().find(is_refused);
        refused.map_or(Ok(()), |it| Err(Self::Unowned(String::from_utf8_lossy(it).into())))
    }
}

/// The view keys that one process holds for one cluster, of any parties and epochs. All threads can
/// share it, and it makes one key exchange for each payer and reader that it meets.
pub struct ViewKeyring {
    cluster: Digest,
    held: RwLock<Held>,
}

#[derive(Default)]
struct Held {
    keys: BTreeMap<ViewPublicKey, ViewKey>,
    /// By the keys of the payer and the reader. Only keys that a charter has listed get here.
    pairs: BTreeMap<[ViewPublicKey; 2], Arc<Pair>>,
}

impl ViewKeyring {
    /// Holds `keys`, which may be none.
    pub fn new(cluster: Digest, keys: impl IntoIterator<Item = ViewKey>) -> Self {
        let keyring = Self { cluster, held: RwLock::default() };
        keyring.add(keys);
        keyring
    }

    /// Holds these `keys` too. It never gives one up.
    pub fn add(&self, keys: impl IntoIterator<Item = ViewKey>) {
        let keys = Vec::from_iter(keys.into_iter().map(|key| (key.public(), key)));
        self.held.write().unwrap_or_else(PoisonError::into_inner).keys.extend(keys);
    }

    /// Whether it holds no key.
    pub fn is_empty(&self) -> bool {
        self.held().keys.is_empty()
    }

    /// The names of the parties of which it holds any key.
    pub fn parties(&self) -> BTreeSet<String> {
        self.held().keys.values().map(|key| key.party.clone()).collect()
    }

    /// What it can do with the envelopes from the `account` of `payer`, in batches that have these
    /// `parties`.
    pub fn of_payer<'a>(
        &'a self,
        parties: &'a Parties,
        payer: &'a str,
        account: Account,
    ) -> PayerView<'a> {
        let payer = parties.get(payer).ok_or(payer);
        PayerView { keyring: self, parties, payer, account, pairs: BTreeMap::new() }
    }

    /// [`PayerView::seal`] for a single envelope.
    pub fn seal(
        &self,
        parties: &Parties,
        payer: &str,
        account: Account,
        envelope: &Envelope,
    ) -> Result<Sealed, SealError> {
        let mut bytes = Vec::with_capacity(Sealed::most_bytes(envelope));
        self.of_payer(parties, payer, account).seal(envelope, &mut bytes)?;
        Ok(Sealed::parse(bytes.into()).expect("it has just been sealed"))
    }

    /// [`PayerView::open`] for a single envelope.
    pub fn open(
        &self,
        parties: &Parties,
        payer: &str,
        account: Account,
        sealed: &Sealed,
    ) -> Result<Opened, Unreadable> {
        self.of_payer(parties, payer, account).open(sealed)
    }

    /// The secret of these two, if it holds the key of either.
    fn pair(&self, payer: &Party, reader: &Party) -> Option<Arc<Pair>> {
        let (held, ends) = (self.held(), [payer.view_key, reader.view_key]);
        if let Some(pair) = held.pairs.get(&ends) {
            return Some(pair.clone());
        }
        let with_other = |own: usize| Some((held.keys.get(&ends[own])?.clone(), ends[1 - own]));
        let (own, other) = with_other(0).or_else(|| with_other(1))?;
        drop(held);
        let pair = Arc::new(Pair::new(&self.cluster, ends, &own, other));
        self.held.write().unwrap_or_else(PoisonError::into_inner).pairs.insert(ends, pair.clone());
        Some(pair)
    }

    fn held(&self) -> RwLockReadGuard<'_, Held> {
        self.held.read().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for ViewKeyring {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.held().keys.values()).finish()
    }
}

/// A keyring's view of one payer's envelopes under one list of parties. It takes the keyring's lock
/// once for each reader, so a thread should keep it for a whole batch.
#[derive(Clone)]
pub struct PayerView<'a> {
    keyring: &'a ViewKeyring,
    parties: &'a Parties,
    /// The payer's name, if it is no party.
    payer: Result<&'a Party, &'a str>,
    account: Account,
    /// The payer's pair with each reader so far, by that one's [`address`].
    pairs: BTreeMap<usize, Arc<Pair>>,
}

impl<'a> PayerView<'a> {
    /// The payer, if the keyring holds its key. It then seals, and opens all that anybody can open.
    pub fn as_payer(&mut self) -> Result<&'a Party, SealError> {
        let payer = self.payer.map_err(|name| SealError::NoParty(name.into()))?;
        let missing = || SealError::LacksKey { party: payer.name.clone(), public: payer.view_key };
        self.pair(payer).map(|_| payer).ok_or_else(missing)
    }

    /// Appends the sealed form of `envelope` to `bytes`. That is the same each time.
    pub fn seal(&mut self, envelope: &Envelope, bytes: &mut Vec<u8>) -> Result<(), SealError> {
        self.as_payer()?;
        SealError::check(self.parties, envelope)?;
        self.seal_checked(envelope, bytes)
    }

    /// The same for an envelope that fits, even if the charter refuses one of its topics.
    pub fn seal_checked(
        &mut self,
        envelope: &Envelope,
        bytes: &mut Vec<u8>,
    ) -> Result<(), SealError> {
        let payer = self.as_payer()?;
        let readers = self.parties.readers(payer, envelope.topics());
        readers.iter().for_each(|reader| _ = self.pair(reader));
        let pair = |reader: &Party| &*self.pairs[&address(reader)];
        let batch = (&self.keyring.cluster, self.account, self.parties.changed_in());
        Sealed::write(batch, pair(payer), readers.into_iter().map(pair), envelope, bytes);
        Ok(())
    }

    /// Opens `sealed` by the first reader's way that the keyring can take, and that works.
    pub fn open(&mut self, sealed: &Sealed) -> Result<Opened, Unreadable> {
        let payer = self.payer.map_err(|_| Unreadable::UNOPENED)?;
        let (mut has_tried, mut lacking) = (false, None);
        for (place, reader) in self.parties.readers(payer, sealed.topics()).into_iter().enumerate()
        {
            let Some(pair) = self.pair(reader) else {
                let held = self.keyring.held();
                let is_own = |it: &&Party| held.keys.values().any(|key| key.party == it.name);
                lacking = lacking.or([payer, reader].into_iter().find(is_own));
                continue;
            };
            let disclosure = sealed.disclosure_for(place, pair);
            match disclosure.map(|it| sealed.open(&self.keyring.cluster, self.account, &it)) {
                None | Some(Err(Unreadable::Broken { key: None })) => has_tried = true,
                Some(result) => return result,
            }
        }
        Err(match lacking {
            Some(it) => Unreadable::LacksKey { party: it.name.clone(), public: it.view_key },
            None if has_tried => Unreadable::UNOPENED,
            None => Unreadable::Foreign,
        })
    }

    fn pair(&mut self, reader: &'a Party) -> Option<&Pair> {
        Some(match self.pairs.entry(address(reader)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(self.keyring.pair(self.payer.ok()?, reader)?),
        })
    }
}

/// Tells a party from the others of its list, for as long as that is borrowed. Names take far longer to compare.
fn address(party: &Party) -> usize {
    std::ptr::from_ref(party).addr()
}
