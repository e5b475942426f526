//! Credit and uploads between two machines that hear each other at once (rule B5).

use std::time::Duration;

use tidelog_net::Channel;
use tidelog_net::pacing::{Action, Pacing, Stamp};

use crate::cluster::{PART_BYTES, answer, id, ms};

const READER: usize = 0;
const SOURCE: usize = 1;

struct Pair {
    reader: Pacing,
    source: Pacing,
    now: Duration,
    /// The tags of the uploads that have ended.
    uploaded: Vec<u64>,
}

impl Pair {
    fn new() -> Self {
        Self { reader: Pacing::new(2), source: Pacing::new(2), now: ms(0), uploaded: Vec::new() }
    }

    /// Returns the bytes that were sent meanwhile.
    fn run(&mut self, milliseconds: u64) -> usize {
        let (Self { reader, source, now, uploaded }, mut sent) = (self, 0);
        for _ in 0..milliseconds {
            *now += ms(1);
            let mut actions = Vec::new();
            reader.poll(*now, |_| true, &mut actions);
            source.on_stamp(*now, id(READER), reader.stamp(*now, id(SOURCE)));
            reader.on_stamp(*now, id(SOURCE), source.stamp(*now, id(READER)));
            source.poll(*now, |_| true, &mut actions);
            for action in actions {
                match action {
                    Action::Send(_, part) => {
                        reader.on_part(*now, id(SOURCE), part.len());
                        sent += part.len();
                    }
                    Action::Uploaded(_, tag) => uploaded.push(tag),
                    _ => {}
                }
            }
        }
        sent
    }

    fn ask_for_parts(&mut self, parts: usize) -> usize {
        self.reader.expect(id(SOURCE), parts * PART_BYTES);
        self.run(1000) / PART_BYTES
    }
}

#[test]
fn an_upload_goes_as_far_as_its_credit() {
    let mut pair = Pair::new();
    pair.source.upload(id(READER), answer(7, true));
    assert_eq!([0, 1, 20].map(|parts| pair.ask_for_parts(parts)), [0, 1, 20]);
    assert_eq!(pair.uploaded, []);
    assert_eq!(pair.ask_for_parts(100), 11);
    assert_eq!(pair.uploaded, [7]);
}

#[test]
fn a_withdrawn_upload_stops_and_the_next_one_takes_its_place() {
    let mut pair = Pair::new();
    [1, 2].into_iter().for_each(|tag| pair.source.upload(id(READER), answer(tag, true)));
    pair.ask_for_parts(5);
    pair.source.withdraw(id(READER), 1);
    assert_eq!(pair.ask_for_parts(100), 32);
    assert_eq!(pair.uploaded, [2]);
}

#[test]
fn credit_that_is_no_longer_wanted_is_taken_back() {
    let mut pair = Pair::new();
    pair.ask_for_parts(4);
    pair.ask_for_parts(0);
    pair.source.upload(id(READER), answer(1, true));
    assert_eq!(pair.run(1000), 0);
}

#[test]
fn a_download_goes_on_whichever_end_sees_the_new_connection_first() {
    for is_reader_first in [true, false] {
        let mut pair = Pair::new();
        pair.source.upload(id(READER), answer(1, true));
        pair.ask_for_parts(20);
        if is_reader_first {
            pair.reader.reset_bulk(id(SOURCE));
            pair.ask_for_parts(32);
            pair.source.reset_bulk(id(READER));
        } else {
            pair.source.reset_bulk(id(READER));
            pair.run(1000);
            pair.reader.reset_bulk(id(SOURCE));
            pair.ask_for_parts(32);
        }
        pair.source.upload(id(READER), answer(2, true));
        assert_eq!(pair.run(1000), 32 * PART_BYTES);
        assert_eq!(pair.uploaded, [2]);
    }
}

#[test]
fn a_download_goes_on_when_its_counts_wrap() {
    let (mut pair, mut total) = (Pair::new(), 0);
    // The rates of both ends must first grow to more than a round needs.
    (0..256).for_each(|tag| pair.source.upload(id(READER), answer(tag, true)));
    pair.reader.expect(id(SOURCE), 256 * 32 * PART_BYTES);
    pair.run(8000);
    while total < 5_u64 << 30 {
        (0..64).for_each(|tag| pair.source.upload(id(READER), answer(tag, true)));
        assert_eq!(pair.ask_for_parts(64 * 32), 64 * 32, "after {total} bytes");
        total += (64 * 32 * PART_BYTES) as u64;
    }
}

#[test]
fn a_burst_of_votes_is_spread_out() {
    let (mut pacing, now) = (Pacing::new(128), ms(1000));
    // 1.25 MB take a link of 100 Mbps 100 ms.
    let starts: Vec<_> = (0..100).map(|_| pacing.book(now, 12_500)).collect();
    assert!(starts[0] <= now && (ms(60)..ms(100)).contains(&(starts[99] - now)), "{starts:?}");
}

#[test]
fn a_vote_does_not_wait_for_chunks() {
    let (mut pacing, now) = (Pacing::new(128), ms(1000));
    (0..100).for_each(|_| pacing.on_sent(now, id(1), 1_000_000, Channel::Chunks));
    assert!(pacing.book(now, 100) <= now);
}

/// The lowest estimate of a busy downlink, when from second 2 on each stamp is read 300 ms late. Either
/// the process `is_stalled` for that long and then reads them all, or the link holds them up.
fn lowest_estimate(is_stalled: bool) -> f64 {
    let (mut pacing, mut lowest) = (Pacing::new(4), f64::INFINITY);
    for step in 1..300 {
        let now = ms(10 * if is_stalled && (200..230).contains(&step) { 230 } else { step });
        let sent = ms(10 * step) - ms(if !is_stalled && step >= 200 { 300 } else { 0 });
        let stamp = Stamp { sent_us: sent.as_micros() as u32, ..Stamp::decode(&[0; _]) };
        for peer in (1..4).map(id) {
            pacing.on_stamp(now, peer, stamp);
            pacing.on_received(now, peer, 20_000, Channel::Bulk, true);
        }
        pacing.poll(now, |_| true, &mut Vec::new());
        lowest = lowest.min(pacing.bandwidth().downlink);
    }
    lowest
}

#[test]
fn a_stalled_processor_does_not_pass_for_a_full_link() {
    let first = Pacing::new(4).bandwidth().downlink;
    assert!(lowest_estimate(true) >= first && lowest_estimate(false) < first / 2.0);
}

#[test]
fn an_uplink_that_was_cut_off_gets_its_rate_back_at_once() {
    let (mut pacing, mut before) = (Pacing::new(4), 0.0);
    for step in 1..820 {
        let (now, is_cut_off) = (ms(10 * step), (300..800).contains(&step));
        let calm =
            Stamp { sent_us: now.as_micros() as u32, echo_us: Some(0), ..Stamp::decode(&[0; _]) };
        for peer in (1..4).map(id).filter(|_| !is_cut_off) {
            pacing.on_sent(now, peer, 10_000, Channel::Chunks);
            pacing.on_stamp(now, peer, Stamp { received: u32::MAX, ..calm });
        }
        pacing.poll(now, |_| true, &mut Vec::new());
        before = if step < 300 { pacing.bandwidth().uplink } else { before };
    }
    assert!(pacing.bandwidth().uplink >= before, "{:?}", pacing.bandwidth());
}

#[test]
fn sockets_that_stay_full_never_trickle_faster_together_than_the_uplink() {
    let (mut source, mut limits) = (Pacing::new(32), [0.0; 32]);
    let eager =
        Stamp { credit: 1 << 30, downlink_kb: 1 << 20, pace_kb: 1 << 20, ..Stamp::decode(&[0; _]) };
    for reader in 1..32 {
        (0..100).for_each(|tag| source.upload(id(reader), answer(tag, true)));
    }
    // The readers are heard from, and nothing reaches them.
    for now in (1..20_000).map(ms) {
        let (mut actions, sent_us) = (Vec::new(), now.as_micros() as u32);
        (1..32).for_each(|reader| _ = source.on_stamp(now, id(reader), Stamp { sent_us, ..eager }));
        source.poll(now, |_| true, &mut actions);
        for action in actions {
            if let Action::Limit(to, bulk) = action {
                limits[to.index()] = bulk;
            }
        }
    }
    let together: f64 = limits.iter().sum();
    assert!(together > 0.0 && together < source.bandwidth().uplink, "{limits:?}");
}

#[test]
fn chunks_that_are_held_up_lower_the_estimate_and_requests_behind_a_download_do_not() {
    let uplink = |channel| {
        let mut pacing = Pacing::new(4);
        for now in (1..500).map(|step| ms(10 * step)) {
            let stamp = Stamp { sent_us: now.as_micros() as u32, ..Stamp::decode(&[0; _]) };
            for peer in (1..4).map(id) {
                pacing.on_stamp(now, peer, stamp);
                pacing.on_received(now, peer, 1000, Channel::Chunks, true);
                pacing.on_sent(now, peer, 100, channel);
            }
            pacing.poll(now, |_| true, &mut Vec::new());
        }
        pacing.bandwidth().uplink
    };
    let untested = Pacing::new(4).bandwidth().uplink;
    assert!(uplink(Channel::Chunks) < untested / 10.0 && uplink(Channel::Bulk) > untested / 2.0);
}

#[test]
fn chunks_that_were_lost_with_their_connection_do_not_keep_the_estimate_down() {
    let mut pair = Pair::new();
    pair.source.on_sent(pair.now, id(READER), 1 << 20, Channel::Chunks);
    pair.source.reset_chunks(id(READER));
    (0..4).for_each(|tag| pair.source.upload(id(READER), answer(tag, true)));
    (0..4).for_each(|_| assert_eq!(pair.ask_for_parts(20), 20));
    assert_eq!(pair.source.bandwidth().queue, Duration::ZERO);
}
