//! Replacing disks one after another, as their runbook says: the next only when the one before
//! votes again and has restored its chunks. So at most f validators are ever faulty, though in the
//! end far more than f have lost a disk.
//!
//! What makes that dangerous is a certificate that nobody sees until its voters' disks are gone. So
//! first liars gather some and keep them back, or an honest owner is cut off as it gets its own.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{ValidatorId, ValidatorSet};

use super::draw::{self, one_of};
use super::nemesis::Nemesis;
use super::topics::Topic;
use crate::Cluster;
use crate::lies::Lie;
use crate::network::Fate;

/// How many moments pass before the first replacement, and after the last.
const MARGIN: usize = 20;
/// Other faults may hold a replacement up. After this many moments, no more disks are replaced.
const LONGEST_WAIT: usize = 300;

pub(super) fn replace_disks(nemesis: &mut Nemesis, pass_a_moment: impl Fn(&mut Nemesis)) {
    let shape = &nemesis.cluster.world.shape;
    let (thresholds, mut spare) = (shape.thresholds(), shape.thresholds().f - shape.liars.len());
    let mut disks: Vec<_> = nemesis.cluster.world.honest().map(|host| host.id.0).collect();
    disks.shuffle(nemesis.rng);

    for liar in nemesis.liars() {
        if nemesis.rng.random_ratio(3, 4) {
            let batch_bytes = one_of(nemesis.rng, [20, 3000]);
            nemesis.cluster.lie(liar, [Lie::Squat { batch_bytes, bare_quorum: true }]);
        }
    }
    // An owner that is cut off is not faulty, but a recovery must do without its answer.
    let owner = disks.pop_if(|_| spare > 1 && nemesis.rng.random());
    if let Some(owner) = owner {
        spare -= 1;
        let others = thresholds.validators().filter(|id| id.0 != owner);
        let voters = others.sample(nemesis.rng, thresholds.q - 1);
        silence(nemesis, owner, voters);
    }
    (0..MARGIN).for_each(|_| pass_a_moment(nemesis));
    if let Some(owner) = owner {
        nemesis.cluster.cut_off(owner);
    }

    let count = nemesis.rng.random_range(thresholds.f + 1..=thresholds.n + 2);
    let disks: Vec<_> = disks.into_iter().cycle().take(count).collect();
    for together in disks.chunks(one_of(nemesis.rng, [1, 1, spare])) {
        for id in together {
            tracing::info!(at = ?nemesis.cluster.now(), "validator {id} gets a new disk");
            nemesis.cluster.wipe(*id).start(*id);
            nemesis.count("replace-disk");
        }
        let are_restored = (0..LONGEST_WAIT).any(|_| {
            pass_a_moment(nemesis);
            together.iter().all(|id| nemesis.cluster.is_restored(*id))
        });
        if !are_restored {
            break;
        }
    }

    tracing::info!(at = ?nemesis.cluster.now(), "what was kept back is shown");
    nemesis.cluster.release();
    for liar in nemesis.liars() {
        let mut lies = draw::lies(&nemesis.cluster.world.shape, nemesis.rng);
        lies.retain(|_| nemesis.rng.random());
        nemesis.cluster.lie(liar, lies.into_iter().chain([Lie::Reveal]));
    }
    (0..MARGIN).for_each(|_| pass_a_moment(nemesis));
}

/// Has the liars send batches with every kind of flaw for a while, among honest ones.
pub(super) fn order_unclean_batches(cluster: &mut Cluster, rng: &mut ChaCha8Rng) {
    let (liars, batches_per_s) = (cluster.world.shape.liars.clone(), 5.0);
    for liar in &liars {
        let batch_bytes = one_of(rng, [4, 300, 3000]);
        let lies = [
            Lie::Miscode { batches_per_s, batch_bytes },
            Lie::BadEncoding { batches_per_s, batch_bytes },
        ];
        let lie = lies.into_iter().choose(rng);
        cluster.lie(liar.0, lie).start(liar.0);
    }
    for at in (0..cluster.world.shape.n as u16).cycle().take(30) {
        cluster.submit_any(at, 2000);
        cluster.run_for(Duration::from_millis(100));
    }
    liars.iter().for_each(|liar| _ = cluster.lie(liar.0, []));
    cluster.run_until_quiet();
}

/// Gives `owner` a batch, and stops all its messages but the offers to `voters`.
fn silence(nemesis: &mut Nemesis, owner: u16, voters: Vec<ValidatorId>) {
    tracing::info!("validator {owner} gets its certificates and cannot show them");
    let (voters, fate) =
        (ValidatorSet::from_iter(voters), one_of(nemesis.rng, [Fate::Held, Fate::Broken]));
    nemesis.cluster.world.network.obstruct(fate, move |packet| {
        packet.from.0 == owner
            && !(Topic::of(packet) == Topic::Offers && voters.contains(packet.to))
    });
    // Readers would rather fetch a large batch in chunks, and a small one whole.
    let largest = nemesis.cluster.world.shape.rules.default_quota.largest_own_batch() - 100;
    let bytes = one_of(nemesis.rng, [100, 600_000]).min(largest);
    nemesis.cluster.submit_any(owner, bytes);
    nemesis.count("silence-owner");
}
