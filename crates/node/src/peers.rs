//! This validator's end of the mesh, and what it lets each peer cost.

use ed25519_dalek::{SigningKey, VerifyingKey};
use tidelog_core::{Addresses, NodeId, Rules, Thresholds, ValidatorId, Verifier};
use tidelog_net::{
    Channel, Hello, Inboxes, Limits, Mesh, MeshConfig, Peer, PerChannel, Roster, WIRE_VERSIONS,
};
use tidelog_protocol::wire::retrieval::largest_envelope;
use tidelog_protocol::{ANSWER_BURST_BYTES, answer_bytes_per_s};
use tokio::net::{TcpListener, TcpSocket};

use crate::{Config, Error, payers};

/// Enough for every peer to dial at once after a restart.
const BACKLOG: u32 = 4096;
/// For all send queues together, since the f liars could otherwise fill every one of theirs.
const QUEUED_BYTES: usize = 64 << 20;
/// What an offer holds besides its chunk: a signed header, two Merkle paths and padding.
const OFFER_OVERHEAD: u64 = 1024;
/// What a batch brings on the control connection: a vote and a certificate, with their stamps.
const CONTROL_BYTES_A_BATCH: u64 = 1000;
/// A certificate in its frame, without the set of its signers.
const CERTIFICATE_BYTES: u64 = 320;
/// What any f peers together may send for agreement and pacing. Blocks are rarer in a larger cluster,
/// but a leader's proposals are longer, so no peer's share is below the second figure.
const LIARS_AGREEMENT_BYTES_PER_S: u64 = 1_250_000;
const LEAST_AGREEMENT_BYTES_PER_S: u64 = 88_000;
/// What any f peers together may send on their bulk connections without credit. An honest one sends
/// only requests and acks in that way.
const LIARS_BULK_BYTES_PER_S: u64 = 2_000_000;

/// Opens the peer port and starts dialing, on the current runtime.
pub(crate) fn start(config: &Config) -> Result<(Mesh, Inboxes), Error> {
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
        versions: WIRE_VERSIONS,
        cluster: committee.id(),
        quotas: committee.rules().quotas_digest(committee.thresholds()),
        payers: committee.rules().payers.fingerprint(),
        pin: payers::first_pin(&committee.rules().payers),
    };
    let (me, roster) = (NodeId::founder(config.id()), roster(config, &config.cluster.addresses));
    Ok(Mesh::start(MeshConfig { me, hello, roster, queued_bytes: QUEUED_BYTES }, listener)?)
}

/// The founders, at these `addresses`.
pub(crate) fn roster(config: &Config, addresses: &[Addresses]) -> Roster {
    let committee = &config.cluster.committee;
    let members = committee.membership().members.iter().zip(addresses);
    let (thresholds, rules) = (committee.thresholds(), committee.rules());
    let seats = thresholds.validators().zip(members).map(|(id, (member, addresses))| Peer {
        id: NodeId::founder(id),
        key: VerifyingKey::from_bytes(&member.signing_key).expect("the committee has checked it"),
        address: addresses.peer.clone(),
        limits: PerChannel::from_fn(|channel| limits(thresholds, rules, id, channel)),
    });
    let key = SigningKey::from_bytes(&config.secrets.signing);
    Roster { key, seats: seats.collect(), seatless: Vec::new() }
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
            let batches_per_s = u64::from(largest.batches_per_s);
            let agreement = (LIARS_AGREEMENT_BYTES_PER_S / f).max(LEAST_AGREEMENT_BYTES_PER_S);
            // It forwards to a leader the certificates that liars keep from that (rule V3).
            let forwarded = rules.sum_of_f_largest(thresholds, |it| it.batches_per_s.into())
                * (CERTIFICATE_BYTES + thresholds.n as u64 / 8);
            Limits {
                message_bytes,
                queued_bytes: 4 * message_bytes + (1 << 20),
                unprocessed_bytes: 256 << 10,
                bytes_per_second: agreement
                    + CONTROL_BYTES_A_BATCH * batches_per_s
                    + answer_bytes_per_s(thresholds).max(forwarded),
                // The decisions that one request brings come on top of the budget of answers.
                burst_bytes: ANSWER_BURST_BYTES as usize + 2 * message_bytes,
                messages_per_second: 8000 + 8 * batches_per_s,
            }
        }
        Channel::Chunks => {
            let message_bytes =
                tidelog_protocol::wire::Channel::Chunks.largest_message(thresholds, largest);
            let quota = rules.quota(peer);
            let batches_per_s = u64::from(quota.batches_per_s);
            let chunk_bytes_per_s = quota.bytes_per_s / thresholds.k as u64;
            Limits {
                message_bytes,
                queued_bytes: 4 * message_bytes + (1 << 20),
                unprocessed_bytes: 256 << 10,
                // Twice its quota, since offers may be repeated.
                bytes_per_second: 2 * (chunk_bytes_per_s + batches_per_s * OFFER_OVERHEAD),
                burst_bytes: 0,
                messages_per_second: 50 + 2 * batches_per_s,
            }
        }
        // Downloads are pulled by the receiver, whose credit sets their pace.
        Channel::Bulk => Limits {
            message_bytes: largest_envelope(thresholds),
            queued_bytes: 4 << 20,
            unprocessed_bytes: 2 << 20,
            bytes_per_second: LIARS_BULK_BYTES_PER_S / f,
            burst_bytes: 0,
            messages_per_second: 50_000,
        },
    }
}

#[cfg(test)]
mod tests;
