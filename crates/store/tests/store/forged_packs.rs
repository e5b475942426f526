//! Whoever can write to a bucket can take data away, but cannot make its validator say anything false (rule S10).

use hmac::{Hmac, KeyInit, Mac as _};
use sha2::Sha256;
use tidelog_core::{Contents, Digest, Hasher, Leaf, Recoding, Slot, codec};
use tidelog_store::{ArchiveKey, Disk, Held, LogEntry, Retention, Settings};

use crate::{
    adoption::{assert_complete, lose_all_but_the_archive, retrieve},
    forgery::forge_pack,
    history::{History, ME, SECRET, settings, thresholds},
    machine::{Machine, tidy},
};

const SLOTS: u64 = 4;
const MENDED: u64 = 3;
/// How a pack marks a slot of which it has the own chunk.
const THINNED: u8 = 1;

fn history() -> History {
    let mut history = History::new();
    let clean = [0, 1, 2].map(|lane| history.disperse(lane, 300));
    let mended = history.disperse_mended(3, 300);
    history.order(&[&clean[..], &[mended]].concat());
    history
}

/// A machine whose archive has each of the `entries` in a pack of its own.
fn archiving(entries: &[LogEntry], settings: Settings) -> Machine {
    let machine = Machine::new(Settings { log_budget: Some(1), ..settings });
    let store = machine.open();
    for entry in entries {
        store.log().append(std::slice::from_ref(entry)).unwrap();
        tidy(&store).unwrap();
    }
    machine
}

fn replace_pack(victim: &Machine, source: &Machine, slot: Slot) {
    let path = &source.files_in("archive/log/")[slot.0 as usize];
    victim.disk.remove(path).unwrap();
    victim.disk.write(path, 0, &source.disk.read(path, 0, usize::MAX).unwrap()).unwrap();
}

/// A machine that had no key, and so wrote what earlier releases did, once it has one.
fn upgraded(old: &Machine) -> Machine {
    let settings = Settings { archive_key: settings().archive_key, ..old.settings };
    Machine::with(old.disk.snapshot(), settings)
}

/// Lies about one slot each, with the true header and flawless chunks.
fn lies(history: &History) -> Vec<LogEntry> {
    let entry = history.entry(1);
    let with = |contents| LogEntry { leaf: Leaf { contents, ..entry.leaf }, ..entry.clone() };
    let other = history.entry(2);
    let recoding = Some(Box::new(Recoding::of(thresholds(), &other.bytes, ME)));
    let contents = other.leaf.contents;
    vec![
        LogEntry { bytes: Default::default(), ..with(None) },
        with(entry.leaf.contents.map(|it| Contents { topics: Digest::ZERO, ..it })),
        LogEntry { bytes: other.bytes.clone(), recoding: recoding.clone(), ..with(contents) },
        LogEntry { bytes: other.bytes.clone(), recoding, ..history.entry(MENDED) },
    ]
}

/// Honest machines in which the pack of one slot has been replaced by a lie, and that slot.
fn victims(history: &History) -> Vec<(Machine, Slot)> {
    let mut victims = Vec::new();
    for retention in [Retention::Thin, Retention::Whole] {
        let settings = Settings { retention, ..settings() };
        let honest = archiving(&history.entries(0..SLOTS), settings);
        for lie in lies(history) {
            let (slot, mut entries) = (lie.leaf.slot, history.entries(0..SLOTS));
            entries[slot.0 as usize] = lie;
            for archive_key in [None, Some(ArchiveKey::derive(&[66; 32], settings.cluster))] {
                let forger = archiving(&entries, Settings { archive_key, ..settings });
                let victim = honest.snapshot();
                replace_pack(&victim, &forger, slot);
                victims.push((victim, slot));
            }
        }
    }
    victims
}

#[test]
fn a_forged_verdict_is_not_adopted() {
    let history = history();
    for (victim, slot) in victims(&history) {
        lose_all_but_the_archive(&victim);
        let store = victim.open();
        assert_eq!(retrieve(&store, &history), [slot.0]);
        assert_eq!(store.log().root(Slot(SLOTS)).unwrap(), Some(history.tree(SLOTS).root()));
    }
}

#[test]
fn a_forged_slot_is_a_loss_and_is_never_read() {
    let history = history();
    for (victim, slot) in victims(&history) {
        let store = victim.open();
        assert_eq!(store.log().recoding(slot).unwrap(), None);
        assert_eq!(store.log().read(slot).unwrap(), Some(Held::Damaged));
        assert_eq!(retrieve(&store, &history), [slot.0]);
        assert_eq!(store.log().recoding(slot).unwrap(), history.entry(slot.0).recoding);
    }
}

#[test]
fn a_forged_verdict_does_not_mend_a_lost_index_or_tree() {
    let history = history();
    for lost in [&["log/index"][..], &["log/index", "log/tree"]] {
        for (victim, slot) in victims(&history) {
            lost.iter().for_each(|path| victim.disk.remove(path).unwrap());
            tidelog_store::rebuild(victim.disk.clone(), victim.archive.clone(), victim.settings)
                .unwrap();
            let store = victim.open();
            let (log, len) = (store.log(), store.log().len());
            assert_eq!(log.root(len).unwrap(), Some(history.tree(len.0).root()));
            assert_eq!((log.leaf(slot).unwrap(), log.recoding(slot).unwrap()), (None, None));
        }
    }
}

#[test]
fn packs_without_tags_are_read_while_the_disk_lasts_and_are_restored_after_it() {
    let history = History::of(2, 300);
    let old = archiving(&history.entries(0..SLOTS), Settings { archive_key: None, ..settings() });
    let machine = upgraded(&old);
    assert_complete(&machine, &history);
    lose_all_but_the_archive(&machine);
    assert_eq!(retrieve(&machine.open(), &history), Vec::from_iter(0..SLOTS));
    assert_complete(&machine, &history);
}

#[test]
fn a_recoding_that_was_thinned_without_a_tag_is_still_served_while_it_waits_for_its_repair() {
    let history = history();
    let old = archiving(&history.entries(0..SLOTS), Settings { archive_key: None, ..settings() });
    let machine = upgraded(&old);
    for _ in 0..2 {
        let store = machine.open();
        tidy(&store).unwrap();
        assert_eq!(store.log().first_damaged(), Some(Slot(MENDED)..Slot(SLOTS)));
        assert_eq!(store.log().recoding(Slot(MENDED)).unwrap(), history.entry(MENDED).recoding);
    }
}

#[test]
fn thinned_packs_without_tags_mend_a_lost_tree_but_no_lost_index() {
    let history = history();
    let old = archiving(&history.entries(0..SLOTS), Settings { archive_key: None, ..settings() });
    for (lost, downloaded) in [("log/tree", &[MENDED][..]), ("log/index", &[0, 1, 2, MENDED])] {
        let machine = upgraded(&old);
        machine.disk.remove(lost).unwrap();
        tidelog_store::rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings)
            .unwrap();
        let store = machine.open();
        assert!(store.chunk(&history.slots[0].header, Slot(0)).unwrap().is_some());
        assert_eq!(retrieve(&store, &history), downloaded);
        assert_eq!(store.log().recoding(Slot(MENDED)).unwrap(), history.entry(MENDED).recoding);
    }
}

/// The cluster was founded anew with the same keys, so the old packs have good tags.
#[test]
fn a_pack_of_an_earlier_log_never_stands_for_the_slot_of_this_one() {
    let (earlier, history) = (History::of(2, 200), History::of(2, 300));
    let settings = Settings { retention: Retention::Whole, ..settings() };
    let machine = archiving(&history.entries(0..SLOTS), settings);
    let old = archiving(&earlier.entries(0..SLOTS), settings);
    replace_pack(&machine, &old, Slot(1));
    // The blocks would give the pack away, but they may be missing for a while.
    assert_eq!(machine.open().log().read(Slot(1)).unwrap(), Some(Held::Damaged));
}

/// Nothing on the disk tells it from the true one. The protocol's tests show that it misleads nobody meanwhile.
#[test]
fn a_forged_recoding_in_the_place_of_one_that_never_had_a_tag_is_repaired_once_and_for_all() {
    let (history, untagged) = (history(), Settings { archive_key: None, ..settings() });
    let mut entries = history.entries(0..SLOTS);
    let old = archiving(&entries, untagged);
    entries[MENDED as usize] = lies(&history).pop().unwrap();
    let forger = archiving(&entries, untagged);
    replace_pack(&old, &forger, Slot(MENDED));

    let machine = upgraded(&old);
    assert_eq!(retrieve(&machine.open(), &history), [MENDED]);
    assert_eq!(retrieve(&machine.open(), &history), [0; 0]);
    assert_eq!(
        machine.open().log().recoding(Slot(MENDED)).unwrap(),
        history.entry(MENDED).recoding
    );
    replace_pack(&machine, &forger, Slot(MENDED));
    assert_eq!(machine.open().log().recoding(Slot(MENDED)).unwrap(), None);
}

/// Both give the true leaf, so the tree has nothing against them.
#[test]
fn a_forged_pack_beside_a_lost_row_makes_no_mended_slot_pass_for_clean_nor_the_reverse() {
    let (history, untagged) = (history(), Settings { archive_key: None, ..settings() });
    let honest = archiving(&history.entries(0..SLOTS), settings());
    let mut entries = history.entries(0..SLOTS);
    entries[1].recoding = Some(Box::new(Recoding::of(thresholds(), &entries[1].bytes, ME)));
    let as_mended = archiving(&entries, Settings { retention: Retention::Whole, ..untagged });

    // The chunk that was voted for, in the place of that of a clean batch.
    let as_clean = honest.snapshot();
    let (LogEntry { leaf, header, .. }, batch) =
        (history.entry(MENDED), &history.slots[MENDED as usize]);
    let thinned = codec::encode(&(leaf.slot, THINNED, leaf, header, &batch.chunk));
    let path = &honest.files_in("archive/log/")[MENDED as usize];
    forge_pack(&as_clean, (path, path), |frames| frames[0] = thinned.to_vec());

    for (forger, slot) in [(as_clean, Slot(MENDED)), (as_mended, Slot(1))] {
        let victim = honest.snapshot();
        replace_pack(&victim, &forger, slot);
        victim.disk.remove("log/index").unwrap();
        let store = victim.open();
        assert_eq!(store.log().judged(slot).unwrap(), None);
        assert_eq!(retrieve(&store, &history), [slot.0]);
        assert_eq!(store.log().judged(slot).unwrap(), Some(history.slots[slot.0 as usize].judged));
    }
}

#[test]
fn a_whole_batch_that_is_swapped_for_its_chunk_is_a_loss_with_its_tag_or_without() {
    let (history, whole) = (history(), Settings { retention: Retention::Whole, ..settings() });
    let honest = archiving(&history.entries(0..SLOTS), whole);
    let forger =
        archiving(&history.entries(0..SLOTS), Settings { archive_key: None, ..settings() });
    for (slot, has_tag) in [(1, false), (1, true), (MENDED, true)] {
        let (victim, path) = (honest.snapshot(), &honest.files_in("archive/log/")[slot as usize]);
        let tag = *honest.disk.read(path, 0, usize::MAX).unwrap().last_chunk::<32>().unwrap();
        replace_pack(&victim, &forger, Slot(slot));
        forge_pack(&victim, (path, path), |frames| {
            frames[0].pop();
            frames[0].extend(codec::encode(&has_tag.then_some(Digest(tag))));
        });
        let store = victim.open();
        assert_eq!(store.log().read(Slot(slot)).unwrap(), Some(Held::Damaged));
        assert_eq!(retrieve(&store, &history), [slot]);
        assert_eq!(store.log().read(Slot(slot)).unwrap(), Some(Held::Whole(history.entry(slot))));
    }
}

#[test]
fn so_is_one_that_an_earlier_release_has_archived() {
    let (history, untagged) = (history(), Settings { archive_key: None, ..settings() });
    let entries = history.entries(0..SLOTS);
    let old = archiving(&entries, Settings { retention: Retention::Whole, ..untagged });
    replace_pack(&old, &archiving(&entries, untagged), Slot(1));
    let store = upgraded(&old).open();
    assert_eq!(store.log().read(Slot(1)).unwrap(), Some(Held::Damaged));
    assert_eq!(retrieve(&store, &history), [1, MENDED]);
    assert_eq!(store.log().read(Slot(1)).unwrap(), Some(Held::Whole(history.entry(1))));
}

/// Gives each slot the tag of 9fda282, which was the same for a whole batch and for its chunk.
fn give_first_tags(machine: &Machine, history: &History) {
    let key = Hasher::new(b"tidelog/archive/").bytes(&SECRET).bytes(&settings().cluster.0).finish();
    for (path, entry) in machine.files_in("archive/log/").iter().zip(history.entries(0..SLOTS)) {
        let mut mac = Hmac::<Sha256>::new_from_slice(&key.0).unwrap();
        mac.update(&entry.leaf.hash().0);
        entry.recoding.inspect(|recoding| mac.update(&recoding.root.0));
        let tag: [u8; 32] = mac.finalize().into_bytes().into();
        forge_pack(machine, (path, path), |frames| *frames[0].last_chunk_mut().unwrap() = tag);
    }
}

/// A forger may have swapped them. But all validators may also have changed `keep`, so it serves what it has.
#[test]
fn a_validator_that_keeps_batches_whole_repairs_the_chunks_that_have_its_first_tags() {
    let history = history();
    let thinned = archiving(&history.entries(0..SLOTS), settings());
    give_first_tags(&thinned, &history);
    for loses_its_disk in [false, true] {
        let whole = Settings { retention: Retention::Whole, ..thinned.settings };
        let machine = Machine::with(thinned.disk.snapshot(), whole);
        let store = machine.open();
        assert!(store.chunk(&history.slots[0].header, Slot(0)).unwrap().is_some());
        assert_eq!(store.log().recoding(Slot(MENDED)).unwrap(), history.entry(MENDED).recoding);
        drop(store);
        if loses_its_disk {
            lose_all_but_the_archive(&machine);
        }
        assert_eq!(retrieve(&machine.open(), &history), Vec::from_iter(0..SLOTS));
        assert_eq!(retrieve(&machine.open(), &history), [0; 0]);
    }
}

#[test]
fn the_first_tags_are_good_for_what_is_kept_as_it_was_archived() {
    let history = history();
    for retention in [Retention::Thin, Retention::Whole] {
        let machine = archiving(&history.entries(0..SLOTS), Settings { retention, ..settings() });
        give_first_tags(&machine, &history);
        assert_eq!(retrieve(&machine.open(), &history), [0; 0]);
        lose_all_but_the_archive(&machine);
        assert_eq!(retrieve(&machine.open(), &history), [0; 0]);
    }
}
