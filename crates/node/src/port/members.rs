//! Which of the listed clients have lost their access together with their member.
//!
//! A node's key opens no client port. But an expelled firm's gateways and tools are listed at every other firm's, and
//! it must not take each of those operators to lock them out.

use std::collections::BTreeSet;

use tidelog_core::{Epoch, Keychain, NodeId, Terms, codec};

use super::config::ClientEntry;

/// The names of the validators, mirrors and payers.
pub struct Members {
    present: BTreeSet<String>,
    former: BTreeSet<String>,
}

impl Members {
    /// As of `epoch`. A node keeps every name that it has had. This node, `me`, always counts as present, so that a
    /// leaver's operator can still see when to switch it off.
    pub fn of(epoch: &Epoch, keychain: &dyn Keychain, me: NodeId) -> Self {
        let newest = epoch.charter.terms();
        let stay = BTreeSet::from_iter(newest.nodes().map(|(node, _)| node.id).chain([me]));
        let payers = newest.payers.iter().filter(|it| !it.keys.is_empty());
        let mut members =
            Self { present: payers.map(|it| it.name.clone()).collect(), former: BTreeSet::new() };
        let later =
            epoch.handovers.iter().filter_map(|it| codec::decode::<Terms>(&it.proof.charter).ok());
        for terms in later.chain([keychain.founding().terms().clone()]) {
            for (node, _) in terms.nodes() {
                let names = if stay.contains(&node.id) {
                    &mut members.present
                } else {
                    &mut members.former
                };
                names.insert(node.operator.name.clone());
            }
        }
        members
    }

    /// An entry that names its member is admitted only while that is one. Any other is, unless it has the name
    /// of a node that has left.
    pub fn admit(&self, client: &ClientEntry) -> bool {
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
