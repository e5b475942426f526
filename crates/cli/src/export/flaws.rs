//! What would make the server lose, alter or not book a row, although the write succeeds.
//!
//! The [seal](super::seal) is about the tables' past, and this is about their present state. A
//! write locks the tables before it looks, so no `ALTER TABLE` can come between that and its rows.

use anyhow::{Result, bail, ensure};
use tidelog_client::Entry;
use tidelog_verdict::lines::printable;
use tokio_postgres::Transaction;
use tokio_postgres::types::Type;

use super::copy::{COLUMN_NAMES, COLUMNS};
use super::names::Names;
use super::position::Unsealed;
use super::seal::{Catalogue, GUARDS};

/// The worst flaw of the position `$1` and of the rows' tables `$2`, the first of which is their
/// root. That must have the columns `$3` with the types `$4`. Of the triggers, only those matter
/// that a write would fire: 16 is the bit for `UPDATE`, and 4 that for `INSERT`. The guards
/// `$5` are the seal's business. The server's own triggers are told by their constraint, since
/// PostgreSQL 14 also calls a partition's copy of an owner's trigger internal.
const WORST_FLAW: &str = "
    SELECT kind, id::regclass::text, item::text FROM (
        SELECT 1, CASE relkind WHEN 'r' THEN 'unlogged' ELSE 'foreign' END, oid, '' FROM pg_class
        WHERE oid = ANY($2 || $1) AND relkind <> 'p' AND (relkind <> 'r' OR relpersistence <> 'p')
        UNION ALL
        SELECT 2, 'trigger', tgrelid, quote_ident(tgname) FROM pg_trigger
        WHERE tgrelid = ANY($2 || $1) AND tgenabled IN ('D', 'R')
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE oid = tgconstraint AND contype <> 't')
        AND tgtype & CASE tgrelid WHEN $1 THEN 16 ELSE 4 END <> 0 AND tgname::text <> ALL($5)
        UNION ALL
        SELECT 3, 'rule', ev_class, quote_ident(rulename) FROM pg_rewrite
        WHERE ev_class = $2[1] AND ev_type = '3'
        UNION ALL
        SELECT 4, 'column', $2[1], name || ' ' || type::regtype
        FROM unnest(string_to_array($3, ', '), $4) AS wanted (name, type)
        WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = $2[1] AND attname = name::name
            AND atttypid = type AND atttypmod < 0)
    ) AS flaws (rank, kind, id, item) ORDER BY rank, id LIMIT 1";

/// The lasting tables outside the family of the rows that this transaction has written, and that
/// have all the columns `$1` with the types `$2`.
const LIKE_TABLES: &str = "SELECT relation::regclass::text FROM pg_locks
    JOIN pg_class ON pg_class.oid = relation
    WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation <> $3
    AND relkind = 'r' AND relpersistence = 'p' AND has_table_privilege(relation, 'SELECT')
    AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = relation)
    AND cardinality($2) = (SELECT count(*) FROM pg_attribute
        JOIN unnest(string_to_array($1, ', '), $2) AS wanted (name, type)
        ON attname = name::name AND atttypid = type WHERE attrelid = relation)";

pub struct Flaw {
    /// Whether the tables may have lost or gained rows that no guard has seen. Mending the flaw
    /// does not undo that, so it must break the seal.
    pub breaks_seal: bool,
    pub refusal: Unsealed,
}

impl Flaw {
    pub async fn find(
        transaction: &Transaction<'_>,
        catalogue: &Catalogue,
        names: &Names,
    ) -> Result<Option<Self>> {
        let (tables, types) = (catalogue.tables_of_rows(), COLUMNS.map(|it| it.oid()).to_vec());
        let values = [
            (&catalogue.position as _, Type::OID),
            (&tables as _, Type::OID_ARRAY),
            (&COLUMN_NAMES as _, Type::TEXT),
            (&types as _, Type::OID_ARRAY),
            (&GUARDS as _, Type::TEXT_ARRAY),
        ];
        let Some(row) = transaction.query_typed(WORST_FLAW, &values).await?.pop() else {
            return Ok(None);
        };
        let name = |at| row.try_get(at).map(|it: &str| printable(it.as_bytes()).to_string());
        let (kind, table, item) = (row.try_get(0)?, name(1)?, name(2)?);
        let adopt = names.command("adopt --next-slot SLOT");
        let refusal = match kind {
            "unlogged" => format!(
                "the table {table} is unlogged, so a crash or a failover empties it, and one may \
                 have done so\nremedy: run `ALTER TABLE {table} SET LOGGED`, and then {adopt} with \
                 the first slot that your books lack"
            ),
            "foreign" => format!(
                "{table} is no table of this database, so its rows would not be committed with the \
                 position\nremedy: detach it, and then run {adopt} with the first slot that your \
                 books lack"
            ),
            "trigger" => format!(
                "the trigger {item} on {table} would not fire, since it is disabled or only for \
                 replicas\nremedy: run `ALTER TABLE {table} ENABLE TRIGGER {item}`, or drop it"
            ),
            "rule" => format!(
                "the rule {item} on {table} would not apply, since rows arrive by COPY\n\
                 remedy: drop it, or put a trigger in its place"
            ),
            _ => format!(
                "the table {table} lacks the column `{item}`\n\
                 remedy: give it that name and type again, and convert it in a view"
            ),
        };
        let breaks_seal = matches!(kind, "unlogged" | "foreign");
        Ok(Some(Self { breaks_seal, refusal: Unsealed(refusal) }))
    }
}

/// Fails in the role of a replica, which silences the triggers of the books' own tables too. A
/// reload of the server's settings can bring that about between any two statements.
pub async fn require_firing_role(transaction: &Transaction<'_>) -> Result<()> {
    let role = transaction.query_typed_one("SHOW session_replication_role", &[]).await?;
    if role.try_get::<_, &str>(0)? == "replica" {
        bail!(Unsealed(
            "the session has session_replication_role = replica, under which triggers do not fire\n\
             remedy: reset that for the role, the database or the server, whichever sets it"
                .into()
        ));
    }
    Ok(())
}

/// Fails unless the checked tables have all rows that were `sent`. It
/// is for a `COPY` that has counted fewer, as it does if a trigger files them in child tables, or
/// in tables of its own with the same columns.
pub async fn require_rows(
    transaction: &Transaction<'_>,
    catalogue: &Catalogue,
    names: &Names,
    sent: &[Entry],
) -> Result<()> {
    let (rows, tables) = (&names.rows, catalogue.tables_of_rows());
    let types = COLUMNS.map(|it| it.oid()).to_vec();
    let values = [
        (&COLUMN_NAMES as _, Type::TEXT),
        (&types as _, Type::OID_ARRAY),
        (&tables[0] as _, Type::OID),
    ];
    let mut places = format!("SELECT slot, index FROM {rows} WHERE tableoid = ANY($1)");
    for like in transaction.query_typed(LIKE_TABLES, &values).await? {
        places +=
            &format!(" UNION ALL SELECT slot, index FROM ONLY {}", like.try_get::<_, &str>(0)?);
    }
    let count = format!(
        "SELECT count(DISTINCT (slot, index)) FROM ({places}) AS places
         JOIN unnest($2, $3) AS sent (slot, index) USING (slot, index) WHERE slot >= $2[1]"
    );
    let position =
        |it: &Entry| Ok((i64::try_from(it.position.slot.0)?, i64::from(it.position.index)));
    let (slots, indices): (Vec<i64>, Vec<i64>) =
        sent.iter().map(position).collect::<Result<_>>()?;
    let values = [
        (&tables as _, Type::OID_ARRAY),
        (&slots as _, Type::INT8_ARRAY),
        (&indices as _, Type::INT8_ARRAY),
    ];
    let found = transaction.query_typed_one(&count, &values).await?.try_get::<_, i64>(0)?;
    let (found, sent) = (usize::try_from(found)?, sent.len());
    ensure!(
        found == sent,
        "a trigger has let only {found} of {sent} rows into the table {rows} and its sealed \
         children, so none was exported\n\
         remedy: let the trigger return each row, and delete unwanted ones afterwards. If it files \
         them in child tables, create those beforehand, and run {}",
        names.command("adopt --next-slot SLOT")
    );
    Ok(())
}
