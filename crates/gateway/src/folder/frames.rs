//! Files of checksummed records, which only grow.
//!
//! Damage is not told from a torn tail, since the log has whatever either may have cost.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_core::codec;
use tidelog_store::Disk;

use super::write_queue::WriteQueue;
use crate::Error;

/// A record's length and checksum, and a checksum of those.
pub const HEAD_BYTES: usize = 12;

/// A disk whose errors name their file, and on which a missing file is an empty one.
#[derive(Clone)]
pub struct Files {
    disk: Arc<dyn Disk>,
    pub queue: Arc<WriteQueue>,
    /// What the queued writes will take of the disk's room, less what the queued removals will free.
    growth: Arc<AtomicI64>,
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { queue: WriteQueue::new(disk.clone()), disk, growth: Arc::default() }
    }

    /// Queues a change of the file at `path`.
    pub fn later(
        &self,
        path: &str,
        change: impl FnOnce(&dyn Disk, &str) -> io::Result<()> + Send + 'static,
    ) {
        self.queue.push(path, Box::new(change));
    }

    /// Queues the replacement of a small file at the top of the folder, whole or not at all.
    pub fn replace_later(&self, path: &str, bytes: Vec<u8>) {
        self.later(path, move |disk, path| {
            let draft = format!("{path}.draft");
            disk.truncate(&draft, 0)?;
            disk.write(&draft, 0, &bytes)?;
            disk.sync(&draft)?;
            disk.rename(&draft, path)?;
            disk.sync_folder("")
        });
    }

    /// Queues the removal of a file that has at least so many `bytes`.
    pub fn remove_later(&self, path: &str, bytes: u64) {
        let growth = self.growth.clone();
        growth.fetch_sub(bytes as i64, SeqCst);
        self.later(path, move |disk, path| {
            growth.fetch_add(bytes as i64, SeqCst);
            if_present(disk.remove(path))
        });
    }

    fn write_later(&self, path: &str, offset: u64, bytes: Bytes) {
        let growth = self.growth.clone();
        growth.fetch_add(bytes.len() as i64, SeqCst);
        self.later(path, move |disk, path| {
            disk.write(path, offset, &bytes)?;
            growth.fetch_sub(bytes.len() as i64, SeqCst);
            Ok(())
        });
    }

    /// The room on the disk once the queued changes are made. One that is under way can make that
    /// seem less.
    pub fn room(&self) -> Result<u64, Error> {
        let (before, room) = (self.growth.load(SeqCst), self.call("", |disk| disk.room())?);
        Ok(room.saturating_add_signed(-before.max(self.growth.load(SeqCst))))
    }

    /// Makes the queued changes. Every other call here acts at once, and so overtakes them.
    pub fn flush(&self) -> Result<(), Error> {
        self.queue.writes().finish()
    }

    pub fn call<T>(
        &self,
        path: &str,
        call: impl FnOnce(&dyn Disk) -> io::Result<T>,
    ) -> Result<T, Error> {
        call(&*self.disk).map_err(|cause| Error::Disk { path: path.into(), cause })
    }

    fn call_if_present<T: Default>(
        &self,
        path: &str,
        call: impl FnOnce(&dyn Disk) -> io::Result<T>,
    ) -> Result<T, Error> {
        self.call(path, |disk| if_present(call(disk)))
    }

    pub fn size(&self, path: &str) -> Result<u64, Error> {
        self.call_if_present(path, |disk| disk.size(path))
    }

    pub fn read(&self, path: &str, offset: u64, length: usize) -> Result<Vec<u8>, Error> {
        self.call_if_present(path, |disk| disk.read(path, offset, length))
    }

    pub fn remove(&self, path: &str) -> Result<(), Error> {
        self.call_if_present(path, |disk| disk.remove(path))
    }

    pub fn list(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.call(folder, |disk| disk.list(folder))
    }

    pub fn sync_folder(&self, folder: &str) -> Result<(), Error> {
        self.call_if_present(folder, |disk| disk.sync_folder(folder))
    }

    /// Makes all durable that can be read of a file from now on, whatever an earlier process left undone.
    pub fn make_durable(&self, path: &str) -> Result<(), Error> {
        self.call_if_present(path, |disk| disk.sync(path).and_then(|()| disk.drop_cache(path)))
    }

    /// The numbers of the files in `folder`, rising. Whatever else is there is not ours, and is left alone.
    pub fn numbers(&self, folder: &str) -> Result<Vec<u32>, Error> {
        Ok(self.list(folder)?.iter().filter_map(|name| parse_number(name)).collect())
    }

    /// The record at `offset`, unless it is missing or damaged.
    pub fn record<T: DeserializeOwned>(&self, path: &str, offset: u64) -> Result<Option<T>, Error> {
        Ok(self.body(path, offset)?.and_then(|it| codec::decode(&it).ok()))
    }

    /// The same for its first fields.
    pub fn record_start<T: DeserializeOwned>(
        &self,
        path: &str,
        offset: u64,
    ) -> Result<Option<T>, Error> {
        Ok(self.body(path, offset)?.and_then(|it| codec::decode_start(&it).ok()))
    }

    fn body(&self, path: &str, offset: u64) -> Result<Option<Vec<u8>>, Error> {
        let Some((length, sum)) = parse_head(path, offset, &self.read(path, offset, HEAD_BYTES)?)
        else {
            return Ok(None);
        };
        let body = self.read(path, offset + HEAD_BYTES as u64, length)?;
        Ok(Some(body).filter(|it| intact(it, sum).is_some()))
    }

    /// The bytes of a whole file, to be [scanned](Scan).
    pub fn scan<'a>(&self, path: &'a str) -> Result<Scan<'a>, Error> {
        Ok(Scan::new(path, self.read(path, 0, self.size(path)? as usize)?))
    }
}

fn if_present<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

pub fn numbered(folder: &str, number: u32) -> String {
    format!("{folder}/{number:010}")
}

pub fn parse_number(name: &str) -> Option<u32> {
    name.parse().ok().filter(|number| format!("{number:010}") == name)
}

/// A checksum that also covers where the bytes belong, so that a write in the wrong place is damage.
pub fn checksum(name: &[u8], offset: u64, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    [name, &offset.to_le_bytes(), bytes].into_iter().for_each(|part| hasher.update(part));
    hasher.finalize().to_le_bytes()
}

/// The bytes of a record that is to lie at `offset` of `path`.
pub fn encode(path: &str, offset: u64, record: &impl Serialize) -> Vec<u8> {
    let mut bytes = codec::encode_behind(HEAD_BYTES, record);
    let (head, body) = bytes.split_at_mut(HEAD_BYTES);
    head.copy_from_slice(&self::head(path, offset, body.len(), crc32fast::hash(body)));
    bytes
}

/// The head at `offset` of `path`, for a body that has this `length` and `sum`.
pub fn head(path: &str, offset: u64, length: usize, sum: u32) -> Vec<u8> {
    let fields = [length as u32, sum].map(u32::to_le_bytes).concat();
    [&fields[..], &checksum(path.as_bytes(), offset, &fields)].concat()
}

/// The length and the sum in such a head, unless it is damaged.
pub fn parse_head(path: &str, offset: u64, bytes: &[u8]) -> Option<(usize, u32)> {
    let &[length, sum, check] = bytes.as_chunks().0.first_chunk()?;
    let is_intact = checksum(path.as_bytes(), offset, &bytes[..8]) == check;
    is_intact.then(|| (u32::from_le_bytes(length) as usize, u32::from_le_bytes(sum)))
}

pub fn intact(body: &[u8], sum: u32) -> Option<&[u8]> {
    (crc32fast::hash(body) == sum).then_some(body)
}

/// Walks the records of a file.
pub struct Scan<'a> {
    path: &'a str,
    bytes: Vec<u8>,
    offset: usize,
}

impl<'a> Scan<'a> {
    pub fn new(path: &'a str, bytes: Vec<u8>) -> Self {
        Self { path, bytes, offset: 0 }
    }

    /// Where the next record begins.
    pub fn offset(&self) -> u64 {
        self.offset as u64
    }

    /// The next record, which is `None` if it is damaged. The walk ends where not even a length can be read.
    pub fn next<T: DeserializeOwned>(&mut self) -> Option<Option<T>> {
        self.next_with(|body| codec::decode(body).ok())
    }

    /// The same for a file with several kinds of record, which `decode` tells apart.
    pub fn next_with<T>(&mut self, decode: impl FnOnce(&[u8]) -> Option<T>) -> Option<Option<T>> {
        let rest = &self.bytes[self.offset..];
        let (length, sum) = parse_head(self.path, self.offset(), rest)?;
        let body = rest.get(HEAD_BYTES..HEAD_BYTES + length)?;
        self.offset += HEAD_BYTES + length;
        Some(intact(body, sum).and_then(decode))
    }
}

/// The end of a file, whose writes and syncs are queued. After an error it must be dropped.
pub struct Appender {
    files: Files,
    path: String,
    size: u64,
    synced: u64,
    is_named: bool,
}

impl Appender {
    /// Goes on at `size`, and cuts off what lies beyond. All before that is durable afterwards.
    pub fn open(files: &Files, path: String, size: u64) -> Result<Self, Error> {
        files.call(&path, |disk| disk.truncate(&path, size).and_then(|()| disk.sync(&path)))?;
        Ok(Self { files: files.clone(), path, size, synced: size, is_named: false })
    }

    /// Queues the making of an empty file.
    pub fn create(files: &Files, path: String) -> Self {
        files.later(&path, |disk, path| disk.truncate(path, 0).and_then(|()| disk.sync(path)));
        Self { files: files.clone(), path, size: 0, synced: 0, is_named: false }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Adds a record, and returns its offset.
    pub fn push(&mut self, record: &impl Serialize) -> u64 {
        self.push_with(|path, offset| encode(path, offset, record))
    }

    /// The same for the bytes that `encode` gives for a path and an offset.
    pub fn push_with(&mut self, encode: impl FnOnce(&str, u64) -> Vec<u8>) -> u64 {
        self.write(encode(&self.path, self.size).into())
    }

    /// The same as [`push`](Self::push) for a record that is only `bytes`, which are not copied.
    pub fn push_bytes(&mut self, bytes: &Bytes) -> u64 {
        let (length, mut sum) = (codec::encode(&bytes.len()), crc32fast::Hasher::new());
        [&length, bytes].into_iter().for_each(|part| sum.update(part));
        let head = head(&self.path, self.size, length.len() + bytes.len(), sum.finalize());
        let offset = self.write([&head[..], &length].concat().into());
        self.write(bytes.clone());
        offset
    }

    fn write(&mut self, bytes: Bytes) -> u64 {
        let offset = self.size;
        self.size += bytes.len() as u64;
        self.files.write_later(&self.path, offset, bytes);
        offset
    }

    pub fn sync(&mut self) {
        Self::sync_together([self]);
    }

    /// Queues the syncs of some files of one disk, which run side by side.
    pub fn sync_together<const N: usize>(mut appenders: [&mut Self; N]) {
        let files = appenders[0].files.clone();
        let grown = appenders.iter_mut().filter(|it| it.synced < it.size);
        let grown = grown.map(|it| (it.path.clone(), std::mem::replace(&mut it.synced, it.size)));
        let grown = Vec::from_iter(grown);
        if let Some((first, _)) = grown.first().cloned() {
            // After a failed sync the bytes can still be read, and yet never reach the disk.
            files.later(&first, move |disk, _| {
                let paths = Vec::from_iter(grown.iter().map(|(path, _)| &path[..]));
                disk.sync_together(&paths).inspect_err(|_| {
                    grown.iter().for_each(|(path, synced)| drop(disk.truncate(path, *synced)));
                })
            });
        }
        for appender in appenders.into_iter().filter(|it| !it.is_named) {
            appender.is_named = true;
            let folder = appender.path.rsplit_once('/').map_or("", |(folder, _)| folder);
            files.later(folder, |disk, folder| if_present(disk.sync_folder(folder)));
        }
    }
}
