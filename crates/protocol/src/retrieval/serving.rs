//! Answering peers, with bounded memory and disk work for each (rule R9).
//!
//! A peer has a short queue of requests. The stores work on one of them at a time, and at most two
//! answers wait for the link. So a peer that asks without end costs no more than any other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::{Digest, MAX_BATCH_BYTES, Peer, Sizes, Slot, chunk_size, codec};

use super::step::{Step, Task, Transfer};
use super::ticket::Ticket;
use crate::timer::Timer;
use crate::wire::retrieval::{
    ANSWER_BYTES, Answer, Form, Message, OPEN_REQUESTS, PART_BYTES, Part, Question, Request,
    RequestId,
};

/// How many answers may wait to be sent to a peer.
const QUEUED_ANSWERS: usize = 2;

struct Waiting {
    request: Request,
    is_urgent: bool,
    /// Until then it may wait for a block that the asker saw first.
    until: Duration,
}

/// The request that the stores work on.
struct Loading {
    ticket: Ticket,
    /// Its id, while its answer is still wanted.
    id: Option<RequestId>,
    question: Digest,
    is_urgent: bool,
}

#[derive(Default)]
struct PeerQueue {
    waiting: VecDeque<Waiting>,
    loading: Option<Loading>,
    /// The answers that wait for the link, each with its tag.
    sending: Vec<(RequestId, u64)>,
}

impl PeerQueue {
    fn len(&self) -> usize {
        self.waiting.len() + usize::from(self.loading.is_some()) + self.sending.len()
    }
}

pub struct Serving {
    /// The most that a request for one slot may weigh: the two chunks of [`Form::Unclean`].
    largest_chunk: usize,
    /// How long a request may wait for a block.
    block_lag: Duration,
    /// The queues that are not empty.
    queues: BTreeMap<Peer, PeerQueue>,
    /// Answers have tags of their own, since a liar can give all its requests one id.
    next_tag: u64,
}

impl Serving {
    pub fn new(sizes: &Sizes, block_lag: Duration) -> Self {
        let chunks = sizes.all().map(|code| chunk_size(code, MAX_BATCH_BYTES as u32));
        let largest_chunk = 2 * (chunks.fold(0, usize::max) + 1024);
        Self { largest_chunk, block_lag, queues: BTreeMap::new(), next_tag: 0 }
    }

    /// Goes on with the requests of an `earlier` one.
    pub fn take_over(&mut self, earlier: Self) {
        (self.queues, self.next_tag) = (earlier.queues, earlier.next_tag);
    }

    /// Queues `request`, or drops it if it is beyond the bounds.
    pub fn handle_request(&mut self, now: Duration, from: Peer, request: Request, is_urgent: bool) {
        let is_one_chunk = match &request.question {
            Question::Batches { form: Form::Whole, .. } => false,
            Question::Batches { slots, .. } | Question::Shares { slots, .. } => slots.len() == 1,
            Question::Unordered { names, .. } => names.len() == 1,
            Question::Blocks { .. } | Question::BlockHash(_) | Question::Leaf { .. } => false,
        };
        let limit = if is_one_chunk { self.largest_chunk } else { 0 }.max(ANSWER_BYTES);
        if request.question.bytes() > limit {
            return;
        }
        // A cancelled request may still be with the stores, and a sent answer not yet reported.
        let queue = self.queues.entry(from).or_default();
        if queue.len() <= OPEN_REQUESTS + QUEUED_ANSWERS {
            queue.waiting.push_back(Waiting { request, is_urgent, until: now + self.block_lag });
        }
    }

    /// The peer has given up on the requests that are `meant`.
    pub fn cancel(&mut self, peer: Peer, meant: impl Fn(RequestId) -> bool, step: &mut Step) {
        let Some(queue) = self.queues.get_mut(&peer) else { return };
        queue.waiting.retain(|waiting| !meant(waiting.request.id));
        if let Some(loading) = &mut queue.loading {
            loading.id.take_if(|id| meant(*id));
        }
        let withdrawn = queue.sending.extract_if(.., |(id, _)| meant(*id));
        step.transfers.extend(withdrawn.map(|(_, tag)| Transfer::Withdraw { to: peer, tag }));
    }

    /// The task with this `ticket` has found the `answer` for `peer`.
    pub fn served(&mut self, ticket: &Ticket, peer: Peer, answer: &Answer, step: &mut Step) {
        let Some(queue) = self.queues.get_mut(&peer) else { return };
        let loading = queue.loading.take_if(|loading| loading.ticket == *ticket);
        let Some(Loading { id: Some(id), question, is_urgent, .. }) = loading else { return };
        let (bytes, tag) = (codec::encode(answer), self.next_tag);
        self.next_tag += 1;
        queue.sending.push((id, tag));
        debug_assert!(queue.sending.len() <= QUEUED_ANSWERS, "too many answers for one peer");
        let part = |offset: usize| {
            let end = bytes.len().min(offset + PART_BYTES);
            let (last, bytes) = (end == bytes.len(), bytes.slice(offset..end));
            Message::Part(Part { id, question, serial: tag, offset: offset as u32, last, bytes })
                .into()
        };
        let parts = (0..bytes.len()).step_by(PART_BYTES).map(part).collect();
        step.transfers.push(Transfer::Upload { to: peer, tag, is_urgent, parts });
    }

    /// The answer with this `tag` has left.
    pub fn uploaded(&mut self, peer: Peer, tag: u64) {
        if let Some(queue) = self.queues.get_mut(&peer) {
            queue.sending.retain(|sending| sending.1 != tag);
        }
    }

    /// Hands the next request of each peer to the stores. `ordered` is the end of the newest block.
    pub fn poll(&mut self, ordered: Slot, timer: &mut Timer, step: &mut Step) {
        self.queues.retain(|_, queue| queue.len() > 0);

        for (peer, queue) in &mut self.queues {
            let is_ready = |waiting: &mut Waiting| match &waiting.request.question {
                Question::Batches { slots, .. } if slots.last() >= Some(&ordered) => {
                    timer.reached(waiting.until)
                }
                _ => true,
            };
            if queue.loading.is_none()
                && queue.sending.len() < QUEUED_ANSWERS
                && let Some(Waiting { request, is_urgent, .. }) =
                    queue.waiting.pop_front_if(is_ready)
            {
                let (id, question) = (Some(request.id), request.question.digest());
                let ticket = step.start(Task::Serve(*peer, request.question));
                queue.loading = Some(Loading { ticket, id, question, is_urgent });
            }
        }
    }
}
