//! What can happen to a validator's [witness](crate::Shape::has_witnesses), and to a folder that is moved.

use std::sync::Arc;
use std::time::Duration;

use tidelog_node::Appointment;
use tidelog_node::ordering::note_moved;
use tidelog_store::{FolderArchive, MemoryDisk, Site};

use super::Cluster;
use crate::world::OffDisk;

impl Cluster {
    fn off_disk(&mut self, of: u16) -> &mut OffDisk {
        self.host_mut(of).off_disk.as_mut().expect("the shape has witnesses")
    }

    /// The bucket that is a validator's witness, to copy or to damage.
    pub fn witness(&mut self, of: u16) -> &MemoryDisk {
        &self.off_disk(of).bucket
    }

    /// Puts another bucket in the place of a validator's witness.
    pub fn replace_witness(&mut self, of: u16, bucket: MemoryDisk) -> &mut Self {
        self.off_disk(of).bucket = Arc::new(bucket);
        self
    }

    /// Runs `tidelog witness` for a validator. The `word` is given the place of its witness.
    pub fn appoint_witness(&mut self, of: u16, word: fn(Site) -> Appointment) -> &mut Self {
        let (host, shape) = (self.host(of), &self.world.shape);
        let gate = host.off_disk.as_ref().expect("the shape has witnesses").gate(shape, host.id);
        let word = word(gate.site());
        gate.appoint(word).expect("the word fits the witness");
        self
    }

    /// Begins or ends an outage of a validator's witness.
    pub fn set_witness_reachable(&mut self, of: u16, is_reachable: bool) -> &mut Self {
        self.off_disk(of).is_reachable = is_reachable;
        self
    }

    /// Sets how long each further write to a validator's witness takes.
    pub fn slow_witness(&mut self, of: u16, time: Duration) -> &mut Self {
        self.host_mut(of).witness_time = time;
        self
    }

    /// Lets `time` pass, kills the `validators`, and puts each disk back by that, or else by just
    /// under one write of its witness. So no witness has a later stamp, and nothing can notice
    /// (rule K7). It counts as a crash, which excuses nothing and may strike any number at once.
    pub fn put_back_to_witness(&mut self, validators: &[u16], time: Duration) -> &mut Self {
        let end = self.now() + time;
        let mut moments = Vec::from_iter(
            validators
                .iter()
                .map(|&id| (end - time.min(self.host(id).witness_time * 99 / 100), id)),
        );
        moments.sort();
        let disks = Vec::from_iter(moments.into_iter().map(|(at, id)| {
            if at > self.now() {
                self.run_for(at - self.now());
            }
            (id, self.disk(id).snapshot())
        }));
        self.run_for(end - self.now());
        for (id, disk) in disks {
            let host = self.kill(id).host_mut(id);
            disk.power_cut();
            host.disk = Arc::new(disk);
        }
        self
    }

    /// Kills a validator, and copies its folder to another disk. Nothing is lost by that.
    pub fn move_folder(&mut self, id: u16) -> &mut Self {
        let host = self.kill(id).host_mut(id);
        host.disk = Arc::new(host.disk.copy());
        self
    }

    /// Kills a validator, and runs `tidelog node --moved` on its folder.
    pub fn say_moved(&mut self, id: u16) -> &mut Self {
        let (disk, id) = (self.kill(id).host(id).disk.clone(), self.host(id).id);
        let archive = Arc::new(FolderArchive::new(disk.clone()));
        let gate = self.host(id.0).off_disk.as_ref().map(|it| it.gate(&self.world.shape, id));
        let tell_witness = |store: &_, last, commit: &mut _| {
            gate.map_or(Ok(()), |it| it.take_word(store, last, commit))
        };
        note_moved(disk, archive, self.world.shape.settings(id), tell_witness)
            .expect("its disk works");
        self
    }
}
