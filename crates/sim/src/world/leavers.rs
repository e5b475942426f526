//! What a leaver's driver does outside the mesh, which admits no former key (rule H14).
//!
//! It asks one member after another for the handover that it lacks, and hands on to it what it has accepted.

use std::rc::Rc;
use std::time::Duration;

use tidelog_core::{Batch, Lease, NodeId};
use tidelog_protocol::wire::HandoverMessage;
use tidelog_protocol::{Input, retrieval};

use super::host_state::{HandingOn, Host};
use super::{Turn, World};
use crate::network::{HostId, Packet, Payload};

const CALL_EVERY: Duration = Duration::from_secs(1);
/// How long it waits for a slot before it hands a batch on again.
const PATIENCE: Duration = Duration::from_secs(10);

impl Host {
    /// Whether it knows that it has lost its seat, and holds nothing that it has yet to hand on.
    pub fn has_handed_on(&self) -> bool {
        self.epoch.as_ref().is_some_and(|it| !self.held_keys().is_listed_in(&it.charter))
            && self.summary().is_some_and(|it| it.left_over.is_empty())
    }
}

impl World {
    /// Whether the newest charter gives the seat of `host` to another machine.
    pub fn has_left(&self, host: HostId) -> bool {
        let keys = self.hosts[host].held_keys();
        self.epoch.as_ref().is_some_and(|it| !keys.is_listed_in(&it.charter))
    }

    pub(super) fn leave(&mut self, host: HostId, mut handing_on: Option<HandingOn>) {
        if let Some(done) = handing_on.take_if(|it| self.audit.outcome(it.request).saved.is_some())
        {
            self.tell_orderer(host, Input::HandedOn(done.root));
        }
        let n = self.verifier().thresholds().n;
        let member = self.now.as_secs() as usize % n;
        handing_on.take_if(|it| {
            let outcome = self.audit.outcome(it.request);
            // By the clock alone, it could come back to one liar for ever.
            let is_next = member == (outcome.validator.index() + 1) % n;
            outcome.refused.is_some() || (it.until <= self.now && is_next)
        });
        let it = &self.hosts[host];
        let lacks_seat =
            it.epoch.as_ref().is_some_and(|epoch| !epoch.verifier.thresholds().contains(it.id));
        if (self.has_left(host) || lacks_seat)
            && !self.has_left(member)
            && self.reaches(host, member)
        {
            let lacked = self.hosts[host].epoch_number() as usize;
            let known = self.hosts[member].epoch.as_ref();
            if let Some(handover) = known.and_then(|it| it.handovers.get(lacked).cloned()) {
                self.tell_orderer(host, Input::Handover(handover));
            }
            handing_on = handing_on.or_else(|| self.hand_on(host, member));
            if lacks_seat {
                self.give_shares(host, member);
            }
        }
        self.give_turn(self.now + CALL_EVERY, host, Turn::Leave(handing_on));
    }

    /// The holder of a removed seat answers a `member` that asks for the shares that it is restoring (rule H12).
    fn give_shares(&mut self, host: HostId, member: HostId) -> Option<()> {
        let turn = (self.now.as_secs() as usize / self.verifier().thresholds().n) as u16;
        let (own, wanted) =
            (self.hosts[host].stores()?, self.hosts[member].stores()?.store().shares_to_inherit());
        let shares = wanted.into_iter().filter_map(|(slot, header)| {
            Some((slot, own.own_share(slot, &header.digest(), turn)?))
        });
        let input = retrieval::Input::FromLeaver(self.hosts[host].id, shares.collect());
        self.tell_retriever(member, input);
        Some(())
    }

    fn reaches(&mut self, host: HostId, member: HostId) -> bool {
        let (from, to, hosts) = (self.hosts[host].id, self.hosts[member].id, (host, member));
        let (epoch, connection) = (self.hosts[host].epoch_number(), self.network.connection(hosts));
        let payload = Payload::Order(Rc::new(HandoverMessage::WantProof(epoch).into()));
        self.hosts[member].is_running()
            && self.network.pass(Packet { from, to, payload, epoch, hosts, connection }).is_some()
    }

    fn hand_on(&mut self, host: HostId, member: HostId) -> Option<HandingOn> {
        let leaver = &self.hosts[host];
        let root = leaver.summary()?.to_hand_on().first()?.0.root;
        let batch = Batch::parse(leaver.stores()?.store().own_batch(&root).ok()??)?;
        let last = self.hosts[member].summary()?.block.plus(2 * Lease::LEAST_BLOCKS);
        let nonce = Lease { leaver: NodeId(leaver.id.0), last }.nonce();
        let request = self.audit.hand_on(leaver.id, self.hosts[member].id, &batch);
        self.audit.chains.note("handed-on");
        self.tell_orderer(member, Input::TakeOn { ticket: request.0, batch, nonce });
        Some(HandingOn { root, request, until: self.now + PATIENCE })
    }
}
