//! Gateways in a story, in a cluster [with payers](crate::Shape::with_payers).

use tidelog_chain::{Request, Role};
use tidelog_core::{Account, Envelope, Position, Terms, Timestamp, ValidatorId};

use super::Cluster;
use crate::payers::{self, FIRST_KEY};

fn payment(key: u32) -> Request {
    payment_by(None, key)
}

fn payment_by(deadline: Option<Timestamp>, key: u32) -> Request {
    let envelope = Envelope::payment_by(deadline, &key.to_be_bytes(), [b"bob"], b"pay bob 10");
    Request::new(envelope.expect("within limits"))
}

impl Cluster {
    /// Starts a gateway of `account` on an empty folder, with the first key that the newest charter lists for it.
    pub fn start_gateway(&mut self, account: u16, home: u16) -> u64 {
        self.world.start_gateway((Account(account), FIRST_KEY), ValidatorId(home), None)
    }

    /// Ends a gateway, and loses its folder.
    pub fn stop_gateway(&mut self, gateway: u64) -> &mut Self {
        self.world.stop_gateway(gateway);
        self
    }

    /// Sends a gateway the payment with this `key`, and says whether it answers that this is saved.
    pub fn pay(&mut self, gateway: u64, key: u32) -> bool {
        self.world.offer_key(gateway, &payment(key));
        self.world.gateways[&gateway].outcomes.contains_key(&payment(key).key())
    }

    /// Sends a gateway the payment with this `key`, which must count by its `deadline` or never.
    pub fn pay_by(&mut self, gateway: u64, key: u32, deadline: Timestamp) -> &mut Self {
        self.world.offer_key(gateway, &payment_by(Some(deadline), key));
        self
    }

    /// Where readers have found `key` of account 0 used up, and whether it has paid.
    pub fn verdict(&self, key: u32) -> Option<(Position, bool)> {
        let (position, paid) = self.world.audit.chains.outcome(Account(0), payment(key).key())?;
        Some((position, paid.is_some()))
    }

    /// Where a gateway says that `key` was used, once it does.
    pub fn answer(&self, gateway: u64, key: u32) -> Option<Position> {
        Some(self.world.gateways[&gateway].outcomes.get(&payment(key).key())?.0)
    }

    /// Steps a gateway's clock to so many `seconds` ahead of the true time.
    pub fn set_gateway_clock(&mut self, gateway: u64, seconds: i64) -> &mut Self {
        self.world.set_gateway_clock(gateway, seconds.saturating_mul(1000));
        self
    }

    /// How many different takeovers a gateway has sent to become the writer, and how many as the writer.
    pub fn takeovers(&self, gateway: u64) -> (u64, u64) {
        let all = &self.world.gateways[&gateway].takeovers;
        let as_writer = all.values().filter(|role| **role == Role::Writer).count();
        ((all.len() - as_writer) as u64, as_writer as u64)
    }

    /// How often a gateway has left a validator that carried its batches.
    pub fn hedges(&self, gateway: u64) -> u64 {
        self.world.gateways[&gateway].machine.hedges()
    }

    /// How many payments readers have found, once all that gateways have answered is checked against those.
    pub fn payments_read(&mut self) -> u64 {
        self.world.audit.check_payments();
        self.world.audit.chains.seen.get("paid-key").copied().unwrap_or(0)
    }

    /// Lists one more account in `terms`, and strikes off the first key of account 0.
    pub fn change_payers(&mut self, terms: &mut Terms) -> &mut Self {
        payers::add_account(terms);
        payers::strike_first_key(&mut terms.payers, Account(0));
        self
    }
}
