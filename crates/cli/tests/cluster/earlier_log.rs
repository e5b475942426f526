//! A log of an earlier protocol, such as 1, in which unsigned payments count. No validator of this
//! release orders under those, so a test writes the history into the stores, and `dev` then cuts the folder over.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::{
    Account, Addresses, Batch, Committee, Counting, Digest, Encoding, FullBlock, Generation,
    Header, Minute, PayerSigner, Placement, Protocol, Rules, Slot, Tip, ValidatorId, Verifier,
    read_toml,
};
use tidelog_node::Config;
use tidelog_node::config::{Listen, NodeFile};
use tidelog_node::found::{Dealt, DealtPayers};
use tidelog_store::{Commit, FolderDisk, Store};

use crate::gateway::harness::cluster_file;
use crate::harness::Cluster;

const ALL: &[usize] = &[0, 1, 2, 3];

/// Four stopped validators and two payers, as an earlier release has founded them.
pub struct EarlierLog {
    pub cluster: Cluster,
    committee: Arc<Committee>,
    head: Arc<FullBlock>,
    /// What each validator is to store.
    commits: [Commit; 4],
}

impl EarlierLog {
    pub fn new() -> Self {
        Self::under(Protocol::UNSIGNED)
    }

    pub fn under(protocol: Protocol) -> Self {
        let cluster = Cluster::empty(4);
        let at = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let listen =
            |id| Listen { clients: at(cluster.client_port(id)), peers: at(cluster.peer_port(id)) };
        let addresses = (0..4).map(listen).map(|Listen { clients, peers }| Addresses {
            peer: peers.to_string(),
            client: format!("http://{clients}"),
        });
        let payers = DealtPayers::new(2, rand::random()).unwrap();
        let rules = Rules { protocol, payers: payers.list(), ..Rules::for_size(4) };
        let dealt = Dealt::new(addresses.collect(), rules, rand::random()).unwrap();
        for id in 0..4 {
            let folder = cluster.path(&format!(".tidelog/node-{id}"));
            dealt.create_node(ValidatorId(id as u16), &folder, &NodeFile::new(listen(id))).unwrap();
        }
        for payer in payers.list().iter() {
            payers
                .write(payer.account, &cluster.path(&format!(".tidelog/{}", payer.name)))
                .unwrap();
        }
        dealt.write_cluster_file(&cluster.path(".tidelog/cluster.toml")).unwrap();
        Self::of(cluster)
    }

    /// Goes on from the newest block of such a `cluster`, which all four have stored.
    pub fn of(cluster: Cluster) -> Self {
        let committee = cluster_file(&cluster).committee;
        let head = open_store(&cluster, 0).blocks().newest().unwrap();
        let head = head.unwrap_or_else(|| FullBlock::genesis(committee.thresholds()).into());
        Self { cluster, committee, head, commits: Default::default() }
    }

    /// Adds a block with one batch of `transactions`, and returns its slot.
    pub fn save<T: AsRef<[u8]>>(&mut self, transactions: impl IntoIterator<Item = T>) -> Slot {
        self.save_at(ALL, transactions)
    }

    /// The same for a last block, which only these `nodes` have stored. All have voted for its batch.
    pub fn save_at<T: AsRef<[u8]>>(
        &mut self,
        nodes: &[usize],
        transactions: impl IntoIterator<Item = T>,
    ) -> Slot {
        let batch = Batch::of(transactions).unwrap();
        let commitment = Encoding::of(self.committee.thresholds(), batch.bytes()).commitment();
        self.order(nodes, 0, &batch, |parent| {
            Header::after(parent, &batch, commitment, Digest(rand::random()))
        })
    }

    /// Has three lanes name `minute`, which becomes the time of a log of protocol 3.
    pub fn tick(&mut self, minute: Minute) {
        for lane in 0..3 {
            self.order(ALL, lane, &Batch::default(), |parent| {
                Header::tick(parent, minute, rand::random())
            });
        }
    }

    /// Has `payer-1` sign a batch of `transactions`. Its first must be empty, to take the account over.
    pub fn pay(&mut self, transactions: &[Bytes]) {
        let (counting, batch) = (Counting::of(&*self.committee), Batch::of(transactions).unwrap());
        let key = read_toml(&self.cluster.path(".tidelog/payer-1/payer.key"), "").unwrap();
        let previous = self.head.accounts.get(Account(1)).map_or(Digest::ZERO, |it| it.chain);
        let placement = Placement::takeover(1, previous);
        let signed = PayerSigner::new(&counting, &key).unwrap().sign(&counting, placement, &batch);
        self.order(ALL, 0, &batch, |parent| {
            Header::carrying(parent, &signed.header, Digest(rand::random()))
        });
    }

    /// Has `nodes` store a block with `batch`, under the `header` that follows the tip of `lane`.
    fn order(
        &mut self,
        nodes: &[usize],
        lane: u16,
        batch: &Batch,
        header: impl FnOnce(&Tip) -> Header,
    ) -> Slot {
        let (committee, slot) = (&*self.committee, self.head.block.end_slot());
        let encoding = Encoding::of(committee.thresholds(), batch.bytes());
        let (lane, mut tips) = (ValidatorId(lane), self.head.tips.clone());
        let (tip, opening) = (&mut tips[lane.index()], Header::opening(lane, Generation(1)).tip());
        let header = header(if tip.generation == Generation(0) { &opening } else { tip });
        *tip = header.tip();
        let (counting, cut) = (Counting::of(committee), Digest(rand::random()));
        self.head = self.head.child(&counting, cut, None, vec![header], tips, Bytes::new()).into();
        for (seat, commit) in committee.thresholds().validators().zip(&mut self.commits) {
            commit.put_chunk(header, encoding.chunk(seat));
        }
        nodes.iter().for_each(|node| self.commits[*node].put_block(self.head.clone()));
        slot
    }

    /// The stopped cluster, whose next block is the first of protocol 5.
    pub fn cut_over(self) -> Cluster {
        for (node, commit) in self.commits.iter().enumerate() {
            open_store(&self.cluster, node).commit(commit).unwrap();
        }
        self.cluster.ok(&["dev", "--no-run"]);
        self.cluster
    }

    /// The same, once all four vote.
    pub fn running(self) -> Cluster {
        let mut cluster = self.cut_over();
        cluster.start_all();
        cluster
    }
}

fn open_store(cluster: &Cluster, node: usize) -> Store {
    let config = Config::load(&cluster.path(&cluster.config(node))).unwrap();
    let disk = Arc::new(FolderDisk::open(config.data()).unwrap());
    Store::open(disk.clone(), config.archive(disk).unwrap(), config.store_opening()).unwrap().0
}
