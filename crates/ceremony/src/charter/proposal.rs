//! A charter beside the one that it is to follow, and what the commands refuse in it.
//!
//! Validators take any charter that obeys the rules of succession and has its approvals. A drafter
//! need not be honest, so every command also refuses one that could mislead people or strand a node.

use std::path::Path;
use std::sync::Arc;

use tidelog_core::{
    Charter, Cluster, Excess, FileError, KeyNumber, Mirrors, Node, Payers, Protocol, Seat, Terms,
    Thresholds, ValidatorId, Verifier,
};
use tidelog_node::found::{Armored, CharterFile};

use super::payer_changes::{free_numbers, used_keys};
use crate::mirrors::HIGHEST_CHOSEN_ID;
use crate::roster::Application;

/// Why no other charter can follow the `present` one.
pub(super) fn only_cut_over(present: &Terms) -> String {
    format!(
        "epoch {} has protocol {}, which this release can end only by the cut-over to protocol {}, \
         with no change of seats",
        present.epoch,
        present.protocol.0,
        Protocol::CURRENT.0
    )
}

/// That of the lists of `terms`, which are of a charter of `cluster`.
pub(super) fn excess(cluster: &Cluster, terms: &Terms) -> Excess {
    let mirrors = if terms.epoch == 0 { &cluster.mirrors } else { &terms.mirrors };
    Excess::beside(terms, mirrors, &terms.payers, &terms.settings().parties)
}

/// A charter that may follow, or has followed, an epoch of a cluster.
pub struct Proposal {
    /// The cluster, which knows at least the epoch before the charter's.
    pub cluster: Cluster,
    /// The charter whose validators approve.
    pub present: Arc<Charter>,
    /// The proposed one.
    pub next: Charter,
}

impl Proposal {
    /// Reads the `.charter` file at `path`, and checks it from what `cluster` knows.
    pub fn open(path: &Path, mut cluster: Cluster) -> Result<Self, FileError> {
        let (next, handovers) = CharterFile::open(path)?;
        if next.terms().cluster != cluster.committee.id() {
            let remedy = "name that cluster's file or validator, or use another charter";
            return Err(FileError::new(path, "it is a charter of another cluster", remedy));
        }
        let refuse = |problem| FileError::new(path, problem, "have it drafted again");
        for handover in handovers.into_iter().skip(cluster.epoch() as usize) {
            let followed = cluster.follow(Arc::new(handover));
            followed.map_err(|why| refuse(format!("a handover in it is false: {why}")))?;
        }
        Self::new(cluster, next).map_err(refuse)
    }

    pub(crate) fn new(cluster: Cluster, next: Charter) -> Result<Self, String> {
        let mut earlier = cluster.charters();
        earlier.truncate(usize::try_from(next.terms().epoch).unwrap_or(usize::MAX));
        let present = earlier.pop().expect("a checked charter's epoch is above 0");
        let proposal = Self { cluster, present, next };
        let is_in_force = proposal.is_in_force()?;
        let refused = |why| format!("the charter is refused: {why}");
        proposal.check(&earlier).map_err(refused)?;
        if !is_in_force {
            proposal.check_cut_over().and(proposal.check_numbers()).map_err(refused)?;
            proposal.check_room().map_err(refused)?;
        }
        Ok(proposal)
    }

    /// The text of its `.charter` file.
    pub fn text(&self) -> String {
        let before = self.cluster.handovers().iter().take(self.present.terms().epoch as usize);
        let handovers = before.map(|it| (**it).clone()).collect();
        CharterFile { charter: self.next.bytes().clone(), handovers }.armor()
    }

    /// Whether its epoch is known to have begun. It fails if that was with another charter.
    pub fn is_in_force(&self) -> Result<bool, String> {
        let epoch = self.present.terms().epoch + 1;
        match self.cluster.charters().get(epoch as usize).map(|it| it.hash()) {
            Some(hash) if hash != self.next.hash() => {
                Err(format!("it is out of date: epoch {epoch} has begun with the charter {hash}"))
            }
            found => Ok(found.is_some()),
        }
    }

    /// The thresholds of the validators that approve.
    pub fn thresholds(&self) -> Thresholds {
        self.present.signers().thresholds()
    }

    /// Those of its own epoch.
    pub fn next_thresholds(&self) -> Thresholds {
        self.next.signers().thresholds()
    }

    /// The seats that it adds, by their numbers.
    pub fn added_seats(&self) -> impl Iterator<Item = (usize, &Seat)> {
        self.next.terms().seats.iter().enumerate().skip(self.thresholds().n)
    }

    /// Those that it removes.
    pub fn removed_seats(&self) -> impl Iterator<Item = (usize, &Seat)> {
        self.present.terms().seats.iter().enumerate().skip(self.next_thresholds().n)
    }

    /// Every other seat, as it is and as it is to be.
    pub fn seats(&self) -> impl Iterator<Item = (ValidatorId, &Seat, &Seat)> {
        let pairs = self.present.terms().seats.iter().zip(&self.next.terms().seats);
        self.thresholds().validators().zip(pairs).map(|(seat, (old, new))| (seat, old, new))
    }

    /// Whether the holder of `seat` may approve it only while it owes no share (rule H12). One that is replaced counts
    /// among the f anyway, and its approval carries its share of the coin.
    pub fn waits_for_shares_of(&self, seat: ValidatorId) -> bool {
        let replaced = self.seats().filter(|(_, old, new)| old.node.id != new.node.id);
        let replaced = Vec::from_iter(replaced.map(|(seat, ..)| seat));
        self.present.signers().sizes().changes() > 0
            && (self.thresholds() != self.next_thresholds() || !replaced.is_empty())
            && !replaced.contains(&seat)
    }

    /// Whether it ends the epochs that only an earlier release can run (rule H16).
    pub fn is_cut_over(&self) -> bool {
        self.present.terms().protocol < Protocol::CURRENT
    }

    /// Whether it brings a new key for the coin.
    pub fn has_new_coin(&self) -> bool {
        self.next.terms().coin_key != self.present.terms().coin_key
    }

    /// The mirrors before the change. Those of epoch 0 are in no charter.
    pub(super) fn present_mirrors(&self) -> &Mirrors {
        match self.present.terms() {
            terms if terms.epoch > 0 => &terms.mirrors,
            _ => &self.cluster.mirrors,
        }
    }

    fn check(&self, earlier: &[Arc<Charter>]) -> Result<(), String> {
        let Self { present, next, .. } = self;
        let retired = |it: &Arc<Charter>| present.check_retired(it.terms(), next);
        let follows = present.check_successor(next);
        follows.and(earlier.iter().rev().try_for_each(retired)).map_err(|it| it.to_string())?;
        next.terms().nodes().try_for_each(|(node, key)| self.check_node(node, key))?;

        let (before, payers) = (&present.terms().payers, &next.terms().payers);
        for new in payers.iter().filter(|it| before.name(it.account).is_none()) {
            let is_twin =
                |name: &&String| **name != new.name && name.eq_ignore_ascii_case(&new.name);
            if let Some(twin) = payers.iter().map(|it| &it.name).find(is_twin) {
                return Err(format!("payees could take the payer {} for {twin}", new.name));
            }
        }
        let (before, parties) =
            (present.terms().settings().parties, next.terms().settings().parties);
        for new in parties.iter().map(|it| &it.name).filter(|it| before.get(it).is_none()) {
            let mut names = parties.iter().map(|it| &it.name);
            if let Some(twin) = names.find(|it| *it != new && it.eq_ignore_ascii_case(new)) {
                return Err(format!("payers could take the party {new} for {twin}"));
            }
        }
        Ok(())
    }

    /// Every validator restarts at a cut-over, so no seat may count as faulty for being new as well.
    fn check_cut_over(&self) -> Result<(), String> {
        let keeps_seats = self.thresholds() == self.next_thresholds()
            && self.seats().all(|(_, old, new)| old.keys == new.keys)
            && !self.has_new_coin();
        match !self.is_cut_over()
            || (self.next.terms().protocol == Protocol::CURRENT && keeps_seats)
        {
            true => Ok(()),
            false => Err(only_cut_over(self.present.terms())),
        }
    }

    /// Lists that are too long already may stay so, since their keys must still be replaced.
    fn check_room(&self) -> Result<(), String> {
        let [before, after] =
            [&*self.present, &self.next].map(|it| excess(&self.cluster, it.terms()));
        after.within(before).map_err(|it| format!("{it}; {}", Excess::REMEDY))
    }

    /// Node ids and key numbers never fall, so a leap in either could leave none for later charters.
    fn check_numbers(&self) -> Result<(), String> {
        let (old, new) = (self.present.terms(), self.next.terms());
        let added = new.nodes().filter(|it| it.0.id > old.last_node).count() as u16;
        let highest = old.last_node.max(HIGHEST_CHOSEN_ID).0.saturating_add(added);
        if let Some((Node { id, operator, .. }, _)) = new.nodes().find(|it| it.0.id.0 > highest) {
            return Err(format!(
                "{} has the id {id}, which would leave too few for later nodes; take it off, and enrol it anew",
                operator.name
            ));
        }
        let used = used_keys(&self.cluster);
        for payer in new.payers.iter() {
            let before = old.payers.iter().find(|it| it.account == payer.account);
            let (from, to) =
                (before.map_or(0, |it| it.highest_number().0), payer.highest_number().0);
            // One charter can replace all keys, and strike off the new ones too.
            let most =
                || free_numbers(payer.account, KeyNumber(from), &used).nth(2 * Payers::MAX_KEYS);
            if to > from && most().is_some_and(|most| to > most.0) {
                return Err(format!(
                    "the key numbers of account {} leap from {from} to {to}",
                    payer.account
                ));
            }
        }
        Ok(())
    }

    fn check_node(&self, node: &Node, key: &[u8; 32]) -> Result<(), String> {
        let Node { id, operator, addresses } = node;
        let name = &operator.name;
        let others = || self.next.terms().nodes().map(|it| it.0).filter(|it| it.id != *id);
        if others().any(|it| it.operator.name == *name) {
            return Err(format!("two nodes are called {name}"));
        }
        let validators = self.present.terms().seats.iter().map(|it| &it.node);
        let mut before = validators.chain(self.present_mirrors().nodes().map(|it| it.0));
        let was_anothers = self.cluster.former_mirrors.contains(id)
            || self.cluster.mirrors.nodes().any(|it| it.0.id == *id && it.1 != key);
        if was_anothers && self.present.terms().nodes().all(|it| it.0.id != *id) {
            return Err(format!("{name} has the id {id}, which a mirror has had before"));
        }
        if before.any(|it| it == node) {
            return Ok(());
        }
        let checked = Application::of(operator, addresses).check(Path::new(""));
        checked.map_err(|it| format!("for {name}, {}; {}", it.problem, it.remedy))?;
        let clashes = |it: &&Node| {
            it.addresses.peer == addresses.peer || it.addresses.client == addresses.client
        };
        match others().find(clashes) {
            Some(other) => Err(format!("{name} has an address of {}", other.operator.name)),
            None => Ok(()),
        }
    }
}
