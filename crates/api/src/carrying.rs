//! The messages of `Carry` and `GetChain`, and the table of accounts, to and from the types of `tidelog-core`.

use std::num::NonZeroU32;
use std::time::Duration;

use tidelog_core::{self as core, CarryEvent, Slot};

use crate::carry_response::Event;
use crate::fields::{Malformed, account, bytes, digest, key_number, present};
use crate::{
    Accounts, Advice, CarryRequest, CarryResponse, ChainPage, ChainRequest, ChainTip, CountedBatch,
    DropReason, Dropped, PayerHeader,
};

/// A batch is sent in pieces of this size, so that its progress shows.
const PIECE_BYTES: usize = 32 << 10;

impl CarryRequest {
    /// The messages that send `batch`.
    pub fn pieces(batch: core::SignedBatch) -> impl Iterator<Item = Self> {
        let (mut header, mut rest) = (Some((&batch.header).into()), batch.bytes);
        std::iter::from_fn(move || {
            let piece = rest.split_to(rest.len().min(PIECE_BYTES));
            (header.is_some() || !piece.is_empty()).then(|| Self { header: header.take(), piece })
        })
    }
}

impl From<&core::PayerHeader> for PayerHeader {
    fn from(header: &core::PayerHeader) -> Self {
        let core::PayerHeader { length, count, root, prints, part } = header;
        let (root, prints, part) = (bytes(root), bytes(prints), Some(part.into()));
        Self { length: *length, count: *count, root, prints, part }
    }
}

impl TryFrom<PayerHeader> for core::PayerHeader {
    type Error = Malformed;

    fn try_from(header: PayerHeader) -> Result<Self, Malformed> {
        Ok(Self {
            length: header.length,
            count: header.count,
            root: digest(&header.root)?,
            prints: digest(&header.prints)?,
            part: present(header.part, "payer's part")?.try_into()?,
        })
    }
}

impl From<core::DropReason> for DropReason {
    fn from(reason: core::DropReason) -> Self {
        match reason {
            core::DropReason::Invalid => Self::Invalid,
            core::DropReason::TooLarge => Self::TooLarge,
            core::DropReason::Unavailable => Self::Unavailable,
            core::DropReason::Void => Self::Void,
            core::DropReason::Ahead(_) => Self::Ahead,
        }
    }
}

impl Dropped {
    fn why(&self) -> Result<core::DropReason, Malformed> {
        Ok(match self.reason() {
            DropReason::Invalid => core::DropReason::Invalid,
            DropReason::TooLarge => core::DropReason::TooLarge,
            DropReason::Unavailable => core::DropReason::Unavailable,
            DropReason::Void => core::DropReason::Void,
            DropReason::Ahead => core::DropReason::Ahead(crate::time::timestamp(self.clock_ms)?),
        })
    }
}

fn micros(time: Duration) -> u32 {
    time.as_micros().try_into().unwrap_or(u32::MAX)
}

impl From<CarryEvent> for CarryResponse {
    fn from(event: CarryEvent) -> Self {
        let event = match event {
            CarryEvent::Advice(advice) => Event::Advice(Advice {
                interval_us: micros(advice.interval),
                bytes: advice.bytes,
                count: advice.count,
                largest_bytes: advice.largest_bytes,
                gives_notice: advice.gives_notice,
                bytes_per_s: advice.speed.map_or(0, |it| it.bytes_per_s.get()),
                pace_us: advice.speed.map_or(0, |it| micros(it.pace)),
                delay_us: advice.speed.map_or(0, |it| micros(it.delay)),
            }),
            CarryEvent::Received(bytes) => Event::Received(bytes),
            CarryEvent::Dispersed(batch) => Event::Dispersed(bytes(&batch)),
            CarryEvent::Certified(batch) => Event::Certified(bytes(&batch)),
            CarryEvent::Parked(batch) => Event::Parked(bytes(&batch)),
            CarryEvent::Ordered(_, proof) => Event::Ordered((&*proof).into()),
            CarryEvent::Dropped(batch, reason) => Event::Dropped(Dropped {
                batch: bytes(&batch),
                reason: DropReason::from(reason).into(),
                detail: reason.to_string(),
                clock_ms: if let core::DropReason::Ahead(it) = reason { it.millis() } else { 0 },
            }),
        };
        Self { event: Some(event) }
    }
}

impl CarryResponse {
    /// What this claims to tell. It is not verified.
    pub fn event(self, counting: &core::Counting) -> Result<CarryEvent, Malformed> {
        Ok(match present(self.event, "event")? {
            Event::Advice(advice) => CarryEvent::Advice(core::Advice {
                interval: Duration::from_micros(advice.interval_us.into()),
                bytes: advice.bytes,
                count: advice.count,
                largest_bytes: advice.largest_bytes,
                gives_notice: advice.gives_notice,
                speed: NonZeroU32::new(advice.bytes_per_s).map(|bytes_per_s| core::LaneSpeed {
                    bytes_per_s,
                    pace: Duration::from_micros(advice.pace_us.into()),
                    delay: Duration::from_micros(advice.delay_us.into()),
                }),
            }),
            Event::Received(bytes) => CarryEvent::Received(bytes),
            Event::Dispersed(batch) => CarryEvent::Dispersed(digest(&batch)?),
            Event::Certified(batch) => CarryEvent::Certified(digest(&batch)?),
            Event::Parked(batch) => CarryEvent::Parked(digest(&batch)?),
            Event::Ordered(proof) => {
                let proof = core::OrderProof::try_from(proof)?;
                let batch = present(proof.header.payer(), "payer's part")?.digest(counting);
                CarryEvent::Ordered(batch, Box::new(proof))
            }
            Event::Dropped(it) => CarryEvent::Dropped(digest(&it.batch)?, it.why()?),
        })
    }
}

impl From<&core::ChainQuery> for ChainRequest {
    fn from(query: &core::ChainQuery) -> Self {
        Self {
            account: query.account.0.into(),
            below: query.below.map(|slot| slot.0),
            known: bytes(&query.known),
            limit: query.limit,
        }
    }
}

impl TryFrom<ChainRequest> for core::ChainQuery {
    type Error = Malformed;

    fn try_from(request: ChainRequest) -> Result<Self, Malformed> {
        let ChainRequest { below, known, limit, .. } = request;
        let most = core::ChainPage::MAX_BATCHES;
        Ok(Self {
            account: account(request.account)?,
            below: below.map(Slot),
            known: if known.is_empty() { core::Digest::ZERO } else { digest(&known)? },
            limit: if limit == 0 { most } else { limit.min(most) },
        })
    }
}

impl From<Option<core::ChainPage>> for ChainPage {
    fn from(page: Option<core::ChainPage>) -> Self {
        let write = |batch: &core::CountedBatch| CountedBatch {
            slot: batch.slot.0,
            header: Some((&batch.header).into()),
            before: bytes(&batch.before),
        };
        page.map_or_else(Self::default, |page| Self {
            newest: Some((&page.newest).into()),
            earlier: page.earlier.iter().map(write).collect(),
        })
    }
}

impl TryFrom<ChainPage> for Option<core::ChainPage> {
    type Error = Malformed;

    fn try_from(page: ChainPage) -> Result<Self, Malformed> {
        let read = |batch: CountedBatch| {
            let header = present(batch.header, "header")?.try_into()?;
            Ok(core::CountedBatch {
                slot: Slot(batch.slot),
                header,
                before: digest(&batch.before)?,
            })
        };
        let Some(newest) = page.newest else { return Ok(None) };
        let earlier = page.earlier.into_iter().map(read).collect::<Result<_, _>>()?;
        Ok(Some(core::ChainPage { newest: newest.try_into()?, earlier }))
    }
}

impl From<&core::Accounts> for Accounts {
    fn from(table: &core::Accounts) -> Self {
        let row = |(account, tip): (core::Account, &core::ChainTip)| ChainTip {
            account: account.0.into(),
            key: tip.term.key.0.into(),
            counter: tip.term.counter,
            slot: tip.slot.0,
            chain: bytes(&tip.chain),
        };
        Self { rows: table.iter().map(row).collect(), names: bytes(&table.names()) }
    }
}

impl TryFrom<Accounts> for core::Accounts {
    type Error = Malformed;

    fn try_from(Accounts { rows, names }: Accounts) -> Result<Self, Malformed> {
        let row = |it: ChainTip| {
            let term = core::Term { key: key_number(it.key)?, counter: it.counter };
            let tip = core::ChainTip { term, slot: Slot(it.slot), chain: digest(&it.chain)? };
            Ok((account(it.account)?, tip))
        };
        Ok(Self::new(rows.into_iter().map(row).collect::<Result<_, Malformed>>()?, digest(&names)?))
    }
}
