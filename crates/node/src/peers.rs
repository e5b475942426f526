//! This node's end of the mesh, and what it lets each peer cost.

use std::ops::RangeInclusive;

use tidelog_core::{MAX_BATCH_BYTES, Rules, Thresholds, ValidatorId, Verifier};
use tidelog_net::{Channel, Hello, Inboxes, Limits, Mesh, MeshConfig, PerChannel, Pin, Roster};
use tidelog_protocol::wire::retrieval::ENVELOPE_BYTES;
use tidelog_protocol::wire::{FEED_BYTES_PER_S, FeedAnswer, FeedRequest, LedgerMessage};
use tidelog_protocol::{
    ANSWER_BURST_BYTES, all_spare_batches, answer_bytes_per_s, most_batches_of_a_lane,
    most_batches_of_liars, most_spare_batches,
};
use tokio::net::{TcpListener, TcpSocket};

use crate::config::Identity;
use crate::{Config, Error};

/// Enough for every peer to dial at once after a restart.
const BACKLOG: u32 = 4096;
/// For all send queues together, since the f liars could otherwise fill every one of theirs.
const QUEUED_BYTES: usize = 64 << 20;
/// What an offer holds besides its chunk: a signed header, two Merkle paths and padding.
const OFFER_OVERHEAD: u64 = 1024;
/// What a batch brings on the control connection: a vote and a certificate, with their stamps.
const CONTROL_BYTES_A_BATCH: u64 = 1000;
/// What a batch adds to a decision.
const HEADER_BYTES: u64 = 192;
/// A certificate in its frame, without the set of its signers.
const CERTIFICATE_BYTES: u64 = 320;
/// How often a peer is asked for the proofs of 2W decisions at most, which does not invite it (rule O4).
const PROOF_REQUESTS_PER_S: u64 = 5;
/// The acks on old blocks that the budget of requests buys. Asking for those is no invitation either.
const OLD_ACKS_BYTES_PER_S: u64 = 10_000;
/// What any f peers together may send for agreement and pacing. Blocks are rarer in a larger cluster,
/// but a leader's proposals are longer, so each peer has at least a fixed rate and its part of a smaller sum.
const LIARS_AGREEMENT_BYTES_PER_S: u64 = 1_600_000;
const LEAST_AGREEMENT_BYTES_PER_S: (u64, u64) = (64_000, 600_000);
/// What any f peers together may send on their bulk connections without credit. An honest one sends
/// only requests and acks in that way.
const LIARS_BULK_BYTES_PER_S: u64 = 2_000_000;
/// What pacing, and requests for a feed or the acks in one, may take on a mirror's control connection.
const SEATLESS_BYTES_PER_S: u64 = 92_000;
/// What a shard may send a validator at least, as stamps on one connection and as requests on another.
const LEAST_SHARD_BYTES_PER_S: u64 = 24_000;

/// Opens the peer port and starts dialing, on the current runtime.
pub(crate) fn start(
    config: &Config,
    roster: Roster,
    versions: RangeInclusive<u16>,
) -> Result<(Mesh, Inboxes), Error> {
    let address = config.file.listen.peers;
    let listen = || -> std::io::Result<TcpListener> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    let listener = listen().map_err(|error| {
        let problem = format!("cannot listen for peers on {address}: {error}");
        config.refuse(problem, "stop what is using that port, or change `listen.peers`")
    })?;

    let committee = &config.cluster.committee;
    let hello = Hello {
        versions,
        cluster: committee.id(),
        quotas: committee.rules().quotas_digest(committee.thresholds()),
        payers: committee.rules().payers_fingerprint(),
        // This is what it says until its disk has been read.
        pin: if committee.rules().payers.is_empty() { Pin::InForce } else { Pin::Listed },
    };
    let me = config.me.node;
    let (mesh, inboxes) =
        Mesh::start(MeshConfig { me, hello, roster, queued_bytes: QUEUED_BYTES }, listener)?;
    mesh.restart_bbr(config.file.ordering.restart_bbr.unwrap_or(true));
    Ok((mesh, inboxes))
}

/// What a peer with this `seat`, or with none, may cost the node `me`.
pub(crate) fn limits_of(
    thresholds: Thresholds,
    rules: &Rules,
    me: &Identity,
    seat: Option<ValidatorId>,
) -> PerChannel<Limits> {
    PerChannel::from_fn(|channel| match seat {
        Some(seat) if !me.is_mirror() => limits(thresholds, rules, seat, channel),
        _ => seatless_limits(thresholds, rules, seat.is_some(), channel),
    })
}

/// What one `peer` may cost. That is more than an honest one can need, and little enough that f liars
/// leave room on a link. The lane quota itself is the orderer's to enforce (rule L7).
fn limits(thresholds: Thresholds, rules: &Rules, peer: ValidatorId, channel: Channel) -> Limits {
    let (largest, f) = (rules.largest_quota(), thresholds.f.max(1) as u64);
    match channel {
        Channel::Control => {
            let message_bytes =
                tidelog_protocol::wire::Channel::Control.largest_message(thresholds, largest);
            // It votes on this validator's batches, whose quota may be the largest.
            let batches_per_s = most_batches_of_a_lane(rules, thresholds);
            let (fixed, shared) = LEAST_AGREEMENT_BYTES_PER_S;
            let agreement = (LIARS_AGREEMENT_BYTES_PER_S / f).max(fixed + shared / f);
            let certificate = CERTIFICATE_BYTES + thresholds.n as u64 / 8;
            // It forwards to a leader the certificates that liars keep from that (rule V3).
            let forwarded = most_batches_of_liars(rules, thresholds) * certificate;
            let answers = answer_bytes_per_s(thresholds).max(forwarded);
            let proofs = PROOF_REQUESTS_PER_S * 2 * u64::from(rules.window) * certificate;
            let spare_headers =
                LedgerMessage::DECISIONS * all_spare_batches(rules, thresholds) * HEADER_BYTES;
            Limits {
                message_bytes,
                queued_bytes: 4 * message_bytes + (1 << 20),
                unprocessed_bytes: 256 << 10,
                bytes_per_second: agreement + CONTROL_BYTES_A_BATCH * batches_per_s + answers,
                invited_bytes_per_second: answers.saturating_sub(proofs + OLD_ACKS_BYTES_PER_S),
                // The decisions that one request brings come on top of the budget of answers.
                burst_bytes: (ANSWER_BURST_BYTES + spare_headers) as usize + 2 * message_bytes,
                messages_per_second: 8000 + 8 * batches_per_s,
            }
        }
        Channel::Chunks => {
            let message_bytes =
                tidelog_protocol::wire::Channel::Chunks.largest_message(thresholds, largest);
            let quota = rules.quota(peer);
            let batches_per_s =
                u64::from(quota.batches_per_s) + most_spare_batches(quota, thresholds);
            let chunk_bytes_per_s = quota.bytes_per_s / thresholds.k as u64;
            Limits {
                message_bytes,
                queued_bytes: 4 * message_bytes + (1 << 20),
                unprocessed_bytes: 256 << 10,
                // Twice its quota, since offers may be repeated.
                bytes_per_second: 2 * (chunk_bytes_per_s + batches_per_s * OFFER_OVERHEAD),
                invited_bytes_per_second: 0,
                burst_bytes: 0,
                messages_per_second: 50 + 2 * batches_per_s,
            }
        }
        Channel::Bulk => bulk_limits(thresholds),
    }
}

/// The same where one end is a mirror. The peer sends a feed if it `has_seat`, and otherwise at most asks for one.
fn seatless_limits(
    thresholds: Thresholds,
    rules: &Rules,
    has_seat: bool,
    channel: Channel,
) -> Limits {
    let block_bytes =
        tidelog_protocol::wire::Channel::Control.largest_message(thresholds, rules.largest_quota());
    let answer_bytes = FeedAnswer::largest_bytes(thresholds, rules.largest_quota());
    let requests = Limits {
        message_bytes: FeedRequest::LARGEST_BYTES,
        queued_bytes: block_bytes + answer_bytes + (1 << 20),
        unprocessed_bytes: 64 << 10,
        bytes_per_second: SEATLESS_BYTES_PER_S,
        invited_bytes_per_second: 0,
        burst_bytes: 0,
        messages_per_second: 2000,
    };
    match channel {
        Channel::Control if has_seat => Limits {
            message_bytes: answer_bytes,
            bytes_per_second: SEATLESS_BYTES_PER_S + FEED_BYTES_PER_S,
            burst_bytes: block_bytes,
            ..requests
        },
        Channel::Control => requests,
        // Only heartbeats cross it.
        Channel::Chunks => Limits { message_bytes: 0, bytes_per_second: 1000, ..requests },
        Channel::Bulk => bulk_limits(thresholds),
    }
}

/// The `limits` of a mirror, for one of its so many `shards`. Together they may send about twice as much.
pub(crate) fn of_a_shard(limits: PerChannel<Limits>, shards: usize) -> PerChannel<Limits> {
    PerChannel::from_fn(|channel| {
        let whole = limits[channel].bytes_per_second;
        let share = (2 * whole / shards as u64).max(LEAST_SHARD_BYTES_PER_S);
        Limits { bytes_per_second: share.min(whole), ..limits[channel] }
    })
}

/// The same between a coordinator and its shard, which are one firm's (rule U8).
pub(crate) fn within_a_mirror(limits: PerChannel<Limits>) -> PerChannel<Limits> {
    let wide = |message_bytes| Limits {
        message_bytes,
        queued_bytes: 4 * message_bytes,
        unprocessed_bytes: 4 << 20,
        bytes_per_second: 1 << 30,
        invited_bytes_per_second: 0,
        burst_bytes: 0,
        messages_per_second: 100_000,
    };
    PerChannel::from_fn(|channel| match channel {
        Channel::Control => wide(1 << 20),
        // An unclean batch comes with chunks that are as large again.
        Channel::Chunks => wide(3 * MAX_BATCH_BYTES),
        Channel::Bulk => limits[channel],
    })
}

/// Downloads are pulled by the receiver, whose credit sets their pace.
fn bulk_limits(thresholds: Thresholds) -> Limits {
    Limits {
        message_bytes: ENVELOPE_BYTES,
        queued_bytes: 4 << 20,
        unprocessed_bytes: 2 << 20,
        bytes_per_second: LIARS_BULK_BYTES_PER_S / thresholds.f.max(1) as u64,
        invited_bytes_per_second: 0,
        burst_bytes: 0,
        messages_per_second: 50_000,
    }
}

#[cfg(test)]
mod tests;
