//! What goes into retrieval, and what it asks of the world.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{
    Ack, BlockNumber, Checkpoint, CheckpointProof, Chunk, Digest, Epoch, FullBlock, Header, Leaf,
    NodeId, Peer, Slot, Thresholds, ValidatorId, ValidatorSet,
};

use super::judge::{Entry, Gathered, Judgement};
use super::share::Fetched;
use super::ticket::Ticket;
use crate::wire::dealing::{Ordered, Progress, Standing};
use crate::wire::retrieval::{Answer, Envelope, Holding, Message, Question};

/// Something that happened.
#[derive(Clone, Debug)]
pub enum Input {
    /// A peer sent a message.
    Message {
        /// The authenticated sender.
        from: Peer,
        /// What it sent.
        envelope: Envelope,
    },
    /// A new connection to this peer is up, and what was under way on the old one is lost.
    Connected(Peer),
    /// The [`Transfer::Upload`] to this peer with this tag has left.
    Uploaded(Peer, u64),
    /// The downlink has so many bytes a second for downloads. This affects only speed.
    Budget(f64),
    /// What the holder of each seat says that its link carries, in bytes a second. This affects only speed.
    Links(Vec<Option<f64>>),
    /// At a mirror: the round trip to each validator, if it is connected.
    RoundTrips(Vec<Option<Duration>>),
    /// The stores have just taken this validator's chunk of this batch. This affects only speed.
    Stored(Box<Header>),
    /// A block is decided and in [`Storage`]. There may be a gap before it.
    Block(Arc<FullBlock>),
    /// The validator is in this epoch, whose keys sign and verify checkpoints from now on (rule H7).
    Epoch(Epoch),
    /// From now on, other keys speak for these seats. What the former keys have said no longer counts, or
    /// their liars would add to today's (rule H7). It comes before any message of the new keys.
    NewHolders(ValidatorSet),
    /// The cluster has these shards from now on, each with its coordinator (rule U8).
    Shards(Arc<BTreeMap<NodeId, NodeId>>),
    /// Somebody waits for an [`Event::Proved`] of this slot, or an [`Event::Certified`] over it.
    Prove(Slot),
    /// Somebody wants to read these retrieved slots, which the whole log no longer has whole. As many
    /// of the first ones are recalled as there is room for. At a validator that only votes, they may
    /// be any ordered slots.
    Recall(Range<Slot>),
    /// No reader waits any more for these slots of an [`Input::Recall`].
    Forget(Vec<Slot>),
    /// Somebody wants the chunks that prove the verdict on the unclean batch at this retrieved slot.
    /// An [`Event::Recalled`] brings them, unless too few validators still have theirs.
    RecallEvidence(Slot),
    /// The last holder of this removed seat says that it has kept these chunks, each with its number (rule H12).
    FromLeaver(ValidatorId, Vec<(Slot, (ValidatorId, Chunk))>),
    /// The task with this ticket is finished. [`Job::run`] makes this input.
    Done(Ticket, Outcome),
}

/// What one step asks of the world.
#[derive(Debug, Default)]
pub struct Step {
    /// Messages to send at once.
    pub sends: Vec<(Peer, Envelope)>,
    /// What the mesh is to pace, in order.
    pub transfers: Vec<Transfer>,
    /// Slow work, to be done on any thread and in any order.
    pub jobs: Vec<Job>,
    /// News for readers.
    pub events: Vec<Event>,
}

impl Step {
    pub(crate) fn send(&mut self, to: impl Into<Peer>, message: Message) {
        self.sends.push((to.into(), message.into()));
    }

    /// Hands out `task`. Whatever waits for its outcome keeps the ticket.
    pub(crate) fn start(&mut self, task: Task) -> Ticket {
        let ticket = Ticket::new();
        self.jobs.push(Job { ticket: ticket.clone(), task });
        ticket
    }
}

/// Answers take most of the link, so the mesh paces them at both ends (rule B5).
#[derive(Debug)]
pub enum Transfer {
    /// Send an answer as the link allows, and then give an [`Input::Uploaded`].
    Upload {
        /// The peer that asked.
        to: Peer,
        /// A name for this upload.
        tag: u64,
        /// Whether it goes before those that are not.
        is_urgent: bool,
        /// The answer.
        parts: Vec<Envelope>,
    },
    /// Drop what has not been sent of an upload.
    Withdraw {
        /// Its receiver.
        to: Peer,
        /// Its name.
        tag: u64,
    },
    /// Let a peer send what it still owes.
    Expect {
        /// The peer.
        from: Peer,
        /// How much that is at most.
        bytes: usize,
    },
}

/// A task that has been handed out. It can be run once, and its outcome then carries its ticket.
#[derive(Debug)]
pub struct Job {
    ticket: Ticket,
    task: Task,
}

impl Job {
    /// What is to be done.
    pub fn task(&self) -> &Task {
        &self.task
    }

    /// Does the task with `perform`, and returns what retrieval must be told.
    pub fn run(self, perform: impl FnOnce(Task) -> Outcome) -> Input {
        Input::Done(self.ticket, perform(self.task))
    }
}

/// Work that waits for a disk or hashes much. Each comes back as the [`Outcome`] of its name.
#[derive(Clone, Debug)]
pub enum Task {
    /// Find the answer to a peer's question. Each peer has one of these at a time.
    Serve(Peer, Question),
    /// Find what this validator itself has of these batches.
    LookUp(Vec<(Slot, Header)>),
    /// Call [`Gathered::judge`] on each.
    Judge(Vec<Gathered>),
    /// Add these to the end of the whole log, durably. There is one of these at a time.
    Append(Vec<Entry>),
    /// These were rebuilt for slots already in the whole log. Write those that are damaged there. A
    /// shard writes them all, and answers with [`Outcome::Kept`].
    Repair(Vec<Entry>),
    /// Give the stores the [share](Fetched::into_share) that comes of each.
    KeepShares(Vec<Fetched>),
    /// Store these blocks, durably.
    Backfill(Vec<Arc<FullBlock>>),
    /// At a shard, find which of these slots are stored, and say so with their leaves or without.
    Survey(Range<Slot>, bool),
    /// At a coordinator, find of which of these slots the whole log has only the leaf.
    FindBare(Vec<Slot>),
}

/// The result of a [`Task`].
#[derive(Clone, Debug)]
pub enum Outcome {
    /// The answer for this peer.
    Served(Peer, Answer),
    /// What this validator has at each slot. That is true of the slot whichever task found it.
    LookedUp(Vec<(Slot, Holding)>),
    /// What was found for each slot.
    Judged(Vec<Judgement>),
    /// How many slots of the whole log are durable now. If that has not moved, the write failed.
    Appended(Slot),
    /// The repair of these slots was tried.
    Repaired(Vec<Slot>),
    /// The stores were given the shares of these slots. That is true whichever task gave them.
    KeptShares(Vec<Slot>),
    /// Whether the blocks are stored.
    Backfilled(bool),
    /// A shard has tried to store these slots, and those with these leaves are durable.
    Kept(Vec<Slot>, Vec<Leaf>),
    /// Of these slots, a shard has those with these leaves, which are to be reported or not.
    Surveyed(Range<Slot>, Vec<Leaf>, bool),
    /// The batches of those slots, and whether all could be looked up.
    FoundBare(Vec<Ordered>, bool),
}

/// News for readers and for the stores.
#[derive(Clone, Debug)]
pub enum Event {
    /// These are the next slots of the retrieved prefix, and they are durable.
    Retrieved(Vec<Entry>),
    /// These slots were rebuilt after an [`Input::Recall`] because of damage, or for their shares.
    Recalled(Vec<Entry>),
    /// The longest checkpoint so far that has f + 1 acks and lies within the retrieved prefix.
    Certified(Certified),
    /// A peer has shown the leaf of a slot that no [`Event::Certified`] covers yet.
    Proved(CheckpointProof),
    /// A shard's coordinator has come this far.
    Coordinator(Progress),
    /// At a coordinator, so many retrieved slots may be held by no shard, as far as it has looked.
    Unheld(u64),
}

/// A checkpoint with f + 1 verified acks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certified {
    /// The checkpoint.
    pub checkpoint: Checkpoint,
    /// The acks.
    pub acks: Vec<Ack>,
}

/// The quick reads that retrieval makes of the local disk. `None` means only "not now": retrieval
/// asks again later. Only the stores decide what is lost, and they list it as a gap or as damage.
pub trait Storage {
    /// A block by its number.
    fn block(&self, number: BlockNumber) -> Option<Arc<FullBlock>>;

    /// The block that gave out `slot`.
    fn block_of(&self, slot: Slot) -> Option<Arc<FullBlock>>;

    /// Whether a block is known to end with the first `slots` slots, as every checkpoint must (rule C2).
    fn ends_block(&self, slots: Slot) -> bool {
        self.block_of(slots.minus(1)).is_some_and(|full| full.block.end_slot() == slots)
    }

    /// The oldest run of blocks that is missing before the newest.
    fn first_gap(&self) -> Option<Range<BlockNumber>>;

    /// That run, and any later ones that may be filled at the same time.
    fn gaps(&self) -> Vec<Range<BlockNumber>> {
        Vec::from_iter(self.first_gap())
    }

    /// How many slots the whole log has. That falls when it is cut back.
    fn durable(&self) -> Slot;

    /// The oldest run of retrieved slots that is known to be damaged, if there is room to repair it.
    fn first_damaged(&self) -> Option<Range<Slot>>;

    /// Some of the slots whose shares are lost, with their headers (rule S7).
    fn wanted_shares(&self) -> Vec<(Slot, Header)> {
        Vec::new()
    }

    /// The batch at one of those slots, and its code. The stores know that without its block.
    fn wanted_batch(&self, slot: Slot) -> Option<(Ordered, Thresholds)> {
        self.block_of(slot).and_then(|full| Some((Ordered::of(&full, slot)?, full.code())))
    }

    /// Where the whole log begins, which only a mirror's may do later than at zero (rule U3).
    fn first_slot(&self) -> Slot {
        Slot(0)
    }

    /// About where the slots begin that the whole log has not thinned or adopted.
    fn first_whole(&self) -> Slot;

    /// The first slot that is not to be downloaded, if the validator only votes (rule S8) or its archive
    /// has the slots from there on (rule S10).
    fn download_end(&self) -> Slot {
        Slot(u64::MAX)
    }

    /// How a shard's store is doing. Its `epoch` is for retrieval to fill in.
    fn standing(&self) -> Standing {
        Standing::default()
    }

    /// The root of the tree over the first `slots` slots.
    fn root(&self, slots: Slot) -> Option<Digest>;
}
