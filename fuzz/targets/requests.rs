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

// The fuzzer's inputs are short, so an item is repeated: as the request, and as its one payment.
libfuzzer_sys::fuzz_target!(|input: (u32, &[u8])| {
    let (count, item) = input;
    let list = item.repeat(count as usize % (1_000_000 / item.len().max(1) + 1));
    let mut wrapped = Vec::new();
    encode(1, &list, &mut wrapped);
    decode(wrapped);
    decode(list);
});
