//! Gateways: the real [`Payer`] machine, with a folder in memory that is always durable, and forgets
//! each key as soon as it may.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tidelog_chain::{
    Action, Backlog, Config, KeyHash, Output, Payer, Request, Retention, Role, Tip,
};
use tidelog_core::{
    Account, CarryEvent, Digest, KeyNumber, Position, Slot, ValidatorId, ViewKeyring,
};

use super::gateway_state::{Gateway, GatewayId, Reply, read_view_keys};
use super::{Happening, World};
use crate::clocks::shifted;
use crate::payers::signer;

impl World {
    /// Starts a gateway of `account` on an empty folder, with the key of that `number`.
    pub fn start_gateway(
        &mut self,
        (account, number): (Account, KeyNumber),
        home: ValidatorId,
        deadline: Option<Duration>,
    ) -> GatewayId {
        let validators = self.seats_from(home);
        let config = Config {
            cluster: self.newest_verifier().clone(),
            signer: signer(self.verifier(), account, number),
            view_keys: Arc::new(ViewKeyring::new(self.verifier().cluster(), [])),
            validators,
            retention: Retention {
                stated: self.audit.chains.stated(account),
                ..Retention::default()
            },
            deadline,
            seed: Digest(self.rng.random()),
        };
        read_view_keys(&config);
        let machine = Payer::new(self.now, config.clone(), None, Backlog::default());
        let (outcomes, takeovers, tip, links, signings, alarm) = Default::default();
        self.resume_gateway(Gateway {
            config,
            machine,
            outcomes,
            takeovers,
            clock_error: 0,
            tip,
            links,
            signings,
            alarm,
        })
    }

    fn seats_from(&self, home: ValidatorId) -> Vec<ValidatorId> {
        let seats = self.verifier().thresholds();
        seats.validators().cycle().skip(home.index()).take(seats.n).collect()
    }

    /// Runs `gateway` from where it was. It never hears of the calls that it had open.
    pub fn resume_gateway(&mut self, gateway: Gateway) -> GatewayId {
        let id = self.new_client();
        self.gateways.insert(id, Gateway { alarm: Duration::ZERO, ..gateway });
        self.tell_gateway(id, Reply::Timeout);
        id
    }

    /// Ends a gateway, and so its connections.
    pub fn stop_gateway(&mut self, id: GatewayId) -> Gateway {
        self.hang_up_all(id);
        self.gateways.remove(&id).expect("it runs")
    }

    /// Starts a gateway again from its folder, with the key of that `number`.
    pub fn restart_gateway(&mut self, id: GatewayId, number: KeyNumber) -> GatewayId {
        self.reopen_folder(id, number, false)
    }

    /// The same if the folder has kept its pending keys, and perhaps `has_lost_history`.
    pub fn reopen_folder(
        &mut self,
        id: GatewayId,
        number: KeyNumber,
        has_lost_history: bool,
    ) -> GatewayId {
        let mut it = self.stop_gateway(id);
        let reach = it.machine.reach();
        it.config.cluster = self.newest_verifier().clone();
        it.config.signer = signer(self.verifier(), it.config.signer.account(), number);
        it.config.seed = Digest(self.rng.random());
        it.config.validators = self.seats_from(it.config.validators[0]);
        read_view_keys(&it.config);
        let pending = it.machine.pending();
        let backlog = Backlog {
            taken_by: pending.taken_by(),
            signings: it.signings.clone(),
            next_number: pending.next_number(),
            lists: pending.lists().clone(),
            taken_at: BTreeMap::new(),
            running_time: it.machine.running_time(),
            answered_at: None,
            requests: pending.iter().map(|(number, it)| (number, it.clone())).collect(),
            cancelled: Default::default(),
            absent_before: it.tip.unwrap_or(Tip::FIRST).next_slot,
        };
        if has_lost_history {
            (it.tip, it.outcomes, it.links) = Default::default();
        }
        it.machine =
            Payer::new(self.now, it.config.clone(), it.tip.map(|tip| (tip, reach)), backlog);
        self.resume_gateway(it)
    }

    pub fn set_gateway_clock(&mut self, id: GatewayId, error_ms: i64) {
        let it = self.gateways.get_mut(&id).expect("it runs");
        it.clock_error = error_ms;
        self.audit.chains.were_late.extend((error_ms < 0).then(|| it.config.signer.account()));
    }

    /// Gives a gateway `request`, unless it has the key's outcome or takes no key now.
    pub fn offer_key(&mut self, id: GatewayId, request: &Request) {
        let Some(it) = self.gateways.get_mut(&id) else { return };
        let takes_keys = matches!(it.machine.role(), Role::Standby | Role::Writer);
        if let Some(tip) =
            it.tip.filter(|_| takes_keys && !it.outcomes.contains_key(&request.key()))
        {
            let (account, now) = (it.config.signer.account(), self.audit.clocks.true_time());
            self.audit.chains.on_offered(account, request.key(), now);
            it.machine.handle_request(self.now, request, tip.hash);
            self.poll_gateway(id);
        }
    }

    /// Has a gateway cancel `key`, if that is pending there.
    pub fn cancel_key(&mut self, id: GatewayId, key: KeyHash) {
        let Some(it) = self.gateways.get_mut(&id) else { return };
        it.machine.handle_cancellation(self.now, key);
        self.poll_gateway(id);
    }

    pub(super) fn tell_gateway(&mut self, id: GatewayId, reply: Reply) {
        let Some(home) = self.gateways.get(&id).map(|it| it.config.validators[0]) else { return };
        let (cluster, validators) = (self.newest_verifier().clone(), self.seats_from(home));
        let Some(Gateway { machine, config, .. }) = self.gateways.get_mut(&id) else { return };
        // A client follows handovers before it takes a proof, and need not do so earlier.
        let has_proof =
            matches!(reply, Reply::Answer(..) | Reply::Event(_, CarryEvent::Ordered(..)));
        let parties = [&cluster, &config.cluster].map(|it| it.rules().parties.changed_in());
        if has_proof && (cluster.sizes() != config.cluster.sizes() || parties[0] != parties[1]) {
            config.cluster = cluster.clone();
            read_view_keys(config);
            machine.handle_resize(self.now, cluster, validators);
        }
        // The driver asks for a proven beat now and then, and follows the charters before it.
        if has_proof || matches!(reply, Reply::Timeout) {
            config.retention.stated = self.audit.chains.stated(config.signer.account());
            machine.handle_charters(self.now, config.retention.stated.clone());
            machine.handle_beat(self.now, self.audit.clocks.beat());
        }
        match reply {
            Reply::Event(call, event) => machine.handle_event(self.now, call, event),
            Reply::Answer(call, answer) => machine.handle_answer(self.now, call, answer),
            Reply::Failure(call) => machine.handle_failure(self.now, call),
            Reply::Timeout => machine.handle_timeout(self.now),
        }
        self.poll_gateway(id);
    }

    fn poll_gateway(&mut self, id: GatewayId) {
        while let Some(it) = self.gateways.get_mut(&id) {
            let (account, now) = (it.config.signer.account(), self.audit.clocks.true_time());
            match it.machine.poll_output(shifted(now, it.clock_error)) {
                Some(Output::Act(action)) => {
                    if let Action::Send(_, batch) = &action
                        && batch.header.part.context.is_some_and(|it| it.height == 0)
                    {
                        it.takeovers.entry(batch.header).or_insert(it.machine.role());
                    }
                    self.act_for(id, action)
                }
                Some(Output::Signed(signing)) => {
                    it.signings.push(*signing);
                }
                Some(Output::Discard) => {
                    (it.tip, it.outcomes, it.links) = Default::default();
                    self.audit.chains.note("refilled-folder");
                }
                Some(Output::Postponed(_)) => {}
                Some(Output::Begin(tip)) => {
                    it.tip = Some(tip);
                    self.audit.chains.check_forgotten(account, tip.next_slot, now);
                    if tip.next_slot > Slot(0) {
                        self.audit.chains.note("late-folder");
                    }
                }
                Some(Output::Link(link)) => {
                    let (role, pending) = (it.machine.role(), it.machine.pending().len());
                    let (slot, keys, is_own) = (link.proof.slot, link.keys.len(), link.tip.is_own);
                    tracing::debug!(at = ?self.now, %slot, keys, is_own, ?role, pending, "gateway {id} has a link");
                    self.audit.chains.on_link(account, &link);
                    let place = |index| Position { slot: link.proof.slot, index };
                    it.outcomes.extend(
                        link.keys
                            .iter()
                            .map(|it| (it.key, (place(it.index), it.verdict.content()))),
                    );
                    it.tip = Some(link.tip);
                    it.links.push_back((link.tip.next_slot, it.machine.running_time(), link.age));
                }
                None if it.has_old_link() => {
                    (0..it.forget(self.now)).for_each(|_| self.audit.chains.note("forgotten-key"));
                    self.audit.chains.check_forgotten(account, it.machine.reach().first_slot, now);
                }
                None => {
                    let due =
                        it.machine.poll_timeout().expect("a gateway always has something to poll");
                    if it.alarm <= self.now || due < it.alarm {
                        it.alarm = due;
                        self.schedule(due, Happening::Reply(id, Box::new(Reply::Timeout)));
                    }
                    return;
                }
            }
        }
    }
}
