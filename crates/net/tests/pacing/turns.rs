//! Credit and uploads between two machines that hear each other at once (rule B5).

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_net::Channel;
use tidelog_net::pacing::{Action, Pacing, Stamp};

use crate::cluster::{PART_BYTES, answer, id, ms, pacing_among};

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
        Self { reader: pacing_among(2), source: pacing_among(2), now: ms(0), uploaded: Vec::new() }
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
    while total < 5_u64 << 30 {
        (0..64).for_each(|tag| pair.source.upload(id(READER), answer(tag, true)));
        assert_eq!(pair.ask_for_parts(64 * 32), 64 * 32, "after {total} bytes");
        total += (64 * 32 * PART_BYTES) as u64;
    }
}

#[test]
fn a_burst_of_votes_is_spread_out_and_chunks_wait_for_it() {
    let (mut pacing, now) = (pacing_among(128), ms(1000));
    // 2.5 MB take a link of 200 Mbps 100 ms.
    let starts: Vec<_> = (0..100).map(|_| pacing.book(now, 25_000, false)).collect();
    assert!(starts[0] <= now && (ms(60)..ms(100)).contains(&(starts[99] - now)), "{starts:?}");
    assert!(pacing.book(now, 1000, true) > starts[99]);
}

#[test]
fn a_vote_does_not_wait_for_chunks() {
    let (mut pacing, now) = (pacing_among(128), ms(1000));
    (0..100).for_each(|_| _ = pacing.book(now, 1_000_000, true));
    assert!(pacing.book(now, 100, false) <= now);
}

#[test]
fn sockets_that_stay_full_never_trickle_faster_together_than_the_uplink() {
    let (mut source, mut limits) = (pacing_among(32), [0.0; 32]);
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
            if let Action::Limit { to, bulk, .. } = action {
                limits[usize::from(to.0)] = bulk;
            }
        }
    }
    let together: f64 = limits.iter().sum();
    assert!(together > 0.0 && together < source.bandwidth().uplink, "{limits:?}");
}

#[test]
fn the_socket_of_a_near_reader_is_never_so_slow_that_one_packet_stops_it_for_long() {
    let (mut source, mut reader, mut least) = (pacing_among(2), pacing_among(2), f64::INFINITY);
    let mut under_way = VecDeque::new();
    for now in (1..10_000).map(ms) {
        let mut actions = Vec::new();
        // From the third second on a queue stands, which must not make the reader seem far.
        let queue = if now > ms(2000) { ms(200) } else { ms(0) };
        under_way.push_back((now + queue, source.stamp(now, id(READER))));
        if under_way[0].0 <= now {
            reader.on_stamp(now, id(SOURCE), under_way.pop_front().unwrap().1);
        }
        source.on_stamp(now, id(READER), Stamp { pace_kb: 1, ..reader.stamp(now, id(SOURCE)) });
        source.poll(now, |_| true, &mut actions);
        for action in actions.into_iter().filter(|_| now > ms(500)) {
            if let Action::Limit { bulk, .. } = action {
                least = least.min(bulk);
            }
        }
    }
    assert_eq!(least, 65_536.0);
}

/// The last limit of the socket of a reader that asks for next to nothing. Stamps take `one_way`, and the
/// reader's `clock` shows what it makes of the true time.
fn limit_for_a_slow_reader(one_way: Duration, clock: fn(Duration) -> Duration) -> f64 {
    let (mut source, mut reader, mut limit) = (pacing_among(2), pacing_among(2), f64::NAN);
    let mut under_way = VecDeque::new();
    for now in (1..10_000).map(ms) {
        let asking = Stamp { pace_kb: 1, ..reader.stamp(clock(now), id(SOURCE)) };
        under_way.push_back((now + one_way, source.stamp(now, id(READER)), asking));
        if let Some((_, answering, asking)) = under_way.pop_front_if(|it| it.0 <= now) {
            reader.on_stamp(clock(now), id(SOURCE), answering);
            source.on_stamp(now, id(READER), asking);
        }
        let mut actions = Vec::new();
        source.poll(now, |_| true, &mut actions);
        for action in actions {
            if let Action::Limit { bulk, .. } = action {
                limit = bulk;
            }
        }
    }
    limit
}

#[test]
fn a_clock_that_jumps_does_not_make_a_far_reader_near() {
    assert_eq!(limit_for_a_slow_reader(ms(30), |now| now), 1000.0);
    let limit = limit_for_a_slow_reader(ms(30), |now| now + ms(60) * u32::from(now > ms(2000)));
    assert!(limit == 1000.0, "its socket is not slowed below {limit} bytes a second");
}

#[test]
fn chunks_that_are_held_up_lower_the_estimate_and_requests_behind_a_download_do_not() {
    let uplink = |channel| {
        let mut pacing = pacing_among(4);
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
    let untested = pacing_among(4).bandwidth().uplink;
    assert!(uplink(Channel::Chunks) < untested / 10.0 && uplink(Channel::Bulk) > untested / 2.0);
}

#[test]
fn half_of_the_validators_can_stand_still_without_making_the_uplink_look_full() {
    let (mut pacing, mut unreported) = (pacing_among(16), [0; 16]);
    let untested = pacing.bandwidth().uplink;
    for now in (1..1500).map(|step| ms(10 * step)) {
        let sent_us = now.as_micros() as u32;
        let is_paused = |peer| peer >= 8 && (ms(2000)..ms(12_000)).contains(&now);
        for (peer, bytes) in unreported.iter_mut().enumerate().skip(1) {
            pacing.on_sent(now, id(peer), 1000, Channel::Chunks);
            *bytes += 1100;
            if !is_paused(peer) {
                let received = std::mem::take(bytes);
                let (echo_us, downlink_kb) = (Some(0), 25_000);
                let blank = Stamp::decode(&[0; _]);
                let report = Stamp { sent_us, echo_us, downlink_kb, received, ..blank };
                pacing.on_stamp(now, id(peer), report);
            }
        }
        pacing.poll(now, |_| true, &mut Vec::new());
        assert!(pacing.bandwidth().uplink > 0.9 * untested, "it has fallen after {now:?}");
    }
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

/// When a downlink is first called full within `millis`, while 2 MB of chunks go out to each peer.
/// At each millisecond, `kb` gives the peers' estimates and what arrives, in kilobytes a second.
fn first_called_full(millis: u32, kb: fn(u32) -> (u32, u32)) -> Option<Duration> {
    const STEP_MS: u32 = 10;
    let mut pacing = pacing_among(4);
    (1..4).for_each(|peer| _ = pacing.on_sent(ms(0), id(peer), 2_000_000, Channel::Chunks));
    (1..millis / STEP_MS).map(|step| ms(u64::from(STEP_MS * step))).find(|&now| {
        let (sent_us, (downlink_kb, arriving_kb)) =
            (now.as_micros() as u32, kb(now.as_millis() as u32));
        let received = arriving_kb * STEP_MS;
        let report = Stamp { sent_us, downlink_kb, received, ..Stamp::decode(&[0; _]) };
        (1..4).for_each(|peer| _ = pacing.on_stamp(now, id(peer), report));
        pacing.poll(now, |_| true, &mut Vec::new());
        pacing.stamp(now, id(1)).heavy_loss
    })
}

#[test]
fn chunks_that_wait_only_for_the_limit_of_a_low_estimate_do_not_keep_it_low() {
    assert_eq!(first_called_full(5_000, |_| (150, 150)), None);
}

/// At 150 KB a second, they take 13 s.
#[test]
fn nor_do_they_in_the_second_half_of_their_wait() {
    assert_eq!(first_called_full(14_000, |_| (150, 150)), None);
}

#[test]
fn nor_do_they_once_the_estimate_has_risen_or_if_the_socket_lags_behind_it() {
    let rising = |millis| if millis < 8_000 { (150, 150) } else { (400, 400) };
    assert_eq!(first_called_full(14_000, rising), None);
    assert_eq!(first_called_full(20_000, |_| (150, 120)), None);
}

#[test]
fn chunks_that_take_far_longer_than_the_estimate_explains_are_held_up() {
    let called_full = first_called_full(14_000, |_| (2000, 150));
    assert!(called_full.is_some_and(|at| at < ms(2000)), "{called_full:?}");
}
