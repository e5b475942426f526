//! The validators that a client may ask, in which order, and for how long.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use tidelog_core::{Committee, ValidatorId, Verifier};
use tokio::time::timeout;

use crate::connection::{Connection, Stub};
use crate::detour::Detour;
use crate::lag::{Lag, Lead};
use crate::{Error, Options};

/// How long one validator gets for a question that another could answer as well.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

/// Clones share their connections.
#[derive(Clone)]
pub(crate) struct Validators {
    pub committee: Arc<Committee>,
    pub options: Arc<Options>,
    pub connections: Arc<[Connection]>,
    /// How many payments the readers remember between them.
    pub remembered: Arc<AtomicUsize>,
    pub detour: Detour,
    lag: Lag,
    /// Once it is set, this takes the place of the home in `options`.
    later_home: Arc<OnceLock<ValidatorId>>,
}

impl Validators {
    pub fn new(
        committee: Arc<Committee>,
        addresses: Vec<String>,
        options: Options,
    ) -> Result<Self, Error> {
        let n = committee.thresholds().n;
        if addresses.len() != n {
            return Err(Error::Setup(format!("{} addresses for {n} validators", addresses.len())));
        }
        let connections = Connection::to_each(&addresses, &options.credentials, options.home)?;
        let validators = Self {
            committee,
            options: Arc::new(options),
            connections,
            remembered: Arc::default(),
            detour: Detour::default(),
            lag: Lag::new(),
            later_home: Arc::default(),
        };
        validators.require_member(validators.home())?;
        Ok(validators)
    }

    pub fn home(&self) -> ValidatorId {
        *self.later_home.get().unwrap_or(&self.options.home)
    }

    pub fn settle_home(&self, home: ValidatorId) {
        if self.options.failover && self.require_member(home).is_ok() {
            let _ = self.later_home.set(home);
        }
    }

    /// Only the connection to home outlives its use, or a client would end up with one to everybody.
    pub fn stub(&self, validator: ValidatorId) -> Stub {
        let connection = &self.connections[validator.index()];
        if validator == self.home() { connection.shared() } else { connection.transient() }
    }

    /// Home, and then the others that this client may use, in random order.
    pub fn candidates(&self) -> Vec<ValidatorId> {
        let (home, failover) = (self.home(), self.options.failover);
        let all = self.committee.thresholds().validators();
        let mut candidates: Vec<_> = all.filter(|id| failover && *id != home).collect();
        candidates.shuffle(&mut rand::rng());
        candidates.insert(0, home);
        candidates
    }

    /// How long the log was a while ago, going by other validators than the one that is `serving` a read.
    pub fn lead(&self, serving: ValidatorId) -> Option<Lead> {
        self.lag.lead(&self.committee, || {
            let others = self.candidates().into_iter().filter(|it| *it != serving);
            others.choose(&mut rand::rng()).map(|other| (other, self.stub(other)))
        })
    }

    /// How many validators to ask before giving up: with failover f + 1, of which one is honest.
    pub fn tries(&self) -> usize {
        if self.options.failover { self.committee.thresholds().f + 1 } else { 1 }
    }

    pub fn require_member(&self, validator: ValidatorId) -> Result<(), Error> {
        let last = self.connections.len() - 1;
        let wrong = || Error::Setup(format!("no validator {validator}: they are 0 to {last}"));
        (validator.index() <= last).then_some(()).ok_or_else(wrong)
    }
}

/// The result of a call to `validator`, if it comes within `limit`.
pub(crate) async fn answered<T>(
    validator: ValidatorId,
    limit: Duration,
    call: impl Future<Output = tonic::Result<T>>,
) -> Result<T, Error> {
    match timeout(limit, call).await {
        Ok(result) => result.map_err(|status| Error::from_status(validator, &status)),
        Err(_) => Err(Error::unavailable(validator, format!("no answer within {limit:?}"))),
    }
}
