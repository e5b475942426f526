//! Ticks of protocol 3 with any minutes, and a bent proof of where a time is reached. Time never falls, never passes what three of four
//! lanes have named, and is found only where it begins.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/core/tests/core/signed_log.rs"]
mod signed_log;

use std::sync::LazyLock;

use prost::Message;
use signed_log::SignedLog;
use tidelog_api::{FoundTime, decode_bounded};
use tidelog_core::{Digest, FullBlock, Header, Minute, Protocol, TimeProof, Timestamp};
use tidelog_fuzz::{Edit, bend, bend_value};

static LOG: LazyLock<SignedLog> = LazyLock::new(|| SignedLog::empty(Protocol::TIMED));

libfuzzer_sys::fuzz_target!(|input: (Vec<(u8, u32)>, u32, Vec<Edit>)| {
    let ((ticks, wanted, edits), mut named) = (input, [Minute::UNKNOWN; 4]);
    let (mut head, mut blocks) = (LOG.head().clone(), vec![LOG.head().block]);
    for (lane, minute) in ticks.into_iter().take(24) {
        let (lane, minute) = (usize::from(lane % 4), minute.try_into().unwrap_or(Minute::LAST));
        let (tick, before) = (Header::tick(&head.tips[lane], minute, [0; 16]), head.block.time());
        head = head.child(&LOG.counting(), Digest::ZERO, None, vec![tick], head.tips.clone(), Default::default());
        named[lane] = minute;
        let backers = named.iter().filter(|it| Some(Timestamp::from(**it)) >= head.block.time()).count();
        assert!(head.block.time() == before || (head.block.time() > before && backers >= 3));
        blocks.push(head.block);
    }
    assert_eq!(bend_value(&head, &[]).as_ref(), Some(&head));
    let passes = |it: &FullBlock| it.block.hash() == head.block.hash() && it.is_consistent();
    assert!(bend_value(&head, &edits).filter(passes).is_none_or(|it| it.clocks == head.clocks));

    let wanted = Timestamp::from(wanted.try_into().unwrap_or(Minute::LAST));
    let Some(&[parent, block]) = blocks.windows(2).find(|it| it[1].time() >= Some(wanted)) else { return };
    let acks = LOG.acks(block.statement());
    let found = FoundTime::from(TimeProof { parent, parent_acks: Vec::new(), block, acks });
    let bent = decode_bounded::<FoundTime>(bend(&found.encode_to_vec(), &edits).into());
    if let Ok(Ok(proof)) = bent.map(TimeProof::try_from) {
        assert!(proof.verify(&*LOG.committee, wanted).is_err() || (proof.parent, proof.block) == (parent, block));
    }
});
