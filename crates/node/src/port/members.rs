//! Whom the charters admit by their keys, and which of the listed clients they keep out: those of a
//! former member, and those whose token was not made for this node.
//!
//! A node's key opens no client port. But an expelled firm's gateways and tools are listed at every other firm's, and
//! it must not take each of those operators to lock them out.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidelog_api::key_in_token;
use tidelog_core::{Charter, Cluster, Digest, MemberKey, NodeId, Party, Protocol, Verifier};

use super::config::ClientEntry;

/// The names of the validators, mirrors and payers, and this node's place among them.
#[derive(Default)]
pub struct Members {
    present: BTreeSet<String>,
    former: BTreeSet<String>,
    /// The keys of the payers and parties, with their names. A party never leaves the charter, so
    /// the key of one that [is shut out](is_shut_out) is left out here.
    pub(super) keys: Vec<(String, MemberKey)>,
    /// Whether a key that no entry covers is admitted. In a cluster that is older than rule Y7, a
    /// list may keep a firm out by lacking it, and the log is in the clear.
    pub(super) admits_unlisted_keys: bool,
    /// Every signing key that this node has had, in hex, unless it is a founding validator.
    own_keys: Option<BTreeSet<String>>,
}

impl Members {
    /// As of the newest epoch of `cluster`, or of the `proven` charter if that is later.
    ///
    /// A node keeps every name that it has had. This node, `me`, always counts as present,
    /// also if only a `coming` charter lists it, so that the operator of a leaver or a newcomer can see its status.
    pub(crate) fn of(
        cluster: &Cluster,
        proven: &Arc<Charter>,
        coming: Option<&Charter>,
        me: NodeId,
    ) -> Self {
        let mut charters = cluster.charters();
        charters.extend((proven.terms().epoch > cluster.epoch()).then(|| proven.clone()));
        let newest = charters.last().expect("the founding charter is one").terms();
        let unchartered = cluster.mirrors.nodes().filter(|_| newest.epoch == 0);
        let present = newest.nodes().chain(unchartered).map(|it| it.0);
        let stay = BTreeSet::from_iter(present.map(|node| node.id).chain([me]));
        let mut members = Self { former: cluster.former_mirror_names.clone(), ..Self::default() };
        for payer in newest.payers.iter() {
            let names = if payer.can_pay() { &mut members.present } else { &mut members.former };
            names.insert(payer.name.clone());
        }
        let own = coming.into_iter().flat_map(|it| it.terms().nodes()).filter(|it| it.0.id == me);
        let chartered = charters.iter().flat_map(|it| it.terms().nodes()).chain(own);
        let mut own_keys = BTreeSet::new();
        for (node, key) in chartered.chain(cluster.mirrors.nodes()) {
            own_keys.extend((node.id == me).then(|| Digest(*key).to_string()));
            let names =
                if stay.contains(&node.id) { &mut members.present } else { &mut members.former };
            names.insert(node.operator.name.clone());
        }
        let rules = charters[charters.len() - 1].signers().rules();
        for payer in rules.payers.iter() {
            let keys = payer.keys.iter().map(|it| MemberKey::Payer(it.public));
            members.keys.extend(keys.map(|key| (payer.name.clone(), key)));
        }
        for party in rules.parties.iter() {
            let key = (party.name.clone(), MemberKey::View(party.view_key));
            members.keys.extend((!is_shut_out(party, &charters)).then_some(key));
        }
        members.admits_unlisted_keys = charters[0].terms().protocol >= Protocol::TIMESTAMPED;
        let is_founder = charters[0].terms().seats.iter().any(|it| it.node.id == me);
        members.own_keys = (!is_founder).then_some(own_keys);
        members
    }

    /// Which tokens this node may admit. A client with an old cluster file shows a token that names
    /// no key to whoever had this node's seat, number or name before. So that must open nothing here.
    pub(super) fn token_filter(&self) -> impl Fn(&str) -> bool + use<> {
        let own_keys = self.own_keys.clone();
        move |token| {
            let is_own =
                |keys: &BTreeSet<_>| key_in_token(token).is_some_and(|it| keys.contains(it));
            own_keys.as_ref().is_none_or(is_own)
        }
    }

    fn has_left(&self, name: &str) -> bool {
        self.former.contains(name) && !self.present.contains(name)
    }

    /// An entry that names its member is admitted only while that is one. Any other is, unless it has the name
    /// of a node that has left, or of a payer that is struck off.
    pub(super) fn admit(&self, client: &ClientEntry) -> bool {
        let is_admitted = match &client.member {
            Some(member) => self.present.contains(member),
            None => !self.has_left(&client.name),
        };
        if !is_admitted {
            let (name, member) = (&client.name, client.member.as_ref().unwrap_or(&client.name));
            tracing::info!(
                "client {name:?} has no access, since the charter does not list {member:?}"
            );
        }
        is_admitted
    }
}

/// Whether `party` is a payer whose signing keys are all struck off, or has no account and was
/// expelled. Only the expulsions of 0.4.0 need the second, since they did not strike its view key off.
fn is_shut_out(party: &Party, charters: &[Arc<Charter>]) -> bool {
    let terms = || charters.iter().map(|it| it.terms());
    let payers = terms().next_back().into_iter().flat_map(|it| it.payers.iter());
    let accounts = Vec::from_iter(payers.filter(|it| it.name == party.name));
    if !accounts.is_empty() {
        return !accounts.iter().any(|it| it.can_pay());
    }
    let holders = terms().flat_map(|it| &it.seats).map(|it| &it.node);
    let namesakes =
        BTreeSet::from_iter(holders.filter(|it| it.operator.name == party.name).map(|it| it.id));
    !namesakes.is_empty()
        && charters.iter().any(|it| {
            it.terms().expelled().iter().any(|id| namesakes.contains(id))
                && it
                    .signers()
                    .rules()
                    .parties
                    .get(&party.name)
                    .is_some_and(|then| then.view_key == party.view_key)
        })
}
