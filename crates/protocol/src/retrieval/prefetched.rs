//! The chunks that a mirror has fetched ahead of the order (rule U4).
//!
//! None of them is checked or believed here. They leave only for the download buffer, once a slot has
//! their header, and are verified against that header like any other chunk.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Chunk, Digest, ValidatorId};

use crate::wire::retrieval::{BatchName, PREFETCH_BYTES, PREFETCH_TIME};

/// What a chunk is charged beyond its bytes and its paths, which bounds their number too.
const CHUNK_BYTES: usize = 256;

struct Held {
    since: Duration,
    bytes: usize,
    chunks: Vec<(ValidatorId, Chunk)>,
}

#[derive(Default)]
pub struct Prefetched {
    held: BTreeMap<BatchName, Held>,
    bytes: usize,
}

impl Prefetched {
    /// Keeps what `from` says is its chunk of that batch. `false` if there is no room.
    pub fn keep(
        &mut self,
        now: Duration,
        name: BatchName,
        from: ValidatorId,
        chunk: Chunk,
    ) -> bool {
        let paths = size_of::<Digest>() * (chunk.path.len() + chunk.row_path.len());
        let bytes = CHUNK_BYTES + chunk.data.len() + paths;
        if self.bytes + bytes > PREFETCH_BYTES {
            return false;
        }
        let held =
            self.held.entry(name).or_insert(Held { since: now, bytes: 0, chunks: Vec::new() });
        held.chunks.push((from, chunk));
        (held.bytes, self.bytes) = (held.bytes + bytes, self.bytes + bytes);
        true
    }

    /// Takes out the chunks of that batch, each with its sender.
    pub fn take(&mut self, name: &BatchName) -> Vec<(ValidatorId, Chunk)> {
        let Some(held) = self.held.remove(name) else { return Vec::new() };
        self.bytes -= held.bytes;
        held.chunks
    }

    /// Drops the batches that have waited too long.
    pub fn expire(&mut self, now: Duration) {
        let expired = self.held.extract_if(.., |_, it| now >= it.since + PREFETCH_TIME);
        self.bytes -= expired.map(|(_, it)| it.bytes).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_that_are_never_ordered_take_bounded_room_for_a_bounded_time() {
        let chunk = Chunk { data: vec![0; 1 << 20].into(), ..Chunk::default() };
        let name = |length| BatchName { header: Digest::ZERO, length };
        let fill = |held: &mut Prefetched| {
            (0..1000)
                .filter(|it| held.keep(Duration::ZERO, name(*it), ValidatorId(0), chunk.clone()))
                .count()
        };
        let mut held = Prefetched::default();
        assert_eq!(fill(&mut held), 255);
        held.expire(PREFETCH_TIME / 2);
        assert_eq!((held.take(&name(3)).len(), fill(&mut held)), (1, 1));
        held.expire(PREFETCH_TIME);
        assert_eq!((held.take(&name(4)).len(), fill(&mut held)), (0, 255));
    }
}
