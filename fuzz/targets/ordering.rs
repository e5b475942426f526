//! A liar overhears a busy cluster, and sends its orderers bent copies of anything that was said,
//! handovers included. The simulator checks the promises throughout.
#![no_main]

use arbitrary::Arbitrary;
use tidelog_core::codec;
use tidelog_fuzz::{Edit, HOP, LIAR, bend_value, cluster_with_liar, expect_recovery};
use tidelog_protocol::wire::{DispersalMessage, Message, SignedHeader};

#[derive(Arbitrary, Debug)]
enum Move {
    Submit(u8),
    Wait(u8),
    /// Leaves a validator so far behind that it has to ask for decisions.
    Strand,
    Restart,
    /// Has a charter approved and proposed, which gives this seat new keys.
    HandOver(u8),
    /// Repeats the message that was overheard `age` messages ago.
    Repeat {
        age: u8,
        to: u8,
        edits: Vec<Edit>,
    },
    Invent {
        to: u8,
        bytes: Vec<u8>,
    },
}

libfuzzer_sys::fuzz_target!(|story: (bool, Vec<Move>)| {
    let hands_over = story.1.iter().any(|it| matches!(it, Move::HandOver(_)));
    let (mut cluster, mut heard) = (cluster_with_liar(story.0, hands_over), Vec::new());
    for next in story.1.into_iter().take(40) {
        heard.extend(cluster.overhear().iter().filter_map(|packet| packet.message().cloned()));
        let (to, lie) = match next {
            Move::Repeat { age, to, edits } => {
                (to, heard.iter().rev().nth(age.into()).and_then(|it| bend_value(it, &edits)))
            }
            Move::Invent { to, bytes } => (to, codec::decode(&bytes).ok()),
            other => {
                match other {
                    Move::Submit(at) => _ = cluster.submit_any(u16::from(at % 4), 100),
                    Move::Wait(hops) => _ = cluster.run_for(HOP * u32::from(hops % 64)),
                    Move::HandOver(seat) => {
                        let mut terms = cluster.draft();
                        let approved =
                            cluster.rotate(u16::from(seat % 4), &mut terms).approve(&terms);
                        cluster.propose(u16::from(seat / 4 % 4), &approved);
                    }
                    Move::Strand => _ = cluster.release().cut_off(3),
                    _ => _ = cluster.release().restart(3),
                }
                continue;
            }
        };
        let Some(mut lie) = lie else { continue };
        if let Message::Dispersal(DispersalMessage::Offer(offer)) = &mut lie {
            offer.signed = SignedHeader::new(offer.signed.header, &*cluster.signer(LIAR));
        }
        for victim in (1..4).filter(|victim| to >> victim & 1 == 0) {
            cluster.send(LIAR, victim, lie.clone());
        }
        cluster.run_for(HOP);
    }
    expect_recovery(&mut cluster);
});
