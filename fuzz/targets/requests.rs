//! Any bytes, as an application's request to a gateway. Decoding may take no more than
//! [`MEMORY_PER_BYTE`] times their length, and an allocation beyond that aborts the process.
#![no_main]

use std::alloc::System;

use bytes::Bytes;
use cap::Cap;
use prost::encoding::bytes::encode;
use tidelog_gateway::request::payments;

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

/// An empty payment has 2 bytes, and takes 32 in a list that may be half empty.
const MEMORY_PER_BYTE: usize = 32;
/// For an error's message, and the first steps of lists.
const FIXED_BYTES: usize = 4096;
/// A request's list of payments is limited, so a long request may take no more than this and two copies.
const LIST_BYTES: usize = 4 << 20;

fn decode(request: Vec<u8>) {
    let length = request.len();
    let (request, allowed) =
        (Bytes::from(request), (MEMORY_PER_BYTE * length).min(LIST_BYTES + 2 * length));
    HEAP.set_limit(HEAP.allocated() + allowed + FIXED_BYTES).unwrap();
    payments(request).into_iter().flatten().for_each(drop);
    HEAP.set_limit(usize::MAX).unwrap();
}

fn wrap(field: u32, value: &[u8]) -> Vec<u8> {
    let mut wrapped = Vec::new();
    encode(field, &value.to_vec(), &mut wrapped);
    wrapped
}

// The fuzzer's inputs are short, so an item is repeated: as the request, and as its one payment.
// It may first be made a field, since chance seldom gives the tiny well-formed items that cost the most.
libfuzzer_sys::fuzz_target!(|input: (u32, Option<u8>, &[u8])| {
    let (count, field, item) = input;
    let item = field.map_or(item.to_vec(), |number| wrap(u32::from(number % 8) + 1, item));
    let list = item.repeat(count as usize % (1_000_000 / item.len().max(1) + 1));
    decode(wrap(1, &list));
    decode(list);
});
