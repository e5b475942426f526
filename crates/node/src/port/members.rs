//! Which of the listed clients have lost their access together with their member.
//!
//! A node's key opens no client port. But an expelled firm's gateways and tools are listed at every other firm's, and
//! it must not take each of those operators to lock them out.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidelog_core::{Charter, Cluster, NodeId};

use super::config::ClientEntry;

/// The names of the validators, mirrors and payers.
#[derive(Default)]
pub struct Members {
    present: BTreeSet<String>,
    former: BTreeSet<String>,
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
        let unchartered = cluster.mirrors.iter().filter(|_| newest.epoch == 0);
        let present = newest.nodes().map(|it| it.0).chain(unchartered.map(|it| &it.node));
        let stay = BTreeSet::from_iter(present.map(|node| node.id).chain([me]));
        let mut members = Self { former: cluster.former_mirror_names.clone(), ..Self::default() };
        for payer in newest.payers.iter() {
            let names = if payer.can_pay() { &mut members.present } else { &mut members.former };
            names.insert(payer.name.clone());
        }
        let own = coming.into_iter().flat_map(|it| it.terms().nodes()).filter(|it| it.0.id == me);
        let chartered = charters.iter().flat_map(|it| it.terms().nodes()).chain(own).map(|it| it.0);
        for node in chartered.chain(cluster.mirrors.iter().map(|it| &it.node)) {
            let names =
                if stay.contains(&node.id) { &mut members.present } else { &mut members.former };
            names.insert(node.operator.name.clone());
        }
        members
    }

    /// An entry that names its member is admitted only while that is one. Any other is, unless it has the name
    /// of a node that has left, or of a payer that is struck off.
    pub(super) fn admit(&self, client: &ClientEntry) -> bool {
        let is_admitted = match &client.member {
            Some(member) => self.present.contains(member),
            None => self.present.contains(&client.name) || !self.former.contains(&client.name),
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
