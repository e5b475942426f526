//! Validator 0's retriever, for a log of one block. The test says what its peers answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::merkle::Tree;
use tidelog_core::{
    Batch, BlockNumber, Chunk, Counting, Digest, Encoding, Fingerprinter, FullBlock, Header,
    Layout, Leaf, Rules, Slot, SlotKind, SlotTime, ValidatorId, chunk_tree, codec, row_tree,
};
use tidelog_protocol::retrieval::{Entry, Event, Input, Outcome, Storage, Task};
use tidelog_protocol::wire::retrieval::{Answer, Envelope, Form, Holding, Message, Part, Question};
use tidelog_protocol::{Retriever, Retrieving};

use super::{THRESHOLDS, opening, signer, verifier, with_leaders};

/// The one batch of the log, as its voters store it.
pub struct Stored {
    pub header: Header,
    pub batch: Batch,
    /// Each with both paths.
    pub chunks: Vec<Chunk>,
}

impl Stored {
    pub fn of(transaction: &[u8]) -> Self {
        Self::of_batch(Batch::of([transaction]).unwrap())
    }

    pub fn of_batch(batch: Batch) -> Self {
        let encoding = Encoding::of(THRESHOLDS, batch.bytes());
        let header =
            Header::after(&opening(1, 1).tip(), &batch, encoding.commitment(), Digest::ZERO);
        let chunks = THRESHOLDS.validators().map(|id| encoding.chunk(id)).collect();
        Self { header, batch, chunks }
    }

    /// A batch in which garbage stands for the chunk of validator 0. It is mended if the row for that
    /// chunk is still the codeword's, and otherwise invalid.
    pub fn unclean(transaction: &[u8], mended: bool) -> Self {
        Self::of(transaction).spoilt(mended)
    }

    /// Makes any batch [unclean](Self::unclean).
    pub fn spoilt(self, mended: bool) -> Self {
        let Self { header, batch, chunks: codeword } = self;
        let mut data = Vec::from_iter(codeword.iter().map(|chunk| chunk.data.clone()));
        data[0] = data[0].iter().map(|byte| !byte).collect();
        let layout = Layout::new(THRESHOLDS, header.length);
        let tree = chunk_tree(&layout, &Vec::from_iter(data.iter().map(|it| &it[..])));
        let fingerprinter = Fingerprinter::new(&layout, &tree.root());
        let row =
            |at: usize| fingerprinter.row(if mended { &codeword[at].data } else { &data[at] });
        let rows = row_tree(&[0, 1, 2, 3].map(row));
        let chunk = |(at, data)| Chunk { data, path: tree.path(at), row_path: rows.path(at) };
        let header = Header { root: tree.root(), prints: rows.root(), ..header };
        Self { header, batch, chunks: data.into_iter().enumerate().map(chunk).collect() }
    }

    pub fn chunk(&self, holder: ValidatorId) -> Holding {
        Holding::Chunk(self.chunks[holder.index()].clone().without_row_path())
    }

    /// What a voter that has not judged the batch gives for `form`.
    pub fn voted(&self, voter: ValidatorId, form: Form) -> Holding {
        match form {
            Form::Unclean => Holding::Chunk(self.chunks[voter.index()].clone()),
            _ if form.owner(voter) == voter => self.chunk(voter),
            _ => Holding::Missing,
        }
    }

    /// The leaf that says that it is valid.
    pub fn leaf(&self) -> Leaf {
        Leaf::new(
            Slot(0),
            &self.header,
            SlotKind::Legacy,
            SlotTime::Unknown,
            &Ok(self.batch.clone()),
        )
    }
}

/// Peers that answer every request for the batch with `holding(peer, form)`.
pub fn holding(
    holding: impl Fn(ValidatorId, Form) -> Holding,
) -> impl Fn(ValidatorId, &Question) -> Answer {
    move |peer, question| match question {
        Question::Batches { form, .. } => Answer::Holdings(vec![holding(peer, *form)]),
        _ => Answer::Nothing,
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
        Self::under(with_leaders(), header)
    }

    pub fn under(rules: Rules, header: Header) -> Self {
        let genesis = FullBlock::genesis(THRESHOLDS);
        let block = genesis.child(
            &Counting::NO_PAYERS,
            Digest::ZERO,
            None,
            vec![header],
            genesis.tips.clone(),
            Bytes::new(),
        );
        let log = Log { block: Arc::new(block), entries: Vec::new() };
        let mut retriever = Retriever::new(verifier(rules), signer(0), Slot(0));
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
        self.input(Input::Message { from: ValidatorId(from).into(), envelope });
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
            let is_idle = step.jobs.is_empty() && step.sends.is_empty();
            self.events.extend(step.events);
            for job in step.jobs {
                let done = job.run(|task| self.perform(task));
                self.input(done);
            }
            for (to, envelope) in step.sends {
                if let Message::Request(request) = envelope.message {
                    let bytes = codec::encode(&peers(to.chunk(), &request.question));
                    let (id, question) = (request.id, request.question.digest());
                    let part = Part { id, question, serial: 0, offset: 0, last: true, bytes };
                    self.send(to.chunk().0, Message::Part(part));
                } else if envelope.message != Message::Progress {
                    sent.push((to.chunk().0, envelope.message));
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
                gathered.into_iter().map(|it| it.judge(ValidatorId(0).into())).collect(),
            ),
            Task::Append(entries) => {
                self.log.entries.extend(entries.into_iter().filter(|_| !self.appends_fail));
                Outcome::Appended(Slot(self.log.entries.len() as u64))
            }
            Task::Survey(..)
            | Task::FindBare(_)
            | Task::Serve(..)
            | Task::Repair(_)
            | Task::KeepShares(_)
            | Task::Backfill(_) => {
                panic!("unexpected {task:?}")
            }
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

    fn durable(&self) -> Slot {
        Slot(self.entries.len() as u64)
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
