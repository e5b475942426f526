//! Whom a reader asks next, and when it gives up.
//!
//! A reader that follows gives up only when every validator has denied it or lied to it. Any other gives up
//! once f + 1 have failed it with no progress between, since one of those is honest. But once a page was
//! cut off at home, denials do not count: the read must get back there, since no other may admit it. That is
//! not so for another validator, or one liar could hold for hours a reader whom all honest ones deny.
//! Nor does a denial count in the first round, until a page is cut off: perhaps only the last admits this reader.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidelog_core::ValidatorId;
use tokio::time::Instant;

use crate::Error;

/// For how long a follower leaves out a validator that only votes. That can change at any restart.
const LEFT_OUT_FOR: Duration = Duration::from_secs(10);

pub struct Rotation {
    /// Whom to ask, starting with the present one.
    candidates: Vec<ValidatorId>,
    /// Those that only vote, and when each said so.
    left_out: Vec<(ValidatorId, Instant)>,
    /// How many failures end the read, unless it follows.
    tries: Option<usize>,
    /// Since the last slot was received: the failures that count, and who last denied or lied.
    failures: usize,
    hopeless: BTreeSet<ValidatorId>,
    /// Whether an attempt at home was cut off since then.
    was_cut_off: bool,
    /// Those that have been asked since then. After a cut-off, all count as asked.
    asked: BTreeSet<ValidatorId>,
    /// Whose failure has counted since then, and those of them who failed before an attempt was cut off. A page
    /// that needs longer takes several rounds, and one that is down must not count anew in each.
    counted: BTreeSet<ValidatorId>,
    excused: BTreeSet<ValidatorId>,
    /// Those that were given a turn while another was still serving.
    stand_ins: BTreeSet<ValidatorId>,
}

impl Rotation {
    /// Among `candidates`, of which there is at least one. Without `tries` it is that of a follower.
    pub fn new(candidates: Vec<ValidatorId>, tries: Option<usize>) -> Self {
        Self {
            candidates,
            left_out: Vec::new(),
            tries,
            failures: 0,
            hopeless: BTreeSet::new(),
            was_cut_off: false,
            asked: BTreeSet::new(),
            counted: BTreeSet::new(),
            excused: BTreeSet::new(),
            stand_ins: BTreeSet::new(),
        }
    }

    pub fn present(&self) -> ValidatorId {
        self.candidates[0]
    }

    pub fn forget_failures(&mut self) {
        (self.failures, self.was_cut_off) = (0, false);
        self.hopeless.clear();
        self.asked.clear();
        self.counted.clear();
        self.excused.clear();
    }

    /// Moves on from the present validator, and says whether there is a point in going on. If it had
    /// `advanced` the read, it may only have closed the connection of a reader that paused for long.
    pub fn fail(&mut self, error: &Error, advanced: bool) -> bool {
        self.readmit();
        let failed = self.present();
        let is_first = self.asked.insert(failed);
        match error {
            // A follower waits until it may ask the others again.
            Error::VoteOnly { .. } if self.candidates.len() == 1 => {
                return self.tries.is_none() && !self.left_out.is_empty();
            }
            // Any number of validators may only vote, so they do not count among the failures.
            Error::VoteOnly { .. } => {
                self.left_out.push((self.candidates.remove(0), Instant::now()));
                return true;
            }
            Error::Denied { .. } if self.was_cut_off || is_first => {
                _ = self.hopeless.insert(failed)
            }
            Error::Denied { .. } | Error::FalseAnswer { .. } => {
                self.hopeless.insert(failed);
                self.count(failed);
            }
            _ => {
                self.hopeless.remove(&failed);
                if !advanced {
                    self.count(failed);
                }
            }
        }
        self.candidates.rotate_left(1);
        self.tries.is_none_or(|tries| self.failures < tries)
            && !self.candidates.iter().all(|it| self.hopeless.contains(it))
    }

    fn readmit(&mut self) {
        let follows = self.tries.is_none();
        let due = self.left_out.extract_if(.., |(_, at)| follows && at.elapsed() >= LEFT_OUT_FOR);
        self.candidates.extend(due.map(|(validator, _)| validator));
    }

    fn count(&mut self, failed: ValidatorId) {
        self.failures += usize::from(!self.excused.remove(&failed));
        self.counted.insert(failed);
    }

    /// Moves on, with no blame.
    pub fn cut_off(&mut self, home: ValidatorId) {
        self.was_cut_off |= self.present() == home;
        self.hopeless.remove(&self.present());
        self.asked.extend(&self.candidates);
        self.excused.clone_from(&self.counted);
        self.candidates.rotate_left(1);
    }

    /// Turns to `wanted`, or else to any other. The present one comes second, so that the read goes back to
    /// it if that fails. Returns false if there is no such validator.
    pub fn turn_to(&mut self, wanted: Option<ValidatorId>) -> bool {
        self.readmit();
        let others = (1..self.candidates.len())
            .filter(|rank| wanted.is_none_or(|it| self.candidates[*rank] == it));
        let Some(rank) = others.choose(&mut rand::rng()) else { return false };
        self.candidates[..=rank].rotate_right(1);
        self.stand_ins.insert(self.present());
        true
    }

    /// Whether the present validator only stood in for another. From now on it does not.
    pub fn end_stand_in(&mut self) -> bool {
        self.stand_ins.remove(&self.candidates[0])
    }
}
