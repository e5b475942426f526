//! What `draft` makes, what `show` says of it, and what all commands refuse.

use tidelog_ceremony::charter::{Change, PayerChange, RetentionChange, cautions, differences};
use tidelog_ceremony::{MirrorChange, change_mirrors, enrol_payer};
use tidelog_core::{Account, KeyNumber, NodeId, PayerKey, Protocol, SecretKeys, ValidatorId};
use tidelog_node::config::read_secret;

use crate::consortium::{Consortium, assert_refused};

#[test]
fn the_first_charter_keeps_the_mirrors_and_is_led_by_a_seat_that_stays() {
    let firms = Consortium::new();
    assert_eq!(differences(&firms.draft(&Change::default()).unwrap()), [""; 0]);
    let proposal = firms.draft(&firms.newcomer(0, "bank")).unwrap();
    let terms = proposal.next.terms();
    assert_eq!((&terms.mirrors, terms.first_leader), (&firms.cluster().mirrors, ValidatorId(1)));
    assert_eq!(
        differences(&proposal)[0],
        "Seat 0 passes from node-0 to bank, a new node with the id 6:"
    );

    firms.begin(&proposal);
    let change = MirrorChange { agree: Some(1), ..MirrorChange::default() };
    assert_refused(
        change_mirrors(&firms.path("cluster.toml"), &change),
        "charters list the mirrors",
    );
}

#[test]
fn the_id_of_a_mirror_that_the_first_charter_drops_is_never_given_out_again() {
    let firms = Consortium::new();
    let change = Change { remove_mirrors: vec!["mirror-5".into()], ..Change::default() };
    assert_refused(firms.draft(&change), "`agree` must not be above");
    firms.begin(&firms.draft(&Change { agree: Some(1), ..change }).unwrap());

    let proposal = firms.draft(&firms.newcomer(2, "bank")).unwrap();
    assert_eq!(proposal.next.terms().seats[2].node.id, NodeId(6));
    let reused =
        firms.bend(|terms| (terms.seats[2].node.id, terms.last_node) = (NodeId(5), NodeId(5)));
    assert_refused(reused, "bank has the id 5, which a mirror has had");
}

#[test]
fn the_id_of_a_mirror_that_left_before_the_first_charter_is_never_given_out_again() {
    let firms = Consortium::new();
    let change = MirrorChange { remove: vec!["mirror-5".into()], agree: Some(1), add: vec![] };
    change_mirrors(&firms.path("cluster.toml"), &change).unwrap();
    let proposal = firms.draft(&firms.newcomer(2, "bank")).unwrap();
    assert_eq!(proposal.next.terms().seats[2].node.id, NodeId(6));
}

#[test]
fn changes_that_are_unsafe_or_mixed_up_are_refused_with_the_reason() {
    let firms = Consortium::new();
    let (bank, mirror) = (firms.enrol("bank", false), firms.enrol("m1", true));
    let rotated = firms.rotation(1).seats.remove(0).1;
    let seats = |seats: &[(u16, &std::path::PathBuf)]| Change {
        seats: seats.iter().map(|(seat, file)| (ValidatorId(*seat), file.into())).collect(),
        ..Change::default()
    };
    let moved = vec![("node-1".into(), "elsewhere:7500".into())];
    for (change, reason) in [
        (seats(&[(0, &bank), (1, &rotated)]), "only 2 seats keep their node and keys"),
        (seats(&[(4, &bank)]), "there is no seat 4"),
        (seats(&[(1, &bank), (1, &rotated)]), "seat 1 is given twice"),
        (seats(&[(2, &rotated)]), "not the file of node-2"),
        (seats(&[(2, &mirror)]), "it is a mirror's"),
        (Change { add_mirrors: vec![bank.clone()], ..Change::default() }, "it is a validator's"),
        (Change { protocol: Some(Protocol(1)), ..Change::default() }, "`protocol` must not fall"),
        (Change { peers: moved, ..Change::default() }, "until the first handover"),
    ] {
        assert_refused(firms.draft(&change), reason);
    }
}

#[test]
fn an_unsafe_number_of_seats_is_refused_with_the_reason() {
    let firms = Consortium::new();
    let (bank, other, mirror) =
        (firms.enrol("bank", false), firms.enrol("other", false), firms.enrol("m1", true));
    let change = |added: &[&std::path::PathBuf], removed: &[u16]| Change {
        add_seats: added.iter().map(|it| it.into()).collect(),
        remove_seats: removed.iter().copied().map(ValidatorId).collect(),
        ..Change::default()
    };
    for (change, reason) in [
        (change(&[&bank, &other], &[]), "only 4 seats keep their node and keys"),
        (change(&[&mirror], &[]), "it is no new validator's"),
        (change(&[&bank], &[3]), "cannot both add and remove"),
        (change(&[], &[1]), "the last is seat 3"),
        (change(&[], &[3]), "4 to"),
    ] {
        assert_refused(firms.draft(&change), reason);
    }
    assert_eq!(firms.draft(&change(&[&bank], &[])).unwrap().next.terms().seats.len(), 5);
}

#[test]
fn a_later_charter_moves_a_founder() {
    let firms = Consortium::new();
    firms.begin(&firms.draft(&Change::default()).unwrap());
    let to =
        |peer: &str| Change { peers: vec![("node-1".into(), peer.into())], ..Change::default() };
    assert_refused(firms.draft(&to("host-2:7500")), "node-1 has an address of node-2");
    let proposal = firms.draft(&to("new:7500")).unwrap();
    assert_eq!(
        differences(&proposal),
        ["Seat 1 (node-1): its peer changes from host-1:7500 to new:7500."]
    );
    firms.begin(&proposal);
    assert_eq!(firms.cluster().validators()[1].addresses.peer, "new:7500");
}

#[test]
fn a_drafter_can_neither_hide_a_change_nor_write_to_the_terminal() {
    let firms = Consortium::new();
    firms.draft(&Change::default()).unwrap();
    let bent = firms.bend(|terms| {
        terms.window = 1;
        terms.seats[3].node.operator.contact = "\u{202e}\u{2028}".into();
    });
    let contact = r#"Seat 3 (node-3): its contact changes from "" to "\u{202e}\u{2028}"."#;
    assert_eq!(differences(&bent.unwrap()), [contact, "`window` changes from 4 to 1."]);
    let named = |name: &str| firms.bend(|terms| terms.seats[3].node.operator.name = name.into());
    assert_refused(named("\x1b[2K"), "`name` of node 3 is malformed");
    assert_refused(named("../node-1"), "`name` of node 3 is malformed");
    assert_refused(named("node-1"), "two nodes are called node-1");
}

#[test]
fn nobody_approves_an_unknown_protocol_a_retired_key_or_a_strangers_key_for_its_own_node() {
    let firms = Consortium::new();
    let proposal =
        firms.draft(&Change { protocol: Some(Protocol(99)), ..Change::default() }).unwrap();
    assert_refused(firms.approve(&proposal, "node-0"), "does not speak protocol 99");

    let proposal = firms.draft(&firms.rotation(1)).unwrap();
    let thief = SecretKeys { signing: [1; 32], voting: [2; 32], coin: [0; 32], archive: None };
    let stolen = firms.bend(|terms| terms.seats[1].keys = thief.member()).unwrap();
    assert_refused(firms.approve(&stolen, "node-1"), "new keys that are not in this file");
    assert!(!firms.path("approvals").exists());

    firms.begin(&proposal);
    let second = firms.draft(&firms.rotation(2)).unwrap();
    assert!(cautions(&second).concat().contains("2 shares of the coin"));
    firms.draft(&Change::default()).unwrap();
    let former = proposal.present.terms().seats[1].keys.clone();
    assert_refused(firms.bend(|terms| terms.seats[1].keys = former), "retired after epoch 0");
}

#[test]
fn a_change_of_retention_is_shown_and_only_a_lower_one_is_warned_of() {
    let firms = Consortium::new();
    let draft = |default, accounts: &[(&str, u32)]| {
        let accounts = accounts.iter().map(|(name, seconds)| ((*name).into(), *seconds)).collect();
        let key_retention = RetentionChange { default, accounts };
        firms.draft(&Change { key_retention, ..Change::default() })
    };
    assert_refused(draft(None, &[("nobody", 60)]), "no account is called");
    assert_refused(draft(None, &[("payer-0", 60), ("0", 120)]), "two retentions");
    let raised = draft(Some(48 * 3600), &[("payer-1", 72 * 3600)]).unwrap();
    assert_eq!(
        differences(&raised),
        [
            "The default retention of idempotency keys changes from 1day to 2days.",
            "Account 1 (payer-1): its retention of idempotency keys changes from 1day to 3days."
        ]
    );
    assert_eq!(cautions(&raised), [""; 0]);
    firms.begin(&raised);
    assert_eq!(differences(&draft(None, &[]).unwrap()), [""; 0]);

    let lowered = draft(Some(120), &[]).unwrap();
    let retention = lowered.next.terms().settings().key_retention;
    assert_eq!([0, 1].map(|it| retention.of(Account(it)).as_secs()), [120, 72 * 3600]);
    let [caution] = &cautions(&lowered)[..] else { panic!("only one account's falls") };
    assert!(caution.starts_with("Account 0 (payer-0) may forget an idempotency key after 2m,"));
    let shared = draft(None, &[("1", 48 * 3600)]).unwrap();
    assert!(shared.next.terms().settings().key_retention.accounts.is_empty());
}

#[test]
fn only_a_cut_over_that_changes_no_seat_can_end_an_epoch_of_an_earlier_protocol() {
    let firms = Consortium::under(Protocol::TIMED);
    let to = |version, change| Change { protocol: Some(Protocol(version)), ..change };
    let (nothing, rotation) = (Change::default, firms.rotation(1));
    let agree = Change { agree: Some(1), ..nothing() };
    for change in [nothing(), to(4, nothing()), to(6, nothing()), to(5, rotation), to(5, agree)] {
        assert_refused(firms.draft(&change), "only by the cut-over to protocol 5");
    }
    let cut_over = firms.draft(&to(5, nothing())).unwrap();
    assert_eq!(differences(&cut_over).last().unwrap(), "The protocol changes from 3 to 5.");
    let cautions = cautions(&cut_over).concat();
    assert!(cautions.contains("Each payer must confirm") && cautions.contains("charter wait"));

    let other = SecretKeys { signing: [1; 32], voting: [2; 32], coin: [0; 32], archive: None };
    assert_refused(firms.bend(|it| it.seats[1].keys = other.member()), "no change of seats");
    assert_refused(firms.bend(|it| it.amend(Protocol::EXPELLING, |_| ())), "only by the cut-over");
    let founding =
        firms.bend(|it| (it.mirrors, it.last_node) = (Default::default(), NodeId(3))).unwrap();
    assert_refused(firms.approve(&founding, "node-0"), "changes the mirrors");
    firms.approve(&cut_over, "node-0").unwrap();
    firms.begin(&cut_over);
    firms.draft(&firms.rotation(2)).unwrap();
}

#[test]
fn payers_are_added_given_new_keys_and_struck_off() {
    let firms = Consortium::new();
    let enrol = |name| enrol_payer(&firms.path(name), &firms.path(""), name, 1, 1, &[]).unwrap();
    let (acme, again, twin) = (enrol("acme"), enrol("payer-0"), enrol("PAYER-1"));
    let draft = |payers| firms.draft(&Change { payers, ..Change::default() });
    let strike =
        |number| PayerChange { strike: vec![("1".into(), number)], ..PayerChange::default() };
    assert_refused(draft(strike(Some(KeyNumber(7)))), "account 1 has no key 7");
    assert_refused(draft(PayerChange { add: vec![twin.file], ..strike(None) }), "for payer-1");
    assert_eq!(differences(&draft(strike(Some(KeyNumber(0)))).unwrap()).len(), 1);
    for highest in [Some(KeyNumber(1)), None] {
        let last = differences(&draft(strike(highest)).unwrap()).pop().unwrap();
        assert_eq!(last, "Account 1 (payer-1) gains key 2, with which nobody can sign.");
    }

    let replace = vec![("payer-0".into(), again.file)];
    let proposal = draft(PayerChange { add: vec![acme.file], replace, strike: vec![] }).unwrap();
    let payers = &proposal.next.terms().payers;
    let find = |key| payers.find(&read_secret::<PayerKey>(key).unwrap().public());
    assert_eq!(find(&acme.keys[0]), Some((Account(2), KeyNumber(0))));
    assert_eq!(find(&again.keys[0]), Some((Account(0), KeyNumber(2))));
    assert_eq!(payers.key(Account(0), KeyNumber(1)), None);
}
