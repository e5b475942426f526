//! The two tables: NAME has a row for each entry that is readable, and NAME_position one row that says how far those go.
//!
//! **NAME holds exactly the entries of the slots from `first_slot` to before `next_slot`**, but for those that
//! its owner has deleted and those of [other parties](super::parties). Every write keeps this true by itself: in one transaction it locks the position, copies
//! only the rows from there on, and moves it. So a write may be repeated, or be made by another exporter too.

use anyhow::{Result, bail, ensure};
use tidelog_client::{Entry, Landmark, Seen};
use tidelog_core::{Digest, Slot};
use tidelog_verdict::lines::printable;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Transaction};

use super::copy::{COLUMN_NAMES, COLUMNS, copy};
use super::flaws::{Flaw, require_firing_role, require_rows};
use super::frozen::{Copiers, LIFT_LIMIT, LIMIT_WAIT, is_lock_timeout};
use super::memory::Memory;
use super::names::Names;
use super::parties::Parties;
use super::position::{self, Evidence, Position, Refuted, VERSION, require_tables};
use super::seal::{self, Catalogue, PASS_GUARDS};
use super::tail::Verdict;

/// What a table is a copy of.
pub struct Source {
    pub cluster: Digest,
    pub topic: Option<String>,
    /// Where the table must begin, if the user has said so.
    pub first: Option<Slot>,
}

/// All entries of the slots from `from` to before `next`.
pub struct Rows {
    pub from: Slot,
    pub next: Slot,
    pub entries: Vec<Entry>,
    /// What was proven at the end of those slots.
    pub landmark: Option<Landmark>,
    pub parties: Parties,
    /// What was read of these slots and of some earlier ones.
    pub seen: Seen,
    pub verdict: Option<Verdict>,
}

impl Rows {
    /// No rows, from an exporter that reads with `client`.
    pub fn none(at: Slot, client: &tidelog_client::Client) -> Self {
        let (parties, seen, entries) = (Parties::of(client), Seen::none(at), Vec::new());
        Self { from: at, next: at, entries, landmark: None, parties, seen, verdict: None }
    }
}

/// What a write found and did.
pub struct Written {
    /// The table's position afterwards.
    pub next: Slot,
    /// See [`Position::resume`].
    pub resume: Slot,
    /// See [`Position::compared_at`].
    pub compared_at: Slot,
    pub landmark: Option<Landmark>,
    pub rows: u64,
}

pub struct Table<'a> {
    pub names: &'a Names,
    pub source: &'a Source,
    /// What reads the log, and holds the view keys.
    pub reader: &'a tidelog_client::Client,
}

impl Table<'_> {
    /// Fails unless rows can be written. Returns the tables' first slot, and their position.
    pub async fn open(&self, client: &mut Client) -> Result<(Slot, Written)> {
        require_tables(client, self.names).await?;
        let written = self.find_position(client).await?;
        // This writes nothing, but fails without the right to add rows.
        let (rows, values) = (&self.names.rows, ["NULL"; COLUMNS.len()].join(", "));
        client
            .batch_execute(&format!(
                "EXPLAIN INSERT INTO {rows} ({COLUMN_NAMES}) VALUES ({values})"
            ))
            .await?;
        Ok((Position::read(client, self.names, "").await?.first, written))
    }

    /// An empty write.
    pub async fn find_position(&self, client: &mut Client) -> Result<Written> {
        self.append(client, &Rows::none(Slot(0), self.reader), || ()).await
    }

    /// Stops the export if `verdict` refutes rows of the table, and then fails with [`Refuted`].
    pub async fn tell(&self, client: &mut Client, verdict: Verdict) -> Result<Written> {
        let rows = Rows { verdict: Some(verdict), ..Rows::none(Slot(0), self.reader) };
        self.append(client, &rows, || ()).await
    }

    /// Adds those of `rows` that the table lacks, unless that would leave a gap. It calls `on_progress` as the connection takes them.
    pub async fn append(
        &self,
        client: &mut Client,
        rows: &Rows,
        on_progress: impl Fn(),
    ) -> Result<Written> {
        let mut copiers = Copiers::default();
        // No other failure is ever tried again on one connection. A `COPY` that fails at its start
        // leaves the library out of step with the server.
        loop {
            let transaction = client.transaction().await?;
            transaction.batch_execute(&format!("{LIMIT_WAIT}; {PASS_GUARDS}")).await?;
            match Position::read(&transaction, self.names, "FOR UPDATE").await {
                Err(error) if is_lock_timeout(&error) => {
                    transaction.rollback().await?;
                    copiers.end_frozen(client, &self.names.rows).await;
                }
                position => {
                    let write = self.write(transaction, position?, rows, &on_progress);
                    if let Some(written) = write.await? {
                        return Ok(written);
                    }
                }
            }
        }
    }

    /// Writes behind the `position` that `transaction` has locked. It returns `None`, and has added
    /// no row, if the tables' partitions or triggers have changed. The caller then tries again.
    async fn write(
        &self,
        transaction: Transaction<'_>,
        position: Position,
        rows: &Rows,
        on_progress: impl Fn(),
    ) -> Result<Option<Written>> {
        self.check_source(&position)?;
        ensure!(position.version == VERSION, position.unsealed(self.names));
        let (next, resume, evidence) =
            (position.next, position.resume(), position.evidence.clone());
        if let Some(slot) = rows.verdict.and_then(|it| it.refutes(resume..next)) {
            return self.stop(transaction, evidence, slot.max(position.first)).await;
        }
        if let Some(slot) = evidence.refuted_from {
            bail!(Refuted::new(self.names, slot));
        }
        let new = &rows.entries[rows.entries.partition_point(|it| it.position.slot < next)..];
        let catalogue = self.lock(&transaction, !new.is_empty()).await?;
        let seal = position.seal.as_deref();
        // These share a round trip. The first failure makes the later ones fail too, so it is told.
        let (flaw, is_sealed, memory, role) = tokio::join!(
            biased;
            Flaw::find(&transaction, &catalogue, self.names),
            catalogue.upholds(&transaction, seal),
            Memory::review(&transaction, &catalogue, seal, self.names),
            require_firing_role(&transaction)
        );
        let (flaw, is_sealed, (memory, loss), ()) = (flaw?, is_sealed?, memory?, role?);
        match flaw.or(loss.filter(|_| is_sealed)) {
            Some(Flaw { breaks_seal: true, refusal }) => {
                seal::clear(&transaction, self.names).await?;
                transaction.commit().await?;
                bail!(refusal);
            }
            // A restore has flaws for a while, and adopting the tables mends some.
            _ if !is_sealed => bail!(position.unsealed(self.names)),
            Some(flaw) => bail!(flaw.refusal),
            None => {}
        }
        // A write that is undone leaves a new partition no longer empty, so this is committed first.
        let present = memory.seal(&catalogue)?;
        if seal != Some(&present) || position.triggers.as_ref() != Some(&catalogue.triggers) {
            if !catalogue.guard_new_partitions(&transaction, self.names, seal).await? {
                catalogue.store(&transaction, self.names, &present).await?;
            }
            transaction.commit().await?;
            return Ok(None);
        }
        let (compared_at, landmark) = (position.compared_at(), evidence.landmark);
        let parties = position.parties.joined(&rows.parties, self.names)?;
        let unchanged = Written { next, resume, compared_at, landmark, rows: 0 };
        if rows.seen.slots().start > resume || rows.next < compared_at {
            return Ok(Some(unchanged));
        }
        if evidence.unsettled.is_some_and(|it| it.digest != rows.seen.digest(it.from..it.until)) {
            return self.stop(transaction, evidence, resume).await;
        }
        if !(rows.from..rows.next).contains(&next) {
            if compared_at == next {
                return Ok(Some(unchanged));
            }
            // The position was moved back into the tail, whose rest has to be read again.
            let unsettled = rows.seen.tail(resume..next);
            Evidence { unsettled, ..evidence }.store(&transaction, self.names).await?;
            transaction.commit().await?;
            let resume = unsettled.map_or(next, |it| it.from);
            return Ok(Some(Written { resume, compared_at: next, ..unchanged }));
        }
        let sent = new.len() as u64;
        if sent > 0 && copy(&transaction, &self.names.rows, new, on_progress).await? != sent {
            require_rows(&transaction, &catalogue, self.names, new).await?;
        }
        let (end, landmark) = (i64::try_from(rows.next.0)?, rows.landmark.or(evidence.landmark));
        let unsettled = rows.seen.tail(resume..rows.next);
        let evidence = Evidence { landmark, unsettled, ..evidence };
        let text = evidence.text()?;
        let [held, left_out] = [parties.held, parties.left_out].map(Vec::from_iter);
        let values = [
            (&end as _, Type::INT8),
            (&text as _, Type::TEXT),
            (&held as _, Type::TEXT_ARRAY),
            (&left_out as _, Type::TEXT_ARRAY),
        ];
        let columns = "next_slot, landmark, parties, parties_left_out";
        let (update, memory, role) = tokio::join!(
            biased;
            position::update(&transaction, self.names, columns, &values),
            async { if sent > 0 { memory.extend(&transaction, &catalogue).await } else { Ok(memory) } },
            require_firing_role(&transaction)
        );
        let ((), memory, ()) = (update?, memory?, role?);
        let (extended, books) = (memory.seal(&catalogue)?, memory.names_of_books());
        if books != evidence.books {
            Evidence { books, ..evidence }.store(&transaction, self.names).await?;
        }
        if extended != present {
            catalogue.store(&transaction, self.names, &extended).await?;
        }
        transaction.commit().await?;
        let resume = unsettled.map_or(rows.next, |it| it.from);
        Ok(Some(Written { next: rows.next, resume, compared_at: rows.next, landmark, rows: sent }))
    }

    /// Commits that the rows are refuted from `slot` on, and fails.
    async fn stop<T>(
        &self,
        transaction: Transaction<'_>,
        found: Evidence,
        slot: Slot,
    ) -> Result<T> {
        let slot = found.refuted_from.map_or(slot, |it| it.min(slot));
        Evidence { refuted_from: Some(slot), ..found }.store(&transaction, self.names).await?;
        seal::clear(&transaction, self.names).await?;
        transaction.commit().await?;
        bail!(Refuted::new(self.names, slot))
    }

    /// Reads the catalogue. A write that `has_rows` first locks both tables and all partitions
    /// against changes. An empty one need not wait for an index that is being built.
    async fn lock(&self, transaction: &Transaction<'_>, has_rows: bool) -> Result<Catalogue> {
        let Names { rows, position, .. } = self.names;
        let lock = format!("{LIFT_LIMIT}; LOCK TABLE {position}, {rows} IN ROW EXCLUSIVE MODE");
        transaction.batch_execute(if has_rows { &lock } else { LIFT_LIMIT }).await?;
        Catalogue::read(transaction, self.names).await
    }

    /// It is checked at each write, since the tables may have been replaced meanwhile.
    fn check_source(&self, position: &Position) -> Result<()> {
        let (rows, source) = (&self.names.rows, self.source);
        let (cluster, topic, first) =
            (position.cluster.as_str(), position.topic.as_deref(), position.first);
        ensure!(
            cluster == source.cluster.to_string(),
            "the table {rows} is a copy of another cluster, whose fingerprint is {cluster}\n\
             remedy: name that cluster's file with --cluster, or another table with --table"
        );
        ensure!(
            topic == source.topic.as_deref(),
            "the table {rows} holds {}\nremedy: ask for the same, or name another table with --table",
            topic.map_or("the whole log".into(), |it| format!(
                "only the topic {}",
                printable(it.as_bytes())
            ))
        );
        ensure!(
            source.first.is_none_or(|it| it == first),
            "the table {rows} begins at slot {first}\n\
             remedy: leave --from out, or name another table with --table"
        );
        Ok(())
    }
}
