//! Validator 0's retriever, for a log of one block. The test says what its peers answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::merkle::Tree;
use tidelog_core::{
    Batch, BlockNumber, Digest, Encoding, FullBlock, Header, Leaf, Slot, ValidatorId, codec,
};
use tidelog_protocol::retrieval::{Entry, Event, Input, Outcome, Storage, Task};
use tidelog_protocol::wire::retrieval::{Answer, Envelope, Holding, Message, Part, Question};
use tidelog_protocol::{Retriever, Retrieving};

use super::{THRESHOLDS, opening, signer, verifier, with_leaders};

/// The one batch of the log, as its voters store it.
pub struct Stored {
    pub header: Header,
    pub batch: Batch,
    encoding: Encoding,
}

impl Stored {
    pub fn of(transaction: &[u8]) -> Self {
        let batch = Batch::of([transaction]).unwrap();
        let encoding = Encoding::of(THRESHOLDS, batch.bytes());
        let header =
            Header::after(&opening(1, 1).tip(), &batch, encoding.commitment(), Digest::ZERO);
        Self { header, batch, encoding }
    }

    /// Chunks of a longer batch under a header that cuts it short, so that its padding is not zeros.
    pub fn unclean() -> (Header, impl Fn(ValidatorId) -> Holding) {
        let Self { header, encoding, .. } = Self::of(b"pay alice 10");
        let chunks = Vec::from_iter(THRESHOLDS.validators().map(|id| encoding.chunk(id).data));
        let layout = tidelog_core::Layout::new(THRESHOLDS, header.length - 1);
        let tree =
            tidelog_core::chunk_tree(&layout, &Vec::from_iter(chunks.iter().map(|it| &it[..])));
        let header = Header { length: layout.length, root: tree.root(), ..header };
        (header, move |id| {
            let (data, path) = (chunks[id.index()].clone(), tree.path(id.index()));
            Holding::Chunk(tidelog_core::Chunk { data, path, row_path: Vec::new() })
        })
    }

    pub fn chunk(&self, holder: ValidatorId) -> Holding {
        Holding::Chunk(self.encoding.chunk_without_row_path(holder))
    }

    /// The leaf that says that it is valid.
    pub fn leaf(&self) -> Leaf {
        Leaf::new(Slot(0), &self.header, &Ok(self.batch.clone()))
    }
}

pub struct Reader {
    retriever: Retriever,
    now: Duration,
    log: Log,
    /// What it finds of the batch in its own stores.
    pub own: Holding,
    pub appends_fail: bool,
    /// The slots that its peers say they have whole.
    pub peers_have_whole: Range<Slot>,
    /// All its events so far.
    pub events: Vec<Event>,
}

struct Log {
    block: Arc<FullBlock>,
    entries: Vec<Entry>,
}

impl Reader {
    /// It has just learned that `header` is ordered at slot 0.
    pub fn new(header: Header) -> Self {
        let genesis = FullBlock::genesis(THRESHOLDS);
        let block = genesis.child(Digest::ZERO, vec![header], genesis.tips.clone(), Bytes::new());
        let log = Log { block: Arc::new(block), entries: Vec::new() };
        let mut retriever = Retriever::new(verifier(with_leaders()), signer(0), Slot(0));
        retriever.handle(Duration::ZERO, Input::Block(log.block.clone()));
        Self {
            retriever,
            now: Duration::ZERO,
            log,
            own: Holding::Missing,
            appends_fail: false,
            peers_have_whole: Range::default(),
            events: Vec::new(),
        }
    }

    /// The entry at slot 0, once that is retrieved.
    pub fn entry(&self) -> Option<&Entry> {
        assert_eq!(self.retriever.retrieved().0, self.log.entries.len() as u64);
        self.log.entries.first()
    }

    pub fn input(&mut self, input: Input) {
        self.retriever.handle(self.now, input);
    }

    pub fn send(&mut self, from: u16, message: Message) {
        let envelope = Envelope { whole: self.peers_have_whole.clone(), ..message.into() };
        self.input(Input::Message { from: ValidatorId(from), envelope });
    }

    /// Lets `time` pass, while `peers` answers each request at once. Returns its other messages.
    pub fn run(
        &mut self,
        time: Duration,
        peers: impl Fn(ValidatorId, &Question) -> Answer,
    ) -> Vec<(u16, Message)> {
        let (end, mut sent) = (self.now + time, Vec::new());
        while self.now < end {
            let step = self.retriever.poll(self.now, &self.log);
            let is_idle = step.tasks.is_empty() && step.sends.is_empty();
            self.events.extend(step.events);
            for task in step.tasks {
                let outcome = self.perform(task);
                self.input(Input::Done(outcome));
            }
            for (to, envelope) in step.sends {
                if let Message::Request(request) = envelope.message {
                    let bytes = codec::encode(&peers(to, &request.question));
                    self.send(
                        to.0,
                        Message::Part(Part { id: request.id, offset: 0, last: true, bytes }),
                    );
                } else {
                    sent.push((to.0, envelope.message));
                }
            }
            let soon = self.now + Duration::from_millis(1);
            self.now = if is_idle { self.retriever.deadline().min(end).max(soon) } else { soon };
        }
        sent
    }

    /// The same, while its peers have nothing.
    pub fn wait(&mut self, time: Duration) -> Vec<(u16, Message)> {
        self.run(time, |_, _| Answer::Holdings(vec![Holding::Missing]))
    }

    fn perform(&mut self, task: Task) -> Outcome {
        match task {
            Task::LookUp(_) => Outcome::LookedUp(vec![(Slot(0), self.own.clone())]),
            Task::Judge(gathered) => Outcome::Judged(
                gathered.into_iter().map(|it| it.judge(ValidatorId(0), THRESHOLDS)).collect(),
            ),
            Task::Append(entries) => {
                self.log.entries.extend(entries.into_iter().filter(|_| !self.appends_fail));
                Outcome::Appended(Slot(self.log.entries.len() as u64))
            }
            Task::Serve(..) | Task::Repair(_) | Task::Backfill(_) => panic!("unexpected {task:?}"),
        }
    }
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

    fn first_damaged(&self) -> Option<Range<Slot>> {
        None
    }

    fn first_whole(&self) -> Slot {
        Slot(0)
    }

    fn root(&self, slots: Slot) -> Option<Digest> {
        let entries = self.entries.get(..slots.0 as usize)?;
        Some(Tree::new(entries.iter().map(|it| it.leaf.hash()).collect()).root())
    }
}
