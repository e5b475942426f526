//! Who the peers are, and changing that while the mesh runs (rule J2).
//!
//! A peer keeps its links, with their connections and budgets, for as long as all but its address and limits stays
//! the same. Otherwise they are retired, and it gets new ones.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use ed25519_dalek::{SigningKey, VerifyingKey};
use tidelog_core::{NodeId, ValidatorId};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::dial::Dialer;
use crate::handshake::Identity;
use crate::link::Link;
use crate::listener::{Expected, Listener, Reservation};
use crate::local::{Local, Relation, Route};
use crate::tls::Tls;
use crate::token::TokenKeys;
use crate::{Channel, Limits, PerChannel, Traffic, UnusableKey};

/// A validator, a mirror or a shard, as the mesh knows it.
#[derive(Clone, Debug)]
pub struct Peer {
    /// Who it is. Of two nodes, the one with the lower id dials.
    pub id: NodeId,
    /// The key that it must prove.
    pub key: VerifyingKey,
    /// Where to dial it, as `host:port`. The name is looked up again at every attempt.
    pub address: String,
    /// What it may cost.
    pub limits: PerChannel<Limits>,
}

/// All nodes of a cluster, this one included. No two have the same id or key.
#[derive(Clone)]
pub struct Roster {
    /// This node's secret key.
    pub key: SigningKey,
    /// The validators, in the order of their seats.
    pub seats: Vec<Peer>,
    /// The nodes without a seat. Nothing that they send reaches ordering.
    pub seatless: Vec<Peer>,
    /// Those of them that keep their places, but are neither dialed nor admitted.
    pub shut_out: BTreeSet<NodeId>,
    /// Those of them that are shards, each with its coordinator.
    pub shards: BTreeMap<NodeId, NodeId>,
}

/// A peer, named by its id or by the seat that it holds now.
#[derive(Clone, Copy, Debug)]
pub enum Who {
    /// This node.
    Node(NodeId),
    /// The holder of this seat.
    Seat(ValidatorId),
}

impl From<NodeId> for Who {
    fn from(node: NodeId) -> Self {
        Self::Node(node)
    }
}

impl From<ValidatorId> for Who {
    fn from(seat: ValidatorId) -> Self {
        Self::Seat(seat)
    }
}

/// The links of one roster. Those to this node itself never connect.
#[derive(Default)]
pub(crate) struct Table {
    pub links: BTreeMap<NodeId, PerChannel<Arc<Link>>>,
    pub holders: Vec<NodeId>,
    pub seat_keys: Arc<[VerifyingKey]>,
    pub seats: BTreeMap<NodeId, ValidatorId>,
    pub shards: Arc<BTreeMap<NodeId, NodeId>>,
    /// What crossed the links that have been retired, so that no total ever falls.
    pub retired: PerChannel<Traffic>,
}

impl Table {
    pub fn link(&self, peer: impl Into<Who>, channel: Channel) -> Option<&Arc<Link>> {
        let node = match peer.into() {
            Who::Node(node) => node,
            Who::Seat(seat) => *self.holders.get(seat.index())?,
        };
        Some(&self.links.get(&node)?[channel])
    }
}

/// All that a peer's links are made from.
#[derive(PartialEq)]
struct Terms {
    own_key: VerifyingKey,
    key: VerifyingKey,
    relation: Relation,
    is_admitted: bool,
}

/// One peer's links, and the tasks that connect them.
struct Member {
    terms: Terms,
    links: PerChannel<Arc<Link>>,
    address: watch::Sender<String>,
    /// If it is the one that dials.
    reservations: Option<Arc<PerChannel<Reservation>>>,
    _tasks: JoinSet<()>,
}

/// The peers of the present roster. Dropping this closes their connections.
pub(crate) struct Members {
    me: NodeId,
    process: u64,
    local: Arc<Local>,
    listener: Arc<Listener>,
    runtime: Handle,
    members: BTreeMap<NodeId, Member>,
    retired: PerChannel<Traffic>,
}

impl Members {
    /// It has none yet. Their tasks will run on the current runtime.
    pub fn new(me: NodeId, local: Arc<Local>, listener: Arc<Listener>) -> Self {
        let (members, retired) = Default::default();
        let (process, runtime) = (rand::random(), Handle::current());
        Self { me, process, local, listener, runtime, members, retired }
    }

    /// Takes up `roster`, and shows its links to those who send through `table`.
    pub fn change(
        &mut self,
        roster: &Roster,
        table: &watch::Sender<Arc<Table>>,
    ) -> Result<(), UnusableKey> {
        let keys = || roster.seats.iter().chain(&roster.seatless).map(|it| (it.id, it.key));
        let identity = Arc::new(Identity {
            tls: Tls::new(&roster.key, keys())?,
            tokens: TokenKeys::new(self.me, &roster.key, keys()),
            hello: self.local.hello.subscribe(),
            process: self.process,
        });
        let ids = |peers: &[Peer]| Vec::from_iter(peers.iter().map(|it| it.id));
        let holders = ids(&roster.seats);
        let seats = BTreeMap::from_iter(holders.iter().copied().zip((0..).map(ValidatorId)));
        let has_seat = seats.contains_key(&self.me);
        let mirror_of = |id| roster.shards.get(&id).copied().unwrap_or(id);
        let own_mirror = mirror_of(self.me);
        let terms = |peer: &Peer| Terms {
            own_key: roster.key.verifying_key(),
            key: peer.key,
            relation: match has_seat && seats.contains_key(&peer.id) {
                true => Relation::Validators,
                false if mirror_of(peer.id) == own_mirror => Relation::OneMirror,
                false => Relation::Other,
            },
            is_admitted: !roster.shut_out.contains(&peer.id),
        };

        let peers = roster.seats.iter().chain(&roster.seatless);
        let peers = BTreeMap::from_iter(peers.map(|peer| (peer.id, peer)));
        for (id, member) in mem::take(&mut self.members) {
            match peers.get(&id).filter(|peer| terms(peer) == member.terms) {
                Some(peer) => {
                    for channel in Channel::ALL {
                        member.links[channel].set_limits(peer.limits[channel]);
                    }
                    if *member.address.borrow() != peer.address {
                        member.address.send_replace(peer.address.clone());
                    }
                    self.members.insert(id, member);
                }
                None => self.retire(member),
            }
        }
        let shards = Arc::new(roster.shards.clone());
        self.local.pacer.with(|pacing, _| {
            pacing.set_nodes(&holders, &ids(&roster.seatless));
            pacing.set_shards(shards.clone());
            pacing.set_seated(holders.contains(&self.me));
        });

        // Senders must find a new link before it can connect, or they would lose messages unawares.
        let links = |(id, peer): (&NodeId, &&Peer)| match self.members.get(id) {
            Some(kept) => (*id, kept.links.clone()),
            None => (*id, self.new_links(peer, &terms(peer))),
        };
        let links = BTreeMap::from_iter(peers.iter().map(links));
        let retired = self.retired;
        let seat_keys = roster.seats.iter().map(|it| it.key).collect();
        let new = Table {
            links: links.clone(),
            holders,
            seat_keys,
            seats: seats.clone(),
            shards,
            retired,
        };
        table.send_replace(Arc::new(new));
        for (id, links) in links {
            if !self.members.contains_key(&id) {
                let member = self.start(peers[&id], terms(peers[&id]), links, &identity);
                self.members.insert(id, member);
            }
        }
        let callers =
            self.members.iter().filter_map(|(id, it)| Some((*id, it.reservations.clone()?)));
        self.listener.expect(Expected { identity, callers: callers.collect() });
        Ok(())
    }

    fn retire(&mut self, Member { links, .. }: Member) {
        self.retired = PerChannel::from_fn(|channel| {
            links[channel].retire();
            self.retired[channel] + links[channel].meter.read()
        });
    }

    fn new_links(&self, peer: &Peer, terms: &Terms) -> PerChannel<Arc<Link>> {
        PerChannel::from_fn(|channel| {
            let route = Route::of(channel, terms.relation);
            Arc::new(Link::new(peer.id, channel, peer.limits[channel], route, self.local.clone()))
        })
    }

    fn start(
        &self,
        peer: &Peer,
        terms: Terms,
        links: PerChannel<Arc<Link>>,
        identity: &Arc<Identity>,
    ) -> Member {
        let _on_its_runtime = self.runtime.enter();
        let (address, mut tasks) = (watch::Sender::new(peer.address.clone()), JoinSet::new());
        if terms.is_admitted && peer.id > self.me {
            let dialer = Dialer { identity: identity.clone(), links: links.clone() };
            tasks.spawn(Arc::new(dialer).run(address.subscribe()));
        }
        let reserve =
            |channel| Reservation::new(links[channel].clone(), &self.listener, &mut tasks);
        let reservations = (terms.is_admitted && peer.id < self.me)
            .then(|| Arc::new(PerChannel::from_fn(reserve)));
        Member { terms, links, address, reservations, _tasks: tasks }
    }
}
