//! The files on their way by mail.

use std::fs;

use tidelog_ceremony::charter::{Change, Proposal, gather};
use tidelog_core::ValidatorId;

use crate::consortium::{Consortium, assert_refused};

#[test]
fn a_charter_survives_what_mail_programs_do_and_damage_is_named() {
    let firms = Consortium::new();
    let proposal = firms.draft(&Change::default()).unwrap();
    let text = proposal.text();
    let arrives = |bytes: &[u8]| {
        fs::write(firms.path("next.charter"), bytes).unwrap();
        firms.open().map(|it| it.next.hash())
    };
    for variant in [
        format!("\u{feff}{}", text.replace('\n', " \r\n\r\n")).into_bytes(),
        format!("Dear all,\n\n> {}\nRegards", text.replace('\n', "\n> ")).into_bytes(),
        text.trim().replace('\n', " ").into_bytes(),
        format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ] {
        assert_eq!(arrives(&variant), Ok(proposal.next.hash()));
    }
    assert_refused(arrives(&text.as_bytes()[..500]), "cut short");
    assert_refused(arrives(text.replacen('a', "b", 1).as_bytes()), "damaged");
    assert_refused(arrives(text.repeat(2).as_bytes()), "twice");
    assert_refused(arrives(b""), "no line -----BEGIN TIDELOG CHARTER-----");
    let foreign = Consortium::new().draft(&Change::default()).unwrap().text();
    assert_refused(arrives(foreign.as_bytes()), "another cluster");
}

#[test]
fn the_founders_file_is_enough_to_check_a_later_charter_and_a_rival_is_out_of_date() {
    let firms = Consortium::new();
    let (founders, rival) = (firms.cluster(), firms.draft(&Change::default()).unwrap());
    firms.begin(&firms.draft(&firms.rotation(0)).unwrap());
    firms.draft(&Change::default()).unwrap();
    let second = Proposal::open(&firms.path("next.charter"), founders).unwrap();
    assert_eq!((second.next.terms().epoch, second.is_in_force()), (2, Ok(false)));

    fs::write(firms.path("next.charter"), rival.text()).unwrap();
    assert_refused(firms.open(), "it is out of date");
}

#[test]
fn missing_and_stale_approvals_are_named_and_no_bad_file_hides_a_good_one() {
    let firms = Consortium::new();
    let earlier = firms.approve(&firms.draft(&Change::default()).unwrap(), "node-2").unwrap();
    fs::rename(earlier, firms.path("approvals/old.approval")).unwrap();
    fs::write(firms.path("approvals/junk.approval"), "junk").unwrap();
    let proposal = firms.draft(&firms.rotation(0)).unwrap();
    firms.approve(&proposal, "node-0").unwrap();
    fs::copy(firms.approve(&proposal, "node-1").unwrap(), firms.path("approvals/copy.approval"))
        .unwrap();

    let gathered = gather(&proposal, &[firms.path("approvals")]).unwrap();
    assert!(gathered.approved.is_none() && gathered.unreadable.len() == 1);
    assert!(gathered.lacking[&ValidatorId(2)].starts_with("stale"));
    assert_eq!(gathered.lacking[&ValidatorId(3)], "missing");

    firms.approve(&proposal, "node-2").unwrap();
    let approved = gather(&proposal, &[firms.path("approvals")]).unwrap().approved.unwrap();
    assert_eq!(approved.verify(&proposal.present).unwrap().hash(), proposal.next.hash());
}
