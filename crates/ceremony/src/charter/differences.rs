//! What a charter changes, in sentences for the operator who is to approve it.
//!
//! Each type is taken apart field by field, so that no change can go unmentioned. Names have only letters,
//! digits, `-` and `_`. All other text is escaped, since the drafter has chosen it.

use std::collections::BTreeSet;
use std::fmt::Display;

use tidelog_core::{
    Addresses, Digest, Mirrors, Node, NumberedKey, Operator, Payers, Protocol, Seat, Shard, Terms,
};

use super::proposal::Proposal;
use super::{party_changes, retention};

/// A line for each change that `proposal` makes.
pub fn differences(proposal: &Proposal) -> Vec<String> {
    // The rules of succession leave no choice in the first four, and the first leader lasts only a moment.
    let Terms {
        cluster: _,
        epoch: _,
        previous: _,
        last_node: _,
        first_leader: _,
        seats: _,
        protocol,
        window,
        leader_views,
        coin_key,
        payers,
        mirrors,
        keep_from,
        extension,
    } = proposal.next.terms();
    let (old, mut lines) = (proposal.present.terms(), Lines::default());
    for (seat, old, new) in proposal.seats() {
        lines.seat(&format!("Seat {seat}"), old, new);
    }
    for (seat, new) in proposal.added_seats() {
        lines.new_node(&format!("Seat {seat} is added for"), &new.node, new.keys.signing_key);
    }
    for (seat, old) in proposal.removed_seats() {
        lines.0.push(format!("Seat {seat} is removed, and {} leaves.", old.node.operator.name));
    }
    let (before, after) = (proposal.thresholds(), proposal.next_thresholds());
    lines.field("The number of seats", before.n, after.n);
    lines.field("The number of faults that the log bears", before.f, after.f);
    lines.field("The quorum", before.q, after.q);
    lines.mirrors(proposal.present_mirrors(), mirrors);
    lines.payers(&old.payers, payers);
    lines.0.extend(party_changes::differences(old, proposal.next.terms()));
    lines.0.extend(retention::differences(old, proposal.next.terms()));
    lines.field("The protocol", old.protocol.0, protocol.0);
    lines.field("`window`", old.window, *window);
    lines.field("`leader_views`", old.leader_views, *leader_views);
    lines.field("`keep_from`", old.keep_from, *keep_from);
    lines.field("The hash of the coin's key", Digest::of(&old.coin_key), Digest::of(coin_key));
    lines.0.extend(expelled(proposal).iter().map(|Node { id, operator, .. }| {
        format!(
            "{} (node {id}) is expelled: the members will take nothing more from its key.",
            operator.name
        )
    }));
    if !Protocol::KNOWN.contains(protocol) {
        lines.field("The hash of `extension`", Digest::of(&old.extension), Digest::of(extension));
    }
    lines.0
}

/// The validators that `proposal` expels, as they were last listed.
fn expelled(proposal: &Proposal) -> Vec<Node> {
    let charters = proposal.cluster.charters();
    let holders = || charters.iter().rev().flat_map(|it| &it.terms().seats).map(|it| &it.node);
    let ids = proposal.next.terms().expelled().into_iter();
    ids.filter_map(|id| holders().find(|it| it.id == id).cloned()).collect()
}

/// What becomes of the validators that leave.
fn leavers(proposal: &Proposal) -> Vec<String> {
    let (next, mut lines) = (proposal.next.terms(), Vec::new());
    for Seat { node, .. } in &proposal.present.terms().seats {
        if next.nodes().all(|it| it.0.id != node.id) && !next.expelled().contains(&node.id) {
            lines.push(format!(
                "{0} may still hand on what it has accepted, so its key can put a limited amount of plain bytes in \
                 the log. If it is not trusted or that key is stolen, draft again with `--expel {0}`.",
                node.operator.name
            ));
        }
    }
    for Node { operator: Operator { name, .. }, .. } in expelled(proposal) {
        lines.push(format!(
            "Transactions that {name} has accepted and not saved are dropped, so their clients must send them again."
        ));
        lines.push(format!(
            "No charter says which payers and parties belong to the firm of {name}. Each keeps its access to client \
             ports unless all its keys are struck off, with `--strike-key NAME=all`."
        ));
    }
    lines
}

#[derive(Default)]
struct Lines(Vec<String>);

impl Lines {
    fn field<T: PartialEq + Display>(&mut self, what: &str, old: T, new: T) {
        self.0.extend((old != new).then(|| format!("{what} changes from {old} to {new}.")));
    }

    /// The number of its share can change only with the coin's key, and its voting key only with its signing key.
    fn seat(&mut self, seat: &str, old: &Seat, Seat { node, keys, coin_share: _ }: &Seat) {
        let holder = &old.node.operator.name;
        if node.id == old.node.id {
            let keys = [old.keys.signing_key, keys.signing_key];
            self.same_node(&format!("{seat} ({holder})"), [&old.node, node], keys);
        } else {
            self.new_node(&format!("{seat} passes from {holder} to"), node, keys.signing_key);
        }
    }

    fn same_node(&mut self, who: &str, [old, new]: [&Node; 2], [old_key, key]: [[u8; 32]; 2]) {
        self.field(&format!("{who}: its name"), &old.operator.name, &new.operator.name);
        for ((field, old), (_, new)) in details(old, old_key).into_iter().zip(details(new, key)) {
            self.field(&format!("{who}: its {field}"), old, new);
        }
    }

    fn new_node(&mut self, opening: &str, node: &Node, key: [u8; 32]) {
        self.0
            .push(format!("{opening} {}, a new node with the id {}:", node.operator.name, node.id));
        self.0.extend(details(node, key).map(|(field, value)| format!("    {field:7} {value}")));
    }

    fn mirrors(&mut self, old: &Mirrors, new: &Mirrors) {
        let gone = old.iter().filter(|old| new.iter().all(|it| it.node.id != old.node.id));
        self.0.extend(gone.map(|it| format!("The mirror {} is removed.", it.node.operator.name)));
        for mirror in new.iter() {
            match old.iter().find(|it| it.node.id == mirror.node.id) {
                Some(old) => self.same_node(
                    &format!("The mirror {}", old.node.operator.name),
                    [&old.node, &mirror.node],
                    [old.signing_key, mirror.signing_key],
                ),
                None => self.new_node("The mirrors gain", &mirror.node, mirror.signing_key),
            }
            let (name, earlier) = (&mirror.node.operator.name, old.of_node(mirror.node.id));
            let earlier = earlier.map_or(&[][..], |it| &it.shards);
            let gone = earlier
                .iter()
                .filter(|old| mirror.shards.iter().all(|it| it.node.id != old.node.id));
            self.0.extend(
                gone.map(|it| format!("The shard {} of {name} is removed.", it.node.operator.name)),
            );
            for Shard { node, signing_key } in &mirror.shards {
                match earlier.iter().find(|it| it.node.id == node.id) {
                    Some(old) => self.same_node(
                        &format!("The shard {}", old.node.operator.name),
                        [&old.node, node],
                        [old.signing_key, *signing_key],
                    ),
                    None => self.new_node(
                        &format!("The mirror {name} gains the shard"),
                        node,
                        *signing_key,
                    ),
                }
            }
        }
        self.field("`agree`", old.agree().unwrap_or(0), new.agree().unwrap_or(0));
    }

    fn payers(&mut self, old: &Payers, new: &Payers) {
        for payer in new.iter() {
            let who = format!("Account {} ({})", payer.account, payer.name);
            let before = old.iter().find(|it| it.account == payer.account);
            if before.is_none() {
                self.0.push(match old.iter().any(|it| it.name == payer.name) {
                    true => format!("{who} is added, and pays in the name of an existing payer."),
                    false => format!("{who} is added, for a new payer."),
                });
            }
            let before = before.map_or(&[][..], |it| &it.keys);
            let struck = before.iter().filter(|key| !payer.keys.contains(key));
            self.0.extend(
                struck.map(|key| format!("{who} loses key {}: {}", key.number, key.public)),
            );
            for key in payer.keys.iter().filter(|key| !before.contains(key)) {
                self.0.push(match *key == NumberedKey::void(payer.account, key.number) {
                    true => format!("{who} gains key {}, with which nobody can sign.", key.number),
                    false => format!("{who} gains key {}: {}", key.number, key.public),
                });
            }
        }
    }
}

fn details(node: &Node, key: [u8; 32]) -> [(&'static str, String); 4] {
    let Node { id: _, operator: Operator { name: _, contact }, addresses } = node;
    let Addresses { peer, client } = addresses;
    [
        ("key", Digest(key).to_string()),
        ("peer", peer.escape_default().to_string()),
        ("client", client.escape_default().to_string()),
        ("contact", format!("{contact:?}")),
    ]
}

/// What those changes cost, or ask of the operators.
pub fn cautions(proposal: &Proposal) -> Vec<String> {
    let (terms, mut lines) = (proposal.next.terms(), Vec::new());
    let f = proposal.thresholds().f;
    for (seat, old, new) in proposal.seats().filter(|(_, old, new)| old.keys != new.keys) {
        let (leaver, holder) = (&old.node.operator.name, &new.node.operator.name);
        lines.push(format!(
            "Seat {seat} counts among the f = {f} faults until {holder} has restored its chunks."
        ));
        if old.node.id != new.node.id && !proposal.has_new_coin() {
            lines.push(format!(
                "{holder} gets its share of the coin from the approval of {leaver}, with `tidelog \
                 charter inherit`. Without one it votes, but counts among the faults in \
                 asynchronous views, on which the log relies when its leaders fail."
            ));
        }
    }
    lines.extend(leavers(proposal));
    lines.extend(party_changes::cautions(proposal.present.terms(), terms));
    lines.extend(retention::cautions(proposal.present.terms(), terms));
    if proposal.next_thresholds() != proposal.thresholds() {
        lines.push(format!(
            "Every seat must then restore a chunk of each earlier batch. Until all have, those batches \
             bear only {f} faults among today's seats, and leavers must keep running."
));
        lines.push("Another number of seats takes a new coin. Unless that is done, make it before approving: see `tidelog found deal --charter`.".into());
    }
    let exposed = exposed_shares(proposal);
    if exposed > f {
        lines.push(format!(
            "{exposed} shares of the coin will have been held with former keys, which is more than \
             f. Make a new coin before approving: see `tidelog found deal --charter`."
        ));
    }
    let before = proposal.present_mirrors();
    if before.agree().is_none() && terms.mirrors.agree().is_some() {
        lines.push("With `agree`, validators stop downloading the log, and readers need access to the mirrors.".into());
    }
    let kept = terms.mirrors.iter().filter(|new| before.iter().any(|it| it.node.id == new.node.id));
    if terms.mirrors.agree() > Some(kept.count()) {
        lines.push("Reads by topic will wait until the new mirrors have caught up.".into());
    }
    if terms.protocol > proposal.present.terms().protocol.max(Protocol::EXPELLING) {
        let version = terms.protocol.0;
        lines.push(match proposal.is_cut_over() {
            true => format!(
                "This is a cut-over: every program of the earlier release stops at this charter, and nobody can go \
                 back. Saving pauses until {} validators and a gateway run this release. Approve only once every \
                 operator has armed `tidelog charter wait --protocol {version}`, since anybody with enough approvals can begin.",
                proposal.thresholds().q
            ),
            false => format!("This release does not speak protocol {version}, and cannot approve it."),
        });
    }
    lines
}

/// How many seats will have changed their keys since the next charter's coin was made (rule H8).
fn exposed_shares(proposal: &Proposal) -> usize {
    let (next, charters) = (proposal.next.terms(), proposal.cluster.charters());
    let earlier = charters.iter().map(|it| it.terms());
    let earlier = earlier.filter(|it| it.epoch < next.epoch && it.coin_key == next.coin_key);
    let seats = earlier.flat_map(|it| it.seats.iter().zip(&next.seats));
    BTreeSet::from_iter(seats.filter(|(old, new)| old.keys != new.keys).map(|it| it.1.coin_share))
        .len()
}
