//! The cut-over to protocol 5, and the upgrade from the programs that released chunks (rule H11).

use tidelog_core::{Protocol, Slot};
use tidelog_store::Disk;

use super::Cluster;

/// What an earlier program has released when it is replaced.
#[derive(Clone, Debug)]
pub struct EarlierRelease {
    /// The q or more validators that have signed it. It is the shortest of their logs, in whole blocks.
    pub signers: Vec<u16>,
    /// The validators that have heard of it, and have deleted their chunks.
    pub released: Vec<u16>,
}

impl Cluster {
    /// Has validator `at` order the charter that ends an [earlier protocol](crate::Shape::founded_under),
    /// and waits until all running honest validators have entered its epoch.
    #[track_caller]
    pub fn cut_over(&mut self, at: u16) -> &mut Self {
        let mut terms = self.draft();
        terms.amend(Protocol::CURRENT, |_| {});
        self.hand_over(at, &terms).run_until("all to cut over", |cluster| {
            cluster.running().all(|it| it.epoch_number() == terms.epoch)
        })
    }

    /// Takes all that has happened so far to have happened under an earlier program, leaves the disks as
    /// that would have, and restarts the running validators. Returns the length of the `release`.
    pub fn upgrade_after(&mut self, release: &EarlierRelease) -> Slot {
        let slots = self.longest_release(&release.signers);
        for id in &release.signers {
            self.host_mut(*id).holding.signed = slots;
        }
        let all = 0..self.world.hosts.len() as u16;
        let running = Vec::from_iter(all.clone().filter(|id| self.host(*id).switched_on));
        for id in all {
            let released = if release.released.contains(&id) { slots } else { Slot(0) };
            self.start(id).stores(id).store().imitate_190bdfcc(released).expect("its disk works");
            self.kill(id).delete_packs_below(id, released);
        }
        running.into_iter().for_each(|id| _ = self.start(id));
        slots
    }

    fn longest_release(&self, signers: &[u16]) -> Slot {
        let q = self.world.shape.thresholds().q;
        assert!(signers.len() >= q, "a release has q signers");
        let stores = signers.iter().map(|id| self.stores(*id).store());
        let store = stores.min_by_key(|store| store.log().len()).expect("there are signers");
        let length = store.log().len();
        let next = store.blocks().containing(length).expect("its disk works");
        next.map_or(length, |full| full.block.first_slot)
    }

    /// The name of a pack is its first slot, its last and a sum.
    fn delete_packs_below(&self, id: u16, end: Slot) {
        let disk = self.disk(id);
        for path in disk.files().into_keys().filter(|it| it.starts_with("archive/spilled/")) {
            let last = path.split('-').nth(1).and_then(|last| last.parse().ok());
            if last.is_some_and(|last| Slot(last) < end) {
                disk.remove(&path).expect("its disk works");
            }
        }
    }
}
