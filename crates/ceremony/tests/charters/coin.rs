//! The coin across a change of members (rule H8).

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};

use tidelog_ceremony::NewCoin;
use tidelog_ceremony::charter::inherit;
use tidelog_core::{Charter, Digest, Signer, Statement, Verifier};
use tidelog_node::config::KeyFile;

use crate::consortium::{Consortium, assert_refused};

fn can_toss(firms: &Consortium, charter: &Charter, names: &[&str]) -> bool {
    let toss = Statement::Order { block: Digest::ZERO };
    let keyrings = names.iter().map(|name| firms.keyring(name, charter));
    let shares = Vec::from_iter(keyrings.filter_map(|it| Some((it.id(), it.share(&toss)?))));
    charter.signers().combine(&shares).is_some_and(|it| charter.signers().verify_coin(&toss, &it))
}

#[test]
fn a_newcomer_gets_its_share_from_the_approval_of_its_leaver_alone() {
    let firms = Consortium::new();
    let proposal = firms.draft(&firms.newcomer(2, "bank")).unwrap();
    let inherit = || inherit(&proposal, &firms.node("bank"), &[firms.path("approvals")]);
    firms.approve(&proposal, "node-0").unwrap();
    assert_refused(inherit(), "none of those approvals holds a share");
    assert!(!can_toss(&firms, &proposal.next, &["node-0", "node-1", "bank"]));

    firms.approve(&proposal, "node-2").unwrap();
    inherit().and_then(|()| inherit()).unwrap();
    assert!(can_toss(&firms, &proposal.next, &["node-0", "node-1", "bank"]));
}

#[test]
fn an_approval_that_cannot_be_read_is_named_and_not_taken_for_one_without_a_share() {
    let firms = Consortium::new();
    let proposal = firms.draft(&firms.newcomer(2, "bank")).unwrap();
    let inherit = || inherit(&proposal, &firms.node("bank"), &[firms.path("approvals")]);
    firms.approve(&proposal, "node-0").unwrap();
    fs::write(firms.path("approvals/garbled.approval"), "garbled").unwrap();
    assert_refused(inherit(), "garbled.approval");

    firms.approve(&proposal, "node-2").unwrap();
    inherit().unwrap();
}

#[test]
fn a_repeated_ceremony_gives_the_next_members_a_new_coin_without_the_leaver() {
    let firms = Consortium::new();
    let drafted = firms.draft(&firms.newcomer(2, "bank")).unwrap();
    let members = ["node-0", "node-1", "bank", "node-3"];
    let open = |name| {
        let (exchange, charter) = (firms.path("exchange"), firms.path("next.charter"));
        NewCoin::open(&firms.path(name), &exchange, Vec::new(), &charter)
    };
    assert_refused(open("node-2"), "none of its keys has a seat in epoch 1");
    let all = || members.into_iter().map(|name| open(name).unwrap().founder);
    all().for_each(|founder| drop(founder.deal().unwrap()));
    all().for_each(|mut founder| drop(founder.check().unwrap()));
    all().for_each(|mut founder| drop(founder.close().unwrap()));
    let hash = open("node-0").unwrap().finish().unwrap();
    let proposal = firms.open().unwrap();
    assert!(proposal.has_new_coin() && proposal.next.hash() == hash);
    assert_refused(firms.approve(&proposal, "node-1"), "this file has no share of it");

    // Each comes to the same charter, from the draft or from the finished file.
    fs::write(firms.path("next.charter"), drafted.text()).unwrap();
    assert_eq!(members.map(|name| open(name).unwrap().finish().unwrap()), [hash; 4]);
    firms.approve(&proposal, "node-1").unwrap();
    assert!(members.windows(3).all(|quorum| can_toss(&firms, &proposal.next, quorum)));
    assert!(can_toss(&firms, &proposal.present, &["node-0", "node-1", "node-3"]));
    assert_eq!(KeyFile::read(&firms.path("node-0/node.key")).unwrap().all().count(), 2);
}

#[test]
#[ignore = "needs root, to give a file to another user"]
fn the_validator_s_user_can_delete_a_secret_that_root_has_dealt() {
    let firms = Consortium::new();
    firms.draft(&firms.newcomer(2, "bank")).unwrap();
    chown(firms.path("node-0/node.key"), Some(7400), None).unwrap();
    let (exchange, charter) = (firms.path("exchange"), firms.path("next.charter"));
    let coin = NewCoin::open(&firms.path("node-0"), &exchange, Vec::new(), &charter).unwrap();
    assert_eq!(coin.folder.metadata().unwrap().uid(), 7400);
}
