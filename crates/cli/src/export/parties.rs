//! Whose sealed payments a table holds.
//!
//! An export never comes back to a payment that it could not open. So the position lists the parties
//! whose view keys have filled the table, and those whose payments have been left out. **No party is
//! ever in both lists,** and no exporter writes without the keys of all in the first. The table then
//! holds every payment of each party that it holds any for.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tidelog_client::{Client, Entry, Reason};

use super::names::Names;

/// The parties of a table, or of the rows of one write.
#[derive(Clone, Debug, Default)]
pub struct Parties {
    /// Those whose view keys were at hand.
    pub held: BTreeSet<String>,
    /// Those that could have opened a payment which has no row.
    pub left_out: BTreeSet<String>,
}

impl Parties {
    /// Those of an exporter that has passed over nothing yet.
    pub fn of(client: &Client) -> Self {
        Self { held: client.view_keys().keyring().parties(), left_out: BTreeSet::new() }
    }

    /// Takes note of the `unreadable` payments of a page that `client` has just read. Its keys may
    /// have grown since it passed over them.
    pub fn pass_over(&mut self, client: &Client, unreadable: &[Entry]) {
        self.held = Self::of(client).held;
        let cluster = client.cluster();
        for entry in unreadable {
            let listed = cluster.party_lists().at(entry.position.slot);
            let Some(payer) = entry.payer().and_then(|name| listed.get(name)) else { continue };
            for party in listed.readers(payer, entry.topics()).into_iter().chain([payer]) {
                let has_tried =
                    entry.reason() == Some(Reason::Broken) && self.held.contains(&party.name);
                if !has_tried && !self.left_out.contains(&party.name) {
                    self.left_out.insert(party.name.clone());
                }
            }
        }
    }

    /// A table's parties after a write that has those of `new`. It fails if that leaves a hole.
    pub fn joined(mut self, new: &Self, names: &Names) -> Result<Self> {
        let Names { rows, position, .. } = names;
        let (lacking, held) = (list(self.held.difference(&new.held)), list(&self.held));
        ensure!(
            lacking.is_empty(),
            "the table {rows} holds the payments of {held}, and no view key of {lacking} was found\n\
             remedy: name each party's view.keys with --view-keys, or another table with --table"
        );
        self.left_out.extend(new.left_out.iter().cloned());
        let late = list(self.left_out.intersection(&new.held));
        ensure!(
            late.is_empty(),
            "the export to {rows} has passed over payments of {late}, whose view keys it had not \
             then\nremedy: export that party's payments to a new table with --table, and go on here \
             without its keys. {position} lists whose keys have filled this one"
        );
        Ok(Self { held: new.held.clone(), ..self })
    }
}

fn list<'a>(parties: impl IntoIterator<Item = &'a String>) -> String {
    Vec::from_iter(parties.into_iter().map(|it| format!("{it:?}"))).join(", ")
}
