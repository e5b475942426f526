//! Histories of a *patient*: one validator that is sick and goes on running. Its files and its archive
//! are damaged, its writes fail, its background tasks end late, and so do the answers of its peers,
//! also across its restarts.
//!
//! These do harm only together, and while liars give the late results different outcomes. So they come
//! in bouts. Damage needs room beside the liars. Where there is none, the patient only restarts.

use std::time::Duration;

use rand::RngExt;

use super::draw::{self, one_of};
use super::nemesis::Nemesis;
use crate::Cut;
use crate::lies::Lie;
use crate::world::{LateAnswers, Stall};

/// The folders that are damaged.
const STORES: [&str; 6] = ["chunks/", "blocks/", "log/", "log/", "archive/", "archive/spilled"];

struct Illness<'a, 'b> {
    nemesis: &'a mut Nemesis<'b>,
    patient: u16,
    moment: Duration,
    pass_a_moment: &'a dyn Fn(&mut Nemesis),
}

pub(super) fn fall_sick(
    nemesis: &mut Nemesis,
    moment: Duration,
    pass_a_moment: impl Fn(&mut Nemesis),
) {
    let (patient, may_be_harmed) = nemesis.patient();
    nemesis.cluster.world.late_answers = Some(LateAnswers::to(patient.into()));
    let mut illness = Illness { nemesis, patient, moment, pass_a_moment: &pass_a_moment };
    illness.pass_up_to(80);
    // One that only votes has few tasks, but it alone depends on its spilled chunks.
    if !may_be_harmed || illness.nemesis.rng.random() {
        illness.nemesis.cluster.set_vote_only(patient, false).start(patient);
    }
    for _ in 0..illness.nemesis.rng.random_range(2..=5) {
        if may_be_harmed { illness.bout_of_damage() } else { illness.bout_of_restarts() }
    }
}

impl Illness<'_, '_> {
    fn bout_of_damage(&mut self) {
        self.lie(|_| Vec::new());
        // A restart gives it something to catch up with, and makes it forget who has lied to it.
        if self.nemesis.rng.random_ratio(2, 3) {
            self.restart(15);
        }
        // Only a log whose writes fail is cut back, and its tasks must be under way by then.
        let store = one_of(self.nemesis.rng, [Some("log/"), None]);
        let failing = self.damage(store);
        self.pass_up_to(10);
        self.lie(|nemesis| match nemesis.rng.random_ratio(3, 4) {
            true => vec![Lie::FalseBatches],
            false => draw::lies(&nemesis.cluster.world.shape, nemesis.rng),
        });
        self.stall();
        self.pass_up_to(if failing { 20 } else { 0 });
        self.nemesis.cluster.disk(self.patient).fail_writes(None);
        self.pass_up_to(30);
        for _ in 0..self.nemesis.rng.random_range(0..=2) {
            self.damage(None);
            self.pass_up_to(20);
            self.nemesis.cluster.disk(self.patient).fail_writes(None);
        }
        self.pass_up_to(60);
    }

    /// Its peers say truly that the liars' batches are invalid, and the liars say so of all.
    fn bout_of_restarts(&mut self) {
        for _ in 0..3 {
            let batch_bytes = one_of(self.nemesis.rng, [4, 300, 3000]);
            let bad_encoding = Lie::BadEncoding { batches_per_s: 4.0, batch_bytes };
            let has_bad_batches: bool = self.nemesis.rng.random();
            let lies = has_bad_batches.then_some(bad_encoding).into_iter();
            let lies = Vec::from_iter(lies.chain([Lie::FalseVerdicts]));
            self.lie(|_| lies.clone());
            if self.nemesis.rng.random_ratio(1, 4) {
                self.stall();
            }
            self.restart(2);
            self.pass_up_to(30);
        }
    }

    fn pass_up_to(&mut self, moments: usize) {
        for _ in 0..self.nemesis.rng.random_range(0..=moments) {
            (self.pass_a_moment)(self.nemesis);
        }
    }

    fn lie(&mut self, lies: impl Fn(&mut Nemesis) -> Vec<Lie>) {
        for liar in self.nemesis.liars() {
            let lies = lies(self.nemesis);
            self.nemesis.cluster.lie(liar, lies);
        }
    }

    fn restart(&mut self, after_moments: usize) {
        tracing::info!(at = ?self.nemesis.cluster.now(), "validator {} restarts", self.patient);
        self.nemesis.cluster.kill(self.patient);
        self.pass_up_to(after_moments);
        self.nemesis.cluster.start(self.patient);
    }

    /// Damages this `store` or any, and says whether writes to that now fail. A store looks at all its
    /// files again only after a write has failed.
    fn damage(&mut self, store: Option<&'static str>) -> bool {
        let (nemesis, patient) = (&mut *self.nemesis, self.patient);
        let (store, at) =
            (store.unwrap_or_else(|| one_of(nemesis.rng, STORES)), nemesis.cluster.now());
        if nemesis.rng.random_ratio(1, 3) {
            let bits = one_of(nemesis.rng, [1, 3, 30, 300]);
            tracing::info!(?at, "{bits} bits flip in {store} of validator {patient}");
            nemesis.cluster.flip_bits(patient, store, bits);
            nemesis.count("rot");
            return false;
        }
        let share = one_of(nemesis.rng, [0.3, 1.0, 1.0]);
        let (cut, failing) =
            (one_of(nemesis.rng, [Cut::Remove, Cut::Truncate]), nemesis.rng.random_ratio(3, 4));
        tracing::info!(?at, failing, "{cut:?} {share} of {store} of validator {patient}");
        nemesis.cluster.cut_files(patient, store, share, cut);
        nemesis.cluster.disk(patient).fail_writes(failing.then_some(store));
        nemesis.count("cut-files");
        failing
    }

    /// Makes some of its tasks late, for some tens of moments.
    fn stall(&mut self) {
        let (rng, moment) = (&mut *self.nemesis.rng, self.moment);
        let mut late = |shares, longest| (one_of(rng, shares), moment * one_of(rng, longest));
        let (judging, writing, reading) =
            (late([0.7, 1.0], [20, 60]), late([0.0, 1.0], [2, 5]), late([0.0, 0.2], [2, 20]));
        let until = self.nemesis.cluster.now() + moment * one_of(rng, [20, 40, 80]);
        let stall = Stall { until, judging, writing, reading };
        tracing::info!(at = ?self.nemesis.cluster.now(), "{stall:?}");
        self.nemesis.cluster.world.hosts[usize::from(self.patient)].stall = Some(stall);
        self.nemesis.count("late-tasks");
    }
}
