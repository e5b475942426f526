//! What liars give for a batch. They all tell the same story, so that their words add up.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Batch, Chunk, Header, Leaf, Peer, Recoding, Slot, SlotKind, Thresholds};
use tidelog_protocol::retrieval::{Job, Storage, Task};
use tidelog_protocol::wire::retrieval::{Form, Holding, Question, Recoded};

type Ordered = (Slot, Header);

pub(super) struct FalseHoldings {
    me: Peer,
    thresholds: Thresholds,
    /// What each peer has asked for, while the stores look for it.
    asked: BTreeMap<Peer, (Form, Vec<Option<Ordered>>)>,
}

impl FalseHoldings {
    pub fn new(me: Peer, thresholds: Thresholds) -> Self {
        Self { me, thresholds, asked: BTreeMap::new() }
    }

    pub fn note_questions(&mut self, jobs: &[Job], storage: &dyn Storage) {
        for job in jobs {
            let (asker, form, slots) = match job.task() {
                Task::Serve(asker, Question::Batches { form, slots, .. }) => (asker, *form, slots),
                Task::Serve(asker, Question::Shares { seat, slots, .. }) => {
                    (asker, Form::ChunkOf(*seat), slots)
                }
                Task::Serve(asker, Question::Unordered { names, .. }) => {
                    self.asked.insert(*asker, (Form::Chunk, vec![None; names.len()]));
                    continue;
                }
                _ => continue,
            };
            let header = |slot: &_| Some((*slot, *storage.block_of(*slot)?.header(*slot)?));
            self.asked.insert(*asker, (form, slots.iter().map(header).collect()));
        }
    }

    /// Answers a request of `asker` for whole batches with bytes of the right lengths, or says that
    /// it lacks them after all, so that the asker turns to chunks.
    pub fn make_up(&mut self, asker: Peer, holdings: &mut [Holding], rng: &mut ChaCha8Rng) {
        let Some((Form::Whole, headers)) = self.asked.remove(&asker) else { return };
        for (holding, header) in holdings.iter_mut().zip(headers) {
            let made_up =
                header.filter(|_| rng.random()).map(|(_, it)| vec![7; it.length as usize]);
            *holding = made_up.map_or(Holding::Missing, |bytes| Holding::Whole(bytes.into()));
        }
    }

    /// Changes the true `holdings` for `asker`. `miscoded` gives the bytes of the liars' batches.
    pub fn spoil(
        &mut self,
        asker: Peer,
        holdings: &mut [Holding],
        miscoded: impl Fn(&Header) -> Option<Bytes>,
        rng: &mut ChaCha8Rng,
    ) {
        let Some((form, headers)) = self.asked.remove(&asker) else { return };
        for (holding, header) in holdings.iter_mut().zip(headers) {
            let Some((slot, header)) = header else {
                if let Holding::Chunk(unordered) = holding {
                    *holding = spoil_chunk(unordered.clone(), rng);
                }
                continue;
            };
            *holding = match (std::mem::replace(holding, Holding::Missing), form) {
                (Holding::Whole(bytes), _) => Holding::Whole(garble(&bytes)),
                // The very bytes that an unclean batch is mended to, or would be.
                (_, Form::Whole) => miscoded(&header).map_or(Holding::Missing, Holding::Whole),
                (
                    Holding::Chunk(it) | Holding::Invalid(Some(it)) | Holding::Mended(Some(it), _),
                    _,
                ) if rng.random_ratio(3, 5) => spoil_chunk(it, rng),
                _ if rng.random() => Holding::Invalid(None),
                _ => {
                    let zeros = vec![0; header.length as usize];
                    let recoding =
                        Recoding::of(self.thresholds, &zeros, self.me.chunk_under(self.thresholds));
                    let leaf = Leaf::new(
                        slot,
                        &header,
                        SlotKind::Legacy,
                        tidelog_core::SlotTime::Unknown,
                        &Batch::framed(&header, zeros.into()),
                    );
                    Holding::Mended(None, Some(Box::new(Recoded { leaf: leaf.hash(), recoding })))
                }
            };
        }
    }
}

fn garble(bytes: &Bytes) -> Bytes {
    bytes.iter().map(|byte| !byte).collect()
}

fn spoil_chunk(mut chunk: Chunk, rng: &mut ChaCha8Rng) -> Holding {
    match rng.random_range(0..5) {
        0 => return Holding::Whole(chunk.data),
        1 => chunk.path.reverse(),
        2 if !chunk.row_path.is_empty() => chunk.row_path.truncate(rng.random_range(0..2)),
        _ => chunk.data = garble(&chunk.data),
    }
    Holding::Chunk(chunk)
}
