//! Doing without something that has failed, for longer each time.

use std::time::Duration;

use super::parameters::ordering::views::{LONGEST_BAN, MEMORY};
use crate::env::Env;

#[derive(Clone, Copy, Default)]
pub(super) struct Ban {
    until: Duration,
    length: Duration,
}

impl Ban {
    pub fn holds(&self, env: &Env) -> bool {
        env.now < self.until
    }

    /// Begins a ban unless one holds, and then returns its length.
    pub fn impose(&mut self, env: &Env) -> Option<Duration> {
        (!self.holds(env)).then(|| {
            let forgiven = env.now > self.until + LONGEST_BAN;
            self.length =
                if forgiven { MEMORY } else { (self.length * 4).clamp(MEMORY, LONGEST_BAN) };
            self.until = env.now + self.length;
            self.length
        })
    }
}
