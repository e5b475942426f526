//! What goes into the [`Orderer`](crate::Orderer), and what it asks of the world in return.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{
    ApprovedCharter, Batch, Beat, BlockNumber, Chunk, Digest, Epoch, FullBlock, Generation,
    Handover, Header, Height, NodeId, OrderProof, Pages, Quota, Room, Sizes, Slot, Thresholds,
    Timestamp, ValidatorId, ValidatorSet,
};

use crate::carry::{CarryNews, CheckedBatch, StreamId};
use crate::clock::{ClockDoubt, ClockMemory, ClockReading};
use crate::wire::{
    DispersalMessage, FeedAnswer, FeedRequest, Message, SharedBarrier, WitnessStamp,
};

/// The ordering half of a validator, as its driver sees it. Time is any steadily rising duration.
pub trait Ordering: Send {
    /// Takes one input. Hand over all that are ready, then call [`Ordering::poll`] once.
    fn handle(&mut self, now: Duration, input: Input);

    /// Does what is due, and returns all that has been asked of the world since the last poll.
    fn poll(&mut self, now: Duration) -> Step;

    /// When to poll again if no input comes.
    fn deadline(&self) -> Duration;

    /// How things stand, for operators.
    fn summary(&self) -> Summary;
}

/// What the orderer reads back from disk. `None` stands for missing and damaged alike.
pub trait Storage: Send {
    /// A block that was written or backfilled.
    fn block(&self, number: BlockNumber) -> Result<Option<Arc<FullBlock>>, Unreadable>;

    /// The newest blocks that were found damaged, and have not been written again with their decisions.
    fn lost_blocks(&self) -> Vec<BlockNumber>;

    /// The bytes of an own batch that has not been retired.
    fn own_batch(&self, root: &Digest) -> Result<Option<Bytes>, Unreadable>;

    /// Whether the chunk store has the chunk of `header`, as far as it knows without reading.
    fn has_chunk(&self, header: &Header) -> bool;

    /// How often the chunk store has found chunks damaged since it was opened.
    fn chunk_losses(&self) -> u64;

    /// Whether the chunk store takes more chunks.
    fn has_room_for_chunks(&self) -> bool;

    /// Whether it can hold so much that is `parked`, beside the `quota` of each lane of that size.
    fn has_room_for_parking(&self, thresholds: Thresholds, quota: Quota, parked: Room) -> bool;

    /// Whether the records are in another file than the one that they were bound to (rule X19).
    fn is_copy(&self) -> bool;
}

/// A read failed, for this reason. That says nothing about what the disk holds (rule S5).
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unreadable(pub String);

/// The caller's name for a submission or a barrier, which events hand back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Something that happened.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "most inputs are messages")]
pub enum Input {
    /// A message came over an authenticated connection.
    Message {
        /// The peer at the other end.
        from: ValidatorId,
        /// What it sent.
        message: Message,
    },
    /// A mirror asks something of this validator's [`Feed`](crate::Feed).
    FromMirror {
        /// The mirror at the other end.
        from: NodeId,
        /// What it wants.
        request: FeedRequest,
    },
    /// A validator's feed tells this mirror's [`Follower`](crate::Follower) something.
    FromFeed {
        /// The validator at the other end.
        from: ValidatorId,
        /// What it sent.
        answer: FeedAnswer,
    },
    /// A connection to the peer is new, so that what was sent before may be lost.
    Connected(ValidatorId),
    /// Every orderer waits for this before it takes part (rule X18).
    Witness(Testimony),
    /// The witness has this [stamp](Step::stamp), and all that waited for it has been released. The
    /// write took so long, which affects only speed.
    Covered(WitnessStamp, Duration),
    /// What the machine's clocks show. Until the first of these, the clock is in doubt (rule T4).
    Clock(ClockReading),
    /// What the last orderer of this boot had in its [summary](Summary::clock_memory). It comes before any reading.
    ClockMemory(ClockMemory),
    /// For this long, more input has always been waiting when a poll was over. It affects only speed (rule V8).
    Busy(Duration),
    /// The mesh's estimates, in bytes a second. They affect only speed.
    Bandwidth {
        /// What the own uplink carries. It is above zero.
        uplink: f64,
        /// What the own downlink carries.
        downlink: f64,
        /// What each validator says that its downlink carries.
        downlinks: Vec<Option<f64>>,
    },
    /// A client wants these in the log. They stay together, in order, in one batch.
    Submit {
        /// Comes back in [`Event::Accepted`] or [`Event::Refused`].
        ticket: Ticket,
        /// Names who sent them. Clients have equal shares of a pending queue that is full (rule D5).
        client: u64,
        /// Names the stream that they came on. All that one stream has in a batch is put side by side,
        /// so that its proof opens few pages (rule P8).
        session: u64,
        /// Up to 2 MB in all, counting [`Batch::LENGTH_BYTES`] for each.
        transactions: Vec<Bytes>,
    },
    /// A client wants a signed batch carried, after those that came before on this stream (rule X6).
    Carry(StreamId, Box<CheckedBatch>),
    /// Asks how that stream should send.
    Advise(StreamId),
    /// That stream has ended, so its batches that are not sealed are dropped without a word.
    HangUp(StreamId),
    /// A reader wants to know a slot that lies after all that is saved by now (rule O6).
    Barrier {
        /// Comes back in [`Event::BarrierPassed`] or [`Event::Refused`].
        ticket: Ticket,
        /// Fresh and unforeseeable. It becomes the nonce of a new header.
        nonce: Digest,
    },
    /// Asks for an [`Event::Saved`] about any ordered slot. Ask again if none comes.
    Prove {
        /// The slot.
        slot: Slot,
        /// The block that holds it.
        block: BlockNumber,
    },
    /// An operator wants this charter ordered (rule H3). One that fails [`Epoch::check_approved`] is dropped.
    Propose(Arc<ApprovedCharter>),
    /// What has ended an epoch, for a validator that no peer can tell (rule H5). Only that of its own epoch counts.
    Handover(Arc<Handover>),
    /// Every transaction of the [left-over](Summary::left_over) batch with this root is in the log (rule H14).
    HandedOn(Digest),
    /// A leaver hands on a batch, which is sealed as it is (rule H14).
    TakeOn {
        /// Comes back as that of a barrier does.
        ticket: Ticket,
        /// No larger than a submission.
        batch: Batch,
        /// For its header.
        nonce: Digest,
    },
}

/// What the validator's witness says, which is a place off its disk that keeps its newest stamp (rule X18).
/// The default has nothing against any disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Testimony {
    /// All that were found there and in its trailing notes. One that the disk lacks shows that it is old.
    pub stamps: Vec<WitnessStamp>,
    /// Whether the witness lacks a stamp that the disk knows it to have had, and so vouches for nothing.
    pub is_lost: bool,
    /// The newest stamp in a place that is not copied together with the validator's folder (rule X19).
    pub for_a_copy: Option<WitnessStamp>,
    /// Whether the disk has never had a witness, so that its peers must vouch for it too.
    pub is_first: bool,
}

/// What one poll asks of the world. Steps take effect in the order in which they were made.
#[derive(Debug, Default)]
pub struct Step {
    /// The epoch of all its messages, and of those that the orderer is to be given from now on (rule J4).
    pub epoch: u64,
    /// That epoch, if this step enters it (rule H7). Nothing that a former key sends may be handed over
    /// after this poll. Retrieval and clients are told together with `after_sync`.
    pub entered: Option<Epoch>,
    /// To make durable: chunks, batches and blocks first, then all records at once or not at all.
    pub writes: Vec<Write>,
    /// To send only once `writes`, and those of all earlier steps, are durable, and the witness has
    /// `basis`.
    pub after_sync: Vec<Outgoing>,
    /// To send only once the witness has `stamp` too, or else the last one before it (rule X18).
    pub after_witness: Vec<Outgoing>,
    /// To send at once. The sender may forget any of these without harm (rule K7).
    pub now: Vec<Outgoing>,
    /// A validator's answers to mirrors, to send together with `after_sync`.
    pub to_mirrors: Vec<(NodeId, FeedAnswer)>,
    /// A mirror's requests, to send at once.
    pub to_feeds: Vec<(ValidatorId, FeedRequest)>,
    /// To announce together with `after_sync`, unless they [wait longer](Event::waits_for_witness).
    pub events: Vec<Event>,
    /// To give the witness once `writes` are durable, unless a later stamp takes its place. The
    /// orderer must then be [told](Input::Covered).
    pub stamp: Option<WitnessStamp>,
    /// The counter of this step's stamp or of an earlier one. It never falls (rule K7).
    pub basis: u64,
    /// Whether the orderer has work to do as soon as a stamp is covered. Otherwise it is enough to
    /// tell it before the next poll.
    pub awaits_cover: bool,
    /// How long its votes on batches may wait, so that they share a sync with later steps. If they do, further offers
    /// and certificates may wait with them.
    pub vote_delay: Duration,
    /// The bytes a second that the votes on its offers have shown of the uplink, for the mesh's
    /// estimate (rule D1).
    pub shown_uplink: Option<f64>,
}

/// One change to the disk.
#[derive(Clone, Debug)]
pub enum Write {
    /// The codes of all slots so far, which the stores need before any block or chunk that has a new one.
    Sizes(Sizes),
    /// The own batch with this root is kept under another from now on.
    ForgetOwnBatch(Digest),
    /// Sets a safety record.
    Record {
        /// Its name.
        key: Vec<u8>,
        /// Its new value.
        value: Bytes,
    },
    /// Deletes a safety record.
    Forget {
        /// Its name.
        key: Vec<u8>,
    },
    /// Keeps this validator's chunk of a batch that it votes for.
    Chunk(Header, Chunk),
    /// Keeps a block. It need not follow the last one written.
    Block(Arc<FullBlock>),
    /// Keeps an own batch that is not empty, under the root in its header.
    OwnBatch(Header, Bytes),
    /// An own batch has its slot. Its bytes may go once this step's records are durable.
    Retire {
        /// The batch's root.
        root: Digest,
        /// Its slot.
        slot: Slot,
    },
    /// This step's records answer for so many [losses of chunks](Storage::chunk_losses) (rule K6).
    TakeOverLosses(u64),
    /// With this step's records, the folder is no longer [a copy](Storage::is_copy) (rule X19).
    Bind,
}

impl Step {
    /// Whether it has nothing to write, and nothing to release.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
            && self.after_sync.is_empty()
            && self.after_witness.is_empty()
            && self.to_mirrors.is_empty()
            && self.events.is_empty()
            && self.entered.is_none()
    }

    /// All its messages to validators.
    pub fn messages(&self) -> impl Iterator<Item = &Outgoing> {
        self.now.iter().chain(&self.after_sync).chain(&self.after_witness)
    }

    /// The three lists that hold them.
    pub fn queues(&mut self) -> [&mut Vec<Outgoing>; 3] {
        [&mut self.now, &mut self.after_sync, &mut self.after_witness]
    }

    /// How long all that it does after `now` may wait.
    pub fn allowed_delay(&self) -> Duration {
        let can_wait = |it: &Outgoing| {
            it.lazy || matches!(it.message, Message::Dispersal(DispersalMessage::Vote(..)))
        };
        let only_votes = self.stored_chunks().next().is_some()
            && self.after_sync.iter().chain(&self.after_witness).all(can_wait)
            && self.to_mirrors.is_empty()
            && self.events.is_empty()
            && self.entered.is_none();
        if only_votes { self.vote_delay } else { Duration::ZERO }
    }

    /// The batches whose chunks it writes.
    pub fn stored_chunks(&self) -> impl Iterator<Item = Header> {
        self.writes.iter().filter_map(|write| match write {
            Write::Chunk(header, _) => Some(*header),
            _ => None,
        })
    }
}

/// A message for some peers.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// Who gets it. The sender is never among them.
    pub to: ValidatorSet,
    /// The message, which knows its own [`Channel`](crate::wire::Channel).
    pub message: Message,
    /// Whether it may wait a moment to share a packet with the next message.
    pub lazy: bool,
}

/// News for the client port and for retrieval.
///
/// An own batch is named by its root, because a void one is proposed again with the same bytes.
#[derive(Clone, Debug)]
pub enum Event {
    /// An accepted batch is sealed again with another code, and all further news of it names another root (rule H12).
    Recoded {
        /// Its root so far.
        former: Digest,
        /// Its root from now on.
        root: Digest,
        /// Its transactions.
        batch: Batch,
    },
    /// A submission or barrier was not taken, and is certainly not in the log.
    Refused {
        /// Which one.
        ticket: Ticket,
        /// Why not.
        why: Refusal,
    },
    /// An own batch with transactions or a barrier is durable. It comes before the `Accepted`
    /// events of its submissions, and has the pages that their receipts are made from.
    Sealed(Header, Batch, Arc<Pages>),
    /// A submission is on disk, and will be ordered even after a restart.
    Accepted {
        /// Which one.
        ticket: Ticket,
        /// The root of its batch.
        root: Digest,
        /// The index of its first transaction there.
        first_index: u32,
    },
    /// An own batch that is not empty has its certificate. This is only for measuring: a batch can
    /// also be ordered without it, under the certificate of a later one.
    Certified {
        /// The batch's root.
        root: Digest,
    },
    /// An own batch has its slot.
    Ordered {
        /// The batch's root.
        root: Digest,
        /// Its slot.
        slot: Slot,
    },
    /// f + 1 order acks are in for an own batch, or for a slot named by [`Input::Prove`].
    Saved(OrderProof),
    /// News for a stream of signed batches. The events that name an own batch's root are never about those.
    Carried(StreamId, CarryNews),
    /// A barrier has its slot.
    BarrierPassed {
        /// Which one.
        ticket: Ticket,
        /// Every transaction that was saved before the barrier was asked for lies before this.
        slot: Slot,
    },
    /// The same at a mirror, whose nonce is one leaf of that of a validator's barrier.
    BarrierShared {
        /// Which one.
        ticket: Ticket,
        /// Its slot, and the path from the mirror's nonce to the header's.
        barrier: SharedBarrier,
    },
    /// A block is durable. After a fast-forward, it does not follow the last one announced.
    Block(Arc<FullBlock>),
}

impl Event {
    /// Whether it says that the validator keeps a batch, which a disk that is put back would undo.
    /// All other news is about decided blocks, or promises nothing (rule K7).
    pub fn waits_for_witness(&self) -> bool {
        matches!(self, Self::Sealed(..) | Self::Accepted { .. } | Self::Recoded { .. })
    }
}

/// Why a submission or barrier was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// More is waiting than this validator can soon disperse.
    #[error("this validator is overloaded")]
    Overloaded,
    /// It is making sure of its disk, or catching up with the order.
    #[error("this validator is starting or recovering")]
    Recovering,
    /// The submission is empty or too large, or holds a transaction that is.
    #[error("a submission holds 1 byte to 2 MB, in transactions of 1 byte to 1 MB")]
    Malformed,
    /// It has no seat, or a charter is about to take that away (rule H14).
    #[error("this validator has no seat, or is giving it up: submit to another")]
    Unseated,
    /// It can put no timestamp on a batch (rule T4).
    #[error("this validator doubts its clock: submit to another, and see its `tidelog status`")]
    ClockInDoubt,
    /// It has no lane.
    #[error("this is a mirror, which only serves reads: submit to a validator")]
    Mirror,
}

/// Whether a validator votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VotingState {
    /// It is asking its peers and its witness whether its disk is old, or has no key for this epoch.
    Checking,
    /// Its disk was old, empty or damaged, and it abstains from agreement.
    Recovering {
        /// The last instance that it abstains from, once its peers have told it.
        horizon: Option<BlockNumber>,
    },
    /// It takes a full part.
    Voting,
    /// It is a mirror, and never votes.
    Mirroring,
}

/// How things stand, for operators and tests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// The epoch that it is in.
    pub epoch: u64,
    /// That epoch's [origin](Epoch::origin).
    pub origin: Digest,
    /// Whether it has that epoch's last block. If not, it gives notice before other parties (rule Y8).
    pub has_ended: bool,
    /// The batches that it has accepted, and cannot seal again for lack of a seat, each with a block up to which it is
    /// not ordered. A leaver's driver submits them elsewhere, and its disk is needed until none is left (rule H14).
    pub left_over: Vec<(Header, BlockNumber)>,
    /// Whether it votes.
    pub state: VotingState,
    /// How often since its start a peer or its witness has shown it a promise that its disk does not
    /// know (rule K2).
    pub disk_was_old: u64,
    /// Whether it takes no part until its witness has been read (rule X18).
    pub awaits_witness: bool,
    /// Whether nothing is against its folder but that it is a copy or its witness is lost, which the operator's
    /// word can clear (rules X18 and X19).
    pub is_only_a_copy: bool,
    /// The peers whose word would let it go on from a disk that has never had a witness (rule X18).
    pub awaited_peers: Vec<ValidatorId>,
    /// Its newest block.
    pub block: BlockNumber,
    /// The oldest of the W blocks that its next start needs with their decisions.
    pub first_needed_block: BlockNumber,
    /// The length of the log that ends with its newest block.
    pub ordered: Slot,
    /// The time of its newest block (rule T3).
    pub time: Option<Timestamp>,
    /// The beat of its newest block (rule T5).
    pub beat: Beat,
    /// Why it does not believe its wall clock, if it does not (rule T4).
    pub clock_doubt: Option<ClockDoubt>,
    /// By how much its wall clock is surely ahead of those of f + 1 peers, or if negative, behind.
    pub clock_ahead_ms: i64,
    /// What the next orderer of this boot must know of the clock.
    pub clock_memory: Option<ClockMemory>,
    /// The last block that may order a batch on a vote whose chunk is lost (rule K6), once that is known
    /// and the log has reached it. It is block 0 if no chunk was ever lost.
    pub restore_block: Option<BlockNumber>,
    /// It may have lost chunks below this slot, whose shares it must restore (rule S7). While it
    /// does not know how far the loss reaches, this is beyond `ordered`.
    pub restore_to: Slot,
    /// How many [losses of chunks](Storage::chunk_losses) `restore_to` takes into account.
    pub chunk_losses: u64,
    /// The newest block that f + 1 validators say they have.
    pub cluster_block: BlockNumber,
    /// The generation of its own lane.
    pub generation: Generation,
    /// The height to which its own lane is ordered.
    pub height: Height,
    /// Submitted bytes that are not yet in a batch.
    pub queued_bytes: usize,
    /// How many may be, before submissions are refused (rule D5).
    pub queue_limit_bytes: usize,
    /// The chunk bytes that it holds for batches that are not yet ordered.
    pub unordered_chunk_bytes: usize,
    /// How long it has had something to order without a new block. Zero when idle.
    pub stalled: Duration,
    /// Validators of whom it keeps two signed headers for one height.
    pub accused: Vec<ValidatorId>,
    /// Validators that it is not listening to, since they sent what no honest one does.
    pub ignored: Vec<ValidatorId>,
}

impl Summary {
    /// Those of the [left-over](Self::left_over) batches that it may hand on now. Its witness may
    /// yet show that the disk is old, and that they were sealed again in a lost history (rule H14).
    pub fn to_hand_on(&self) -> &[(Header, BlockNumber)] {
        if self.awaits_witness { &[] } else { &self.left_over }
    }
}
