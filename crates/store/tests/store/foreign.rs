//! Another's packs have the names and checksums of one's own, and are a loss all the same (rule S9).

use tidelog_core::{Digest, Encoding, NodeId, ValidatorId};
use tidelog_store::{Disk, Settings};

use crate::{
    history::{History, settings, thresholds},
    machine::Machine,
    survey::{
        BLOCKS, Objects, STEPS_TO_LOOK, aged, aged_as, is_sound, maintain, objects, put_in_place,
        restore,
    },
};

const OWNER: &str = "archive/owner";

/// The packs of validator 3 of the same cluster.
fn packs_of_a_peer(downloads: bool) -> Objects {
    let (me, mut history) = (ValidatorId(3), History::of(BLOCKS, 1000));
    for batch in &mut history.slots {
        let voted = Encoding::of(thresholds(), &batch.bytes).chunk(me);
        (batch.row_path, batch.chunk) = (voted.row_path.clone(), voted.without_row_path());
    }
    packs_of(Settings { me: me.into(), ..settings() }, &history, downloads)
}

/// The packs of the validator with the same id in a cluster with another log.
fn packs_of_another_cluster(downloads: bool) -> Objects {
    let settings = Settings { cluster: Digest::of(b"another"), ..settings() };
    packs_of(settings, &History::of(BLOCKS, 999), downloads)
}

fn packs_of(settings: Settings, history: &History, downloads: bool) -> Objects {
    let mut packs = objects(&aged_as(settings, history, downloads).0);
    packs.remove(OWNER);
    packs
}

/// `machine`'s archive, after `packs` were copied over it.
fn overwritten(machine: &Machine, packs: &Objects) -> Objects {
    let own = objects(machine);
    assert!(own.keys().all(|name| name == OWNER || packs.contains_key(name)), "a name is missed");
    own.into_iter().chain(packs.clone()).collect()
}

#[test]
fn foreign_packs_beside_its_own_name_are_never_served_and_are_restored() {
    let history = History::of(BLOCKS, 1000);
    for downloads in [true, false] {
        let (aged, _) = aged(&history, downloads);
        for packs in [packs_of_a_peer(downloads), packs_of_another_cluster(downloads)] {
            let machine = aged.snapshot();
            put_in_place(&machine, &overwritten(&aged, &packs));
            assert!(machine.fsck().has_losses());
            let first =
                machine.snapshot().open().chunk(&history.slots[0].header, Default::default());
            assert_eq!(first.unwrap(), None);
            restore(&machine.open(), &history);
        }
    }
}

#[test]
fn the_archive_of_another_cluster_is_refused_though_it_names_no_owner() {
    let history = History::of(BLOCKS, 1000);
    for downloads in [true, false] {
        let (machine, _) = aged(&history, downloads);
        let packs = packs_of_another_cluster(downloads);
        put_in_place(&machine, &packs);
        let store = machine.open();
        assert!(store.claim_archive().is_err());
        maintain(&store, STEPS_TO_LOOK);
        assert!(!is_sound(&store));
        assert!(objects(&machine) == packs, "it has written there");
    }
}

/// What has harmed that object may have harmed packs too, which a listing does not show.
#[test]
fn harm_to_the_name_of_the_owner_begins_a_search_also_while_it_runs() {
    let history = History::of(BLOCKS, 1000);
    let (aged, _) = aged(&history, true);
    let other =
        Machine::new(Settings { me: ValidatorId(3).into(), node: NodeId(3), ..aged.settings });
    other.open().claim_archive().unwrap();
    let name_of = |machine: &Machine| objects(machine).remove(OWNER);

    for name in [None, Some(b"rubbish".to_vec()), name_of(&other)] {
        let machine = aged.snapshot();
        let store = machine.open();
        // The scrub has then been by, and rests.
        maintain(&store, 20);
        machine.corrupt("archive/log", &history.slots[0].chunk.data);
        machine.disk.remove(OWNER).unwrap();
        name.iter().for_each(|name| machine.disk.write(OWNER, 0, name).unwrap());
        maintain(&store, STEPS_TO_LOOK);
        if name == name_of(&other) {
            machine.disk.write(OWNER, 0, &name_of(&aged).unwrap()).unwrap();
        }
        restore(&store, &history);
        // The store may have served that slot from its cache.
        assert_eq!(machine.fsck().damaged_slots, []);
        assert_eq!(name_of(&machine), name_of(&aged));
    }
}
