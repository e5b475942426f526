//! This validator's end of the mesh, and what it lets each peer cost.

use ed25519_dalek::{SigningKey, VerifyingKey};
use tidelog_core::{Cluster, Rules, Thresholds, ValidatorId, Verifier};
use tidelog_net::{Channel, Inboxes, Limits, Mesh, MeshConfig, Peer, PerChannel};
use tidelog_protocol::wire::retrieval::PART_BYTES;
use tokio::net::{TcpListener, TcpSocket};

use crate::{Config, Error};

/// Enough for every peer to dial at once after a restart.
const BACKLOG: u32 = 4096;
/// For all send queues together, since the f liars could otherwise fill every one of theirs.
const QUEUED_BYTES: usize = 64 << 20;
/// What an offer holds besides its chunk: a signed header, two Merkle paths and padding.
const OFFER_OVERHEAD: u64 = 1024;
/// What any f peers together may send a second on their control connections, beyond what their quotas
/// of batches need: bytes, and messages.
const LIARS_CONTROL: (u64, u64) = (3_000_000, 40_000);
/// The same in bytes on their bulk connections, beyond the downloads for which they have credit.
const LIARS_BULK: u64 = 1_000_000;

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
    let members = committee.charter().members.iter().zip(&config.cluster.addresses);
    let peers = members.map(|(member, addresses)| Peer {
        key: VerifyingKey::from_bytes(&member.signing_key).expect("the committee has checked it"),
        address: addresses.peer.clone(),
    });
    let (thresholds, rules) = (committee.thresholds(), committee.rules());
    let share = |peer| PerChannel::from_fn(|channel| limits(thresholds, rules, peer, channel));
    let mesh = MeshConfig {
        cluster: committee.id().0,
        quotas: committee.rules().quotas_digest(committee.thresholds()),
        me: config.id(),
        key: SigningKey::from_bytes(&config.signing),
        peers: peers.collect(),
        limits: thresholds.validators().map(share).collect(),
        mirror_limits: PerChannel::from_fn(|channel| mirror_limits(&**committee, channel)),
        queued_bytes: QUEUED_BYTES,
    };
    let (mesh, inboxes) = Mesh::start(mesh, listener)?;
    mesh.set_mirrors(mirrors(&config.cluster));
    Ok((mesh, inboxes))
}

pub(crate) fn mirrors(cluster: &Cluster) -> Vec<(ValidatorId, Peer)> {
    let peers = cluster.mirrors.iter().map(|mirror| {
        let key = VerifyingKey::from_bytes(&mirror.signing_key).expect("the file has checked it");
        (mirror.id, Peer { key, address: mirror.addresses.peer.clone() })
    });
    peers.collect()
}

/// A mirror has no votes and no chunks to send: only short requests, stamps and downloads (rule U2).
fn mirror_limits(committee: &dyn Verifier, channel: Channel) -> Limits {
    let usual = limits(committee.thresholds(), committee.rules(), ValidatorId(0), channel);
    let requests = Limits { message_bytes: 64, unprocessed_bytes: 4 << 10, ..usual };
    match channel {
        Channel::Control => {
            Limits { bytes_per_second: 200_000, messages_per_second: 2000, ..requests }
        }
        Channel::Chunks => Limits { bytes_per_second: 1000, messages_per_second: 10, ..requests },
        Channel::Bulk => usual,
    }
}

/// The share of one `peer`. It is above what an honest one needs, and f of them leave most of a link
/// to the rest (docs/liars.md). The lane quota itself is the orderer's to enforce (rule L7).
fn limits(thresholds: Thresholds, rules: &Rules, peer: ValidatorId, channel: Channel) -> Limits {
    let (quota, largest) = (rules.quota(peer), rules.largest_quota());
    let (batches_per_s, f) = (u64::from(quota.batches_per_s), thresholds.f.max(1) as u64);
    match channel {
        Channel::Control => {
            let message_bytes =
                tidelog_protocol::wire::Channel::Control.largest_message(thresholds, largest);
            // A peer votes on this validator's batches, whose quota may be the largest.
            let batches_per_s = u64::from(largest.batches_per_s);
            Limits {
                message_bytes,
                queued_bytes: 4 * message_bytes + (1 << 20),
                unprocessed_bytes: 256 << 10,
                bytes_per_second: LIARS_CONTROL.0 / f + 1000 * batches_per_s,
                messages_per_second: LIARS_CONTROL.1 / f + 8 * batches_per_s,
            }
        }
        Channel::Chunks => {
            let message_bytes =
                tidelog_protocol::wire::Channel::Chunks.largest_message(thresholds, largest);
            let chunk_bytes_per_s = quota.bytes_per_s / thresholds.k as u64;
            Limits {
                message_bytes,
                queued_bytes: 4 * message_bytes + (1 << 20),
                unprocessed_bytes: 256 << 10,
                // Half as much again, for offers that are repeated.
                bytes_per_second: (chunk_bytes_per_s + batches_per_s * OFFER_OVERHEAD) * 3 / 2,
                messages_per_second: 50 + 2 * batches_per_s,
            }
        }
        Channel::Bulk => Limits {
            message_bytes: 2 * PART_BYTES,
            queued_bytes: 4 << 20,
            unprocessed_bytes: 2 << 20,
            bytes_per_second: LIARS_BULK / f,
            messages_per_second: 50_000,
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn liars_with_lanes_of_a_megabyte_get_a_third_of_200_mbps_at_most() {
        for n in [4, 16, 40, 128] {
            let (thresholds, mut rules) = (Thresholds::of(n), Rules::for_size(n));
            rules.default_quota.bytes_per_s = 1_000_000;
            let share = |it| limits(thresholds, &rules, ValidatorId(1), it).bytes_per_second;
            let liars = thresholds.f as u64 * Channel::ALL.map(share).iter().sum::<u64>();
            assert!(8 * liars < 200_000_000 / 3, "{liars} bytes a second at n = {n}");
        }
    }
}
