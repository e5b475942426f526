//! Following one signer's attestations beside a read, so that a page finds them here and needs no round trip (rule U5).
//!
//! Each request is for a bounded number of blocks and is read to its end, so it never fills its connection. The
//! next one is sent once the read has used up most of them. Reads [share](crate::feeds) those requests.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use tidelog_api::{MAX_SMALL_RESPONSE_BYTES, ReadRequest};
use tidelog_core::{Attestation, Block, NodeId, Slot};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::error::Lie;
use crate::feeds::Sent;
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
            let Err(error) = self.receive(blocks).await else {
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

    /// Takes the attestations of so many more `blocks`.
    async fn receive(&self, mut blocks: usize) -> Result<(), Error> {
        let mut reach = {
            let received = self.received.borrow();
            received.floor.max(received.signers[self.rank].reach())
        };
        let signer = (self.epoch, self.signer);
        let join = |from, blocks| {
            let start = |sent| request(self.validators.clone(), signer, from, blocks, sent);
            self.validators.feeds.join(signer, from, start)
        };
        let mut feed = join(reach, blocks);
        loop {
            let mut sent = feed.sent.clone();
            let (news, has_begun, end) = {
                let Sent { has_begun, attestations, end } = &*sent.borrow_and_update();
                let news = &attestations[attestations.partition_point(|it| it.end <= reach)..];
                (news[..news.len().min(blocks)].to_vec(), *has_begun, end.clone())
            };
            (blocks, reach) = (blocks - news.len(), news.last().map_or(reach, |it| it.end));
            let has_news = !news.is_empty();
            self.received.send_if_modified(|Received { floor, signers, .. }| {
                signers[self.rank].kept.extend(news.into_iter().filter(|it| it.end > *floor));
                signers[self.rank].failure.take_if(|_| has_begun).is_some() || has_news
            });
            let has_ended = end.transpose()?.is_some();
            if blocks == 0 {
                return Ok(());
            } else if has_news || has_ended {
                feed = join(reach, blocks);
            } else {
                sent.changed().await.map_err(|_| Error::Stopped)?;
            }
        }
    }
}

/// Asks `signer` for the attestations of so many `blocks` that end after `reach`, and adds them to `sent`.
async fn request(
    validators: Validators,
    (epoch, signer): (u64, NodeId),
    mut reach: Slot,
    mut blocks: usize,
    sent: watch::Sender<Sent>,
) -> Result<(), Error> {
    let mut stub = validators.open(signer).0.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
    let (from, limit, signer) = (reach.0, blocks as u64, numbered(signer));
    let request =
        ReadRequest { from, limit, follow: true, attestations: true, ..ReadRequest::default() };
    let failed = |status| Error::from_status(signer, &status);
    let mut pages = stub.read(request).await.map_err(failed)?.into_inner();
    while let Some(page) = pages.message().await.map_err(failed)? {
        if page.epoch != epoch {
            // The answer to the next request says so too, and a later epoch is then followed.
            return Err(Error::OtherEpoch { validator: signer, named: page.epoch, known: epoch });
        }
        let news = page.attestations.into_iter().map(Attestation::try_from);
        let news = news.collect::<Result<Vec<_>, _>>().map_err(|it| Lie::from(it).by(signer))?;
        let ends = [reach].into_iter().chain(news.iter().map(|it| it.end));
        let fewest = usize::from(sent.borrow().has_begun);
        if !(fewest..=blocks).contains(&news.len()) || !ends.is_sorted_by(|one, next| one < next) {
            return Err(Lie::Gap.by(signer));
        }
        (blocks, reach) = (blocks - news.len(), news.last().map_or(reach, |it| it.end));
        sent.send_modify(|it| {
            it.has_begun = true;
            it.attestations.extend(news);
        });
    }
    if blocks == 0 { Ok(()) } else { Err(Error::unavailable(signer, "it ended the stream")) }
}
