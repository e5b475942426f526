//! Earlier versions took keys with outer white space. HTTP trims those, and the retry must not pay again.

use std::collections::HashSet;

use fjall::{Database, KeyspaceCreateOptions};
use tidelog_core::Digest;
use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Answer, Known, Outbox};

use crate::fixture::{Folder, HOUR, LIMITS, at, data_of, offer, outcome, pay, saved_at, validity};

const PADDED: &str = "\tINV-1   ";
const TRIMMED: &str = "INV-1";
/// Enough payments to close several segments.
const SOME: u64 = 45;

fn settle_next(outbox: &mut Outbox, slot: u64) {
    let payment = outbox.stamp(validity(slot)).unwrap().remove(0);
    outbox.settle(saved_at(slot, &payment), 0).unwrap();
    outbox.sync().unwrap();
}

fn retry_trimmed(outbox: &mut Outbox) -> Result<Answer, Refusal> {
    let draft = outbox.identity().draft(TRIMMED, &[], &data_of(PADDED))?;
    Ok(outbox.accept(&[draft], outbox.time())?.remove(0))
}

fn assert_answered(outbox: &mut Outbox, slot: u64) {
    let answer = retry_trimmed(outbox);
    assert!(matches!(answer, Ok(Answer::Settled(it)) if it == at(slot)), "{answer:?}");
    assert!(matches!(offer(outbox, TRIMMED, 0), Ok(Answer::Conflict)));
    assert_eq!([PADDED, TRIMMED].map(|key| outcome(outbox, key)), [Some(at(slot)); 2]);
}

#[test]
fn the_trimmed_key_is_not_new_until_the_padded_one_is_forgotten() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    offer(&mut outbox, PADDED, 0).unwrap();
    outbox.sync().unwrap();
    drop(outbox);

    let mut outbox = folder.open();
    assert_eq!(retry_trimmed(&mut outbox).unwrap_err(), Refusal::Busy);
    assert!(matches!(outbox.status(TRIMMED), Ok(Some(Known::Pending))));
    settle_next(&mut outbox, 7);
    for round in 0..2 {
        assert_answered(&mut outbox, 7);
        drop(outbox);
        outbox = folder.open();
        assert_answered(&mut outbox, 7);
        pay(&mut outbox, round * SOME..(round + 1) * SOME, 0).unwrap();
    }

    pay(&mut outbox, 1000..1100, 2 * HOUR).unwrap();
    pay(&mut outbox, 1100..1200, 4 * HOUR).unwrap();
    assert_eq!([PADDED, TRIMMED].map(|key| outcome(&mut outbox, key)), [None; 2]);
}

#[test]
fn where_both_were_paid_each_keeps_its_answer() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    for (key, slot) in [(TRIMMED, 1), (PADDED, 2)] {
        offer(&mut outbox, key, 0).unwrap();
        settle_next(&mut outbox, slot);
    }
    assert_eq!(
        [TRIMMED, PADDED].map(|key| outcome(&mut outbox, key)),
        [1, 2].map(|it| Some(at(it)))
    );
}

/// Leaves in the index only what earlier versions wrote: the segments' numbers, and the hashes of `keys`.
fn make_index_old(folder: &Folder, keys: impl Iterator<Item = String>) {
    let hashes: HashSet<_> = keys.map(|key| Digest::of(key.as_bytes()).0[..16].to_vec()).collect();
    let database = Database::builder(folder.real.path().join("index")).open().unwrap();
    let name = database.list_keyspace_names().remove(0);
    let tree = database.keyspace(&name, KeyspaceCreateOptions::default).unwrap();
    let names = Vec::from_iter(tree.iter().map(|entry| entry.key().unwrap()));
    let mut ingestion = tree.start_ingestion().unwrap();
    for name in names.into_iter().filter(|it| it.len() != 4 && !hashes.contains(&it[..])) {
        ingestion.write_tombstone(name).unwrap();
    }
    ingestion.finish().unwrap();
}

#[test]
fn an_index_of_an_earlier_version_gets_the_aliases() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    offer(&mut outbox, PADDED, 0).unwrap();
    settle_next(&mut outbox, 7);
    pay(&mut outbox, 0..SOME, 0).unwrap();
    drop(outbox);
    make_index_old(&folder, (0..SOME).map(|key| key.to_string()).chain([PADDED.into()]));
    for _ in 0..2 {
        let mut outbox = folder.open();
        assert_answered(&mut outbox, 7);
        assert!((0..SOME).all(|key| outcome(&mut outbox, key) == Some(at(key))));
    }
}

/// Its key may be a padded one, whose retry would otherwise pay again.
#[test]
fn a_damaged_record_stops_that() {
    let folder = Folder::new(0);
    pay(&mut folder.open(), 0..SOME, 0).unwrap();
    make_index_old(&folder, (0..SOME).map(|key| key.to_string()));
    folder.disk.flip_bit("settled/0000000000", 8 * 500);
    assert!(folder.open_with(LIMITS).is_err());
}
