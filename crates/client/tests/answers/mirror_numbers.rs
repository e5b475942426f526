//! Mirrors whose ids are also the numbers of seats, as they are once charters have added those.

use tidelog_client::{Client, Options};
use tidelog_core::{Mirror, Mirrors, Node, NodeId};

use crate::changing_cluster::ChangingCluster;
use crate::report::attester;

#[tokio::test]
async fn a_client_has_a_way_to_each_mirror_whatever_their_ids_are() {
    let mut file = ChangingCluster::start(0).files[0].clone();
    let ids = [1, 2, 3, u16::MAX - 3, u16::MAX - 2, u16::MAX];
    let mirror = |(key, id)| Mirror {
        shards: Vec::new(),
        node: Node { id: NodeId(id), ..file.validators().remove(0) },
        signing_key: attester(key).key,
    };
    file.mirrors = Mirrors::new((10..).zip(ids).map(mirror).collect(), 6).unwrap();
    assert_eq!(Client::of(file, Options::default()).unwrap().traffic().len(), 4 + ids.len());
}
