//! Which of the listed clients have lost their access together with their member.
//!
//! A node's key opens no client port. But an expelled firm's gateways and tools are listed at every other firm's, and
//! it must not take each of those operators to lock them out.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidelog_core::{Charter, NodeId};

use super::config::ClientEntry;

/// The names of the validators, mirrors and payers.
#[derive(Default)]
pub struct Members {
    present: BTreeSet<String>,
    former: BTreeSet<String>,
}

impl Members {
    /// As of the last of `charters`. A node keeps every name that it has had. This node, `me`, always counts as present,
    /// also if only a `coming` charter lists it, so that the operator of a leaver or a newcomer can see its status.
    pub(crate) fn of(charters: &[Arc<Charter>], coming: Option<&Charter>, me: NodeId) -> Self {
        let newest = charters.last().expect("the founding charter is one").terms();
        let stay = BTreeSet::from_iter(newest.nodes().map(|(node, _)| node.id).chain([me]));
        let mut members = Self::default();
        for payer in newest.payers.iter() {
            let names = if payer.can_pay() { &mut members.present } else { &mut members.former };
            names.insert(payer.name.clone());
        }
        let own = coming.into_iter().flat_map(|it| it.terms().nodes()).filter(|it| it.0.id == me);
        for (node, _) in charters.iter().flat_map(|it| it.terms().nodes()).chain(own) {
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
