//! How soon one repair of the whole log follows another (rule R8).

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{BlockNumber, Counting, Digest, FullBlock, Slot, ValidatorId};
use tidelog_protocol::retrieval::{Entry, Outcome, Storage, Task};
use tidelog_protocol::{Retriever, Retrieving};

use crate::harness::*;

const SLOTS: u64 = 200;

/// A retrieved log of empty batches, whose repair needs no peers.
struct Log {
    block: Arc<FullBlock>,
    /// In the order in which the stores name them.
    damaged: VecDeque<Slot>,
}

/// Runs a retriever for `time`, and returns the slots that it writes. `disk` says what a write does
/// to the list of damage.
fn repairs(damaged: &[u64], time: Duration, disk: impl Fn(&mut VecDeque<Slot>)) -> Vec<u64> {
    let genesis = FullBlock::genesis(THRESHOLDS);
    let headers = (1..=SLOTS).map(|generation| opening(1, generation as _)).collect();
    let block = Arc::new(genesis.child(
        &Counting::NO_PAYERS,
        Digest::ZERO,
        None,
        headers,
        genesis.tips.clone(),
        Bytes::new(),
    ));
    let mut log = Log { block, damaged: damaged.iter().copied().map(Slot).collect() };
    let mut retriever = Retriever::new(verifier(with_leaders()), signer(0), Slot(SLOTS));

    let mut written = Vec::new();
    for now in (0..time.as_millis() as u64).map(Duration::from_millis) {
        for job in retriever.poll(now, &log).jobs {
            let done = job.run(|task| match task {
                Task::Judge(gathered) => Outcome::Judged(
                    gathered.into_iter().map(|it| it.judge(ValidatorId(0).into())).collect(),
                ),
                Task::Repair(entries) => {
                    written.extend(entries.iter().map(|entry| entry.slot().0));
                    disk(&mut log.damaged);
                    Outcome::Repaired(entries.iter().map(Entry::slot).collect())
                }
                _ => panic!("unexpected {task:?}"),
            });
            retriever.handle(now, done);
        }
    }
    written
}

#[test]
fn scattered_damage_is_repaired_without_a_pause_between_runs() {
    let damaged = Vec::from_iter((0..SLOTS).step_by(2));
    assert_eq!(repairs(&damaged, SECOND, |list| _ = list.pop_front()), damaged);
}

#[test]
fn a_repair_that_fails_is_tried_once_a_second() {
    assert_eq!(repairs(&[7], 3 * SECOND, |_| {}), [7, 7, 7]);
}

#[test]
fn so_are_repairs_that_undo_each_other() {
    assert_eq!(repairs(&[7, 9], 3 * SECOND, |list| list.rotate_left(1)), [7, 9, 7, 9, 7, 9]);
}

impl Storage for Log {
    fn block(&self, number: BlockNumber) -> Option<Arc<FullBlock>> {
        Some(self.block.clone()).filter(|it| it.block.number == number)
    }

    fn block_of(&self, slot: Slot) -> Option<Arc<FullBlock>> {
        Some(self.block.clone()).filter(|it| it.block.contains(slot))
    }

    fn first_gap(&self) -> Option<Range<BlockNumber>> {
        None
    }

    fn durable(&self) -> Slot {
        Slot(SLOTS)
    }

    fn first_damaged(&self) -> Option<Range<Slot>> {
        self.damaged.front().map(|slot| *slot..slot.next())
    }

    fn first_whole(&self) -> Slot {
        Slot(0)
    }

    fn root(&self, _: Slot) -> Option<Digest> {
        None
    }
}
