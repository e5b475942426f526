//! Of an unclean batch, a validator keeps its own chunk with both paths, or else k chunks (rule S3).

use tidelog_core::{Slot, ValidatorId};
use tidelog_store::{Held, Judged, Settings};

use crate::{
    history::{Dispersed, History, ME, decide, settings},
    machine::{Machine, tidy},
};

const SLOTS: u64 = 100;
const WITH_OWN: [ValidatorId; 2] = [ValidatorId(0), ME];
const WITHOUT_OWN: [ValidatorId; 2] = [ValidatorId(0), ValidatorId(1)];

/// A validator that has retrieved a log of such batches, and thinned most of it.
fn thinned(
    disperse: fn(&mut History, usize, usize) -> Dispersed,
    holders: [ValidatorId; 2],
) -> (Machine, History) {
    let machine = Machine::new(Settings { log_budget: Some(40_000), ..settings() });
    let (store, mut history) = (machine.open(), History::new());
    for slot in 0..SLOTS {
        let batch = disperse(&mut history, 0, 4000);
        store.commit(&decide(&history.order(&[batch]))).unwrap();
        store.log().append(&[history.entry_by(slot, holders)]).unwrap();
        tidy(&store).unwrap();
    }
    (machine, history)
}

#[test]
fn a_voter_thins_mended_batches_to_as_little_as_clean_ones() {
    let (clean, _) = thinned(History::disperse, WITH_OWN);
    let (mended, history) = thinned(History::disperse_mended, WITH_OWN);
    let [clean_bytes, mended_bytes] = [&clean, &mended].map(|it| it.bytes_in("archive/log"));
    assert!(mended_bytes < clean_bytes * 11 / 10, "{mended_bytes} against {clean_bytes}");

    let store = mended.open();
    assert!(matches!(store.log().read(Slot(0)).unwrap(), Some(Held::Thinned(_))));
    for slot in [0, SLOTS - 1] {
        let Dispersed { header, chunk, .. } = history.slots[slot as usize].clone();
        assert_eq!(store.log().judged(Slot(slot)).unwrap(), Some(Judged::Mended));
        assert_eq!(store.chunk(&header, Slot(slot)).unwrap(), Some(chunk));
    }
    assert!(mended.fsck().is_clean());
}

#[test]
fn one_that_lacks_its_own_chunk_keeps_k_for_ever() {
    for disperse in [History::disperse_invalid, History::disperse_mended] {
        let (machine, history) = thinned(disperse, WITHOUT_OWN);
        let store = machine.open();
        assert!(store.log().thinned_below() > Slot(0));
        for slot in [0, SLOTS - 1] {
            let entry = history.entry_by(slot, WITHOUT_OWN);
            assert_eq!(store.chunks(&entry.header, Slot(slot)).unwrap(), entry.chunks);
        }
        assert!(machine.fsck().is_clean());
    }
}

#[test]
fn fsck_finds_chunks_that_do_not_give_the_verdict_or_the_bytes() {
    let (machine, mut history) = (Machine::new(settings()), History::new());
    let batches = [0, 1, 2, 3].map(|lane| history.disperse_mended(lane, 100));
    let store = machine.open();
    store.commit(&decide(&history.order(&batches))).unwrap();
    let mut entries = history.entries(0..4);
    entries[0].chunks.pop();
    entries[1].chunks[0].1.row_path.clear();
    entries[2].bytes = entries[3].bytes.clone();
    entries[3].chunks.clear();
    store.log().append(&entries).unwrap();
    assert_eq!(machine.fsck().damaged_slots, [Slot(0)..Slot(4)]);
}
