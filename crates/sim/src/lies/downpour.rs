//! `downpour`: bytes that nobody has asked for, on all three connections, as fast as TCP takes them.
//!
//! Each message is within its connection's size limit. Garbage still costs the liar its connections.
//! `stray-downpour` keeps them, since it names a far epoch, and spares the bulk connection, whose
//! messages name none.

use std::iter::repeat;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use tidelog_net::{Channel, Mesh};

use super::{Lie, Misbehaviour};

const MESSAGE_BYTES: usize = 16_000;
/// The liar keeps this much in each send queue. Much more would end its connection.
const QUEUED_BYTES: usize = 512 << 10;
const REFILL_EVERY: Duration = Duration::from_millis(5);

/// Starts a thread that pours whenever the lie is on, for as long as the process lives.
pub(super) fn pour(mesh: Mesh, misbehaviour: Misbehaviour) {
    let [garbage, stray] = [0xff, 0x7f].map(|byte| Bytes::from(vec![byte; MESSAGE_BYTES]));
    thread::spawn(move || {
        loop {
            let lie = misbehaviour.lies().into_iter().find(|it| matches!(it, Lie::Downpour { .. }));
            mesh.ignore_pacing(lie.is_some());
            let Some(lie @ Lie::Downpour { victims, is_stray }) = &lie else {
                thread::sleep(20 * REFILL_EVERY);
                continue;
            };
            let (bytes, channels) = match is_stray {
                true => (&stray, &[Channel::Control, Channel::Chunks][..]),
                false => (&garbage, &Channel::ALL[..]),
            };
            for (victim, &channel) in victims.iter().flat_map(|id| repeat(*id).zip(channels)) {
                let room = QUEUED_BYTES.saturating_sub(mesh.queued(victim, channel));
                let count =
                    if mesh.is_connected(victim, channel) { room / MESSAGE_BYTES } else { 0 };
                (0..count).for_each(|_| mesh.send(victim, channel, bytes.clone()));
                misbehaviour.count(lie, count as u64);
            }
            thread::sleep(REFILL_EVERY);
        }
    });
}
