//! The arithmetic of the limits: what liars get within them, and that an honest peer never meets them.

use tidelog_core::{
    Aggregate, AggregateSignature, Ballot, BlockNumber, Chunk, Digest, Generation, Header, Height,
    LaneRates, Mac, Quota, Signature, View, Vote, codec,
};
use tidelog_net::MAX_BULLETIN_BYTES;
use tidelog_protocol::wire::*;

use super::{Channel, *};

const SIZES: [usize; 12] = [4, 6, 7, 16, 31, 40, 49, 64, 100, 128, 256, 1000];
const PEER: ValidatorId = ValidatorId(1);
/// What a frame is charged besides its body.
const FRAMING: f64 = 32.0;
/// Pacing gives a turn of credit every 2 ms at most, and the budget of requests buys so many answers.
const CREDITS_PER_S: f64 = 500.0;
const ANSWERS_PER_S: f64 = 50.0;
/// A height or a block's number after some years.
const OLD: u64 = 1 << 34;

/// What f of `n` validators, with lanes of a megabyte a second, may send unasked on `channels`.
/// Validator 0 has a far larger lane.
fn liars_mbps(n: usize, channels: &[Channel]) -> u64 {
    liars_mbps_at(n, channels, |it| it.bytes_per_second)
}

fn uninvited(limits: Limits) -> u64 {
    limits.bytes_per_second - limits.invited_bytes_per_second
}

fn liars_mbps_at(n: usize, channels: &[Channel], rate: fn(Limits) -> u64) -> u64 {
    let (thresholds, mut rules) = (Thresholds::of(n), Rules::for_size(n));
    rules.default_quota.bytes_per_s = 1_000_000;
    let large = LaneRates { bytes_per_s: Some(100_000_000), ..LaneRates::default() };
    rules.lane_rates.insert(ValidatorId(0), large);
    let rate = |channel: &Channel| rate(limits(thresholds, &rules, PEER, *channel));
    thresholds.f as u64 * channels.iter().map(rate).sum::<u64>() / 125_000
}

#[test]
fn bytes_that_nobody_asked_for_on_bulk_connections_take_a_tenth_of_200_mbps_at_most() {
    assert!(liars_mbps(16, &[Channel::Bulk]) <= 20);
}

#[test]
fn liars_get_a_third_of_200_mbps_at_most_on_all_their_connections() {
    for n in 4..=40 {
        let mbps = liars_mbps(n, &Channel::ALL);
        assert!(mbps <= 200 / 3, "liars among {n} may send {mbps} Mbps");
    }
}

#[test]
fn among_up_to_128_they_leave_80_mbps_of_it() {
    for n in 41..=128 {
        let mbps = liars_mbps(n, &Channel::ALL);
        assert!(mbps <= 200 - 80, "liars among {n} may send {mbps} Mbps");
    }
}

#[test]
fn liars_that_are_not_invited_leave_120_mbps_among_up_to_128_and_80_among_256() {
    for n in 4..=256 {
        let mbps = liars_mbps_at(n, &Channel::ALL, uninvited);
        assert!(
            mbps <= if n <= 128 { 200 - 120 } else { 200 - 80 },
            "liars among {n} may send {mbps} Mbps"
        );
    }
}

/// A leader invites them all.
#[test]
#[should_panic(expected = "known issue")]
fn liars_among_256_leave_80_mbps_too() {
    let mbps = liars_mbps(256, &Channel::ALL);
    assert!(mbps <= 200 - 80, "known issue: liars may send {mbps} Mbps");
}

/// The real sizes of messages, with their framing.
struct Sizes {
    link_stamp: f64,
    /// A vote of any kind or an ack, and the stamp of rule K2 that goes ahead of it.
    vote: f64,
    stamp: f64,
    certificate: f64,
    quorum_certificate: f64,
    proposal: f64,
    full_cut: f64,
    header: f64,
    /// All of an offer but its chunk, with the most that a chunk is padded.
    offer: f64,
}

impl Sizes {
    fn of(Thresholds { n, .. }: Thresholds) -> Self {
        let (zero, block) = (Digest::ZERO, BlockNumber(OLD));
        let header = Header {
            part: None,
            lane: ValidatorId(n as u16 - 1),
            generation: Generation(1000),
            height: Height(OLD),
            length: u32::MAX,
            count: u32::MAX,
            parent: zero,
            root: zero,
            prints: zero,
            nonce: zero,
        };
        let framed = |message: Message| FRAMING + codec::encode(&message).len() as f64;
        let said = |body| framed(AgreementMessage { instance: block, view: View(0), body }.into());
        let signers = Thresholds::of(n).validators().collect();
        let votes = Aggregate { signers, signature: AggregateSignature([0; _]) };
        let ballot = Ballot { instance: block, view: View(0), proposer: header.lane, cut: zero };
        let stamp = Stamp { incarnation: u64::MAX, counter: OLD, block, mac: Mac([0; _]) };
        let cut = Cut {
            tips: vec![header.tip(); n],
            leader: header.lane,
            timestamp: tidelog_core::Timestamp::LAST,
        };
        let proposal = Proposal { cut: zero, compact: Some(cut.compact()), new_view: None };
        let path = vec![zero; n.next_power_of_two().ilog2() as usize];
        let chunk = Chunk { data: vec![0; 64].into(), path: path.clone(), row_path: path };
        let signed = SignedHeader { header, signature: Signature([0; _]) };
        let certified = AvailabilityCertificate { header, as_of: block, votes: votes.clone() };
        let offer = Box::new(Offer { signed, chunk, as_of: block });
        Self {
            link_stamp: FRAMING + tidelog_net::pacing::Stamp::BYTES as f64,
            vote: framed(DispersalMessage::vote(&header.tip(), block, Vote([0; _])).into()),
            stamp: framed(RecoveryMessage::Stamp(stamp).into()),
            certificate: framed(DispersalMessage::Certified(certified).into()),
            quorum_certificate: said(ViewMessage::LockCertificate(QuorumCertificate {
                ballot,
                votes,
            })),
            proposal: said(ViewMessage::Propose(Box::new(proposal))),
            full_cut: said(ViewMessage::Cut(cut, Vec::new())),
            header: codec::encode(&header).len() as f64,
            offer: framed(DispersalMessage::Offer(offer).into()),
        }
    }
}

/// Every size of cluster, with the default quotas, with the least, and with one very busy lane.
fn clusters() -> impl Iterator<Item = (Thresholds, Rules)> {
    SIZES.into_iter().flat_map(|n| {
        let [usual, mut least, mut uneven] = [(); 3].map(|()| Rules::for_size(n));
        (least.default_quota.batches_per_s, least.default_quota.bytes_per_s) = (1, 1000);
        let busy = LaneRates {
            batches_per_s: Some(1000),
            bytes_per_s: Some(1 << 30),
            ..Default::default()
        };
        uneven.lane_rates.insert(PEER, busy);
        [usual, least, uneven].map(|rules| (Thresholds::of(n), rules))
    })
}

/// The policy starts a block at most every n / 2 ms.
fn blocks_per_s(thresholds: Thresholds) -> f64 {
    2000.0 / thresholds.n as f64
}

/// The peer leads, gives all its credit to this validator, and answers as much as its budget allows.
/// Or instead of answering it forwards all the liars' certificates (rule V3).
#[test]
fn an_honest_peer_that_does_all_it_can_at_once_keeps_within_its_rate_of_control_messages() {
    for (thresholds, rules) in clusters() {
        let it = Sizes::of(thresholds);
        let (batches, blocks) =
            (most_batches_of_a_lane(&rules, thresholds) as f64, blocks_per_s(thresholds));
        // Those that are due, and roll calls (rule V2).
        let pings = (64.0 / thresholds.n as f64).min(4.0) + 4.0;
        let limits = limits(thresholds, &rules, PEER, Channel::Control);
        // A frame is charged for its bytes or as one message, whichever is more.
        let least = limits.bytes_per_second as f64 / limits.messages_per_second as f64;
        let (frame, write) = (|bytes: f64| bytes.max(least), it.link_stamp.max(least));

        let vote = write + frame(it.stamp) + frame(it.vote);
        let dispersal = batches * (vote + write + frame(it.certificate));
        let leading = 3.0 * write + frame(it.proposal) + 2.0 * frame(it.quorum_certificate);
        // A leader's copies for a relay share the writes of its proposal and its lock certificate (rule V6).
        // There are relays only if no leader has a quorum within 40 ms, and eight blocks take 2½ times that.
        let copies = blocks.min(80.0) * 2.0 * frame(it.vote + 33.0);
        let agreement = blocks * (leading + vote) + copies;
        let links = CREDITS_PER_S * write
            + 2.0 * pings * (write + frame(2.0 * FRAMING + thresholds.n as f64))
            + (write + frame(FRAMING + MAX_BULLETIN_BYTES as f64));
        let answers =
            answer_bytes_per_s(thresholds) as f64 + ANSWERS_PER_S * (write + frame(FRAMING));
        let forwarded = most_batches_of_liars(&rules, thresholds) as f64;
        let bytes = dispersal + agreement + links + answers.max(forwarded * frame(it.certificate));
        assert!(bytes < limits.bytes_per_second as f64, "{bytes} for {limits:?}, {thresholds:?}");

        // Without an invitation it answers only with acks, and with proofs, each of which may have a coin.
        let proof = it.quorum_certificate - FRAMING + size_of::<AggregateSignature>() as f64;
        let proofs = PROOF_REQUESTS_PER_S as f64 * 2.0 * f64::from(rules.window) * proof;
        let acks = ANSWERS_PER_S * (write + frame(it.vote));
        let bytes = dispersal + agreement + links + proofs + acks;
        assert!(bytes < uninvited(limits) as f64, "{bytes} for {limits:?}, {thresholds:?}");
    }
}

#[test]
fn and_within_that_of_chunks_even_if_it_sends_every_offer_twice() {
    for (thresholds, rules) in clusters() {
        let (quota, limits) =
            (rules.quota(PEER), limits(thresholds, &rules, PEER, Channel::Chunks));
        let batches = u64::from(quota.batches_per_s) + most_spare_batches(quota, thresholds);
        let offers = batches as f64 * Sizes::of(thresholds).offer;
        let bytes = offers + quota.bytes_per_s as f64 / thresholds.k as f64;
        assert!(2.0 * bytes < limits.bytes_per_second as f64, "{limits:?}, {thresholds:?}");
    }
}

/// Each block holds a second of every lane's quota, and the peer has just answered all that it may.
#[test]
fn the_decisions_for_a_validator_that_catches_up_are_read_at_once() {
    for (thresholds, rules) in clusters() {
        let it = Sizes::of(thresholds);
        let in_a_block = |it: Quota| it.unordered_batches().min(it.batches_per_s as usize);
        let batches: usize = thresholds.validators().map(|id| in_a_block(rules.quota(id))).sum();
        let batches = batches + all_spare_batches(&rules, thresholds) as usize;
        let decision = it.quorum_certificate + it.full_cut + batches as f64 * it.header;
        let bytes = ANSWER_BURST_BYTES as f64 + LedgerMessage::DECISIONS as f64 * decision;
        let limits = limits(thresholds, &rules, PEER, Channel::Control);
        let at_once = limits.burst_bytes as u64 + 2 * limits.bytes_per_second;
        assert!(bytes < at_once as f64, "{bytes} for {limits:?}, {thresholds:?}");
    }
}

/// A validator that lags draws its decisions from any of the k honest peers that have them. One that
/// liars keep their certificates from asks the leader for those, and for each full cut.
#[test]
fn the_budget_of_answers_is_enough_to_keep_up_with_the_default_quotas() {
    for thresholds in (4..=128).map(Thresholds::of) {
        let rules = Rules::for_size(thresholds.n);
        let (it, budget) = (Sizes::of(thresholds), answer_bytes_per_s(thresholds) as f64);
        let batches = f64::from(rules.default_quota.batches_per_s);
        let cuts = blocks_per_s(thresholds) * it.full_cut;
        let proofs = blocks_per_s(thresholds) * it.quorum_certificate;
        let spare = all_spare_batches(&rules, thresholds) as f64;
        let log = cuts + proofs + (thresholds.n as f64 * batches + spare) * it.header;
        assert!(2.0 * log < thresholds.k as f64 * budget, "{log} at {thresholds:?}");
        let of_liars = most_batches_of_liars(&rules, thresholds) as f64;
        let from_leader = cuts + of_liars * (it.certificate - FRAMING);
        assert!(from_leader < budget, "{from_leader} at {thresholds:?}");
    }
}
