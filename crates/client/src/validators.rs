//! The validators that a client may ask, in which order, and for how long.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tidelog_api::StatusRequest;
use tidelog_core::{Committee, ValidatorId, Verifier};
use tokio::time::{Instant, timeout};

use crate::connection::{Connection, Stub};
use crate::failing::Failing;
use crate::memo_store::MemoStore;
use crate::{Error, Options, Signers};

/// How long one validator gets for a question that another could answer as well.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

/// How often the log says that readers wait for signers.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// Clones share their connections.
#[derive(Clone)]
pub(crate) struct Validators {
    pub committee: Arc<Committee>,
    pub options: Arc<Options>,
    /// To the validators by id, and then to the mirrors in the order of the options.
    pub connections: Arc<[Connection]>,
    /// To each of the signers. On a connection that also carried pages, their answers could queue behind
    /// the very pages that wait for them.
    pub to_signers: Arc<[Connection]>,
    /// When a reader last logged that it waits for signers.
    warned: Arc<Mutex<Option<Instant>>>,
    pub failing: Failing,
    /// How many payments the readers remember between them.
    pub remembered: Arc<AtomicUsize>,
    pub memos: Arc<MemoStore>,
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
        let connect = |address: &String| Connection::new(address, &options.credentials);
        let is_stranger = |id: &&ValidatorId| !committee.thresholds().is_mirror(**id);
        if let Some(id) = options.mirrors.iter().map(|(id, _)| id).find(is_stranger) {
            return Err(Error::Setup(format!("{id} is no mirror's number")));
        }
        let mirrors = options.mirrors.iter().map(|(_, address)| address);
        let connections = addresses.iter().chain(mirrors).map(connect).collect::<Result<_, _>>()?;
        let signers = options.signers.iter().flat_map(Signers::members);
        let to_signers = signers.map(|it| connect(&it.address)).collect::<Result<_, _>>()?;
        let validators = Self {
            to_signers,
            memos: Arc::new(MemoStore::open(options.memo_folder.clone(), options.memo_bytes)),
            warned: Arc::default(),
            committee,
            options: Arc::new(options),
            connections,
            failing: Failing::default(),
            remembered: Arc::default(),
        };
        validators.connection(validators.options.home)?;
        Ok(validators)
    }

    /// Only the connections to home and to the mirrors outlive their use, or a client would end up with
    /// one to everybody.
    pub fn stub(&self, validator: ValidatorId) -> Stub {
        let connection = self.connection(validator).expect("only candidates are asked");
        let is_kept = validator == self.options.home || self.is_mirror(validator);
        if is_kept { connection.shared() } else { connection.transient() }
    }

    pub fn is_mirror(&self, id: ValidatorId) -> bool {
        !self.committee.thresholds().contains(id)
    }

    /// Whom to read from: the mirrors, and then the [candidates](Self::candidates). A mirror that is
    /// known to be failing comes last.
    pub fn sources(&self) -> Vec<ValidatorId> {
        let mirrors = self.options.mirrors.iter().map(|(id, _)| *id);
        let (failing, working): (Vec<_>, Vec<_>) = mirrors.partition(|id| self.failing.has(*id));
        failing.iter().for_each(|mirror| self.probe(*mirror));
        let validators = self.candidates().into_iter().filter(|id| !self.is_mirror(*id));
        working.into_iter().chain(validators).chain(failing).collect()
    }

    /// The first of those while nobody is failing.
    pub fn first_source(&self) -> ValidatorId {
        self.options.mirrors.first().map_or(self.options.home, |(id, _)| *id)
    }

    /// How many of those to ask before giving up. Every mirror may lie.
    pub fn source_tries(&self) -> usize {
        let has_validator = self.options.failover || !self.is_mirror(self.options.home);
        self.options.mirrors.len() + if has_validator { self.tries() } else { 0 }
    }

    /// Home, and then the others that this client may use, in random order. Those that are known to be
    /// failing come last.
    pub fn candidates(&self) -> Vec<ValidatorId> {
        let Options { home, failover, .. } = *self.options;
        let all = self.committee.thresholds().validators();
        let mut candidates: Vec<_> = all.filter(|id| failover && *id != home).collect();
        candidates.shuffle(&mut rand::rng());
        candidates.insert(0, home);
        let (failing, working): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|id| failover && self.failing.has(*id));
        // Home is the first of them if it fails. The others take turns by chance.
        if let Some(&validator) = failing.first() {
            self.probe(validator);
        }
        [working, failing].concat()
    }

    fn probe(&self, validator: ValidatorId) {
        let validators = self.clone();
        self.failing.probe(validator, async move {
            let mut stub = validators.stub(validator);
            let answer = answered(validator, ATTEMPT_TIMEOUT, stub.get_status(StatusRequest {}));
            !matches!(answer.await, Err(Error::Unavailable { .. }))
        });
    }

    /// The same as [`answered`], and notes whether `validator` is failing.
    pub async fn ask<T>(
        &self,
        validator: ValidatorId,
        limit: Duration,
        call: impl Future<Output = tonic::Result<T>>,
    ) -> Result<T, Error> {
        let answer = answered(validator, limit, call).await;
        match answer {
            Err(Error::Unavailable { .. }) => self.failing.add(validator),
            _ => self.failing.remove(validator),
        }
        answer
    }

    /// Logs that a reader waits for signers, unless that was done just now.
    pub fn warn(&self, error: &Error) {
        let mut warned = self.warned.lock();
        if warned.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            *warned = Some(Instant::now());
            tracing::warn!("{error}");
        }
    }

    /// How many validators to ask before giving up: with failover f + 1, of which one is honest.
    pub fn tries(&self) -> usize {
        if self.options.failover { self.committee.thresholds().f + 1 } else { 1 }
    }

    /// The connection to a validator, or to one of the client's mirrors.
    pub fn connection(&self, id: ValidatorId) -> Result<&Connection, Error> {
        let n = self.committee.thresholds().n;
        let mirror = || Some(n + self.options.mirrors.iter().position(|(it, _)| *it == id)?);
        let place = Some(id.index()).filter(|place| *place < n).or_else(mirror);
        let wrong = || Error::Setup(format!("no validator {id}: they are 0 to {}", n - 1));
        place.map(|place| &self.connections[place]).ok_or_else(wrong)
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
