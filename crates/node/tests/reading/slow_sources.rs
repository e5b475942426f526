//! Rules R4 and R7: liars whose answers are true, and come just before they would be late, and
//! requests that never arrive.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use tidelog_core::ValidatorId;
use tidelog_protocol::wire::retrieval::{Answer, Envelope, FULL_BLOCKS_BYTES, Message, Part};

use crate::cluster::{Cluster, seconds};
use crate::validator::Manner;

const LIAR: usize = 4;
/// The first byte of an encoded [`Answer::Blocks`].
const BLOCKS_TAG: u8 = 1;

/// Validator 0 fetches 1,500 blocks that it skipped, which are five minutes of the log, within 20 s.
fn backfill_beside(lie: fn(&mut Answer)) {
    let mut cluster = Cluster::new(16);
    // The liar is its nearest peer.
    [8, 12].into_iter().for_each(|index| cluster.network.detour[index] = Duration::from_millis(5));
    cluster.grow(2, 1000);
    cluster[0].manner = Manner::Away;
    for block in 0..1500 {
        cluster.disperse(block % 16, 0);
        cluster.order();
    }
    cluster.grow(2, 1000).run_for(seconds(2));
    cluster[LIAR].held_parts = Some(Vec::new());
    cluster[LIAR].manner = Manner::Lying(lie);
    let began = cluster.bring_back(0).now;
    let mut rests: Vec<(Duration, usize, Envelope)> = Vec::new();
    while cluster[0].store().blocks().first_gap().is_some() {
        let now = cluster.run_for(Duration::from_millis(1)).now;
        assert!(now - began < seconds(20), "the liar sets the pace");
        // It begins each answer at once, and ends it just in time.
        for (to, envelope) in cluster[LIAR].held_parts.iter_mut().flat_map(mem::take) {
            let (Message::Part(part), to) = (&envelope.message, to.index()) else { continue };
            let start = Part { bytes: Default::default(), last: false, ..part.clone() };
            rests.push((now, to, Envelope { message: Message::Part(start), ..envelope.clone() }));
            rests.push((now + Duration::from_millis(950), to, envelope));
        }
        for (_, to, envelope) in rests.extract_if(.., |(at, ..)| *at <= now) {
            cluster.network.send(now, LIAR, to, envelope);
        }
    }
}

#[test]
fn a_liar_that_gives_one_block_at_a_time_does_not_set_the_pace_of_backfilling() {
    backfill_beside(|answer| {
        if let Answer::Blocks(blocks) = answer {
            blocks.truncate(1);
        }
    });
}

#[test]
fn nor_does_one_that_pads_its_block_to_a_full_answer() {
    backfill_beside(|answer| {
        if let Answer::Blocks(blocks) = answer {
            blocks.truncate(1);
            blocks[0].decision = vec![0; FULL_BLOCKS_BYTES].into();
        }
    });
}

/// Each of a reader's 16 requests used to get its second only once the one before it was answered.
#[test]
fn a_liar_that_answers_one_request_a_second_does_not_hold_up_the_reader() {
    let (mut cluster, reader) = (Cluster::new(16), ValidatorId(0));
    cluster.grow(10, 20_000).run_for(seconds(2));
    cluster[LIAR].held_parts = Some(Vec::new());
    let (mut held, mut next_answer, mut longest_lag) = (VecDeque::new(), cluster.now, 0);
    for _ in 0..200 {
        // Small batches come whole from their owner.
        cluster.disperse(LIAR, 100);
        cluster.order();
        let now = cluster.run_for(seconds(1) / 20).now;
        let parts = cluster[LIAR].held_parts.iter_mut().flat_map(mem::take);
        held.extend(parts.filter(|(to, _)| *to == reader).map(|(_, part)| part));
        if now >= next_answer
            && let Some(answer) = held.pop_front()
        {
            cluster.network.send(now, LIAR, reader.index(), answer);
            next_answer = now + Duration::from_millis(900);
        }
        longest_lag = longest_lag.max(cluster.end().0 - cluster[0].retrieved().0);
    }
    assert!(longest_lag < 40, "it lagged by {longest_lag} slots, of 20 a second");
}

/// Its timeouts have by then doubled to many minutes, and the requests that it waits for are lost too.
#[test]
fn a_reader_whose_requests_were_lost_for_long_goes_on_soon_after() {
    for lost_for in [600, 700, 800] {
        let mut cluster = Cluster::new(4);
        cluster[0].reads = false;
        cluster.grow(1, 20_000).run_for(seconds(lost_for));
        cluster[0].reads = true;
        cluster.run_for(seconds(30)).assert_has_log(0);
    }
}

/// Validator 0 fetches 8,000 blocks from peers whose disks take `delay` for an answer. Returns how many
/// answers they made.
fn backfill_from_slow_disks(delay: Duration) -> usize {
    let mut cluster = Cluster::new(4);
    cluster[0].manner = Manner::Away;
    for block in 0..8000 {
        cluster.disperse(block % 4, 0);
        cluster.order();
    }
    cluster.run_for(seconds(5));
    (1..4).for_each(|peer| cluster[peer].held_parts = Some(Vec::new()));
    let began = cluster.bring_back(0).now;
    let (mut held, mut answers) = (Vec::new(), 0);
    while cluster[0].store().blocks().first_gap().is_some() {
        let now = cluster.run_for(Duration::from_millis(50)).now;
        assert!(now - began < seconds(600));
        for peer in 1..4 {
            for (to, envelope) in cluster[peer].held_parts.iter_mut().flat_map(mem::take) {
                let Message::Part(part) = &envelope.message else { continue };
                let is_of_blocks = part.offset > 0 || part.bytes[0] == BLOCKS_TAG;
                answers += usize::from(is_of_blocks && part.last);
                let at = if is_of_blocks { now + delay } else { now };
                held.push((at, peer, to.index(), envelope));
            }
        }
        for (_, peer, to, envelope) in held.extract_if(.., |(at, ..)| *at <= now) {
            cluster.network.send(now, peer, to, envelope);
        }
    }
    answers
}

/// An answer is hundreds of blocks, all read before its first byte leaves. The time for it once had to
/// be found anew for each, by giving up on every peer at every shorter one.
#[test]
fn peers_that_are_all_slow_to_read_their_blocks_are_given_up_on_for_the_first_answer_only() {
    let needed = backfill_from_slow_disks(Duration::ZERO);
    let made = backfill_from_slow_disks(seconds(3));
    assert!(made <= needed + 6, "they made {made} answers for {needed}");
}

/// Each disk reads for one request at a time, also for those that the reader has given up on.
#[test]
fn peers_that_are_all_slow_to_read_their_batches_are_waited_for_in_the_end() {
    let mut cluster = Cluster::new(4);
    cluster[0].reads = false;
    cluster.grow(50, 20_000).run_for(seconds(5));
    (1..4).for_each(|peer| cluster[peer].held_parts = Some(Vec::new()));
    cluster[0].reads = true;
    let (began, mut held, mut busy_until) = (cluster.now, Vec::new(), [cluster.now; 4]);
    while cluster[0].retrieved() < cluster.end() {
        let now = cluster.run_for(Duration::from_millis(50)).now;
        assert!(now - began < seconds(600), "it has {}", cluster[0].retrieved());
        for peer in 1..4 {
            for (to, envelope) in cluster[peer].held_parts.iter_mut().flat_map(mem::take) {
                if matches!(&envelope.message, Message::Part(part) if part.offset == 0) {
                    busy_until[peer] = busy_until[peer].max(now) + seconds(3);
                }
                held.push((busy_until[peer], peer, to.index(), envelope));
            }
        }
        for (_, peer, to, envelope) in held.extract_if(.., |(at, ..)| *at <= now) {
            cluster.network.send(now, peer, to, envelope);
        }
    }
    cluster.assert_has_log(0);
}

/// So it is when the reader or all its peers are starved of processor time.
#[test]
fn a_reader_whose_peers_are_all_slow_remembers_that_from_slot_to_slot() {
    let mut cluster = Cluster::new(7);
    cluster.grow(2, 1000).run_for(seconds(2));
    cluster[0].manner = Manner::Away;
    cluster.grow(100, 200_000).run_for(seconds(5));
    (1..7).for_each(|peer| cluster[peer].held_parts = Some(Vec::new()));
    let (began, mut held, mut sent) = (cluster.bring_back(0).now, Vec::new(), 0);
    let (mut progress, mut pauses) = ((began, cluster[0].retrieved()), Vec::new());
    while cluster[0].retrieved() < cluster.end() {
        let now = cluster.run_for(Duration::from_millis(100)).now;
        assert!(now - began < seconds(900), "it has {}", cluster[0].retrieved());
        for peer in 1..7 {
            for (to, envelope) in cluster[peer].held_parts.iter_mut().flat_map(mem::take) {
                let Message::Part(part) = &envelope.message else { continue };
                sent += part.bytes.len();
                held.push((now + seconds(3), peer, to.index(), envelope));
            }
        }
        for (_, peer, to, envelope) in held.extract_if(.., |(at, ..)| *at <= now) {
            cluster.network.send(now, peer, to, envelope);
        }
        if cluster[0].retrieved() > progress.1 {
            pauses.extend(Some(now - progress.0).filter(|it| *it > seconds(8)));
            progress = (now, cluster[0].retrieved());
        }
    }
    assert!(
        pauses.len() <= 2 && sent < 120_000_000,
        "{sent} bytes for 80 MB, and pauses of {pauses:?}"
    );
}
