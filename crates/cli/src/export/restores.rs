//! Telling tables that a restore has finished from those that it is still working on.
//!
//! A restore brings back the rows before the keys and triggers. A row that is written in between would pass by the
//! trigger that books it. So tables that may have been replaced count only once they have all that their predecessors had.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use tokio_postgres::GenericClient;
use tokio_postgres::types::{Oid, Type};

const TABLES_AND_PARTS: &str = "
    WITH tables AS (SELECT ARRAY[$1::regclass, $2::regclass]::oid[] AS ids),
    parts (id, name) AS (
        SELECT oid, format('trigger %I', tgname) FROM pg_trigger, tables WHERE tgrelid = ANY(ids) AND NOT tgisinternal
        UNION SELECT oid, format('constraint %I', conname) FROM pg_constraint, tables WHERE conrelid = ANY(ids))
    SELECT pg_postmaster_start_time(), ids,
        ARRAY(SELECT id FROM parts ORDER BY id, name), ARRAY(SELECT name FROM parts ORDER BY id, name)
    FROM tables";

/// A restore drops triggers and constraints before their tables. One that has been gone for longer was dropped on purpose.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// When the server started, and the tables' ids. Those alone can be the same on a new server.
type Identity = (SystemTime, Vec<Oid>);

/// The tables as this process has last accepted them.
#[derive(Default)]
pub struct KnownTables(RefCell<Tables>);

#[derive(Default)]
struct Tables {
    identity: Option<Identity>,
    /// By their ids, which outlast a renaming.
    parts: BTreeMap<Oid, Part>,
}

/// A trigger or a constraint.
struct Part {
    name: String,
    gone_since: Option<Instant>,
}

impl KnownTables {
    /// What the tables of these `names` still lack, if they may have been replaced.
    pub async fn missing_parts(
        &self,
        client: &impl GenericClient,
        names: [&str; 2],
    ) -> Result<Vec<String>> {
        let parameters = [(&names[0] as _, Type::TEXT), (&names[1] as _, Type::TEXT)];
        let row = client.query_typed_one(TABLES_AND_PARTS, &parameters).await?;
        let identity = (row.try_get(0)?, row.try_get(1)?);
        let (ids, names): (Vec<Oid>, Vec<String>) = (row.try_get(2)?, row.try_get(3)?);
        Ok(self.0.borrow_mut().accept(
            identity,
            ids.into_iter().zip(names).collect(),
            Instant::now(),
        ))
    }
}

impl Tables {
    /// Takes note of tables with these `parts`, or else returns what they lack.
    fn accept(
        &mut self,
        identity: Identity,
        parts: Vec<(Oid, String)>,
        now: Instant,
    ) -> Vec<String> {
        if self.identity.as_ref() != Some(&identity) {
            let mut missing = BTreeSet::from_iter(self.parts.values().map(|it| it.name.clone()));
            missing.retain(|name| !parts.iter().any(|it| it.1 == *name));
            if !missing.is_empty() {
                return Vec::from_iter(missing);
            }
            *self = Self { identity: Some(identity), ..Self::default() };
        }
        self.parts.retain(|_, part| now - *part.gone_since.get_or_insert(now) < REMEMBERED_FOR);
        self.parts
            .extend(parts.into_iter().map(|(id, name)| (id, Part { name, gone_since: None })));
        Vec::new()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_trigger_is_awaited_only_if_its_table_has_not_long_outlived_it() {
        for (outlived_by, awaited) in [(REMEMBERED_FOR / 2, &["book"][..]), (REMEMBERED_FOR, &[])] {
            let (mut tables, start) = (Tables::default(), Instant::now());
            let table = |id| (SystemTime::UNIX_EPOCH, vec![id]);
            tables.accept(table(1), vec![(2, "book".into())], start);
            let dropped = start + 2 * REMEMBERED_FOR;
            for now in [dropped, dropped + outlived_by] {
                assert!(tables.accept(table(1), Vec::new(), now).is_empty());
            }
            assert_eq!(tables.accept(table(3), Vec::new(), dropped + 2 * REMEMBERED_FOR), awaited);
        }
    }
}
