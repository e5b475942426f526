//! Knowing that nobody but an exporter has put anything into the tables.
//!
//! A dump is restored piece by piece, and nothing marks its end. A row that is written before then
//! can pass by the trigger that books it. And a load of one table alone can leave rows out, or
//! bring back a position whose rows were booked long ago.
//!
//! **So an exporter writes only under an intact seal, and only an operator's command makes one.**
//! That command puts *guards* on both tables and on their partitions. They are triggers that clear
//! the column `seal` when anybody else adds rows or writes the position. The seal itself names the
//! server, the tables, and the catalogue's row of each guard. So it also stops matching when a
//! table is replaced, or when a guard has been off for even a moment.
//!
//! It does not rest on where rows are stored. So it holds through crashes, failovers, copies of the
//! server's files, `VACUUM FULL` and `pg_repack`.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use tokio_postgres::Transaction;
use tokio_postgres::types::Type;

use super::names::Names;
use super::position;

/// Lets the rest of a transaction pass the guards.
pub const PASS_GUARDS: &str = "SET LOCAL tidelog.writing = on";
const UNLESS_PASSING: &str =
    "WHEN (current_setting('tidelog.writing', true) IS DISTINCT FROM 'on')";
/// It also sees a load of no rows, such as that of an early dump into a truncated table.
const STATEMENT_GUARD: &str = "tidelog_seal_statement";
const ANY_LOAD: (&str, &str) = ("BEFORE INSERT", "STATEMENT");
/// Logical replication fires only this kind, and a new partition inherits only this kind.
const ROW_GUARD: &str = "tidelog_seal_row";
pub const GUARDS: &[&str] = &[ROW_GUARD, STATEMENT_GUARD];
/// What the names of the two functions end with.
const UNSEAL: &str = "unseal";
const GUARD_PARTITIONS: &str = "guard";

/// The position's table `$1`, the table of rows `$2`, and all partitions and heirs of that.
const TABLES: &str = "WITH RECURSIVE tables (id, depth) AS (
    VALUES ($1::regclass::oid, 0), ($2::regclass::oid, 1)
    UNION ALL
    SELECT inhrelid, depth + 1 FROM pg_inherits JOIN tables ON inhparent = id AND depth > 0)";
/// The schema of the table `$1`, and that table's name with it, both quoted.
const PLACE: &str = "SELECT relnamespace::regnamespace::text AS schema,
        format('%s.%I', relnamespace::regnamespace, relname) AS place
    FROM pg_class WHERE oid = $1::regclass";

/// What the server's catalogue says of the tables at one moment.
pub struct Catalogue {
    /// The object ids of the two tables.
    pub position: u32,
    rows: u32,
    /// The server, the position's name, and the two tables with their guards.
    head: String,
    partitions: Vec<Partition>,
    /// How many of the owner's triggers a write fires on each table: those for `UPDATE` of the
    /// position, and for `INSERT` of rows. Those that call an extension's function are a tool's,
    /// such as `pg_repack`.
    pub inserts: BTreeMap<u32, i64>,
    /// The file of each table of rows, unless it is partitioned.
    pub files: BTreeMap<u32, u32>,
    /// When the server started, in milliseconds, which tells it from a promoted standby.
    pub started: i64,
    /// The owner's enabled triggers, which a restore must bring back.
    pub triggers: Vec<String>,
}

struct Partition {
    id: u32,
    /// The catalogue's rows of the guards that always fire. Any `ALTER` of one changes this.
    guards: String,
}

impl Partition {
    fn word(&self) -> String {
        format!("{}:{}", self.id, self.guards)
    }

    fn has_both_guards(&self) -> bool {
        self.guards.contains(',')
    }
}

impl Catalogue {
    pub async fn read(transaction: &Transaction<'_>, names: &Names) -> Result<Self> {
        let select = format!(
            "{TABLES}, guarded AS (
                 SELECT id, depth, array_to_string(ARRAY(
                     SELECT oid || '.' || xmin FROM pg_trigger WHERE tgrelid = id AND tgenabled = 'A'
                     AND tgname IN ('{STATEMENT_GUARD}', '{ROW_GUARD}') ORDER BY oid), ',') AS guards
                 FROM tables)
             SELECT format('%s %s %s;', (pg_control_system()).system_identifier, place,
                     (SELECT string_agg(id || ':' || guards, ' ' ORDER BY depth)
                      FROM guarded WHERE depth < 2)),
                 ARRAY(SELECT id FROM guarded WHERE depth >= 2 ORDER BY id),
                 ARRAY(SELECT guards FROM guarded WHERE depth >= 2 ORDER BY id),
                 ARRAY(SELECT DISTINCT tgname::text FROM pg_trigger
                     WHERE tgrelid = ANY(ARRAY(SELECT id FROM tables))
                     AND NOT tgisinternal AND tgenabled <> 'D'
                     AND tgname NOT IN ('{STATEMENT_GUARD}', '{ROW_GUARD}') ORDER BY 1),
                 $1::regclass::oid, $2::regclass::oid,
                 ARRAY(SELECT id FROM tables ORDER BY id),
                 ARRAY(SELECT (SELECT count(*) FROM pg_trigger WHERE tgrelid = id
                         AND tgtype & CASE depth WHEN 0 THEN 16 ELSE 4 END <> 0
                         AND tgname NOT IN ('{STATEMENT_GUARD}', '{ROW_GUARD}')
                         AND NOT EXISTS (SELECT FROM pg_constraint
                             WHERE oid = tgconstraint AND contype <> 't')
                         AND NOT EXISTS (SELECT FROM pg_depend
                             WHERE classid = 'pg_proc'::regclass AND objid = tgfoid AND deptype = 'e'))
                     FROM tables ORDER BY id),
                 ARRAY(SELECT coalesce((SELECT relfilenode FROM pg_class WHERE oid = id AND depth > 0), 0)
                     FROM tables ORDER BY id),
                 (extract(epoch FROM pg_postmaster_start_time()) * 1000)::bigint
             FROM ({PLACE}) AS position"
        );
        let tables = [(&names.position as _, Type::TEXT), (&names.rows as _, Type::TEXT)];
        let row = transaction.query_typed_one(&select, &tables).await?;
        let (ids, guards): (Vec<u32>, Vec<String>) = (row.try_get(1)?, row.try_get(2)?);
        let partitions = ids.into_iter().zip(guards).map(|(id, guards)| Partition { id, guards });
        let (tables, inserts, files): (Vec<u32>, Vec<i64>, Vec<u32>) =
            (row.try_get(6)?, row.try_get(7)?, row.try_get(8)?);
        Ok(Self {
            inserts: tables.iter().copied().zip(inserts).collect(),
            files: tables.into_iter().zip(files).filter(|it| it.1 != 0).collect(),
            position: row.try_get(4)?,
            rows: row.try_get(5)?,
            head: row.try_get(0)?,
            partitions: partitions.collect(),
            started: row.try_get(9)?,
            triggers: row.try_get(3)?,
        })
    }

    /// The table of rows, and then all its partitions and heirs.
    pub fn tables_of_rows(&self) -> Vec<u32> {
        [self.rows].into_iter().chain(self.partitions.iter().map(|it| it.id)).collect()
    }

    /// What follows the two tables in `seal`, if it is theirs.
    pub fn rest_of<'a>(&self, seal: &'a str) -> Option<&'a str> {
        seal.strip_prefix(&self.head)
    }

    /// The seal of the tables as they are now, without its [memory](super::memory).
    pub fn seal(&self) -> String {
        self.partitions.iter().fold(self.head.clone(), |seal, it| seal + " " + &it.word())
    }

    /// Whether `seal` still holds. Partitions may have gone since, as rows may be deleted. Others
    /// may have come if they are guarded and empty, since attaching one with rows is a load.
    pub async fn upholds(&self, transaction: &Transaction<'_>, seal: Option<&str>) -> Result<bool> {
        let Some(new) = seal.and_then(|seal| self.partitions_beyond(seal)) else {
            return Ok(false);
        };
        if new.is_empty() {
            return Ok(true);
        }
        // Unlike a look at its rows, the size of a table takes no right to it.
        let select = "SELECT coalesce(sum(pg_relation_size(id)), 0) = 0 FROM unnest($1) AS id";
        Ok(transaction.query_typed_one(select, &[(&new, Type::OID_ARRAY)]).await?.try_get(0)?)
    }

    /// Gives the new partitions the guard that they have not inherited. Returns whether any lacked
    /// it. The `seal` must be [upheld](Self::upholds), and no longer is if one of them stays
    /// without.
    pub async fn guard_new_partitions(
        &self,
        transaction: &Transaction<'_>,
        names: &Names,
        seal: Option<&str>,
    ) -> Result<bool> {
        let new = seal.and_then(|seal| self.partitions_beyond(seal)).unwrap_or_default();
        if self.partitions.iter().all(|it| !new.contains(&it.id) || it.has_both_guards()) {
            return Ok(false);
        }
        let (schema, _) = place_of(transaction, &names.position).await?;
        let function = names.function(GUARD_PARTITIONS);
        let call = format!(
            "UPDATE {} SET seal = NULL WHERE NOT (SELECT {schema}.\"{function}\"())",
            names.position
        );
        transaction.batch_execute(&call).await?;
        Ok(true)
    }

    /// The partitions that `seal` does not name, unless it is broken whatever those hold.
    fn partitions_beyond(&self, seal: &str) -> Option<Vec<u32>> {
        let sealed = HashSet::<&str>::from_iter(self.rest_of(seal)?.split_whitespace());
        let new = self.partitions.iter().filter(|it| !sealed.contains(&*it.word()));
        new.map(|it| (!it.guards.is_empty()).then_some(it.id)).collect()
    }

    /// Stores the seal and the triggers in the position. The transaction must [`PASS_GUARDS`].
    pub async fn store(
        &self,
        transaction: &Transaction<'_>,
        names: &Names,
        seal: &str,
    ) -> Result<()> {
        let values = [(&seal as _, Type::TEXT), (&self.triggers as _, Type::TEXT_ARRAY)];
        position::update(transaction, names, "seal, triggers", &values).await
    }
}

/// Breaks the seal, so that no exporter of any release writes until the tables are adopted.
pub async fn clear(transaction: &Transaction<'_>, names: &Names) -> Result<()> {
    let update = format!("UPDATE {} SET seal = NULL WHERE seal IS NOT NULL", names.position);
    Ok(transaction.batch_execute(&update).await?)
}

/// Whether `table` has a guard, and so has been set up by this release or a later one.
pub async fn has_guard(transaction: &Transaction<'_>, table: &str) -> Result<bool> {
    let select = format!(
        "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = $1::regclass AND tgname = '{ROW_GUARD}')"
    );
    Ok(transaction.query_typed_one(&select, &[(&table, Type::TEXT)]).await?.try_get(0)?)
}

/// Gives the tables new guards, in the place of any that they have.
pub async fn guard(transaction: &Transaction<'_>, names: &Names) -> Result<()> {
    let Names { rows, position, .. } = names;
    let tables = [(position as _, Type::TEXT), (rows as _, Type::TEXT)];
    // `pg_restore` has no search path, so the function names the position's schema.
    let (schema, place) = place_of(transaction, position).await?;
    let function = format!("{schema}.\"{}\"()", names.function(UNSEAL));
    // The lock makes a load wait for an exporter's write, and the next write for the load.
    let body = format!(
        "BEGIN
             IF TG_LEVEL = 'ROW' AND TG_WHEN = 'BEFORE' THEN NEW.seal := NULL; RETURN NEW; END IF;
             PERFORM FROM {place} FOR UPDATE;
             UPDATE {place} SET seal = NULL WHERE seal IS NOT NULL;
             RETURN NULL;
         END"
    );
    let body = quote(transaction, &body).await?;
    let mut script = format!(
        "CREATE OR REPLACE FUNCTION {function} RETURNS trigger LANGUAGE plpgsql AS {body};"
    );

    // An exporter calls this for new partitions, which it does not own. It says whether it has
    // guarded any.
    let root = quote(transaction, &place_of(transaction, rows).await?.1).await?;
    // In a template of `format`, a percent sign of the schema's name must be doubled.
    let create = create_guard("%1$s", STATEMENT_GUARD, ANY_LOAD, &function.replace('%', "%%"));
    let create = quote(transaction, &create).await?;
    let body = format!(
        "DECLARE part regclass;
         BEGIN
             FOR part IN SELECT relid FROM pg_partition_tree({root}) WHERE level > 0 AND NOT EXISTS (
                 SELECT FROM pg_trigger WHERE tgrelid = relid AND tgname = '{STATEMENT_GUARD}')
             LOOP EXECUTE format({create}, part); END LOOP;
             RETURN FOUND;
         END"
    );
    script += &format!(
        "CREATE OR REPLACE FUNCTION {schema}.\"{}\"() RETURNS boolean LANGUAGE plpgsql
             SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS {};",
        names.function(GUARD_PARTITIONS),
        quote(transaction, &body).await?
    );

    // Parents come first, since a partition's copy of a trigger goes only with its parent's.
    let select = format!("{TABLES} SELECT id::regclass::text, depth FROM tables ORDER BY depth");
    let mut guards = vec![(position.clone(), ROW_GUARD, ("BEFORE INSERT OR UPDATE", "ROW"))];
    guards.push((rows.clone(), ROW_GUARD, ("AFTER INSERT", "ROW")));
    for row in transaction.query_typed(&select, &tables).await? {
        let table: String = row.try_get(0)?;
        for guard in GUARDS {
            script += &format!("DROP TRIGGER IF EXISTS {guard} ON {table};");
        }
        if row.try_get::<_, i32>(1)? > 0 {
            guards.push((table, STATEMENT_GUARD, ANY_LOAD));
        }
    }
    for (table, guard, when) in guards {
        script += &create_guard(&table, guard, when, &function);
    }
    Ok(transaction.batch_execute(&script).await?)
}

fn create_guard(table: &str, guard: &str, (event, level): (&str, &str), function: &str) -> String {
    // `ALWAYS` includes a session in the role of a replica.
    format!(
        "CREATE TRIGGER {guard} {event} ON {table} FOR EACH {level} {UNLESS_PASSING}
             EXECUTE FUNCTION {function};
         ALTER TABLE {table} ENABLE ALWAYS TRIGGER {guard};"
    )
}

/// See [`PLACE`].
async fn place_of(transaction: &Transaction<'_>, table: &str) -> Result<(String, String)> {
    let found = transaction.query_typed_one(PLACE, &[(&table, Type::TEXT)]).await?;
    Ok((found.try_get("schema")?, found.try_get("place")?))
}

async fn quote(transaction: &Transaction<'_>, text: &str) -> Result<String> {
    let quote = "SELECT quote_literal($1)";
    Ok(transaction.query_typed_one(quote, &[(&text, Type::TEXT)]).await?.try_get(0)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_holds_only_for_its_server_tables_and_guards_and_tells_which_partitions_are_new() {
        let catalogue = |partitions: &[(u32, &str)]| Catalogue {
            position: 20,
            rows: 21,
            head: "71 public.t_position 20:30.740 21:31.740,32.740;".into(),
            partitions: Vec::from_iter(
                partitions.iter().map(|&(id, guards)| Partition { id, guards: guards.into() }),
            ),
            inserts: BTreeMap::new(),
            files: BTreeMap::new(),
            started: 0,
            triggers: Vec::new(),
        };
        let sealed = catalogue(&[(22, "33.740")]);
        let seal = sealed.seal();
        assert_eq!(sealed.partitions_beyond(&seal), Some(vec![]));
        for (old, new) in
            [("71 ", "72 "), ("public", "dump"), ("21:", "210:"), ("32.740", "32.741")]
        {
            assert_eq!(sealed.partitions_beyond(&seal.replace(old, new)), None, "{new}");
        }
        for earlier_release in ["740 71 21", "740", ""] {
            assert_eq!(sealed.partitions_beyond(earlier_release), None);
        }
        assert_eq!(catalogue(&[]).partitions_beyond(&seal), Some(vec![]));
        let changed = catalogue(&[(22, "33.741"), (23, "34.741")]);
        assert_eq!(changed.partitions_beyond(&seal), Some(vec![22, 23]));
        assert_eq!(catalogue(&[(22, "")]).partitions_beyond(&seal), None);
    }
}
