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
