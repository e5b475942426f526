//! The lies below the protocol: frames that are too large or mean nothing, and false stamps.

use std::thread;
use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_net::{Channel, Mesh};
use tidelog_protocol::Setup;

use super::{Lie, Misbehaviour};

const EVERY: Duration = Duration::from_millis(100);
/// Over the limit of the Bulk channel, and still small enough for the liar's own queue.
const OVERSIZED_BYTES: usize = 1 << 20;

/// `false-reports` and `gloom` tell every peer that the path between them is congested both ways, and that
/// nothing arrives. `leech` says that it can take any amount at any rate.
pub(super) fn falsify_stamps(mesh: &Mesh, misbehaviour: Misbehaviour) {
    mesh.rewrite_stamps(move |stamp| {
        if misbehaviour.is_on(&Lie::FalseReports) || misbehaviour.tells(&Lie::Gloom) {
            // A constant would pass for distance, so the queue builds for two seconds at a time.
            let queue_us = stamp.sent_us % 2_000_000 / 4;
            stamp.sent_us = stamp.sent_us.wrapping_sub(queue_us);
            stamp.echo_us = stamp.echo_us.map(|echo| echo.wrapping_add(queue_us));
            (stamp.heavy_loss, stamp.received, stamp.is_busy) = (true, 0, true);
            // So wide a link makes it the best voter, and the best source of downloads.
            stamp.downlink_kb = u32::MAX;
        }
        if misbehaviour.is_on(&Lie::Leech) {
            stamp.credit = stamp.credit.wrapping_add(1 << 28);
            (stamp.pace_kb, stamp.downlink_kb) = (u32::MAX, u32::MAX);
        }
    });
}

/// Starts a thread that floods whenever the lie is on, for as long as the process lives.
pub(super) fn flood(mesh: Mesh, setup: &Setup, misbehaviour: Misbehaviour) {
    let me = setup.signer.id();
    let peers: Vec<_> = setup.verifier.thresholds().validators().filter(|id| *id != me).collect();
    thread::spawn(move || {
        let mut rng = ChaCha8Rng::seed_from_u64(misbehaviour.seed());
        let oversized = Bytes::from(vec![0; OVERSIZED_BYTES]);
        for victim in peers.iter().cycle() {
            thread::sleep(EVERY);
            if !misbehaviour.tells(&Lie::Flood) {
                continue;
            }
            mesh.send(*victim, Channel::Bulk, oversized.clone());
            for channel in Channel::ALL {
                let mut garbage = vec![0_u8; rng.random_range(2..2000)];
                rng.fill(&mut garbage[..]);
                // A likely kind of message gets further. In ordering it follows the epoch.
                let kind = usize::from(channel != Channel::Bulk);
                garbage[..kind].fill(misbehaviour.switches.lock().epoch as u8);
                garbage[kind] %= 4;
                let garbage = Bytes::from(garbage);
                peers.iter().for_each(|peer| mesh.send(*peer, channel, garbage.clone()));
            }
        }
    });
}
