//! The cut-over to protocol 5, and the upgrade from the programs that released chunks (rule H11).

use tidelog_core::{Ack, Checkpoint, Protocol, Slot};
use tidelog_store::{Disk, Release};

use super::Cluster;

/// What an earlier program has released when it is replaced.
#[derive(Clone, Debug)]
pub struct EarlierRelease {
    /// The q or more validators that have signed it. It is the shortest of their logs, in whole blocks.
    pub signers: Vec<u16>,
    /// The validators that have heard of it, and have deleted their chunks.
    pub released: Vec<u16>,
    /// Whether those have kept the acks, as 190bdfcc did and 77a5a8b did not.
    pub keeps_acks: bool,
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
        let (checkpoint, acks) = self.sign_release(&release.signers);
        for id in &release.signers {
            self.host_mut(*id).holding.signed = checkpoint.slots;
        }
        let acks = if release.keeps_acks { acks } else { Vec::new() };
        let all = 0..self.world.hosts.len() as u16;
        let running = Vec::from_iter(all.clone().filter(|id| self.host(*id).switched_on));
        for id in all {
            let own = release.released.contains(&id).then(|| (checkpoint, acks.clone()));
            let released = own.as_ref().map_or(Slot(0), |_| checkpoint.slots);
            self.start(id).stores(id).store().imitate_190bdfcc(own).expect("its disk works");
            self.kill(id).delete_packs_below(id, released);
        }
        running.into_iter().for_each(|id| _ = self.start(id));
        checkpoint.slots
    }

    fn sign_release(&self, signers: &[u16]) -> Release {
        let q = self.world.shape.thresholds().q;
        assert!(signers.len() >= q, "a release has q signers");
        let stores = signers.iter().map(|id| self.stores(*id).store());
        let store = stores.min_by_key(|store| store.log().len()).expect("there are signers");
        let length = store.log().len();
        let next = store.blocks().containing(length).expect("its disk works");
        let slots = next.map_or(length, |full| full.block.first_slot);
        let root = store.log().root(slots).ok().flatten().expect("its log is sound");
        let checkpoint = Checkpoint { slots, root };
        let signers = signers.iter().take(q).map(|id| self.world.keys.signer(self.host(*id).id));
        let acks = signers.map(|it| Ack {
            epoch: 0,
            signer: it.id(),
            signature: it.sign(&checkpoint.statement()),
        });
        (checkpoint, acks.collect())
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
