//! Making the next charter from the present one and a list of changes (rule H1).

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use tidelog_core::{
    Charter, CharterError, Cluster, Excess, FileError, Mirror, Mirrors, Node, NodeId, Protocol,
    Seat, Shard, Terms, ValidatorId, deal_coin,
};

use super::candidates::Candidate;
use super::party_changes::PartyChange;
use super::payer_changes::PayerChange;
use super::proposal::{Proposal, excess, only_cut_over};
use super::retention::RetentionChange;
use crate::mirrors::HIGHEST_CHOSEN_ID;

const CUT_OVER_FIRST: &str = "draft with `--protocol 5` and at most `--key-retention`, as docs/upgrading.md says. \
                              Make other changes afterwards, or first with the release that the validators run";
const CORRECT: &str = "correct the options of `tidelog charter draft`";

/// What the next charter is to change. All else stays.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Change {
    /// Seats, each with the `.member` file of its new holder or its holder's new keys.
    pub seats: Vec<(ValidatorId, PathBuf)>,
    /// The `.member` files of the holders of new seats, which follow the last.
    pub add_seats: Vec<PathBuf>,
    /// Seats to remove, which must be the last.
    pub remove_seats: Vec<ValidatorId>,
    /// The names of validators that leave or have left, and may hand nothing on (rule H14).
    pub expel: Vec<String>,
    /// A key for the coin of another number of seats, with its shares in their order. Without it, such a charter has
    /// one of which nobody has a share, and which the ceremony replaces.
    pub coin_key: Option<bytes::Bytes>,
    /// The `.member` files of new mirrors.
    pub add_mirrors: Vec<PathBuf>,
    /// The names of mirrors to take off the list.
    pub remove_mirrors: Vec<String>,
    /// The `.member` files of new shards, each of which names its mirror.
    pub add_shards: Vec<PathBuf>,
    /// The names of shards to take off their mirrors.
    pub remove_shards: Vec<String>,
    /// The new `agree`, or 0 for none.
    pub agree: Option<u8>,
    /// Nodes by their names, each with a new `peer`.
    pub peers: Vec<(String, String)>,
    /// Likewise with a new `client`.
    pub clients: Vec<(String, String)>,
    /// Likewise with a new `contact`.
    pub contacts: Vec<(String, String)>,
    /// The changes to payers.
    pub payers: PayerChange,
    /// The changes to who can read their payments.
    pub parties: PartyChange,
    /// The changes to how long idempotency keys are kept.
    pub key_retention: RetentionChange,
    /// The new version of the protocol.
    pub protocol: Option<Protocol>,
}

impl Change {
    /// Whether it goes to the protocol of this release, and changes nothing else but the retention of keys.
    pub fn is_cut_over(&self) -> bool {
        let (protocol, key_retention) = (Some(Protocol::CURRENT), self.key_retention.clone());
        *self == Self { protocol, key_retention, ..Self::default() }
    }

    /// The second of two values for one thing would silently replace the first.
    fn refuse_repeats(&self, cluster_file: &Path) -> Result<(), FileError> {
        let flags =
            [("--peer", &self.peers), ("--client", &self.clients), ("--contact", &self.contacts)];
        for (flag, values) in flags {
            let mut seen = BTreeSet::new();
            if let Some((name, _)) = values.iter().find(|(name, _)| !seen.insert(name)) {
                let problem = format!("{flag} is given twice for {name}");
                return Err(FileError::new(cluster_file, problem, CORRECT));
            }
        }
        Ok(())
    }
}

/// The charter that follows the newest of `cluster`, which was read from `cluster_file`, with `change` made.
/// New nodes get the next ids: validators by their seats, and then mirrors and shards in the order given.
pub fn draft(
    cluster: &Cluster,
    cluster_file: &Path,
    change: &Change,
) -> Result<Proposal, FileError> {
    let present = cluster.charter();
    if present.terms().protocol < Protocol::CURRENT && !change.is_cut_over() {
        return Err(FileError::new(cluster_file, only_cut_over(present.terms()), CUT_OVER_FIRST));
    }
    change.refuse_repeats(cluster_file)?;
    let mut terms = present.draft_next();
    if cluster.epoch() == 0 {
        terms.mirrors = cluster.mirrors.clone();
    }
    // No charter's `last_node` need cover a mirror of epoch 0 that no charter has listed.
    let ids = cluster.mirrors.nodes().map(|it| it.0.id).chain(cluster.former_mirrors.clone());
    let mut used_ids = BTreeSet::from_iter(ids);
    let last_id = used_ids.range(..=HIGHEST_CHOSEN_ID).copied().fold(terms.last_node, NodeId::max);
    used_ids.extend(cluster.charters().iter().flat_map(|it| it.terms().nodes()).map(|it| it.0.id));
    let mirrors = terms.mirrors.iter().cloned().collect();
    let mut draft = Draft { cluster_file, terms, mirrors, last_id, used_ids };
    draft.remove_seats(change)?;
    draft.change_seats(&change.seats)?;
    draft.add_seats(&change.add_seats)?;
    draft.change_mirrors(change)?;
    draft.change_shards(change)?;
    for (name, peer) in &change.peers {
        draft.node_to_move(name)?.addresses.peer.clone_from(peer);
    }
    for (name, client) in &change.clients {
        draft.node_to_move(name)?.addresses.client.clone_from(client);
    }
    for (name, contact) in &change.contacts {
        draft.node_to_move(name)?.operator.contact.clone_from(contact);
    }

    let Draft { mut terms, mut mirrors, .. } = draft;
    mirrors.sort_by_key(|it| it.node.id);
    let refuse = |error: &dyn std::error::Error| {
        FileError::new(cluster_file, format!("the charter is refused: {error}"), CORRECT)
    };
    if terms.seats.len() != present.terms().seats.len() {
        let (unshared, _) =
            deal_coin(terms.seats.len(), &mut rand::rng()).map_err(|error| refuse(&error))?;
        terms.coin_key = change.coin_key.clone().unwrap_or(unshared);
        terms.seats.iter_mut().zip(0..).for_each(|(seat, number)| seat.coin_share = number);
    }
    let agree = change.agree.unwrap_or(terms.mirrors.agree().unwrap_or(0) as u8);
    terms.mirrors = Mirrors::new(mirrors, agree).map_err(|error| refuse(&error))?;
    terms.payers = change.payers.apply(cluster, cluster_file)?;
    terms.expel(&expelled(cluster, &terms, &change.expel, cluster_file)?);
    let present_retention = terms.settings().key_retention;
    let retention = change.key_retention.apply(present_retention, &terms.payers, cluster_file)?;
    let parties = change.parties.apply(present.terms(), &change.payers, cluster_file)?;
    terms.amend(change.protocol.unwrap_or(terms.protocol), |it| {
        (it.key_retention, it.parties) = (retention, parties);
    });
    terms.last_node = terms.nodes().map(|(node, _)| node.id).fold(terms.last_node, NodeId::max);
    // A seat that changes or moves may not be up when the epoch begins.
    let seats = (0..).zip(terms.seats.iter().zip(&present.terms().seats));
    let steadiest = seats.min_by_key(|(_, (new, old))| (new.keys != old.keys, new != old));
    terms.first_leader = ValidatorId(steadiest.map_or(0, |(seat, _)| seat));
    let excess = excess(cluster, &terms).within(Excess::default());
    // A charter that is too large is malformed, and its drafter needs to know what to cut.
    let next = Charter::new(terms).map_err(|error| match (error, excess) {
        (CharterError::Malformed(_), Err(it)) => FileError::new(cluster_file, it, Excess::REMEDY),
        (error, _) => refuse(&error),
    })?;
    Proposal::new(cluster.clone(), next)
        .map_err(|problem| FileError::new(cluster_file, problem, CORRECT))
}

/// Every validator that has had one of these `names`, and that the `next` charter does not list.
fn expelled(
    cluster: &Cluster,
    next: &Terms,
    names: &[String],
    cluster_file: &Path,
) -> Result<BTreeSet<NodeId>, FileError> {
    let charters = cluster.charters();
    let holders = charters.iter().flat_map(|it| &it.terms().seats).map(|it| &it.node);
    let former = holders.filter(|node| next.nodes().all(|it| it.0.id != node.id));
    let named = Vec::from_iter(former.filter(|node| names.contains(&node.operator.name)));
    match names.iter().find(|name| named.iter().all(|it| it.operator.name != **name)) {
        None => Ok(named.iter().map(|it| it.id).collect()),
        Some(name) => Err(FileError::new(
            cluster_file,
            format!("no validator called {name:?} leaves or has left"),
            "check the name, and take its seat away with --seat or --remove-seat",
        )),
    }
}

struct Draft<'a> {
    cluster_file: &'a Path,
    terms: Terms,
    mirrors: Vec<Mirror>,
    last_id: NodeId,
    used_ids: BTreeSet<NodeId>,
}

impl Draft<'_> {
    fn remove_seats(&mut self, change: &Change) -> Result<(), FileError> {
        let refuse =
            |problem: &str, remedy: &str| Err(FileError::new(self.cluster_file, problem, remedy));
        if !change.remove_seats.is_empty() && !change.add_seats.is_empty() {
            return refuse(
                "one charter cannot both add and remove seats",
                "give a newcomer a leaver's seat, with --seat",
            );
        }
        for seat in BTreeSet::from_iter(&change.remove_seats).into_iter().rev() {
            let last = self.terms.seats.len() - 1;
            if seat.index() != last {
                return refuse(
                    &format!("seat {seat} cannot be removed, since the last is seat {last}"),
                    "remove the last, and give a new node of its firm the leaver's seat with --seat",
                );
            }
            self.terms.seats.pop();
        }
        Ok(())
    }

    fn add_seats(&mut self, paths: &[PathBuf]) -> Result<(), FileError> {
        for path in paths {
            let Candidate::Newcomer { operator, addresses, keys } = Candidate::load(path)? else {
                return Err(FileError::new(
                    path,
                    "it is no new validator's",
                    "use a file that `tidelog charter enrol` wrote without --mirror",
                ));
            };
            let node = Node { id: self.new_id()?, operator, addresses };
            self.terms.seats.push(Seat { node, keys, coin_share: 0 });
        }
        Ok(())
    }

    fn change_seats(&mut self, seats: &[(ValidatorId, PathBuf)]) -> Result<(), FileError> {
        let (mut seats, n) = (seats.to_vec(), self.terms.seats.len());
        seats.sort();
        if let Some([_, (seat, path)]) = seats.array_windows().find(|[one, next]| one.0 == next.0) {
            return Err(FileError::new(path, format!("seat {seat} is given twice"), CORRECT));
        }
        for (seat, path) in seats {
            let refuse = |problem: &str, remedy: &str| Err(FileError::new(&path, problem, remedy));
            let Some(holder) = self.terms.seats.get(seat.index()).map(|it| it.node.clone()) else {
                return refuse(
                    &format!("there is no seat {seat}"),
                    &format!(
                        "give it one of the seats 0 to {}, in place of its holder, or use --add-seat",
                        n - 1
                    ),
                );
            };
            let (node, keys) = match Candidate::load(&path)? {
                Candidate::Rotation { cluster, node, keys }
                    if (cluster, node) == (self.terms.cluster, holder.id) =>
                {
                    (holder, keys)
                }
                Candidate::Rotation { .. } => {
                    let name = holder.operator.name;
                    let problem = format!("it is not the file of {name}, who holds seat {seat}");
                    return refuse(&problem, "name the seat of the validator that wrote it");
                }
                Candidate::Newcomer { operator, addresses, keys } => {
                    (Node { id: self.new_id()?, operator, addresses }, keys)
                }
                Candidate::Mirror { .. } => {
                    return refuse("it is a mirror's", "give it to --add-mirror");
                }
                Candidate::Shard { .. } => {
                    return refuse("it is a shard's", "give it to --add-shard");
                }
            };
            let seat = &mut self.terms.seats[seat.index()];
            if seat.keys == keys {
                let remedy = "leave it out, or have `tidelog charter rotate` write a new one";
                return refuse("its keys are in force already", remedy);
            }
            (seat.node, seat.keys) = (node, keys);
        }
        Ok(())
    }

    fn change_mirrors(&mut self, change: &Change) -> Result<(), FileError> {
        for name in &change.remove_mirrors {
            let place = self.mirrors.iter().position(|it| it.node.operator.name == *name);
            self.mirrors.remove(place.ok_or_else(|| unknown(self.cluster_file, "mirror", name))?);
        }
        for path in &change.add_mirrors {
            let Candidate::Mirror { operator, addresses, signing_key } = Candidate::load(path)?
            else {
                let remedy = "give it to --seat or --add-shard, or enrol the node with --mirror";
                return Err(FileError::new(path, "it is a validator's or a shard's", remedy));
            };
            let node = Node { id: self.new_id()?, operator, addresses };
            self.mirrors.push(Mirror::new(node, signing_key));
        }
        Ok(())
    }

    fn change_shards(&mut self, change: &Change) -> Result<(), FileError> {
        for name in &change.remove_shards {
            let is_named = |it: &mut Shard| it.node.operator.name == *name;
            let shards = self.mirrors.iter_mut().flat_map(|it| it.shards.extract_if(.., is_named));
            shards.last().ok_or_else(|| unknown(self.cluster_file, "shard", name))?;
        }
        for path in &change.add_shards {
            let Candidate::Shard { mirror, operator, addresses, signing_key } =
                Candidate::load(path)?
            else {
                let remedy = "use a file that `tidelog charter enrol --shard-of MIRROR` wrote";
                return Err(FileError::new(path, "it is no shard's", remedy));
            };
            let node = Node { id: self.new_id()?, operator, addresses };
            let own = self.mirrors.iter_mut().find(|it| it.node.operator.name == mirror);
            let shards = &mut own.ok_or_else(|| unknown(path, "mirror", &mirror))?.shards;
            shards.push(Shard { node, signing_key });
            shards.sort_by_key(|it| it.node.id);
        }
        Ok(())
    }

    /// Copies of the cluster file may differ in their addresses, so in the first charter a new one could not be
    /// told from the drafter's own way to a node ([`Cluster::locate`]).
    fn node_to_move(&mut self, name: &str) -> Result<&mut Node, FileError> {
        if self.terms.epoch == 1 {
            let problem =
                "until the first handover, addresses and contacts are settings of this file";
            let remedy = "have everybody edit it and reload, or first pass a charter without \
                          --peer, --client and --contact";
            return Err(FileError::new(self.cluster_file, problem, remedy));
        }
        let validators = self.terms.seats.iter_mut().map(|it| &mut it.node);
        let mut nodes = validators.chain(self.mirrors.iter_mut().flat_map(Mirror::nodes_mut));
        nodes
            .find(|it| it.operator.name == name)
            .ok_or_else(|| unknown(self.cluster_file, "node", name))
    }

    fn new_id(&mut self) -> Result<NodeId, FileError> {
        let used_up =
            || FileError::new(self.cluster_file, "no node id is left", "found a new cluster");
        if self.last_id == NodeId(u16::MAX) {
            self.last_id = NodeId(0);
        }
        let mut later = (self.last_id.0 + 1..=u16::MAX).map(NodeId);
        self.last_id = later.find(|id| !self.used_ids.contains(id)).ok_or_else(used_up)?;
        Ok(self.last_id)
    }
}

fn unknown(cluster_file: &Path, kind: &str, name: &str) -> FileError {
    let remedy = "use a name that `tidelog status` shows";
    FileError::new(cluster_file, format!("no {kind} is called {name:?}"), remedy)
}
