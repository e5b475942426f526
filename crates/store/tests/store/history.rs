//! What a cluster of four disperses and orders, for a store to keep.

use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::{
    Batch, Chunk, Counting, Digest, Encoding, Fingerprinter, FullBlock, Generation, Header,
    Invalid, Layout, Leaf, Recoding, Slot, SlotKind, SlotTime, Thresholds, Tip, ValidatorId,
    chunk_tree, merkle::Tree, row_tree,
};
use tidelog_store::{ArchiveKey, Commit, Judged, LogEntry, Settings};

pub const ME: ValidatorId = ValidatorId(2);
/// What the key of its archive is derived from.
pub const SECRET: [u8; 32] = [7; 32];

pub fn thresholds() -> Thresholds {
    Thresholds::of(4)
}

/// Segments so small that a few batches fill one.
pub fn settings() -> Settings {
    let cluster = Digest::of(b"cluster");
    let archive_key = Some(ArchiveKey::derive(&SECRET, cluster));
    Settings { archive_key, segment_bytes: 2000, ..Settings::new(cluster, ME, thresholds()) }
}

#[derive(Clone)]
pub struct Dispersed {
    pub header: Header,
    pub bytes: Bytes,
    /// As coding the batch again would give it, and so without the path of its row.
    pub chunk: Chunk,
    pub row_path: Vec<Digest>,
    pub judged: Judged,
}

impl Dispersed {
    /// The chunk as it is voted for, with both paths.
    pub fn voted(&self) -> Chunk {
        Chunk { row_path: self.row_path.clone(), ..self.chunk.clone() }
    }
}

pub struct History {
    proposed: Vec<Tip>,
    pub blocks: Vec<Arc<FullBlock>>,
    pub slots: Vec<Dispersed>,
}

impl History {
    pub fn new() -> Self {
        let genesis = FullBlock::genesis(thresholds());
        let opening = |tip: &Tip| Header::opening(tip.lane, Generation(1)).tip();
        let proposed = genesis.tips.iter().map(opening).collect();
        Self { proposed, blocks: vec![Arc::new(genesis)], slots: Vec::new() }
    }

    /// A history of `blocks` blocks, each with two batches of `size` bytes.
    pub fn of(blocks: usize, size: usize) -> Self {
        let mut history = Self::new();
        for _ in 0..blocks {
            let batches = [history.disperse(0, size), history.disperse(1, size)];
            history.order(&batches);
        }
        history
    }

    /// Like [`Self::of`], but one batch in three is mended or invalid.
    pub fn partly_unclean(blocks: usize, size: usize) -> Self {
        let mut history = Self::new();
        let ways = [Self::disperse, Self::disperse_mended, Self::disperse_invalid];
        for disperse in ways.into_iter().cycle().take(blocks) {
            let batches = [history.disperse(0, size), disperse(&mut history, 1, size)];
            history.order(&batches);
        }
        history
    }

    pub fn disperse(&mut self, lane: usize, size: usize) -> Dispersed {
        let parent = self.proposed[lane];
        let transaction: Vec<u8> = parent.digest.0.into_iter().cycle().take(size).collect();
        let batch = Batch::of([transaction]).unwrap();
        let encoding = Encoding::of(thresholds(), batch.bytes());
        let header = Header::after(&parent, &batch, encoding.commitment(), Digest::ZERO);
        self.proposed[lane] = header.tip();
        let (bytes, chunk) = (batch.bytes().clone(), encoding.chunk_without_row_path(ME));
        let row_path = encoding.chunk(ME).row_path;
        Dispersed { header, bytes, chunk, row_path, judged: Judged::Clean }
    }

    /// An unclean batch, which retrieval is to call invalid.
    pub fn disperse_invalid(&mut self, lane: usize, size: usize) -> Dispersed {
        Dispersed { judged: Judged::Invalid, ..self.disperse_mended(lane, size) }
    }

    /// A batch whose padding is not zero, so that no bytes code to its root.
    pub fn disperse_mended(&mut self, lane: usize, size: usize) -> Dispersed {
        let Dispersed { header, bytes, .. } = self.disperse(lane, size);
        let (header, chunks) = badly_padded(&header, &bytes);
        let voted = chunks[ME.index()].clone();
        let (row_path, chunk) = (voted.row_path.clone(), voted.without_row_path());
        self.proposed[lane] = header.tip();
        Dispersed { header, bytes, chunk, row_path, judged: Judged::Mended }
    }

    /// Voids what `lane` has not had ordered, as soon as its next batch is.
    pub fn open_generation(&mut self, lane: usize) {
        self.open(lane, self.proposed[lane].generation.next());
    }

    /// Has `lane` go on in `generation`.
    pub fn open(&mut self, lane: usize, generation: Generation) {
        self.proposed[lane] = Header::opening(self.proposed[lane].lane, generation).tip();
    }

    /// A block that leaves every lane at the start of `epoch`.
    pub fn begin_epoch(&mut self, epoch: u64) -> Arc<FullBlock> {
        self.begin_epoch_of(thresholds().n, epoch)
    }

    /// The same, for an epoch that keeps only so many `lanes`.
    pub fn begin_epoch_of(&mut self, lanes: usize, epoch: u64) -> Arc<FullBlock> {
        let (generation, kept) =
            (Generation::start_of(epoch), thresholds().validators().take(lanes));
        let tips = kept.map(|lane| Tip { generation, ..Tip::none(lane) }).collect();
        (0..thresholds().n).for_each(|lane| self.open(lane, generation.next()));
        self.append(Vec::new(), tips)
    }

    fn append(&mut self, headers: Vec<Header>, tips: Vec<Tip>) -> Arc<FullBlock> {
        let parent = self.blocks.last().unwrap();
        let block = Arc::new(parent.child(
            &Counting::NO_PAYERS,
            Digest::ZERO,
            None,
            headers,
            tips,
            Bytes::new(),
        ));
        self.blocks.push(block.clone());
        block
    }

    pub fn order(&mut self, batches: &[Dispersed]) -> Arc<FullBlock> {
        let parent = self.blocks.last().unwrap();
        let headers: Vec<_> = batches.iter().map(|batch| batch.header).collect();
        let mut tips = parent.tips.clone();
        headers.iter().for_each(|header| tips[header.lane.index()] = header.tip());
        self.slots.extend_from_slice(batches);
        self.append(headers, tips)
    }

    pub fn entry(&self, slot: u64) -> LogEntry {
        let Dispersed { header, bytes, judged, .. } = self.slots[slot as usize].clone();
        let recoding =
            (judged == Judged::Mended).then(|| Recoding::of(thresholds(), &bytes, ME).into());
        let verdict = match judged {
            Judged::Invalid => Err(Invalid::Prints),
            _ => Batch::framed(&header, bytes),
        };
        let leaf = Leaf::new(Slot(slot), &header, SlotKind::Legacy, SlotTime::Unknown, &verdict);
        LogEntry {
            leaf,
            recoding,
            header,
            chunks: Vec::new(),
            outline: Default::default(),
            bytes: verdict.unwrap_or_default().bytes().clone(),
        }
    }

    /// What retrieval would fetch for a lost share: the own chunk of a clean batch, and k of any other.
    pub fn share(&self, slot: u64) -> Vec<(ValidatorId, Chunk)> {
        let batch = &self.slots[slot as usize];
        if batch.judged == Judged::Clean {
            return vec![(ME, batch.voted())];
        }
        let chunks = thresholds().validators().zip(badly_padded(&batch.header, &batch.bytes).1);
        chunks.take(thresholds().k).collect()
    }

    pub fn entries(&self, slots: std::ops::Range<u64>) -> Vec<LogEntry> {
        slots.map(|slot| self.entry(slot)).collect()
    }

    pub fn tree(&self, size: u64) -> Tree {
        Tree::new((0..size).map(|slot| self.entry(slot).leaf.hash()).collect())
    }
}

/// The header and all chunks of `bytes` with a padding that is not zero.
fn badly_padded(header: &Header, bytes: &[u8]) -> (Header, Vec<Chunk>) {
    let layout = Layout::new(thresholds(), header.length);
    let mut padded = bytes.to_vec();
    padded.resize(thresholds().k * layout.chunk_bytes, 1);
    let encoding = Encoding::of(thresholds(), &padded);
    let mut chunks =
        Vec::from_iter(thresholds().validators().map(|id| encoding.chunk_without_row_path(id)));
    let tree = chunk_tree(&layout, &Vec::from_iter(chunks.iter().map(|it| &it.data[..])));
    let fingerprinter = Fingerprinter::new(&layout, &tree.root());
    let rows = row_tree(&Vec::from_iter(chunks.iter().map(|it| fingerprinter.row(&it.data))));
    for (index, chunk) in chunks.iter_mut().enumerate() {
        (chunk.path, chunk.row_path) = (tree.path(index), rows.path(index));
    }
    (Header { root: tree.root(), prints: rows.root(), ..*header }, chunks)
}

pub fn vote(batches: &[Dispersed]) -> Commit {
    let mut commit = Commit::default();
    batches.iter().for_each(|batch| commit.put_chunk(batch.header, batch.voted()));
    commit
}

pub fn decide(block: &Arc<FullBlock>) -> Commit {
    let mut commit = Commit::default();
    commit.put_block(block.clone());
    commit
}

pub fn record(key: &str, value: &str) -> Commit {
    let mut commit = Commit::default();
    commit.put_record(key, value.to_owned());
    commit
}
