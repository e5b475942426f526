//! When a batch goes to another carrier as well (rule X23).
//!
//! A hedge that was not needed costs a dispersal and a stale slot, and many of them would keep a busy
//! cluster busy. So one that an [overtaken](super::flights) batch asks for needs credit, which new
//! batches earn. The oldest batch holds up all others, and needs none. It is also hedged by a timer,
//! since nothing can overtake the last batch, and all the carriers in use may lie.

use std::time::Duration;

use super::flights::{Flight, Stage};
use super::parameters::*;
use super::patience::Patience;
use super::stream::doublings;
use super::usual::Usual;

#[derive(Clone, Debug)]
pub struct Hedging {
    /// From a sending to its certificate, and to its proof.
    pub certificate: Usual,
    pub save: Usual,
    /// How long the oldest batch may wait.
    patience: Patience,
    /// When the timer last ran out, and whether no batch has counted since.
    timed_out: (Duration, bool),
    /// In batches.
    credit: u32,
}

impl Default for Hedging {
    fn default() -> Self {
        Self {
            certificate: Usual::new(OVERTAKEN_FOR),
            save: Usual::new(GOOD_SAVE),
            patience: Patience::new(SAVE_PATIENCE),
            timed_out: Default::default(),
            credit: MOST_SAVED_HEDGES * BATCHES_PER_HEDGE,
        }
    }
}

impl Hedging {
    /// For how long a sending may be overtaken. A hedge would need as long to get as far.
    pub fn window(&self) -> Duration {
        self.certificate.get().max(OVERTAKEN_FOR)
    }

    /// How much longer a batch of so many `bytes` may take in a lane that has had only `warm_bytes`.
    pub fn grace(&self, warm_bytes: usize, bytes: usize) -> Duration {
        OVERTAKEN_FOR * doublings(warm_bytes, bytes).min(MOST_GRACE)
    }

    /// The shortest time that a save has lately taken.
    pub fn quickest_save(&self) -> Duration {
        self.patience.usual_wait()
    }

    pub fn note_saved(&mut self, time: Duration) {
        self.save.note(time);
        self.patience.answered(time);
        self.timed_out.1 = false;
    }

    /// Notes that a hedge has counted first, after so long a `time`. So the log is not what is slow.
    pub fn note_won(&mut self, time: Duration) {
        self.patience.shorten(time);
        self.earn(BATCHES_PER_HEDGE);
    }

    /// How much further apart than on a good day blocks may take two lanes' batches, in a slow log.
    pub fn unevenness(&self) -> Duration {
        (self.quickest_save().min(self.save.get()) / 2).saturating_sub(OVERTAKEN_FOR)
    }

    /// From when a sending that was made at `sent_at`, and has reached `stage` by `now`, overtakes.
    pub fn overtakes_at(&self, now: Duration, sent_at: Duration, stage: Stage) -> Duration {
        let slack = if stage >= Stage::Parked { self.unevenness() } else { Duration::ZERO };
        now.max(sent_at + self.soonest(stage)) + slack
    }

    /// How soon a sending can plausibly reach `stage`. A liar could otherwise overtake everybody.
    fn soonest(&self, stage: Stage) -> Duration {
        match stage {
            Stage::Certified => self.certificate.get(),
            Stage::Parked => self.quickest_save().min(SOONEST_PARKED),
            _ => Duration::ZERO,
        }
    }

    /// Adds the credit of so many `batches`.
    pub fn earn(&mut self, batches: u32) {
        self.credit = (self.credit + batches).min(MOST_SAVED_HEDGES * BATCHES_PER_HEDGE);
    }

    pub fn has_credit(&self) -> bool {
        self.credit >= BATCHES_PER_HEDGE
    }

    pub fn spend(&mut self) {
        self.credit = self.credit.saturating_sub(BATCHES_PER_HEDGE);
    }

    /// When the timer of the `oldest` flight runs out. Only its first hedge starts that anew, or
    /// liars could pass it around.
    pub fn timeout(&self, oldest: &Flight) -> Option<Duration> {
        let since = oldest.sendings.iter().take(2).map(|it| it.waits_since + it.grace).max()?;
        Some(since.max(self.timed_out.0) + self.patience.get())
    }

    /// Notes that it has, and says whether it has before. The batch then also goes to a random one
    /// of all seats, so that it soon reaches an honest carrier.
    pub fn time_out(&mut self, now: Duration) -> bool {
        self.patience.grow(SAVE_PATIENCE_STEP);
        std::mem::replace(&mut self.timed_out, (now, true)).1
    }
}
