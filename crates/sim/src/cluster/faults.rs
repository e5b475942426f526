//! What can go wrong in a story: faults of the network, processes and disks, and lies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::Quota;
use tidelog_store::{Archive, Disk, FolderArchive, MemoryDisk};

use super::Cluster;
use crate::keys::Keys;
use crate::lies::Lie;
use crate::machines::{Load, Machine};
use crate::network::Fate;
use crate::scheduler::Scheduler;
use crate::{Conditions, Foresight, Packet};

impl Cluster {
    /// Changes how the network treats every message.
    pub fn set_conditions(&mut self, conditions: Conditions) -> &mut Self {
        self.world.network.conditions = conditions;
        self
    }

    /// Puts validator i in region i mod `N`, and adds the regions' round trips to all delays.
    pub fn set_regions<const N: usize>(&mut self, round_trips_ms: [[u64; N]; N]) -> &mut Self {
        let row = |row: [u64; N]| row.map(Duration::from_millis).to_vec();
        self.world.network.regions = round_trips_ms.map(row).to_vec();
        self
    }

    /// Holds back the messages that `which` picks, until [`Self::release`].
    pub fn hold(&mut self, which: impl FnMut(&Packet) -> bool + 'static) -> &mut Self {
        self.world.network.obstruct(Fate::Held, which);
        self
    }

    /// Holds back all that a validator sends, until [`Self::release`].
    pub fn hold_messages_from(&mut self, sender: u16) -> &mut Self {
        self.hold(move |packet| packet.from.0 == sender)
    }

    /// Loses the messages that `which` picks until [`Self::release`], and never tells anybody.
    pub fn lose(&mut self, which: impl FnMut(&Packet) -> bool + 'static) -> &mut Self {
        self.world.network.obstruct(Fate::Lost, which);
        self
    }

    /// Loses the messages that `which` picks. Their connections are made anew at [`Self::release`].
    pub fn break_on(&mut self, which: impl FnMut(&Packet) -> bool + 'static) -> &mut Self {
        self.world.network.obstruct(Fate::Broken, which);
        self
    }

    /// Breaks all connections of a validator, until [`Self::release`].
    pub fn cut_off(&mut self, id: u16) -> &mut Self {
        self.break_on(move |packet| packet.from.0 == id || packet.to.0 == id)
    }

    /// Lets offered chunks reach a validator at this rate only, until [`Self::release`].
    pub fn throttle(&mut self, id: u16, bytes_per_s: f64) -> &mut Self {
        self.world.network.throttles.insert(id.into(), (bytes_per_s, Duration::ZERO));
        self.world.report_links();
        self
    }

    /// Puts a validator on a `machine`. Nobody knows its link until [`Self::report_links`].
    pub fn set_machine(&mut self, id: u16, machine: Machine) -> &mut Self {
        let network = &mut self.world.network;
        network.loads.entry(id.into()).or_insert(Load::new(machine)).machine = machine;
        network.throttles.entry(id.into()).or_default().0 = machine.bytes_per_s;
        self
    }

    /// All the work that a validator's [machine](Self::set_machine) has done, at full speed.
    pub fn worked(&self, id: u16) -> Duration {
        self.world.network.loads[&id.into()].worked
    }

    /// Tells all validators of all links, as their meshes would once those have been tested.
    pub fn report_links(&mut self) -> &mut Self {
        self.world.report_links();
        self
    }

    /// Adds `lag` to every message that a validator sends or receives.
    pub fn set_lag(&mut self, id: u16, lag: Duration) -> &mut Self {
        self.world.network.lag[usize::from(id)] = lag;
        self
    }

    /// Has the scheduler drop messages of the winner of every view, until [`Self::release`].
    pub fn target_winners(&mut self, foresight: Foresight) -> &mut Self {
        self.world.scheduler = Some(Scheduler::new(foresight));
        self
    }

    /// Ends all that holds back or loses messages.
    pub fn release(&mut self) -> &mut Self {
        self.world.scheduler = None;
        (0..self.world.hosts.len()).for_each(|host| self.world.network.unthrottle(host));
        self.world.report_links();
        self.world.network.obstacles().into_iter().for_each(|id| self.world.lift(id));
        self
    }

    /// Ends a validator's process at once. What it wrote stays in the disk's cache.
    pub fn kill(&mut self, id: u16) -> &mut Self {
        self.world.stop(id.into());
        self
    }

    /// Kills a validator, and keeps, drops or tears each thing that it had not synced.
    pub fn cut_power(&mut self, id: u16) -> &mut Self {
        self.kill(id).disk(id).power_cut();
        self.host_mut(id).clock_memory = None;
        self
    }

    /// Starts a validator that is not running.
    pub fn start(&mut self, id: u16) -> &mut Self {
        self.world.start(id.into());
        self
    }

    /// Cuts a validator's power, and starts it again.
    pub fn restart(&mut self, id: u16) -> &mut Self {
        self.cut_power(id).start(id)
    }

    /// Kills a validator, and sets whether it only votes from its next start on.
    pub fn set_vote_only(&mut self, id: u16, vote_only: bool) -> &mut Self {
        self.host_mut(id).vote_only = vote_only;
        self.kill(id)
    }

    /// A validator's disk, to fill, to fail or to copy.
    pub fn disk(&self, of: u16) -> &MemoryDisk {
        &self.host(of).disk
    }

    /// Makes each of a validator's syncs take up to `longest`.
    pub fn slow_disk(&mut self, of: u16, longest: Duration) -> &mut Self {
        self.host_mut(of).sync_time = longest;
        self
    }

    /// Kills a validator, and gives it a disk that is empty but for an archive that is [kept](crate::Shape::kept_archives).
    pub fn wipe(&mut self, id: u16) -> &mut Self {
        let empty = MemoryDisk::new(self.world.rng.random());
        let old = std::mem::replace(&mut self.host_mut(id).disk, Arc::new(empty));
        if let Some(share) = self.world.shape.kept_archives {
            self.keep_archive(id, &old.snapshot(), share);
        }
        self.host_mut(id).restoring = true;
        self.world.truth.signed.on_wipe(self.host(id).id);
        self.harm(id).kill(id).host_mut(id).clock_memory = None;
        self
    }

    /// Copies about this `share` of the objects in the archive of the `old` disk to the new one.
    fn keep_archive(&mut self, id: u16, old: &MemoryDisk, share: f64) {
        old.fail_reads(None);
        old.power_cut();
        let archive = FolderArchive::new(self.host(id).disk.clone());
        for path in old.files().into_keys() {
            if let Some(name) = path.strip_prefix("archive/")
                && self.world.rng.random_bool(share)
            {
                let bytes = old.read(&path, 0, usize::MAX).expect("a copy of a disk can be read");
                archive.put(name, bytes.into()).expect("a new disk takes writes");
            }
        }
    }

    /// Stops all validators, and starts them with another quota in their cluster files.
    pub fn restart_with(&mut self, quota: Quota) -> &mut Self {
        let shape = &mut self.world.shape;
        shape.rules.default_quota = quota;
        self.world.keys = Keys::deal(shape.signatures, shape.n, shape.rules.clone(), shape.seed);
        (0..self.world.hosts.len() as u16).fold(self, |cluster, id| cluster.kill(id).start(id))
    }

    /// From their next start on, validators [tag](crate::Shape::has_tags) what they archive.
    pub fn introduce_tags(&mut self) -> &mut Self {
        self.world.shape.has_tags = true;
        self
    }

    /// Gives a validator an empty disk, and waits as an operator should until it is restored.
    #[track_caller]
    pub fn replace_disk(&mut self, id: u16) -> &mut Self {
        self.wipe(id).start(id).run_until("it to be restored", |cluster| cluster.is_restored(id))
    }

    /// Kills a validator, and gives it back an old copy of its disk.
    pub fn roll_back(&mut self, id: u16, copy: MemoryDisk) -> &mut Self {
        copy.set_full(false);
        copy.fail_reads(None);
        copy.fail_writes(None);
        copy.power_cut();
        self.world.truth.signed.on_roll_back(self.host(id).id);
        let host = self.host_mut(id);
        (host.disk, host.rolled_back, host.restoring) = (Arc::new(copy), true, false);
        // It may never notice, and then counts among the f for whatever it has forgotten.
        host.holding = Default::default();
        self.harm(id).kill(id)
    }

    /// Kills a validator, and flips `bits` random bits in files whose path starts with `prefix`.
    pub fn corrupt(&mut self, id: u16, prefix: &str, bits: usize) -> &mut Self {
        self.flip(id, prefix, bits);
        self.harm(id).kill(id)
    }

    /// A validator whose disk is harmed may lose what it had only accepted, and its lane votes.
    pub(super) fn harm(&mut self, id: u16) -> &mut Self {
        self.world.audit.excuse(self.host(id).id);
        self.host_mut(id).harmed = true;
        self.world.doubt_holding(id.into());
        self.host_mut(id).witness.pardon_lanes();
        self
    }

    /// From now on one of the [`Shape::liars`](crate::Shape::liars) tells exactly these lies.
    pub fn lie(&mut self, liar: u16, lies: impl IntoIterator<Item = Lie>) -> &mut Self {
        let misbehaviour =
            self.host(liar).misbehaviour.as_ref().expect("the shape names it as a liar");
        misbehaviour.set_lies(lies.into_iter().collect());
        self
    }

    /// How often each lie has been told, by all liars together.
    pub fn lies_told(&self) -> BTreeMap<&'static str, u64> {
        let mut told = BTreeMap::new();
        let of_mirrors = self.world.mirrors.iter().map(|mirror| &mirror.misbehaviour);
        for misbehaviour in
            self.world.hosts.iter().map(|host| &host.misbehaviour).chain(of_mirrors).flatten()
        {
            for (name, times) in misbehaviour.told() {
                *told.entry(name).or_default() += times;
            }
        }
        told
    }
}
