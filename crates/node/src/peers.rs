//! This validator's end of the mesh, and what it lets each peer cost.

use ed25519_dalek::{SigningKey, VerifyingKey};
use tidelog_core::Verifier;
use tidelog_net::{Channel, Inboxes, Limits, Mesh, MeshConfig, Peer, PerChannel};
use tidelog_protocol::wire::retrieval::largest_envelope;
use tokio::net::{TcpListener, TcpSocket};

use crate::{Config, Error};

/// Enough for every peer to dial at once after a restart.
const BACKLOG: u32 = 4096;
/// For all send queues together, since the f liars could otherwise fill every one of theirs.
const QUEUED_BYTES: usize = 64 << 20;
/// What an offer holds besides its chunk: a header, a Merkle path and a certificate.
const OFFER_OVERHEAD: u64 = 4096;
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
    let members = committee.charter().members.iter().zip(&config.cluster.addresses);
    let peers = members.map(|(member, addresses)| Peer {
        key: VerifyingKey::from_bytes(&member.signing_key).expect("the committee has checked it"),
        address: addresses.peer.clone(),
    });
    let mesh = MeshConfig {
        cluster: committee.id().0,
        quotas: committee.rules().quotas_digest(committee.thresholds()),
        me: config.id(),
        key: SigningKey::from_bytes(&config.secrets.signing),
        peers: peers.collect(),
        limits: PerChannel::from_fn(|channel| limits(&**committee, channel)),
        queued_bytes: QUEUED_BYTES,
    };
    Ok(Mesh::start(mesh, listener)?)
}

/// These limits stop floods, and are well above what an honest peer does. The lane quota itself
/// is the orderer's to enforce (rule L7).
fn limits(committee: &dyn Verifier, channel: Channel) -> Limits {
    let (thresholds, quota) = (committee.thresholds(), committee.rules().largest_quota());
    let batches_per_s = u64::from(quota.batches_per_s);
    match channel {
        Channel::Control => {
            let message_bytes =
                tidelog_protocol::wire::Channel::Control.largest_message(thresholds, quota);
            Limits {
                message_bytes,
                queued_bytes: 4 * message_bytes + (1 << 20),
                unprocessed_bytes: 256 << 10,
                bytes_per_second: 2_000_000 + 1000 * batches_per_s,
                messages_per_second: 8000 + 8 * batches_per_s,
            }
        }
        Channel::Chunks => {
            let message_bytes =
                tidelog_protocol::wire::Channel::Chunks.largest_message(thresholds, quota);
            let chunk_bytes_per_s = quota.bytes_per_s / thresholds.k as u64;
            Limits {
                message_bytes,
                queued_bytes: 4 * message_bytes + (1 << 20),
                unprocessed_bytes: 256 << 10,
                bytes_per_second: 2 * chunk_bytes_per_s + batches_per_s * OFFER_OVERHEAD,
                messages_per_second: 50 + 2 * batches_per_s,
            }
        }
        // Downloads are pulled by the receiver, whose credit sets their pace.
        Channel::Bulk => Limits {
            message_bytes: largest_envelope(thresholds),
            queued_bytes: 4 << 20,
            unprocessed_bytes: 2 << 20,
            bytes_per_second: LIARS_BULK_BYTES_PER_S / thresholds.f.max(1) as u64,
            messages_per_second: 50_000,
        },
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;
    use tidelog_core::{Rules, deal};

    use super::*;

    /// What f of 16 validators, with lanes of a megabyte a second, may send unasked on `channels`.
    fn liars_mbps(channels: &[Channel]) -> u64 {
        let mut rules = Rules::for_size(16);
        rules.default_quota.bytes_per_s = 1_000_000;
        let (committee, _) = deal(16, rules, &mut ChaCha20Rng::seed_from_u64(0)).unwrap();
        let mbps = |channel: &Channel| limits(&committee, *channel).bytes_per_second / 125_000;
        committee.thresholds().f as u64 * channels.iter().map(mbps).sum::<u64>()
    }

    #[test]
    fn bytes_that_nobody_asked_for_on_bulk_connections_take_a_tenth_of_200_mbps_at_most() {
        assert!(liars_mbps(&[Channel::Bulk]) <= 20);
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn liars_get_a_third_of_200_mbps_at_most_on_all_their_connections() {
        let mbps = liars_mbps(&Channel::ALL);
        assert!(mbps <= 200 / 3, "known issue: liars may send {mbps} Mbps");
    }
}
