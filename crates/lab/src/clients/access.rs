//! How each client of this machine gets to the validators: what it dials, what it shows, and on
//! which threads it runs.
//!
//! A socket belongs to the network namespace of the thread that makes it, and the library makes its
//! own, whenever it likes. So the clients of a namespace have a runtime whose threads are all in it.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nix::sched::{CloneFlags, setns};
use tidelog_client::{Client, Credentials, Error, Identity, Options, Via};
use tidelog_core::{Cluster, ValidatorId};
use tokio::runtime::{Builder, Handle, Runtime};

use super::traffic::{Source, Traffic};
use crate::links::{Dialer, Links, Ports, Route};
use crate::scenario::{Membership, Node};
use crate::validators::Authority;

/// One client's way to all nodes.
#[derive(Clone)]
pub struct Access {
    /// The URL of each node's client port.
    addresses: Vec<String>,
    /// The cluster file with those URLs.
    pub cluster: Cluster,
    /// If the ports are locked: the certificate to trust, and this client's own with its key, in PEM.
    pub pems: Option<(String, String)>,
    /// The network namespace in which its sockets must be opened, if not the lab's.
    pub namespace: Option<PathBuf>,
    /// If it is an application, where its gateway listens. The gateway then goes this way for it.
    pub gateway: Option<SocketAddr>,
    /// Its tasks must be spawned here.
    pub runtime: Handle,
}

/// The ways of all clients of one machine. Dropping it stops those that run in other namespaces.
pub struct Accesses {
    /// That of the lab's readers and probes.
    pub direct: Access,
    /// The loads' clients that run on this machine, by their numbers.
    pub clients: BTreeMap<u32, Access>,
    /// The readers of payments that run on this machine, by their place in the scenario and their node.
    pub payees: BTreeMap<(usize, Node), Access>,
    runtimes: Vec<Runtime>,
}

impl Access {
    /// A client that goes this way.
    pub fn client(&self, options: Options) -> Result<Client, Error> {
        let credentials = Credentials {
            ca_pem: self.pems.as_ref().map(|(trusted, _)| trusted.clone().into()),
            identity: self.pems.as_ref().map(|(_, own)| Identity::from_pem(own, own)),
            ..Credentials::default()
        };
        Client::of(self.cluster.clone(), Options { credentials, ..options })
    }

    /// A client that asks only `node`, which it takes for its home.
    pub fn pinned(&self, node: Node) -> Result<Client, Error> {
        self.client(self.keeping_to(node))
    }

    /// The options of such a client.
    pub fn keeping_to(&self, node: Node) -> Options {
        let via = Some(Via::Url(self.addresses[usize::from(node)].clone()));
        let home = ValidatorId(node.min(self.cluster.addresses.len() as Node - 1));
        Options { home, via, failover: false, spares: Some(Vec::new()), ..Options::default() }
    }

    /// A request for `path` at the port of `node`. Its clones share a connection.
    pub fn get(&self, node: Node, path: &str) -> reqwest::Result<reqwest::RequestBuilder> {
        let trusted = self.pems.as_ref().map(|it| reqwest::Certificate::from_pem(it.0.as_bytes()));
        let mut http = reqwest::Client::builder().no_proxy().tls_certs_only(trusted.transpose()?);
        if let Some((_, own)) = &self.pems {
            http = http.identity(reqwest::Identity::from_pem(own.as_bytes())?);
        }
        Ok(http.build()?.get(format!("{}{path}", self.addresses[usize::from(node)])))
    }
}

impl Accesses {
    /// The ways over `links`, to ports that are open or that `authority` has locked.
    pub fn new(
        cluster: &Cluster,
        links: &Links,
        authority: Option<&Authority>,
    ) -> anyhow::Result<Self> {
        let scenario = links.sites().scenario();
        let scheme = if authority.is_some() { "https" } else { "http" };
        let access = |from, client: Option<&Source>, runtime| {
            let address = |to| format!("{scheme}://{}", links.address(Route { from, to }));
            let pems =
                authority.map(|it| anyhow::Ok((it.pem(), it.identity(client)?))).transpose()?;
            let addresses: Vec<_> = (0..scenario.nodes).map(address).collect();
            anyhow::Ok(Access {
                cluster: readdressed(cluster, &scenario.membership, &addresses),
                addresses,
                pems,
                namespace: links.namespace(from),
                gateway: None,
                runtime,
            })
        };

        let mut by_namespace: BTreeMap<Option<PathBuf>, Vec<_>> = BTreeMap::new();
        for &source in Traffic::new(scenario).sources() {
            // The clients that share a load and a first node have consecutive numbers.
            let nth = source.client % scenario.loads[source.load].clients_per_node;
            let dialer = links.sites().client(source.load, source.node, nth);
            if links.runs_client(dialer, source.node) {
                by_namespace.entry(links.namespace(dialer)).or_default().push((dialer, source));
            }
        }
        let direct = access(Dialer::DirectClient, None, Handle::current())?;
        let (clients, payees, runtimes) = Default::default();
        let mut all = Self { direct, clients, payees, runtimes };
        let mut gateways = Ports::of_this_process().gateways();
        for (namespace, clients) in by_namespace {
            let runtime = all.runtime(namespace, clients.len())?;
            for (dialer, source) in clients {
                let mut access = access(dialer, Some(&source), runtime.clone())?;
                if scenario.loads[source.load].via_gateway() {
                    let address = gateways.next().context("too many gateways for one machine")?;
                    access.gateway = Some(address);
                }
                all.clients.insert(source.client, access);
            }
        }
        for (reader, _, nodes) in scenario.payees() {
            for &node in nodes {
                let dialer = links.sites().reader(reader, node);
                if links.runs_client(dialer, node) {
                    let runtime = all.runtime(links.namespace(dialer), 1)?;
                    all.payees.insert((reader, node), access(dialer, None, runtime)?);
                }
            }
        }
        Ok(all)
    }

    fn runtime(&mut self, namespace: Option<PathBuf>, clients: usize) -> std::io::Result<Handle> {
        let own = namespace.map(|path| runtime_in(&path, clients)).transpose()?;
        let runtime = own.as_ref().map_or_else(Handle::current, |own| own.handle().clone());
        self.runtimes.extend(own);
        Ok(runtime)
    }
}

/// `cluster` with these `urls` for the client ports of all who are ever listed.
fn readdressed(cluster: &Cluster, members: &Membership, urls: &[String]) -> Cluster {
    let mut cluster = cluster.clone();
    for (node, id) in members.ids() {
        cluster.redirect(id, |it| it.client.clone_from(&urls[usize::from(node)]));
    }
    cluster
}

/// It has a thread for each of its `clients` and one for their connections, as far as cores go.
fn runtime_in(namespace: &Path, clients: usize) -> std::io::Result<Runtime> {
    let (namespace, cores) = (File::open(namespace)?, std::thread::available_parallelism()?.get());
    let enter = move || setns(&namespace, CloneFlags::CLONE_NEWNET).expect("the lab has made it");
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(cores.min(clients + 1)).on_thread_start(enter).enable_all().build()
}

impl Drop for Accesses {
    fn drop(&mut self) {
        // A task may not wait for a runtime to end.
        self.runtimes.drain(..).for_each(Runtime::shutdown_background);
    }
}
