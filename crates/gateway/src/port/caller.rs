//! The application behind a request. All that it does passes through here, over HTTP and gRPC alike,
//! so that its rights are checked and the audit log has a line for it.

use std::net::IpAddr;

use tidelog_client::Key;
use tidelog_core::Position;
use tidelog_listener::Permit;

use super::applications::{Application, Right};
use super::audit::{Action, Audit};
use crate::Refusal;
use crate::outbox::Draft;
use crate::payments::{Accepted, Payments};

#[derive(Clone)]
pub struct Caller {
    pub permit: Permit<Application>,
    pub address: Option<IpAddr>,
    pub audit: Option<Audit>,
}

impl Caller {
    pub async fn require(&self, right: Right) -> Result<(), Refusal> {
        let terms = &self.permit.role().terms;
        if terms.rights.contains(&right) {
            return Ok(());
        }
        let verb = if right == Right::Pay { "pay" } else { "read" };
        let why = format!("application \"{}\" has no right to {verb}", terms.name);
        Err(self.refuse(Refusal::Forbidden(why), &[]).await)
    }

    /// Whether `key` is one that it may use.
    pub fn owns(&self, key: &Key) -> bool {
        key.as_str().starts_with(&self.permit.role().terms.key_prefix)
    }

    /// What it is told about any other key.
    pub fn foreign_key(&self) -> Refusal {
        let terms = &self.permit.role().terms;
        let (name, prefix) = (&terms.name, &terms.key_prefix);
        Refusal::Forbidden(format!("the keys of application \"{name}\" must begin with `{prefix}`"))
    }

    pub async fn require_key(&self, key: &Key) -> Result<(), Refusal> {
        self.require(Right::Pay).await?;
        match self.owns(key) {
            true => Ok(()),
            false => Err(self.refuse(self.foreign_key(), std::slice::from_ref(key)).await),
        }
    }

    /// Offers `drafts`, which have these `keys`, as [`Payments::accept`] does. They must be its own.
    pub async fn pay(
        &self,
        payments: &Payments,
        (keys, drafts): (Vec<Key>, Vec<Draft>),
        may_wait: bool,
    ) -> Result<Accepted, Refusal> {
        if !keys.is_empty() {
            self.record(Action::Pay { keys: &keys }).await?;
        }
        let accepted = match payments.accept(drafts, may_wait).await {
            Err(why @ (Refusal::Busy | Refusal::Full)) => Err(self.refuse(why, &keys).await),
            // After any other error, the outbox may have them.
            other => other,
        }?;
        let conflicts = Vec::from_iter(accepted.conflicts().map(|offset| keys[offset].clone()));
        if !conflicts.is_empty() {
            self.refuse(Refusal::Conflict, &conflicts).await;
        }
        Ok(accepted)
    }

    pub async fn may_ask(&self, key: &Key) -> Result<(), Refusal> {
        self.require_key(key).await?;
        self.record(Action::Ask { key: key.as_str() }).await
    }

    pub async fn may_read(&self, from: u64, topic: Option<&str>) -> Result<(), Refusal> {
        self.require(Right::Read).await?;
        self.record(Action::Read { from, topic }).await
    }

    pub async fn may_have_receipt(
        &self,
        Position { slot, index }: Position,
    ) -> Result<(), Refusal> {
        self.require(Right::Read).await?;
        self.record(Action::Receipt { slot: slot.0, index }).await
    }

    /// Notes that nothing was done, and returns `why`.
    pub async fn refuse(&self, why: Refusal, keys: &[Key]) -> Refusal {
        let _ = self.record(Action::Refused { reason: why.to_string(), keys }).await;
        why
    }

    /// Waits until it has taken enough of its earlier answers for another to be made.
    pub async fn room_for_answer(&self) {
        drop(self.permit.answers().charge(0).await);
    }

    async fn record(&self, action: Action<'_>) -> Result<(), Refusal> {
        let Some(audit) = &self.audit else { return Ok(()) };
        let name = &self.permit.role().terms.name;
        audit.record(Some(name), self.address, action).await
    }
}
