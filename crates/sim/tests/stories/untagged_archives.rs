//! Mended batches that every validator has thinned before archives had tags (rules R6 and S10).

use std::sync::Arc;

use tidelog_core::{
    Batch, Digest, Header, Leaf, Protocol, Recoding, Slot, SlotKind, SlotTime, ValidatorId,
};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, EarlierRelease, Shape};
use tidelog_store::{
    Archive, FolderArchive, Judged, LogEntry, Maintenance, MemoryDisk, Settings, Store,
};

use crate::mending::{has_only_thinned, slots_judged};
use crate::{MOMENT, SECOND};

/// Validator 0 has lied and is dead. Nothing is left of its mended batches but the recodings of the others.
fn thinned_without_tags() -> (Cluster, Vec<Slot>) {
    let shape = Shape { chunk_budget: 256_000, log_budget: Some(32_000), ..Shape::of(7) };
    let shape = shape.founded_under(Protocol::UNSIGNED);
    let mut cluster = Cluster::of(Shape { has_tags: false, ..shape }.with_liar(0));
    cluster.lie(0, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_until("mended batches", |it| slots_judged(it, 1, Judged::Mended).len() >= 3);
    cluster.kill(0).run_for(5 * SECOND).run_until_quiet();
    let mended = slots_judged(&cluster, 1, Judged::Mended);
    let signers = Vec::from_iter(1..7);
    cluster.upgrade_after(&EarlierRelease { released: signers.clone(), signers });
    cluster.kill(0).run_until("all to be thinned", |cluster| {
        cluster.submit_any(2, 20_000);
        cluster.run_for(MOMENT);
        (1..7).all(|id| mended.iter().all(|slot| has_only_thinned(cluster, id, *slot)))
    });
    cluster.cut_over(1).run_until_quiet();
    (cluster, mended)
}

/// Adds a pack to the archive of `id` that is found first, and has the true leaf of `slot` with a chunk of zeros.
fn forge(cluster: &Cluster, id: u16, slot: Slot) {
    let (victim, me) = (cluster.stores(id).store(), ValidatorId(id));
    let header = *victim.blocks().containing(slot).unwrap().unwrap().header(slot).unwrap();
    let zeros = vec![0; header.length as usize];
    let forged = LogEntry {
        leaf: victim.log().leaf(slot).unwrap().unwrap(),
        recoding: Some(Box::new(Recoding::of(victim.sizes().newest(), &zeros, me))),
        header,
        bytes: zeros.into(),
        chunks: Vec::new(),
        outline: Default::default(),
    };
    let filler = |slot| {
        let header = Header::opening(me, header.generation);
        let leaf = Leaf::new(
            Slot(slot),
            &header,
            SlotKind::Legacy,
            SlotTime::Unknown,
            &Ok(Batch::default()),
        );
        LogEntry { leaf, header, recoding: None, bytes: Default::default(), ..forged.clone() }
    };
    let entries = Vec::from_iter((0..slot.0).map(filler).chain([forged.clone()]));

    let settings = Settings::new(Digest::ZERO, me, victim.sizes().newest());
    let settings = Settings { log_budget: Some(1 << 20), ..settings };
    let disk = Arc::new(MemoryDisk::new(0));
    let archive = Arc::new(FolderArchive::new(disk.clone()));
    let open = |settings| Store::open(disk.clone(), archive.clone(), settings).unwrap().0;
    open(settings).log().append(&entries).unwrap();
    open(Settings { log_budget: Some(1), ..settings }).maintain(Maintenance::Archive).unwrap();
    for path in disk.files().into_keys().filter(|path| path.starts_with("archive/log")) {
        let pack = archive.get(path.strip_prefix("archive/").unwrap()).unwrap().unwrap();
        tidelog_store::Disk::write(cluster.disk(id), &path, 0, &pack).unwrap();
    }
}

fn upgrade(cluster: &mut Cluster) -> &mut Cluster {
    (1..7).for_each(|id| _ = cluster.kill(id));
    (1..7).fold(cluster.introduce_tags(), Cluster::start)
}

fn recoded_roots(cluster: &Cluster, slot: Slot) -> Vec<Digest> {
    let root = |id| cluster.stores(id).store().log().recoding(slot).unwrap().unwrap().root;
    (1..7).map(root).collect()
}

#[test]
fn validators_that_upgrade_together_repair_them_from_each_other_and_only_once() {
    let (mut cluster, mended) = thinned_without_tags();
    let roots =
        |cluster: &Cluster| Vec::from_iter(mended.iter().map(|it| recoded_roots(cluster, *it)));
    let before = roots(&cluster);
    assert_eq!(roots(upgrade(&mut cluster)), before);
    assert!((1..7).all(|id| cluster.stores(id).store().log().needs_repair(mended[0])));
    cluster.run_until("all to be restored", |it| (1..7).all(|id| it.is_restored(id)));

    assert_eq!(roots(upgrade(&mut cluster)), before);
    assert_eq!(cluster.stores(1).store().log().first_damaged(), None);
    cluster.replace_disk(6).run_until_quiet().read_everything();
}

/// The simulator checks every batch that an honest validator retrieves or recalls.
#[test]
fn k_forged_archives_mislead_no_new_disk_and_are_repaired() {
    let (mut cluster, mended) = thinned_without_tags();
    let (slot, before) = (mended[0], recoded_roots(&cluster, mended[0]));
    (1..4).for_each(|id| forge(&cluster, id, slot));
    upgrade(&mut cluster);
    // The walk after the upgrade takes the forged packs into the catalogues.
    (1..4).for_each(|id| _ = cluster.stores(id).store().maintain(Maintenance::Scrub).unwrap());
    assert!(recoded_roots(&cluster, slot)[..3].iter().all(|root| *root != before[0]));

    // With validator 6 away, there are k forged chunks and fewer true ones.
    let disk = cluster.kill(6).disk(6).snapshot();
    cluster.wipe(6).start(6).run_for(30 * SECOND);
    assert_eq!(cluster.retrieved(6), slot);
    cluster.roll_back(6, disk).start(6);
    cluster.run_until("all to be restored", |it| (1..7).all(|id| it.is_restored(id)));
    assert_eq!(recoded_roots(&cluster, slot), before);
    cluster.run_until_quiet().read_everything();
}

#[test]
fn their_repair_outlasts_power_cuts_while_f_are_down() {
    let (mut cluster, mended) = thinned_without_tags();
    let before = recoded_roots(&cluster, mended[0]);
    upgrade(&mut cluster).kill(6);
    for moments in 1..20 {
        cluster.run_for(moments * MOMENT);
        (1..6).for_each(|id| _ = cluster.kill(id));
        (1..6).for_each(|id| _ = cluster.start(id));
    }
    cluster.run_until("five to be restored", |it| (1..6).all(|id| it.is_restored(id)));
    cluster.start(6).run_until("the last to be restored", |it| it.is_restored(6));

    assert_eq!(recoded_roots(upgrade(&mut cluster), mended[0]), before);
    assert!((1..7).all(|id| cluster.stores(id).store().log().first_damaged().is_none()));
}
