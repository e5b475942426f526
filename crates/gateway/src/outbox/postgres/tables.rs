//! The statements of one session, with Rust's types. PostgreSQL has no unsigned numbers, so they are cast.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::{Payment, Position, Slot, Validity, codec};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Row, Statement};
use uuid::Uuid;

use super::setup::in_time;
use crate::Error;
use crate::outbox::digests::{Fingerprint, KeyHash};
use crate::outbox::identity::{Draft, Seal};
use crate::outbox::settlement::{Outcome, Settlement};

/// What a key takes of the database's disk, with its index.
pub const KEY_BYTES: u64 = 120;
/// The same for the outcome of payments that were accepted together and saved side by side.
pub const RUN_BYTES: u64 = 100;
/// The lowest bits of a payment's number are its offset in its group. The statements know this too.
pub const OFFSET_BITS: u32 = 20;

/// Names a payment within the outbox. Later groups have higher numbers.
pub type Number = i64;
/// Names payments that were accepted together, and get one validity.
pub type Group = i64;

/// The row of a key.
#[derive(Clone, Copy)]
pub struct Taken {
    pub number: Number,
    pub fingerprint: Fingerprint,
    /// Its outcome, and the id of the settlement that gave it.
    pub settled: Option<(Outcome, i64)>,
    /// False if it is neither pending nor settled, which only damage can cause.
    pub is_whole: bool,
}

/// Payments of one group with consecutive numbers, and the outcome of the first.
#[derive(Clone, Copy)]
pub struct Run {
    pub first: Number,
    pub count: i32,
    pub outcome: Outcome,
}

/// The state of the whole outbox. Times are in milliseconds.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub clock: i64,
    pub key_bytes: u64,
    pub receipt_bytes: u64,
    pub oldest_pending: u64,
}

pub struct Tables {
    client: Client,
    /// By their text.
    prepared: HashMap<&'static str, Statement>,
    /// This session, and its last write of payments that is known to be committed.
    written: Seal,
}

impl Tables {
    /// Begins a session with a lease of `lease` milliseconds. If this gateway had one before, the database
    /// must still have all that it wrote, and its leases end.
    pub async fn begin(client: Client, lease: i64, earlier: Option<Seal>) -> Result<Self, Error> {
        let written = Seal { run: rand::random(), serial: 0 };
        let mut tables = Self { client, prepared: HashMap::new(), written };
        if let Some(earlier) = earlier
            && !tables.vouch_for(earlier).await?
        {
            return Err(Error::OldDatabase);
        }
        let begin = "
            WITH outbox AS (UPDATE tidelog_outbox SET sessions = sessions + 1 RETURNING clock),
            ended AS (UPDATE tidelog_sessions SET alive_until = -1 WHERE id = $3)
            INSERT INTO tidelog_sessions SELECT $1, clock + $2, clock + $2 FROM outbox";
        tables.run(begin, &[&tables.id(), &lease, &earlier.map(|it| it.run as i64)]).await?;
        Ok(tables)
    }

    /// Says how far this session has written.
    pub fn written(&self) -> Seal {
        self.written
    }

    /// Says the same once the next write is committed.
    pub fn next_seal(&self) -> Seal {
        Seal { serial: self.written.serial + 1, ..self.written }
    }

    /// Whether the database has the write that `seal` stands for. If not, it is marked as old for good.
    pub async fn vouch_for(&mut self, seal: Seal) -> Result<bool, Error> {
        let mark = "UPDATE tidelog_outbox SET is_old = true
                    WHERE NOT EXISTS (SELECT FROM tidelog_sessions WHERE id = $1 AND serial >= $2) RETURNING true";
        Ok(self.run(mark, &[&(seal.run as i64), &(seal.serial as i64)]).await?.is_empty())
    }

    /// Returns once the standby has all that this session has read.
    pub async fn confirm(&mut self) -> Result<(), Error> {
        let write = "UPDATE tidelog_sessions SET serial = serial WHERE id = $1 RETURNING true";
        self.run(write, &[&self.id()]).await?.first().map(drop).ok_or(Error::OldDatabase)
    }

    /// Makes a group of those `drafts` whose keys are new, and says how many they are. No key may come twice.
    pub async fn accept(&mut self, drafts: &[Draft]) -> Result<(Group, usize), Error> {
        assert!(drafts.len() < 1 << OFFSET_BITS, "the port takes no request of that size");
        let keys = column(drafts, |it| Uuid::from_bytes(it.key.0));
        let data = column(drafts, |it| Uuid::from_bytes(it.fingerprint.data));
        let topics = column(drafts, |it| i32::from_be_bytes(it.fingerprint.topics));
        let envelopes = column(drafts, |it| &it.payment.bytes()[..]);
        let bytes = envelopes.iter().map(|it| it.len() as i64).sum::<i64>();
        let values: Values = &[&keys, &data, &topics, &envelopes, &bytes, &(KEY_BYTES as i64)];
        let rows = self.write(include_str!("sql/accept.sql"), values).await?;
        let row = rows.first().ok_or(Error::OldDatabase)?;
        Ok((row.get(0), row.get::<_, i64>(1) as usize))
    }

    /// Offers `validity` to `groups`, and returns that of each which is still pending.
    pub async fn stamp(
        &mut self,
        groups: &[Group],
        validity: Validity,
    ) -> Result<HashMap<Group, Validity>, Error> {
        let values: Values = &[&groups, &(validity.expiry.0 as i64), &i32::from(validity.lifetime)];
        let rows = self.write(include_str!("sql/stamp.sql"), values).await?;
        let validity = |row: &Row| Validity {
            expiry: Slot(row.get::<_, i64>(1) as u64),
            lifetime: row.get::<_, i32>(2) as u16,
        };
        Ok(rows.iter().map(|row| (row.get(0), validity(row))).collect())
    }

    /// Offers the outcomes in `runs`, each of which comes with its offset in `settlements`.
    pub async fn settle(
        &mut self,
        settlements: &[Settlement],
        runs: &[(Run, usize)],
    ) -> Result<(), Error> {
        let position = |(run, _): &(Run, usize)| match run.outcome {
            Outcome::Saved(position) => Some(position),
            Outcome::Expired => None,
        };
        let encoded = column(settlements, codec::encode);
        let values: Values = &[
            &column(&encoded, |it| &it[..]),
            &(RUN_BYTES as i64),
            &column(runs, |it| it.0.first),
            &column(runs, |it| it.0.count),
            &column(runs, |it| position(it).map(|it| it.slot.0 as i64)),
            &column(runs, |it| position(it).map(|it| it.index as i32)),
            &column(runs, |it| it.1 as i32 + 1),
        ];
        self.write(include_str!("sql/settle.sql"), values).await.map(drop)
    }

    /// Moves the clock on to `clock`, and renews the lease on being alive, and perhaps that on `moving`.
    pub async fn beat(&mut self, clock: i64, lease: i64, moving: bool) -> Result<Totals, Error> {
        let values: Values = &[&self.id(), &clock, &lease, &moving];
        let rows = self.run(include_str!("sql/beat.sql"), values).await?;
        let row = rows.first().filter(|row| !row.get::<_, bool>(1)).ok_or(Error::OldDatabase)?;
        let [key_bytes, receipt_bytes, oldest_pending] =
            [2, 3, 4].map(|at| row.get::<_, i64>(at).max(0) as u64);
        Ok(Totals { clock: row.get(0), key_bytes, receipt_bytes, oldest_pending })
    }

    /// Takes over about `bytes` of what dead gateways have left, and perhaps what `stalled` ones have.
    pub async fn adopt(&mut self, stalled: bool, bytes: usize) -> Result<Vec<Group>, Error> {
        let values: Values = &[&self.id(), &stalled, &(bytes as i64)];
        Ok(column(&self.run(include_str!("sql/adopt.sql"), values).await?, |row| row.get(0)))
    }

    /// The payments of `groups` that have no outcome.
    pub async fn drafts(&mut self, groups: &[Group]) -> Result<Vec<(Number, Draft)>, Error> {
        let select = "
            SELECT (id << 20) + place - 1, draft FROM tidelog_pending, unnest(drafts) WITH ORDINALITY AS each(draft, place)
            WHERE id = ANY($1) AND open @> (id << 20) + place - 1";
        let draft = |row: &Row| {
            let payment = Payment::parse(Bytes::copy_from_slice(row.get(1)))?;
            Some((row.get(0), Draft::of(payment)))
        };
        Ok(self.run(select, &[&groups]).await?.iter().filter_map(draft).collect())
    }

    /// The rows of those `keys` that are taken.
    pub async fn look_up(
        &mut self,
        keys: impl Iterator<Item = KeyHash>,
    ) -> Result<HashMap<KeyHash, Taken>, Error> {
        let keys = Vec::from_iter(keys.map(|it| Uuid::from_bytes(it.0)));
        let taken = |row: &Row| {
            let (data, topics) = (row.get::<_, Uuid>(2), row.get::<_, i32>(3));
            let taken = Taken {
                number: row.get(1),
                fingerprint: Fingerprint { data: data.into_bytes(), topics: topics.to_be_bytes() },
                settled: row.get::<_, Option<i64>>(4).map(|receipt| (outcome(row, 5), receipt)),
                is_whole: row.get(7),
            };
            (KeyHash(row.get::<_, Uuid>(0).into_bytes()), taken)
        };
        Ok(self.run(include_str!("sql/look_up.sql"), &[&keys]).await?.iter().map(taken).collect())
    }

    /// The outcomes of those payments in `ranges` that have one, and perhaps of their neighbours.
    pub async fn outcomes(&mut self, ranges: &[RangeInclusive<Number>]) -> Result<Vec<Run>, Error> {
        let values: Values = &[&column(ranges, |it| *it.start()), &column(ranges, |it| *it.end())];
        let rows = self.run(include_str!("sql/outcomes.sql"), values).await?;
        Ok(column(&rows, |row| Run {
            first: row.get(0),
            count: row.get(1),
            outcome: outcome(row, 2),
        }))
    }

    /// Those of the settlements with `ids` that are still kept.
    pub async fn settlements(
        &mut self,
        ids: &[i64],
    ) -> Result<HashMap<i64, Arc<Settlement>>, Error> {
        let select = "SELECT id, settlement FROM tidelog_receipts WHERE id = ANY($1)";
        let decode = |row: &Row| Some((row.get(0), Arc::new(codec::decode(row.get(1)).ok()?)));
        Ok(self.run(select, &[&ids]).await?.iter().filter_map(decode).collect())
    }

    fn id(&self) -> i64 {
        self.written.run as i64
    }

    /// Runs a statement whose first values are the session and the serial of the write.
    async fn write(&mut self, text: &'static str, values: Values<'_>) -> Result<Vec<Row>, Error> {
        let (seal, id) = (self.next_seal(), self.id());
        let first: Values = &[&id, &(seal.serial as i64)];
        let rows = self.run(text, &[first, values].concat()).await?;
        self.written = seal;
        Ok(rows)
    }

    async fn run(&mut self, text: &'static str, values: Values<'_>) -> Result<Vec<Row>, Error> {
        if !self.prepared.contains_key(text) {
            self.prepared.insert(text, in_time(self.client.prepare(text)).await?);
        }
        in_time(self.client.query(&self.prepared[text], values)).await
    }
}

type Values<'a> = &'a [&'a (dyn ToSql + Sync)];

fn column<'a, T, U>(rows: &'a [T], value: impl Fn(&'a T) -> U) -> Vec<U> {
    rows.iter().map(value).collect()
}

/// From the slot in column `at`, and the index after it.
fn outcome(row: &Row, at: usize) -> Outcome {
    row.get::<_, Option<i64>>(at).map_or(Outcome::Expired, |slot| {
        let index = row.get::<_, i32>(at + 1) as u32;
        Outcome::Saved(Position { slot: Slot(slot as u64), index })
    })
}
