//! A *run*: one file of the index, with the keys of some consecutive segments, sorted by their hash.
//!
//! It is made of checksummed pages: one that says what it covers, then a filter, then the entries. Hashes
//! are uniform, so a key's filter page follows from its hash, and that page says about where its entry is.
//! A key that the run lacks costs one filter page, which may be in memory, and in about 1 of 700 cases more.

use std::ops::Range;

use bytes::{Buf, BufMut};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidelog_chain::{ContentHash, KeyHash, Verdict};
use tidelog_core::{Digest, Position, Slot, codec};

use super::frames::{Files, checksum, parse_number};
use crate::Error;

pub const FOLDER: &str = "keys";
const PAGE_BYTES: usize = 4096;
/// What a page holds before its checksum.
const BODY_BYTES: usize = PAGE_BYTES - 4;
const ENTRY_BYTES: usize = 52;
const PAGE_ENTRIES: u64 = (BODY_BYTES / ENTRY_BYTES) as u64;
/// A filter page has the numbers of its entries, and then the blocks of a split-block Bloom filter.
const FILTER_HEAD_BYTES: usize = 16;
const BLOCK_BYTES: usize = 32;
const PAGE_BLOCKS: u64 = ((BODY_BYTES - FILTER_HEAD_BYTES) / BLOCK_BYTES) as u64;
const BLOCK_KEYS: u64 = 16;
/// How many pages are read or written at once, when a whole run is.
const BULK_PAGES: u64 = 256;
/// The bits of an entry's index that say why its key has paid nothing. No batch has so many keys.
const CANCELLED: u32 = 1 << 31;
const EXPIRED: u32 = 1 << 30;

/// What has become of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    /// Where its envelope counts.
    pub position: Position,
    /// How it was used up.
    pub verdict: Verdict,
    /// The segment and the offset of its link.
    pub(super) place: (u32, u32),
}

pub type Entry = (KeyHash, Record);

/// The segments of a run, and the chain hashes before and after them, which bind it to one history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub segments: Range<u32>,
    pub before: Digest,
    pub after: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub span: Span,
    pub entries: u64,
    filter_pages: u64,
}

impl Run {
    /// The segments that a file is named after, if it has the name of a run.
    pub fn parse_name(name: &str) -> Option<Range<u32>> {
        let (first, end) = name.split_once('-')?;
        Some(parse_number(first)?..parse_number(end)?)
    }

    pub fn path_of(segments: &Range<u32>) -> String {
        format!("{FOLDER}/{:010}-{:010}", segments.start, segments.end)
    }

    pub fn path(&self) -> String {
        Self::path_of(&self.span.segments)
    }

    /// `None` if its first page is damaged, or the file has another length than that says.
    pub fn open(files: &Files, segments: &Range<u32>) -> Result<Option<Self>, Error> {
        let path = Self::path_of(segments);
        let (page, size) = (files.read(&path, 0, PAGE_BYTES)?, files.size(&path)?);
        let is_whole = |run: &Self| {
            run.is_intact(0, &page) && run.span.segments == *segments && run.bytes() == size
        };
        Ok(codec::decode_start(&page).ok().filter(is_whole))
    }

    /// Writes `sorted`, of which there are at most `most`. The first page is written last, once all others
    /// are durable, and is not synced. So a run that [opens](Self::open) after a power cut is whole.
    pub fn write(
        files: &Files,
        span: Span,
        most: u64,
        sorted: impl Iterator<Item = Result<Entry, Error>>,
    ) -> Result<Self, Error> {
        let filter_pages = most.div_ceil(BLOCK_KEYS * PAGE_BLOCKS).max(1);
        let run = Self { span, entries: 0, filter_pages };
        files.call(&run.path(), |disk| disk.truncate(&run.path(), 0))?;
        let mut filter = Pages::new(files, &run, 1);
        let mut entries = Pages::new(files, &run, 1 + filter_pages);
        let (mut count, mut first_of_page) = (0, 0);
        let mut end_filter_pages = |filter: &mut Pages, until: u64, count: u64| {
            while filter.number <= until {
                let numbers = [std::mem::replace(&mut first_of_page, count), count];
                let head = numbers.map(u64::to_le_bytes);
                filter.page[..FILTER_HEAD_BYTES].copy_from_slice(head.as_flattened());
                filter.end_page()?;
            }
            Ok::<_, Error>(())
        };
        for entry in sorted {
            let (key, record) = entry?;
            let (page, bits) = run.filter_bits(key);
            end_filter_pages(&mut filter, page, count)?;
            bits.into_iter().for_each(|(byte, mask)| filter.page[byte] |= mask);
            let at = (count % PAGE_ENTRIES) as usize * ENTRY_BYTES;
            encode_entry(key, record, &mut entries.page[at..at + ENTRY_BYTES]);
            count += 1;
            if count % PAGE_ENTRIES == 0 {
                entries.end_page()?;
            }
        }
        if count % PAGE_ENTRIES > 0 {
            entries.end_page()?;
        }
        end_filter_pages(&mut filter, filter_pages, count)?;
        filter.flush()?;
        entries.flush()?;
        files.call(&run.path(), |disk| disk.sync(&run.path()))?;
        let run = Self { entries: count, ..run };
        let (mut first, head) = (Pages::new(files, &run, 0), codec::encode(&run));
        first.page[..head.len()].copy_from_slice(&head);
        first.end_page()?;
        first.flush()?;
        Ok(run)
    }

    pub fn bytes(&self) -> u64 {
        (1 + self.filter_pages + self.entries.div_ceil(PAGE_ENTRIES)) * PAGE_BYTES as u64
    }

    pub fn filter_bytes(&self) -> u64 {
        self.filter_pages * PAGE_BYTES as u64
    }

    pub fn read_filter(&self, files: &Files) -> Result<Vec<u8>, Error> {
        self.read(files, 1..1 + self.filter_pages)
    }

    /// The first record of `key` in a segment from `floor` on. `filter` is the run's, if it is in memory.
    pub fn get(
        &self,
        files: &Files,
        filter: Option<&[u8]>,
        key: KeyHash,
        floor: u32,
    ) -> Result<Option<Record>, Error> {
        let ((number, bits), from_disk);
        (number, bits) = self.filter_bits(key);
        let page = match filter {
            Some(filter) => &filter[number as usize * PAGE_BYTES..],
            None => {
                from_disk = self.read(files, 1 + number..2 + number)?;
                &from_disk
            }
        };
        // One branch, which nearly always goes one way, lets the processor fetch the next run's block meanwhile.
        if bits.into_iter().fold(0, |missing, (byte, mask)| missing | !page[byte] & mask) != 0 {
            return Ok(None);
        }
        let [first, end] = [0, 1].map(|it| u64::from_le_bytes(page.as_chunks().0[it]));
        let share = scale(prefix(key).wrapping_mul(self.filter_pages), end - first);
        let mut number = (first + share) / PAGE_ENTRIES;
        let mut entries = self.read_entries(files, number..number + 1)?;
        while number > first / PAGE_ENTRIES && entries.first().is_none_or(|it| it.0 >= key) {
            number -= 1;
            entries = self.read_entries(files, number..number + 1)?;
        }
        loop {
            let is_it = |(found, record): &&Entry| *found == key && record.place.0 >= floor;
            let found = entries.iter().find(is_it).map(|(_, record)| *record);
            if found.is_some() || entries.last().is_none_or(|it| it.0 > key) {
                return Ok(found);
            }
            number += 1;
            entries = self.read_entries(files, number..number + 1)?;
        }
    }

    /// All its entries, in order.
    pub fn iter(&self, files: &Files) -> impl Iterator<Item = Result<Entry, Error>> {
        let firsts = (0..self.entries.div_ceil(PAGE_ENTRIES)).step_by(BULK_PAGES as usize);
        firsts.map(|first| self.read_entries(files, first..first + BULK_PAGES)).flatten_ok()
    }

    /// The entries of these of its entry pages, as far as it has them.
    fn read_entries(&self, files: &Files, pages: Range<u64>) -> Result<Vec<Entry>, Error> {
        let end = pages.end.min(self.entries.div_ceil(PAGE_ENTRIES)).max(pages.start);
        let before = 1 + self.filter_pages;
        let bytes = self.read(files, before + pages.start..before + end)?;
        let entries = bytes.chunks(PAGE_BYTES).flat_map(|page| page[..BODY_BYTES].as_chunks().0);
        let count = self.entries.saturating_sub(pages.start * PAGE_ENTRIES);
        Ok(entries.take(count as usize).map(decode_entry).collect())
    }

    fn read(&self, files: &Files, pages: Range<u64>) -> Result<Vec<u8>, Error> {
        let length = (pages.end - pages.start) as usize * PAGE_BYTES;
        let bytes = files.read(&self.path(), pages.start * PAGE_BYTES as u64, length)?;
        let is_intact = |(number, page)| self.is_intact(number, page);
        if bytes.len() == length && pages.zip(bytes.chunks(PAGE_BYTES)).all(is_intact) {
            return Ok(bytes);
        }
        Err(Error::DamagedIndex(self.path()))
    }

    fn is_intact(&self, number: u64, page: &[u8]) -> bool {
        page.len() == PAGE_BYTES && page[BODY_BYTES..] == self.checksum(number, &page[..BODY_BYTES])
    }

    fn checksum(&self, number: u64, body: &[u8]) -> [u8; 4] {
        checksum([self.span.before.0, self.span.after.0].as_flattened(), number, body)
    }

    /// The filter page of `key`, and the byte and the mask of each of its bits there.
    fn filter_bits(&self, key: KeyHash) -> (u64, [(usize, u8); 8]) {
        let block = scale(prefix(key), self.filter_pages * PAGE_BLOCKS);
        let start = FILTER_HEAD_BYTES + (block % PAGE_BLOCKS) as usize * BLOCK_BYTES;
        let bit = |word: usize| {
            let bit = usize::from(key.0[8 + word] % 32);
            (start + 4 * word + bit / 8, 1 << (bit % 8))
        };
        (block / PAGE_BLOCKS, std::array::from_fn(bit))
    }
}

fn prefix(key: KeyHash) -> u64 {
    u64::from_be_bytes(key.0.as_chunks().0[0])
}

/// `fraction` of 2⁶⁴, times `whole`.
fn scale(fraction: u64, whole: u64) -> u64 {
    ((u128::from(fraction) * u128::from(whole)) >> 64) as u64
}

fn encode_entry(key: KeyHash, Record { position, verdict, place }: Record, mut bytes: &mut [u8]) {
    let (content, flag) = match verdict {
        Verdict::Paid(content) => (content.0, 0),
        Verdict::Cancelled => ([0; 16], CANCELLED),
        Verdict::Expired => ([0; 16], EXPIRED),
    };
    bytes.put_slice(&key.0);
    bytes.put_slice(&content);
    bytes.put_u64(position.slot.0);
    bytes.put_u32(position.index | flag);
    bytes.put_u32(place.0);
    bytes.put_u32(place.1);
}

fn decode_entry(bytes: &[u8; ENTRY_BYTES]) -> Entry {
    let mut bytes = &bytes[..];
    let [key, content] = [(); 2].map(|()| bytes.get_u128().to_be_bytes());
    let (slot, index) = (Slot(bytes.get_u64()), bytes.get_u32());
    let flags = index & (CANCELLED | EXPIRED);
    let verdict = match flags {
        0 => Verdict::Paid(ContentHash(content)),
        EXPIRED => Verdict::Expired,
        _ => Verdict::Cancelled,
    };
    let (position, place) =
        (Position { slot, index: index & !flags }, (bytes.get_u32(), bytes.get_u32()));
    (KeyHash(key), Record { position, verdict, place })
}

/// Writes consecutive pages of a run.
struct Pages<'a> {
    files: &'a Files,
    run: &'a Run,
    /// The page that is being filled, and its number.
    page: [u8; BODY_BYTES],
    number: u64,
    unwritten: Vec<u8>,
}

impl<'a> Pages<'a> {
    fn new(files: &'a Files, run: &'a Run, number: u64) -> Self {
        Self { files, run, page: [0; BODY_BYTES], number, unwritten: Vec::new() }
    }

    fn end_page(&mut self) -> Result<(), Error> {
        self.unwritten.extend(self.page);
        self.unwritten.extend(self.run.checksum(self.number, &self.page));
        (self.page, self.number) = ([0; BODY_BYTES], self.number + 1);
        if self.number.is_multiple_of(BULK_PAGES) { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<(), Error> {
        let (path, bytes) = (self.run.path(), std::mem::take(&mut self.unwritten));
        let offset = self.number * PAGE_BYTES as u64 - bytes.len() as u64;
        self.files.call(&path, |disk| disk.write(&path, offset, &bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_keeps_each_verdict_and_its_position() {
        let position = Position { slot: Slot(7), index: 8_000_000 };
        for verdict in [Verdict::Paid(ContentHash([1; 16])), Verdict::Cancelled, Verdict::Expired] {
            let (key, record) = (KeyHash::of(b"k"), Record { position, verdict, place: (2, 3) });
            let mut bytes = [0; ENTRY_BYTES];
            encode_entry(key, record, &mut bytes);
            assert_eq!(decode_entry(&bytes), (key, record));
        }
    }
}
