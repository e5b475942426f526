//! The `[[handover]]` and `[[address]]` tables of a cluster file.

use std::path::Path;
use std::sync::Arc;

use tidelog_core::*;

use crate::epochs::*;

fn parse(text: &str) -> Result<Cluster, FileError> {
    Cluster::parse(Path::new("cluster.toml"), text)
}

/// The founding file, in which validators 0 and 1 are reached by a proxy, and the same after two handovers. The
/// second moves validator 1.
fn files() -> (String, Cluster) {
    let Epochs { founding, secrets } = Epochs::new();
    let (addresses, operators) = (0..4).map(node).map(|it| (it.addresses, it.operator)).unzip();
    let text = Cluster::new(founding.signers().clone(), addresses, operators).to_toml();
    let text = text.replace("node-0:7500", "proxy:1").replace("node-1:7500", "proxy:2");
    let mut cluster = parse(&text).unwrap();
    for peer in ["node-1:7500", "moved:7500"] {
        let mut terms = cluster.charter().draft_next();
        (0..4).for_each(|id| terms.seats[id].node = node(id as u16));
        terms.seats[1].node.addresses.peer = peer.into();
        let proof = handover(&cluster.charter(), &secrets, &Charter::new(terms).unwrap());
        cluster.follow(Arc::new(Handover { proof, accounts: Accounts::default() })).unwrap();
    }
    (text, cluster)
}

#[test]
fn a_founder_is_where_the_file_says_until_a_charter_moves_it_and_an_address_table_always_holds() {
    let (founding, cluster) = files();
    let peers = |text: &str| {
        let again = parse(&parse(text).unwrap().to_toml()).unwrap();
        Vec::from_iter(again.validators().into_iter().map(|it| it.addresses.peer))
    };
    let text = founding.trim_end().replace('\n', "\r\n") + &cluster.handover_tables(0);
    assert_eq!(peers(&text), ["proxy:1", "moved:7500", "node-2:7500", "node-3:7500"]);
    let table = "[[address]]\nid = 1\npeer = 'vpn:1'\nclient = 'https://vpn:2'\n";
    assert_eq!(peers(&(text.clone() + table))[1], "vpn:1");
    assert!(parse(&(text + table + table)).unwrap_err().problem.contains("two `[[address]]`"));
}

#[test]
fn a_handover_that_is_missing_or_false_is_named() {
    let (founding, cluster) = files();
    let refusal = |tables: String| parse(&(founding.clone() + &tables)).unwrap_err().problem;
    let second = cluster.handover_tables(1);
    assert!(refusal(second.clone()).contains("that of epoch 1 must come here"));
    assert!(refusal(second.replace("epoch = 2", "epoch = 1")).contains("of epoch 1 is refused"));
}

#[test]
fn an_added_seat_can_have_rates_of_its_own_which_peers_compare() {
    let table =
        |seat| format!("\n[[added_seat]]\nseat = {seat}\nquota = {{ bytes_per_s = 5000 }}\n");
    let (text, usual) = files();
    let with = |tables: String| parse(&(text.clone() + &tables));
    let [fifth, sixth] = [4, 5].map(|it| parse(&with(table(it)).unwrap().to_toml()).unwrap());
    assert_eq!(fifth.committee.rules().quota(ValidatorId(4)).bytes_per_s, 5000);
    let [usual, fifth, sixth] =
        [usual, fifth, sixth].map(|it| it.committee.rules().quotas_digest(Thresholds::of(4)));
    assert!(usual != fifth && fifth != sixth);
    for tables in [table(3), table(1000), table(4).repeat(2)] {
        assert!(with(tables).err().unwrap().problem.contains("`[[added_seat]]`"));
    }
}
