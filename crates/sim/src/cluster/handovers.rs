//! What operators do to change the members (rules H2, H5 and H7), in a cluster that [hands over](crate::Shape::hands_over).

use std::sync::Arc;

use rand::seq::IteratorRandom;
use tidelog_core::{
    Ack, ApprovedCharter, Batch, Charter, Epoch, Lease, Protocol, Statement, Terms, ValidatorId,
};
use tidelog_node::ordering;
use tidelog_protocol::Input;

use super::Cluster;
use crate::Request;

impl Cluster {
    /// Gives a validator a leaver's `piece` under this `lease`.
    pub fn lease(&mut self, to: u16, piece: Batch, lease: Lease) -> Request {
        let request =
            self.world.audit.hand_on(ValidatorId(lease.leaver.0), ValidatorId(to), &piece);
        let input = Input::TakeOn { ticket: request.0, batch: piece, nonce: lease.nonce() };
        self.world.tell_orderer(to.into(), input);
        request
    }

    /// The newest epoch that anybody has entered.
    pub fn epoch(&self) -> &Epoch {
        self.world.epoch.as_ref().expect("the shape says that the cluster hands over")
    }

    /// The terms of a next epoch in which nothing changes.
    pub fn draft(&self) -> Terms {
        let mut terms = self.epoch().charter.draft_next();
        if terms.epoch == 1 {
            terms.mirrors = crate::vault::founding_mirrors(&self.world.shape);
            terms.last_node = self.world.shape.mirror_ids().last().unwrap_or(terms.last_node);
        }
        terms
    }

    /// Lists new keys for the holder of `seat`, and puts them beside its present ones.
    pub fn rotate(&mut self, seat: u16, terms: &mut Terms) -> &mut Self {
        self.list_new_keys(seat, true, terms);
        for host in self.world.hosts.iter().filter(|it| it.id.0 == seat) {
            host.held_keys().keys.lock().push(terms.seats[usize::from(seat)].keys.clone());
        }
        self
    }

    /// Gives `seat` to a new node, whose machine is yet to be [set up](Self::seat_newcomer).
    pub fn enrol(&mut self, seat: u16, terms: &mut Terms) -> &mut Self {
        self.list_new_keys(seat, true, terms);
        terms.last_node = terms.last_node.next();
        terms.seats[usize::from(seat)].node.id = terms.last_node;
        self
    }

    /// The same, if the leaver does not hand over its share of the coin. It takes real signatures.
    pub fn expel(&mut self, seat: u16, terms: &mut Terms) -> &mut Self {
        self.enrol(seat, terms).list_new_keys(seat, false, terms);
        self
    }

    fn list_new_keys(&mut self, seat: u16, has_share: bool, terms: &mut Terms) {
        let vault = self.host(seat).held_keys().vault.clone();
        let keys = &mut terms.seats[usize::from(seat)].keys;
        *keys = vault.replace_keys(keys, has_share, &mut self.world.rng);
    }

    /// Adds or removes seats at the end until there are `n`, and deals a coin for those. A spare that has never had a seat
    /// is given its keys, and any other is yet to be [set up](Self::seat_newcomer).
    pub fn resize(&mut self, n: usize, terms: &mut Terms) -> &mut Self {
        terms.seats.truncate(n);
        for seat in terms.seats.len()..n {
            let vault = self.host(0).held_keys().vault.clone();
            vault.add_seat(terms, &mut self.world.rng);
            if seat >= self.verifier().sizes().largest().n {
                self.world.hosts[seat].held_keys().keys.lock().push(terms.seats[seat].keys.clone());
            }
        }
        self.deal_coin(terms)
    }

    /// Whether a leaver knows that it has left, and has seen all that it accepted into the log.
    pub fn has_handed_on(&self, seat: u16) -> bool {
        self.host(seat).has_handed_on()
    }

    /// Deals a new key for the coin to the seats of `terms`, whose keys must be final. It numbers the shares at random,
    /// as a ceremony does.
    pub fn deal_coin(&mut self, terms: &mut Terms) -> &mut Self {
        self.host(0).held_keys().vault.clone().deal_coin(terms, &mut self.world.rng);
        self
    }

    /// Destroys the machine of `seat` with its disk and keys. The next start is that of a newcomer, which has the
    /// founders' cluster file, a first record, and the keys in `terms`.
    pub fn seat_newcomer(&mut self, seat: u16, terms: &Terms) -> &mut Self {
        let settings = self.world.shape.settings(self.host(seat).id);
        if self.has_handed_on(seat) {
            self.world.audit.release(self.host(seat).id);
        }
        let host = self.wipe(seat).host_mut(seat);
        ordering::create(host.disk.clone(), &settings).expect("a new disk takes writes");
        *host.held_keys().keys.lock() = vec![terms.seats[host.id.index()].keys.clone()];
        if host.off_disk.is_some() {
            self.replace_witness(seat, tidelog_store::MemoryDisk::new(0));
            self.appoint_witness(seat, |_| tidelog_node::Appointment::First);
        }
        self
    }

    /// The charter of `terms`, with the approvals of some quorum. The liars get a copy.
    pub fn approve(&mut self, terms: &Terms) -> Arc<ApprovedCharter> {
        let (charter, epoch) = (Charter::new(terms.clone()).expect("sound terms"), terms.epoch - 1);
        let keys = self.world.truth.epochs.keys(epoch);
        let thresholds = keys.verifier.thresholds();
        let statement = Statement::Approve { charter: charter.hash() };
        let approve =
            |signer| Ack { signer, signature: keys.signer(signer).sign(&statement), epoch };
        let approvers = thresholds.validators().sample(&mut self.world.rng, thresholds.q);
        let approvals = approvers.into_iter().map(approve).collect();
        let approved = Arc::new(ApprovedCharter { charter: charter.bytes().clone(), approvals });
        self.world.liars.show_charter(approved.clone());
        approved
    }

    /// Asks a validator to have a charter ordered.
    pub fn propose(&mut self, at: u16, approved: &Arc<ApprovedCharter>) -> &mut Self {
        self.world.tell_orderer(at.into(), Input::Propose(approved.clone()));
        self
    }

    /// Approves `terms`, proposes them at a validator, and waits until that is in their epoch.
    #[track_caller]
    pub fn hand_over(&mut self, at: u16, terms: &Terms) -> &mut Self {
        let approved = self.approve(terms);
        self.run_until("it to be in the newest epoch", |it| {
            it.summary(at).epoch + 1 == terms.epoch
        });
        self.propose(at, &approved)
            .run_until("the handover", |it| it.summary(at).epoch == terms.epoch)
    }

    /// Gives a validator the next handover that it lacks, as its operator must if it knows none of today's keys.
    pub fn show_handover(&mut self, to: u16) -> &mut Self {
        if let Some(next) = self.epoch().handovers.get(self.host(to).epoch_number() as usize) {
            self.world.tell_orderer(to.into(), Input::Handover(next.clone()));
        }
        self
    }

    /// Restarts a validator with a release that speaks up to `protocol`.
    pub fn install(&mut self, at: u16, protocol: Protocol) -> &mut Self {
        *self.host(at).held_keys().speaks.lock() = protocol;
        self.kill(at).start(at)
    }
}
