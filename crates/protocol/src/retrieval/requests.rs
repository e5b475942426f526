//! Putting the answers to this validator's requests together from their parts.
//!
//! A part counts only if it comes from the peer that was asked, and continues what came before. An
//! answer may be no longer than its question allows, which bounds what a liar can keep in memory.
//!
//! An answer does not repeat its question, and the policy numbers its requests from zero at every
//! start. An honest peer's late answer with the hash of a block could then pass, after a restart, for
//! that of another block, and be the one word that f liars lack. So on the wire each number is
//! masked with one that was drawn at the start (rule R10).

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use tidelog_core::{ValidatorId, ValidatorSet, codec};

use super::step::{Step, Transfer};
use crate::wire::retrieval::{
    ANSWER_BYTES, Answer, Message, OPEN_REQUESTS, PART_BYTES, Part, Question, Request, RequestId,
};

/// The bytes that an answer's encoding may add to its contents.
const FRAMING_BYTES: usize = 16;
/// About what a message adds to a part.
const ENVELOPE_BYTES: usize = 32;

/// What a part did to its answer.
pub enum Received {
    /// More is to come.
    Part,
    /// The answer waits in [`Requests::take_answer`].
    Complete,
    /// The answer is too long or cannot be decoded. The request is closed.
    Malformed,
}

/// What the rules made of a complete answer.
pub enum Check {
    /// All of it is true, though it may lack some of what was asked for.
    Passed,
    /// Some of it is false.
    Failed,
    /// It is empty or no longer needed, or cannot be checked by itself.
    Unchecked,
}

struct Open {
    question: Question,
    received: Vec<u8>,
}

pub struct Requests {
    /// No honest block is larger, with every lane's whole allowance in it.
    largest_block: usize,
    mask: u64,
    open: BTreeMap<(ValidatorId, RequestId), Open>,
    answered: VecDeque<(ValidatorId, Question, Answer)>,
    /// The peers whose debt has changed since the mesh was told.
    changed: ValidatorSet,
}

impl Requests {
    pub fn new(largest_block: usize, mask: u64) -> Self {
        let (open, answered, changed) = Default::default();
        Self { largest_block, mask, open, answered, changed }
    }

    /// Turns the policy's id for a request into the one on the wire, and back.
    pub fn masked(&self, id: RequestId) -> RequestId {
        RequestId(id.0 ^ self.mask)
    }

    fn open_with(&self, peer: ValidatorId) -> impl Iterator<Item = &Open> {
        self.open.range((peer, RequestId(0))..=(peer, RequestId(u64::MAX))).map(|(_, open)| open)
    }

    /// Sends `request` to `peer`, and accepts its answer.
    pub fn open(&mut self, peer: ValidatorId, request: Request, step: &mut Step) {
        debug_assert!(
            self.open_with(peer).count() < OPEN_REQUESTS,
            "too many requests to one peer"
        );
        let open = Open { question: request.question.clone(), received: Vec::new() };
        let earlier = self.open.insert((peer, request.id), open);
        debug_assert!(earlier.is_none(), "each request has an id of its own");
        self.changed.insert(peer);
        step.send(peer, Message::Request(Request { id: self.masked(request.id), ..request }));
    }

    /// Drops what has come of the answer, ignores the rest, and tells the peer so.
    pub fn cancel(&mut self, peer: ValidatorId, id: RequestId, step: &mut Step) {
        self.close(peer, id);
        step.send(peer, Message::Cancel(self.masked(id)));
    }

    fn close(&mut self, peer: ValidatorId, id: RequestId) {
        self.open.remove(&(peer, id));
        self.changed.insert(peer);
    }

    /// `None` if the part does not count.
    pub fn handle_part(&mut self, from: ValidatorId, part: Part) -> Option<Received> {
        // Even a part that does not count has used up credit.
        self.changed.insert(from);
        let id = self.masked(part.id);
        let open = self.open.get_mut(&(from, id))?;
        if part.offset as usize != open.received.len() {
            return None;
        }
        let limit = match open.question {
            Question::Blocks { .. } => ANSWER_BYTES + self.largest_block,
            _ => open.question.bytes() + FRAMING_BYTES,
        };
        if open.received.len() + part.bytes.len() > limit {
            self.close(from, id);
            return Some(Received::Malformed);
        }
        open.received.extend_from_slice(&part.bytes);
        if !part.last {
            return Some(Received::Part);
        }
        let Open { question, received } = self.open.remove(&(from, id))?;
        let Ok(answer) = codec::decode(&received) else { return Some(Received::Malformed) };
        self.answered.push_back((from, question, answer));
        Some(Received::Complete)
    }

    /// The oldest complete answer, with its sender and question. Nothing in it has been checked.
    pub fn take_answer(&mut self) -> Option<(ValidatorId, Question, Answer)> {
        self.answered.pop_front()
    }

    /// Tells the mesh what each peer still owes.
    pub fn poll(&mut self, step: &mut Step) {
        // The size of blocks is only a guess, so an answer that has outgrown it may double.
        let rest = |open: &Open| match open.question.bytes().checked_sub(open.received.len()) {
            Some(rest) => rest + (rest / PART_BYTES + 1) * ENVELOPE_BYTES,
            None => open.received.len(),
        };
        for from in mem::take(&mut self.changed).iter() {
            let bytes = self.open_with(from).map(rest).sum();
            step.transfers.push(Transfer::Expect { from, bytes });
        }
    }
}
