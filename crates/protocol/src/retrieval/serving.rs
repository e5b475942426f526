//! Answering peers, within the uplink's pace and a budget for each (rule R9).
//!
//! A peer has a short line of requests. One of them at a time is with the stores, at most two
//! answers wait to be sent, and the peers take turns on the uplink, part by part. So a peer that
//! asks without end gets its share, and takes nothing from the share of another.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{MAX_BATCH_BYTES, Slot, Thresholds, ValidatorId, chunk_size, codec};

use super::calls::PATIENCE;
use super::message::OPEN_REQUESTS;
use super::pace::{Pace, UPLINK_TARGET, piece_at};
use super::{
    ANSWER_BYTES, Answer, Form, Message, PART_BYTES, Part, Question, REQUEST_SLOTS, Request,
    RequestId, Step, Task, Timer,
};

/// No peer can make an answer stay in memory by asking for it more slowly than this.
const SLOWEST: f64 = 16e3;

struct Waiting {
    id: RequestId,
    question: Question,
    /// Until then it may wait for a block that the asker saw first.
    until: Duration,
}

struct Leaving {
    id: RequestId,
    rest: Bytes,
    offset: u32,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Waiting>,
    /// The request that is with the stores, and its size. It has no id once its connection is gone.
    loading: Option<(Option<RequestId>, usize)>,
    leaving: VecDeque<Leaving>,
    /// The rate that the peer asked for last, and when that allows the next part.
    rate: f64,
    next_part: Duration,
}

impl Line {
    fn len(&self) -> usize {
        self.waiting.len() + usize::from(self.loading.is_some()) + self.leaving.len()
    }

    fn bytes(&self) -> usize {
        self.waiting.iter().map(|waiting| waiting.question.bytes()).sum::<usize>()
            + self.loading.map_or(0, |(_, bytes)| bytes)
            + self.leaving.iter().map(|leaving| leaving.rest.len()).sum::<usize>()
    }
}

pub(super) struct Serving {
    /// The most that a request for one slot may weigh.
    largest_chunk: usize,
    pub pace: Pace,
    /// The lines that are not empty.
    lines: BTreeMap<ValidatorId, Line>,
    /// Whose turn on the uplink is next.
    turn: ValidatorId,
}

impl Serving {
    pub fn new(thresholds: Thresholds) -> Self {
        Self {
            largest_chunk: chunk_size(thresholds, MAX_BATCH_BYTES as u32) + 1024,
            pace: Pace::new(UPLINK_TARGET),
            lines: BTreeMap::new(),
            turn: ValidatorId(0),
        }
    }

    pub fn handle_request(
        &mut self,
        now: Duration,
        from: ValidatorId,
        request: Request,
        step: &mut Step,
    ) {
        let Request { id, question, bytes_per_s, patience_ms } = request;
        if let Question::Batches { form, slots, bytes } = &question {
            let is_one_chunk = *form != Form::Whole && slots.len() == 1;
            let limit = if is_one_chunk { self.largest_chunk } else { 0 }.max(ANSWER_BYTES);
            if slots.len() > REQUEST_SLOTS || *bytes as usize > limit {
                return;
            }
        }
        let (held, bytes) = self.lines.get(&from).map_or((0, 0), |line| (line.len(), line.bytes()));
        if held >= 2 * OPEN_REQUESTS {
            return;
        }
        // With turns, the others get out no more than this peer does before its answer is through.
        let own = bytes + question.bytes();
        let others = self.lines.iter().filter(|(peer, _)| **peer != from);
        let ahead = own + others.map(|(_, line)| line.bytes().min(own)).sum::<usize>();
        let rate = f64::from(bytes_per_s).max(SLOWEST);
        let hold_up = ahead as f64 / self.pace.rate() - own as f64 / rate;
        if hold_up * 1e3 > f64::from(patience_ms) {
            self.pace.turned_down();
            return step.send(from, Message::Busy(id));
        }
        let line = self.lines.entry(from).or_default();
        line.rate = rate;
        line.waiting.push_back(Waiting { id, question, until: now + PATIENCE });
    }

    pub fn served(&mut self, peer: ValidatorId, answer: &Answer) {
        if let Some(line) = self.lines.get_mut(&peer)
            && let Some((Some(id), _)) = line.loading.take()
        {
            line.leaving.push_back(Leaving { id, rest: codec::encode(answer), offset: 0 });
        }
    }

    /// The peer has given up on all that it asked before.
    pub fn handle_connected(&mut self, peer: ValidatorId) {
        if let Some(line) = self.lines.get_mut(&peer) {
            *line = Line { loading: line.loading.map(|_| (None, 0)), ..Line::default() };
        }
    }

    pub fn poll(&mut self, ordered: Slot, timer: &mut Timer, step: &mut Step) {
        while let Some(peer) = self.next_turn(timer)
            && timer.passes(self.pace.held_until())
        {
            self.send_part(timer.now, peer, step);
        }
        self.lines.retain(|_, line| line.len() > 0);

        for (peer, line) in &mut self.lines {
            let is_ready = |waiting: &mut Waiting| match &waiting.question {
                Question::Batches { slots, .. } if slots.last() >= Some(&ordered) => {
                    timer.reached(waiting.until)
                }
                _ => true,
            };
            if line.loading.is_none()
                && line.leaving.len() < 2
                && let Some(Waiting { id, question, .. }) = line.waiting.pop_front_if(is_ready)
            {
                line.loading = Some((Some(id), question.bytes()));
                step.tasks.push(Task::Serve(*peer, question));
            }
        }
    }

    fn next_turn(&self, timer: &mut Timer) -> Option<ValidatorId> {
        let mut round = self.lines.range(self.turn..).chain(self.lines.range(..self.turn));
        let next =
            round.find(|(_, line)| !line.leaving.is_empty() && timer.reached(line.next_part));
        next.map(|(peer, _)| *peer)
    }

    fn send_part(&mut self, now: Duration, peer: ValidatorId, step: &mut Step) {
        self.turn = peer.next();
        let Some(line) = self.lines.get_mut(&peer) else { return };
        let Some(Leaving { id, rest, offset }) = line.leaving.front_mut() else { return };
        // A little more than a piece is not worth a second message.
        let piece = piece_at(line.rate.min(self.pace.rate()));
        let length = if rest.len() <= piece / 2 * 3 { rest.len() } else { piece }.min(PART_BYTES);
        let bytes = rest.split_to(length);
        let last = rest.is_empty();
        step.send(peer, Message::Part(Part { id: *id, offset: *offset, last, bytes }));
        *offset += length as u32;
        if last {
            line.leaving.pop_front();
        }
        self.pace.spend(length);
        line.next_part = now + Duration::from_secs_f64(length as f64 / line.rate);
    }
}
