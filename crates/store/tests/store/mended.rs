//! A mended batch is kept like a clean one, under the root that its bytes code to (rule S3).

use tidelog_core::{Digest, Recoding, Slot};
use tidelog_store::{Held, Judged, LogEntry, Settings};

use crate::{
    history::{Dispersed, History, ME, decide, settings},
    machine::{Machine, tidy},
};

const SLOTS: u64 = 100;

/// A validator that has retrieved a log of such batches, and thinned most of it.
fn thinned(disperse: fn(&mut History, usize, usize) -> Dispersed) -> (Machine, History) {
    let machine = Machine::new(Settings { log_budget: Some(40_000), ..settings() });
    let (store, mut history) = (machine.open(), History::new());
    for slot in 0..SLOTS {
        let batch = disperse(&mut history, 0, 4000);
        store.commit(&decide(&history.order(&[batch]))).unwrap();
        let entry = history.entry(slot);
        // As large as the k chunks that prove a verdict.
        let chunks = entry
            .recoding
            .iter()
            .flat_map(|it| [(ME, it.chunk.clone()), (ME, it.chunk.clone())])
            .collect();
        store.log().append(&[LogEntry { chunks, ..entry }]).unwrap();
        tidy(&store).unwrap();
    }
    (machine, history)
}

#[test]
fn mended_batches_are_thinned_to_as_little_as_clean_ones() {
    let (clean, _) = thinned(History::disperse);
    let (mended, history) = thinned(History::disperse_mended);
    let [clean_bytes, mended_bytes] = [&clean, &mended].map(|it| it.bytes_in("archive/log"));
    assert!(mended_bytes < clean_bytes * 11 / 10, "{mended_bytes} against {clean_bytes}");

    let store = mended.open();
    assert!(matches!(store.log().read(Slot(0)).unwrap(), Some(Held::Thinned(_))));
    for slot in [0, SLOTS - 1] {
        let LogEntry { recoding, header, .. } = history.entry(slot);
        assert_eq!(store.log().judged(Slot(slot)).unwrap(), Some(Judged::Mended));
        assert_eq!(store.log().recoding(Slot(slot)).unwrap(), recoding);
        assert_eq!(store.chunk(&header, Slot(slot)).unwrap(), None, "it is under another root");
    }
    let thinned = store.log().thinned_below();
    assert_eq!(mended.fsck().damaged_slots, [thinned..Slot(SLOTS)], "those chunks prove nothing");
}

#[test]
fn fsck_finds_a_new_root_or_chunk_that_is_not_that_of_the_bytes() {
    let (machine, mut history) = (Machine::new(settings()), History::new());
    let batches = [0, 1, 2].map(|lane| history.disperse_mended(lane, 100));
    let store = machine.open();
    store.commit(&decide(&history.order(&batches))).unwrap();
    let mut entries = history.entries(0..3);
    let [first, _, last] = [0, 1, 2].map(|slot| entries[slot].recoding.clone().unwrap());
    entries[0].recoding = Some(last.clone());
    entries[1].recoding = Some(Recoding { root: Digest::ZERO, ..*first.clone() }.into());
    entries[2].recoding = Some(Recoding { chunk: first.chunk, ..*last }.into());
    store.log().append(&entries).unwrap();
    assert_eq!(machine.fsck().damaged_slots, [Slot(0)..Slot(3)]);
}
