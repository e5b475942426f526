//! Answering peers, with bounded memory and disk work for each (rule R9).
//!
//! A peer has a short queue of requests. The stores work on one of them at a time, and at most two
//! answers wait to be sent. So a peer that asks without end costs no more than any other. When each
//! part leaves, and how long it is, is up to the caller.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{MAX_BATCH_BYTES, Slot, Thresholds, ValidatorId, chunk_size, codec};

use super::step::{Step, Task};
use crate::timer::Timer;
use crate::wire::retrieval::{
    ANSWER_BYTES, Answer, Form, Message, OPEN_REQUESTS, PART_BYTES, Part, Question, REQUEST_SLOTS,
    Request, RequestId,
};

/// How many requests a peer may have here. It may have given up on some, and sent new ones.
const QUEUED_REQUESTS: usize = 2 * OPEN_REQUESTS;
/// How many answers may wait to be sent to a peer.
const QUEUED_ANSWERS: usize = 2;

struct Waiting {
    id: RequestId,
    question: Question,
    /// Until then it may wait for a block that the asker saw first.
    until: Duration,
}

struct Sending {
    id: RequestId,
    rest: Bytes,
    offset: u32,
}

#[derive(Default)]
struct PeerQueue {
    waiting: VecDeque<Waiting>,
    /// The request that is with the stores, and its size. It has no id once its connection is gone.
    loading: Option<(Option<RequestId>, usize)>,
    sending: VecDeque<Sending>,
}

impl PeerQueue {
    fn len(&self) -> usize {
        self.waiting.len() + usize::from(self.loading.is_some()) + self.sending.len()
    }

    fn bytes(&self) -> usize {
        self.waiting.iter().map(|waiting| waiting.question.bytes()).sum::<usize>()
            + self.loading.map_or(0, |(_, bytes)| bytes)
            + self.sending.iter().map(|sending| sending.rest.len()).sum::<usize>()
    }
}

pub struct Serving {
    /// The most that a request for one slot may weigh: the two chunks of [`Form::Unclean`].
    largest_chunk: usize,
    /// How long a request may wait for a block.
    block_lag: Duration,
    /// The queues that are not empty.
    queues: BTreeMap<ValidatorId, PeerQueue>,
}

impl Serving {
    pub fn new(thresholds: Thresholds, block_lag: Duration) -> Self {
        let largest_chunk = 2 * (chunk_size(thresholds, MAX_BATCH_BYTES as u32) + 1024);
        Self { largest_chunk, block_lag, queues: BTreeMap::new() }
    }

    /// Queues `request`, or drops it if it is beyond the bounds. Within them, `has_time` decides
    /// whether the peer is told *busy* instead.
    pub fn handle_request(
        &mut self,
        now: Duration,
        from: ValidatorId,
        request: Request,
        has_time: impl FnOnce(&Self, &Request) -> bool,
        step: &mut Step,
    ) {
        if let Question::Batches { form, slots, bytes } = &request.question {
            let is_one_chunk = *form != Form::Whole && slots.len() == 1;
            let limit = if is_one_chunk { self.largest_chunk } else { 0 }.max(ANSWER_BYTES);
            if slots.len() > REQUEST_SLOTS || *bytes as usize > limit {
                return;
            }
        }
        if self.queues.get(&from).is_some_and(|queue| queue.len() >= QUEUED_REQUESTS) {
            return;
        }
        if !has_time(self, &request) {
            return step.send(from, Message::Busy(request.id));
        }
        let Request { id, question, .. } = request;
        let waiting = Waiting { id, question, until: now + self.block_lag };
        self.queues.entry(from).or_default().waiting.push_back(waiting);
    }

    /// About how many bytes the answers to all of `peer`'s requests have.
    pub fn owed(&self, peer: ValidatorId) -> usize {
        self.queues.get(&peer).map_or(0, PeerQueue::bytes)
    }

    /// How many bytes are left of the next answer to `peer`, if one is ready.
    pub fn ready(&self, peer: ValidatorId) -> Option<usize> {
        Some(self.queues.get(&peer)?.sending.front()?.rest.len())
    }

    pub fn is_idle(&self, peer: ValidatorId) -> bool {
        self.queues.get(&peer).is_none_or(|queue| queue.len() == 0)
    }

    pub fn served(&mut self, peer: ValidatorId, answer: &Answer) {
        if let Some(queue) = self.queues.get_mut(&peer)
            && let Some((Some(id), _)) = queue.loading.take()
        {
            queue.sending.push_back(Sending { id, rest: codec::encode(answer), offset: 0 });
            debug_assert!(queue.sending.len() <= QUEUED_ANSWERS, "too many answers for one peer");
        }
    }

    /// The peer has given up on all that it asked before.
    pub fn handle_connected(&mut self, peer: ValidatorId) {
        if let Some(queue) = self.queues.get_mut(&peer) {
            *queue =
                PeerQueue { loading: queue.loading.map(|_| (None, 0)), ..PeerQueue::default() };
        }
    }

    /// Hands the next request of each peer to the stores. `ordered` is the end of the newest block.
    pub fn poll(&mut self, ordered: Slot, timer: &mut Timer, step: &mut Step) {
        self.queues.retain(|_, queue| queue.len() > 0);

        for (peer, queue) in &mut self.queues {
            let is_ready = |waiting: &mut Waiting| match &waiting.question {
                Question::Batches { slots, .. } if slots.last() >= Some(&ordered) => {
                    timer.reached(waiting.until)
                }
                _ => true,
            };
            if queue.loading.is_none()
                && queue.sending.len() < QUEUED_ANSWERS
                && let Some(Waiting { id, question, .. }) = queue.waiting.pop_front_if(is_ready)
            {
                queue.loading = Some((Some(id), question.bytes()));
                step.tasks.push(Task::Serve(*peer, question));
            }
        }
    }

    /// Sends up to `length` bytes of the answer that is ready for `peer`.
    pub fn send_part(&mut self, peer: ValidatorId, length: usize, step: &mut Step) {
        let Some(queue) = self.queues.get_mut(&peer) else { return };
        let Some(Sending { id, rest, offset }) = queue.sending.front_mut() else { return };
        let length = length.min(rest.len()).min(PART_BYTES);
        let bytes = rest.split_to(length);
        let last = rest.is_empty();
        step.send(peer, Message::Part(Part { id: *id, offset: *offset, last, bytes }));
        *offset += length as u32;
        if last {
            queue.sending.pop_front();
        }
    }
}
