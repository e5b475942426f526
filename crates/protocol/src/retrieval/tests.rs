//! Orders of events and limits that a whole cluster seldom reaches.

mod backfill;
mod checkpoints;
mod holdings;
mod judge;
mod requests;
mod restoring;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{
    BlockNumber, Counting, Digest, FullBlock, Generation, Header, Slot, Thresholds, ValidatorId,
};

use super::buffer::{BUFFER_BYTES, DownloadBuffer};
use super::intervals::Intervals;
use super::judge::{Failure, Judgement, Material};
use super::step::{Input, Job, Outcome, Step, Storage, Task};
use super::ticket::Ticket;
use crate::timer::Timer;

const ME: ValidatorId = ValidatorId(0);
const SECOND: Duration = Duration::from_secs(1);
const INTERVALS: Intervals = Intervals {
    backfill_retry: SECOND,
    hash_timeout: SECOND,
    collection: SECOND,
    ack_resend: Duration::from_secs(10_000),
};

fn at(second: u32) -> Timer {
    Timer { now: SECOND * second, next: None }
}

fn thresholds() -> Thresholds {
    Thresholds::of(4)
}

/// One block, of batches of one byte. It usually has three.
struct OneBlock {
    block: Arc<FullBlock>,
}

impl OneBlock {
    fn new() -> Self {
        Self::of(3)
    }

    fn of(slots: u16) -> Self {
        let header =
            |lane| Header { length: 1, ..Header::opening(ValidatorId(lane), Generation(1)) };
        Self::with((0..slots).map(header).collect())
    }

    fn with(headers: Vec<Header>) -> Self {
        let genesis = FullBlock::genesis(thresholds());
        let block = genesis.child(
            &Counting::NO_PAYERS,
            Digest::ZERO,
            None,
            headers,
            genesis.tips.clone(),
            Bytes::new(),
        );
        Self { block: Arc::new(block) }
    }
}

impl Storage for OneBlock {
    fn block(&self, _: BlockNumber) -> Option<Arc<FullBlock>> {
        None
    }

    fn block_of(&self, _: Slot) -> Option<Arc<FullBlock>> {
        Some(self.block.clone())
    }

    fn ends_block(&self, _: Slot) -> bool {
        true
    }

    fn first_gap(&self) -> Option<Range<BlockNumber>> {
        None
    }

    fn durable(&self) -> Slot {
        Slot(0)
    }

    fn first_damaged(&self) -> Option<Range<Slot>> {
        None
    }

    fn first_whole(&self) -> Slot {
        Slot(0)
    }

    fn root(&self, _: Slot) -> Option<Digest> {
        Some(Digest::ZERO)
    }
}

fn poll(buffer: &mut DownloadBuffer) -> Vec<Job> {
    let mut step = Step::default();
    buffer.poll(&mut at(0), &mut step);
    step.jobs
}

/// The ticket and the task of the one job among `jobs`.
#[track_caller]
fn only(mut jobs: Vec<Job>) -> (Ticket, Task) {
    assert_eq!(jobs.len(), 1);
    let (job, outcome) = (jobs.remove(0), Outcome::Backfilled(true));
    let task = job.task().clone();
    let Input::Done(ticket, _) = job.run(|_| outcome) else { unreachable!() };
    (ticket, task)
}

/// Polls, and does the judging that is asked for.
fn judge(buffer: &mut DownloadBuffer) -> (Ticket, Vec<Judgement>) {
    let (ticket, Task::Judge(gathered)) = only(poll(buffer)) else { panic!("nothing to judge") };
    (ticket, gathered.into_iter().map(|it| it.judge(ME.into())).collect())
}

/// Takes `slot` from its header to a verdict, and returns the jobs that follow at once.
fn call_invalid(buffer: &mut DownloadBuffer, slot: Slot) -> Vec<Job> {
    buffer.gather(slot, Material::Invalid);
    let ((ticket, found), mut step) = (judge(buffer), Step::default());
    buffer.judged(&ticket, found, &mut step);
    step.jobs
}

/// Takes `slot` from its header to the retrieved prefix, if the buffer lets it.
fn retrieve(buffer: &mut DownloadBuffer, slot: Slot) {
    call_invalid(buffer, slot);
    let (ticket, _) = only(poll(buffer));
    buffer.appended(Duration::ZERO, &ticket, slot.next(), &mut Step::default());
}

fn buffer(retrieved: Slot) -> DownloadBuffer {
    DownloadBuffer::new(thresholds(), retrieved, Duration::ZERO)
}

#[test]
fn a_verdict_from_before_the_log_was_cut_back_does_not_strand_its_slot() {
    let (storage, step, mut buffer) = (OneBlock::new(), &mut Step::default(), buffer(Slot(1)));
    buffer.admit(Slot(3), usize::MAX, &storage);
    buffer.gather(Slot(1), Material::Invalid);
    let (ticket, stale) = judge(&mut buffer);

    buffer.start_afresh(Slot(0));
    buffer.admit(Slot(3), usize::MAX, &storage);
    retrieve(&mut buffer, Slot(0));
    buffer.gather(Slot(1), Material::Invalid);
    buffer.judged(&ticket, stale, step);

    retrieve(&mut buffer, Slot(1));
    assert_eq!(buffer.retrieved(), Slot(2));
}

#[test]
fn a_failure_from_before_the_log_was_cut_back_is_not_taken_for_that_of_a_new_task() {
    let (storage, step, mut buffer) = (OneBlock::new(), &mut Step::default(), buffer(Slot(1)));
    let mut judge_false_bytes = |from| {
        buffer.start_afresh(Slot(0));
        buffer.admit(Slot(3), usize::MAX, &storage);
        buffer.gather(Slot(1), Material::Whole("a".into(), Some(ValidatorId(from).into())));
        judge(&mut buffer)
    };
    let failures = [judge_false_bytes(2), judge_false_bytes(3)].map(|(ticket, found)| {
        Vec::from_iter(buffer.judged(&ticket, found, step).iter().map(|it| it.failure))
    });
    assert_eq!(failures, [vec![], vec![Failure::FalseBytes(Some(ValidatorId(3).into()))]]);
}

#[test]
fn a_repair_from_before_the_log_was_cut_back_does_not_end_a_new_recall() {
    let (storage, mut buffer) = (OneBlock::new(), buffer(Slot(2)));
    let recall = |buffer: &mut DownloadBuffer| buffer.recall(Slot(0)..Slot(1), &storage).len();
    recall(&mut buffer);
    let (stale, _) = only(call_invalid(&mut buffer, Slot(0)));

    buffer.start_afresh(Slot(1));
    recall(&mut buffer);
    buffer.repaired(&stale, &[Slot(0)]);
    let (fresh, _) = only(call_invalid(&mut buffer, Slot(0)));
    buffer.repaired(&stale, &[Slot(0)]);
    assert_eq!(recall(&mut buffer), 0);
    buffer.repaired(&fresh, &[Slot(0)]);
    assert_eq!(recall(&mut buffer), 1);
}

#[test]
fn readers_give_up_only_what_no_repair_waits_for() {
    let (storage, mut buffer) = (OneBlock::new(), buffer(Slot(3)));
    assert_eq!(buffer.recall(Slot(0)..Slot(1), &storage).len(), 1);
    assert_eq!(buffer.recall_for_readers(Slot(1)..Slot(3), &storage).len(), 2);
    assert_eq!(buffer.recall(Slot(1)..Slot(2), &storage).len(), 0);
    assert_eq!([0, 1, 2].map(|slot| buffer.forget(Slot(slot))), [false, false, true]);
}

#[test]
fn a_slot_that_only_readers_want_is_left_to_the_repair_that_goes_in_order() {
    let (storage, mut buffer) = (OneBlock::of(9), buffer(Slot(9)));
    for slot in [2, 3, 7].map(Slot) {
        assert_eq!(buffer.recall_for_readers(slot..slot.next(), &storage).len(), 1);
    }
    // The repair comes as far as the first two, and not yet to the third.
    assert_eq!(buffer.recall(Slot(0)..Slot(9), &storage).len(), 2);
    assert_eq!([2, 3, 7].map(|slot| call_invalid(&mut buffer, Slot(slot)).len()), [1, 1, 0]);
    assert_eq!(buffer.recall(Slot(4)..Slot(9), &storage).len(), 5);
}

#[test]
fn a_slot_that_is_recalled_for_evidence_or_a_share_is_left_to_the_repair_too() {
    let (storage, mut buffer) = (OneBlock::of(9), buffer(Slot(9)));
    assert_eq!(buffer.recall_for_readers(Slot(8)..Slot(9), &storage).len(), 1);
    let begun = [2, 7, 8].map(|slot| buffer.recall_evidence(Slot(slot), &storage).is_some());
    assert_eq!(begun, [true, true, false]);
    assert!(buffer.recall_share(Slot(5), &storage).is_some());
    assert_eq!(buffer.recall(Slot(0)..Slot(9), &storage).len(), 2);
    let repairs = [2, 5, 7, 8].map(|slot| call_invalid(&mut buffer, Slot(slot)).len());
    assert_eq!(repairs, [1, 0, 0, 0]);
}

#[test]
fn a_slot_beyond_the_log_that_is_rebuilt_for_its_share_is_not_appended() {
    let (storage, mut buffer) = (OneBlock::new(), buffer(Slot(0)));
    assert!(buffer.recall_share(Slot(0), &storage).is_some() && !buffer.forget(Slot(0)));
    assert!(call_invalid(&mut buffer, Slot(0)).is_empty() && poll(&mut buffer).is_empty());
    assert_eq!(buffer.admit(Slot(3), usize::MAX, &storage).len(), 3);
}

#[test]
fn a_slot_beyond_the_log_can_be_recalled_and_a_download_then_takes_it_anew() {
    let (storage, mut buffer) = (OneBlock::new(), buffer(Slot(0)));
    assert_eq!(buffer.recall_for_readers(Slot(1)..Slot(2), &storage).len(), 1);

    assert_eq!(buffer.admit(Slot(3), usize::MAX, &storage).len(), 1);
    retrieve(&mut buffer, Slot(0));
    assert!(call_invalid(&mut buffer, Slot(1)).is_empty() && poll(&mut buffer).is_empty());
    assert_eq!(buffer.admit(Slot(3), usize::MAX, &storage).len(), 2);
    assert_eq!(buffer.recall_for_readers(Slot(2)..Slot(3), &storage).len(), 0);
    [1, 2].into_iter().for_each(|slot| retrieve(&mut buffer, Slot(slot)));
    assert_eq!(buffer.retrieved(), Slot(3));
}

#[test]
fn a_new_slot_can_be_had_from_its_verdict_until_it_is_durable() {
    let (storage, mut buffer) = (OneBlock::new(), buffer(Slot(0)));
    let has = |buffer: &DownloadBuffer| [0, 1].map(|it| buffer.judged_entry(Slot(it)).is_some());
    buffer.admit(Slot(2), usize::MAX, &storage);
    assert_eq!(has(&buffer), [false, false]);
    call_invalid(&mut buffer, Slot(0));
    assert_eq!(has(&buffer), [true, false]);
    let (ticket, _) = only(poll(&mut buffer));
    assert_eq!(has(&buffer), [true, false]);
    buffer.appended(Duration::ZERO, &ticket, Slot(1), &mut Step::default());
    assert_eq!(has(&buffer), [false, false]);
}

#[test]
fn readers_that_fill_their_budget_leave_room_for_a_repair() {
    let (storage, mut buffer) = (OneBlock::of(5000), buffer(Slot(5000)));
    let mut next = Slot(1);
    while let Some((last, _)) = buffer.recall_for_readers(next..Slot(5000), &storage).pop() {
        next = last.next();
    }
    assert!(next < Slot(5000));
    assert_eq!(buffer.recall(Slot(0)..Slot(1), &storage).len(), 1);

    assert!(buffer.forget(Slot(1)));
    assert_eq!(buffer.recall_for_readers(next..Slot(5000), &storage).len(), 1);
}

#[test]
fn the_paths_of_tiny_batches_fit_the_buffer_even_if_all_are_unclean() {
    let thresholds = Thresholds::of(1000);
    let mut buffer = DownloadBuffer::new(thresholds, Slot(0), Duration::ZERO);
    let slots = buffer.admit(Slot(20_000), usize::MAX, &OneBlock::of(20_000)).len();
    let (with_both_paths, recoded) = (thresholds.k, thresholds.k + thresholds.f);
    let paths = slots * (2 * with_both_paths + recoded) * 10 * size_of::<Digest>();
    assert!((BUFFER_BYTES / 2..=BUFFER_BYTES).contains(&paths), "{slots} slots");
}
