//! Checks the events with `do = "change"`, each against the committee that the earlier ones leave.

use tidelog_core::Thresholds;
use toml::Spanned;

use super::membership::{Change, Membership};
use super::plan::seeded;
use super::resolve::Context;
use super::timeline::Event;
use super::{Mistake, Node, file};

impl Context<'_> {
    /// The founders with the changes in `tables`. Random sets leave out whom the other `events` name at that time.
    pub fn changes(
        &self,
        mut tables: Vec<&file::Event>,
        events: &[Event],
    ) -> Result<Membership, Mistake> {
        tables.sort_by_key(|table| table.at.get_ref().seconds());
        let mut membership = self.membership.clone();
        for table in tables {
            membership.changes.push(self.change(table, &membership, events)?);
        }
        Ok(membership)
    }

    fn change(
        &self,
        table: &file::Event,
        before: &Membership,
        events: &[Event],
    ) -> Result<Change, Mistake> {
        let at = self.start(table)?;
        self.refuse_foreign_keys(table, "change")?;
        let mut rng = seeded(self.seed, &format!("change {}", before.changes.len()));
        let mut among = |text: &Option<Spanned<String>>, allowed: &[Node], what: &str| {
            let Some(text) = text else { return Ok(Vec::new()) };
            let is_free = |node: &Node| events.iter().all(|it| !it.names(*node, at, self.length));
            let free = allowed.iter().copied().filter(is_free).collect();
            let drawn = self.node_set(text)?.draw(free, &mut rng);
            drawn
                .filter(|nodes| nodes.iter().all(|node| allowed.contains(node)))
                .ok_or_else(|| self.source.at(text, format!("expected {what}")))
        };
        let mut members = before.holders(at);
        let leave = among(&table.nodes, &members, "validators that have a seat by then")?;
        members.retain(|node| !leave.contains(node));
        let rekey = among(&table.rekey, &members, "validators that keep their seats")?;
        let is_unused = |node: &Node| before.is_spare(*node) && before.seat(*node).is_none();
        let unused = Vec::from_iter((0..self.nodes).filter(is_unused));
        let join = among(&table.join, &unused, "`spares` that have not joined yet")?;

        let (kept, change) = (members.len() - rekey.len(), Change { at, leave, join, rekey });
        let (old, new) = (before.holders(at), change.apply(before.holders(at)));
        let moves = |(seat, node)| old.contains(node) && old.get(seat) != Some(node);
        let Thresholds { n, q, .. } = Thresholds::of(old.len().max(new.len()));
        let expected = if table.lasts.is_some() || table.every.is_some() {
            "no `for` or `every` with this: a change is made once, and stays".into()
        } else if new.iter().enumerate().any(moves) {
            "one to `join` for each that leaves, except at the last seats".into()
        } else if kept < q {
            format!("at most {} of the {n} seats to change hands or keys at once", n - q)
        } else {
            return Ok(change);
        };
        Err(self.source.at(&table.verb, format!("expected {expected}")))
    }
}
