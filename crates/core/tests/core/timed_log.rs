//! A small log with time, and its statements. The fuzzer uses this too.

use std::ops::Range;

use tidelog_core::*;

use crate::epochs::{mirror, node};
use crate::report::Report;
use crate::signed_log::{ACME, SignedLog, payment};

/// So many minutes after 09:00 on some day.
pub fn at(minutes: u32) -> Minute {
    (29_990_700 + minutes).try_into().unwrap()
}

pub fn tick(lane: u16, minute: Minute) -> (Header, Batch) {
    let parent = Header::opening(ValidatorId(lane), Generation(1)).tip();
    (Header::tick(&parent, minute, [7; 16]), Batch::default())
}

impl SignedLog {
    /// Acme pays Bob in slot 1, which has no time. Then each of the minutes 0, 1, 2 and 5 takes three ticks and
    /// a payment, which are in the slots 5, 9, 13 and 17.
    pub fn timed() -> Self {
        let mut log = Self::empty(Protocol::TIMED);
        log.order([log.takeover(ACME, 0, 1)]);
        log.pay_bob("untimed");
        for minute in [0, 1, 2, 5] {
            log.order([0, 1, 2].map(|lane| tick(lane, at(minute))));
            log.pay_bob(&format!("at-{minute}"));
        }
        log
    }

    pub fn pay_bob(&mut self, key: &str) {
        let other = payment(&format!("{key}-other"), "carol");
        self.order([self.next(ACME, &Batch::of([payment(key, "bob"), other]).unwrap())]);
    }

    /// Its cluster file, in which two of the mirrors 4, 5 and 6 must agree.
    pub fn cluster(&self) -> Cluster {
        let (addresses, operators) = (0..4).map(node).map(|it| (it.addresses, it.operator)).unzip();
        let mut cluster = Cluster::new(self.committee.clone(), addresses, operators);
        cluster.mirrors = Mirrors::new([4, 5, 6].map(mirror).into(), 2).unwrap();
        cluster
    }

    pub fn heading(&self, minutes: Range<u32>) -> StatementLine {
        let (cluster, since, until) =
            (self.committee.id(), at(minutes.start).into(), at(minutes.end).into());
        StatementLine::Statement(Heading { cluster, topic: "bob".into(), since, until })
    }

    pub fn checkpointed(&self, slots: Range<usize>) -> StatementLine {
        let (whole, path) = (self.topic_page("bob"), self.checkpoint().2.range_path(slots.clone()));
        let first = Slot(slots.start as u64);
        StatementLine::Checkpointed {
            first,
            page: TopicPage { slots: whole.slots[slots].into(), path, ..whole },
        }
    }

    pub fn report(&self) -> Report {
        let (committee, batches) = (self.committee.clone(), self.batches.clone());
        Report { committee, chain: self.chain_proof(), leaves: self.leaves(), batches }
    }
}

impl Report {
    pub fn attested(&self, slots: Range<usize>, signers: &[u8]) -> StatementLine {
        let (first, end) = (Slot(slots.start as u64), Slot(slots.end as u64));
        let page = self.page("bob", slots);
        let blocks = page.blocks.iter().filter(|it| it.first_slot < end && it.end_slot() > first);
        let words = |block| {
            signers.iter().map(|id| (NodeId((*id).into()), self.attestation(*id, block))).collect()
        };
        StatementLine::Attested { first, attestations: blocks.map(words).collect(), page }
    }
}

/// The keys of the payments that `lines` prove to be all of their period, unless they stay sealed.
pub fn keys_in(cluster: &Cluster, lines: &[StatementLine]) -> Result<Vec<String>, StatementError> {
    let Some(StatementLine::Statement(heading)) = lines.first() else {
        return Err(StatementError::Misplaced);
    };
    let (mut checker, mut keys) =
        (StatementChecker::new(cluster.clone(), None, heading.clone())?, Vec::new());
    for line in &lines[1..] {
        keys.extend(
            checker
                .take(line.clone())?
                .iter()
                .filter_map(|it| Some(it.envelope.as_ref()?.key_as_text().into_owned())),
        );
    }
    checker.finish().map(|_| keys)
}
