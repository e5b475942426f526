//! Setting clocks (rule X16).

use std::time::Duration;

use tidelog_core::Minute;
use tidelog_protocol::Input;

use super::Cluster;

impl Cluster {
    /// The minute that a right clock shows.
    pub fn true_time(&self) -> Minute {
        Minute::at(self.unix_time())
    }

    /// The Unix time that a right clock shows.
    pub fn unix_time(&self) -> Duration {
        self.world.audit.clocks.true_time()
    }

    /// The time of the newest block of any honest validator.
    pub fn agreed_time(&self) -> Option<Minute> {
        self.world.audit.clocks.agreed()
    }

    /// Like [`Self::set_clock`], but the validator's uptime shows the step, as on a real machine.
    pub fn step_clock(&mut self, of: u16, seconds: i64) -> &mut Self {
        self.world.audit.clocks.steps.insert(of.into(), seconds);
        self.set_clock(of, seconds)
    }

    /// Puts a validator's clock so many `seconds` ahead of the true time, and its uptime too. It names that time at once, as a liar may.
    pub fn set_clock(&mut self, of: u16, seconds: i64) -> &mut Self {
        self.world.audit.clocks.errors.insert(of.into(), seconds);
        self.show_clock(of.into());
        self
    }

    /// Moves the true time on, and every clock with it, while nothing else happens.
    pub fn skip_time(&mut self, by: Duration) -> &mut Self {
        self.world.audit.clocks.skipped += by;
        (0..self.world.hosts.len()).for_each(|host| self.show_clock(host));
        self
    }

    /// Lets time pass until the log has the minute that is now.
    #[track_caller]
    pub fn run_until_on_time(&mut self) -> &mut Self {
        let now = Some(self.true_time());
        self.run_until("the log's time to catch up", |it| it.agreed_time() >= now)
    }

    fn show_clock(&mut self, host: usize) {
        self.world.tell_orderer(host, Input::Clock(self.world.audit.clocks.shown_at(host)));
    }
}
