//! Orders of events and limits that a whole cluster seldom reaches.

mod backfill;
mod checkpoints;
mod holdings;
mod judge;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{
    BlockNumber, Digest, Encoding, FullBlock, Generation, Header, Slot, Thresholds, ValidatorId,
};

use super::buffer::DownloadBuffer;
use super::intervals::Intervals;
use super::judge::{Judgement, Material};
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

const BATCH: &str = "x";

fn true_bytes() -> Material {
    Material::Whole(BATCH.into(), None)
}

/// One block, of three slots that each have the [`BATCH`].
struct OneBlock(Arc<FullBlock>);

impl OneBlock {
    fn new() -> Self {
        let genesis = FullBlock::genesis(thresholds());
        let root = Encoding::of(thresholds(), BATCH.as_bytes()).root();
        let header =
            |lane| Header { length: 1, root, ..Header::opening(ValidatorId(lane), Generation(1)) };
        let headers = (0..3).map(header).collect();
        Self(Arc::new(genesis.child(Digest::ZERO, headers, genesis.tips.clone(), Bytes::new())))
    }
}

impl Storage for OneBlock {
    fn block(&self, _: BlockNumber) -> Option<Arc<FullBlock>> {
        None
    }

    fn block_of(&self, _: Slot) -> Option<Arc<FullBlock>> {
        Some(self.0.clone())
    }

    fn first_gap(&self) -> Option<Range<BlockNumber>> {
        None
    }

    fn durable(&self) -> Slot {
        Slot(0)
    }

    fn damaged(&self, _: usize) -> Vec<Range<Slot>> {
        Vec::new()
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

/// The ticket and the task of the one job in `jobs`.
fn only(jobs: Vec<Job>) -> (Ticket, Task) {
    let [job] = <[Job; 1]>::try_from(jobs).expect("one job");
    let task = job.task().clone();
    let Input::Done(ticket, _) = job.run(|_| Outcome::Backfilled(false)) else { unreachable!() };
    (ticket, task)
}

/// Polls, and does the judging that is asked for.
fn judge(buffer: &mut DownloadBuffer) -> (Ticket, Vec<Judgement>) {
    let (ticket, Task::Judge(gathered)) = only(poll(buffer)) else { panic!("no judging") };
    (ticket, gathered.into_iter().map(|it| it.judge(ME, thresholds())).collect())
}

/// Judges `slot`, and returns the jobs that follow from the verdict at once.
fn find_clean(buffer: &mut DownloadBuffer, slot: Slot) -> Vec<Job> {
    let mut step = Step::default();
    buffer.gather(slot, true_bytes());
    let (ticket, found) = judge(buffer);
    buffer.judged(&ticket, found, &mut step);
    step.jobs
}

/// Takes `slot` from its header to the retrieved prefix, if the buffer lets it.
fn retrieve(buffer: &mut DownloadBuffer, slot: Slot) {
    find_clean(buffer, slot);
    let (append, _) = only(poll(buffer));
    buffer.appended(Duration::ZERO, &append, slot.next(), &mut Step::default());
}

/// A buffer with slot 1 being gathered for the second time, and the `stale` judgement of the first.
fn cut_back_while_judging(stale: Material) -> (DownloadBuffer, (Ticket, Vec<Judgement>)) {
    let (mut buffer, storage) =
        (DownloadBuffer::new(thresholds(), Slot(1), Duration::ZERO), OneBlock::new());
    buffer.admit(Slot(3), usize::MAX, &storage);
    buffer.gather(Slot(1), stale);
    let stale = judge(&mut buffer);

    buffer.restart_at(Slot(0));
    buffer.admit(Slot(3), usize::MAX, &storage);
    retrieve(&mut buffer, Slot(0));
    (buffer, stale)
}

#[test]
fn a_verdict_from_before_the_log_was_cut_back_does_not_strand_its_slot() {
    let (mut buffer, (ticket, stale)) = cut_back_while_judging(true_bytes());
    buffer.gather(Slot(1), true_bytes());
    buffer.judged(&ticket, stale, &mut Step::default());

    retrieve(&mut buffer, Slot(1));
    assert_eq!(buffer.retrieved(), Slot(2));
}

#[test]
fn a_failure_from_before_the_log_was_cut_back_is_not_taken_for_that_of_a_new_task() {
    let (mut buffer, (ticket, stale)) = cut_back_while_judging(Material::Whole("a".into(), None));
    buffer.gather(Slot(1), true_bytes());
    let (new_ticket, found) = judge(&mut buffer);
    assert!(buffer.judged(&ticket, stale, &mut Step::default()).is_empty());

    buffer.judged(&new_ticket, found, &mut Step::default());
    assert!(matches!(only(poll(&mut buffer)).1, Task::Append(_)));
}

#[test]
fn an_append_from_before_the_log_was_cut_back_makes_no_new_entry_count_as_durable() {
    let (mut buffer, storage) =
        (DownloadBuffer::new(thresholds(), Slot(1), Duration::ZERO), OneBlock::new());
    buffer.admit(Slot(3), usize::MAX, &storage);
    find_clean(&mut buffer, Slot(1));
    let (stale, _) = only(poll(&mut buffer));

    buffer.restart_at(Slot(0));
    buffer.admit(Slot(3), usize::MAX, &storage);
    find_clean(&mut buffer, Slot(0));
    poll(&mut buffer);
    buffer.appended(Duration::ZERO, &stale, Slot(2), &mut Step::default());
    assert_eq!(buffer.retrieved(), Slot(0));
}

#[test]
fn a_repair_from_before_the_log_was_cut_back_does_not_end_a_new_recall() {
    let (mut buffer, storage) =
        (DownloadBuffer::new(thresholds(), Slot(2), Duration::ZERO), OneBlock::new());
    let recall = |buffer: &mut DownloadBuffer| buffer.recall(Slot(0)..Slot(1), &storage).len();
    recall(&mut buffer);
    let (stale, _) = only(find_clean(&mut buffer, Slot(0)));

    buffer.restart_at(Slot(1));
    assert_eq!(recall(&mut buffer), 1);
    buffer.repaired(&stale, &[Slot(0)]);
    assert_eq!(recall(&mut buffer), 0);
    let (repair, _) = only(find_clean(&mut buffer, Slot(0)));
    buffer.repaired(&stale, &[Slot(0)]);
    assert_eq!(recall(&mut buffer), 0);
    buffer.repaired(&repair, &[Slot(0)]);
    assert_eq!(recall(&mut buffer), 1);
}

#[test]
fn a_slot_is_charged_for_the_paths_that_it_would_have_if_it_were_unclean() {
    let (thresholds, genesis) = (Thresholds::of(1000), FullBlock::genesis(thresholds()));
    let headers = vec![Header { length: 1, ..Header::opening(ME, Generation(1)) }; 20_000];
    let block = genesis.child(Digest::ZERO, headers, genesis.tips.clone(), Bytes::new());
    let mut buffer = DownloadBuffer::new(thresholds, Slot(0), Duration::ZERO);
    let slots = buffer.admit(Slot(20_000), usize::MAX, &OneBlock(Arc::new(block))).len();
    assert!(slots * thresholds.k * 2 * 10 * size_of::<Digest>() <= super::BUFFER_BYTES);
}

#[test]
fn a_slot_that_is_recalled_beyond_the_prefix_is_not_appended() {
    let (mut buffer, storage) =
        (DownloadBuffer::new(thresholds(), Slot(0), Duration::ZERO), OneBlock::new());
    assert_eq!(buffer.recall_if_idle(Slot(0), &storage).len(), 1);
    let (repair, Task::Repair(_)) = only(find_clean(&mut buffer, Slot(0))) else { panic!() };
    assert!(poll(&mut buffer).is_empty());
    buffer.repaired(&repair, &[Slot(0)]);
    assert_eq!(buffer.admit(Slot(3), usize::MAX, &storage).len(), 3);
}
