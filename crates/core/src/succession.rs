//! What may change from one charter to the next (rules H1 and X1).
//!
//! The answer depends on the charters alone, so every validator and client gives the same.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Account, Charter, KeyNumber, NodeId, NumberedKey, Parties, Payer, Protocol, Shard, Terms,
    Thresholds, ValidatorId, Verifier,
};

/// Why a charter cannot follow another.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SuccessionError {
    /// It names another cluster, epoch or previous charter.
    #[error("it was not drafted from the charter of epoch {0} of this cluster")]
    Elsewhere(u64),
    /// A field has changed in a way that it may not.
    #[error("`{0}` must {1}")]
    Field(&'static str, &'static str),
    /// Too many seats change at once.
    #[error("only {kept} seats keep their node and keys, and {needed} must; change them in steps")]
    TooManyChanges {
        /// How many do.
        kept: usize,
        /// A quorum of the larger committee.
        needed: usize,
    },
    /// A quorum would have too few chunks of the batches of a larger committee.
    #[error(
        "{seats} seats cannot keep the batches from when there were {earlier}, of which it takes {chunks} chunks to rebuild one"
    )]
    TooFewSeats {
        /// How many it has.
        seats: usize,
        /// How many there once were.
        earlier: usize,
        /// The k of that time.
        chunks: usize,
    },
    /// A validator is given another seat.
    #[error("node {0} cannot move to another seat")]
    Moved(NodeId),
    /// Whoever has stolen one of a validator's keys has both.
    #[error("the holder of seat {0} must keep both of its keys or replace both")]
    HalfRotated(ValidatorId),
    /// A new node has an id that may have been in use.
    #[error("node {0} is new, so its id must be above {1}")]
    ReusedId(NodeId, NodeId),
    /// An id comes back that an earlier charter has dropped.
    #[error("the id {0} is that of a node that has left")]
    RetiredId(NodeId),
    /// A node has a key that another node had.
    #[error("node {0} has a key of another node")]
    ReusedKey(NodeId),
    /// A key comes back that an earlier charter has dropped, perhaps because it was stolen.
    #[error("it lists a key that was retired after epoch {0}; make a new one")]
    RetiredKey(u64),
    /// The coin's key stays, but a seat names another share of it.
    #[error("seat {0} must keep the number of its share of the coin while the coin's key stays")]
    CoinShare(ValidatorId),
    /// An account is dropped, or is given to another payer.
    #[error("account {0} must stay listed, under the same name")]
    Account(Account),
    /// An account's keys could repeat a term.
    #[error(
        "a new key of account {0} needs a number above {1}, and so does one that replaces that"
    )]
    KeyNumber(Account, KeyNumber),
    /// A party is dropped.
    #[error("party {0} must stay listed")]
    Party(String),
    /// Payments to these topics would silently be for their payers alone.
    #[error("{0:?} has an owner, so it can move to another party but cannot go")]
    Topic(String),
    /// A party could read what was paid to another.
    #[error("party {0} has the view key that another party had")]
    ViewKey(String),
}

impl Charter {
    /// Checks that `next` may rule the epoch after this one.
    pub fn check_successor(&self, next: &Charter) -> Result<(), SuccessionError> {
        let (old, new) = (self.terms(), next.terms());
        let follows = Some(new.epoch) == old.epoch.checked_add(1) && new.previous == self.hash();
        if !follows || new.cluster != old.cluster {
            return Err(SuccessionError::Elsewhere(old.epoch));
        }
        let require = |holds: bool, field, what| match holds {
            true => Ok(()),
            false => Err(SuccessionError::Field(field, what)),
        };
        require(new.protocol >= old.protocol, "protocol", "not fall")?;
        require(new.keep_from >= old.keep_from, "keep_from", "not fall")?;
        let size = next.signers().thresholds();
        if let Some(Thresholds { n, k, .. }) =
            self.signers().sizes().endangered(size.validators(), size.f)
        {
            return Err(SuccessionError::TooFewSeats { seats: size.n, earlier: n, chunks: k });
        }
        // A release can read the shards only of the protocols that it knows, and all must agree.
        let was_listed = |it: &Shard| it.node.id <= old.last_node;
        let adds_no_shard = new.mirrors.iter().flat_map(|it| &it.shards).all(was_listed);
        require(adds_no_shard || new.protocol == old.protocol, "protocol", "stay as shards join")?;
        check_nodes(old, new)?;
        let last_node = new.nodes().map(|(node, _)| node.id).fold(old.last_node, NodeId::max);
        require(new.last_node == last_node, "last_node", "be the highest id so far")?;
        check_seats(old, new)?;
        if new.protocol <= *Protocol::KNOWN.end() {
            check_parties(&old.settings().parties, &new.settings().parties, new.epoch)?;
        }
        old.payers.iter().try_for_each(|payer| check_payer(payer, new))
    }

    /// Checks that `next` brings back no key or node id of the `earlier` terms that this charter lacks.
    pub fn check_retired(&self, earlier: &Terms, next: &Charter) -> Result<(), SuccessionError> {
        let lists = |terms: &Terms, id| terms.nodes().any(|(node, _)| node.id == id);
        let mut ids = next.terms().nodes().map(|(node, _)| node.id);
        if let Some(id) = ids.find(|id| !lists(self.terms(), *id) && lists(earlier, *id)) {
            return Err(SuccessionError::RetiredId(id));
        }
        let (earlier_keys, present) = (all_keys(earlier), all_keys(self.terms()));
        match all_keys(next.terms()).difference(&present).any(|key| earlier_keys.contains(key)) {
            true => Err(SuccessionError::RetiredKey(earlier.epoch)),
            false => Ok(()),
        }
    }
}

fn node_keys(terms: &Terms) -> impl Iterator<Item = (&[u8], NodeId)> {
    let signing = terms.nodes().map(|(node, key)| (&key[..], node.id));
    signing.chain(terms.seats.iter().map(|it| (&it.keys.voting_key[..], it.node.id)))
}

fn all_keys(terms: &Terms) -> BTreeSet<Vec<u8>> {
    let of_payers = terms.payers.iter().flat_map(|it| &it.keys).map(|key| &key.public.0[..]);
    let parties = terms.settings().parties;
    let of_parties = parties.iter().map(|it| &it.view_key.0[..]);
    node_keys(terms).map(|(key, _)| key).chain(of_payers).chain(of_parties).map(Vec::from).collect()
}

fn check_parties(old: &Parties, new: &Parties, epoch: u64) -> Result<(), SuccessionError> {
    if let Some(party) = old.iter().find(|it| new.get(&it.name).is_none()) {
        return Err(SuccessionError::Party(party.name.clone()));
    }
    if let Some(pattern) = new.dropped_from(old) {
        return Err(SuccessionError::Topic(pattern));
    }
    let holders = BTreeMap::from_iter(old.iter().map(|it| (it.view_key, &it.name)));
    match new.iter().find(|it| holders.get(&it.view_key).is_some_and(|name| **name != it.name)) {
        Some(party) => Err(SuccessionError::ViewKey(party.name.clone())),
        None if *new == new.clone().following(old, epoch) => Ok(()),
        None => Err(SuccessionError::Field("parties", "name the epoch in which they last changed")),
    }
}

fn check_nodes(old: &Terms, new: &Terms) -> Result<(), SuccessionError> {
    let owners = BTreeMap::from_iter(node_keys(old));
    let ids = BTreeSet::from_iter(owners.values());
    // Nothing is above the last id, so after that only `check_retired` tells a new one from a used one.
    let has_wrapped = old.last_node == NodeId(u16::MAX) && new.protocol >= Protocol::EXPELLING;
    for (key, id) in node_keys(new) {
        if id <= old.last_node && !ids.contains(&id) && !has_wrapped {
            return Err(SuccessionError::ReusedId(id, old.last_node));
        }
        if owners.get(key).is_some_and(|owner| *owner != id) {
            return Err(SuccessionError::ReusedKey(id));
        }
    }
    Ok(())
}

/// The seats that stay are a quorum of both epochs, so the mesh never needs two committees.
fn check_seats(old: &Terms, new: &Terms) -> Result<(), SuccessionError> {
    let (thresholds, mut kept) = (Thresholds::of(old.seats.len().max(new.seats.len())), 0);
    for (seat, after) in thresholds.validators().zip(&new.seats) {
        let id = after.node.id;
        if old.seats.iter().position(|it| it.node.id == id).is_some_and(|it| it != seat.index()) {
            return Err(SuccessionError::Moved(id));
        }
        let Some(before) = old.seats.get(seat.index()) else { continue };
        let keeps_keys = after.keys.signing_key == before.keys.signing_key;
        if keeps_keys != (after.keys.voting_key == before.keys.voting_key) {
            return Err(SuccessionError::HalfRotated(seat));
        }
        if new.coin_key == old.coin_key && after.coin_share != before.coin_share {
            return Err(SuccessionError::CoinShare(seat));
        }
        // No other node can have these keys.
        kept += usize::from(keeps_keys);
    }
    match kept >= thresholds.q {
        true => Ok(()),
        false => Err(SuccessionError::TooManyChanges { kept, needed: thresholds.q }),
    }
}

/// An account's highest number never falls, so a key with a number above it has one above all that the
/// account ever had. Nothing is above the last number, so the key that signs nothing may take that one over.
fn check_payer(before: &Payer, new: &Terms) -> Result<(), SuccessionError> {
    let after = new.payers.iter().find(|it| it.account == before.account);
    let after = after.filter(|it| it.name == before.name);
    let after = after.ok_or(SuccessionError::Account(before.account))?;
    let highest = before.highest_number();
    let is_last_void = |key: &NumberedKey| {
        new.protocol >= Protocol::EXPELLING
            && *key == NumberedKey::void(before.account, KeyNumber(u16::MAX))
    };
    let mut added = after.keys.iter().filter(|key| !before.keys.contains(key));
    match after.highest_number() >= highest
        && added.all(|key| key.number > highest || is_last_void(key))
    {
        true => Ok(()),
        false => Err(SuccessionError::KeyNumber(before.account, highest)),
    }
}
