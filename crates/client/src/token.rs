//! Tokens that say which node they are for.
//!
//! A seat's number and a name pass from one firm to another, so an old cluster file can lead to the wrong one. A signing
//! key does not. A token therefore begins with a key of its node, and is good through all later keys of that node.
//!
//! A client cannot know where a token without a key may go. So only a founding validator, whose seat
//! nobody has held before it, admits such a token.

use std::collections::BTreeSet;

use tidelog_api::{key_in_token, token_for};
use tidelog_core::{Cluster, Digest, NodeId};

/// A new random token for the node with this public signing `key`. `cluster` need not list that yet.
pub fn new_token(cluster: &Cluster, key: [u8; 32]) -> String {
    let (keys, key) = (keys_ever(cluster), Digest(key));
    let node = keys.iter().find(|it| it.1 == key).map(|it| it.0);
    // Every cluster file that has the node has its first key.
    let first = keys.iter().find(|it| Some(it.0) == node).map_or(key, |it| it.1);
    token_for(first, Digest(rand::random()))
}

/// The nodes of any epoch of `cluster` that have had the key in `token`, or `None` if that has no key.
pub(crate) fn nodes_of(token: &str, cluster: &Cluster) -> Option<BTreeSet<NodeId>> {
    let named = key_in_token(token)?;
    let keys = keys_ever(cluster).into_iter();
    Some(keys.filter(|(_, key)| named == key.to_string()).map(|it| it.0).collect())
}

/// Each node's keys, oldest first.
fn keys_ever(cluster: &Cluster) -> Vec<(NodeId, Digest)> {
    let charters = cluster.charters();
    let chartered = charters.iter().flat_map(|it| it.terms().nodes());
    let mirrors = cluster.mirrors.nodes();
    mirrors.chain(chartered).map(|(node, key)| (node.id, Digest(*key))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_names_its_key_whatever_stands_before_it() {
        let key = Digest::of(b"key");
        let token = tidelog_api::token_for(key, Digest::of(b"secret"));
        for before in ["", " ", "\"", "Bearer ", "TOKEN=", "\u{feff}"] {
            assert_eq!(key_in_token(&format!("{before}{token}")), Some(&*key.to_string()));
        }
        assert_eq!(key_in_token("made-by-hand"), None);
    }
}
