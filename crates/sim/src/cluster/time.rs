//! Setting and confirming clocks (rule T4).

use std::time::Duration;

use tidelog_core::{Beat, Slot, SlotTime, Timestamp};
use tidelog_protocol::{ClockReading, Input};

use super::Cluster;

impl Cluster {
    /// What a right clock shows.
    pub fn true_time(&self) -> Timestamp {
        self.world.audit.clocks.true_time()
    }

    /// The time of the newest block of any honest validator.
    pub fn agreed_time(&self) -> Option<Timestamp> {
        self.world.audit.clocks.agreed()
    }

    /// The beat of that block.
    pub fn beat(&self) -> Beat {
        self.world.audit.clocks.beat()
    }

    /// The time of a `slot` that an honest validator has ordered.
    pub fn time_of(&self, slot: Slot) -> SlotTime {
        self.world.audit.clocks.time_of(slot).expect("the slot is ordered")
    }

    /// Steps a validator's wall clock to so many `seconds` ahead of the true time. Its uptime runs on.
    pub fn set_clock(&mut self, of: u16, seconds: i64) -> &mut Self {
        self.set_clock_ms(of, seconds.saturating_mul(1000))
    }

    /// Like [`Self::set_clock`], in milliseconds.
    pub fn set_clock_ms(&mut self, of: u16, ms: i64) -> &mut Self {
        self.world.audit.clocks.set(of.into(), ms);
        self.show_clock(of.into());
        self
    }

    /// Has a validator's operator run `tidelog clock confirm`.
    pub fn confirm_clock(&mut self, of: u16) -> &mut Self {
        let shown = self.world.audit.clocks.shown_at(of.into());
        let reading = ClockReading { is_confirmed: true, ..shown };
        self.world.tell_orderer(of.into(), Input::Clock(reading));
        self
    }

    /// Lets the log's time get this much further ahead of the true time, in a story in which over f
    /// clocks err alike.
    pub fn excuse_lead(&mut self, by: Duration) -> &mut Self {
        self.world.audit.clocks.excused_lead = by;
        self
    }

    /// Moves the true time on, and every wall clock and uptime with it, while nothing else happens.
    pub fn skip_time(&mut self, by: Duration) -> &mut Self {
        self.world.audit.clocks.skipped += by;
        self.world.set_now(self.now());
        (0..self.world.hosts.len()).for_each(|host| self.show_clock(host));
        self
    }

    /// Like [`Self::skip_time`], for virtual machines whose uptimes stand still while they are frozen.
    pub fn freeze_machines(&mut self, duration: Duration) -> &mut Self {
        self.world.audit.clocks.uncounted += duration;
        self.skip_time(duration)
    }

    /// Lets time pass until the log has the time that is now.
    #[track_caller]
    pub fn run_until_on_time(&mut self) -> &mut Self {
        let now = Some(self.true_time());
        self.run_until("the log's time to catch up", |it| it.agreed_time() >= now)
    }

    fn show_clock(&mut self, host: usize) {
        self.world.tell_orderer(host, Input::Clock(self.world.audit.clocks.shown_at(host)));
    }
}
