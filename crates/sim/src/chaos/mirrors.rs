//! What happens to mirrors in a history. Any number of them may lie or lose their disks, all at once.

use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{NodeId, Peer, Slot};
use tidelog_protocol::Input;

use super::draw::{self, one_of};
use super::nemesis::Nemesis;
use crate::lies::Lie;
use crate::{Cluster, Shape};

const LIES: [(Lie, f64); 9] = [
    (Lie::FalseReports, 0.5),
    (Lie::FalseBatches, 0.3),
    (Lie::FalseVerdicts, 0.3),
    (Lie::BadChunks, 0.3),
    (Lie::Replay, 0.3),
    (Lie::Withhold, 0.2),
    (Lie::Tarpit, 0.2),
    (Lie::Flood, 0.1),
    (Lie::Leech, 0.03),
];

/// A cluster with mirrors, in which usually no validator downloads. It has payers, or room to replace disks.
pub(super) fn shape(seed: u64, accounts: u16, rng: &mut ChaCha8Rng) -> Shape {
    let mut shape = match rng.random() {
        true => draw::shape_with_payers(seed, accounts, rng),
        false => draw::restoring_shape(seed, rng),
    };
    shape.mirrors = one_of(rng, [1, 2, 3, 3, 3, 5]);
    let liars = rng.random_range(0..=shape.mirrors);
    shape.lying_mirrors = shape.mirror_ids().sample(rng, liars);
    if rng.random_ratio(2, 3) {
        shape.vote_only = shape.thresholds().validators().collect();
    }
    shape
}

/// One thing that may happen to a mirror, or that its reader may do.
pub(super) fn act(nemesis: &mut Nemesis) {
    let Nemesis { cluster, rng, .. } = nemesis;
    let Some(node) = cluster.world.shape.mirror_ids().choose(rng) else { return };
    let (id, any_slot) = (node.0, Slot(rng.random_range(0..=cluster.ordered().0)));
    let what = match rng.random_range(0..100) {
        0..3 => (cluster.kill_mirror(id), "kill-mirror").1,
        3 => (cluster.wipe_mirror(id, Slot(0)).start_mirror(id), "wipe-mirror").1,
        4 => (cluster.wipe_mirror(id, any_slot).start_mirror(id), "late-mirror").1,
        5..7 => {
            let copy = cluster.mirror_disk(id).snapshot();
            let Some(old) = cluster.world.mirror_mut(node).backup.replace(copy) else { return };
            (cluster.roll_back_mirror(id, old).start_mirror(id), "roll-back-mirror").1
        }
        7 => {
            let Some(path) = cluster.mirror_disk(id).files().into_keys().choose(rng) else {
                return;
            };
            cluster.mirror_disk(id).flip_bit(&path, rng.random());
            "rot-at-mirror"
        }
        8 => (cluster.mirror_disk(id).set_full(true), "full-mirror").1,
        9..12 => {
            let (mut peers, share) = (cluster.world.peers(), one_of(rng, [0.3, 0.7, 1.0]));
            peers.retain(|_| rng.random_bool(share));
            (cluster.cut_off_mirror(id, peers), "cut-off-mirror").1
        }
        12..20 if cluster.world.mirror(node).misbehaviour.is_some() => {
            let lies = LIES.into_iter().filter(|(_, odds)| rng.random_bool(*odds));
            (cluster.mirror_lies(id, lies.map(|(lie, _)| lie)), "lying-mirror").1
        }
        20..40 => return mend(cluster, id),
        40..50 => (cluster.read_current_at_mirror(id), "barrier-at-mirror").1,
        50..60 => (cluster.ask_mirror_for_proofs(id, any_slot), "proofs-at-mirror").1,
        _ => return,
    };
    tracing::info!(at = ?cluster.now(), "{what}: {id}");
    nemesis.count(what);
}

fn mend(cluster: &mut Cluster, id: u16) {
    cluster.mirror_disk(id).set_full(false);
    cluster.cut_off_mirror(id, Vec::new()).start_mirror(id);
}

/// Gives the next proof to each mirror that can connect to no honest validator of a later epoch. A real one
/// fetches it outside the mesh.
pub(super) fn help_the_stranded(cluster: &mut Cluster) {
    for id in cluster.world.shape.mirror_ids() {
        let world = &cluster.world;
        let Some(epoch) = world.mirror(id).epoch_number() else { continue };
        let is_stranded = world.honest().all(|it| {
            it.epoch_number() > epoch && !world.are_connected(Peer::Mirror(id), it.id.into())
        });
        if is_stranded {
            let next = cluster.epoch().handovers[epoch as usize].clone();
            cluster.world.tell_follower(id, Input::Handover(next));
        }
    }
}

/// The validators have converged with the mirrors as they were. Now every honest mirror must pass a
/// barrier and have the log, while the others go on lying.
pub(super) fn finish(cluster: &mut Cluster) {
    cluster.world.shape.mirror_ids().for_each(|id| mend(cluster, id.0));
    cluster.run_until_mirrored();
    for id in cluster.honest_mirrors() {
        let incarnation = |it: &Cluster| it.world.mirror(NodeId(id)).incarnation;
        let mut asked = (incarnation(cluster), cluster.read_current_at_mirror(id));
        cluster.run_until("a barrier at a mirror", |cluster| {
            // Earlier reads may still fill its queue, and a sync can still fail.
            if cluster.outcome(asked.1).refused.is_some() || asked.0 != incarnation(cluster) {
                asked = (incarnation(cluster), cluster.read_current_at_mirror(id));
            }
            cluster.is_saved(asked.1)
        });
        let ignored = cluster.mirror_summary(id).ignored;
        let liars = &cluster.world.shape.liars;
        assert!(ignored.iter().all(|it| liars.contains(it)), "mirror {id} ignores {ignored:?}");
    }
    cluster.run_until_mirrored();
    if cluster.world.shape.has_payers() {
        super::payees::read_every_topic(&mut cluster.world);
    }
}
