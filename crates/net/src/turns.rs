//! The order in which the waiting messages of many peers are handled (rule M5).
//!
//! Each peer and channel has a queue of its own. The consumer gets one item from each waiting queue
//! of a channel before it gets a second from any, so a flood only lengthens the flooder's own queue.
//!
//! Chunks wait for control messages (rule V8). A validator that is short of processor time then falls
//! behind with the lanes alone, and still answers its leader and its peers' pings at once.

use std::collections::{BTreeMap, VecDeque};

use tidelog_core::NodeId;

use crate::Channel;

/// So many control messages cost about as much as one chunk, which no flood of them can hold up longer.
const MOST_OVERTAKING: usize = 16;

/// One connection's queue.
pub type Source = (NodeId, Channel);

/// Items that wait for one consumer. The simulator's processors take theirs from this too.
pub struct Turns<T> {
    /// The queues that are not empty.
    queues: BTreeMap<Source, VecDeque<T>>,
    /// The keys of `queues` in the order in which they are served: those of chunks, and the others.
    chunks: VecDeque<Source>,
    others: VecDeque<Source>,
    /// How many other items have been given out since the last chunk.
    overtaken: usize,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        let (queues, chunks, others) = Default::default();
        Self { queues, chunks, others, overtaken: 0 }
    }
}

impl<T> Turns<T> {
    /// Puts `item` at the end of its queue.
    pub fn push(&mut self, source: Source, item: T) {
        let queue = self.queues.entry(source).or_default();
        queue.push_back(item);
        if queue.len() == 1 {
            self.line_up(source);
        }
    }

    /// The item whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let is_due = self.others.is_empty() || self.overtaken >= MOST_OVERTAKING;
        let chunk = self.chunks.pop_front_if(|_| is_due);
        self.overtaken =
            if chunk.is_some() || self.chunks.is_empty() { 0 } else { self.overtaken + 1 };
        let source = chunk.or_else(|| self.others.pop_front())?;
        let queue = self.queues.get_mut(&source)?;
        let item = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&source);
        } else {
            self.line_up(source);
        }
        item
    }

    fn line_up(&mut self, source: Source) {
        let line = if source.1 == Channel::Chunks { &mut self.chunks } else { &mut self.others };
        line.push_back(source);
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Drops all that waits from `source`.
    pub fn discard(&mut self, source: Source) {
        self.queues.remove(&source);
        [&mut self.chunks, &mut self.others]
            .into_iter()
            .for_each(|line| line.retain(|it| *it != source));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_wait_for_control_messages_but_no_flood_of_those_stops_them_or_another_peers() {
        let mut turns = Turns::default();
        let sources = [(1, Channel::Chunks), (2, Channel::Control), (3, Channel::Control)];
        for ((peer, channel), count) in sources.into_iter().zip([2, 100, 1]) {
            (0..count).for_each(|_| turns.push((NodeId(peer), channel), peer));
        }
        let order = Vec::from_iter(std::iter::from_fn(|| turns.pop()));
        let places = |peer| Vec::from_iter((0..order.len()).filter(|at| order[*at] == peer));
        assert_eq!((places(3), places(1)), (vec![1], vec![16, 33]));
        assert_eq!(order.len(), 103);
    }
}
