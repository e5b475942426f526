//! However long the lists of a charter get, every key in them can be replaced.

use std::path::PathBuf;

use tidelog_ceremony::charter::{Change, PartyChange, PayerChange};
use tidelog_ceremony::{enrol_payer, gather_payers, new_view_key};
use tidelog_core::{Parties, Party, Payers, Protocol, ViewKey};
use tidelog_node::found::add_payers;

use crate::consortium::{Consortium, assert_refused};

const FULL: &str = "must keep room to replace their keys";

/// The file of the party `name`, which lists so many of the longest topics.
fn party(firms: &Consortium, name: &str, topics: usize) -> PathBuf {
    let topics = Vec::from_iter((0..topics).map(|it| format!("{:x<64}", format!("-{name}-{it}-"))));
    new_view_key(&firms.path(name), &firms.path(""), name, &topics).unwrap().file
}

fn listing(parties: impl IntoIterator<Item = PathBuf>) -> Change {
    let parties = PartyChange { parties: Vec::from_iter(parties), refuse_other_topics: None };
    Change { parties, ..Change::default() }
}

#[test]
fn after_the_last_party_that_fits_every_kind_of_key_can_be_replaced() {
    let firms = Consortium::new();
    let banks = (0..60).map(|it| party(&firms, &format!("bank-{it}"), 64));
    let payers = ["payer-0", "payer-1"].map(|it| party(&firms, it, 0));
    let mut files = Vec::from_iter(banks.chain(payers));
    for topics in [64, 16, 4, 1, 0] {
        let refusal = (0..).find_map(|number| {
            files.push(party(&firms, &format!("late-{topics}-{number}"), topics));
            firms.draft(&listing(files.clone())).err()
        });
        assert!(refusal.unwrap().to_string().contains(FULL));
        files.pop();
    }
    firms.begin(&firms.draft(&listing(files)).unwrap());

    let (folder, spares) = (firms.path("new"), Payers::MAX_KEYS as u8 - 1);
    let keys = enrol_payer(&folder, &folder, "payer-0", 1, spares, &[]).unwrap().file;
    let payers = PayerChange { replace: vec![("payer-0".into(), keys)], ..PayerChange::default() };
    let mirror = firms.enrol("a-mirror-with-a-longer-name", true);
    for change in [
        Change { payers, ..Change::default() },
        listing([party(&firms, "bank-0", 0)]),
        firms.rotation(0),
        Change { expel: vec!["node-3".into()], ..firms.newcomer(3, "a-firm-with-a-longer-name") },
        Change {
            remove_mirrors: vec!["mirror-4".into()],
            add_mirrors: vec![mirror],
            ..Change::default()
        },
    ] {
        firms.draft(&change).unwrap();
    }
    // An approver refuses the same, whatever its drafter has checked.
    let longer = firms.bend(|terms| {
        let node = &mut terms.seats[0].node;
        node.operator.contact = "x".repeat(200);
        node.addresses.peer = format!("{}:1", vec!["x".repeat(60); 4].join("."));
    });
    assert_refused(longer, FULL);
}

#[test]
fn payers_and_parties_that_would_fill_a_charter_are_not_added_to_a_cluster_file() {
    let firms = Consortium::new();
    let file = firms.path("cluster.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    let mut table: toml::Table = text.parse().unwrap();
    table.remove("payer");
    std::fs::write(&file, table.to_string()).unwrap();
    (0..64).for_each(|it| drop(party(&firms, &format!("bank-{it}"), 64)));
    let (payers, parties) = gather_payers(&firms.path("")).unwrap();
    assert_refused(add_payers(&file, &payers, &parties), FULL);
}

#[test]
fn founders_whose_topics_overfill_a_charter_can_merge_them() {
    let banks = (0..70).map(|it| format!("bank-{it}"));
    let party = |name: String| {
        let topics = (0..64).map(|it| format!("{:x<64}", format!("-{name}-{it}-"))).collect();
        let view_key = ViewKey { party: name.clone(), secret: rand::random() }.public();
        Party { name, view_key, topics }
    };
    let parties = banks.chain(["payer-0".into(), "payer-1".into()]).map(party);
    let firms = Consortium::listing(Protocol::CURRENT, Parties::new(parties, false).unwrap());
    assert_refused(firms.draft(&firms.rotation(0)), "ends in `*`");
    let merged = (0..10).map(|it| {
        let (name, topics) = (format!("bank-{it}"), [format!("-bank-{it}-*")]);
        new_view_key(&firms.path(&name), &firms.path(""), &name, &topics).unwrap().file
    });
    firms.draft(&Change { seats: firms.rotation(0).seats, ..listing(merged) }).unwrap();
}
