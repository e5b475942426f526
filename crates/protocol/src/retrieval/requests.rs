//! Putting the answers to this validator's requests together from their parts.
//!
//! A part counts only if it comes from the peer that was asked, names the question, and continues
//! the answer that has begun (rule R10). An answer may be no longer than its question allows, which
//! bounds what a liar can keep in memory. If a request is repeated because its answer has broken off, a
//! newer answer may take the place of that one.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use tidelog_core::{Digest, Peer};

use super::step::{Step, Transfer};
use crate::wire::retrieval::{
    ANSWER_BYTES, Answer, OPEN_REQUESTS, PART_BYTES, Part, Question, Request, RequestId,
};

/// The bytes that an answer's encoding may add to its contents.
const FRAMING_BYTES: usize = 16;
/// About what a message adds to a part.
const ENVELOPE_BYTES: usize = 72;

/// What a part did to its answer.
pub enum Received {
    /// More is to come.
    Part,
    /// More is to come, and an answer that broke off had come this far already.
    Again,
    /// The answer waits in [`Requests::take_answer`].
    Complete,
    /// The answer is too long, does not fit its question or cannot be decoded. The request is closed.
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
    digest: Digest,
    /// That of the answer, once it has begun.
    serial: Option<u64>,
    received: Vec<u8>,
    /// Whether the request was repeated since that answer began.
    was_repeated: bool,
    /// The length of the longest answer that broke off.
    broken_off: usize,
}

impl Open {
    /// Drops the answer that has begun, if `part` is the start of the answer to a repetition.
    fn make_way_for(&mut self, part: &Part) {
        if self.was_repeated && part.offset == 0 && self.serial < Some(part.serial) {
            self.broken_off = self.broken_off.max(mem::take(&mut self.received).len());
            (self.serial, self.was_repeated) = (None, false);
        }
    }
}

pub struct Requests {
    /// No honest block is larger, with every lane's whole allowance in it.
    largest_block: usize,
    open: BTreeMap<(Peer, RequestId), Open>,
    answered: BTreeMap<(Peer, RequestId), (Question, Answer)>,
    /// The peers whose debt has changed since the mesh was told.
    changed: BTreeSet<Peer>,
}

impl Requests {
    pub fn new(largest_block: usize) -> Self {
        let (open, answered, changed) = Default::default();
        Self { largest_block, open, answered, changed }
    }

    fn open_with(&self, peer: Peer) -> impl Iterator<Item = &Open> {
        self.open.range((peer, RequestId(0))..=(peer, RequestId(u64::MAX))).map(|(_, open)| open)
    }

    /// `request` is being sent to `peer`.
    pub fn open(&mut self, peer: Peer, request: &Request) {
        debug_assert!(
            self.open_with(peer).count() < OPEN_REQUESTS,
            "too many requests to one peer"
        );
        let (question, digest) = (request.question.clone(), request.question.digest());
        let (serial, received, was_repeated, broken_off) = Default::default();
        let open = Open { question, digest, serial, received, was_repeated, broken_off };
        let earlier = self.open.insert((peer, request.id), open);
        debug_assert!(earlier.is_none(), "each request has an id of its own");
        self.changed.insert(peer);
    }

    /// The request is being sent again, after a long silence.
    pub fn repeat(&mut self, peer: Peer, id: RequestId) {
        if let Some(open) = self.open.get_mut(&(peer, id)) {
            open.was_repeated = open.serial.is_some();
        }
    }

    /// Drops what has come of the answer, and ignores the rest.
    pub fn close(&mut self, peer: Peer, id: RequestId) {
        self.open.remove(&(peer, id));
        self.changed.insert(peer);
    }

    /// `None` if the part does not count.
    pub fn handle_part(&mut self, from: Peer, part: Part) -> Option<Received> {
        // Even a part that does not count has used up credit.
        self.changed.insert(from);
        let open = self.open.get_mut(&(from, part.id))?;
        // It may be an honest answer to a request with the same id, from before a restart.
        if part.question != open.digest {
            return None;
        }
        open.make_way_for(&part);
        if part.offset as usize != open.received.len()
            || *open.serial.get_or_insert(part.serial) != part.serial
        {
            return None;
        }
        let limit = match open.question {
            Question::Blocks { .. } => ANSWER_BYTES + self.largest_block,
            _ => open.question.bytes() + FRAMING_BYTES,
        };
        if open.received.len() + part.bytes.len() > limit {
            self.close(from, part.id);
            return Some(Received::Malformed);
        }
        if part.offset == 0 && !part.last {
            open.received.reserve_exact(open.question.bytes() + FRAMING_BYTES);
        }
        open.received.extend_from_slice(&part.bytes);
        if !part.last {
            let is_new = part.offset as usize >= open.broken_off;
            return Some(if is_new { Received::Part } else { Received::Again });
        }
        let Open { question, received, .. } = self.open.remove(&(from, part.id))?;
        let Some(answer) = Answer::decode(&received, &question) else {
            return Some(Received::Malformed);
        };
        self.answered.insert((from, part.id), (question, answer));
        Some(Received::Complete)
    }

    /// A complete answer, with its question. Nothing in it has been checked.
    pub fn take_answer(&mut self, from: Peer, id: RequestId) -> Option<(Question, Answer)> {
        self.answered.remove(&(from, id))
    }

    /// Tells the mesh what each peer still owes.
    pub fn poll(&mut self, step: &mut Step) {
        // The size of blocks is only a guess, so an answer that has outgrown it may double.
        let rest = |open: &Open| match open.question.bytes().checked_sub(open.received.len()) {
            Some(rest) => rest + (rest / PART_BYTES + 1) * ENVELOPE_BYTES,
            None => open.received.len(),
        };
        for from in mem::take(&mut self.changed) {
            let bytes = self.open_with(from).map(rest).sum();
            step.transfers.push(Transfer::Expect { from, bytes });
        }
    }
}
