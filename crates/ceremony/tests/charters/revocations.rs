//! Expulsions, and the numbers with which a member could try to block later charters.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use tidelog_ceremony::charter::{Change, PayerChange, Proposal, cautions, differences};
use tidelog_ceremony::{MirrorChange, change_mirrors, enrol_mirror, enrol_payer};
use tidelog_core::{Account, Charter, KeyNumber, Node, NodeId, Payers, Protocol, Terms};

use crate::consortium::{Consortium, assert_refused};

fn expel(name: &str, change: Change) -> Change {
    Change { expel: vec![name.into()], ..change }
}

#[test]
fn a_charter_says_whether_a_leaver_is_expelled_and_can_expel_it_later() {
    let firms = Consortium::new();
    assert_refused(firms.draft(&expel("node-3", Change::default())), "leaves or has left");
    let replacement = firms.newcomer(3, "bank");
    let expulsion = firms.draft(&expel("node-3", replacement.clone())).unwrap();
    assert!(differences(&expulsion).concat().contains("node-3 (node 3) is expelled"));
    assert_refused(firms.bend(|it| it.protocol = Protocol::TIMED), "`extension`");
    assert_refused(firms.bend(|it| it.expel(&[NodeId(0)].into())), "`extension`");

    let farewell = firms.draft(&replacement).unwrap();
    assert!(cautions(&farewell).concat().contains("node-3 may still hand on"));
    firms.begin(&farewell);
    let later = firms.draft(&expel("node-3", Change::default())).unwrap();
    assert_eq!(later.next.terms().expelled(), [NodeId(3)].into());
    firms.begin(&later);
    assert_eq!(differences(&firms.draft(&Change::default()).unwrap()), [""; 0]);
}

fn give_account_1_the_last_number(terms: &mut Terms) {
    let mut payers = Vec::from(terms.payers.clone());
    payers[1].keys[1].number = KeyNumber(u16::MAX);
    terms.payers = Payers::new(payers).unwrap();
}

#[test]
fn a_key_with_the_last_number_is_refused_and_one_that_is_in_force_can_be_struck_off() {
    let firms = Consortium::new();
    let unchanged = firms.draft(&Change::default()).unwrap();
    assert_refused(firms.bend(give_account_1_the_last_number), "leap from 1 to 65535");

    // The commands of 0.3.0 took such a charter.
    let mut terms = unchanged.next.terms().clone();
    give_account_1_the_last_number(&mut terms);
    firms.begin(&Proposal { next: Charter::new(terms).unwrap(), ..unchanged });
    let payers = PayerChange { strike: vec![("1".into(), None)], ..PayerChange::default() };
    firms.begin(&firms.draft(&Change { payers, ..Change::default() }).unwrap());
    assert_eq!(
        Vec::from_iter(firms.cluster().payers().iter().map(|it| it.can_pay())),
        [true, false]
    );
}

#[test]
fn a_void_key_that_a_payer_has_listed_as_its_spare_blocks_no_strike() {
    let firms = Consortium::new();
    firms.draft(&Change::default()).unwrap();
    let planted = firms.bend(|terms| {
        let mut payers = Vec::from(terms.payers.clone());
        let void = tidelog_core::NumberedKey::void(payers[1].account, KeyNumber(2));
        payers[0].keys.push(void);
        terms.payers = Payers::new(payers).unwrap();
    });
    firms.begin(&planted.unwrap());
    let payers = PayerChange { strike: vec![("1".into(), None)], ..PayerChange::default() };
    let struck = firms.draft(&Change { payers, ..Change::default() }).unwrap();
    assert!(!struck.next.terms().payers.iter().last().unwrap().can_pay());
}

#[test]
fn no_mirror_can_use_up_the_ids_of_later_nodes() {
    let firms = Consortium::new();
    let file = firms.path("cluster.toml");
    let mut node = Node { id: NodeId(u16::MAX), ..firms.cluster().validators().remove(0) };
    (node.operator.name, node.addresses.peer) = ("greedy".into(), "greedy:7500".into());
    node.addresses.client = "https://greedy:7400".into();
    assert_refused(
        enrol_mirror(&firms.path("greedy"), &firms.path(""), &file, node),
        "at most 60000",
    );

    // 0.3.0 could list one.
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("id = 5\n", "id = 65535\n"))
        .unwrap();
    assert_refused(firms.draft(&Change::default()), "mirror-5 has the id 65535");
    let change = Change {
        remove_mirrors: vec!["mirror-5".into()],
        agree: Some(1),
        ..firms.newcomer(3, "bank")
    };
    assert_eq!(firms.draft(&change).unwrap().next.terms().last_node, NodeId(5));
}

#[test]
fn a_change_of_mirrors_keeps_the_mode_of_the_cluster_file_and_a_link_to_it() {
    let firms = Consortium::new();
    let (file, link) = (firms.path("cluster.toml"), firms.path("link.toml"));
    fs::set_permissions(&file, fs::Permissions::from_mode(0o604)).unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    change_mirrors(&link, &MirrorChange { agree: Some(1), ..MirrorChange::default() }).unwrap();
    assert_eq!(firms.cluster().mirrors.agree(), Some(1));
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o604);
}

#[test]
fn a_node_can_join_after_a_charter_with_the_last_id() {
    let firms = Consortium::new();
    let first = firms.draft(&firms.newcomer(3, "bank")).unwrap();
    let mut terms = first.next.terms().clone();
    (terms.seats[3].node.id, terms.last_node) = (NodeId(u16::MAX), NodeId(u16::MAX));
    firms.begin(&Proposal { next: Charter::new(terms).unwrap(), ..first });

    let second = firms.draft(&firms.newcomer(2, "other")).unwrap();
    let terms = second.next.terms();
    assert_eq!((terms.seats[2].node.id, terms.protocol), (NodeId(6), Protocol::CURRENT));
    for (id, protocol, cause) in [(3, Protocol::CURRENT, "has left"), (6, Protocol::TIMED, "must")]
    {
        let mut terms = terms.clone();
        terms.seats[2].node.id = NodeId(id);
        terms.amend(protocol, |_| ());
        let next = Charter::new(terms).unwrap();
        let retired = second.present.check_retired(second.cluster.charters()[0].terms(), &next);
        let refusal = second.present.check_successor(&next).and(retired).unwrap_err();
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
    firms.begin(&second);
}

#[test]
fn an_account_can_be_named_though_a_payers_name_is_its_number() {
    let firms = Consortium::new();
    let file = enrol_payer(&firms.path("1"), &firms.path(""), "1", 1, 1, &[]).unwrap().file;
    let payers = PayerChange { add: vec![file], ..PayerChange::default() };
    firms.begin(&firms.draft(&Change { payers, ..Change::default() }).unwrap());
    let strike = |given: &str| {
        let payers = PayerChange { strike: vec![(given.into(), None)], ..PayerChange::default() };
        firms.draft(&Change { payers, ..Change::default() })
    };
    assert_refused(strike("1"), "fits the accounts [1, 2]");
    for (given, struck) in [("#1", 1), ("payer-1#1", 1), ("1#2", 2)] {
        let next = strike(given).unwrap().next;
        let unable = next.terms().payers.iter().filter(|it| !it.can_pay());
        assert_eq!(Vec::from_iter(unable.map(|it| it.account.0)), [struck]);
    }
    let mut change = Change::default();
    change.key_retention.keep_at_least(Account(1), Duration::from_secs(7));
    let retention = firms.draft(&change).unwrap().next.terms().settings().key_retention;
    assert_eq!(retention.of(Account(1)), Duration::from_secs(7));
}
