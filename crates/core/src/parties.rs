//! Who can read which payments (rule Y1): parties, each with a view key and the topics that it
//! owns.
//!
//! No topic has two owners, and a topic that has an owner always will. Once any party is listed,
//! every payer is one, so nobody goes back to paying in the clear.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curve25519_dalek::MontgomeryPoint;
use serde::{Deserialize, Serialize};

use crate::codec::{self, byte_array};
use crate::{Envelope, Hasher, Payers, Slot, is_name};

byte_array! {
    /// The public half of a party's X25519 key.
    ViewPublicKey[32]
}

impl ViewPublicKey {
    /// Whether it is the one encoding of a point of the curve, whose order is not small.
    pub fn is_sound(&self) -> bool {
        let point = MontgomeryPoint(self.0).to_edwards(0);
        point.is_some_and(|it| !it.is_small_order() && it.to_montgomery().0 == self.0)
    }
}

/// How much of a view key that is struck off is a hash.
const VOID_BYTES: usize = 26;

/// A payer, or a firm that has no account and is only paid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Party {
    /// A payer's name, or one that no payer has. It owns the topics `NAME` and `NAME/*`.
    pub name: String,
    /// The key to which its payments are sealed.
    pub view_key: ViewPublicKey,
    /// The other topics that it owns, rising. One that ends in `*` stands for all that begin so.
    #[serde(default, deserialize_with = "codec::at_most::<{ Parties::MAX_TOPICS }, _, _>")]
    pub topics: Vec<String>,
}

impl Party {
    /// All that it owns, written as `topics` are.
    pub fn patterns(&self) -> impl Iterator<Item = String> {
        [self.name.clone(), format!("{}/*", self.name)].into_iter().chain(self.topics.clone())
    }

    /// Gives it a view key whose secret nobody knows, as everybody can check: a hash of its name,
    /// and then `epoch` and the first number that makes those a point (rule Y1).
    pub fn strike_off(&mut self, epoch: u64) {
        let key = |attempt: u8| {
            let mut bytes = [0; 32];
            bytes[..VOID_BYTES].copy_from_slice(&self.void_prefix());
            bytes[VOID_BYTES..30].copy_from_slice(&epoch.to_le_bytes()[..30 - VOID_BYTES]);
            bytes[30] = attempt;
            ViewPublicKey(bytes)
        };
        let found = (0..=u8::MAX).map(key).find(ViewPublicKey::is_sound);
        self.view_key = found.expect("every other number is a point");
    }

    /// Whether its view key is [struck off](Self::strike_off).
    pub fn is_struck_off(&self) -> bool {
        self.view_key.0.starts_with(&self.void_prefix())
    }

    fn void_prefix(&self) -> [u8; VOID_BYTES] {
        let hash = Hasher::new(b"tidelog/void-view-key/").bytes(self.name.as_bytes()).finish();
        std::array::from_fn(|at| hash.0[at])
    }
}

/// The bytes of `pattern` without its `*`, and whether it had one.
fn stem(pattern: &str) -> (&[u8], bool) {
    pattern.strip_suffix('*').map_or((pattern.as_bytes(), false), |it| (it.as_bytes(), true))
}

/// Why a list of parties is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PartiesError {
    /// There are too many.
    #[error("a cluster has at most {} parties", Parties::MAX_PARTIES)]
    TooMany,
    /// The name is empty, too long, or has other characters.
    #[error("{0:?} is no name for a party: use 1 to 40 letters, digits, - and _")]
    Name(String),
    /// Its topics are too many, or one is malformed.
    #[error(
        "party {0} can list {most} topics, each of 1 to {bytes} bytes of text, with `*` only after \
         the last",
        most = Parties::MAX_TOPICS,
        bytes = Envelope::MAX_TOPIC_BYTES
    )]
    Topics(String),
    /// Some topic fits two patterns, which are given with their parties.
    #[error("{1:?} of party {0} overlaps {3:?} of party {2}")]
    Overlap(String, String, String, String),
    /// A key is no point of the curve, or one whose secret anybody knows.
    #[error("the view key of party {0} is no X25519 key")]
    UnsoundKey(String),
    /// Two parties could read each other's payments.
    #[error("party {0} has the view key of another party")]
    RepeatedKey(String),
    /// A payer could not seal.
    #[error("payer {0} is no party, and every payer must be one once any party is listed")]
    Payer(String),
    /// No payment could have a topic.
    #[error("`refuse_other_topics` needs a list of parties")]
    NoOwners,
}

/// The list as a charter holds it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    changed_in: u64,
    refuse_other_topics: bool,
    /// By rising name.
    #[serde(deserialize_with = "codec::at_most::<{ Parties::MAX_PARTIES }, _, _>")]
    parties: Vec<Party>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Owned {
    is_prefix: bool,
    /// The owner's place in the list.
    party: usize,
}

/// A list of parties whose names and topics are checked. Clones share it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "List", into = "List")]
pub struct Parties {
    list: Arc<List>,
    /// Every pattern, by its stem.
    owned: Arc<BTreeMap<Vec<u8>, Owned>>,
    /// Whether any party is struck off. If none is, no payment needs to be checked for that.
    has_struck_off: bool,
}

impl Parties {
    /// The most parties that a cluster can ever have.
    pub const MAX_PARTIES: usize = 1024;
    /// The most topics that one party lists.
    pub const MAX_TOPICS: usize = 64;
    /// How long a validator has an epoch's last block before it signs a handover to other parties,
    /// so that every payer's lease on the former list has ended by then (rule Y8).
    pub const NOTICE: Duration = Duration::from_secs(2);

    /// A list as the founders would have it. Parties and their topics may come in any order.
    pub fn new(
        parties: impl IntoIterator<Item = Party>,
        refuse_other_topics: bool,
    ) -> Result<Self, PartiesError> {
        List { changed_in: 0, refuse_other_topics, parties: Vec::from_iter(parties) }.try_into()
    }

    /// This list as the charter of `epoch` must state it, if the charter before has `earlier`.
    #[must_use]
    pub fn following(mut self, earlier: &Self, epoch: u64) -> Self {
        Arc::make_mut(&mut self.list).changed_in = earlier.changed_in();
        if self != *earlier {
            Arc::make_mut(&mut self.list).changed_in = epoch;
        }
        self
    }

    /// Checks every key, and that each of `payers` is a party. That takes far longer than decoding.
    pub fn check(&self, payers: &Payers) -> Result<(), PartiesError> {
        let mut seen = BTreeSet::new();
        for Party { name, view_key, .. } in self.iter() {
            if !view_key.is_sound() {
                return Err(PartiesError::UnsoundKey(name.clone()));
            }
            if !seen.insert(view_key) {
                return Err(PartiesError::RepeatedKey(name.clone()));
            }
        }
        match payers.iter().find(|it| !self.is_empty() && self.get(&it.name).is_none()) {
            Some(payer) => Err(PartiesError::Payer(payer.name.clone())),
            None => Ok(()),
        }
    }

    /// Whether there are none, so that payments are in the clear.
    pub fn is_empty(&self) -> bool {
        self.list.parties.is_empty()
    }

    /// Every party, by rising name.
    pub fn iter(&self) -> impl Iterator<Item = &Party> {
        self.list.parties.iter()
    }

    /// The epoch in which anything here last changed. A signed batch names it (rule X4).
    pub fn changed_in(&self) -> u64 {
        self.list.changed_in
    }

    /// Whether gateways refuse a payment with a topic that nobody owns.
    pub fn refuses_other_topics(&self) -> bool {
        self.list.refuse_other_topics
    }

    /// The party called `name`.
    pub fn get(&self, name: &str) -> Option<&Party> {
        let parties = &self.list.parties;
        parties.binary_search_by(|it| it.name.as_str().cmp(name)).ok().map(|it| &parties[it])
    }

    /// The party that owns `topic`.
    pub fn owner(&self, topic: &[u8]) -> Option<&Party> {
        self.owned_at(topic).map(|it| &self.list.parties[it.party])
    }

    /// The party that owns `topic`, if that is struck off.
    pub fn struck_off_owner(&self, topic: &[u8]) -> Option<&Party> {
        self.has_struck_off.then(|| self.owner(topic))?.filter(|it| it.is_struck_off())
    }

    /// To whom a payment of `payer` with these `topics` is sealed: their distinct owners in that
    /// order, or the payer alone if none has an owner.
    pub fn readers<'a, 't>(
        &'a self,
        payer: &'a Party,
        topics: impl IntoIterator<Item = &'t [u8]>,
    ) -> Vec<&'a Party> {
        let mut readers = Vec::<&Party>::new();
        for owner in topics.into_iter().filter_map(|topic| self.owner(topic)) {
            if readers.iter().all(|it| it.name != owner.name) {
                readers.push(owner);
            }
        }
        if readers.is_empty() { vec![payer] } else { readers }
    }

    /// A pattern of the `earlier` list that has topics which nobody owns here.
    pub(crate) fn dropped_from(&self, earlier: &Self) -> Option<String> {
        earlier.iter().flat_map(Party::patterns).find(|pattern| {
            let (stem, is_prefix) = stem(pattern);
            self.owned_at(stem).is_none_or(|it| is_prefix && !it.is_prefix)
        })
    }

    /// Patterns do not overlap, so only the last stem up to `topic` can fit it.
    fn owned_at(&self, topic: &[u8]) -> Option<Owned> {
        use std::ops::Bound::{Included, Unbounded};
        let (stem, owned) =
            self.owned.range::<[u8], _>((Unbounded, Included(topic))).next_back()?;
        (stem == topic || (owned.is_prefix && topic.starts_with(stem))).then_some(*owned)
    }
}

impl TryFrom<List> for Parties {
    type Error = PartiesError;

    fn try_from(mut list: List) -> Result<Self, PartiesError> {
        if list.parties.len() > Self::MAX_PARTIES {
            return Err(PartiesError::TooMany);
        }
        if list.parties.is_empty() && list != List::default() {
            return Err(PartiesError::NoOwners);
        }
        list.parties.sort_by(|one, other| one.name.cmp(&other.name));
        let is_sound = |pattern: &String| {
            let (stem, _) = stem(pattern);
            let is_text = !pattern.contains(char::is_control) && !stem.contains(&b'*');
            is_text && Envelope::check_topic(stem).is_ok()
        };
        let mut patterns = Vec::new();
        for (place, party) in list.parties.iter_mut().enumerate() {
            if !is_name(&party.name) {
                return Err(PartiesError::Name(party.name.clone()));
            }
            if party.topics.len() > Self::MAX_TOPICS || !party.topics.iter().all(is_sound) {
                return Err(PartiesError::Topics(party.name.clone()));
            }
            party.topics.sort();
            patterns.extend(party.patterns().map(|pattern| (pattern, place)));
        }
        patterns.sort_by(|one, other| stem(&one.0).cmp(&stem(&other.0)));
        for [(one, first), (next, second)] in patterns.array_windows() {
            let ((stem, is_prefix), (later, _)) = (stem(one), stem(next));
            if later == stem || (is_prefix && later.starts_with(stem)) {
                let [first, second] = [first, second].map(|it| list.parties[*it].name.clone());
                return Err(PartiesError::Overlap(first, one.clone(), second, next.clone()));
            }
        }
        let owned = patterns.iter().map(|(pattern, party)| {
            let (stem, is_prefix) = stem(pattern);
            (stem.to_vec(), Owned { is_prefix, party: *party })
        });
        let has_struck_off = list.parties.iter().any(Party::is_struck_off);
        Ok(Self { owned: Arc::new(owned.collect()), list: Arc::new(list), has_struck_off })
    }
}

impl From<Parties> for List {
    fn from(parties: Parties) -> Self {
        Arc::unwrap_or_clone(parties.list)
    }
}

/// The list of parties at every slot so far. The last holds for all later slots (rule Y2).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartyLists {
    founders: Parties,
    /// Each later list with its first slot, oldest first.
    changes: Arc<[(Slot, Parties)]>,
}

impl PartyLists {
    /// Those of a cluster that has always had these `parties`.
    pub fn of(parties: Parties) -> Self {
        Self { founders: parties, changes: Arc::default() }
    }

    /// These, and then `parties` from slot `first` on.
    #[must_use]
    pub fn then(&self, first: Slot, parties: &Parties) -> Self {
        let change = (parties != self.newest()).then(|| (first, parties.clone()));
        let changes = self.changes.iter().cloned().chain(change).collect();
        Self { founders: self.founders.clone(), changes }
    }

    /// The list by which the payments at `slot` are sealed.
    pub fn at(&self, slot: Slot) -> &Parties {
        let last = self.changes.iter().rfind(|(first, _)| *first <= slot);
        last.map_or(&self.founders, |(_, parties)| parties)
    }

    /// The list by which new payments are sealed.
    pub fn newest(&self) -> &Parties {
        self.at(Slot(u64::MAX))
    }

    /// The list that came into force with `epoch`, if one did.
    pub fn changed_in(&self, epoch: u64) -> Option<&Parties> {
        self.all().find(|it| it.changed_in() == epoch)
    }

    /// Every list so far, oldest first.
    pub fn all(&self) -> impl Iterator<Item = &Parties> {
        [&self.founders].into_iter().chain(self.changes.iter().map(|(_, parties)| parties))
    }
}
