//! Telling tables that a restore has brought back from those that an exporter has left.
//!
//! A dump is restored piece by piece, and nothing marks its end. A row that is written before then can pass by the
//! trigger that books it, or run that trigger on tables that are still empty.
//!
//! So each write leaves a seal in the position's row, which names the transaction that wrote that row, its server
//! and the table of the entries. The seal holds through crashes, failovers and copies of the server's files, which
//! all leave a consistent database. A restore inserts the row in a transaction of its own, which breaks the seal.
//!
//! **Under a broken seal nothing is written until the operator says that the restore is over.** Only tables without
//! triggers, which book nothing, go on once no restore is to be seen. The row also lists the triggers that the tables
//! had, since a restore can end without them. A process remembers them only for a dump that has no such list.

use std::cell::RefCell;
use std::fmt;

use anyhow::{Result, bail, ensure};
use tokio_postgres::GenericClient;
use tokio_postgres::types::Type;

use super::table::Names;
use crate::read::printable;

/// Whether the tables `$1` and `$2` have their keys, which a restore adds after all rows.
const HAS_KEYS: &str = "(SELECT count(DISTINCT indrelid) = 2 FROM pg_index
    WHERE indrelid IN ($1::regclass, $2::regclass) AND indisunique)";
/// Whether a row that is written to them can set anything off. Foreign keys are hidden triggers, and a partition can have its own.
const MAY_BOOK: &str = "(SELECT bool_or(relhastriggers OR relhassubclass) FROM pg_class
    WHERE oid IN ($1::regclass, $2::regclass))";
/// The operator's word. It leaves a seal that names only its transaction, and the next exporter completes that.
const WORD: &str = "seal = txid_current()";

/// The tables have been restored, and the rest of the database may not be yet.
#[derive(Debug)]
pub struct Restored(String);

impl fmt::Display for Restored {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0)
    }
}

/// What a write must leave in the position's row.
pub struct Seal {
    /// What follows the id of its transaction.
    pub suffix: String,
    pub triggers: Vec<String>,
    /// Whether the row has both already.
    pub is_current: bool,
}

/// Fails with [`Restored`] unless rows may be written. The caller has locked the position.
///
/// `seen` has the triggers with which this process has last been let through.
pub async fn check(
    client: &impl GenericClient,
    names: &Names,
    seen: &RefCell<Vec<String>>,
) -> Result<Seal> {
    let Names { rows, position } = names;
    let select = format!(
        "SELECT coalesce(seal, ''), xmin::text,
             (pg_control_system()).system_identifier::text, $1::regclass::oid::text,
             triggers,
             ARRAY(SELECT tgname::text FROM pg_trigger WHERE tgrelid IN ($1::regclass, $2::regclass)
                 AND NOT tgisinternal AND tgenabled <> 'D' ORDER BY 1),
             {MAY_BOOK},
             {HAS_KEYS}
         FROM {position}"
    );
    let tables = [(rows as _, Type::TEXT), (position as _, Type::TEXT)];
    let row = client.query_typed_one(&select, &tables).await?;
    let (seal, writer, server, table): (&str, &str, &str, &str) =
        (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?, row.try_get(3)?);
    let (listed, triggers): (Option<Vec<String>>, Vec<String>) = (row.try_get(4)?, row.try_get(5)?);
    let (may_book, has_keys): (bool, bool) = (row.try_get(6)?, row.try_get(7)?);
    let (verdict, suffix) =
        (judge(seal, writer.parse()?, server, table), format!(" {server} {table}"));
    if verdict == Verdict::Intact && seal.ends_with(&suffix) {
        seen.replace(triggers.clone());
        return Ok(Seal { suffix, is_current: listed.as_ref() == Some(&triggers), triggers });
    }
    let listed = listed.unwrap_or_else(|| seen.borrow().clone());
    let run = format!("run outside a transaction: UPDATE {position} SET {WORD}");
    ensure!(
        verdict != Verdict::OtherTable,
        Restored(format!(
            "the table {rows} has been replaced without {position}, so it may lack rows that count as exported\n\
             remedy: restore both from the same backup; only if you know that no row is missing, {run}"
        ))
    );
    let missing = Vec::from_iter(listed.iter().filter(|it| !triggers.contains(it)).cloned());
    ensure!(
        missing.is_empty(),
        Restored(format!(
            "the table {rows} has been restored or replaced, and still lacks the trigger {}\n\
             remedy: finish the restore, and note that `pg_restore -t` brings back no trigger; \
             only to go on without, {run}, triggers = '{{}}'",
            printable(missing.join(", ").as_bytes())
        ))
    );
    let books = || "its triggers may book nothing until all other tables are back".to_owned();
    let doubt = match verdict {
        Verdict::Intact => None,
        _ if may_book => Some(books()),
        _ if !has_keys => Some("a primary key is still missing".into()),
        _ => match connected(client, &["pg_restore", "psql"]).await? {
            // The restore may have added a trigger and ended since the first look.
            None => {
                let select = format!("SELECT {MAY_BOOK}");
                client.query_typed_one(&select, &tables).await?.try_get::<_, bool>(0)?.then(books)
            }
            found => found,
        },
    };
    let Some(doubt) = doubt else {
        seen.replace(triggers.clone());
        return Ok(Seal { suffix, triggers, is_current: false });
    };
    bail!(Restored(format!(
        "the table {rows} has been restored or replaced, and {doubt}\n\
         remedy: once the whole database is restored, {run}"
    )))
}

/// Seals tables that have never had a seal, as those of an earlier release, unless a restore may be under way.
pub async fn adopt(client: &impl GenericClient, Names { rows, position }: &Names) -> Result<()> {
    if connected(client, &["pg_restore"]).await?.is_none() {
        let update = format!("UPDATE {position} SET {WORD} WHERE seal IS NULL AND {HAS_KEYS}");
        client.execute_typed(&update, &[(rows, Type::TEXT), (position, Type::TEXT)]).await?;
    }
    Ok(())
}

/// Why one of `programs` may be connected to the database, unless none is.
pub async fn connected(client: &impl GenericClient, programs: &[&str]) -> Result<Option<String>> {
    let may_see = "SELECT has_table_privilege('pg_stat_activity', 'SELECT')";
    if !client.query_one(may_see, &[]).await?.try_get::<_, bool>(0)? {
        return Ok(Some(
            "this role may not read pg_stat_activity, to see whether a restore runs".into(),
        ));
    }
    let select = "SELECT min(application_name) || ' is still connected' FROM pg_stat_activity
        WHERE datname = current_database() AND application_name = ANY($1)";
    Ok(client.query_one(select, &[&programs]).await?.try_get(0)?)
}

/// What a seal says of the row that it is in.
#[derive(Debug, PartialEq)]
enum Verdict {
    Intact,
    /// The row is untouched, but is about another table of entries.
    OtherTable,
    Broken,
}

fn judge(seal: &str, writer: u32, server: &str, table: &str) -> Verdict {
    let mut words = seal.split(' ');
    // A row keeps only the low half of its writer's id.
    let transaction = words.next().and_then(|it| it.parse::<u64>().ok()).map(|it| it as u32);
    if transaction != Some(writer) || words.next().is_some_and(|it| it != server) {
        Verdict::Broken
    } else if words.next().is_some_and(|it| it != table) {
        Verdict::OtherTable
    } else {
        Verdict::Intact
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_holds_only_for_its_transaction_server_and_table() {
        let verdict = |seal| judge(seal, 740, "71", "16385");
        for seal in ["740 71 16385", "4294968036 71 16385", "740"] {
            assert_eq!(verdict(seal), Verdict::Intact, "{seal}");
        }
        for seal in ["741 71 16385", "740 72 16385", "741", ""] {
            assert_eq!(verdict(seal), Verdict::Broken, "{seal}");
        }
        assert_eq!(verdict("740 71 163850"), Verdict::OtherTable);
    }
}
