//! The validators and mirrors that a client may ask, in which order, and for how long.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tidelog_core::{Committee, Culprit, NodeId, Signers, ValidatorId, Verifier};
use tokio::time::timeout;

use crate::connection::{Connection, Stub};
use crate::error::Lie;
use crate::findings::SharedFindings;
use crate::meter::Arrived;
use crate::ranking::Ranking;
use crate::sources::{Plan, Role};
use crate::{Error, Options};

/// How long one validator gets for a question that another could answer as well.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

/// How many connections to other validators than home are kept, if any are.
const RECENT_CONNECTIONS: usize = 4;

/// The connections that were used last, newest first.
type Recent = Mutex<VecDeque<(NodeId, Connection)>>;

/// Clones share their connections.
#[derive(Clone)]
pub(crate) struct Validators {
    pub committee: Arc<Committee>,
    pub options: Arc<Options>,
    /// To the validators by id, and then to the mirrors as they are listed.
    pub connections: Arc<[Connection]>,
    /// The same again, for answers that must not queue behind pages.
    beside_pages: Arc<[Connection]>,
    /// `None` if reads by topic rely on checkpoints.
    pub findings: Option<SharedFindings>,
    /// Set by a user that asks the same few validators again and again.
    pub recent: Option<Arc<Recent>>,
    /// How many payments the readers remember between them.
    pub remembered: Arc<AtomicUsize>,
    pub ranking: Ranking,
    /// The mirror that `options` names.
    chosen_mirror: Option<NodeId>,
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
        let mirrors = options.mirrors.iter().map(|it| &it.node);
        let named = |name: &String| {
            let mirror = mirrors.clone().find(|it| it.operator.name == *name);
            let why =
                format!("no mirror is called {name}; give the `name` of one in the cluster file");
            mirror.map(|it| it.id).ok_or(Error::Setup(why))
        };
        let chosen_mirror = options.mirror.as_ref().map(named).transpose()?;
        let mut addresses = Vec::from_iter((0..).map(ValidatorId).zip(addresses));
        addresses.extend(mirrors.map(|it| (numbered(it.id), it.addresses.client.clone())));
        let connections = Connection::to_each(&addresses, n, &options.credentials, options.home)?;
        let signers = options.signers.clone().or_else(|| Signers::listed(&options.mirrors));
        let validators = Self {
            beside_pages: connections.iter().map(Connection::separate).collect(),
            findings: signers.map(|it| SharedFindings::new(it, &options.mirrors)),
            committee,
            options: Arc::new(options),
            connections,
            recent: None,
            remembered: Arc::default(),
            ranking: Ranking::default(),
            chosen_mirror,
            later_home: Arc::default(),
        };
        // A client that keeps to one node may keep to a mirror.
        let require =
            if validators.options.failover { Self::require_member } else { Self::require_node };
        validators.candidates().into_iter().try_for_each(|it| require(&validators, it))?;
        for signer in validators.options.signers.iter().flat_map(Signers::iter) {
            if validators.role(signer.id) != Role::Mirror {
                validators.require_member(numbered(signer.id))?;
            }
        }
        Ok(validators)
    }

    /// A clone whose connections carry no pages.
    pub fn beside_pages(&self) -> Self {
        Self { connections: self.beside_pages.clone(), ..self.clone() }
    }

    /// Fails for a source that a batch has proven faulty (rule X15).
    pub fn require_unconvicted(&self, source: NodeId) -> Result<(), Error> {
        let is_faulty = |it: &SharedFindings| it.borrow().payee.is_proven(Culprit::Node(source));
        match self.findings.as_ref().is_some_and(is_faulty) {
            true => Err(Lie::Misreported.by(numbered(source))),
            false => Ok(()),
        }
    }

    pub fn home(&self) -> ValidatorId {
        *self.later_home.get().unwrap_or(&self.options.home)
    }

    pub fn settle_home(&self, home: ValidatorId) {
        if self.options.failover && self.require_member(home).is_ok() {
            let _ = self.later_home.set(home);
        }
    }

    pub fn stub(&self, validator: ValidatorId) -> Stub {
        self.open(NodeId::founder(validator)).0
    }

    /// A stub for a validator or a listed mirror. Only the connections to home and to the few mirrors outlive
    /// their use, or a client would end up with one to everybody.
    pub fn open(&self, source: NodeId) -> (Stub, Arrived) {
        let (connection, is_stranger) =
            (self.connection(source), self.role(source) == Role::Stranger);
        let Some(recent) = self.recent.as_ref().filter(|_| is_stranger) else {
            return connection.open(!is_stranger);
        };
        let mut recent = recent.lock();
        let known =
            recent.iter().position(|(it, _)| *it == source).and_then(|at| recent.remove(at));
        recent.truncate(RECENT_CONNECTIONS - 1);
        recent.push_front(known.unwrap_or_else(|| (source, connection.separate())));
        recent[0].1.open(true)
    }

    pub fn connection(&self, node: NodeId) -> &Connection {
        let mirror = self.options.mirrors.iter().position(|it| it.node.id == node);
        &self.connections[mirror.map_or(node.0.into(), |rank| self.committee.thresholds().n + rank)]
    }

    /// `None` if `node` is no listed mirror.
    pub fn mirror_name(&self, node: NodeId) -> Option<&str> {
        Some(&self.options.mirrors.iter().find(|it| it.node.id == node)?.node.operator.name)
    }

    pub fn role(&self, source: NodeId) -> Role {
        if self.mirror_name(source).is_some() {
            Role::Mirror
        } else if numbered(source) == self.home() {
            Role::Home
        } else {
            Role::Stranger
        }
    }

    /// Home, and then the others that this client may use, in random order.
    pub fn candidates(&self) -> Vec<ValidatorId> {
        let (home, failover) = (self.home(), self.options.failover);
        let mut all: Vec<_> = self.committee.thresholds().validators().collect();
        all.shuffle(&mut rand::rng());
        let mut candidates = self.options.spares.clone().unwrap_or(all);
        candidates.retain(|id| failover && *id != home);
        candidates.insert(0, home);
        candidates
    }

    /// The plan of a question that any validator can answer, though it only votes.
    pub fn voters(&self) -> Plan {
        let sources = self.candidates().into_iter().map(NodeId::founder);
        let mut sources = Vec::from_iter(sources.map(|it| (it, self.role(it))));
        let replacement = self.ranking.replacement();
        sources.sort_by_key(|(it, _)| Some(*it) != replacement);
        let (liars, patience) = (self.tries() - 1, Some(self.options.timeout));
        Plan { sources, liars, retries: false, patience, deadline: None }
    }

    /// The plan of a read of the log: `first`, the mirrors that have answered soonest, and then the validators.
    pub fn readers(&self, first: Option<NodeId>) -> Plan {
        let Options { mirrors, failover, signers, .. } = &*self.options;
        let takes_all = *failover && mirrors.agree().is_some();
        let is_named = |id: &NodeId| {
            Some(*id) == self.chosen_mirror
                || signers.iter().flat_map(Signers::iter).any(|it| it.id == *id)
        };
        let ids = mirrors.iter().map(|it| it.node.id);
        let mut ids = Vec::from_iter(ids.filter(|it| takes_all || is_named(it)));
        ids.shuffle(&mut rand::rng());
        ids.sort_by_cached_key(|it| (Some(*it) != self.chosen_mirror, self.ranking.delay(*it)));
        let mut plan = self.voters();
        plan.sources.splice(..0, ids.into_iter().map(|it| (it, Role::Mirror)));
        plan.sources.sort_by_key(|(it, _)| Some(*it) != first);
        plan
    }

    /// A source of the log other than `first`, and mostly a mirror. It is random, or two liars could refer to each
    /// other for ever.
    pub fn other_reader(&self, first: NodeId) -> Option<NodeId> {
        let mut others = self.readers(None).sources;
        others.retain(|(it, _)| *it != first);
        others.shuffle(&mut rand::rng());
        let wants_mirror = rand::random_ratio(7, 8);
        let mirror = others.iter().find(|(_, role)| wants_mirror && *role == Role::Mirror);
        mirror.or(others.first()).map(|(source, _)| *source)
    }

    /// How many validators to ask before giving up: with failover f + 1, of which one is honest, or all that were named.
    pub fn tries(&self) -> usize {
        let spares = self.options.spares.as_ref().map_or(self.committee.thresholds().f, Vec::len);
        if self.options.failover { spares + 1 } else { 1 }
    }

    /// Fails unless `node` is a validator or a listed mirror.
    pub fn require_node(&self, node: ValidatorId) -> Result<(), Error> {
        self.mirror_name(NodeId(node.0)).map_or_else(|| self.require_member(node), |_| Ok(()))
    }

    pub fn require_member(&self, validator: ValidatorId) -> Result<(), Error> {
        let last = self.committee.thresholds().n - 1;
        let wrong = || Error::Setup(format!("no validator {validator}: they are 0 to {last}"));
        (validator.index() <= last).then_some(()).ok_or_else(wrong)
    }
}

/// How pages and errors name a source: a mirror goes by its node id, which no validator has.
pub(crate) fn numbered(source: NodeId) -> ValidatorId {
    ValidatorId(source.0)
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
