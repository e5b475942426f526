//! Any bytes, as each thing that a peer may send. What decodes must survive a second journey, and
//! decoding may take no more than [`codec::most_memory`].
#![no_main]

use std::alloc::System;
use std::fmt::Debug;

use cap::Cap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_core::{Batch, codec};
use tidelog_protocol::wire::{Decision, FeedAnswer, FeedRequest, Message, retrieval};

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

/// The fuzzer's inputs are too short to outgrow the limit, so each is also tried with this many bytes
/// of its own end repeated, which makes a long list of whatever item is there.
const TAIL_BYTES: usize = 100_000;

/// An allocation beyond the limit aborts the process, which the fuzzer reports.
fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    HEAP.set_limit(HEAP.allocated() + codec::most_memory(bytes.len())).unwrap();
    let value = codec::decode(bytes).ok();
    HEAP.set_limit(usize::MAX).unwrap();
    value
}

fn read_as<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) {
    if let Some(value) = decode::<T>(bytes) {
        assert_eq!(codec::decode::<T>(&codec::encode(&value)).unwrap(), value);
    }
}

fn read_as_each(bytes: &[u8]) {
    read_as::<Message>(bytes);
    if let Ok(message) = Message::from_wire(bytes, 1) {
        assert!(message.spans_epochs() || codec::decode_start::<u64>(bytes).unwrap() == 1);
    }
    read_as::<Decision>(bytes);
    read_as::<FeedRequest>(bytes);
    read_as::<FeedAnswer>(bytes);
    read_as::<retrieval::Envelope>(bytes);
    read_as::<retrieval::Answer>(bytes);
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    read_as_each(bytes);
    // The last byte says how many of those before it are repeated.
    if let Some((period, start)) = bytes.split_last()
        && let Some(item) = start.rchunks(usize::from(*period) + 1).next()
    {
        read_as_each(&[start, &item.repeat(TAIL_BYTES / item.len())].concat());
    }
    if let Some(batch) = Batch::parse(bytes.to_vec().into()) {
        assert_eq!(Batch::of(batch.transactions()).unwrap().bytes(), bytes);
    }
});
