//! Witnesses and folders that are copies (rules X18 and X19), amid the ordinary faults.
//!
//! First come mishaps that lose nothing, and strike any number of validators: witnesses are away, put
//! back, emptied or damaged, and folders are moved. The cluster must converge after those, and no disk
//! may be taken for an old one. Then any number of disks are put back, in every way that
//! `docs/guarantees.md` says is noticed. That may halt the log, but must never fork it.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_node::Appointment;
use tidelog_store::MemoryDisk;

use super::draw::one_of;
use super::nemesis::Nemesis;
use crate::Cluster;

fn honest(cluster: &Cluster) -> Vec<u16> {
    cluster.world.honest().map(|host| host.id.0).collect()
}

/// Lets so many `moments` pass, with mishaps in some. All are mended at the end.
pub(super) fn suffer_mishaps(
    nemesis: &mut Nemesis,
    moments: usize,
    pass_a_moment: impl Fn(&mut Nemesis),
) {
    let (honest, odds) = (honest(nemesis.cluster), one_of(nemesis.rng, [0.03, 0.1, 0.3]));
    let (mut old_witnesses, mut unannounced) = (BTreeMap::new(), BTreeSet::new());
    for _ in 0..moments {
        pass_a_moment(nemesis);
        if nemesis.rng.random_bool(odds) {
            let count = one_of(nemesis.rng, [1, 1, 2, honest.len()]);
            let kinds = if nemesis.cluster.world.shape.has_witnesses { 0..8 } else { 0..3 };
            let kind = nemesis.rng.random_range(kinds);
            for id in honest.iter().copied().sample(nemesis.rng, count) {
                let name = strike(nemesis, id, kind, &mut old_witnesses, &mut unannounced);
                tracing::info!(at = ?nemesis.cluster.now(), "{name} at validator {id}");
                nemesis.count(name);
            }
        }
        for id in &honest {
            let summary = nemesis.cluster.world.hosts[usize::from(*id)].summary();
            let was_old = summary.is_some_and(|it| it.disk_was_old > 0);
            assert!(!was_old, "validator {id} has lost nothing, and takes its disk for an old one");
        }
    }
    for id in honest {
        if nemesis.cluster.world.shape.has_witnesses {
            nemesis.cluster.set_witness_reachable(id, true);
        }
        if unannounced.contains(&id) {
            announce_move(nemesis.cluster, id);
        }
    }
}

/// Mends the disk of validator `id`, as its operator would have to, and runs `--moved` on it.
fn announce_move(cluster: &mut Cluster, id: u16) {
    let disk = cluster.cut_power(id).disk(id);
    disk.set_full(false);
    disk.fail_reads(None);
    disk.fail_sync_after(u32::MAX.into());
    cluster.say_moved(id).start(id);
}

/// Has a mishap of this `kind` strike validator `id`, and returns its name.
fn strike(
    nemesis: &mut Nemesis,
    id: u16,
    kind: u8,
    old_witnesses: &mut BTreeMap<u16, MemoryDisk>,
    unannounced: &mut BTreeSet<u16>,
) -> &'static str {
    let (cluster, rng) = (&mut *nemesis.cluster, &mut *nemesis.rng);
    let name = match kind {
        // Such a copy may recover, and then counts among the f. So it needs a cluster without liars.
        0 if cluster.world.shape.liars.is_empty() => {
            cluster.move_folder(id).start(id);
            unannounced.insert(id);
            "move-unannounced"
        }
        0 | 1 => {
            announce_move(cluster.move_folder(id), id);
            unannounced.remove(&id);
            "move"
        }
        2 => {
            cluster.cut_power(id).start(id);
            "power-cut"
        }
        3 | 4 => {
            cluster.set_witness_reachable(id, rng.random());
            "witness-outage"
        }
        5 | 6 => {
            let old = old_witnesses.insert(id, cluster.witness(id).snapshot());
            cluster.replace_witness(id, old.unwrap_or_else(|| MemoryDisk::new(0)));
            "witness-put-back"
        }
        _ => {
            let witness = cluster.witness(id);
            for (path, size) in witness.files().into_iter().filter(|(_, size)| *size > 0) {
                witness.flip_bit(&path, rng.random_range(0..8 * size));
            }
            "witness-damage"
        }
    };
    // A lost witness vouches for nothing, which leaves the disk in the same doubt as a copy. One that
    // has lost its lineage too is not used until its operator has said so.
    if kind >= 5 {
        cluster.appoint_witness(id, Appointment::Gone);
    }
    if kind >= 5 && cluster.world.shape.liars.is_empty() {
        unannounced.insert(id);
    } else if kind >= 5 {
        announce_move(cluster, id);
    }
    name
}

/// Backs up some honest validators while they run: as new files, or as snapshots if there are witnesses.
pub(super) fn back_up(cluster: &Cluster, rng: &mut ChaCha8Rng) -> Vec<(u16, MemoryDisk)> {
    let (honest, shape) = (honest(cluster), &cluster.world.shape);
    let count = one_of(rng, [1, shape.thresholds().f + 1, shape.thresholds().q, shape.n]);
    let chosen = honest.into_iter().sample(rng, count).into_iter();
    let back_up = |id| match shape.has_witnesses && rng.random_ratio(2, 3) {
        true => (id, cluster.disk(id).snapshot()),
        false => (id, cluster.disk(id).copy()),
    };
    chosen.map(back_up).collect()
}

/// Puts back the `backups`, or beside witnesses often others of a moment ago. Some witnesses are then away for a while.
pub(super) fn put_back(
    nemesis: &mut Nemesis,
    mut backups: Vec<(u16, MemoryDisk)>,
    pass_a_moment: impl Fn(&mut Nemesis),
) {
    let has_witnesses = nemesis.cluster.world.shape.has_witnesses;
    if has_witnesses && nemesis.rng.random() {
        (0..30).for_each(|_| pass_a_moment(nemesis));
        backups = back_up(nemesis.cluster, nemesis.rng);
        for (id, _) in &backups {
            nemesis.cluster.set_witness_reachable(*id, nemesis.rng.random_ratio(3, 4));
        }
        (0..one_of(nemesis.rng, [0, 1, 3, 10])).for_each(|_| pass_a_moment(nemesis));
    }
    let mut away = Vec::new();
    for (id, backup) in backups {
        tracing::info!(at = ?nemesis.cluster.now(), "the disk of validator {id} is put back");
        if has_witnesses {
            let is_away = nemesis.rng.random_ratio(1, 3);
            nemesis.cluster.set_witness_reachable(id, !is_away);
            away.extend(is_away.then_some(id));
        }
        nemesis.cluster.roll_back(id, backup).start(id);
        nemesis.count("put-back");
    }
    for _ in 0..=away.len() {
        (0..30).for_each(|_| pass_a_moment(nemesis));
        if let Some(id) = away.pop() {
            nemesis.cluster.set_witness_reachable(id, true);
        }
    }
}
