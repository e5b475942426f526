//! Where a step's messages and events go.

use std::sync::Arc;
use std::time::Instant;

use tidelog_core::Slot;
use tidelog_net::{Channel, Mesh, Outbox, Urgency};
use tidelog_protocol::wire::Message;
use tidelog_protocol::{Event, Outgoing, Step};
use tokio::sync::{mpsc, watch};

use crate::epochs::Epochs;
use crate::notice::Notice;
use crate::quota_use::QuotaUse;
use crate::reading::Inlet;

/// The mesh, reading and the client port, as ordering sees them. No method waits.
#[derive(Clone)]
pub(crate) struct Outlet {
    pub mesh: Mesh,
    pub epochs: Arc<Epochs>,
    pub reading: Inlet,
    pub quota_use: Arc<QuotaUse>,
    /// Each event answers something that the port asked for, and the port bounds that.
    pub port: mpsc::UnboundedSender<Event>,
    /// Tells the port how many slots are ordered.
    pub ordered: watch::Sender<Slot>,
    /// Tells the port what it may promise to payers.
    pub notice: watch::Sender<Option<Notice>>,
}

impl Outlet {
    /// Takes the messages out of `step` that commit this node to nothing, and sends them.
    pub(super) fn send(&self, step: &mut Step) {
        let mut outbox = self.mesh.outbox();
        step.now.drain(..).for_each(|outgoing| self.post(&mut outbox, step.epoch, outgoing));
        for (validator, request) in step.to_feeds.drain(..) {
            let request = request.in_version(self.mesh.wire_version(validator));
            outbox.send(validator, Channel::Control, request.to_wire(step.epoch), Urgency::Prompt);
        }
    }

    /// Sends the messages and events of `steps`, which must have nothing left to wait for.
    pub(super) fn release(&self, steps: impl IntoIterator<Item = Step>) {
        let mut outbox = self.mesh.outbox();
        for Step { epoch, entered, after_sync, after_witness, to_mirrors, events, .. } in steps {
            if let Some(entered) = entered {
                self.quota_use.enter(&*entered.verifier);
                self.reading.epoch(entered.clone());
                self.epochs.on_durable(entered);
            }
            for outgoing in after_sync.into_iter().chain(after_witness) {
                self.post(&mut outbox, epoch, outgoing);
            }
            for (mirror, answer) in to_mirrors {
                outbox.send(mirror, Channel::Control, answer.to_wire(epoch), Urgency::Prompt);
            }
            for event in events {
                match event {
                    Event::Block(block) => {
                        self.quota_use.on_ordered(Instant::now(), &block.headers);
                        self.ordered.send_modify(|it| *it = block.block.end_slot().max(*it));
                        self.reading.block(block);
                    }
                    // The port is gone only when the validator is stopping.
                    event => drop(self.port.send(event)),
                }
            }
        }
    }

    fn post(&self, outbox: &mut Outbox<'_>, epoch: u64, Outgoing { to, message, lazy }: Outgoing) {
        let channel = channel_of(&message);
        if message.invites() {
            to.iter().for_each(|peer| self.mesh.invite(peer, channel));
        }
        let urgency = if lazy { Urgency::Lazy } else { Urgency::Prompt };
        let bytes = message.to_wire(epoch);
        to.iter().for_each(|peer| outbox.send(peer, channel, bytes.clone(), urgency));
    }
}

pub(super) fn channel_of(message: &Message) -> Channel {
    match message.channel() {
        tidelog_protocol::wire::Channel::Control => Channel::Control,
        tidelog_protocol::wire::Channel::Chunks => Channel::Chunks,
    }
}
