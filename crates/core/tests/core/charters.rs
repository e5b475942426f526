//! What a charter may say, and what may change from one to the next (rules J1, U2 and H1).

use bytes::Bytes;
use tidelog_core::*;

use crate::epochs::*;

fn changed(from: &Charter, change: impl FnOnce(&mut Terms)) -> Result<Charter, CharterError> {
    let mut terms = from.draft_next();
    change(&mut terms);
    Charter::new(terms)
}

/// Whether the second epoch may be followed by one with this change.
fn follows(change: impl FnOnce(&mut Terms)) -> Result<(), SuccessionError> {
    let second = Epochs::new().second();
    second.check_successor(&changed(&second, change).unwrap())
}

#[test]
fn a_later_epoch_has_the_founding_id_and_signatures_of_its_own() {
    let epochs = Epochs::new();
    let (founders, second) = (committee(&epochs.founding), committee(&epochs.second()));
    assert_eq!([second.id(), epochs.founding.hash()], [founders.id(); 2]);
    assert_eq!(epochs.founding.check_successor(&epochs.second()), Ok(()));

    let statement = Statement::Order { block: Digest::ZERO };
    let mut acks = sign(&epochs.second(), &epochs.second_secrets()[..2], statement);
    assert_eq!(verify_acks(&*second, &statement, &acks), Ok(()));
    let other_epoch = ProofError::OtherEpoch { named: 1, known: 0 };
    assert_eq!(verify_acks(&*founders, &statement, &acks), Err(other_epoch));
    acks.iter_mut().for_each(|ack| ack.epoch = 0);
    assert_eq!(
        verify_acks(&*founders, &statement, &acks),
        Err(ProofError::FalseAck(ValidatorId(0)))
    );
}

#[test]
fn an_ack_of_the_founders_has_the_forms_that_it_had_before_there_were_epochs() {
    let ack = Ack { signer: ValidatorId(300), signature: Signature([7; 64]), epoch: 0 };
    assert_eq!(codec::encode(&ack), [&[0xac, 0x02][..], &[7; 64]].concat());
    let text = format!(r#"{{"signer":300,"signature":"{}"}}"#, "07".repeat(64));
    assert_eq!(serde_json::to_string(&ack).unwrap(), text);

    let later = Ack { epoch: 5, ..ack };
    let bytes = |epoch| [&[0xac, 0x82, 0x04][..], &[7; 64], &[epoch]].concat();
    let with_epoch = |epoch| text.replace('}', &format!(r#","epoch":{epoch}}}"#));
    assert_eq!(codec::encode(&later), bytes(5));
    assert_eq!(codec::decode::<[Ack; 2]>(&codec::encode(&[later, ack])).unwrap(), [later, ack]);
    assert_eq!(serde_json::from_str::<Ack>(&with_epoch(5)).unwrap(), later);
    assert!(codec::decode::<Ack>(&bytes(0)).is_err());
    assert!(serde_json::from_str::<Ack>(&with_epoch(0)).is_err());
}

#[test]
fn a_charter_has_one_encoding() {
    let charter = Epochs::new().second();
    let bytes = charter.bytes();
    assert_eq!(Charter::parse(bytes).unwrap().hash(), charter.hash());
    // The epoch follows the cluster's id.
    let padded = [&bytes[..32], &[0x81, 0x00], &bytes[33..]].concat();
    assert_eq!(&codec::decode::<Terms>(&padded).unwrap(), charter.terms());
    for wrong in [padded, [&bytes[..], &[0]].concat(), bytes[..bytes.len() - 1].to_vec()] {
        assert!(matches!(Charter::parse(&wrong), Err(CharterError::Malformed(_))));
    }
}

#[test]
fn a_malformed_charter_is_refused_with_the_field_that_is_wrong() {
    let second = Epochs::new().second();
    type Change = fn(&mut Terms);
    let cases: [(&str, Change); 14] = [
        ("`epoch`", |it| it.epoch = 0),
        ("`protocol`", |it| it.protocol = Protocol(0)),
        ("`window`", |it| it.window = 9),
        ("`first_leader`", |it| it.first_leader = ValidatorId(4)),
        ("`keep_from`", |it| it.keep_from = Slot(1)),
        ("`extension`", |it| it.extension = "new".into()),
        ("`coin_share`", |it| it.seats[0].coin_share = 1),
        ("`coin_key`", |it| it.coin_key = Bytes::new()),
        ("`last_node`", |it| it.last_node = NodeId(6)),
        ("`name` of node 4", |it| {
            let mut unnamed = mirror(4);
            unnamed.node.operator.name = "\x1b[2J".into();
            it.mirrors = Mirrors::new(vec![unnamed], 0).unwrap();
        }),
        ("`peer` of node 1", |it| it.seats[1].node.addresses.peer = "nowhere".into()),
        ("node 4 has the id or", |it| it.seats[0].node.id = NodeId(4)),
        ("node 5 has the id or", |it| it.seats[0].keys = fresh_keys(5)),
        ("validator 2 has a malformed key", |it| it.seats[2].keys.possession = [0; 48]),
    ];
    for (named, change) in cases {
        let refusal = changed(&second, change).expect_err(named).to_string();
        assert!(refusal.contains(named), "{refusal}");
    }
    let huge = changed(&second, |it| it.extension = vec![0; Charter::MAX_BYTES].into());
    assert!(matches!(huge, Err(CharterError::Malformed(_))));
}

#[test]
fn a_charter_of_a_later_protocol_can_be_checked_but_not_run() {
    let second = Epochs::new().second();
    let later = changed(&second, |it| {
        (it.protocol, it.keep_from) = (Protocol(99), Slot(5));
        it.extension = "unknown settings".into();
    });
    let later = Charter::parse(later.unwrap().bytes()).unwrap();
    assert_eq!(second.check_successor(&later), Ok(()));
    let refusal = later.committee(&Rules::for_size(4)).unwrap_err();
    assert!(matches!(refusal, CommitteeError::Rule { key: "protocol", .. }));
    let falling = changed(&later, |it| it.keep_from = Slot(4)).unwrap();
    assert!(matches!(later.check_successor(&falling), Err(SuccessionError::Field("keep_from", _))));
}

#[test]
fn a_charter_follows_only_the_one_that_it_was_drafted_from() {
    assert_eq!(follows(|_| {}), Ok(()));
    let elsewhere = Err(SuccessionError::Elsewhere(1));
    assert_eq!(follows(|it| it.epoch += 1), elsewhere);
    assert_eq!(follows(|it| it.previous = Digest::ZERO), elsewhere);
    assert_eq!(follows(|it| it.cluster = Digest::ZERO), elsewhere);
}

#[test]
fn the_protocol_never_falls_and_a_seat_may_be_added() {
    let field = |change: fn(&mut Terms)| match follows(change) {
        Err(SuccessionError::Field(field, _)) => field,
        other => panic!("{other:?}"),
    };
    assert_eq!(field(|it| it.protocol = Protocol::UNSIGNED), "protocol");
    assert_eq!(field(|it| it.last_node = NodeId(8)), "last_node");
    let grow = |it: &mut Terms| {
        it.seats.push(Seat { node: node(8), keys: fresh_keys(8), coin_share: 4 });
        it.coin_key = crate::fixture::cluster(5, 1).0.membership().coin_key.clone();
        it.last_node = NodeId(8);
    };
    assert_eq!(follows(grow), Ok(()));
}

#[test]
fn a_quorum_of_seats_keeps_its_nodes_and_keys() {
    assert_eq!(follows(|it| it.seats[0].keys = fresh_keys(20)), Ok(()));
    assert_eq!(
        follows(|it| it.seats.iter_mut().for_each(|it| it.node.addresses = node(9).addresses)),
        Ok(())
    );
    let two_changes = follows(|it| {
        it.seats[0].keys = fresh_keys(20);
        it.seats[1] = Seat { node: node(8), keys: fresh_keys(8), coin_share: 1 };
        it.last_node = NodeId(8);
    });
    assert_eq!(two_changes, Err(SuccessionError::TooManyChanges { kept: 2, needed: 3 }));
    let half = follows(|it| it.seats[2].keys.signing_key = fresh_keys(20).signing_key);
    assert_eq!(half, Err(SuccessionError::HalfRotated(ValidatorId(2))));
    assert_eq!(follows(|it| it.seats.swap(0, 1)), Err(SuccessionError::Moved(NodeId(1))));
}

#[test]
fn neither_an_id_nor_a_key_passes_to_another_node() {
    let founder_returns =
        follows(|it| it.seats[0] = Seat { node: node(3), keys: fresh_keys(20), coin_share: 0 });
    assert_eq!(founder_returns, Err(SuccessionError::ReusedId(NodeId(3), NodeId(7))));
    let renamed = follows(|it| (it.seats[0].node, it.last_node) = (node(8), NodeId(8)));
    assert_eq!(renamed, Err(SuccessionError::ReusedKey(NodeId(8))));
    let mirror_takes_a_seat = follows(|it| {
        it.mirrors = Mirrors::new([5, 6].map(mirror).into(), 2).unwrap();
        it.seats[0] = Seat { node: node(4), keys: fresh_keys(4), coin_share: 0 };
    });
    assert_eq!(mirror_takes_a_seat, Ok(()));
}

#[test]
fn seats_hold_other_shares_than_their_numbers_only_of_a_new_coin_and_can_toss_it() {
    let renumber =
        |it: &mut Terms| (0..4).for_each(|seat| it.seats[seat].coin_share = 3 - seat as u16);
    assert_eq!(follows(renumber), Err(SuccessionError::CoinShare(ValidatorId(0))));

    let epochs = Epochs::new();
    let (dealt, shares) = deal(4, Rules::for_size(4), &mut rand::rng()).unwrap();
    let next = changed(&epochs.founding, |it| {
        renumber(it);
        it.coin_key = dealt.membership().coin_key.clone();
    });
    let next = next.unwrap();
    assert_eq!(epochs.founding.check_successor(&next), Ok(()));
    let (committee, toss) =
        (committee(&next), Statement::Coin { instance: BlockNumber(1), view: View(3) });
    let share = |seat: usize| {
        let secrets = SecretKeys { coin: shares[3 - seat].coin, ..epochs.secrets[seat].clone() };
        let keys = Keyring::new(committee.clone(), &secrets).unwrap();
        assert!(committee.verify_share(keys.id(), &toss, &keys.share(&toss).unwrap()));
        (keys.id(), keys.share(&toss).unwrap())
    };
    assert!(committee.verify_coin(&toss, &committee.combine(&[0, 1, 2].map(share)).unwrap()));
}

#[test]
fn an_account_keeps_its_payer_and_a_new_key_gets_a_number_above_all_earlier_ones() {
    let with = |keys: &[(u16, u8)]| follows(|it| it.payers = payers(keys));
    assert_eq!(with(&[(3, 103)]), Ok(()));
    assert_eq!(with(&[(9, 109)]), Ok(()));
    // A number that was dropped, one that was never used, another key under a number, and a fall.
    for keys in [&[(0, 100), (3, 103)][..], &[(1, 101), (3, 103)], &[(3, 104)], &[(2, 102)]] {
        assert_eq!(with(keys), Err(SuccessionError::KeyNumber(Account(0), KeyNumber(3))));
    }
    let acme = || payer(0, "acme", &[(3, 103)]);
    let listing = |other: Payer| follows(|it| it.payers = Payers::new([acme(), other]).unwrap());
    assert_eq!(listing(payer(1, "thief", &[(0, 110)])), Err(SuccessionError::Account(Account(1))));
    assert_eq!(listing(payer(2, "globex", &[(0, 110)])), Err(SuccessionError::Account(Account(1))));
}

#[test]
fn a_list_of_mirrors_is_checked_also_when_it_is_decoded() {
    let twin = Mirror { node: node(5), ..mirror(4) };
    let weak = Mirror { signing_key: [0; 32], ..mirror(4) };
    for (list, agree, error) in [
        (Vec::from_iter((4..13).map(mirror)), 0, MirrorsError::Count(9)),
        (vec![mirror(4)], 2, MirrorsError::Agree(1)),
        (vec![mirror(5), mirror(4)], 0, MirrorsError::Order),
        (vec![mirror(4), twin], 0, MirrorsError::Key(NodeId(5))),
        (vec![weak], 0, MirrorsError::Key(NodeId(4))),
    ] {
        assert!(codec::decode::<Mirrors>(&codec::encode(&(&list, agree))).is_err());
        assert_eq!(Mirrors::new(list, agree), Err(error));
    }
}

fn sharded(id: u8, shards: impl IntoIterator<Item = u8>) -> Mirror {
    let shard = |Mirror { node, signing_key, .. }| Shard { node, signing_key };
    Mirror { shards: shards.into_iter().map(mirror).map(shard).collect(), ..mirror(id) }
}

#[test]
fn a_charter_keeps_shards_in_its_extension_and_counts_them_among_its_nodes() {
    let list = |mirror: Mirror, last| {
        move |terms: &mut Terms| {
            terms.amend(Protocol::CURRENT, |_| ());
            (terms.mirrors, terms.last_node) =
                (Mirrors::new(vec![mirror], 1).unwrap(), NodeId(last));
        }
    };
    let present = changed(&Epochs::new().second(), list(mirror(20), 20)).unwrap();
    let next = changed(&present, list(sharded(20, [21, 22]), 22)).unwrap();
    assert_eq!(present.check_successor(&next), Ok(()));
    assert_eq!(Charter::parse(next.bytes()).unwrap().terms(), next.terms());
    assert_eq!(next.terms().mirrors.of_node(NodeId(22)), Some(&sharded(20, [21, 22])));

    let reused = changed(&present, list(sharded(20, [19]), 20)).unwrap();
    let refusal = SuccessionError::ReusedId(NodeId(19), NodeId(20));
    assert_eq!(present.check_successor(&reused), Err(refusal));
    // The extension still names the shards of mirror 20.
    let orphans = Terms { mirrors: Mirrors::default(), ..next.terms().clone() };
    assert!(matches!(Charter::parse(&codec::encode(&orphans)), Err(CharterError::Malformed(_))));
}

#[test]
fn a_mirror_has_at_most_32_shards_with_ids_and_keys_of_their_own() {
    assert!(Mirrors::new(vec![sharded(4, 10..42)], 1).is_ok());
    for (list, error) in [
        (vec![sharded(4, 10..43)], MirrorsError::Shards(NodeId(4))),
        (vec![sharded(4, [11, 10])], MirrorsError::Shards(NodeId(4))),
        (vec![sharded(4, [10]), sharded(5, [10])], MirrorsError::Key(NodeId(10))),
    ] {
        assert_eq!(Mirrors::new(list, 1), Err(error));
    }
}
