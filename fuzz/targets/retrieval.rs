//! A liar's retrieval says all that an honest one would, bent, while its peers download, collect
//! checkpoints, and backfill after a lost disk. The simulator checks the promises throughout.
#![no_main]

use arbitrary::Arbitrary;
use tidelog_core::Slot;
use tidelog_fuzz::{Edit, HOP, LIAR, bend, bend_value, cluster_with_liar, expect_recovery};
use tidelog_protocol::wire::retrieval::{Envelope, Message};
use tidelog_sim::{Cluster, Payload};

#[derive(Arbitrary, Debug)]
enum Move {
    Submit(u8),
    Prove(u8, u8),
    LoseBlocks,
    /// Bends what the liar says in the next hops: the answer inside a part, or else the envelope.
    Bend {
        hops: u8,
        inside: bool,
        edits: Vec<Edit>,
    },
}

fn bent(envelope: &Envelope, inside: bool, edits: &[Edit]) -> Option<Envelope> {
    let mut envelope = envelope.clone();
    match &mut envelope.message {
        Message::Part(part) if inside => part.bytes = bend(&part.bytes, edits).into(),
        _ => return bend_value(&envelope, edits),
    }
    Some(envelope)
}

/// The bent copy leaves a hop after the true one, and so the true one must be lost.
fn speak(cluster: &mut Cluster, inside: bool, edits: &[Edit]) {
    for packet in cluster.overhear().into_iter().filter(|packet| packet.from.0 == LIAR) {
        if let Payload::Bulk(envelope) = &packet.payload
            && let Some(lie) = bent(envelope, inside, edits)
        {
            cluster.inject(LIAR, packet.to.0, lie);
        }
    }
    cluster.run_for(HOP);
}

libfuzzer_sys::fuzz_target!(|story: Vec<Move>| {
    let mut cluster = cluster_with_liar(true, false);
    cluster.run_for_blocks(1, 6);
    cluster.lose(|packet| packet.from.0 == LIAR && packet.message().is_none());
    for next in story.into_iter().take(24) {
        match next {
            Move::Submit(at) => _ = cluster.submit_any(u16::from(at % 4), 300),
            Move::Prove(at, slot) => {
                let slot = Slot(u64::from(slot) % cluster.ordered().0);
                cluster.ask_for_proofs(u16::from(at % 4), slot);
            }
            Move::LoseBlocks => _ = cluster.corrupt(3, "blocks/0", 2).start(3),
            Move::Bend { hops, inside, edits } => {
                (0..hops % 32).for_each(|_| speak(&mut cluster, inside, &edits));
            }
        }
    }
    cluster.release().run_until_quiet();
    expect_recovery(&mut cluster);
});
