//! What a peer's bytes take once they are decoded.
//!
//! This is a program of its own with a single test, because it measures the heap of the process.

use std::alloc::System;

use bytes::Bytes;
use cap::Cap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_core::{
    Aggregate, AggregateSignature, Ballot, BatchId, BlockNumber, Digest, FullBlock, Generation,
    Header, Slot, Thresholds, ValidatorId, View, codec,
};
use tidelog_protocol::wire::retrieval::{Answer, Form, Holding, Question};
use tidelog_protocol::wire::{
    AvailabilityCertificate, CompactCut, ElectedCertificate, Message, QuorumCertificate,
    ViewChangeCertificate,
};

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

/// What a control message, or an answer about blocks, may have at n = 128.
const LONGEST: usize = 13_000_000;

/// As many copies of `item` as fit, which is cheaper than to encode them one by one.
fn list(item: &impl Serialize) -> Vec<u8> {
    let item = codec::encode(item);
    let count = LONGEST / item.len();
    [&codec::encode(&count)[..], &item.repeat(count)].concat()
}

/// Decodes these `pieces` together, with no more heap than they are allowed.
fn decode<T: DeserializeOwned>(what: &str, pieces: &[&[u8]]) {
    let bytes = pieces.concat();
    // Fills the heap to its highest mark so far, so that any new mark is this decoding's.
    let _filling = Vec::<u8>::with_capacity(HEAP.max_allocated() - HEAP.allocated());
    let before = HEAP.allocated();
    drop(codec::decode::<T>(&bytes));
    let took = HEAP.max_allocated() - before;
    assert!(took <= codec::most_memory(bytes.len()), "{what}: {took} bytes for {}", bytes.len());
    assert!(took <= 4 * LONGEST, "{what}: {took} bytes");
}

#[test]
fn no_list_that_a_peer_can_send_takes_more_than_a_few_times_its_bytes() {
    let (holdings, blocks, batches) = (&[0][..], &[1][..], &[0][..]);
    decode::<Answer>("holdings", &[holdings, &list(&Holding::Missing)]);
    decode::<Question>("slots", &[batches, &codec::encode(&Form::Chunk), &list(&Slot(0))]);

    let genesis = FullBlock::genesis(Thresholds::of(1000));
    let bare = FullBlock { tips: Vec::new(), decision: Bytes::new(), ..genesis.clone() };
    decode::<Answer>("blocks of fences", &[blocks, &list(&bare)]);
    let (ledger, recent_block, block) = (2, 10, &codec::encode(&genesis.block)[..]);
    let start = &[&[ledger, recent_block], block].concat()[..];
    let header = Header::opening(ValidatorId(0), Generation(1));
    let whole = [start, &codec::encode(&genesis)[block.len()..]].concat();
    assert!(codec::decode::<Message>(&whole).is_ok(), "the pieces are those of a message");
    decode::<Message>("headers", &[start, &list(&header)]);
    decode::<Message>("tips", &[start, &[0], &list(&header.tip())]);
    decode::<Message>("fences", &[start, &[0, 0], &list(&BlockNumber(0))]);

    let votes = Aggregate { signers: Default::default(), signature: AggregateSignature([0; 48]) };
    decode::<ViewChangeCertificate>("votes", &[&list(&(None::<View>, &votes))]);
    let id: BatchId = header.tip().id();
    decode::<CompactCut>("a compact cut", &[&list(&(ValidatorId(0), id))]);
    let certificate =
        AvailabilityCertificate { header, as_of: BlockNumber(0), votes: votes.clone() };
    decode::<Vec<AvailabilityCertificate>>("certificates", &[&list(&certificate)]);
    let (instance, view, proposer) = (BlockNumber(0), View(0), ValidatorId(0));
    let ballot = Ballot { instance, view, proposer, cut: Digest::ZERO };
    let proof = ElectedCertificate { certificate: QuorumCertificate { ballot, votes }, coin: None };
    decode::<Vec<ElectedCertificate>>("proofs", &[&list(&proof)]);
}
