//! Where a read goes on: the `next` of a page, and the `from` of a request.
//!
//! That is a slot, unless a page had to end inside a batch. An application stores one number and resumes
//! from it. If that were the batch's slot, it would be shown some payments twice. So the number then names
//! both the slot and the index, in a range that no slot will reach and that a signed integer still holds.

use tidelog_core::{Batch, MAX_BATCH_BYTES, Position, Slot};

/// The numbers of places inside a batch.
const INSIDE: std::ops::Range<u64> = 1 << 62..1 << 63;
/// Their lowest bits are the index. That leaves 40 for the slot, which is 50 years at 640 slots a second.
const INDEX_BITS: u32 = 22;
const _: () = assert!(MAX_BATCH_BYTES / Batch::LENGTH_BYTES < 1 << INDEX_BITS);

/// The number that stands for `position`.
pub fn number(Position { slot, index }: Position) -> u64 {
    if index == 0 { slot.0 } else { INSIDE.start | slot.0 << INDEX_BITS | u64::from(index) }
}

/// The position that `number` stands for.
pub fn position(number: u64) -> Position {
    let index = (number % (1 << INDEX_BITS)) as u32;
    if INSIDE.contains(&number) && index > 0 {
        Position { slot: Slot((number - INSIDE.start) >> INDEX_BITS), index }
    } else {
        Position { slot: Slot(number), index: 0 }
    }
}
