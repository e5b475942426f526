//! Says from memory which entries of a run may have a key, in 2.5 bytes for each entry.
//!
//! It is an Elias-Fano code of the start of each hash. The hashes' range is cut into as many
//! *buckets* as there are entries, and 16 buckets make a *group*. For the entries in their order it has:
//!
//! | | bits an entry | |
//! | --- | --- | --- |
//! | starts | 2 | the number of each group's first entry |
//! | prints | 16 | more bits of each entry's hash |
//! | marks | 2 | for entry number i in bucket b, the bit i + b |
//!
//! A key that the run lacks costs two cache misses, and matches an entry once in 65,536 times. A
//! Bloom filter of this size would do so 30 times as often.

use std::ops::Range;

use tidelog_chain::KeyHash;

const GROUP_BUCKETS: usize = 16;
/// So many prints are compared at once. One group in 8,000 has more.
const WINDOW: usize = 32;
/// So many searches are made side by side.
const AT_ONCE: usize = 32;

pub struct Filter {
    groups: usize,
    /// The starts, the prints and the marks.
    bytes: Vec<u8>,
}

/// Makes a filter of keys that come in their order.
pub struct Builder {
    filter: Filter,
    entries: usize,
    /// The groups below this one have their starts.
    next_group: usize,
}

impl Filter {
    /// The size of a filter for at most so many entries.
    pub fn bytes_for(capacity: u64) -> usize {
        let filter = Self::unchecked(capacity, Vec::new());
        filter.marks_at() + 2 * filter.buckets() / 8
    }

    /// The filter of so many `entries`, unless its groups do not share them out in order. It has at
    /// least [its bytes](Self::bytes_for), and no more entries than its `capacity`.
    pub fn from_bytes(capacity: u64, entries: u64, bytes: Vec<u8>) -> Option<Self> {
        let filter = Self::unchecked(capacity, bytes);
        let is_in_order = (0..=filter.groups).map(|group| filter.start_of(group)).is_sorted();
        (is_in_order && filter.start_of(filter.groups) as u64 == entries).then_some(filter)
    }

    fn unchecked(capacity: u64, bytes: Vec<u8>) -> Self {
        Self { groups: (capacity as usize).div_ceil(GROUP_BUCKETS).max(1), bytes }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Whether one of some `filters` may have `key`, which is rare if none has it.
    pub fn may_any_have<'a>(filters: impl Iterator<Item = &'a Self>, key: KeyHash) -> bool {
        let mut may_have = false;
        Self::search(filters.map(|it| (it, key)), |_| may_have = true);
        may_have
    }

    /// Calls `found` with the place of each of `searches` whose filter may have its key.
    ///
    /// Nearly all its time goes to cache misses. So each step is taken for many searches at once, in
    /// a loop so short that the processor overlaps them.
    pub fn search<'a>(
        mut searches: impl Iterator<Item = (&'a Self, KeyHash)>,
        mut found: impl FnMut(usize),
    ) {
        for first in (0..).step_by(AT_ONCE) {
            let mut groups = [(&[][..], 0, 0, 0); AT_ONCE];
            let mut count = 0;
            for (group, (filter, key)) in groups.iter_mut().zip(searches.by_ref()) {
                let entries = filter.entries_of(filter.bucket(key) / GROUP_BUCKETS);
                (*group, count) =
                    ((filter.prints(), entries.start, entries.end, print(key)), count + 1);
            }
            let ends =
                groups[..count].iter().map(|(it, at, ..)| it[*at][0] ^ it[at + WINDOW - 1][0]);
            std::hint::black_box(ends.fold(0, u8::wrapping_add));
            for (place, (prints, start, end, wanted)) in (first..).zip(&groups[..count]) {
                let window = prints[*start..][..WINDOW].iter();
                let matches = window.map(|it| u16::from(u16::from_le_bytes(*it) == *wanted));
                if (matches.sum::<u16>() > 0) | (end - start > WINDOW) {
                    found(place);
                }
            }
            if count < AT_ONCE {
                return;
            }
        }
    }

    /// The numbers of the entries that may have `key`, rising.
    pub fn candidates(&self, key: KeyHash) -> impl Iterator<Item = u64> {
        let (bucket, marks) = (self.bucket(key), &self.bytes[self.marks_at()..]);
        let entries = self.entries_of(bucket / GROUP_BUCKETS);
        let first_mark = entries.start + bucket / GROUP_BUCKETS * GROUP_BUCKETS;
        let marked =
            (first_mark..8 * marks.len()).filter(|bit| marks[bit / 8] >> (bit % 8) & 1 == 1);
        let fits = move |&(entry, mark): &(usize, usize)| {
            mark == entry + bucket && u16::from_le_bytes(self.prints()[entry]) == print(key)
        };
        entries.zip(marked).filter(fits).map(|(entry, _)| entry as u64)
    }

    fn buckets(&self) -> usize {
        self.groups * GROUP_BUCKETS
    }

    fn bucket(&self, key: KeyHash) -> usize {
        let fraction = u64::from_be_bytes(key.0.as_chunks().0[0]);
        ((u128::from(fraction) * self.buckets() as u128) >> 64) as usize
    }

    fn entries_of(&self, group: usize) -> Range<usize> {
        self.start_of(group)..self.start_of(group + 1)
    }

    fn start_of(&self, group: usize) -> usize {
        u32::from_le_bytes(self.bytes.as_chunks().0[group]) as usize
    }

    fn prints(&self) -> &[[u8; 2]] {
        self.bytes[self.prints_at()..].as_chunks().0
    }

    fn prints_at(&self) -> usize {
        size_of::<u32>() * (self.groups + 1)
    }

    fn marks_at(&self) -> usize {
        self.prints_at() + size_of::<u16>() * (self.buckets() + WINDOW)
    }
}

fn print(key: KeyHash) -> u16 {
    u16::from_le_bytes([key.0[8], key.0[9]])
}

impl Builder {
    /// For at most so many keys, which are fewer than 2³².
    pub fn new(capacity: u64) -> Self {
        let filter = Filter::unchecked(capacity, vec![0; Filter::bytes_for(capacity)]);
        Self { filter, entries: 0, next_group: 0 }
    }

    pub fn push(&mut self, key: KeyHash) {
        let bucket = self.filter.bucket(key);
        self.start_groups_up_to(bucket / GROUP_BUCKETS);
        let print_at = self.filter.prints_at() + size_of::<u16>() * self.entries;
        self.filter.bytes[print_at..][..2].copy_from_slice(&print(key).to_le_bytes());
        let mark = 8 * self.filter.marks_at() + self.entries + bucket;
        self.filter.bytes[mark / 8] |= 1 << (mark % 8);
        self.entries += 1;
    }

    pub fn finish(mut self) -> Filter {
        self.start_groups_up_to(self.filter.groups);
        self.filter
    }

    fn start_groups_up_to(&mut self, last: usize) {
        while self.next_group <= last {
            let start = (self.entries as u32).to_le_bytes();
            self.filter.bytes.as_chunks_mut().0[self.next_group] = start;
            self.next_group += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash(number: u32) -> KeyHash {
        KeyHash::of(&number.to_le_bytes())
    }

    fn may_have(filter: &Filter, key: KeyHash) -> bool {
        Filter::may_any_have([filter].into_iter(), key)
    }

    #[test]
    fn a_key_is_found_in_any_of_many_filters() {
        let filters = Vec::from_iter((0..70).map(|it| filter_of(1, &mut [hash(it)])));
        for (count, key) in itertools::iproduct!(0..70, 0..70) {
            let is_found = Filter::may_any_have(filters[..count].iter(), hash(key));
            assert_eq!(is_found, (key as usize) < count);
        }
    }

    #[test]
    fn each_of_many_keys_is_found_in_its_place() {
        let filter = filter_of(50, &mut Vec::from_iter((0..100).step_by(2).map(hash)));
        let mut places = Vec::new();
        Filter::search((0..100).map(|it| (&filter, hash(it))), |place| places.push(place));
        assert_eq!(places, Vec::from_iter((0..100).step_by(2)));
    }

    fn filter_of(capacity: usize, keys: &mut [KeyHash]) -> Filter {
        let mut builder = Builder::new(capacity as u64);
        keys.sort();
        keys.iter().for_each(|it| builder.push(*it));
        builder.finish()
    }

    #[test]
    fn every_entry_is_found_however_the_hashes_are_spread() {
        let spreads: [fn(KeyHash) -> KeyHash; 4] = [
            |it| it,
            |it| KeyHash((u128::from_be_bytes(it.0) >> 40).to_be_bytes()),
            |it| KeyHash((!(u128::from_be_bytes(it.0) >> 40)).to_be_bytes()),
            |it| KeyHash([it.0[0] & 0xc0; 16]),
        ];
        for (count, spare) in [(0, 0), (1, 0), (16, 0), (17, 0), (1024, 0), (700, 5000)] {
            for spread in spreads {
                let mut keys = Vec::from_iter((0..count).map(hash).map(spread));
                let filter = filter_of(keys.len() + spare, &mut keys);
                for (key, entry) in keys.iter().zip(0..) {
                    assert!(
                        may_have(&filter, *key) && filter.candidates(*key).any(|it| it == entry)
                    );
                }
                assert_eq!(filter.candidates(hash(u32::MAX)).count(), 0);
            }
        }
    }

    #[test]
    fn a_filter_whose_groups_reach_beyond_its_entries_or_backwards_is_refused() {
        let filter = filter_of(100, &mut Vec::from_iter((0..100).map(hash)));
        let read = |entries, bytes| Filter::from_bytes(100, entries, bytes);
        assert!(read(100, filter.bytes.clone()).is_some());
        assert!(read(99, filter.bytes.clone()).is_none());
        for (group, start) in [(0, u32::MAX), (3, 0), (3, 101), (filter.groups, 101)] {
            let mut bytes = filter.bytes.clone();
            bytes.as_chunks_mut().0[group] = start.to_le_bytes();
            assert!(read(100, bytes).is_none(), "group {group} starts at {start}");
        }
    }

    #[test]
    fn a_key_takes_20_bits_and_one_in_50_000_that_it_lacks_matches() {
        let filter = filter_of(100_000, &mut Vec::from_iter((0..100_000).map(hash)));
        assert!(filter.bytes().len() < 250_100);
        let others = (100_000..5_100_000).map(hash).filter(|it| may_have(&filter, *it));
        let matches = others.flat_map(|it| filter.candidates(it)).count();
        assert!(matches < 100, "{matches}");
    }
}
