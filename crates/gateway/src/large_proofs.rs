//! Settlements that wait for a compact proof. That takes f + 1 validators' downloads, which no other should wait for.
//!
//! They keep their page proofs, which will do after all if room comes first.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_core::{Slot, codec};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::outbox::Settlement;

/// As they would be on the disk. Beyond that, whoever brings another waits.
const MOST_BYTES: u32 = 64 << 20;

/// Those of one slot, which share a download.
pub struct Group {
    pub slot: Slot,
    pub settlements: Vec<Settlement>,
    room: OwnedSemaphorePermit,
}

/// The slots take turns, so that one whose proof cannot be had holds up no other.
pub struct LargeProofs {
    groups: Mutex<VecDeque<Group>>,
    room: Arc<Semaphore>,
    arrival: Notify,
}

impl LargeProofs {
    pub fn new() -> Self {
        let room = Semaphore::new(MOST_BYTES as usize).into();
        Self { groups: Mutex::default(), room, arrival: Notify::new() }
    }

    pub async fn add(&self, slot: Slot, settlement: Settlement) {
        let encoded = codec::encode(&settlement);
        let bytes = encoded.len().min(MOST_BYTES as usize) as u32;
        let room = self.room.clone().acquire_many_owned(bytes).await.expect("it is never closed");
        // The original may be a slice of a whole batch, which would stay in memory with it.
        let copy = codec::decode(&encoded).unwrap_or(settlement);
        self.put_back(Group { slot, settlements: vec![copy], room });
    }

    /// The group that has waited longest. It takes up room until it is dropped.
    pub async fn take(&self) -> Group {
        loop {
            if let Some(group) = self.try_take() {
                return group;
            }
            self.arrival.notified().await;
        }
    }

    pub fn try_take(&self) -> Option<Group> {
        self.groups.lock().pop_front()
    }

    pub fn slots(&self) -> usize {
        self.groups.lock().len()
    }

    pub fn put_back(&self, group: Group) {
        if group.settlements.is_empty() {
            return;
        }
        let mut groups = self.groups.lock();
        match groups.iter_mut().find(|it| it.slot == group.slot) {
            Some(same) => {
                same.settlements.extend(group.settlements);
                same.room.merge(group.room);
            }
            None => groups.push_back(group),
        }
        self.arrival.notify_one();
    }

    pub fn clear(&self) {
        self.groups.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn slots_take_turns_and_hold_their_room_until_they_are_settled() {
        let large = LargeProofs::new();
        let quarter = Settlement::expired(vec![vec![0; MOST_BYTES as usize / 4].into()]);
        let add = |slot| large.add(Slot(slot), quarter.clone()).now_or_never().is_some();
        let take = || large.take().now_or_never().unwrap();
        assert_eq!([7, 8, 7, 9].map(add), [true, true, true, false]);

        let first = take();
        assert_eq!((first.slot, first.settlements.len(), add(9)), (Slot(7), 2, false));
        large.put_back(first);
        assert_eq!(take().slot, Slot(8));
        assert_eq!([9, 9].map(add), [true, false]);
    }
}
