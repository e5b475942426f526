//! Any bytes, as each answer of a validator. Decoding takes no more than four times `footprint_limit`,
//! since a list reserves room for four. An allocation beyond that aborts the process.
#![no_main]

use std::alloc::System;

use arbitrary::Arbitrary;
use cap::Cap;
use prost::encoding::{WireType, encode_key, encode_varint};
use tidelog_api::{self as api, Footprint, decode_bounded, footprint_limit};

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

const LONGEST: usize = 1 << 20;

/// The fuzzer's inputs are short, so one part is repeated, and then wrapped in the fields `around` it.
#[derive(Arbitrary, Debug)]
struct Answer {
    times: u16,
    around: [Option<u8>; 5],
    part: Vec<u8>,
}

fn wrap(inner: Vec<u8>, number: u8) -> Vec<u8> {
    let mut outer = Vec::new();
    encode_key(u32::from(number % 40) + 1, WireType::LengthDelimited, &mut outer);
    encode_varint(inner.len() as u64, &mut outer);
    [outer, inner].concat()
}

fn decode<M: Footprint>(bytes: &bytes::Bytes) {
    HEAP.set_limit(HEAP.allocated() + 4 * footprint_limit(bytes.len())).unwrap();
    drop(decode_bounded::<M>(bytes.clone()));
    HEAP.set_limit(usize::MAX).unwrap();
}

libfuzzer_sys::fuzz_target!(|answer: Answer| {
    let times = usize::from(answer.times).min(LONGEST / answer.part.len().max(1));
    let bytes = answer.around.into_iter().flatten().fold(answer.part.repeat(times), wrap).into();
    decode::<api::Page>(&bytes);
    decode::<api::SubmitResponse>(&bytes);
    decode::<api::Receipt>(&bytes);
    decode::<api::BarrierProof>(&bytes);
    decode::<api::Status>(&bytes);
    decode::<api::Overview>(&bytes);
    decode::<api::Handovers>(&bytes);
});
