//! The validators and mirrors of one epoch, as a client uses them: their keys, and the way to each.
//!
//! A client names a **source** by one number: a validator's seat, or a mirror's node id. So whatever it has
//! chosen, such as its home, passes to the next holder of the seat. Its token and its certificates go by node id,
//! and never pass to another node.
//!
//! A choice of one node ends when that node leaves: the client then asks all others, as if it had made none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidelog_core::{
    Attester, Charter, Cluster, Committee, Node, NodeId, Protocol, Signers, Terms, Thresholds,
    ValidatorId,
};
use tokio::time::Instant;

use crate::connection::{Connection, hosts};
use crate::findings::SharedFindings;
use crate::options::Via;
use crate::{Error, LOST_PROOF_ADVICE, Options, Traffic, token};

/// All that changes with the epoch.
pub(crate) struct Members {
    pub cluster: Arc<Cluster>,
    pub committee: Arc<Committee>,
    /// When the client entered this epoch.
    pub since: Instant,
    /// The mirrors that it may use, with their names.
    pub mirrors: BTreeMap<NodeId, String>,
    /// Those of them at which it reads the log.
    pub read_at: Vec<NodeId>,
    /// By source. Former sources stay, since requests that are under way may still name them.
    connections: BTreeMap<NodeId, Connection>,
    /// The shards of each of those mirrors, and the way to each shard, by its node id.
    shards: BTreeMap<NodeId, Vec<NodeId>>,
    shard_connections: BTreeMap<NodeId, Connection>,
    /// `None` if reads by topic rely on checkpoints, and an error if too few of the chosen signers are left.
    pub findings: Result<Option<SharedFindings>, Error>,
    /// Whether all that is for validators goes to [`Options::via`].
    pub has_one_port: bool,
    /// The name of the node that the client was to keep to, if that has left.
    pub leaver: Option<String>,
    /// The node that was home when the client was made. No other is shown the token.
    first_home: Node,
}

impl Members {
    /// Those of the newest epoch of `cluster`. Options that cannot work are refused.
    pub fn first(cluster: Cluster, options: &Options) -> Result<Self, Error> {
        // A client starts after its home has left, just as it would have run on.
        let home = nodes(&cluster).remove(&NodeId(options.home.0)).map(|(node, _)| node);
        let Some(home) = home.or_else(|| last_holder(&cluster, options.home)) else {
            return Err(no_validator(options.home, cluster.thresholds().n));
        };
        check_token(&cluster, options, &home)?;
        let (members, faults) = Self::new(cluster, options, home, None);
        // Each firm chooses its own address and certificate, so a fault there only makes its node unreachable.
        // But the client's own settings must fit the founders, and its home.
        let is_fatal = |source: &NodeId| {
            usize::from(source.0) < members.cluster.thresholds().n
                && (members.epoch() == 0 || source.0 == options.home.0)
        };
        if let Some((_, fault)) = faults.into_iter().find(|(source, _)| is_fatal(source)) {
            return Err(fault);
        }
        let unusable: Option<Vec<_>> =
            members.connections.values().map(Connection::fault).collect();
        if let Some([why, ..]) = unusable.as_deref() {
            return Err(Error::Setup(why.to_string()));
        }
        let is_unlisted = |name: &&String| members.mirrors.values().all(|it| it != *name);
        if let Some(name) = options.mirror.as_ref().filter(is_unlisted) {
            // A cluster file keeps only the ids of the mirrors that were taken off it.
            if members.cluster.former_mirrors.is_empty()
                && mirrors_ever(&members.cluster).iter().all(|it| it.operator.name != *name)
            {
                return Err(Error::Setup(format!(
                    "no mirror is called {name}; give the `name` of one in the cluster file"
                )));
            }
            tracing::warn!("the cluster no longer lists {name}, so reads begin at other nodes");
        }
        for name in options.signers.iter().flat_map(|it| gone(it, &nodes(&members.cluster))) {
            tracing::warn!("the cluster no longer lists {name}, so that signer attests to nothing");
        }
        if let Err(error) = &members.findings {
            tracing::warn!("reads by topic will fail until other signers are named: {error}");
        }
        Ok(members)
    }

    /// Fails if a stored proof that is damaged may have given home's seat to the node that the token is for.
    pub fn require_safe_token(&self, options: &Options) -> Result<(), Error> {
        let is_safe = options.credentials.token.is_none()
            || matches!(options.via, Some(Via::Url(_)))
            || options
                .proofs
                .iter()
                .all(|it| it.leaves_in_place(&self.cluster, self.first_home.id));
        is_safe.then_some(()).ok_or_else(|| Error::Setup(format!(
            "the stored proof of epoch {} is damaged, so it is unknown which node the token is for; {LOST_PROOF_ADVICE}",
            self.epoch() + 1
        )))
    }

    /// Those of a `cluster` that knows later epochs. The connections to the nodes that stay are kept.
    pub fn next(&self, cluster: Cluster, options: &Options) -> Self {
        Self::new(cluster, options, self.first_home.clone(), Some(self)).0
    }

    /// Also returns why some sources cannot be reached.
    fn new(
        cluster: Cluster,
        options: &Options,
        first_home: Node,
        before: Option<&Self>,
    ) -> (Self, Vec<(NodeId, Error)>) {
        let (nodes, n) = (nodes(&cluster), cluster.thresholds().n);
        let listed = nodes.values().map(|(node, _)| node).find(|it| it.id == first_home.id);
        // Without `via` it has chosen a seat, which outlasts its holder.
        let is_adrift = listed.is_none()
            && options.spares != Some(Vec::new())
            && (options.via.is_some() || !nodes.contains_key(&NodeId(options.home.0)));
        let has_one_port = options.via.is_some() && !is_adrift;
        let first_home = listed.cloned().unwrap_or(first_home);
        // Where readers rely on mirrors, a mirror may have no checkpoints to serve a topic with.
        let is_at_mirror = cluster.present_mirrors().iter().any(|it| it.node.id == first_home.id);
        let takes_mirrors =
            !has_one_port || options.mirror.is_some() || options.signers.is_some() || is_at_mirror;
        let is_mirror = |source: &NodeId| usize::from(source.0) >= n;
        let is_home = |source: &NodeId| source.0 == options.home.0;
        // A URL that is not the leaver's own may be a proxy's, behind which a successor takes over.
        let may_lead_on = |source: &NodeId, url| {
            source.0 == options.home.0 % n as u16 && !has_left(&cluster, url)
        };

        let mut ways = BTreeMap::new();
        for (source, (node, _)) in &nodes {
            let way = match options.via.as_ref().filter(|_| !is_mirror(source) || is_home(source)) {
                Some(Via::Home) if has_one_port => (first_home.id, &*first_home.addresses.client),
                Some(Via::Url(url)) if has_one_port || may_lead_on(source, url) => {
                    (first_home.id, &**url)
                }
                _ if takes_mirrors => (node.id, &*node.addresses.client),
                _ => continue,
            };
            ways.insert(*source, way);
        }
        let mut connections = before.map(|it| it.connections.clone()).unwrap_or_default();
        let is_named = |id: &NodeId| {
            named_by_token(&cluster, options).is_none_or(|it| it.contains(id))
                && stranger_at_url(&cluster, options).is_none()
        };
        let shown_token = Some(first_home.id).filter(is_named);
        let faults = connect(&mut connections, &ways, options, shown_token);

        let name = |source: &NodeId| (*source, nodes[source].0.operator.name.clone());
        let mirrors = BTreeMap::from_iter(ways.keys().filter(|it| is_mirror(it)).map(name));
        let (all_mirrors, mut shards, mut ways) =
            (cluster.present_mirrors(), BTreeMap::new(), BTreeMap::new());
        // Whoever names one port to use may be unable to reach any other.
        for mirror in all_mirrors.iter().filter(|_| !has_one_port) {
            let source = NodeId(mirror_number(&cluster, mirror.node.id).0);
            shards.insert(source, mirror.shards.iter().map(|it| it.node.id).collect());
            let nodes = mirror.shards.iter().map(|it| &it.node);
            ways.extend(nodes.map(|it| (it.id, (it.id, &*it.addresses.client))));
        }
        let mut shard_connections =
            before.map(|it| it.shard_connections.clone()).unwrap_or_default();
        connect(&mut shard_connections, &ways, options, None);
        let listed = Signers::listed(&cluster.present_mirrors()).filter(|_| takes_mirrors);
        let is_read = |source: &NodeId| {
            ((options.failover || is_adrift) && listed.is_some())
                || options.mirror.as_ref() == mirrors.get(source)
                || options
                    .signers
                    .iter()
                    .flat_map(Signers::iter)
                    .any(|it| it.id == nodes[source].0.id)
        };
        let read_at = mirrors.keys().copied().filter(is_read).collect();
        let findings = options.signers.as_ref().or(listed.as_ref()).map(|signers| {
            let findings = SharedFindings::new(present(signers, &nodes)?, &mirrors);
            before.inspect(|before| before.pass_on_findings(&findings, &nodes));
            Ok(findings)
        });
        let members = Self {
            committee: cluster.charter().signers().clone(),
            cluster: Arc::new(cluster),
            since: Instant::now(),
            findings: findings.transpose(),
            mirrors,
            read_at,
            connections,
            shards,
            shard_connections,
            has_one_port,
            leaver: is_adrift.then(|| first_home.operator.name.clone()),
            first_home,
        };
        (members, faults)
    }

    /// A new way to each validator's own address, whatever [`Options::via`] says. None of them carries the token.
    pub fn without_token(&self, options: &Options) -> BTreeMap<NodeId, Connection> {
        let (validators, mut connections) = (self.cluster.validators(), BTreeMap::new());
        let ways = validators.iter().map(|it| (it.id, &*it.addresses.client));
        connect(&mut connections, &(0..).map(NodeId).zip(ways).collect(), options, None);
        connections
    }

    pub fn epoch(&self) -> u64 {
        self.cluster.epoch()
    }

    /// Whether `source` is a seat, or a mirror that the client may use.
    pub fn lists(&self, source: NodeId) -> bool {
        self.cluster.thresholds().contains(numbered(source)) || self.mirrors.contains_key(&source)
    }

    /// The `chosen` home, or else the seat that stands in for one that a charter has removed.
    pub fn home(&self, chosen: ValidatorId, options: &Options) -> ValidatorId {
        let mut choices = [&chosen].into_iter().chain(options.spares.iter().flatten());
        let any = ValidatorId(chosen.0 % self.cluster.thresholds().n as u16);
        choices.find(|it| self.lists(NodeId(it.0))).copied().unwrap_or(any)
    }

    /// The way to `source`. If the client has never had one, every call on it fails.
    pub fn connection(&self, source: NodeId) -> Connection {
        let missing = || Connection::unreachable((source, ""), "it has left the cluster".into());
        self.connections.get(&source).cloned().unwrap_or_else(missing)
    }

    /// The ways to the shards of `source`, if it is a mirror whose shards this client may use.
    pub fn shards_of(&self, source: NodeId) -> Vec<Connection> {
        let shards = self.shards.get(&source).into_iter().flatten();
        shards.map(|id| self.shard_connections[id].clone()).collect()
    }

    /// The present sources, with the way to each.
    pub fn sources(&self) -> impl Iterator<Item = (NodeId, &Connection)> {
        self.connections.iter().map(|(it, way)| (*it, way)).filter(|(it, _)| self.lists(*it))
    }

    /// What was exchanged with each source, former ones too, and then with each shard.
    pub fn traffic(&self) -> Vec<Traffic> {
        self.connections
            .values()
            .chain(self.shard_connections.values())
            .map(Connection::traffic)
            .collect()
    }

    /// The charter's protocol, if this release does not speak it.
    pub fn unknown_protocol(&self) -> Option<Protocol> {
        let protocol = (self.epoch() > 0).then(|| self.cluster.charter().terms().protocol);
        protocol.filter(|it| !Protocol::KNOWN.contains(it))
    }

    /// What a key was proven to have done is not held against the key that replaces it.
    fn pass_on_findings(&self, later: &SharedFindings, later_nodes: &Nodes) {
        let Ok(Some(findings)) = &self.findings else { return };
        let nodes = nodes(&self.cluster);
        // A mirror gets another number when a seat is added that has its own.
        let numbers =
            BTreeMap::from_iter(later_nodes.iter().map(|(source, (_, key))| (key, *source)));
        later.inherit(findings, |source| numbers.get(&nodes.get(&source)?.1).copied());
    }
}

/// Each source's node, at the address by which it is reached, and its signing key.
type Nodes = BTreeMap<NodeId, (Node, [u8; 32])>;

fn nodes(cluster: &Cluster) -> Nodes {
    let (charter, mirrors) = (cluster.charter(), cluster.present_mirrors());
    let Terms { seats, .. } = charter.terms();
    let validators = seats.iter().map(|it| (cluster.locate(&it.node), it.keys.signing_key));
    let mirrors = mirrors.iter().map(|it| {
        (NodeId(mirror_number(cluster, it.node.id).0), (it.node.clone(), it.signing_key))
    });
    (0..).map(NodeId).zip(validators).chain(mirrors).collect()
}

/// The number by which a client of `cluster` names the mirror `id`. That is its id, unless a seat has ever had that number.
pub fn mirror_number(cluster: &Cluster, NodeId(id): NodeId) -> ValidatorId {
    if !cluster.sizes().largest().contains(ValidatorId(id)) {
        return ValidatorId(id);
    }
    // The steps are so long that no two mirrors try the same number.
    let mut numbers = (0..=u16::MAX - id).rev().step_by(*Thresholds::SIZES.end());
    let others = mirrors_ever(cluster);
    ValidatorId(numbers.find(|it| others.iter().all(|other| other.id.0 != *it)).unwrap_or(u16::MAX))
}

/// The present nodes that have `name` as their number, their name or their URL.
pub fn nodes_called(cluster: &Cluster, name: &str) -> Vec<(ValidatorId, Node)> {
    let nodes = nodes(cluster).into_iter().map(|(source, (node, _))| (numbered(source), node));
    nodes.filter(|(number, node)| name.parse() == Ok(number.0) || is_called(node, name)).collect()
}

fn is_called(node: &Node, name: &str) -> bool {
    node.operator.name == name || node.addresses.client == name.trim_end_matches('/')
}

/// Whether a node of an earlier epoch was [called](nodes_called) `name`, and no present one is.
pub fn has_left(cluster: &Cluster, name: &str) -> bool {
    let (number, charters) = (name.parse().ok().map(ValidatorId), cluster.charters());
    let has_moved =
        |node: &Node| name.contains("://") && nodes(cluster).values().any(|it| it.0.id == node.id);
    let has_name = |node: &Node| is_called(&cluster.locate(node), name) && !has_moved(node);
    let was_listed = number.is_some_and(|it| last_holder(cluster, it).is_some())
        || number.is_some_and(|it| cluster.former_mirrors.contains(&NodeId(it.0)))
        || charters.iter().flat_map(|it| &it.terms().seats).any(|it| has_name(&it.node))
        || mirrors_ever(cluster).iter().any(has_name);
    was_listed && nodes_called(cluster, name).is_empty()
}

/// The node that the source with this `number` last stood for.
fn last_holder(cluster: &Cluster, number: ValidatorId) -> Option<Node> {
    let holder = |it: &Arc<Charter>| Some(it.terms().seats.get(number.index())?.node.clone());
    let mirror =
        || mirrors_ever(cluster).into_iter().rfind(|it| mirror_number(cluster, it.id) == number);
    let node = cluster.charters().iter().rev().find_map(holder).or_else(mirror)?;
    Some(cluster.locate(&node))
}

/// The mirrors of every epoch, oldest first.
fn mirrors_ever(cluster: &Cluster) -> Vec<Node> {
    let charters = cluster.charters();
    let chartered = charters.iter().flat_map(|it| it.terms().mirrors.iter());
    cluster.mirrors.iter().chain(chartered).map(|it| it.node.clone()).collect()
}

/// The nodes that the token may go to, if it limits them. With a URL, only [`stranger_at_url`] does.
fn named_by_token(cluster: &Cluster, options: &Options) -> Option<BTreeSet<NodeId>> {
    let is_url = matches!(options.via, Some(Via::Url(_)));
    token::nodes_of(options.credentials.token.as_ref().filter(|_| !is_url)?, cluster)
}

/// The node that is listed at the URL of [`Options::via`], if the token is for another, be that one
/// that the cluster file lacks.
/// Any other URL may lead to the token's node through a tunnel or a proxy.
fn stranger_at_url(cluster: &Cluster, options: &Options) -> Option<Node> {
    let Some(Via::Url(url)) = &options.via else { return None };
    let named = token::nodes_of(options.credentials.token.as_ref()?, cluster)?;
    let mirrors = cluster.present_mirrors();
    let mut listed = cluster.validators();
    listed.extend(mirrors.nodes().map(|(node, _)| node.clone()));
    let port = |url: &str| {
        let url = url.parse::<tonic::transport::Uri>().ok()?;
        let usual = if url.scheme_str() == Some("https") { 443 } else { 80 };
        Some((url.host()?.to_lowercase(), url.port_u16().unwrap_or(usual)))
    };
    listed.retain(|it| port(&it.addresses.client) == port(url));
    let is_elsewhere = listed.iter().all(|it| !named.contains(&it.id));
    listed.pop().filter(|_| is_elsewhere)
}

/// Refuses a token that is for another node than `home`. That of a node which has left counts as not given.
fn check_token(cluster: &Cluster, options: &Options, home: &Node) -> Result<(), Error> {
    if let Some(Node { operator, addresses, .. }) = stranger_at_url(cluster, options) {
        return Err(Error::Setup(format!(
            "the token is not for {}, which is listed at {} and could misuse it; name the node that it is for. \
             If that has taken over this address, get the present cluster file from its operator",
            operator.name, addresses.client
        )));
    }
    let Some(named) = named_by_token(cluster, options).filter(|it| !it.contains(&home.id)) else {
        return Ok(());
    };
    let home = &home.operator.name;
    let mirrors = cluster.present_mirrors();
    if let Some(shard) =
        mirrors.iter().flat_map(|it| &it.shards).find(|it| named.contains(&it.node.id))
    {
        return Err(Error::Setup(format!(
            "the token is for the shard {}, where readers need a certificate; use a token of {home}",
            shard.node.operator.name
        )));
    }
    match nodes(cluster).into_values().find(|(node, _)| named.contains(&node.id)) {
        Some((node, _)) => Err(Error::Setup(format!(
            "the token is for {}, and {home} could misuse it; name the node that it is for",
            node.operator.name
        ))),
        None if named.is_empty() => Err(Error::Setup(format!(
            "the token is for a node that the cluster file lacks, and the {home} in that file could misuse it; \
             run `tidelog charter update` on the file, with that node's URL in --via"
        ))),
        None => {
            tracing::warn!("the token is for a node that has left, so {home} is not shown it");
            Ok(())
        }
    }
}

/// Gives each source a connection to the node and the address that `ways` has for it.
fn connect(
    connections: &mut BTreeMap<NodeId, Connection>,
    ways: &BTreeMap<NodeId, (NodeId, &str)>,
    options: &Options,
    home: Option<NodeId>,
) -> Vec<(NodeId, Error)> {
    let (hosts, mut faults) = (hosts(ways.values().map(|(_, address)| *address)), Vec::new());
    for (&source, &(node, address)) in ways {
        let before = connections.get(&source);
        if before.is_some_and(|it| it.way() == (node, address)) {
            continue;
        }
        let connection =
            Connection::new((node, address), &hosts, &options.credentials, Some(node) == home);
        let mut connection = connection.unwrap_or_else(|fault| {
            let unreachable = Connection::unreachable((node, address), fault.to_string());
            faults.push((source, fault));
            unreachable
        });
        before.inspect(|before| connection.count_with(before));
        connections.insert(source, connection);
    }
    faults
}

/// Those of `signers` that are still listed, as sources with their present keys. As many as ever must agree.
fn present(signers: &Signers, nodes: &Nodes) -> Result<Signers, Error> {
    let find = |signer: &Attester| {
        let (source, (_, key)) = nodes.iter().find(|(_, (node, _))| node.id == signer.id)?;
        Some(Attester { id: *source, key: *key, ..signer.clone() })
    };
    Signers::new(signers.iter().filter_map(find).collect(), signers.agree()).map_err(|_| {
        let (agree, gone) = (signers.agree(), gone(signers, nodes).join(", "));
        Error::Unattested(format!(
            "{agree} of the signers must attest, and the cluster no longer lists {gone}"
        ))
    })
}

/// The names of the others.
fn gone<'a>(signers: &'a Signers, nodes: &Nodes) -> Vec<&'a str> {
    let leavers = signers.iter().filter(|it| nodes.values().all(|(node, _)| node.id != it.id));
    leavers.map(|it| &*it.name).chain(signers.unlisted()).collect()
}

pub(crate) fn no_validator(validator: ValidatorId, n: usize) -> Error {
    Error::Setup(format!("no validator {validator}: they are 0 to {}", n - 1))
}

/// How pages and errors name a source.
pub(crate) fn numbered(source: NodeId) -> ValidatorId {
    ValidatorId(source.0)
}
