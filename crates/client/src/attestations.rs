//! Following one signer's attestations beside a read, so that a page finds them here and needs no round trip (rule U5).
//!
//! Each request is for a bounded number of blocks and is read to its end, so it never fills its connection. The
//! next one is sent once the read has used up most of them.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use tidelog_api::{MAX_SMALL_RESPONSE_BYTES, ReadRequest};
use tidelog_core::{Attestation, Block, NodeId, Slot};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::error::Lie;
use crate::members::numbered;
use crate::validators::Validators;

/// How many blocks the first request is for, which is all that a short read pays for. Later ones double up to the most.
const FIRST_BLOCKS: usize = 64;
const MOST_BLOCKS: usize = 4096;
/// The pause after a failure, which doubles up to the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// What one read has received from its signers.
pub(crate) struct Received {
    /// The first slot that the read still needs.
    next: Slot,
    /// The end of the furthest block that a page has had. One page can take more attestations than a request brings.
    wanted: Slot,
    /// Attestations that end here or before are dropped.
    floor: Slot,
    /// In the order of the signers.
    pub signers: Vec<FromSigner>,
}

#[derive(Clone, Default)]
pub(crate) struct FromSigner {
    /// By rising end. They are verified only against a proven block.
    kept: VecDeque<Attestation>,
    /// Since when its requests have failed, and how the last one did.
    failure: Option<(Instant, Error)>,
}

impl Received {
    pub fn new(next: Slot, signers: usize) -> Self {
        Self { next, wanted: next, floor: next, signers: vec![FromSigner::default(); signers] }
    }

    pub fn next(&self) -> Slot {
        self.next
    }

    pub fn wanted(&self) -> Slot {
        self.wanted
    }

    /// Notes that a page has `block`, and returns whether none had got that far.
    pub fn want(&mut self, block: &Block) -> bool {
        let is_further = block.end_slot() > self.wanted;
        self.wanted = self.wanted.max(block.end_slot());
        is_further
    }

    pub fn advance_to(&mut self, next: Slot, floor: Slot) {
        (self.next, self.floor) = (next, self.floor.max(floor.min(next)));
        for FromSigner { kept, .. } in &mut self.signers {
            kept.drain(..kept.partition_point(|it| it.end <= self.floor));
        }
    }

    /// Whether the signer at `rank` is being asked for more, so that its silence means that it has none.
    pub fn is_drained(&self, rank: usize) -> bool {
        self.ahead(rank) <= FIRST_BLOCKS / 4
    }

    /// How many attestations the signer at `rank` has sent that no page has needed yet.
    fn ahead(&self, rank: usize) -> usize {
        let kept = &self.signers[rank].kept;
        kept.len() - kept.partition_point(|it| it.end <= self.wanted)
    }
}

impl FromSigner {
    pub fn on(&self, block: &Block) -> Option<Attestation> {
        let found = self.kept.binary_search_by_key(&block.end_slot(), |it| it.end);
        found.ok().map(|at| self.kept[at])
    }

    /// Since when and why it fails.
    pub fn failure(&self) -> Option<&(Instant, Error)> {
        self.failure.as_ref()
    }

    /// The end of the last block that it has attested to, unless the read has passed that.
    pub fn reach(&self) -> Slot {
        self.kept.back().map(|it| it.end).unwrap_or_default()
    }

    /// Whether it has attested to a block that ends after `slot`.
    pub fn has_passed(&self, slot: Slot) -> bool {
        self.kept.back().is_some_and(|it| it.end > slot)
    }
}

/// The task that fills one signer's part of [`Received`].
pub(crate) struct Subscription {
    pub validators: Validators,
    pub received: watch::Sender<Received>,
    pub signer: NodeId,
    /// Its place among the signers.
    pub rank: usize,
    /// The epoch in which its attestations must be signed.
    pub epoch: u64,
}

impl Subscription {
    pub async fn run(self) -> Infallible {
        let (mut blocks, mut pause) = (FIRST_BLOCKS, FIRST_PAUSE);
        loop {
            let has_room = |it: &Received| it.ahead(self.rank) <= blocks / 4;
            drop(self.received.subscribe().wait_for(has_room).await);
            let Err(error) = self.request(blocks).await else {
                (blocks, pause) = (MOST_BLOCKS.min(2 * blocks), FIRST_PAUSE);
                continue;
            };
            self.received.send_modify(|it| {
                let failure = &mut it.signers[self.rank].failure;
                *failure =
                    Some((failure.take().map_or_else(Instant::now, |(since, _)| since), error));
            });
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    async fn request(&self, mut blocks: usize) -> Result<(), Error> {
        let mut reach = {
            let received = self.received.borrow();
            received.signers[self.rank]
                .kept
                .back()
                .map_or(received.floor, |it| it.end.max(received.floor))
        };
        let (from, limit, signer) = (reach.0, blocks as u64, numbered(self.signer));
        let request =
            ReadRequest { from, limit, follow: true, attestations: true, ..ReadRequest::default() };
        let failed = |status| Error::from_status(signer, &status);
        let mut stub =
            self.validators.open(self.signer).0.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
        let (mut pages, mut is_first) =
            (stub.read(request).await.map_err(failed)?.into_inner(), true);
        while let Some(page) = pages.message().await.map_err(failed)? {
            if page.epoch != self.epoch {
                // The answer to the next request says so too, and a later epoch is then followed.
                return Err(Error::OtherEpoch {
                    validator: signer,
                    named: page.epoch,
                    known: self.epoch,
                });
            }
            let sent = page.attestations.into_iter().map(Attestation::try_from);
            let sent =
                sent.collect::<Result<Vec<_>, _>>().map_err(|it| Lie::from(it).by(signer))?;
            let ends = [reach].into_iter().chain(sent.iter().map(|it| it.end));
            let fewest = usize::from(!std::mem::take(&mut is_first));
            if !(fewest..=blocks).contains(&sent.len())
                || !ends.is_sorted_by(|one, next| one < next)
            {
                return Err(Lie::Gap.by(signer));
            }
            (blocks, reach) = (blocks - sent.len(), sent.last().map_or(reach, |it| it.end));
            self.received.send_modify(|Received { floor, signers, .. }| {
                signers[self.rank].kept.extend(sent.into_iter().filter(|it| it.end > *floor));
                signers[self.rank].failure = None;
            });
        }
        if blocks == 0 { Ok(()) } else { Err(Error::unavailable(signer, "it ended the stream")) }
    }
}
