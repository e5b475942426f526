//! One connection to the database, and what the courier and the beat do with it.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidelog_core::{Payment, Validity};
use tokio_postgres::Client;

use super::held::Held;
use super::lease::{LEASE, Lease};
use super::tables::{Number, Tables, Totals};
use crate::Error;
use crate::outbox::identity::{Identity, Seal};
use crate::outbox::settlement::Settlement;
use crate::outbox::usage::{Limits, Usage};

/// About how many bytes of payments are accepted, stamped or adopted at a time.
pub const STEP_BYTES: usize = 1 << 20;
const LEASE_MS: i64 = LEASE.as_millis() as i64;

/// After any error it must be dropped, which tells all who wait to try again.
pub struct Session {
    pub tables: Tables,
    pub held: Held,
    pub identity: Identity,
    pub limits: Limits,
    lease: Lease,
    totals: Totals,
}

impl Session {
    /// `earlier` is how far this gateway's last session had written.
    pub async fn begin(
        client: Client,
        identity: Identity,
        limits: Limits,
        earlier: Option<Seal>,
    ) -> Result<Self, Error> {
        let tables = Tables::begin(client, LEASE_MS, earlier).await?;
        let (held, totals) = Default::default();
        Ok(Self { tables, held, identity, limits, lease: Lease::new(), totals })
    }

    pub fn usage(&self) -> Usage {
        Usage {
            pending: self.held.count(),
            pending_bytes: self.held.weight(),
            oldest_pending: Duration::from_millis(self.totals.oldest_pending),
            disk_bytes: self.totals.key_bytes + self.totals.receipt_bytes,
            needed_bytes: self.totals.key_bytes,
        }
    }

    /// Each group gets the validity that the database has for it, which may be another gateway's.
    pub async fn stamp(&mut self, validity: Validity) -> Result<Vec<Payment>, Error> {
        let (groups, mut payments) = (self.held.take_unstamped(STEP_BYTES), Vec::new());
        if !groups.is_empty() {
            let validities = self.tables.stamp(&groups, validity).await?;
            // Another gateway has settled any that is missing, as the next beat will find.
            for (group, validity) in groups.iter().filter_map(|it| validities.get_key_value(it)) {
                payments.extend(self.held.stamp(*group, *validity));
            }
        }
        Ok(payments)
    }

    /// Those who wait are told the outcomes that the database has, which may be another gateway's.
    pub async fn settle(&mut self, settlements: &[Settlement]) -> Result<(), Error> {
        self.lease.note_progress();
        let runs = self.held.runs(settlements);
        if runs.is_empty() {
            return Ok(());
        }
        self.tables.settle(settlements, &runs).await?;
        // All these had their outcomes by the time of that commit, so this read needs no further write.
        let ranges = runs.iter().map(|(it, _)| it.first..=it.first + Number::from(it.count) - 1);
        let outcomes = self.tables.outcomes(&Vec::from_iter(ranges)).await?;
        outcomes.into_iter().for_each(|run| self.held.finish(run));
        Ok(())
    }

    /// Looks for the outcomes of payments that other gateways send.
    pub async fn watch(&mut self) -> Result<(), Error> {
        self.collect(self.held.watched_ranges()).await
    }

    /// Renews the leases, and looks whether another gateway has settled payments of this one.
    pub async fn beat(&mut self) -> Result<(), Error> {
        if self.held.count() == 0 {
            self.lease.note_progress();
        }
        let is_moving = self.lease.check_moving();
        self.totals = self.tables.beat(self.lease.clock(), LEASE_MS, is_moving).await?;
        self.lease.set_clock(self.totals.clock);
        self.collect(self.held.own_ranges()).await
    }

    /// Takes over some of what others have left, and says whether there was any. New payments stop at the
    /// limit on memory and this at twice that, so that they cannot crowd out older ones.
    pub async fn adopt(&mut self) -> Result<bool, Error> {
        if self.held.weight() >= 2 * self.limits.pending_bytes {
            return Ok(false);
        }
        let groups = self.tables.adopt(self.lease.may_relieve(), STEP_BYTES).await?;
        if groups.is_empty() {
            return Ok(false);
        }
        let drafts = self.tables.drafts(&groups).await?;
        tracing::info!(payments = drafts.len(), "adopting payments that were left pending");
        drafts.into_iter().for_each(|(number, draft)| self.held.add(number, draft));
        Ok(true)
    }

    async fn collect(&mut self, ranges: Vec<RangeInclusive<Number>>) -> Result<(), Error> {
        if ranges.is_empty() {
            return Ok(());
        }
        let outcomes = self.tables.outcomes(&ranges).await?;
        if !outcomes.is_empty() {
            self.tables.confirm().await?;
            outcomes.into_iter().for_each(|run| self.held.finish(run));
        }
        Ok(())
    }
}
