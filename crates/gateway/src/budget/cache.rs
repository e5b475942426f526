//! What is kept for later requests, within a limit in bytes that all applications share.

use std::collections::{BTreeMap, VecDeque};

use super::Application;

/// It is searched from end to end, so an item counts for at least this part of the limit.
const MOST_ITEMS: usize = 512;

pub struct Cache<T> {
    limit: usize,
    /// The newest first, each with its owner and its bytes.
    items: VecDeque<(T, Application, usize)>,
}

impl<T> Cache<T> {
    pub fn new(limit: usize) -> Self {
        Self { limit, items: VecDeque::new() }
    }

    /// Keeps `item` in any case. Room is made with the oldest items of whoever holds most.
    pub fn put(&mut self, owner: Application, bytes: usize, item: T) {
        let bytes = bytes.max(self.limit / MOST_ITEMS);
        while self.items.iter().map(|it| it.2).sum::<usize>() + bytes > self.limit {
            let mut held = BTreeMap::from([(owner, bytes)]);
            self.items
                .iter()
                .for_each(|(_, owner, bytes)| *held.entry(*owner).or_default() += bytes);
            let places = self.items.iter().enumerate();
            let Some((oldest, _)) = places.max_by_key(|(_, it)| held[&it.1]) else { break };
            self.items.remove(oldest);
        }
        self.items.push_front((item, owner, bytes));
    }

    /// Takes out the newest item that `fits`.
    pub fn take(&mut self, fits: impl Fn(&T) -> bool) -> Option<T> {
        let place = self.items.iter().position(|it| fits(&it.0))?;
        self.items.remove(place).map(|it| it.0)
    }

    /// The newest item that `fits`, which then counts as new.
    pub fn get(&mut self, fits: impl Fn(&T) -> bool) -> Option<&T> {
        let found = self.items.remove(self.items.iter().position(|it| fits(&it.0))?)?;
        self.items.push_front(found);
        self.iter().next()
    }

    pub fn retain(&mut self, stays: impl Fn(&T) -> bool) {
        self.items.retain(|it| stays(&it.0));
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter().map(|it| &it.0)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.items.iter_mut().map(|it| &mut it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_application_pushes_out_only_its_own_items() {
        let (mut cache, [modest, busy]) = (Cache::new(40), [(); 2].map(|()| Application::unique()));
        cache.put(modest, 10, 0);
        (1..100).for_each(|item| cache.put(busy, 10, item));
        assert_eq!(Vec::from_iter(cache.iter().copied()), [99, 98, 97, 0]);
        cache.put(modest, 1000, 100);
        assert_eq!(Vec::from_iter(cache.iter().copied()), [100]);
    }
}
