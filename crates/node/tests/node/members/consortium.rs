//! A cluster of four seats, and what its operators do to change who holds them. Validators go by node id.

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_api::{Membership, State, Status, StatusRequest};
use tidelog_client::{Client, Read};
use tidelog_core::{
    Ack, ApprovedCharter, Charter, Digest, Member, Node, NodeId, Operator, Position, Seat, Signer,
    Statement, Terms, Verifier,
};
use tidelog_net::{
    Hello, Inboxes, Limits, Mesh, MeshConfig, Peer, PerChannel, Pin, Roster, WIRE_VERSIONS,
};
use tidelog_node::config::{KeyFile, NodeFile};
use tidelog_node::found::create_newcomer;
use tidelog_node::{Config, Hooks};
use tokio::net::TcpListener;

use crate::cluster::{Cluster, eventually, payments, pinned, positions, read, save};

pub struct Consortium {
    pub nodes: Cluster,
    /// The cluster file with every handover so far. The nodes have only the founding one.
    pub file: tidelog_core::Cluster,
    /// All that has been saved.
    log: Vec<(Position, Bytes)>,
}

impl Consortium {
    pub async fn start() -> Self {
        Self::of(Cluster::start()).await
    }

    pub async fn of(nodes: Cluster) -> Self {
        let file = Config::load(nodes.config_file(0)).unwrap().cluster().clone();
        let mut consortium = Self { nodes, file, log: Vec::new() };
        consortium.save_at(1).await;
        consortium
    }

    pub fn config(&self, node: usize) -> Config {
        Config::load(self.nodes.config_file(node)).unwrap()
    }

    pub fn keys(&self, node: usize) -> KeyFile {
        KeyFile::read(&self.nodes.config_file(node).with_file_name("node.key")).unwrap()
    }

    pub fn newest_key(&self, node: usize) -> SigningKey {
        SigningKey::from_bytes(&self.keys(node).all().last().unwrap().signing)
    }

    /// Takes the place of `node`, which has stopped, in calls alone. Only `caller` gets through to it.
    pub async fn stand_in(&self, node: usize, caller: usize) -> Mesh {
        let listener = TcpListener::bind(self.peer_address(node)).await.unwrap();
        let (zero, pin, key) = (Digest::ZERO, Pin::InForce, self.newest_key(node));
        let hello =
            Hello { versions: WIRE_VERSIONS, cluster: zero, quotas: zero, payers: zero, pin };
        let roster = Roster {
            shards: [].into(),
            key: key.clone(),
            seats: Vec::new(),
            seatless: Vec::new(),
            shut_out: [].into(),
        };
        let config = MeshConfig { me: NodeId(node as u16), hello, roster, queued_bytes: 0 };
        let (mesh, _inboxes) = Mesh::start(config, listener).unwrap();
        let caller = (NodeId(caller as u16), self.newest_key(caller).verifying_key());
        mesh.calls().set_keys(&key, &[], &[caller]).unwrap();
        mesh
    }

    /// Takes the place of the founder `node`, which has stopped, as a peer of `other` that hears of no charter.
    pub async fn stubborn_peer(&self, node: usize, other: usize) -> (Mesh, Inboxes) {
        let listener = TcpListener::bind(self.peer_address(node)).await.unwrap();
        let payers = self.file.committee.rules().payers.fingerprint();
        let (zero, pin, cluster) = (Digest::ZERO, Pin::InForce, self.file.committee.id());
        let hello = Hello { versions: WIRE_VERSIONS, cluster, quotas: zero, payers, pin };
        let limits = Limits {
            message_bytes: 1 << 26,
            queued_bytes: 1 << 26,
            unprocessed_bytes: 1 << 26,
            bytes_per_second: 1 << 30,
            invited_bytes_per_second: 0,
            burst_bytes: 0,
            messages_per_second: 1 << 20,
        };
        let peer = |id: usize| Peer {
            id: NodeId(id as u16),
            key: self.newest_key(id).verifying_key(),
            address: if id == other { self.peer_address(id) } else { String::new() },
            limits: PerChannel::from_fn(|_| limits),
        };
        let (key, seats) = (self.newest_key(node), (0..4).map(peer).collect());
        let roster =
            Roster { key, seats, seatless: Vec::new(), shut_out: [].into(), shards: [].into() };
        let config = MeshConfig { me: NodeId(node as u16), hello, roster, queued_bytes: 1 << 26 };
        Mesh::start(config, listener).unwrap()
    }

    pub fn peer_address(&self, node: usize) -> String {
        let present = self.file.validators().into_iter().find(|it| usize::from(it.id.0) == node);
        present.map_or_else(|| self.file.addresses[node].peer.clone(), |it| it.addresses.peer)
    }

    pub fn members(&self) -> Vec<usize> {
        self.file.validators().iter().map(|it| it.id.0.into()).collect()
    }

    pub fn draft(&self) -> Terms {
        self.file.charter().draft_next()
    }

    /// A draft that gives `node` new keys.
    pub fn rotate(&self, node: usize) -> Terms {
        let (config, mut terms) = (self.config(node), self.draft());
        terms.seats[config.me().seat().unwrap().index()].keys = config.rotate_key().unwrap();
        terms
    }

    /// Makes the folder of a newcomer, with the leaver's share of the coin. Returns it with a draft that gives it `seat`.
    pub fn enrol(&mut self, seat: usize) -> (usize, Terms) {
        let mut terms = self.draft();
        let (holder, keys) = self.make_newcomer(&mut terms);
        let node = holder.id.0.into();
        let leavers = self.keys(self.members()[seat]).secrets_in(self.file.charter().signers());
        self.add_coin_share(node, leavers.unwrap().coin);
        (terms.seats[seat].node, terms.seats[seat].keys) = (holder, keys);
        (node, terms)
    }

    /// Passes a charter with `n` seats and a new coin. Returns the holders of the added seats, which only vote.
    pub async fn resize(&mut self, n: usize) -> Vec<usize> {
        let (mut terms, before) = (self.draft(), self.members().len());
        terms.seats.truncate(n);
        for seat in before..n {
            let (node, keys) = self.make_newcomer(&mut terms);
            self.nodes.set_vote_only(node.id.0.into(), true);
            terms.seats.push(Seat { node, keys, coin_share: seat as u16 });
        }
        let holders = self.deal_coin(&mut terms);
        let added = Vec::from_iter(holders.into_iter().skip(before));
        added.iter().for_each(|node| self.run_newcomer(*node, &terms));
        self.pass(terms).await;
        added
    }

    /// Gives `terms` a new coin, and each holder of a seat its share. Returns those holders.
    pub fn deal_coin(&self, terms: &mut Terms) -> Vec<usize> {
        let holders = Vec::from_iter(terms.seats.iter().map(|it| usize::from(it.node.id.0)));
        let shares;
        (terms.coin_key, shares) =
            tidelog_core::deal_coin(holders.len(), &mut rand::rng()).unwrap();
        for (node, share) in holders.iter().zip(shares) {
            self.add_coin_share(*node, share);
        }
        holders
    }

    fn make_newcomer(&mut self, terms: &mut Terms) -> (Node, Member) {
        let (node, folder, listen, addresses) = self.nodes.add_node();
        let (_, keys) = create_newcomer(&folder, &NodeFile::new(listen)).unwrap();
        let operator = Operator { name: format!("node-{node}"), contact: String::new() };
        terms.last_node = NodeId(node as u16);
        (Node { id: terms.last_node, operator, addresses }, keys)
    }

    fn add_coin_share(&self, node: usize, share: [u8; 32]) {
        KeyFile::add_coin_share(&self.nodes.config_file(node).with_file_name("node.key"), share)
            .unwrap();
    }

    pub fn run_newcomer(&mut self, node: usize, terms: &Terms) {
        self.run_newcomer_with(node, terms, Hooks::default());
    }

    pub fn run_newcomer_with(&mut self, node: usize, terms: &Terms, hooks: Hooks) {
        let handovers = self.file.handovers().iter().map(|it| (**it).clone()).collect();
        let charter = Charter::new(terms.clone()).unwrap();
        let config = Config::load_newcomer(self.nodes.config_file(node), charter, handovers);
        self.nodes.run_from(node, config.unwrap(), hooks);
    }

    /// Gives `seat` to a newcomer, and destroys the leaver's disk as soon as it says that it may go.
    pub async fn replace(&mut self, seat: usize, vote_only: bool) {
        let (leaver, (newcomer, terms)) = (self.members()[seat], self.enrol(seat));
        self.nodes.set_vote_only(newcomer, vote_only);
        self.run_newcomer(newcomer, &terms);
        self.pass(terms).await;
        self.wait_for(leaver, |it| it.membership() == Membership::Left).await;
        self.wipe(leaver);
    }

    /// Gives the nodes' cluster file, which is still the founding one, all handovers.
    pub fn update_cluster_file(&self) {
        let path = self.nodes.config_file(0).with_file_name("../cluster.toml");
        let text = std::fs::read_to_string(&path).unwrap() + &self.file.handover_tables(0);
        std::fs::write(path, text).unwrap();
    }

    pub fn wipe(&mut self, node: usize) {
        self.nodes.stop(node);
        std::fs::remove_dir_all(self.nodes.data_folder(node)).unwrap();
    }

    /// These bytes, with the approvals of all members.
    pub fn approve(&self, charter: Bytes) -> ApprovedCharter {
        let bare = ApprovedCharter { charter, approvals: Vec::new() };
        let approve = |node| {
            let keys = self.keys(node).keyring(&self.file.charter()).unwrap();
            let signature = keys.sign(&Statement::Approve { charter: bare.hash() });
            Ack { signer: keys.id(), signature, epoch: self.file.epoch() }
        };
        ApprovedCharter { approvals: self.members().into_iter().map(approve).collect(), ..bare }
    }

    /// Has all members approve `terms`, and waits until one that is running has entered their epoch.
    pub async fn pass(&mut self, terms: Terms) {
        self.submit(self.approve(Charter::new(terms).unwrap().bytes().clone())).await;
    }

    pub async fn submit(&mut self, approved: ApprovedCharter) {
        let proposer = self.members().into_iter().find(|it| self.nodes.is_running(*it)).unwrap();
        let entered = async || {
            _ = self
                .port(proposer)
                .await?
                .propose_charter(tidelog_api::ApprovedCharter::from(&approved))
                .await;
            Some(self.config(proposer).cluster().clone())
                .filter(|it| it.epoch() > self.file.epoch())
        };
        self.file = eventually(entered).await;
    }

    pub async fn port(&self, node: usize) -> Option<TidelogClient<tonic::transport::Channel>> {
        TidelogClient::connect(format!("http://{}", self.nodes.addresses[node])).await.ok()
    }

    pub async fn wait_for(&self, node: usize, holds: impl Fn(&Status) -> bool) -> Status {
        eventually(async || {
            let status = self.port(node).await?.get_status(StatusRequest::default()).await.ok()?;
            Some(status.into_inner()).filter(&holds)
        })
        .await
    }

    /// Waits until `node` votes in the newest epoch with all its peers, owes no share, and has no complaint.
    pub async fn wait_until_sound(&self, node: usize) -> Status {
        self.wait_for(node, |it| {
            (it.epoch, it.state(), it.unrestored_slots) == (self.file.epoch(), State::Voting, 0)
                && it.detail.is_empty()
        })
        .await
    }

    /// A client that has only the newest keys, and uses only `node`.
    pub fn client(&self, node: usize) -> Client {
        let seat = self.members().iter().position(|it| *it == node).unwrap();
        let addresses = self.members().into_iter().map(|it| self.nodes.addresses[it].clone());
        let options = pinned(seat as u16);
        Client::new(self.file.charter().signers().clone(), addresses.collect(), options).unwrap()
    }

    pub async fn save_at(&mut self, node: usize) {
        self.wait_for(node, |it| (it.epoch, it.state()) == (self.file.epoch(), State::Voting))
            .await;
        let sent = payments(self.log.len()..self.log.len() + 50);
        let saved = positions(&save(&self.client(node), &sent).await);
        self.log.extend(saved.into_iter().zip(sent));
    }

    /// Saves at `node` while `other` is down, which takes the votes of all the rest.
    pub async fn save_without(&mut self, node: usize, other: usize) {
        self.nodes.stop(other);
        self.save_at(node).await;
    }

    pub async fn assert_whole_log_at(&self, node: usize) {
        let (client, current) = (self.client(node), Read { current: true, ..Read::default() });
        assert_eq!(eventually(async || read(&client, current).await.ok()).await, self.log);
    }
}
