//! The validators and mirrors that a client may ask, in which order, and for how long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tidelog_core::{Cluster, Culprit, NodeId, Thresholds, ValidatorId, Verifier};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{Connection, Stub};
use crate::epochs::Epochs;
use crate::error::Lie;
use crate::feeds::Feeds;
use crate::members::{no_validator, numbered};
use crate::meter::Arrived;
use crate::past::Past;
use crate::ranking::Ranking;
use crate::reviews::Reviews;
use crate::sources::{Plan, Role};
use crate::{Error, Options, ViewKeys};

/// How long one validator gets for a question that another could answer as well.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

/// How many connections to other validators than home are kept, if any are.
const RECENT_CONNECTIONS: usize = 4;

/// For how long after a handover a read that fails is tried again, and how often. Honest nodes enter within moments.
const SETTLING: Duration = Duration::from_secs(3);
const SETTLING_PAUSE: Duration = Duration::from_millis(50);
/// How long a read that has failed waits to hear whether its sources have been replaced.
const SEARCH_WAIT: Duration = Duration::from_secs(2);

/// The connections that were used last, newest first.
type Recent = Mutex<VecDeque<Connection>>;
/// Lasting connections other than the client's usual ones, by source.
type Pool = Mutex<BTreeMap<NodeId, Connection>>;

/// Clones share their connections.
#[derive(Clone)]
pub(crate) struct Validators {
    pub epochs: Arc<Epochs>,
    pub options: Arc<Options>,
    pub view_keys: Arc<ViewKeys>,
    pool: Option<Arc<Pool>>,
    /// The pool for answers that must not queue behind pages.
    beside_pages: Arc<Pool>,
    /// Set by a user that asks the same few validators again and again.
    pub recent: Option<Arc<Recent>>,
    /// How many payments the readers remember between them.
    pub remembered: Arc<AtomicUsize>,
    pub ranking: Ranking,
    pub feeds: Feeds,
    pub reviews: Reviews,
    /// The task that works on those.
    pub late_check: Arc<Mutex<Option<AbortOnDropHandle<()>>>>,
    /// Set by a user whose requests can leave a copy in the log at each validator.
    pub leaves_copies: bool,
}

impl Validators {
    pub fn new(cluster: Cluster, options: Options) -> Result<Self, Error> {
        let options = Arc::new(options);
        let (pool, beside_pages, recent, remembered, ranking, leaves_copies) = Default::default();
        let epochs = Epochs::new(cluster, options.clone())?;
        let view_keys = Arc::new(ViewKeys::new(&epochs.members().cluster, options.clone())?);
        let validators = Self {
            epochs,
            options,
            view_keys,
            pool,
            beside_pages,
            recent,
            remembered,
            ranking,
            feeds: Feeds::default(),
            reviews: Reviews::default(),
            late_check: Arc::default(),
            leaves_copies,
        };
        // A client that keeps to one node may keep to a mirror.
        let require =
            if validators.options.failover { Self::require_member } else { Self::require_node };
        validators.candidates().into_iter().try_for_each(|it| require(&validators, it))?;
        Ok(validators)
    }

    /// A clone with connections of its own.
    pub fn separate(&self) -> Self {
        Self { pool: Some(Arc::default()), ..self.clone() }
    }

    pub fn thresholds(&self) -> Thresholds {
        self.epochs.members().committee.thresholds()
    }

    /// The outcome of `request`, or `None` as soon as the client has left `epoch`. Whom to ask and whom to believe
    /// may both have changed then, so the request must begin anew (rule H9).
    pub async fn within<T>(&self, epoch: u64, request: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.epochs.wait_for(|it| it.epoch() > epoch) => None,
            outcome = request => Some(outcome),
        }
    }

    /// Whether a handover may be why a request that began in `epoch` has failed, so that it is worth making again.
    pub async fn is_due_to_handover(&self, epoch: u64, error: &Error) -> bool {
        if self.epochs.newest() == epoch && error.may_pass() {
            self.epochs.start_search();
            if epoch > 0
                && self.epochs.members().since.elapsed() < SETTLING.min(self.options.timeout)
            {
                sleep(SETTLING_PAUSE).await;
                return true;
            }
            self.within(epoch, timeout(SEARCH_WAIT, self.epochs.end_of_search())).await;
        }
        self.epochs.newest() > epoch
    }

    /// A clone whose connections carry no pages.
    pub fn beside_pages(&self) -> Self {
        Self { pool: Some(self.beside_pages.clone()), ..self.clone() }
    }

    /// Only for a client of an offline mirror: what verifies the acks of every epoch.
    pub fn past(&self) -> Option<Past> {
        let cluster = self.epochs.members().cluster.clone();
        self.options.offline.map(|offline| Past { cluster, offline })
    }

    /// Fails for a source that a batch has proven faulty (rule X15).
    pub fn require_unconvicted(&self, source: NodeId) -> Result<(), Error> {
        match &self.epochs.members().findings {
            Ok(Some(it)) if it.borrow().payee.is_proven(Culprit::Node(source)) => {
                Err(Lie::Misreported.by(numbered(source)))
            }
            _ => Ok(()),
        }
    }

    pub fn home(&self) -> ValidatorId {
        self.epochs.home()
    }

    /// Whether it may ask others than home.
    pub fn fails_over(&self) -> bool {
        self.options.failover || (!self.leaves_copies && self.epochs.members().leaver.is_some())
    }

    /// Whether a charter has taken `seat` away (rule H12).
    fn is_removed(&self, seat: ValidatorId) -> bool {
        let committee = &self.epochs.members().committee;
        committee.sizes().largest().contains(seat) && !committee.thresholds().contains(seat)
    }

    pub fn settle_home(&self, home: ValidatorId) {
        if self.options.failover && self.require_member(home).is_ok() {
            let _ = self.epochs.later_home.set(home);
        }
    }

    pub fn stub(&self, validator: ValidatorId) -> Stub {
        self.open(NodeId::founder(validator)).0
    }

    /// A stub for a validator or a listed mirror.
    pub fn open(&self, source: NodeId) -> (Stub, Arrived) {
        self.open_on(source, self.connection(source))
    }

    /// A stub through which the client hears of later epochs.
    pub fn open_on(&self, source: NodeId, connection: Connection) -> (Stub, Arrived) {
        let shared = Arc::new((self.epochs.clone(), connection.clone()));
        connection.open(Some(Arc::new(move |named| {
            let shared = shared.clone();
            async move {
                let (epochs, connection) = &*shared;
                match named {
                    Some(epoch) => epochs.hear(source, connection, epoch).await,
                    None => epochs.start_search(),
                }
            }
            .boxed()
        })))
    }

    /// Only the connections to home and to the few mirrors outlive their use, or a client would end up with one
    /// to everybody.
    pub fn connection(&self, source: NodeId) -> Connection {
        let lasting = self.lasting_connection(source);
        if self.role(source) != Role::Stranger {
            return lasting;
        }
        let Some(recent) = &self.recent else { return lasting.separate() };
        let mut recent = recent.lock();
        let known =
            recent.iter().position(|it| it.way() == lasting.way()).and_then(|at| recent.remove(at));
        recent.truncate(RECENT_CONNECTIONS - 1);
        recent.push_front(known.unwrap_or_else(|| lasting.separate()));
        recent[0].clone()
    }

    /// A connection that lasts as long as the client, unless `source` changes hands or moves.
    pub fn lasting_connection(&self, source: NodeId) -> Connection {
        let usual = self.epochs.members().connection(source);
        let Some(pool) = &self.pool else { return usual };
        let mut pool = pool.lock();
        let own = pool.entry(source).or_insert_with(|| usual.separate());
        if own.way() != usual.way() {
            *own = usual.separate();
        }
        own.clone()
    }

    /// `None` if `source` is no listed mirror.
    pub fn mirror_name(&self, source: NodeId) -> Option<String> {
        self.epochs.members().mirrors.get(&source).cloned()
    }

    pub fn role(&self, source: NodeId) -> Role {
        if !self.thresholds().contains(numbered(source)) {
            Role::Mirror
        } else if numbered(source) == self.home() {
            Role::Home
        } else {
            Role::Stranger
        }
    }

    /// Home, and then the others that this client may use, in random order.
    pub fn candidates(&self) -> Vec<ValidatorId> {
        let (home, failover) = (self.home(), self.fails_over());
        let mut all: Vec<_> = self.thresholds().validators().collect();
        all.shuffle(&mut rand::rng());
        let mut candidates = self.options.spares.clone().unwrap_or(all);
        candidates.retain(|id| failover && *id != home && !self.is_removed(*id));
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
        let members = self.epochs.members();
        let is_chosen = |id: &NodeId| members.mirrors.get(id) == self.options.mirror.as_ref();
        let mut ids = members.read_at.clone();
        ids.retain(|_| self.options.offline.is_none());
        ids.shuffle(&mut rand::rng());
        ids.sort_by_cached_key(|it| (!is_chosen(it), self.ranking.delay(*it)));
        let mut plan = self.voters();
        plan.sources.splice(..0, ids.into_iter().map(|it| (it, Role::Mirror)));
        plan.sources.sort_by_key(|(it, _)| Some(*it) != first);
        plan
    }

    /// The same for a read that `follows` or not. A follower fails only once every source has turned it away or lied.
    pub fn plan_of_read(&self, first: Option<NodeId>, follows: bool) -> Plan {
        let plan = self.readers(first);
        Plan { retries: follows, patience: plan.patience.filter(|_| !follows), ..plan }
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
        let spares = self.options.spares.as_ref().map_or(self.thresholds().f, Vec::len);
        if self.fails_over() { spares + 1 } else { 1 }
    }

    /// Fails unless `node` is a validator or a listed mirror.
    pub fn require_node(&self, node: ValidatorId) -> Result<(), Error> {
        self.mirror_name(NodeId(node.0)).map_or_else(|| self.require_member(node), |_| Ok(()))
    }

    pub fn require_member(&self, validator: ValidatorId) -> Result<(), Error> {
        let thresholds = self.thresholds();
        thresholds
            .contains(validator)
            .then_some(())
            .ok_or_else(|| no_validator(validator, thresholds.n))
    }
}
