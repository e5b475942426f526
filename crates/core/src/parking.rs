//! Parking (rule X21): a signed batch that is ordered before its predecessor waits for its slot.
//!
//! Every header that a block takes gets exactly one slot, in that block or in one of the next
//! [`Parking::BLOCKS`]. A batch counts only if rule X4 says so at that slot. So parking chooses the
//! order of slots, and nothing else.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Account, Accounts, BatchId, Beat, BlockNumber, Counting, Digest, Hasher, Header, PayerHeader,
    Slot, Thresholds, Tip, ValidatorId, codec,
};

/// How much may be parked. These limits are part of the protocol, since quotas are not agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// The number of batches.
    pub batches: usize,
    /// The sum of their lengths.
    pub bytes: u64,
}

impl Room {
    /// A batch is parked only if its height is at most this far above its account's.
    pub const MOST_AHEAD: u64 = 64;
    /// The most batches that all accounts together can have parked.
    pub const MOST_BATCHES: usize = 2048;
    /// The accounts share this many bytes for each validator.
    const BYTES_PER_SEAT: u64 = 48_000_000;
    /// No account has more, which is over three seconds of 100,000 payments a second.
    const MOST_BYTES_OF_ONE: u64 = 128_000_000;

    /// That of each account. All listed accounts have the same, so none can use up another's.
    pub fn of(counting: &Counting) -> Self {
        Self::of_each(counting.thresholds, counting.payers.iter().count())
    }

    /// That of so many `accounts` together.
    pub fn of_all(thresholds: Thresholds, accounts: usize) -> Self {
        let each = Self::of_each(thresholds, accounts);
        Self { batches: each.batches * accounts, bytes: each.bytes * accounts as u64 }
    }

    fn of_each(thresholds: Thresholds, accounts: usize) -> Self {
        let (accounts, bytes) = (accounts.max(1), thresholds.n as u64 * Self::BYTES_PER_SEAT);
        Self {
            batches: (Self::MOST_BATCHES / accounts).min(Self::MOST_AHEAD as usize - 1),
            bytes: (bytes / accounts as u64).min(Self::MOST_BYTES_OF_ONE),
        }
    }

    /// What batches with these `lengths` leave of it.
    pub fn without(self, lengths: impl IntoIterator<Item = u32>) -> Self {
        lengths.into_iter().fold(self, |Self { batches, bytes }, length| Self {
            batches: batches.saturating_sub(1),
            bytes: bytes.saturating_sub(length.into()),
        })
    }

    /// Whether batches with these `lengths` fit into it.
    pub fn holds(&self, lengths: impl IntoIterator<Item = u32>) -> bool {
        let add = |(batches, bytes), length| (batches + 1, bytes + u64::from(length));
        let (batches, bytes) = lengths.into_iter().fold((0, 0), add);
        batches <= self.batches && bytes <= self.bytes
    }
}

/// A batch that waits for its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parked {
    /// Who has signed it.
    pub account: Account,
    /// Its height in that account's term.
    pub height: u64,
    /// Its place in the lane that has carried it, and the digest of its header.
    pub tip: Tip,
    /// Its length in bytes.
    pub length: u32,
    /// The block that has taken it, and that holds its header.
    pub block: BlockNumber,
    /// The beat of that block's parent.
    pub beat: Beat,
}

impl Parked {
    fn has_expired(&self, block: &NextBlock) -> bool {
        self.block.plus(Parking::BLOCKS) <= block.number
            || self.beat.plus(Parking::BEATS) <= block.beat
    }
}

/// What rule X21 needs to know of a new block.
#[derive(Clone, Copy, Debug)]
pub struct NextBlock {
    /// Its number.
    pub number: BlockNumber,
    /// Its first slot.
    pub first_slot: Slot,
    /// Whether its cut has a timestamp (rule T3).
    pub is_checked: bool,
    /// Whether its parent's has one.
    pub follows_checked: bool,
    /// Its parent's beat (rule T5).
    pub beat: Beat,
}

/// What a block has done with its headers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Arrangement {
    /// The header at each of its slots.
    pub headers: Vec<Header>,
    /// The signed batches that count, by their place in `headers`, each with the chain hash before it.
    pub counted: BTreeMap<u32, Digest>,
    /// The new headers that it has left without a slot, in the order of the list.
    pub parked: Vec<Header>,
}

/// The batches that wait for their slots after some block. Every epoch begins with the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parking {
    /// By rising account and height.
    #[serde(deserialize_with = "codec::at_most::<{ Room::MOST_BATCHES }, _, _>")]
    list: Vec<Parked>,
    /// The height of each account's newest batch that counts, if that is of this epoch.
    heights: BTreeMap<Account, u64>,
    /// Whether a charter has been ordered. Nothing is parked from then on, so no list crosses an epoch.
    is_closed: bool,
}

impl Parking {
    /// A batch gets its slot at most this many blocks after the one that has parked it.
    pub const BLOCKS: u64 = 128;
    /// Where blocks are slow, it gets one after this many beats, which take at least 10 s. A validator
    /// that has lost chunks waits for that (rule K6).
    pub const BEATS: u64 = 2;

    /// Every parked batch, by rising account and height.
    pub fn list(&self) -> &[Parked] {
        &self.list
    }

    /// Whatever is parked at the account and height of `payer`.
    pub fn rival_of(&self, payer: &PayerHeader) -> Option<&Parked> {
        self.list.get(self.search(payer.part.account, payer.part.context?.height).ok()?)
    }

    /// The batch `id` of `lane`, if that is parked.
    pub fn entry_at(&self, lane: ValidatorId, id: BatchId) -> Option<&Parked> {
        self.list.iter().find(|it| it.tip.lane == lane && it.tip.id() == id)
    }

    /// The batch with this very `header`, if that is parked.
    pub fn entry_of(&self, header: &Header) -> Option<&Parked> {
        self.rival_of(&header.payer()?).filter(|it| it.tip == header.tip())
    }

    /// Whether `payer` is of its account's term, and by its height lacks a predecessor.
    pub fn is_ahead(&self, accounts: &Accounts, payer: &PayerHeader) -> bool {
        self.lead_of(accounts, payer).is_some_and(|lead| lead >= 2)
    }

    /// How far above its account's height `payer` is, if it is of that account's term.
    fn lead_of(&self, accounts: &Accounts, payer: &PayerHeader) -> Option<u64> {
        let account = payer.part.account;
        accounts.get(account).filter(|row| row.term == payer.part.term)?;
        payer.part.context?.height.checked_sub(*self.heights.get(&account)?)
    }

    /// Arranges the headers that `block` has `taken`, which are in the order of rule O1, and moves
    /// this list and `accounts` past that block.
    ///
    /// `find` gives the header of a batch that an earlier block has parked. If it lacks one that
    /// gets a slot, the answer is `None`, and this list and `accounts` must be thrown away.
    pub fn take(
        &mut self,
        counting: &Counting,
        accounts: &mut Accounts,
        block: NextBlock,
        taken: &[Header],
        find: impl Fn(&Parked) -> Option<Header>,
    ) -> Option<Arrangement> {
        self.is_closed |= counting.protocol.has_timestamps()
            && taken.iter().any(|header| header.charter().is_some());
        let (is_closed, result) = (self.is_closed, Arrangement::default());
        let mut arranger =
            Arranger { parking: self, counting, accounts, block, find: &find, result };
        // Instances overlap, so this block's time may have been checked long before an unchecked
        // parent was decided. What that has taken must not meet a deadline by this time (rule T7).
        if block.is_checked && !block.follows_checked {
            arranger.evict(|_| true)?;
        }
        for header in taken {
            arranger.take(header)?;
        }
        arranger.evict(|it| is_closed || it.has_expired(&block))?;
        let mut result = arranger.result;
        result.parked.sort_by_key(|it| {
            it.payer().map(|it| (it.part.account, it.part.context.map(|it| it.height)))
        });
        Some(result)
    }

    /// Adds every field to `hasher`, unless it is the default.
    pub(crate) fn hash_into(&self, hasher: Hasher) -> Hasher {
        if self.is_default() {
            return hasher;
        }
        let add_batch =
            |hasher: Hasher, Parked { account, height, tip, length, block, beat }: &Parked| {
                tip.hash_into(hasher.number(account.0).number(*height))
                    .number(*length)
                    .number(block.0)
                    .number(beat.0)
            };
        let hasher = self.list.iter().fold(hasher.number(self.list.len() as u64), add_batch);
        let add_height = |hasher: Hasher, (account, height): (&Account, &u64)| {
            hasher.number(account.0).number(*height)
        };
        let hasher = self.heights.iter().fold(hasher.number(self.heights.len() as u64), add_height);
        hasher.number(self.is_closed)
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn search(&self, account: Account, height: u64) -> Result<usize, usize> {
        self.list.binary_search_by_key(&(account, height), |it| (it.account, it.height))
    }
}

/// One block while it is arranged.
struct Arranger<'a> {
    parking: &'a mut Parking,
    counting: &'a Counting<'a>,
    accounts: &'a mut Accounts,
    block: NextBlock,
    find: &'a dyn Fn(&Parked) -> Option<Header>,
    result: Arrangement,
}

impl Arranger<'_> {
    fn take(&mut self, header: &Header) -> Option<()> {
        if !self.give_slot_if_it_counts(header)? && !self.park(header) {
            self.result.headers.push(*header);
        }
        Some(())
    }

    /// Says whether `header` counts. If so, it gets the next slot, and its parked successors follow.
    fn give_slot_if_it_counts(&mut self, header: &Header) -> Option<bool> {
        let Some(mut payer) = header.payer() else { return Some(false) };
        let account = payer.part.account;
        let term = self.accounts.get(account).map(|row| row.term);
        if !self.count(&payer) {
            return Some(false);
        }
        self.result.headers.push(*header);
        if term != Some(payer.part.term) {
            self.evict(|it| it.account == account)?;
        }
        while let Some(height) = payer.part.context.and_then(|it| it.height.checked_add(1))
            && let Ok(place) = self.parking.search(account, height)
        {
            let next = self.parking.list.remove(place);
            let header = self.header_of(&next)?;
            payer = header.payer()?;
            let counts = self.count(&payer);
            self.result.headers.push(header);
            if !counts {
                break;
            }
        }
        Some(true)
    }

    /// Judges `payer` by rule X4 at the next slot, and marks that slot if it counts.
    fn count(&mut self, payer: &PayerHeader) -> bool {
        let offset = self.result.headers.len() as u32;
        let slot = self.block.first_slot.plus(offset.into());
        let Some(before) = self.accounts.count(self.counting, slot, payer) else { return false };
        self.result.counted.insert(offset, before);
        self.parking.heights.extend(payer.part.context.map(|it| (payer.part.account, it.height)));
        true
    }

    /// Parks `header`, which does not count now, if it may do so later and its account has room.
    fn park(&mut self, header: &Header) -> bool {
        let Some((payer, context)) = header.payer().and_then(|it| Some((it, it.part.context?)))
        else {
            return false;
        };
        let (account, height, length) = (payer.part.account, context.height, payer.length);
        let Err(place) = self.parking.search(account, height) else { return false };
        let ahead = self.parking.lead_of(self.accounts, &payer);
        let own = self.parking.list.iter().filter(|it| it.account == account);
        let may_wait = !self.parking.is_closed
            && ahead.is_some_and(|ahead| (2..=Room::MOST_AHEAD).contains(&ahead))
            && Room::of(self.counting).holds(own.map(|it| it.length).chain([length]))
            && payer.is_current(self.counting)
            && payer.is_signed(self.counting);
        if may_wait {
            let (tip, block, beat) = (header.tip(), self.block.number, self.block.beat);
            self.parking.list.insert(place, Parked { account, height, tip, length, block, beat });
            self.result.parked.push(*header);
        }
        may_wait
    }

    /// Gives stale slots to parked batches. One whose height is true could not count here anyway.
    fn evict(&mut self, which: impl Fn(&Parked) -> bool) -> Option<()> {
        for evicted in Vec::from_iter(self.parking.list.extract_if(.., |it| which(it))) {
            let header = self.header_of(&evicted)?;
            self.result.headers.push(header);
        }
        Some(())
    }

    /// The header of a batch that has just left the list.
    fn header_of(&mut self, batch: &Parked) -> Option<Header> {
        if batch.block != self.block.number {
            return (self.find)(batch).filter(|header| header.tip() == batch.tip);
        }
        let place = (batch.tip.lane, batch.tip.id());
        let index = self.result.parked.iter().position(|it| (it.lane, it.id()) == place)?;
        Some(self.result.parked.remove(index))
    }
}
