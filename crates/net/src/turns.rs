//! The order in which the waiting messages of many peers are handled (rule M5).
//!
//! Each peer and channel has a queue of its own. The consumer gets one item from each waiting queue
//! before it gets a second from any, so a flood only lengthens the flooder's own queue.

use std::collections::{BTreeMap, VecDeque};

use tidelog_core::NodeId;

use crate::Channel;

/// One connection's queue.
pub type Source = (NodeId, Channel);

/// Items that wait for one consumer. The simulator's processors take theirs from this too.
pub struct Turns<T> {
    /// The queues that are not empty.
    queues: BTreeMap<Source, VecDeque<T>>,
    /// The keys of `queues`, in the order in which they are served.
    order: VecDeque<Source>,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), order: VecDeque::new() }
    }
}

impl<T> Turns<T> {
    /// Puts `item` at the end of its queue.
    pub fn push(&mut self, source: Source, item: T) {
        let queue = self.queues.entry(source).or_default();
        if queue.is_empty() {
            self.order.push_back(source);
        }
        queue.push_back(item);
    }

    /// The item whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let source = self.order.pop_front()?;
        let queue = self.queues.get_mut(&source)?;
        let item = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&source);
        } else {
            self.order.push_back(source);
        }
        item
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Drops all that waits from `source`.
    pub fn discard(&mut self, source: Source) {
        self.queues.remove(&source);
        self.order.retain(|it| *it != source);
    }
}
