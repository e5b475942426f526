//! Orders of events and limits that a whole cluster seldom reaches.

mod backfill;
mod checkpoints;
mod holdings;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{
    BlockNumber, Chunk, Digest, FullBlock, Generation, Header, Slot, Thresholds, ValidatorId,
};

use super::buffer::{DownloadBuffer, PATH_BYTES};
use super::intervals::Intervals;
use super::judge::{Entry, Evidence, Material};
use super::step::{Step, Storage, Task};
use crate::timer::Timer;

const ME: ValidatorId = ValidatorId(0);
const SECOND: Duration = Duration::from_secs(1);
const INTERVALS: Intervals = Intervals {
    backfill_retry: SECOND,
    hash_timeout: SECOND,
    collection: SECOND,
    ack_resend: Duration::from_secs(10_000),
    release: SECOND,
};

fn at(second: u32) -> Timer {
    Timer { now: SECOND * second, next: None }
}

fn thresholds() -> Thresholds {
    Thresholds::of(4)
}

/// One block, of three slots.
struct OneBlock(Arc<FullBlock>);

impl OneBlock {
    fn new() -> Self {
        let genesis = FullBlock::genesis(thresholds());
        let header =
            |lane| Header { length: 1, ..Header::opening(ValidatorId(lane), Generation(1)) };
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

fn poll(buffer: &mut DownloadBuffer) -> Vec<Task> {
    let mut step = Step::default();
    buffer.poll(&mut at(0), &mut step);
    step.tasks
}

/// Polls, and does the judging that is asked for.
fn judge(buffer: &mut DownloadBuffer) -> Vec<(Slot, Option<Entry>)> {
    let gathered = poll(buffer).into_iter().flat_map(|task| match task {
        Task::Judge(gathered) => gathered,
        _ => Vec::new(),
    });
    gathered.map(|it| it.judge(ME, thresholds())).collect()
}

/// Takes `slot` from its header to the retrieved prefix, if the buffer lets it.
fn retrieve(buffer: &mut DownloadBuffer, slot: Slot) {
    buffer.gather(slot, Material::Invalid);
    let verdicts = judge(buffer);
    buffer.judged(verdicts, &mut Step::default());
    poll(buffer);
    buffer.appended(Duration::ZERO, slot.next(), &mut Step::default());
}

#[test]
fn a_verdict_from_before_the_log_was_cut_back_does_not_strand_its_slot() {
    let (storage, step) = (OneBlock::new(), &mut Step::default());
    let mut buffer = DownloadBuffer::new(Slot(1), Duration::ZERO);
    buffer.admit(Slot(3), usize::MAX, &storage);
    buffer.gather(Slot(1), Material::Invalid);
    let stale = judge(&mut buffer);

    buffer.appended(Duration::ZERO, Slot(0), step);
    buffer.admit(Slot(3), usize::MAX, &storage);
    retrieve(&mut buffer, Slot(0));
    buffer.gather(Slot(1), Material::Invalid);
    buffer.judged(stale, step);

    retrieve(&mut buffer, Slot(1));
    assert_eq!(buffer.retrieved(), Slot(2));
}

#[test]
fn a_repair_from_before_the_log_was_cut_back_does_not_strand_a_new_recall() {
    let (storage, step) = (OneBlock::new(), &mut Step::default());
    let mut buffer = DownloadBuffer::new(Slot(2), Duration::ZERO);
    buffer.recall(Slot(0)..Slot(1), &storage);
    buffer.gather(Slot(0), Material::Invalid);
    let verdicts = judge(&mut buffer);
    buffer.judged(verdicts, step);

    buffer.appended(Duration::ZERO, Slot(1), step);
    buffer.recall(Slot(0)..Slot(1), &storage);
    buffer.gather(Slot(0), Material::Invalid);
    buffer.repaired(&[Slot(0)]);
    buffer.recall(Slot(0)..Slot(1), &storage);

    let mut verdicts = judge(&mut buffer);
    buffer.gather(Slot(0), Material::Invalid);
    verdicts.extend(judge(&mut buffer));
    assert_eq!(verdicts.len(), 1);
}

#[test]
fn the_paths_in_evidence_that_waits_for_the_disk_have_a_budget() {
    let (storage, step) = (OneBlock::new(), &mut Step::default());
    let mut buffer = DownloadBuffer::new(Slot(0), Duration::ZERO);
    buffer.admit(Slot(3), usize::MAX, &storage);
    let path = vec![Digest::ZERO; PATH_BYTES * 2 / 3 / size_of::<Digest>()];
    let chunks = vec![(ME, Chunk { path, ..Chunk::default() })];
    let mut keep_evidence = |slots: Range<u64>| {
        slots.clone().for_each(|slot| buffer.gather(Slot(slot), Material::Invalid));
        let mut verdicts = judge(&mut buffer);
        for entry in verdicts.iter_mut().flat_map(|(_, entry)| entry) {
            let (slot, header, chunks) = (entry.slot(), entry.header, chunks.clone());
            entry.evidence = Some(Evidence { slot, header, chunks });
        }
        buffer.judged(verdicts, step);
        let [Task::Append(entries)] = &poll(&mut buffer)[..] else { panic!("one append") };
        buffer.appended(Duration::ZERO, Slot(slots.end), step);
        Vec::from_iter(entries.iter().map(|entry| entry.evidence.is_some()))
    };
    assert_eq!(keep_evidence(0..2), [true, false]);
    assert_eq!(keep_evidence(2..3), [true]);
}
