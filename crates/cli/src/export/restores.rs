//! Telling tables that a restore has finished from those that it is still working on.
//!
//! A restore brings back the rows before the keys and triggers. A row that is written in between would pass by the
//! trigger that books it. So tables that have been replaced count only once they have all that their predecessors had.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anyhow::Result;
use tokio_postgres::GenericClient;
use tokio_postgres::types::{Oid, Type};

const TABLES_AND_PARTS: &str = "
    SELECT ids, ARRAY(
        SELECT format('trigger %I', tgname) FROM pg_trigger WHERE tgrelid = ANY(ids) AND NOT tgisinternal
        UNION SELECT format('constraint %I', conname) FROM pg_constraint WHERE conrelid = ANY(ids))
    FROM (SELECT ARRAY[$1::regclass, $2::regclass]::oid[] AS ids) AS tables";

/// The tables as this process has last accepted them.
#[derive(Default)]
pub struct KnownTables(RefCell<Tables>);

#[derive(Default)]
struct Tables {
    ids: Vec<Oid>,
    /// Every trigger and constraint that they have had, since a restore drops those before it drops the tables.
    parts: BTreeSet<String>,
}

impl KnownTables {
    /// What the tables of these `names` still lack, if they have been replaced.
    pub async fn missing_parts(
        &self,
        client: &impl GenericClient,
        names: [&str; 2],
    ) -> Result<Vec<String>> {
        let parameters = [(&names[0] as _, Type::TEXT), (&names[1] as _, Type::TEXT)];
        let row = client.query_typed_one(TABLES_AND_PARTS, &parameters).await?;
        let (ids, parts): (Vec<Oid>, Vec<String>) = (row.try_get(0)?, row.try_get(1)?);
        let mut known = self.0.borrow_mut();
        let is_missing = |part: &&String| ids != known.ids && !parts.contains(part);
        let missing = Vec::from_iter(known.parts.iter().filter(is_missing).cloned());
        if missing.is_empty() {
            known.ids = ids;
            known.parts.extend(parts);
        }
        Ok(missing)
    }
}
