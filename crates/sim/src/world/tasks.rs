//! Retrieval's background tasks. Each is done at one time and reported at another, and either may
//! be held up, so that tasks end late and in any order.

use std::time::Duration;

use rand::RngExt;
use tidelog_protocol::retrieval::{Job, Task};

use super::host_state::Host;
use super::{Turn, World};
use crate::network::HostId;

impl World {
    pub(super) fn begin_job(&mut self, host: HostId, job: Job) {
        let soon = self.within(self.hosts[host].sync_time);
        let stall = self.hosts[host].stall.filter(|it| it.until > self.now);
        let late = stall.map(|it| it.lateness(job.task())).filter(|it| self.rng.random_bool(it.0));
        let late = late.map(|(_, longest)| self.within(longest));
        // Either the task waits, and meets later stores, or its outcome does, and tells of earlier ones.
        let (at, reported) = match late {
            Some(late) if self.rng.random() => (late, None),
            late => (soon, late),
        };
        self.give_turn(at, host, Turn::Job { job, reported });
    }

    pub(super) fn perform(&mut self, host: HostId, job: Job, reported: Option<Duration>) {
        if let (Task::Backfill(blocks), Host { id, misbehaviour: None, .. }) =
            (job.task(), &self.hosts[host])
        {
            for full in blocks {
                self.truth.on_backfill(*id, full);
                self.audit.on_block(full);
            }
        }
        let Some(stores) = self.hosts[host].stores() else { return };
        let done = job.run(|task| stores.perform(task));
        match reported {
            Some(at) => self.give_turn(at.max(self.now), host, Turn::Done(Box::new(done))),
            None => self.tell_retriever(host, done),
        }
    }
}
