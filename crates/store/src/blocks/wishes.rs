//! The archived blocks that were asked for by somebody who cannot wait, and those that have come.
//!
//! An asker returns after a second or more. So a block that was wished for has a place of its own,
//! from which no reading ahead can push it.

use std::{collections::VecDeque, sync::Arc};

use tidelog_core::{BlockNumber, FullBlock, Slot};

/// Beyond this many, the oldest wish is dropped. Whoever had it asks again.
const MOST_WISHES: usize = 1024;
/// How many wishes one step of maintenance grants. That bounds what peers can make it read.
pub(super) const GRANTED_AT_ONCE: usize = 64;
/// So a block stays for 32 steps, which take 3 s or more, however many wishes follow.
const WISHED_BLOCKS: usize = 32 * GRANTED_AT_ONCE;
/// How many blocks are fetched at a time for somebody who goes through the log in order.
pub(super) const READ_AHEAD: u64 = 128;
const BLOCKS_AHEAD: usize = 4 * READ_AHEAD as usize;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Wish {
    Number(BlockNumber),
    Holding(Slot),
}

#[derive(Default)]
pub(super) struct Wishes {
    open: VecDeque<Wish>,
    pub wished: Shelf<WISHED_BLOCKS>,
    pub ahead: Shelf<BLOCKS_AHEAD>,
}

impl Wishes {
    pub fn add(&mut self, wish: Wish) {
        self.open.retain(|it| *it != wish);
        if self.open.len() == MOST_WISHES {
            self.open.pop_front();
        }
        self.open.push_back(wish);
    }

    /// Takes the newest wish that is still unmet. If more come than can be granted, the askers of
    /// the oldest are the likeliest to have gone.
    pub fn next(&mut self) -> Option<Wish> {
        loop {
            let wish = self.open.pop_back()?;
            if self.fetched(wish).is_none() {
                return Some(wish);
            }
        }
    }

    pub fn fetched(&self, wish: Wish) -> Option<Arc<FullBlock>> {
        self.wished.get(wish).or_else(|| self.ahead.get(wish)).cloned()
    }

    /// Whether a block shortly before `number` was fetched, as for somebody who reads in order.
    pub fn follows_another(&self, number: BlockNumber) -> bool {
        let before = self.wished.last_before(number).max(self.ahead.last_before(number));
        before.is_some_and(|it| number <= it.plus(READ_AHEAD))
    }
}

/// At `MOST` so many blocks, of which the first to come is the first to go.
#[derive(Default)]
pub(super) struct Shelf<const MOST: usize> {
    /// By rising number, and so by rising slots.
    blocks: Vec<Arc<FullBlock>>,
    arrivals: VecDeque<BlockNumber>,
}

impl<const MOST: usize> Shelf<MOST> {
    pub fn put(&mut self, full: Arc<FullBlock>) {
        let number = full.block.number;
        match self.place(number) {
            Ok(_) => self.arrivals.retain(|it| *it != number),
            Err(place) => self.blocks.insert(place, full),
        }
        self.arrivals.push_back(number);
        if self.arrivals.len() > MOST
            && let Some(Ok(oldest)) = self.arrivals.pop_front().map(|it| self.place(it))
        {
            self.blocks.remove(oldest);
        }
    }

    fn place(&self, number: BlockNumber) -> Result<usize, usize> {
        self.blocks.binary_search_by_key(&number, |it| it.block.number)
    }

    fn get(&self, wish: Wish) -> Option<&Arc<FullBlock>> {
        match wish {
            Wish::Number(number) => self.blocks.get(self.place(number).ok()?),
            Wish::Holding(slot) => {
                let place = self.blocks.partition_point(|it| it.block.end_slot() <= slot);
                self.blocks.get(place).filter(|it| it.block.contains(slot))
            }
        }
    }

    fn last_before(&self, number: BlockNumber) -> Option<BlockNumber> {
        let (Ok(place) | Err(place)) = self.place(number);
        Some(self.blocks[place.checked_sub(1)?].block.number)
    }
}
