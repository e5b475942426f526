//! Who owns which topic, and how charters may change that (rule Y1).

use std::path::Path;
use std::sync::Arc;

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::constants::X25519_LOW_ORDER_POINTS;
use tidelog_core::*;

use crate::signed_log::SignedLog;
use crate::statements::hand_over;

fn party(name: &str, seed: u8, topics: &[&str]) -> Party {
    let view_key = ViewPublicKey(MontgomeryPoint::mul_base_clamped([seed; 32]).0);
    Party { name: name.into(), view_key, topics: topics.iter().map(|it| (*it).into()).collect() }
}

/// A party for each payer of `cluster`, and these `others`.
fn list(cluster: &Cluster, others: &[Party]) -> Parties {
    let names = std::collections::BTreeSet::from_iter(cluster.payers().iter().map(|it| &it.name));
    let payers = names.into_iter().zip(100..).map(|(name, seed)| party(name, seed, &[]));
    Parties::new(payers.chain(others.iter().cloned()), false).unwrap()
}

fn next_with(cluster: &Cluster, parties: Parties) -> Terms {
    let mut terms = cluster.charter().draft_next();
    let epoch = terms.epoch;
    terms.amend(terms.protocol, |it| it.parties = parties.following(&it.parties, epoch));
    terms
}

#[test]
fn a_party_owns_its_name_what_is_below_it_and_what_it_lists() {
    let (acme, bolt) = (party("acme", 1, &["ACMEDE*", "rent"]), party("acme-2", 2, &["ACME"]));
    let parties = Parties::new([bolt.clone(), acme.clone()], false).unwrap();
    let owner = |topic: &str| parties.owner(topic.as_bytes()).map(|it| it.name.as_str());
    for topic in ["acme", "acme/", "acme/x", "ACMEDE", "ACMEDEFF", "rent"] {
        assert_eq!(owner(topic), Some("acme"), "{topic}");
    }
    assert_eq!(["acme-2", "acme-2/x", "ACME"].map(owner), [Some("acme-2"); 3]);
    assert_eq!(["", "acm", "acmex", "ACMED", "ACMEDF", "rents", "z"].map(owner), [None; 7]);

    let readers = |topics: &[&str]| parties.readers(&acme, topics.iter().map(|it| it.as_bytes()));
    assert_eq!(readers(&["ACME", "acme-2", "nobody's", "rent"]), [&bolt, &acme]);
    assert_eq!([readers(&[]), readers(&["nobody's"])], [[&acme], [&acme]]);
}

#[test]
fn a_list_in_which_a_topic_has_two_owners_or_is_malformed_is_refused() {
    let with =
        |topic: &str| Parties::new([party("acme", 1, &["DE*"]), party("bolt", 2, &[topic])], true);
    for topic in ["DE", "DE*", "D*", "DEFF", "acme", "acme/x", "ac*", "bolt/x"] {
        assert!(matches!(with(topic), Err(PartiesError::Overlap(..))), "{topic}");
    }
    for topic in ["", "*", "a*b", "a**", "a\nb", &"x".repeat(65)] {
        assert_eq!(with(topic), Err(PartiesError::Topics("bolt".into())), "{topic}");
    }
    assert!(with("D").is_ok());
    let twice = Parties::new([party("acme", 1, &[]), party("acme", 2, &[])], false);
    assert!(matches!(twice, Err(PartiesError::Overlap(..))));
    assert_eq!(Parties::new([], true), Err(PartiesError::NoOwners));
}

#[test]
fn a_view_key_of_small_order_in_a_second_encoding_or_of_two_parties_is_refused() {
    let check = |key| {
        let bolt = Party { view_key: ViewPublicKey(key), ..party("bolt", 2, &[]) };
        Parties::new([party("acme", 1, &[]), bolt], false).unwrap().check(&Payers::NONE)
    };
    let mut key = party("acme", 1, &[]).view_key.0;
    assert_eq!(check(key), Err(PartiesError::RepeatedKey("bolt".into())));
    key[31] |= 0x80;
    for key in X25519_LOW_ORDER_POINTS.map(|it| it.0).into_iter().chain([key]) {
        assert_eq!(check(key), Err(PartiesError::UnsoundKey("bolt".into())));
    }
}

#[test]
fn parties_outlast_charters_and_each_slot_keeps_the_list_of_its_epoch() {
    let mut log = SignedLog::empty(Protocol::TIMESTAMPED);
    log.order([log.takeover(crate::signed_log::ACME, 0, 1)]);
    let (mut cluster, last) = (log.cluster(), log.head().clone());
    let lacking = Parties::new([party("carol", 1, &[])], false).unwrap();
    assert!(
        Charter::new(next_with(&cluster, lacking)).unwrap_err().to_string().contains("no party")
    );

    let terms = next_with(&cluster, list(&cluster, &[party("carol", 1, &["DE*"])]));
    hand_over(&mut cluster, &log.secrets[1..], &last, terms);
    let terms = cluster.charter().draft_next();
    hand_over(&mut cluster, &log.secrets[1..], &last, terms);
    let charter = cluster.charter();
    let (lists, first) = (charter.signers().party_lists(), last.block.end_slot());
    assert_eq!((cluster.epoch(), Counting::of(&**charter.signers()).parties), (2, 1));
    assert!(lists.at(Slot(first.0 - 1)).is_empty() && lists.at(first).get("carol").is_some());
    assert_eq!([lists.changed_in(1), lists.changed_in(2)], [Some(lists.newest()), None]);

    let follows = |terms| charter.check_successor(&Charter::new(terms).unwrap());
    let with = |others: &[Party]| follows(next_with(&cluster, list(&cluster, others)));
    assert_eq!(with(&[party("carol", 2, &[]), party("dave", 3, &["D*"])]), Ok(()));
    assert_eq!(with(&[]), Err(SuccessionError::Party("carol".into())));
    assert_eq!(with(&[party("carol", 1, &["DE"])]), Err(SuccessionError::Topic("DE*".into())));
    let moved = [party("carol", 2, &["DE*"]), party("dave", 1, &[])];
    assert_eq!(with(&moved), Err(SuccessionError::ViewKey("dave".into())));
    let mut unnumbered = charter.draft_next();
    let rotated = list(&cluster, &[party("carol", 2, &["DE*"])]);
    unnumbered.amend(Protocol::CURRENT, |it| it.parties = rotated.clone());
    assert!(matches!(follows(unnumbered), Err(SuccessionError::Field("parties", _))));

    let rotated = Charter::new(next_with(&cluster, rotated)).unwrap();
    let mut back = rotated.draft_next();
    back.amend(Protocol::CURRENT, |it| it.parties = lists.newest().clone());
    let retired = rotated.check_retired(charter.terms(), &Charter::new(back).unwrap());
    assert_eq!(retired, Err(SuccessionError::RetiredKey(2)));
}

#[test]
fn the_founders_parties_are_under_their_acks_and_leave_the_identity_as_it_is() {
    let clear = SignedLog::empty(Protocol::TIMESTAMPED).cluster();
    let mut membership = clear.committee.membership().clone();
    membership.rules.parties = list(&clear, &[party("carol", 1, &["DE*"])]);
    let committee = Arc::new(Committee::new(membership.clone()).unwrap());
    let text = Cluster::new(committee, clear.addresses.clone(), clear.operators.clone()).to_toml();
    let sealed = Cluster::parse(Path::new("cluster.toml"), &text).unwrap();
    assert_eq!(sealed.charter().draft_next().settings().parties, membership.rules.parties);
    assert_eq!(sealed.committee.id(), clear.committee.id());

    let edited = Cluster::parse(Path::new("cluster.toml"), &text.replace("DE*", "FR*")).unwrap();
    let ack = |it: &Cluster| it.committee.message(&Statement::Order { block: Digest::ZERO });
    assert!(ack(&sealed) != ack(&clear) && ack(&sealed) != ack(&edited));
}
