//! One machine: its disk, which lasts, and its process, which does not.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{Keychain, Slot};
use tidelog_node::ordering;
use tidelog_node::reading::LogStores;
use tidelog_protocol::{Input, Ordering, Retriever, Setup, Testimony, VotingState, retrieval};
use tidelog_store::{FolderArchive, Found, Store};

use super::alarm::Alarm;
use super::host_state::{Host, Pipeline, Process};
use super::{Turn, World};
use crate::machines::Load;
use crate::network::HostId;

/// How often a validator that cannot read or write tries its disk again.
const RETRY: Duration = Duration::from_millis(500);

impl World {
    /// Starts the host's process unless it runs. On a disk that fails, it keeps trying.
    pub fn start(&mut self, host: HostId) {
        self.hosts[host].switched_on = true;
        let Host { id, disk, process: None, misbehaviour, signer, vote_only, .. } =
            &self.hosts[host]
        else {
            return;
        };
        let archive = Arc::new(FolderArchive::new(disk.clone()));
        let (store, found) = match Store::open(disk.clone(), archive, self.shape.settings(*id)) {
            Ok((store, found)) => (Arc::new(store), found),
            Err(error) => return self.retry_disk(host, &error),
        };
        let next_slot = store.log().len();
        let retriever = Retriever::new(self.keys.verifier.clone(), signer.clone(), next_slot);
        self.hosts[host].process = Some(Process {
            stores: LogStores::new(store.clone()).with_vote_only(*vote_only),
            retriever: match misbehaviour {
                Some(misbehaviour) => {
                    misbehaviour.wrap_retriever(retriever, Some(self.keys.signer(*id)))
                }
                None => Box::new(retriever),
            },
            started: self.now,
            orderer: None,
            orderer_alarm: Alarm::default(),
            woken_at: None,
            testimony: self.hosts[host].off_disk.is_none().then(Testimony::default),
            gate: None,
            pipeline: Pipeline::default(),
            stepped_state: None,
            retriever_alarm: Alarm::default(),
            next_slot,
            certified: Slot(0),
            recalled: BTreeSet::new(),
            store,
        });
        self.begin_ordering(host, found);
        if self.hosts[host].misbehaviour.is_none() {
            self.read_unannounced(host);
        }
        self.give_turn(self.now, host, Turn::PollRetriever);
        self.give_turn(self.now, host, Turn::Maintenance);
        self.begin_witnessing(host);
        if self.shape.hands_over {
            self.give_turn(self.now, host, Turn::Leave(None));
        }
        (0..self.hosts.len()).for_each(|peer| self.reconnect(host, peer));
        let me = self.hosts[host].id.into();
        self.shape.mirror_ids().for_each(|mirror| self.reconnect_mirror(mirror, me));
    }

    /// Ends the host's process. What it wrote stays in the disk's cache, and what it sent travels
    /// on.
    pub fn stop(&mut self, host: HostId) {
        self.hosts[host].keep_clock_memory();
        self.hosts[host].process = None;
        self.network.loads.entry(host).and_modify(|it| *it = Load::new(it.machine));
        self.hosts[host].switched_on = false;
        self.hosts[host].incarnation += 1;
    }

    pub(super) fn retry_disk(&mut self, host: HostId, error: &impl Display) {
        tracing::info!("the disk has failed: {error}");
        self.give_turn(self.now + RETRY, host, Turn::Reopen);
    }

    pub(super) fn reopen(&mut self, host: HostId) {
        match &self.hosts[host].process {
            None => self.start(host),
            Some(Process { orderer: Some(_), .. }) => {}
            Some(process) => match process.store.reopen() {
                Ok(found) => self.begin_ordering(host, found),
                Err(error) => self.retry_disk(host, &error),
            },
        }
    }

    fn begin_ordering(&mut self, host: HostId, found: Found) {
        let Host {
            id,
            signer,
            misbehaviour,
            harmed,
            holding,
            witness,
            keychain,
            clock_memory,
            process: Some(process),
            ..
        } = &mut self.hosts[host]
        else {
            return;
        };
        let mut setup = Setup {
            verifier: self.keys.verifier.clone(),
            signer: if misbehaviour.is_some() { self.keys.signer(*id) } else { signer.clone() },
            keychain: keychain.clone().map(|it| it as Arc<dyn Keychain>),
            tuning: self.shape.tuning,
            is_hasty: self.shape.is_hasty,
            seed: self.rng.random(),
        };
        let now = self.now - process.started;
        let (mut orderer, newest) = match ordering::open(&process.store, found, &setup, now) {
            Ok((orderer, newest)) => (Box::new(orderer), newest),
            Err(error) => return self.retry_disk(host, &error),
        };
        let epoch = orderer.epoch().cloned();
        epoch.iter().for_each(|it| setup.enter(it));
        let has_given_up =
            matches!(orderer.summary().state, VotingState::Recovering { horizon: None });
        assert!(
            !has_given_up || *harmed || misbehaviour.is_some(),
            "validator {id} gives up a disk that was never harmed"
        );
        clock_memory.iter().for_each(|it| orderer.handle(now, Input::ClockMemory(*it)));
        process.testimony.iter().for_each(|it| orderer.handle(now, Input::Witness(it.clone())));
        if misbehaviour.is_none() {
            self.audit.clocks.on_start(host, orderer.summary().beat);
        }
        witness.pardon_first_proposals();
        // Damage that struck while it ran takes effect now, with all that it has written since.
        if holding.writes_to_damaged_files {
            witness.pardon_lanes();
            if has_given_up {
                self.audit.excuse(*id);
            }
        }
        // A liar may forge its own disk, and checksums do not tell that from a sound one.
        let may_be_forged = *harmed && misbehaviour.is_some();
        let orderer = ordering::feed(orderer, epoch.clone(), &process.store, &setup);
        let mut orderer = match misbehaviour {
            Some(misbehaviour) => misbehaviour.wrap_orderer(orderer, &setup),
            None => orderer,
        };
        orderer.handle(now, Input::Clock(self.audit.clocks.shown_at(host)));
        process.orderer = Some(orderer);
        process.orderer_alarm = Alarm::default();
        if let Some(epoch) = epoch {
            self.enter(host, epoch.clone());
            self.tell_retriever(host, retrieval::Input::Epoch(epoch));
        }
        if let Some(newest) = newest {
            if !may_be_forged {
                self.audit.on_block(&newest);
                self.truth.on_block(&newest, &self.audit.clocks);
            }
            self.truth.on_head(setup.signer.id(), newest.block.number);
            // Its first stamp, which all its votes wait for, will cover that.
            self.truth.on_covered_head(setup.signer.id(), newest.block.number);
            self.tell_retriever(host, retrieval::Input::Block(newest));
        }
        self.hosts[host].orderers += 1;
        self.give_turn(self.now, host, Turn::PollOrderer);
    }
}
