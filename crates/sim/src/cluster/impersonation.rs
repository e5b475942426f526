//! Speaking for validators, and listening in, for stories that need one exact message.

use std::sync::Arc;

use tidelog_core::{BlockNumber, NodeId, Signer, ValidatorId, View};
use tidelog_protocol::wire::retrieval::Envelope;
use tidelog_protocol::wire::{FeedAnswer, FeedRequest, Message};
use tidelog_protocol::{Input, retrieval};

use super::Cluster;
use crate::Packet;

impl Cluster {
    /// A validator's keys in its present epoch. From now on they count as having signed anything.
    pub fn signer(&self, of: u16) -> Arc<dyn Signer> {
        self.world.truth.signed.give_away(ValidatorId(of));
        self.world.truth.epochs.keys(self.host(of).epoch_number()).signer(ValidatorId(of))
    }

    /// Whom the coin of a view will pick.
    pub fn winner(&self, instance: BlockNumber, view: View) -> u16 {
        self.world.truth.epochs.of_block(instance).winner(instance, view).0
    }

    /// Sends a message in a validator's name, whether or not it runs.
    pub fn send(&mut self, from: u16, to: u16, message: impl Into<Message>) -> &mut Self {
        self.send_in(self.host(from).epoch_number(), from, to, message)
    }

    /// The same, as a message of any `epoch`.
    pub fn send_in(
        &mut self,
        epoch: u64,
        from: u16,
        to: u16,
        message: impl Into<Message>,
    ) -> &mut Self {
        let to = [ValidatorId(to)].into_iter().collect();
        self.world.send_order(from.into(), epoch, &to, message.into());
        self
    }

    /// Hands a validator's retrieval a message in another's name, at once and past all obstacles.
    pub fn inject(&mut self, from: u16, to: u16, envelope: Envelope) -> &mut Self {
        let from = ValidatorId(from);
        self.world
            .tell_retriever(to.into(), retrieval::Input::Message { from: from.into(), envelope });
        self
    }

    /// Hands a validator's feed a request in a mirror's name, in the same way.
    pub fn ask_feed(&mut self, from: u16, to: u16, request: FeedRequest) -> &mut Self {
        self.world.tell_orderer(to.into(), Input::FromMirror { from: NodeId(from), request });
        self
    }

    /// Hands a mirror an answer in the name of a validator's feed, in the same way.
    pub fn feed(&mut self, from: u16, to: u16, answer: FeedAnswer) -> &mut Self {
        self.world.tell_follower(NodeId(to), Input::FromFeed { from: ValidatorId(from), answer });
        self
    }

    /// The packets that have left since the last call. The first call only starts listening.
    pub fn overhear(&mut self) -> Vec<Packet> {
        self.world.overheard.replace(Vec::new()).unwrap_or_default()
    }
}
