//! A model of a validator around a real store.

use tidelog_core::{BlockNumber, Slot, codec};
use tidelog_store::{Commit, Found, Judged, Maintenance, Result, Store};

use crate::{
    history::{History, decide, record, vote},
    machine::{Machine, give_shares, produce, tidy},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Downloads,
    Thins,
    OnlyVotes,
}

/// A store, with as much of ordering and retrieval around it as it takes to restore.
pub struct Validator<'a> {
    machine: &'a Machine,
    history: &'a History,
    role: Role,
    pub store: Store,
    /// How many blocks the cluster has decided.
    decided: usize,
    /// How many losses of chunks ordering has acted on.
    chunk_losses: u64,
    /// How far its safety records say that it must restore (rule K6).
    restoration: (BlockNumber, Slot),
}

impl<'a> Validator<'a> {
    pub fn start(machine: &'a Machine, history: &'a History, role: Role, decided: usize) -> Self {
        Self::try_start(machine, history, role, decided).unwrap()
    }

    pub fn try_start(
        machine: &'a Machine,
        history: &'a History,
        role: Role,
        decided: usize,
    ) -> Result<Self> {
        let (store, found) = machine.try_open()?;
        store.set_vote_only(role == Role::OnlyVotes);
        let (chunk_losses, restoration) = Default::default();
        let mut it = Self { machine, history, role, store, decided, chunk_losses, restoration };
        it.begin_ordering(found)?;
        Ok(it)
    }

    pub fn restart(self) -> Self {
        let Self { machine, history, role, store, decided, .. } = self;
        drop(store);
        machine.disk.power_cut();
        Self::start(machine, history, role, decided)
    }

    fn end(&self) -> Slot {
        self.history.blocks[self.decided].block.end_slot()
    }

    fn begin_ordering(&mut self, found: Found) -> Result<()> {
        self.chunk_losses = 0;
        match found {
            Found::Intact(records) => {
                let restoration = records.get(&b"restore"[..]).map(|it| codec::decode(it).unwrap());
                self.restoration = restoration.unwrap_or_default();
            }
            Found::Empty | Found::Damaged => self.withdraw()?,
        }
        if self.decided > 0 {
            self.store.commit(&decide(&self.history.blocks[self.decided]))?;
        }
        Ok(())
    }

    fn withdraw(&mut self) -> Result<()> {
        // Each fence is later than all before.
        let block = self.store.health().owed_up_to.max(self.restoration.0).next();
        (self.chunk_losses, self.restoration) = (self.store.chunk_losses(), (block, self.end()));
        let mut commit = Commit::default();
        commit.put_record("restore", codec::encode(&self.restoration));
        commit.take_over_chunk_losses(self.chunk_losses);
        self.commit(&commit)
    }

    /// It was offered no chunk of one batch in five.
    fn has_voted_for(slot: u64) -> bool {
        slot % 5 != 4
    }

    pub fn take_part_in_a_block(&mut self) {
        self.decided += 1;
        let full = &self.history.blocks[self.decided];
        let voted = full.slots().map(|(slot, _)| slot.0).filter(|slot| Self::has_voted_for(*slot));
        let batches = Vec::from_iter(voted.map(|slot| self.history.slots[slot as usize].clone()));
        let mut commit = vote(&batches);
        commit.put_own_batch(batches[0].header.root, batches[0].bytes.clone());
        commit.put_record("votes", self.decided.to_string());
        self.commit(&commit).unwrap();
        let mut commit = decide(full);
        full.slots().for_each(|(slot, header)| commit.retire_own_batch(header.root, slot));
        self.commit(&commit).unwrap();
        self.step();
        tidy(&self.store).ok();
    }

    /// A write can fail because its file is gone. Ordering then begins anew.
    fn commit(&mut self, commit: &Commit) -> Result<()> {
        self.store.commit(commit).or_else(|_| {
            self.reopen()?;
            self.store.commit(commit)
        })
    }

    fn reopen(&mut self) -> Result<()> {
        let found = self.store.reopen()?;
        self.begin_ordering(found)
    }

    fn download(&self) {
        let end = match self.role {
            Role::OnlyVotes => self.store.must_retrieve_below(),
            Role::Downloads | Role::Thins => self.end(),
        };
        let log = self.store.log();
        // After an error the log is opened again and may be shorter, so the next try begins there.
        log.append(&self.history.entries(log.len().0..end.0)).ok();
    }

    pub fn step(&mut self) {
        self.restore();
        self.maintain();
    }

    pub fn restore(&mut self) {
        self.try_restore().unwrap();
    }

    /// Does what ordering and retrieval would. The peers give only what it asks for.
    pub fn try_restore(&mut self) -> Result<()> {
        if self.store.chunk_losses() > self.chunk_losses {
            self.withdraw()?;
        }
        self.store.owe_shares_up_to(self.restoration.0, self.restoration.1);
        for number in self.store.blocks().lost_decisions() {
            self.commit(&decide(&self.history.blocks[number.0 as usize]))?;
        }
        if let Some(gap) = self.store.blocks().first_gap() {
            let blocks = &self.history.blocks[gap.start.0 as usize..gap.end.0 as usize];
            self.store.blocks().backfill(blocks).ok();
        }
        if let Some(run) = self.store.log().first_damaged() {
            self.store.log().repair(&self.history.entries(run.start.0..run.end.0)).ok();
        }
        give_shares(&self.store, self.history);
        self.download();
        Ok(())
    }

    pub fn maintain(&mut self) {
        Maintenance::ALL.into_iter().for_each(|kind| _ = self.store.maintain(kind));
    }

    /// What `status` makes of the stores.
    pub fn gives_the_cue(&self) -> bool {
        let (health, log) = (self.store.health(), self.store.log());
        self.store.chunk_losses() == self.chunk_losses
            && health.owed_up_to >= self.restoration.0
            && health.lost_slots(log.len()) == 0
            && !health.is_searching
            && !health.has_failed_reads
            && self.store.blocks().first_gap().is_none()
            && log.first_damaged().is_none()
    }

    /// Asks for the chunks that it owes as peers would, and stops at the first that it cannot serve.
    pub fn first_unserved(&self) -> Option<u64> {
        let is_owed = |slot: &u64| self.role != Role::OnlyVotes || Self::has_voted_for(*slot);
        (0..self.end().0).filter(is_owed).find(|slot| !self.serves(*slot))
    }

    fn serves(&self, slot: u64) -> bool {
        let (store, batch) = (&self.store, &self.history.slots[slot as usize]);
        let has_chunk = || produce(store, batch, slot).as_ref() == Some(&batch.chunk);
        let has_full_share = || !store.full_share(Slot(slot)).unwrap().is_empty();
        let keeps_its_vote = || !Self::has_voted_for(slot) || has_chunk() || has_full_share();
        let keeps_its_verdict = || {
            self.role == Role::OnlyVotes
                || store.log().recoding(Slot(slot)).unwrap() == self.history.entry(slot).recoding
        };
        store.blocks().containing(Slot(slot)).unwrap().is_some()
            && match batch.judged {
                Judged::Clean => has_chunk(),
                Judged::Mended | Judged::Invalid => keeps_its_vote() && keeps_its_verdict(),
            }
    }

    pub fn fail_a_write(&mut self) {
        self.machine.disk.set_full(true);
        self.store.commit(&record("any", "thing")).unwrap_err();
        let skipping = self.history.entry(self.store.log().len().0 + 1);
        self.store.log().append(&[skipping]).unwrap_err();
        self.machine.disk.set_full(false);
        self.reopen().unwrap();
        self.download();
    }
}
