//! The signed batches that wait for a place in the lane (rule X6). They are in memory only, and nothing has
//! been promised about them.
//!
//! A stream has at most [`StreamId::MOST_WAITING`]. The client port bounds the streams and their bytes.

use std::collections::{BTreeMap, VecDeque};

use tidelog_core::{Counting, DropReason, PayerHeader, Thresholds, Timestamp};

use super::voter::{largest_carried, may_be_carried};
use crate::carry::{CarryNews, CheckedBatch, StreamId};
use crate::clock::{FAR_AHEAD, MOST_AHEAD};
use crate::context::Context;
use crate::step::Event;

/// No queue in it is empty.
#[derive(Default)]
pub(crate) struct CarriedQueue(BTreeMap<StreamId, VecDeque<CheckedBatch>>);

impl CarriedQueue {
    /// Queues `checked`, unless the quota could never let it pass. It overtakes those of its stream
    /// that follow it in its account's chain, since they cannot count without it.
    pub fn add(
        &mut self,
        cx: &Context,
        stream: StreamId,
        checked: CheckedBatch,
    ) -> Result<(), DropReason> {
        let (bytes, count) = largest_carried(cx.env.own_quota());
        if checked.header.length > bytes || u64::from(checked.header.count) > count {
            return Err(DropReason::TooLarge);
        }
        if !can_get_votes(cx, &checked.header, checked.code) {
            return Err(DropReason::Invalid);
        }
        let queue = self.0.entry(stream).or_default();
        if queue.len() >= StreamId::MOST_WAITING {
            return Err(DropReason::Unavailable);
        }
        let follows = |it: &CheckedBatch| {
            let [this, other] = [&checked, it].map(|it| it.header.part);
            (other.account, other.term) == (this.account, this.term)
                && other.context.map(|it| it.height) > this.context.map(|it| it.height)
        };
        queue.insert(queue.iter().position(follows).unwrap_or(queue.len()), checked);
        Ok(())
    }

    /// The streams that have a batch waiting.
    pub fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.0.keys().copied()
    }

    /// Those whose next batch may be sealed now. It is then at most d/2 ahead, so that a voter
    /// whose clock is a little late does not hold the lane up for one payer (rule T1).
    pub(super) fn due_streams(&self, Context { clock, env, .. }: &mut Context) -> Vec<StreamId> {
        let due = self.next_timestamps().filter(|it| clock.has_reached(env, it.1, MOST_AHEAD / 2));
        due.map(|(stream, _)| stream).collect()
    }

    /// The streams whose next batch `must_wait`. A takeover passes such a batch, whose wait it may end.
    pub(super) fn hold_back(&mut self, must_wait: impl Fn(&PayerHeader) -> bool) -> Vec<StreamId> {
        let mut held = Vec::new();
        for (stream, queue) in self.0.iter_mut().filter(|(_, queue)| must_wait(&queue[0].header)) {
            match queue.iter().position(|it| it.header.length == 0) {
                Some(takeover) => queue.make_contiguous()[..=takeover].rotate_right(1),
                None => held.push(*stream),
            }
        }
        held
    }

    fn next_timestamps(&self) -> impl Iterator<Item = (StreamId, Timestamp)> {
        self.0.iter().filter_map(|(stream, queue)| {
            Some((*stream, queue.front()?.header.part.context?.timestamp))
        })
    }

    /// Drops the batches that would wait too long for the clock (rule T1). If this
    /// validator does not know the time, that says nothing against the gateway's clock.
    pub fn drop_far_ahead(&mut self, cx: &mut Context) {
        let why = cx.clock.known().map_or(DropReason::Unavailable, DropReason::Ahead);
        self.drop_where(cx, why, |cx, batch| {
            batch.header.part.context.is_some_and(|it| !cx.clock.is_within(it.timestamp, FAR_AHEAD))
        });
        self.drop_where(cx, DropReason::Unavailable, |cx, batch| {
            batch.header.part.context.is_some_and(|it| cx.clock.is_outvoted(&cx.env, it.timestamp))
        });
    }

    /// Drops what waits for a client that has gone.
    pub fn hang_up(&mut self, stream: StreamId) {
        self.0.remove(&stream);
    }

    pub(super) fn drop_where(
        &mut self,
        cx: &mut Context,
        why: DropReason,
        which: impl Fn(&Context, &CheckedBatch) -> bool,
    ) {
        self.0.retain(|stream, queue| {
            queue.retain(|batch| {
                let is_dropped = which(cx, batch);
                if is_dropped {
                    cx.emit(Event::Carried(*stream, CarryNews::Dropped(batch.digest, why)));
                }
                !is_dropped
            });
            !queue.is_empty()
        });
    }

    /// The next batch of `stream`, if it has at most `room` bytes.
    pub(super) fn take(&mut self, stream: StreamId, room: usize) -> Option<CheckedBatch> {
        let queue = self.0.get_mut(&stream)?;
        let checked = queue.pop_front_if(|next| next.header.length as usize <= room);
        if queue.is_empty() {
            self.0.remove(&stream);
        }
        checked
    }
}

/// The port may have checked the batch in the epoch before. Without votes, it would block the lane (rules X1 and H12).
/// One for a former list of parties would get votes, and show its payments to those keys (rule Y2).
pub(super) fn can_get_votes(cx: &Context, header: &PayerHeader, code: Thresholds) -> bool {
    code == cx.thresholds()
        && may_be_carried(cx, header)
        && header.is_current(&Counting::of(&*cx.verifier))
}
