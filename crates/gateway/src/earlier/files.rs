//! The files of an earlier outbox: its label in `identity/`, and its payments in `pending/` and `settled/`.
//!
//! A record may be read by its first fields alone, so the types here leave out what the import does not need.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Payment, Slot, Validity};
use tidelog_store::{Disk, Error, Location, RecordLog};

use super::error::ImportError;
use super::seals::{Made, Sealer, Serial};
use super::settlement::Settlement;

const LABELS: &str = "identity";
const PENDING: &str = "pending";
pub(super) const SETTLED: &str = "settled";

/// Those of 190bdfcc before and after its first start, and that of 77a5a8b.
const UNOPENED: u32 = 0;
const SEALED: u32 = 5;
const UNSEALED: u32 = 1;
/// No earlier release knows this one, so none can change an outbox whose import has begun.
const IMPORTED: u32 = 6;

/// The first bytes of the outbox's own topics, after which each has its name.
const TOPIC_OF_PAYMENTS: u8 = 0xff;
const TOPIC_OF_SEALS: u8 = 0xfe;

/// A record of `settled/`: the outbox's time, and what was settled then.
pub(super) type Settled = (u64, Settlement);

/// Opens one of the logs, which must be there: it would otherwise be made anew, and its keys forgotten.
pub(super) fn open(disk: &Arc<dyn Disk>, folder: &'static str) -> Result<RecordLog, Error> {
    if !RecordLog::exists(disk.clone(), folder)? {
        return Err(Error::Damaged(folder.into()));
    }
    RecordLog::open(disk.clone(), folder, u64::MAX)
}

/// What a label of any format begins with.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Owner {
    format: u32,
    cluster: Digest,
    name: u64,
}

#[derive(Deserialize)]
struct SealedLabel {
    _owner: Owner,
    secret: [u8; 32],
    _home: (u64, Option<Duration>),
    /// Where the log has shown that a copy paid.
    outdated_at: Option<Slot>,
    conversion: Option<Conversion>,
}

#[derive(Deserialize)]
struct Conversion {
    _read: (Slot, Option<Slot>),
    /// Where the log has a payment in its name that it does not know.
    suspect_at: Option<Slot>,
    assurance: u32,
}

/// The operator's word that such a payment was a stranger's.
const IMITATED: u32 = 2;

/// Whose outbox it is.
pub(super) struct Label {
    /// The topic that all its payments have.
    pub topic: Bytes,
    /// Where its own release had found a payment that it lacks.
    pub lacks_key_at: Option<Slot>,
    /// `None` if it has made no seals.
    pub sealer: Option<Sealer>,
}

impl Label {
    /// That of the earlier outbox on `disk`, if there is one, which from now on its own release refuses.
    pub fn claim(disk: &Arc<dyn Disk>, cluster: Digest) -> Result<Option<Self>, ImportError> {
        let exists = |folder| RecordLog::exists(disk.clone(), folder);
        let labels = if exists(LABELS)? { open(disk, LABELS)?.scan::<Owner>(0)? } else { vec![] };
        let Some(&(location, owner)) = labels.iter().rfind(|(_, it)| it.format != IMPORTED) else {
            for folder in [PENDING, SETTLED] {
                if exists(folder)? && has_records(&open(disk, folder)?)? {
                    return Err(Error::Damaged(LABELS.into()).into());
                }
            }
            return Ok(None);
        };
        if owner.cluster != cluster {
            return Err(ImportError::Foreign { found: owner.cluster, expected: cluster });
        }
        let mut log = open(disk, LABELS)?;
        let topic = |kind| Bytes::from([&[kind][..], &owner.name.to_be_bytes()].concat());
        let (lacks_key_at, sealer) = match owner.format {
            UNOPENED | UNSEALED => (None, None),
            SEALED => {
                let SealedLabel { secret, outdated_at, conversion, .. } = log.read(location)?;
                let suspect_at =
                    conversion.filter(|it| it.assurance != IMITATED).and_then(|it| it.suspect_at);
                let sealer = Sealer { topic: topic(TOPIC_OF_SEALS), secret };
                (outdated_at.into_iter().chain(suspect_at).min(), Some(sealer))
            }
            other => return Err(ImportError::Format(other)),
        };
        if labels.last().is_some_and(|(last, _)| *last == location) {
            log.push(&Owner { format: IMPORTED, ..owner })?;
            log.sync()?;
        }
        Ok(Some(Self { topic: topic(TOPIC_OF_PAYMENTS), lacks_key_at, sealer }))
    }
}

fn has_records(log: &RecordLog) -> Result<bool, Error> {
    Ok(log.segments() != (0..=0) || !log.scan::<()>(0)?.is_empty())
}

/// A record of `pending/`. Each kind of stamp gives its validity to the drafts that had none.
#[derive(Deserialize)]
enum Record {
    Drafts(Vec<Bytes>),
    Stamp(Stamp),
    StampWithUnboundSeal(Stamp),
    /// Stamped payments from a segment that was then deleted.
    Kept(Vec<Bytes>),
    Progress {
        _time: u64,
        settled_end: (u32, u64),
        unread: Slot,
        serials: Vec<Serial>,
    },
    StampWithSeal(Stamp, Serial),
}

#[derive(Deserialize)]
struct Stamp {
    /// The last group of drafts that it is for.
    through: Location,
    expiry: Slot,
    lifetime: u16,
}

/// All that `pending/` holds. Nothing was written there when a payment was settled, so many of them are.
#[derive(Default)]
pub(super) struct Pending {
    /// By key, each with the slots in which it is valid if it may have been sent.
    pub payments: BTreeMap<Vec<u8>, (Payment, Option<Range<Slot>>)>,
    /// The last segment of `settled/` and its size, as far as they are known to have come.
    pub settled_end: (u32, u64),
    pub seals: Made,
}

impl Pending {
    pub fn read(disk: &Arc<dyn Disk>) -> Result<Self, Error> {
        let (log, mut pending) = (open(disk, PENDING)?, Self::default());
        let mut unstamped: Vec<(Location, Vec<Payment>)> = Vec::new();
        let parse =
            |group: Vec<Bytes>| Vec::from_iter(group.into_iter().filter_map(Payment::parse));
        for segment in log.segments() {
            for (location, record) in log.scan(segment)? {
                if let Record::StampWithSeal(_, serial) = record {
                    pending.seals.add(serial);
                }
                match record {
                    Record::Drafts(group) => unstamped.push((location, parse(group))),
                    Record::Kept(group) => pending.add(parse(group), |it| Some(it.validity())),
                    Record::Progress { settled_end, unread, serials, .. } => {
                        (pending.settled_end, pending.seals.unread) = (settled_end, unread);
                        serials.into_iter().for_each(|it| pending.seals.add(it));
                    }
                    Record::Stamp(stamp)
                    | Record::StampWithUnboundSeal(stamp)
                    | Record::StampWithSeal(stamp, _) => {
                        let Stamp { through, expiry, lifetime } = stamp;
                        let groups = unstamped.partition_point(|(group, _)| *group <= through);
                        for (_, group) in unstamped.drain(..groups) {
                            pending.add(group, |_| Some(Validity { expiry, lifetime }));
                        }
                    }
                }
            }
        }
        unstamped.into_iter().for_each(|(_, group)| pending.add(group, |_| None));
        Ok(pending)
    }

    fn add(&mut self, group: Vec<Payment>, validity: impl Fn(&Payment) -> Option<Validity>) {
        // A seal that no payment had room for has an envelope of its own, with no data.
        for payment in group.into_iter().filter(|payment| !payment.data().is_empty()) {
            let slots = validity(&payment).map(|it| it.first()..it.expiry.next());
            self.payments.insert(payment.key().into(), (payment, slots));
        }
    }
}
