//! Reading one topic of a slot by its outline.

use tidelog_core::{
    Account, Batch, Envelope, Generation, Header, Leaf, Slot, SlotKind, SlotTime, TopicIndex,
    TopicOutline, TopicSlot,
};
use tidelog_store::{Disk, Held, LogEntry};

use crate::history::{ME, settings};
use crate::machine::Machine;

/// A batch with a payment of `bytes` for each list of topics, and a plain transaction.
pub fn batch(topics: impl Iterator<Item = Vec<String>>, bytes: usize) -> Batch {
    let payment = |(key, topics): (u32, _)| {
        Envelope::payment(&key.to_be_bytes(), topics, &vec![7; bytes]).unwrap().bytes().clone()
    };
    Batch::of((0..).zip(topics).map(payment).chain(["plain".into()])).unwrap()
}

pub fn entry(slot: u64, batch: &Batch) -> LogEntry {
    let header = Header::opening(ME, Generation(1));
    let leaf = Leaf::new(
        Slot(slot),
        &header,
        SlotKind::Counted(Account(0)),
        SlotTime::Unknown,
        &Ok(batch.clone()),
    );
    let outline = TopicOutline::encode(&TopicIndex::of(
        batch,
        SlotKind::Counted(Account(0)),
        SlotTime::Unknown,
    ));
    let (bytes, chunks) = (batch.bytes().clone(), Vec::new());
    LogEntry { leaf, recoding: None, header, bytes, chunks, outline }
}

pub fn expected(entry: &LogEntry, batch: &Batch, topic: &str) -> TopicSlot {
    TopicSlot::new(
        &entry.leaf,
        &TopicIndex::of(batch, SlotKind::Counted(Account(0)), SlotTime::Unknown),
        topic.as_bytes(),
    )
}

#[test]
fn a_topic_takes_a_small_part_of_its_batch_also_after_a_restart() {
    let topics = |at: u32| vec![(at % 40).to_string(), "payer".into()];
    let batches = [
        batch((0..800).map(topics), 250),
        batch([vec![], vec!["7".into()]].into_iter(), 250),
        Batch::of(["plain"]).unwrap(),
    ];
    let entries = Vec::from_iter((0..).zip(&batches).map(|(slot, batch)| entry(slot, batch)));
    let machine = Machine::new(settings());
    machine.open().log().append(&entries).unwrap();
    let store = machine.open();
    for (entry, batch) in entries.iter().zip(&batches) {
        for topic in ["", "0", "17", "7", "absent", "payer", "zoe"] {
            let (found, bytes) = store.log().topic(entry.leaf.slot, topic.as_bytes()).unwrap();
            assert_eq!(found, expected(entry, batch, topic));
            assert!(topic == "payer" || bytes < 20_000, "{bytes} for {topic}");
        }
        let whole = LogEntry { outline: Default::default(), ..entry.clone() };
        assert_eq!(store.log().read(entry.leaf.slot).unwrap(), Some(Held::Whole(whole)));
    }
    assert_eq!(store.log().topic(Slot(3), b"7"), None);
}

#[test]
fn a_batch_whose_outline_would_be_large_is_stored_without_one() {
    let many = batch((0..1000).map(|at| Vec::from_iter((0..8).map(|it| format!("{at}.{it}")))), 0);
    let store = Machine::new(settings()).open();
    assert!(entry(0, &many).outline.is_empty());
    store.log().append(&[entry(0, &many)]).unwrap();
    assert_eq!(store.log().topic(Slot(0), b"5.5"), None);
}

#[test]
fn no_flipped_bit_gives_a_wrong_answer() {
    let batch = batch((0..6).map(|at| vec![(at % 3).to_string()]), 100);
    let (machine, entry) = (Machine::new(settings()), entry(0, &batch));
    let store = machine.open();
    store.log().append(std::slice::from_ref(&entry)).unwrap();
    let (path, mut refused) = (machine.files_in("log/0").pop().unwrap(), 0);
    for bit in 0..8 * machine.disk.size(&path).unwrap() {
        machine.disk.flip_bit(&path, bit);
        for topic in ["1", "11"] {
            match store.log().topic(Slot(0), topic.as_bytes()) {
                Some((found, _)) => assert_eq!(found, expected(&entry, &batch, topic)),
                None => refused += 1,
            }
        }
        machine.disk.flip_bit(&path, bit);
    }
    assert!(refused > 1000, "{refused}");
}

/// Nor does an entry that an earlier release wrote, which has no outline.
#[test]
fn an_outline_that_leaves_out_a_payment_gives_no_answer_even_under_a_good_checksum() {
    let topics = |count| (0..count).map(|at: u32| vec![(at % 3).to_string()]);
    let (all, fewer) = (entry(0, &batch(topics(9), 250)), entry(0, &batch(topics(6), 250)));
    for outline in [fewer.outline, Default::default()] {
        let store = Machine::new(settings()).open();
        store.log().append(&[LogEntry { outline, ..all.clone() }]).unwrap();
        assert_eq!([b"1", b"7"].map(|topic| store.log().topic(Slot(0), topic)), [None, None]);
    }
}
