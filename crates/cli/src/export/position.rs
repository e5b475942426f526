//! The one row of NAME_position, as any release has written it.

use std::fmt;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidelog_client::{Landmark, Tail};
use tidelog_core::Slot;
use tokio_postgres::types::{FromSql, ToSql, Type};
use tokio_postgres::{GenericClient, Row, Transaction};

use super::names::Names;
use super::parties::Parties;

/// That of the tables' columns. `setup.rs` lists what each has added.
pub const VERSION: i32 = 7;

/// The tables are missing, of an earlier release, flawed or no longer sealed. Only an operator
/// mends that.
#[derive(Debug)]
pub struct Unsealed(pub String);

impl fmt::Display for Unsealed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0)
    }
}

/// The tables have rows from this slot on that are not the log's, or lack some that are.
#[derive(Debug)]
pub struct Refuted(String);

impl Refuted {
    pub fn new(names: &Names, slot: Slot) -> Self {
        let rows = &names.rows;
        Self(format!(
            "what the table {rows} holds from slot {slot} on is refuted: it rested on signers that \
             have lied together with a payer\n\
             remedy: take those rows out of your books, run `DELETE FROM {rows} WHERE slot >= \
             {slot}`, and then {}. Export again with other --signers, and tell the members which \
             mirrors have lied",
            names.command(&format!("adopt --next-slot {slot}"))
        ))
    }
}

impl fmt::Display for Refuted {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0)
    }
}

/// What is known of the end of the rows. The column `landmark` has it as one object in JSON.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    #[serde(flatten)]
    pub landmark: Option<Landmark>,
    /// A member `unsettled` has a digest of another kind, and is passed over.
    #[serde(rename = "unsettled_payments", skip_serializing_if = "Option::is_none")]
    pub unsettled: Option<Tail>,
    /// Unlike a broken seal, this outlasts whatever else breaks the seal, and comes back in a dump.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refuted_from: Option<Slot>,
    /// The schema and name of each table that triggers have written, for the next seal's
    /// [memory](super::memory).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub books: Vec<(String, String)>,
}

impl Evidence {
    pub fn text(&self) -> Result<Option<String>> {
        Ok((*self != Self::default()).then(|| serde_json::to_string(self)).transpose()?)
    }

    pub async fn store(&self, transaction: &Transaction<'_>, names: &Names) -> Result<()> {
        update(transaction, names, "landmark", &[(&self.text()?, Type::TEXT)]).await
    }
}

pub struct Position {
    pub cluster: String,
    pub topic: Option<String>,
    pub first: Slot,
    pub next: Slot,
    pub version: i32,
    pub evidence: Evidence,
    pub seal: Option<String>,
    /// The owner's triggers at the last write. Versions before 5 have no such list.
    pub triggers: Option<Vec<String>>,
    pub parties: Parties,
}

impl Position {
    /// Reads it with the clause `lock`.
    pub async fn read(client: &impl GenericClient, names: &Names, lock: &str) -> Result<Self> {
        let Names { rows, position, .. } = names;
        let select = format!("SELECT * FROM {position} {lock}");
        let [row] = &client.query_typed(&select, &[]).await?[..] else {
            bail!(Unsealed(format!(
                "{position} must have exactly one row\n\
                 remedy: restore it and {rows} from the same backup, or drop both to start over"
            )));
        };
        let has_version = row.columns().iter().any(|it| it.name() == "version");
        let version = if has_version { row.try_get("version")? } else { 1 };
        ensure!(
            version <= VERSION,
            "the table {rows} is a later release's\nremedy: use that release"
        );
        let slot = |column: &str| anyhow::Ok(Slot(row.try_get::<_, i64>(column)?.try_into()?));
        let evidence: Option<&str> = read_if(version >= 4, row, "landmark")?;
        let mut evidence: Evidence =
            evidence.map(serde_json::from_str).transpose()?.unwrap_or_default();
        let parties = |column| read_if::<Vec<String>>(version >= 7, row, column);
        let (next, held) = (slot("next_slot")?, parties("parties")?);
        // The position may have been moved, and no row rests on a tail that lies wholly beyond it.
        evidence.unsettled = evidence.unsettled.filter(|it| it.from < next);
        let [held, left_out] =
            [held, parties("parties_left_out")?].map(|it| it.into_iter().flatten().collect());
        Ok(Self {
            cluster: row.try_get("cluster")?,
            topic: row.try_get("topic")?,
            first: slot("first_slot")?,
            next,
            version,
            evidence,
            seal: read_if(version >= 5, row, "seal")?,
            triggers: read_if(version >= 5, row, "triggers")?,
            parties: Parties { held, left_out },
        })
    }

    /// Where an exporter's read must begin: at the [tail](super::tail), or else at the next slot.
    pub fn resume(&self) -> Slot {
        self.evidence.unsettled.map_or(self.next, |it| it.from)
    }

    /// How far that read must get before anything is written.
    pub fn compared_at(&self) -> Slot {
        self.evidence.unsettled.map_or(self.next, |it| it.until.max(self.next))
    }

    /// Why nothing may be written behind this position, with the remedy.
    pub fn unsealed(&self, names: &Names) -> Unsealed {
        let (why, first) = if self.version < VERSION {
            ("is an earlier release's", "stop the earlier exporters and let any restore finish")
        } else {
            ("has been restored, replaced or written by somebody else", "finish the whole restore")
        };
        Unsealed(format!(
            "the table {} {why}\n\
             remedy: {first}, and then have its owner run {} with the first slot that your books \
             lack. That is {} only if both tables and the books are from the same moment",
            names.rows,
            names.command("adopt --next-slot SLOT"),
            self.next
        ))
    }
}

/// Gives these `columns` their `values`, and fails if a trigger, a rule or a policy prevents that.
pub async fn update(
    transaction: &Transaction<'_>,
    names: &Names,
    columns: &str,
    values: &[(&(dyn ToSql + Sync), Type)],
) -> Result<()> {
    let position = &names.position;
    let new = Vec::from_iter((1..=values.len()).map(|at| format!("${at}"))).join(", ");
    // Of all updates, only one that sets the next slot moves the export.
    let moved = if columns.contains("next_slot") { ", moved_at = now()" } else { "" };
    let update = format!(
        "UPDATE {position} SET ({columns}) = ROW({new}){moved}
         RETURNING ROW({columns}) IS NOT DISTINCT FROM ROW({new})"
    );
    let stored = transaction.query_typed(&update, values).await?;
    ensure!(
        matches!(&stored[..], [row] if row.try_get(0)?),
        "the table {position} has not stored what was written to it, so nothing was exported\n\
         remedy: drop the trigger, rule or policy that changes or skips its updates"
    );
    Ok(())
}

/// The value of a column, unless the row's version lacks it. A column of that name is then the owner's.
fn read_if<'a, T: FromSql<'a>>(is_ours: bool, row: &'a Row, column: &str) -> Result<Option<T>> {
    Ok(if is_ours { row.try_get(column)? } else { None })
}

/// Fails unless both tables exist.
pub async fn require_tables(client: &impl GenericClient, names: &Names) -> Result<()> {
    let Names { rows, position, .. } = names;
    let exist = "SELECT to_regclass($1) IS NOT NULL, to_regclass($2) IS NOT NULL";
    let exist =
        client.query_typed_one(exist, &[(rows, Type::TEXT), (position, Type::TEXT)]).await?;
    bail!(Unsealed(match (exist.try_get(0)?, exist.try_get(1)?) {
        (true, true) => return Ok(()),
        (false, false) => format!(
            "the tables {rows} and {position} do not exist\n\
             remedy: restore them, or for a first export run {}, with any --topic and --from",
            names.command("create")
        ),
        (true, false) => format!(
            "the table {rows} exists, but {position} does not, so it is unknown what it holds\n\
             remedy: restore both from the same backup, or name another with --table"
        ),
        (false, true) => format!(
            "the table {rows} is gone, but {position} is still there\n\
             remedy: restore both from the same backup, or drop that too to start over"
        ),
    }))
}
