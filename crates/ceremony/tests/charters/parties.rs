//! Drafts that change who can read which payments (rule Y1).

use std::path::PathBuf;

use tidelog_ceremony::charter::{Change, PartyChange, PayerChange, cautions, differences};
use tidelog_ceremony::{enrol_payer, new_view_key};
use tidelog_core::ViewKeyFile;

use crate::consortium::{Consortium, assert_refused};

fn party(firms: &Consortium, name: &str, topics: &[&str]) -> PathBuf {
    let topics = Vec::from_iter(topics.iter().map(|it| (*it).into()));
    new_view_key(&firms.path(name), &firms.path(""), name, &topics).unwrap().file
}

fn listing(parties: impl Into<Vec<PathBuf>>) -> Change {
    let parties = PartyChange { parties: parties.into(), refuse_other_topics: None };
    Change { parties, ..Change::default() }
}

fn adding(firms: &Consortium, name: &str, accounts: u16) -> Change {
    let enrolled = enrol_payer(&firms.path(name), &firms.path(""), name, accounts, 1, &[]);
    let payers = PayerChange { add: vec![enrolled.unwrap().file], ..PayerChange::default() };
    Change { payers, ..Change::default() }
}

#[test]
fn only_a_party_file_turns_sealing_on_and_then_every_new_payer_is_a_party() {
    let firms = Consortium::new();
    let acme = adding(&firms, "acme", 2);
    assert!(firms.draft(&acme).unwrap().next.terms().settings().parties.is_empty());
    let first =
        firms.draft(&listing(["payer-0", "payer-1"].map(|it| party(&firms, it, &[])))).unwrap();
    assert!(first.next.terms().settings().parties.refuses_other_topics());
    assert!(cautions(&first).concat().contains("no charter can undo that"));
    firms.begin(&first);

    assert_eq!(differences(&firms.draft(&Change::default()).unwrap()), [""; 0]);
    let parties = firms.draft(&acme).unwrap().next.terms().settings().parties;
    let keys =
        |folder: &str| ViewKeyFile::read(&firms.path(folder).join("view.keys")).unwrap().keys;
    assert_eq!(
        (parties.changed_in(), parties.get("acme").unwrap().view_key),
        (2, keys("acme")[0].public())
    );
    party(&firms, "acme", &[]);
    assert_eq!(keys("acme").len(), 2);
    assert_eq!([keys("acme/account-0"), keys("acme/account-1")], [keys("acme"), keys("acme")]);
}

#[test]
fn a_party_keeps_its_topics_until_another_takes_them_whole() {
    let firms = Consortium::new();
    let first = [party(&firms, "payer-0", &["DE1*", "rent"]), party(&firms, "payer-1", &[])];
    firms.begin(&firms.draft(&listing(first)).unwrap());
    let draft = |name, topics| firms.draft(&listing([party(&firms, name, topics)]));

    assert_eq!(differences(&draft("payer-0", &[]).unwrap()).len(), 1);
    let moved = differences(&draft("carol", &["DE*"]).unwrap());
    assert_eq!(
        moved[1..],
        [
            "The party carol will read what is paid to \"DE*\".",
            "The party payer-0 no longer lists the topic \"DE1*\"."
        ]
    );
    assert_refused(draft("carol", &["DE12"]), "overlaps");
    assert_refused(draft("carol", &["payer-0/eur"]), "overlaps");
    assert_refused(draft("Payer-0", &[]), "for payer-0");
}

#[test]
fn every_topic_and_key_that_a_draft_is_given_takes_effect_or_is_refused() {
    let firms = Consortium::new();
    let file = |folder: &str, name: &str, topic: &str| {
        let (folder, topics) = (firms.path(folder), [topic.to_owned()]);
        enrol_payer(&folder, &folder, name, 1, 1, &topics).unwrap().file
    };
    let paying = |payers| Change { payers, ..Change::default() };
    let bolt = PayerChange { add: vec![file("bolt", "bolt", "BOLT*")], ..PayerChange::default() };
    assert_refused(firms.draft(&paying(bolt.clone())), "would not get its topic \"BOLT*\"");

    let listed = ["payer-0", "payer-1", "bolt"].map(|it| party(&firms, it, &[]));
    firms.begin(&firms.draft(&listing(listed)).unwrap());
    let keys = ("payer-0".to_owned(), file("new", "payer-0", "ACME"));
    let replacing = PayerChange { replace: vec![keys.clone()], ..PayerChange::default() };
    for (payers, name, topic) in [(bolt, "bolt", "BOLT*"), (replacing, "payer-0", "ACME")] {
        assert_refused(firms.draft(&paying(payers.clone())), "would not get its topic");
        let both = Change { payers, ..listing([party(&firms, name, &[topic])]) };
        let parties = firms.draft(&both).unwrap().next.terms().settings().parties;
        assert_eq!(parties.get(name).unwrap().topics, [topic]);
    }

    let rivals = listing(["north", "south"].map(|it| party(&firms, it, &["ONE"])));
    assert_refused(firms.draft(&rivals), "north would not get its topic");
    let twice = party(&firms, "bolt", &[]);
    assert_refused(firms.draft(&listing([twice.clone(), twice])), "is changed twice");
    let (replace, strike) = (vec![keys.clone()], vec![("payer-0".into(), None)]);
    let struck = PayerChange { replace, strike, ..PayerChange::default() };
    assert_refused(firms.draft(&paying(struck)), "would lose its new keys");
    let twice = PayerChange { replace: vec![keys.clone(), keys], ..PayerChange::default() };
    assert_refused(firms.draft(&paying(twice)), "new keys twice");
    let peers = ["a:1", "b:1"].map(|it| ("node-0".into(), it.into())).into();
    assert_refused(firms.draft(&Change { peers, ..Change::default() }), "--peer is given twice");
}

#[test]
fn a_party_that_is_only_paid_can_be_struck_off_come_back_and_be_struck_off_again() {
    let firms = Consortium::new();
    let listed = ["payer-0", "payer-1", "crow"].map(|it| party(&firms, it, &[]));
    firms.begin(&firms.draft(&listing(listed)).unwrap());
    let payers = PayerChange { strike: vec![("crow".into(), None)], ..PayerChange::default() };
    let strike = Change { payers, ..Change::default() };
    for _ in 0..2 {
        for (change, is_struck) in
            [(&strike, true), (&listing([party(&firms, "crow", &[])]), false)]
        {
            let proposal = firms.draft(change).unwrap();
            let parties = proposal.next.terms().settings().parties;
            assert_eq!(parties.get("crow").unwrap().is_struck_off(), is_struck);
            assert_eq!(differences(&proposal).concat().contains("loses its view key"), is_struck);
            firms.begin(&proposal);
        }
    }
    firms.begin(&firms.draft(&strike).unwrap());
    let parties = firms.draft(&adding(&firms, "crow", 1)).unwrap().next.terms().settings().parties;
    assert!(!parties.get("crow").unwrap().is_struck_off());
}

#[test]
fn no_secret_is_lost_when_many_view_keys_are_made_at_once_in_one_folder() {
    let folder = tempfile::tempdir().unwrap();
    let make = |number| new_view_key(folder.path(), folder.path(), &format!("p{number}"), &[]);
    std::thread::scope(|scope| (0..16).for_each(|it| drop(scope.spawn(move || make(it).unwrap()))));
    assert_eq!(ViewKeyFile::read(&folder.path().join("view.keys")).unwrap().keys.len(), 16);
}
