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
//! triggers, which book nothing, go on once no restore is to be seen. No process has to remember anything.

use std::fmt;

use anyhow::{Result, bail};
use tokio_postgres::GenericClient;
use tokio_postgres::types::Type;

use super::table::Names;

/// Ends the seal of tables that had triggers, so that a dump tells whether some are still to come.
const WITH_TRIGGERS: &str = " triggers";
/// Whether the tables `$1` and `$2` have their primary keys, which a restore adds after all rows.
const HAS_KEYS: &str = "(SELECT count(*) = 2 FROM pg_index
    WHERE indrelid IN ($1::regclass, $2::regclass) AND indisprimary)";
/// Every role sees the names of all sessions' programs.
const PROGRAMS: &str =
    "SELECT application_name FROM pg_stat_activity WHERE datname = current_database()";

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
    /// Whether the row has such a seal already.
    pub is_current: bool,
}

/// Fails with [`Restored`] unless rows may be written. The caller has locked the position.
pub async fn check(client: &impl GenericClient, names: &Names) -> Result<Seal> {
    let Names { rows, position } = names;
    // Foreign keys are triggers too, and a partition can have its own.
    let select = format!(
        "SELECT coalesce(seal, ''), xmin::text,
             (pg_control_system()).system_identifier::text, $1::regclass::oid::text,
             (SELECT bool_or(relhastriggers OR relhassubclass) FROM pg_class
                 WHERE oid IN ($1::regclass, $2::regclass)),
             {HAS_KEYS}
         FROM {position}"
    );
    let row =
        client.query_typed_one(&select, &[(rows, Type::TEXT), (position, Type::TEXT)]).await?;
    let (seal, writer, server, table): (&str, &str, &str, &str) =
        (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?, row.try_get(3)?);
    let (has_triggers, has_keys): (bool, bool) = (row.try_get(4)?, row.try_get(5)?);
    let suffix = format!(" {server} {table}{}", if has_triggers { WITH_TRIGGERS } else { "" });
    match judge(seal, writer.parse()?, server, table) {
        Verdict::Intact => return Ok(Seal { is_current: seal.ends_with(&suffix), suffix }),
        Verdict::OtherTable => bail!(Restored(format!(
            "the table {rows} has been replaced without {position}, so it may lack rows that count as exported\n\
             remedy: restore both from the same backup; only if you know that no row is missing, run: {}",
            operators_word(position)
        ))),
        Verdict::Broken => {}
    }
    let doubt = if has_triggers || seal.ends_with(WITH_TRIGGERS) {
        "its triggers may book nothing until all other tables are back"
    } else if !has_keys {
        "a primary key is still missing"
    } else if is_connected(client, "pg_restore").await? {
        "pg_restore is still connected"
    } else if is_connected(client, "psql").await? {
        "psql is still connected"
    } else {
        return Ok(Seal { suffix, is_current: false });
    };
    bail!(Restored(format!(
        "the table {rows} has been restored or replaced, and {doubt}\n\
         remedy: once the whole database is restored, run: {}",
        operators_word(position)
    )))
}

/// Seals tables that have never had a seal, as those of an earlier release, unless a restore is seen to be under way.
pub async fn adopt(client: &impl GenericClient, Names { rows, position }: &Names) -> Result<()> {
    let update = format!(
        "{} WHERE seal IS NULL AND {HAS_KEYS} AND 'pg_restore' NOT IN ({PROGRAMS})",
        operators_word(position)
    );
    client.execute_typed(&update, &[(rows, Type::TEXT), (position, Type::TEXT)]).await?;
    Ok(())
}

pub async fn is_connected(client: &impl GenericClient, program: &str) -> Result<bool> {
    let select = format!("SELECT EXISTS ({PROGRAMS} AND application_name = $1)");
    Ok(client.query_typed_one(&select, &[(&program, Type::TEXT)]).await?.try_get(0)?)
}

/// It leaves a seal that names only its transaction, and the next exporter completes that.
fn operators_word(position: &str) -> String {
    format!("UPDATE {position} SET seal = txid_current()")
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
        for seal in ["740 71 16385", "740 71 16385 triggers", "4294968036 71 16385", "740"] {
            assert_eq!(verdict(seal), Verdict::Intact, "{seal}");
        }
        for seal in ["741 71 16385", "740 72 16385", "741", ""] {
            assert_eq!(verdict(seal), Verdict::Broken, "{seal}");
        }
        assert_eq!(verdict("740 71 163850"), Verdict::OtherTable);
    }
}
