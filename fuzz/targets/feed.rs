//! A lying validator feeds a mirror bent blocks, acks, barriers and handover proofs, and a lying mirror asks the feeds for
//! anything. The simulator checks all that the mirror takes, and in the end it must have the log.
#![no_main]

use arbitrary::Arbitrary;
use tidelog_core::{BlockNumber, Digest, NodeId, Slot, ValidatorId};
use tidelog_fuzz::{Edit, HOP, LIAR, bend, bend_value, expect_recovery};
use tidelog_protocol::retrieval::Storage;
use tidelog_protocol::wire::{FeedAnswer, FeedRequest, SharedBarrier};
use tidelog_sim::{Cluster, Shape};

/// The mirror from which the liar takes the true blocks.
const SOURCE: u16 = 4;
const VICTIM: u16 = 5;
const LYING_MIRROR: u16 = 6;

#[derive(Arbitrary, Debug)]
enum Move {
    Submit(u8),
    Wait(u8),
    ReadCurrent,
    HandOver,
    /// Whether the victim hears the liar alone, and so falls behind.
    Isolate(bool),
    Ask {
        at: u8,
        kind: u8,
        edits: Vec<Edit>,
    },
    /// Tells of the block with a recent slot. It is bent before the liar signs it, and the answer afterwards.
    Answer {
        back: u8,
        kind: u8,
        before: Vec<Edit>,
        after: Vec<Edit>,
    },
}

fn request(kind: u8, edits: &[Edit]) -> Option<FeedRequest> {
    let number = BlockNumber((kind / 5).into());
    let request = match kind % 5 {
        0 => FeedRequest::Follow,
        1 => FeedRequest::Ack(number),
        2 => FeedRequest::Block(number),
        3 => FeedRequest::WantProof(number.0),
        _ => FeedRequest::Barrier(Digest::ZERO),
    };
    FeedRequest::from_wire(&bend(&request.to_wire(0), edits), 0).ok()
}

fn answer(cluster: &Cluster, back: u8, kind: u8, edits: &[Edit]) -> Option<FeedAnswer> {
    let slot = Slot(cluster.mirrored(SOURCE).0.saturating_sub(1 + u64::from(back % 8)));
    let full = bend_value(&*cluster.mirror_stores(SOURCE).block_of(slot)?, edits)?;
    let (block, signer) = (full.block, cluster.signer(LIAR));
    Some(match kind % 6 {
        0 => FeedAnswer::Ack(block.number, block.hash(), signer.sign(&block.statement())),
        1 => FeedAnswer::Block(full.into()),
        2 => FeedAnswer::NoBlock(block.number),
        3 => FeedAnswer::Entered(back.into()),
        4 => FeedAnswer::Proof(cluster.epoch().handovers.get(usize::from(back % 4))?.clone()),
        _ => FeedAnswer::Barrier(SharedBarrier { slot, index: 0, path: vec![Digest::ZERO] }),
    })
}

libfuzzer_sys::fuzz_target!(|story: Vec<Move>| {
    let lying_mirrors = [NodeId(LYING_MIRROR)].into_iter().collect();
    let mut cluster = Cluster::of(Shape {
        mirrors: 3,
        lying_mirrors,
        hands_over: true,
        ..Shape::of(4).with_liar(LIAR)
    });
    for next in story.into_iter().take(32) {
        match next {
            Move::Submit(at) => _ = cluster.submit_any(u16::from(at % 4), 300),
            Move::Wait(hops) => _ = cluster.run_for(HOP * u32::from(hops % 64)),
            Move::ReadCurrent => _ = cluster.read_current_at_mirror(VICTIM),
            Move::HandOver => {
                let terms = cluster.draft();
                cluster.hand_over(1, &terms);
            }
            Move::Isolate(is_on) => {
                let honest = (1..4).filter(|_| is_on).map(|id| ValidatorId(id).into());
                cluster.cut_off_mirror(VICTIM, honest.collect());
            }
            Move::Ask { at, kind, edits } => {
                if let Some(request) = request(kind, &edits) {
                    cluster.ask_feed(LYING_MIRROR, u16::from(at % 4), request);
                }
            }
            Move::Answer { back, kind, before, after } => {
                if let Some(answer) = answer(&cluster, back, kind, &before)
                    && let Ok(lie) = FeedAnswer::from_wire(&bend(&answer.to_wire(0), &after), 0)
                {
                    cluster.feed(LIAR, VICTIM, lie);
                }
            }
        }
        cluster.run_for(HOP);
    }
    expect_recovery(cluster.cut_off_mirror(VICTIM, Vec::new()));
    cluster.run_until_mirrored();
    assert!(cluster.mirror_summary(VICTIM).ignored.iter().all(|peer| peer.0 == LIAR));
});
