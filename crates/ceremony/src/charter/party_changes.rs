//! How a charter changes who can read which payments (rule Y1), and what its approvers are told.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use tidelog_core::{FileError, Parties, Party, Terms};

use super::payer_changes::PayerChange;
use crate::{parties, payers};

/// Changes to the list of parties.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PartyChange {
    /// `.party` files. Each adds a party, or gives one a new view key. Its topics are added to the
    /// party's, and taken from whoever has listed them.
    pub parties: Vec<PathBuf>,
    /// The new `refuse_other_topics`.
    pub refuse_other_topics: Option<bool>,
}

impl PartyChange {
    /// The parties of the charter after `present`, which also makes this change to the `payers`.
    pub(super) fn apply(
        &self,
        present: &Terms,
        payers: &PayerChange,
        cluster_file: &Path,
    ) -> Result<Parties, FileError> {
        let before = present.settings().parties;
        let pays_in_clear = before.is_empty() && !present.payers.is_empty();
        let mut list = BTreeMap::from_iter(before.iter().map(|it| (it.name.clone(), it.clone())));
        // One new payer does not turn sealing on for all the others.
        for path in payers.add.iter().filter(|_| !pays_in_clear || !self.parties.is_empty()) {
            let (party, _) = payers::load(path)?;
            if list.get(&party.name).is_none_or(Party::is_struck_off) {
                put(&mut list, party);
            }
        }
        let (epoch, mut changed) = (present.epoch.saturating_add(1), BTreeSet::new());
        for name in payers.struck_payees(present) {
            list.get_mut(&name).into_iter().for_each(|party| party.strike_off(epoch));
            changed.insert(name);
        }
        for path in &payers.add {
            let Party { name, .. } = payers::load(path)?.0;
            if changed.contains(&name) {
                let problem = format!("{name} would become a payer and lose its view key");
                return Err(FileError::new(path, problem, "leave out one of the two changes"));
            }
        }
        for path in &self.parties {
            let party = parties::load(path)?;
            if !changed.insert(party.name.clone()) {
                let problem = format!("the view key of {} is changed twice", party.name);
                return Err(FileError::new(path, problem, "leave out one of the two changes"));
            }
            put(&mut list, party);
        }
        for path in payers.add.iter().chain(payers.replace.iter().map(|it| &it.1)) {
            require_topics(&list, payers::load(path)?.0, path)?;
        }
        for path in &self.parties {
            require_topics(&list, parties::load(path)?, path)?;
        }
        // Payees that are no parties would otherwise lose their payments, and not be told.
        let refuses = before.refuses_other_topics() || (pays_in_clear && !list.is_empty());
        let parties = Parties::new(list.into_values(), self.refuse_other_topics.unwrap_or(refuses));
        let remedy = "correct --party, or the `topics` in that file";
        let parties = parties.map_err(|error| FileError::new(cluster_file, error, remedy))?;
        Ok(parties.following(&before, epoch))
    }
}

/// Refuses a file whose party does not get all the topics that it asks for. A `.payer` file cannot
/// add any to a listed party, since that would also replace the view key with which it reads.
fn require_topics(
    list: &BTreeMap<String, Party>,
    asked: Party,
    path: &Path,
) -> Result<(), FileError> {
    let Party { name, topics, .. } = asked;
    let owned = Vec::from_iter(list.get(&name).into_iter().flat_map(Party::patterns));
    let Some(topic) = topics.iter().find(|it| !owned.iter().any(|own| covers(own, it))) else {
        return Ok(());
    };
    Err(FileError::new(
        path,
        format!("{name} would not get its topic {topic:?}, and could not read what is paid there"),
        format!(
            "give --party a file from `tidelog view-key new {name} --topic TOPIC`, and give no other \
             party that topic; or have this file made again without it"
        ),
    ))
}

fn covers(pattern: &str, topic: &str) -> bool {
    pattern == topic || pattern.strip_suffix('*').is_some_and(|stem| topic.starts_with(stem))
}

fn put(list: &mut BTreeMap<String, Party>, mut party: Party) {
    for other in list.values_mut() {
        other.topics.retain(|old| !party.topics.iter().any(|new| covers(new, old)));
    }
    party.topics.extend(list.remove(&party.name).into_iter().flat_map(|it| it.topics));
    list.insert(party.name.clone(), party);
}

/// A line for each change to the parties. The drafter has chosen the topics, so they are escaped.
pub(super) fn differences(old: &Terms, new: &Terms) -> Vec<String> {
    let (before, after, mut lines) = (old.settings().parties, new.settings().parties, Vec::new());
    for party @ Party { name, view_key, topics } in after.iter() {
        let earlier = before.get(name);
        match earlier.map(|it| it.view_key) {
            None => lines.push(format!("The party {name} is added, with the view key {view_key}")),
            Some(key) if key != *view_key && party.is_struck_off() => lines.push(format!(
                "The party {name} loses its view key, and with it its access to client ports and to later payments."
            )),
            Some(key) if key != *view_key => {
                lines.push(format!("The party {name} gets the new view key {view_key}"));
            }
            Some(_) => {}
        }
        let had = earlier.map_or(&[][..], |it| &it.topics);
        let (lost, gained) = (
            had.iter().filter(|it| !topics.contains(it)),
            topics.iter().filter(|it| !had.contains(it)),
        );
        lines.extend(lost.map(|it| format!("The party {name} no longer lists the topic {it:?}.")));
        lines
            .extend(gained.map(|it| format!("The party {name} will read what is paid to {it:?}.")));
    }
    let (was, is) = (before.refuses_other_topics(), after.refuses_other_topics());
    lines.extend((was != is).then(|| format!("`refuse_other_topics` changes from {was} to {is}.")));
    lines
}

/// What those changes ask of the parties.
pub(super) fn cautions(old: &Terms, new: &Terms) -> Vec<String> {
    let (before, after, mut lines) = (old.settings().parties, new.settings().parties, Vec::new());
    if before.is_empty() && !after.is_empty() {
        let others = match after.refuses_other_topics() {
            true => "Gateways will refuse a payment with a topic that no party owns.",
            false => "A payment whose topics no party owns can be read by its payer alone.",
        };
        lines.push(format!(
            "From this charter on, every payment is sealed, and no charter can undo that. {others}"
        ));
    }
    let has_new_key =
        |it: &&Party| before.get(&it.name).is_none_or(|old| old.view_key != it.view_key);
    if after.iter().any(|it| has_new_key(&it) && !it.is_struck_off()) {
        lines.push(
            "Have each party confirm its new view key, by another way than its file took. Its gateways, \
             readers and supervisors need its view.keys before this charter is submitted."
                .into(),
        );
    }
    for payer in
        new.payers.iter().filter(|it| after.get(&it.name).is_some_and(|it| !has_new_key(&it)))
    {
        let had = old.payers.iter().find(|it| it.account == payer.account);
        if payer.can_pay()
            && had.is_none_or(|it| payer.keys.iter().all(|key| !it.keys.contains(key)))
        {
            lines.push(format!(
                "{} keeps its view key, so the gateways of account {} need its present view.keys. If that \
                 file may be stolen, replace the key with `tidelog view-key new` and --party.",
                payer.name, payer.account
            ));
        }
    }
    lines
}
