//! A *run*: one file of the index, with the keys of some consecutive segments, sorted by their hash.
//!
//! It is made of checksummed pages: its [`Head`], then its [filter](super::filter), then the entries.
//! The filter is kept in memory, so a key that the run has costs one page, and any other none.

use std::ops::Range;

use bytes::{Buf, BufMut};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidelog_chain::{ContentHash, KeyHash, Verdict};
use tidelog_core::{Digest, Position, Slot, codec};

use super::filter::{Builder, Filter};
use super::frames::{Files, checksum, parse_number};
use crate::Error;

pub const FOLDER: &str = "keys";
const PAGE_BYTES: usize = 4096;
/// What a page holds before its checksum.
const BODY_BYTES: usize = PAGE_BYTES - 4;
const ENTRY_BYTES: usize = 52;
const PAGE_ENTRIES: u64 = (BODY_BYTES / ENTRY_BYTES) as u64;
/// How many pages are read or written at once, when a whole run is.
const BULK_PAGES: u64 = 256;
/// A run is synced after so many pages. A larger sync would hold up those of payments.
const SYNCED_PAGES: u64 = 4096;
/// This is under each checksum. Runs of another format then count as damaged, and are made again.
const FORMAT: u8 = 2;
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

/// What a run's first page says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub span: Span,
    pub entries: u64,
    /// For how many entries its filter was made.
    capacity: u64,
}

pub struct Run {
    pub head: Head,
    pub filter: Filter,
}

impl Run {
    /// Reads its filter.
    pub fn open(files: &Files, head: Head) -> Result<Self, Error> {
        let end = head.first_entry_page();
        let mut bytes = Vec::with_capacity(end as usize * BODY_BYTES);
        for first in (1..end).step_by(BULK_PAGES as usize) {
            let pages = head.read_pages(files, first..end.min(first + BULK_PAGES))?;
            pages.chunks(PAGE_BYTES).for_each(|page| bytes.extend_from_slice(&page[..BODY_BYTES]));
        }
        let filter = Filter::from_bytes(head.capacity, head.entries, bytes);
        Ok(Self { filter: filter.ok_or_else(|| Error::DamagedIndex(head.path()))?, head })
    }

    /// Writes `sorted`, which has at most `capacity` entries. The first page is written last, once all
    /// others are durable, and is not synced. So a run that has its head after a power cut is whole.
    pub fn write(
        files: &Files,
        span: Span,
        capacity: u64,
        sorted: impl Iterator<Item = Result<Entry, Error>>,
    ) -> Result<Self, Error> {
        let (head, mut filter) = (Head { span, entries: 0, capacity }, Builder::new(capacity));
        files.call(&head.path(), |disk| disk.truncate(&head.path(), 0))?;
        let mut pages = Pages::new(files, &head, head.first_entry_page());
        let (mut body, mut entries) = (Vec::with_capacity(BODY_BYTES), 0);
        for entry in sorted {
            let (key, record) = entry?;
            filter.push(key);
            body.extend_from_slice(&encode_entry(key, record));
            entries += 1;
            if entries % PAGE_ENTRIES == 0 {
                pages.push(&body)?;
                body.clear();
            }
        }
        pages.finish(&body)?;
        let filter = filter.finish();
        Pages::new(files, &head, 1).finish(filter.bytes())?;
        files.call(&head.path(), |disk| disk.sync(&head.path()))?;
        let head = Head { entries, ..head };
        Pages::new(files, &head, 0).finish(&codec::encode(&head))?;
        Ok(Self { head, filter })
    }

    /// The records of `key` in the segments from `floor` on, oldest first.
    pub fn get(&self, files: &Files, key: KeyHash, floor: u32) -> Result<Vec<Record>, Error> {
        let mut records = Vec::new();
        for number in self.filter.candidates(key) {
            let page = self.head.first_entry_page() + number / PAGE_ENTRIES;
            let page = self.head.read_pages(files, page..page + 1)?;
            let (found, record) =
                decode_entry(&page.as_chunks().0[(number % PAGE_ENTRIES) as usize]);
            if found == key && record.place.0 >= floor {
                records.push(record);
            }
        }
        Ok(records)
    }
}

impl Head {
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
    pub fn read(files: &Files, segments: &Range<u32>) -> Result<Option<Self>, Error> {
        let path = Self::path_of(segments);
        let (page, size) = (files.read(&path, 0, PAGE_BYTES)?, files.size(&path)?);
        let is_whole = |run: &Self| {
            let fits = run.entries <= run.capacity && run.capacity <= u32::MAX.into();
            run.is_intact(0, &page) && run.span.segments == *segments && fits && run.bytes() == size
        };
        Ok(codec::decode_start(&page).ok().filter(is_whole))
    }

    pub fn bytes(&self) -> u64 {
        Self::bytes_for(self.capacity, self.entries)
    }

    /// The size of a run with so many `entries`, whose filter has this `capacity`.
    pub fn bytes_for(capacity: u64, entries: u64) -> u64 {
        (1 + filter_pages(capacity) + entries.div_ceil(PAGE_ENTRIES)) * PAGE_BYTES as u64
    }

    fn first_entry_page(&self) -> u64 {
        1 + filter_pages(self.capacity)
    }

    /// All its entries, in order.
    pub fn iter(&self, files: &Files) -> impl Iterator<Item = Result<Entry, Error>> {
        let firsts = (0..self.entries.div_ceil(PAGE_ENTRIES)).step_by(BULK_PAGES as usize);
        firsts.map(|first| self.read_entries(files, first..first + BULK_PAGES)).flatten_ok()
    }

    /// The entries of these of its entry pages, as far as it has them.
    fn read_entries(&self, files: &Files, pages: Range<u64>) -> Result<Vec<Entry>, Error> {
        let end = pages.end.min(self.entries.div_ceil(PAGE_ENTRIES)).max(pages.start);
        let before = self.first_entry_page();
        let bytes = self.read_pages(files, before + pages.start..before + end)?;
        let entries = bytes.chunks(PAGE_BYTES).flat_map(|page| page[..BODY_BYTES].as_chunks().0);
        let count = self.entries.saturating_sub(pages.start * PAGE_ENTRIES);
        Ok(entries.take(count as usize).map(decode_entry).collect())
    }

    fn read_pages(&self, files: &Files, pages: Range<u64>) -> Result<Vec<u8>, Error> {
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
        checksum(&[&self.span.before.0[..], &self.span.after.0, &[FORMAT]].concat(), number, body)
    }
}

fn filter_pages(capacity: u64) -> u64 {
    Filter::bytes_for(capacity).div_ceil(BODY_BYTES) as u64
}

fn encode_entry(key: KeyHash, Record { position, verdict, place }: Record) -> [u8; ENTRY_BYTES] {
    let (content, flag) = match verdict {
        Verdict::Paid(content) => (content.0, 0),
        Verdict::Cancelled => ([0; 16], CANCELLED),
        Verdict::Expired => ([0; 16], EXPIRED),
    };
    let mut entry = [0; ENTRY_BYTES];
    let mut bytes = &mut entry[..];
    bytes.put_slice(&key.0);
    bytes.put_slice(&content);
    bytes.put_u64(position.slot.0);
    bytes.put_u32(position.index | flag);
    bytes.put_u32(place.0);
    bytes.put_u32(place.1);
    entry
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
    head: &'a Head,
    /// That of the next page.
    number: u64,
    unwritten: Vec<u8>,
}

impl<'a> Pages<'a> {
    fn new(files: &'a Files, head: &'a Head, number: u64) -> Self {
        Self { files, head, number, unwritten: Vec::new() }
    }

    /// Adds a page that begins with `body`.
    fn push(&mut self, body: &[u8]) -> Result<(), Error> {
        let start = self.unwritten.len();
        self.unwritten.extend_from_slice(body);
        self.unwritten.resize(start + BODY_BYTES, 0);
        self.unwritten.extend(self.head.checksum(self.number, &self.unwritten[start..]));
        self.number += 1;
        if self.number.is_multiple_of(BULK_PAGES) {
            self.flush()?;
        }
        if self.number.is_multiple_of(SYNCED_PAGES) {
            self.files.call(&self.head.path(), |disk| disk.sync(&self.head.path()))?;
        }
        Ok(())
    }

    /// Adds as many pages as `rest` needs.
    fn finish(mut self, rest: &[u8]) -> Result<(), Error> {
        rest.chunks(BODY_BYTES).try_for_each(|body| self.push(body))?;
        self.flush()
    }

    fn flush(&mut self) -> Result<(), Error> {
        let offset = self.number * PAGE_BYTES as u64 - self.unwritten.len() as u64;
        let path = self.head.path();
        self.files.call(&path, |disk| disk.write(&path, offset, &self.unwritten))?;
        self.unwritten.clear();
        Ok(())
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
            assert_eq!(decode_entry(&encode_entry(key, record)), (key, record));
        }
    }
}
