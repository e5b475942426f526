//! What the tables have had, so that a write notices what has gone from them since.
//!
//! The guards see only what is added, and a [flaw](super::flaws) only lasts until it is mended. This
//! is the last word of the [seal](super::seal), in JSON, and so ends with that. Earlier releases pass
//! it over.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidelog_verdict::lines::printable;
use tokio_postgres::types::Type;
use tokio_postgres::{Row, Transaction};

use super::flaws::Flaw;
use super::names::Names;
use super::position::Unsealed;
use super::seal::Catalogue;

/// The tables `$1` that are empty, each with whether the server has started, or recovered from a
/// crash, since the position last moved. Such a recovery resets the statistics.
const EMPTIED: &str = "SELECT id, id::regclass::text, (SELECT moved_at FROM @) <
        greatest(pg_postmaster_start_time(), pg_stat_get_bgwriter_stat_reset_time())
    FROM unnest($1) AS id WHERE pg_relation_size(id) = 0";
/// One of the names `$1` and `$2` that is now another table's than that with the id `$3`.
const REPLACED: &str = "SELECT format('%I.%I', schema, name)
    FROM unnest($1, $2, $3) AS books (schema, name, id)
    JOIN pg_namespace ON nspname = schema::name
    JOIN pg_class ON relnamespace = pg_namespace.oid AND relname = name::name AND pg_class.oid <> id
    LIMIT 1";
/// The tables that now have the names `$1` and `$2`. A missing one gets the id 0, so that its return
/// counts as a replacement.
const NAMED: &str = "SELECT schema, name, coalesce(pg_class.oid, 0)
    FROM unnest($1, $2) AS books (schema, name)
    LEFT JOIN pg_namespace ON nspname = schema::name
    LEFT JOIN pg_class ON relnamespace = pg_namespace.oid AND relname = name::name";
const FILLED: &str = "SELECT id FROM unnest($1) AS id WHERE pg_relation_size(id) > 0";
/// The lasting tables that this transaction has written, but for `$1`. Partitions come and go, and
/// so do the tables in an extension's schema.
const WRITTEN: &str = "SELECT nspname::text, relname::text, relation FROM pg_locks
    JOIN pg_class ON pg_class.oid = relation JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation <> ALL($1)
    AND relkind IN ('r', 'p') AND relpersistence = 'p' AND NOT relispartition
    AND NOT EXISTS (SELECT FROM pg_depend
        WHERE classid = 'pg_namespace'::regclass AND objid = relnamespace AND deptype = 'e')";

#[derive(Default, Serialize, Deserialize)]
pub struct Memory {
    /// See [`Catalogue::inserts`].
    inserts: BTreeMap<u32, i64>,
    /// The file of each table that has had rows in it.
    files: BTreeMap<u32, u32>,
    /// The tables that triggers have written, each with its schema, its name and its object id.
    books: Vec<(String, String, u32)>,
    /// See [`Catalogue::started`].
    #[serde(default)]
    started: i64,
}

impl Memory {
    /// The memory in `seal`, brought up to date, and what the tables have lost since.
    pub async fn review(
        transaction: &Transaction<'_>,
        catalogue: &Catalogue,
        seal: Option<&str>,
        names: &Names,
    ) -> Result<(Self, Option<Flaw>)> {
        let text = seal.and_then(|it| catalogue.rest_of(it)).and_then(|it| it.get(it.find('{')?..));
        let mut memory: Self = text.map(serde_json::from_str).transpose()?.unwrap_or_default();
        let adopt = names.command("adopt --next-slot SLOT");
        let flaw = |breaks_seal, refusal| Some(Flaw { breaks_seal, refusal: Unsealed(refusal) });
        let has_fewer = |(id, now): (_, &i64)| memory.inserts.get(id).is_some_and(|it| it > now);
        let has_lost_trigger = catalogue.inserts.iter().any(has_fewer);
        memory.inserts = catalogue.inserts.clone();

        let loss = if let Some(table) = memory.replaced_book(transaction).await? {
            flaw(
                true,
                format!(
                    "the table {table}, which your triggers write, has been replaced, so it may have \
                 gone back to a backup\nremedy: finish the restore, and then run {adopt} with the \
                 first slot that your books lack. If no trigger writes it any more, name the one \
                 that did with --without-trigger"
                ),
            )
        } else if let Some(table) = memory.follow_files(transaction, catalogue, names).await? {
            flaw(
                true,
                format!(
                    "the table {table} has become empty around a restart or a failover, as it does if \
                 it was unlogged in a crash\nremedy: run {adopt} with the first slot that your \
                 books lack. If you have emptied it yourself, that is the position's next_slot"
                ),
            )
        } else if has_lost_trigger {
            flaw(
                false,
                format!(
                    "a trigger for INSERT has been dropped from {} or a partition, or one for UPDATE \
                     from {}, so rows would not be booked\nremedy: create it again. To go on without, \
                     run {adopt} with the position's next_slot, and name the trigger with \
                     --without-trigger",
                    names.rows, names.position
                ),
            )
        } else {
            None
        };
        Ok((memory, loss))
    }

    async fn replaced_book(&self, transaction: &Transaction<'_>) -> Result<Option<String>> {
        if self.books.is_empty() {
            return Ok(None);
        }
        let (schemas, tables, ids): (Vec<_>, Vec<_>, Vec<_>) = self.books.iter().cloned().collect();
        let values = [
            (&schemas as _, Type::TEXT_ARRAY),
            (&tables as _, Type::TEXT_ARRAY),
            (&ids as _, Type::OID_ARRAY),
        ];
        let found = transaction.query_typed(REPLACED, &values).await?.pop();
        Ok(found.map(|it| it.try_get(0).map(shown)).transpose()?)
    }

    /// Follows the tables that have been rewritten, and names one that a crash may have emptied. It
    /// had to be rewritten to become unlogged, and again to become logged.
    async fn follow_files(
        &mut self,
        transaction: &Transaction<'_>,
        catalogue: &Catalogue,
        names: &Names,
    ) -> Result<Option<String>> {
        let has_failed_over =
            std::mem::replace(&mut self.started, catalogue.started) != catalogue.started;
        let mut rewritten = Vec::new();
        self.files.retain(|id, file| {
            let Some(&now) = catalogue.files.get(id) else { return false };
            rewritten.extend((std::mem::replace(file, now) != now).then_some(*id));
            true
        });
        if rewritten.is_empty() {
            return Ok(None);
        }
        let select = EMPTIED.replace('@', &names.position);
        for row in transaction.query_typed(&select, &[(&rewritten, Type::OID_ARRAY)]).await? {
            self.files.remove(&row.try_get(0)?);
            if has_failed_over || row.try_get(2)? {
                return Ok(Some(shown(row.try_get(1)?)));
            }
        }
        Ok(None)
    }

    /// That of tables which an operator has just vouched for, and for the `books` with them.
    pub async fn new(
        transaction: &Transaction<'_>,
        catalogue: &Catalogue,
        books: Vec<(String, String)>,
    ) -> Result<Self> {
        let (schemas, tables): (Vec<_>, Vec<_>) = books.into_iter().unzip();
        let values = [(&schemas as _, Type::TEXT_ARRAY), (&tables as _, Type::TEXT_ARRAY)];
        let books = transaction.query_typed(NAMED, &values).await?;
        let books = books.iter().map(book).collect::<Result<_>>()?;
        let inserts = catalogue.inserts.clone();
        Self { inserts, books, started: catalogue.started, ..Self::default() }
            .extend(transaction, catalogue)
            .await
    }

    pub fn names_of_books(&self) -> Vec<(String, String)> {
        self.books.iter().map(|(schema, name, _)| (schema.clone(), name.clone())).collect()
    }

    /// Adds what the rows of this `transaction` have filled, and what their triggers have written.
    pub async fn extend(
        mut self,
        transaction: &Transaction<'_>,
        catalogue: &Catalogue,
    ) -> Result<Self> {
        let select = async |query, is_needed, tables: Vec<u32>| match is_needed {
            true => transaction.query_typed(query, &[(&tables, Type::OID_ARRAY)]).await,
            false => Ok(Vec::new()),
        };
        let empty = catalogue.files.keys().filter(|it| !self.files.contains_key(it));
        let empty = Vec::from_iter(empty.copied());
        let own = [catalogue.tables_of_rows(), vec![catalogue.position]].concat();
        let has_triggers = !catalogue.triggers.is_empty();
        // Deferred triggers write only in the commit. Firing them earlier would change what they book.
        let (filled, written) = tokio::join!(
            biased;
            select(FILLED, !empty.is_empty(), empty),
            select(WRITTEN, has_triggers, own)
        );
        for row in filled? {
            let id = row.try_get(0)?;
            self.files.extend(catalogue.files.get(&id).map(|file| (id, *file)));
        }
        // A name that has got another table meanwhile is then there twice, and stops the next write.
        for row in written? {
            let book = book(&row)?;
            if !self.books.contains(&book) {
                self.books.push(book);
            }
        }
        Ok(self)
    }

    /// The whole seal of the tables in `catalogue`.
    pub fn seal(&self, catalogue: &Catalogue) -> Result<String> {
        Ok(format!("{} {}", catalogue.seal(), serde_json::to_string(self)?))
    }
}

fn book(row: &Row) -> Result<(String, String, u32)> {
    Ok((row.try_get(0)?, row.try_get(1)?, row.try_get(2)?))
}

fn shown(name: &str) -> String {
    printable(name.as_bytes()).to_string()
}
