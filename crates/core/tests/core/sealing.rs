//! Sealing and opening (rules Y3 and Y4), and `docs/vectors/sealed.json`, which pins them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::{Value, json};
use tidelog_core::*;

use crate::golden::assert_published;
use crate::lying_payer::Draft;

const CLUSTER: Digest = Digest([0xc1; 32]);
const ACCOUNT: Account = Account(3);
const PAYER: &str = "acme";
/// The payer, three payees and a rival.
const NAMES: [&str; 5] = [PAYER, "bolt", "crux", "dune", "rival"];
const BROKEN: Unreadable = Unreadable::Broken { key: None };

fn view_key(party: &str) -> ViewKey {
    ViewKey { party: party.into(), secret: Digest::of(party.as_bytes()).0 }
}

fn party(key: &ViewKey) -> Party {
    let topics = Vec::from_iter((key.party == "bolt").then(|| "BOLTDE*".into()));
    Party { name: key.party.clone(), view_key: key.public(), topics }
}

fn parties() -> Parties {
    let parties = Parties::new(NAMES.map(|it| party(&view_key(it))), false).unwrap();
    parties.following(&Parties::default(), 2)
}

fn keyring(party: &str) -> ViewKeyring {
    ViewKeyring::new(CLUSTER, [view_key(party)])
}

fn payment(topics: &[&str]) -> Envelope {
    Envelope::payment(b"invoice-17", topics, b"pay bolt 10").unwrap()
}

fn seal(envelope: &Envelope) -> Sealed {
    keyring(PAYER).seal(&parties(), PAYER, ACCOUNT, envelope).unwrap()
}

fn open(reader: &str, sealed: &Sealed) -> Result<Opened, Unreadable> {
    keyring(reader).open(&parties(), PAYER, ACCOUNT, sealed)
}

/// Envelopes of every kind, each with the parties that can open it.
fn envelopes() -> Vec<(Envelope, &'static [&'static str])> {
    let deadline = Some(Timestamp::at(Duration::from_hours(500_000)));
    let by_deadline = Envelope::payment_by(deadline, b"k", ["bolt", "crux/7"], &[0x5e; 100]);
    vec![
        (payment(&[]), &[PAYER]),
        (payment(&["nobody's"]), &[PAYER]),
        (payment(&["bolt"]), &[PAYER, "bolt"]),
        (payment(&["BOLTDEFF", "acme", "bolt/1", "dune", "other"]), &[PAYER, "bolt", "dune"]),
        (Envelope::payment(b"k", ["crux"], b"").unwrap(), &[PAYER, "crux"]),
        (by_deadline.unwrap(), &[PAYER, "bolt", "crux"]),
        (Envelope::cancellation(b"invoice-17").unwrap(), &[PAYER]),
    ]
}

fn draft() -> Draft {
    let request = ("invoice-17", &["bolt", "crux", "dune"][..], "pay bolt 10");
    Draft::new((CLUSTER, &parties(), ACCOUNT), &view_key(PAYER), request)
}

/// A lie in a payment to bolt, crux and dune, the parties that still open it, and whether it uses
/// up its key although nobody does.
fn lies() -> Vec<(&'static str, Sealed, &'static [&'static str], bool)> {
    const OTHER: [u8; 32] = [9; 32];
    let lie = |name, edit: fn(&mut Draft), readers, uses_key| {
        let mut draft = draft();
        edit(&mut draft);
        (name, draft.seal(), readers, uses_key)
    };
    fn give_crux_alone(draft: &mut Draft) {
        (draft.wraps[0].1, draft.committed, draft.encrypting) = (OTHER, OTHER, OTHER);
    }
    fn cancel_with_data(draft: &mut Draft) {
        let request = ("invoice-17", &[][..], "data");
        *draft = Draft::new((CLUSTER, &parties(), ACCOUNT), &view_key(PAYER), request);
        draft.clear[8] = 4;
    }
    let all = &NAMES[..4];
    vec![
        lie("another commitment", |it| it.committed = OTHER, &[][..], false),
        lie("a body under another key", |it| it.encrypting = OTHER, &[], false),
        lie("another salt", |it| it.salt[0] ^= 1, &[], false),
        lie("another key for crux", |it| it.wraps[0].1 = OTHER, &[PAYER, "bolt", "dune"], false),
        lie("a false wrap for dune", |it| it.wraps[1].0 = OTHER, &[PAYER, "bolt", "crux"], false),
        lie("the wraps swapped", |it| it.wraps.swap(0, 1), &[PAYER, "bolt"], false),
        lie("a key that only crux gets", give_crux_alone, &[PAYER, "crux"], false),
        lie("a wrap left out", |it| (it.count, _) = (1, it.wraps.pop()), &all[..3], false),
        lie("a wrap too many", |it| (it.count, ()) = (3, it.wraps.push(it.wraps[0])), all, false),
        lie("eight wraps", |it| (it.count, it.wraps) = (8, it.wraps.repeat(4)), &[], false),
        lie("too low a count", |it| it.count = 1, &[], false),
        lie("too high a count", |it| it.count = 7, &[], false),
        lie("no body", |it| it.body.clear(), &[], false),
        lie("an empty key", |it| it.body = b"\0\0\0data".into(), &[], false),
        lie("a key beyond the body", |it| it.body[0] = 1, &[], false),
        lie("too long a key", |it| it.body = [&[4, 1], &[0; 1030][..]].concat(), &[], false),
        lie("no codec", |it| it.body.truncate(12), &[], true),
        lie("an unknown codec", |it| it.body[12] = 1, &[], true),
        lie("a cancellation with data", cancel_with_data, &[], true),
    ]
}

#[test]
fn only_the_payer_and_the_owners_of_its_topics_open_an_envelope() {
    for (envelope, readers) in envelopes() {
        let sealed = seal(&envelope);
        assert_eq!(Sealed::parse(sealed.bytes().clone()).as_ref(), Some(&sealed));
        assert!(sealed.listed_under().eq(envelope.listed_under()));
        assert_eq!(sealed.not_after(), envelope.not_after());
        let opened = open(PAYER, &sealed).unwrap();
        assert_eq!(opened.envelope, envelope);
        assert_eq!(sealed.open(&CLUSTER, ACCOUNT, &opened.disclosure).as_ref(), Ok(&opened));
        for name in NAMES {
            let expected = readers.contains(&name).then_some(opened.clone());
            assert_eq!(open(name, &sealed), expected.ok_or(Unreadable::Foreign), "{name}");
        }
    }
}

#[test]
fn a_sealed_envelope_means_in_every_slot_what_it_would_in_the_clear() {
    let deadline = Timestamp::at(Duration::from_hours(500_000));
    let times = [deadline, deadline.plus(Duration::from_millis(1))];
    let exact = |time| [false, true].map(|checked| SlotTime::Exact(ExactTime { time, checked }));
    for time in times.into_iter().flat_map(exact) {
        for kind in [SlotKind::Counted(ACCOUNT), SlotKind::Stale, SlotKind::Plain] {
            for (envelope, _) in envelopes() {
                let opened = Meaning::of(kind, time, seal(&envelope).bytes()).map(|meaning| {
                    let Meaning::Sealed(account, sealed, effect) = meaning else { panic!() };
                    effect.meaning(account, open(PAYER, &sealed).unwrap().envelope)
                });
                assert_eq!(opened, Meaning::of(kind, time, envelope.bytes()));
            }
        }
    }
}

#[test]
fn a_payment_grows_by_66_bytes_and_by_48_for_each_further_reader() {
    for (topics, growth) in [(&[][..], 66), (&["bolt", "bolt/2"], 66), (&["bolt", "crux"], 114)] {
        assert_eq!(seal(&payment(topics)).bytes().len(), payment(topics).bytes().len() + growth);
    }
}

#[test]
fn the_largest_payment_to_eight_readers_fits_a_transaction_and_a_larger_one_is_refused() {
    let keys = Vec::from_iter((0..8).map(|it| view_key(&it.to_string())));
    let parties = Parties::new(keys.iter().map(party), false).unwrap();
    let topics = Vec::from_iter(keys.iter().map(|it| format!("{:-<64}", it.party.clone() + "/")));
    let pay = |data: &[u8]| Envelope::payment_by(Some(Timestamp::LAST), b"k", &topics, data);
    let data = vec![7; Sealed::MAX_ENVELOPE_BYTES + 1 - pay(&[]).unwrap().bytes().len()];
    let seal = |data| keyring("0").seal(&parties, "0", ACCOUNT, &pay(data).unwrap());
    let largest = seal(&data[1..]).unwrap();
    assert_eq!(largest.bytes().len(), MAX_TRANSACTION_BYTES);
    let opened = keyring("7").open(&parties, "0", ACCOUNT, &largest).unwrap();
    assert_eq!(opened.envelope.data(), data[1..]);
    assert_eq!(seal(&data), Err(SealError::Size(Sealed::MAX_ENVELOPE_BYTES + 1)));
}

#[test]
fn sealing_repeats_itself_and_any_difference_gives_another_disclosure() {
    let pay = |not_after, key: &str, topic, data: &str| {
        Envelope::payment_by(not_after, key.as_bytes(), [topic], data.as_bytes()).unwrap()
    };
    let (first, later) =
        (pay(None, "k", "bolt", "10"), parties().following(&Parties::default(), 3));
    let cases = [
        (CLUSTER, parties(), ACCOUNT, first.clone()),
        (Digest::ZERO, parties(), ACCOUNT, first.clone()),
        (CLUSTER, later, ACCOUNT, first.clone()),
        (CLUSTER, parties(), Account(4), first),
        (CLUSTER, parties(), ACCOUNT, pay(Some(Timestamp::LAST), "k", "bolt", "10")),
        (CLUSTER, parties(), ACCOUNT, pay(None, "l", "bolt", "10")),
        (CLUSTER, parties(), ACCOUNT, pay(None, "k1", "bolt", "0")),
        (CLUSTER, parties(), ACCOUNT, pay(None, "k", "bolt/1", "10")),
        (CLUSTER, parties(), ACCOUNT, pay(None, "k", "bolt", "11")),
    ];
    let mut disclosures = std::collections::BTreeSet::new();
    for (cluster, parties, account, envelope) in cases {
        let keys = || ViewKeyring::new(cluster, [view_key(PAYER)]);
        let sealed = keys().seal(&parties, PAYER, account, &envelope).unwrap();
        assert_eq!(keys().seal(&parties, PAYER, account, &envelope).unwrap(), sealed);
        let opened = keys().open(&parties, PAYER, account, &sealed).unwrap();
        assert!(disclosures.insert(opened.disclosure), "{envelope:?} reuses a key");
    }
}

#[test]
fn no_flipped_bit_and_no_other_length_opens() {
    let (parties, keys) = (parties(), ViewKeyring::new(CLUSTER, NAMES.map(view_key)));
    for (envelope, _) in envelopes() {
        let sealed = seal(&envelope);
        let (bytes, disclosure) = (sealed.bytes(), open(PAYER, &sealed).unwrap().disclosure);
        let flipped = (0..8 * bytes.len()).map(|bit| {
            let mut bent = bytes.to_vec();
            bent[bit / 8] ^= 1 << (bit % 8);
            bent
        });
        let cut = (0..bytes.len()).map(|length| bytes[..length].to_vec());
        for bent in flipped.chain(cut).chain([[&bytes[..], &[0]].concat()]) {
            let Some(bent) = Sealed::parse(bent.into()) else { continue };
            assert_eq!(bent.open(&CLUSTER, ACCOUNT, &disclosure), Err(BROKEN));
            assert_eq!(keys.open(&parties, PAYER, ACCOUNT, &bent), Err(BROKEN));
        }
    }
}

#[test]
fn a_copy_in_another_account_or_cluster_and_a_false_disclosure_do_not_open() {
    let sealed = seal(&payment(&["bolt"]));
    let disclosure = open("bolt", &sealed).unwrap().disclosure;
    assert_eq!(sealed.open(&CLUSTER, Account(4), &disclosure), Err(BROKEN));
    assert_eq!(sealed.open(&Digest::ZERO, ACCOUNT, &disclosure), Err(BROKEN));
    for payer in [PAYER, "rival"] {
        assert_eq!(keyring("bolt").open(&parties(), payer, Account(4), &sealed), Err(BROKEN));
    }
    for bit in 0..256 {
        let mut bent = disclosure;
        bent.0[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(sealed.open(&CLUSTER, ACCOUNT, &bent), Err(BROKEN));
    }
    let neighbour = seal(&Envelope::payment(b"invoice-18", ["bolt"], b"pay bolt 10").unwrap());
    assert_eq!(neighbour.open(&CLUSTER, ACCOUNT, &disclosure), Err(BROKEN));
}

#[test]
fn a_lying_payer_shows_no_two_readers_different_data_and_opens_whatever_any_reader_does() {
    let honest = payment(&["bolt", "crux", "dune"]);
    assert_eq!(draft().seal(), seal(&honest));
    for (name, sealed, readers, uses_key) in lies() {
        let key = uses_key.then(|| "invoice-17".into());
        for reader in NAMES {
            let is_addressed = reader == PAYER || sealed.topics().any(|it| it == reader.as_bytes());
            let expected = match readers.contains(&reader) {
                true => Ok(honest.clone()),
                false if is_addressed => Err(Unreadable::Broken { key: key.clone() }),
                false => Err(Unreadable::Foreign),
            };
            assert_eq!(open(reader, &sealed).map(|it| it.envelope), expected, "{name}, {reader}");
        }
    }
}

#[test]
fn a_party_that_lacks_a_key_is_told_which_and_never_that_the_payment_is_broken() {
    let sealed = seal(&payment(&["bolt"]));
    for name in [PAYER, "bolt"] {
        let former = ViewKeyring::new(CLUSTER, [ViewKey { secret: [1; 32], ..view_key(name) }]);
        let lacking = Unreadable::LacksKey { party: name.into(), public: view_key(name).public() };
        assert_eq!(former.open(&parties(), PAYER, ACCOUNT, &sealed), Err(lacking));
        let lacking = SealError::LacksKey { party: name.into(), public: view_key(name).public() };
        assert_eq!(former.seal(&parties(), name, ACCOUNT, &payment(&[])), Err(lacking));
    }
}

#[test]
fn a_charter_can_refuse_topics_that_have_no_owner() {
    let strict = Parties::new(parties().iter().cloned(), true).unwrap();
    let seal = |topics| keyring(PAYER).seal(&strict, PAYER, ACCOUNT, &payment(topics)).err();
    assert_eq!(seal(&["bolt", "other"]), Some(SealError::Unowned("other".into())));
    assert_eq!((seal(&["bolt/1"]), seal(&[])), (None, None));
}

#[test]
fn the_sealed_formats_are_the_published_ones() {
    let case = |name: &str, sealed: &Sealed| {
        let outcome = |reader| match open(reader, sealed) {
            Ok(_) => (reader, "opens"),
            Err(Unreadable::Foreign) => (reader, "foreign"),
            Err(_) => (reader, "broken"),
        };
        let opened = open(PAYER, sealed).ok();
        json!({
            "name": name,
            "sealed": hex::encode(sealed.bytes()),
            "readers": BTreeMap::from(NAMES.map(outcome)),
            "disclosure": opened.as_ref().map(|it| it.disclosure),
            "envelope": opened.map(|it| hex::encode(it.envelope.bytes())),
        })
    };
    let honest = envelopes().into_iter().map(|(envelope, _)| case("honest", &seal(&envelope)));
    let lies = lies().into_iter().map(|(name, sealed, ..)| case(name, &sealed));
    let vectors: Value = json!({
        "cluster_id": CLUSTER,
        "account": ACCOUNT,
        "payer": PAYER,
        "parties": parties(),
        "view_keys": NAMES.map(view_key),
        "cases": Vec::from_iter(honest.chain(lies)),
    });
    assert_published("vectors/sealed.json", &vectors);
}
