//! One request of a read to one source, whose pages are verified as they come.
//!
//! A current read sends a random challenge, and accepts only a barrier that was made from it. That
//! barrier's slot is after all that was saved before.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use tidelog_api::{self as api, ReadRequest, digest, kind, present};
use tidelog_core::{
    Ack, AttestedPage, AttestedStream, Block, ClaimedSlot, Listed, NodeId, Position, Slot,
    SlotTime, StatementLine, ValidatorId,
};

use crate::audit::Auditor;
use crate::connection::Stub;
use crate::error::Lie;
use crate::joining::Joiner;
use crate::members::numbered;
use crate::meter::Arrived;
use crate::page::Match;
use crate::race::Answers;
use crate::validators::Validators;
use crate::vetting::Vetting;
use crate::{Error, Landmark, Page, SlotContent};

/// A page as its source has sent it. Another source may have given some of its slots already.
pub(crate) struct Served {
    pub page: Page,
    /// Its first slot.
    pub from: Slot,
    /// The slot of the request's verified barrier.
    pub barrier: Option<Slot>,
}

pub(crate) struct PageStream {
    validators: Validators,
    source: ValidatorId,
    stub: Stub,
    request: ReadRequest,
    /// `None` until the request is sent.
    pages: Option<BoxStream<'static, tonic::Result<api::Page>>>,
    auditor: Auditor,
    /// Only if the pages of a topic rest on attestations.
    attested: Option<(AttestedStream, Arc<Vetting>)>,
    next: Slot,
    barrier: Option<Slot>,
    /// Those of the page that is being verified.
    times: Vec<(Slot, SlotTime)>,
    evidence: Option<Box<StatementLine>>,
    landmark: Option<Landmark>,
    id: u64,
    /// Only if pages keep their evidence: the blocks of the last attested page that had any, with their acks.
    kept_chain: Option<(Vec<Block>, Vec<Ack>)>,
}

impl PageStream {
    /// The pages with which `source` answers `request`. They end without an error only where the read may end.
    pub fn open(
        validators: &Validators,
        source: NodeId,
        stub: Stub,
        request: ReadRequest,
        vetting: Option<Arc<Vetting>>,
        keeps_evidence: bool,
    ) -> Answers<'static, Served> {
        if let Err(error) = validators.require_unconvicted(source) {
            return stream::iter([Err(error)]).boxed();
        }
        let challenge = Bytes::copy_from_slice(&rand::random::<[u8; 32]>());
        let attested = vetting.is_some();
        let unjoined = attested && !validators.epochs.members().shards_of(source).is_empty();
        let mut auditor = Auditor::new(validators.epochs.members().committee.clone());
        auditor.past = validators.past();
        let stream = Self {
            validators: validators.clone(),
            source: numbered(source),
            stub,
            pages: None,
            auditor,
            next: Slot(request.from),
            barrier: None,
            times: Vec::new(),
            evidence: None,
            landmark: None,
            id: rand::random(),
            kept_chain: keeps_evidence.then(Default::default),
            request: ReadRequest { challenge, attested, unjoined, ..request },
            attested: vetting.map(|it| (AttestedStream::default(), it)),
        };
        let step = |mut it: Self| async move { Ok(it.receive().await?.map(|page| (page, it))) };
        stream::try_unfold(stream, step).boxed()
    }

    async fn receive(&mut self) -> Result<Option<Served>, Error> {
        let (source, from, is_first) = (self.source, self.next, self.pages.is_none());
        let failed = |status| Error::from_status(source, &status);
        let pages = match &mut self.pages {
            Some(pages) => pages,
            None => {
                let response = self.stub.read(self.request.clone()).await.map_err(failed)?;
                let arrived = response.extensions().get::<Arrived>().cloned();
                let (pages, validators) = (response.into_inner(), self.validators.clone());
                self.pages.insert(match self.request.topic.clone().zip(arrived) {
                    Some((topic, arrived)) if self.request.unjoined => {
                        Joiner::new(validators, NodeId(source.0), topic, arrived)
                            .join_all(from.0, pages)
                    }
                    _ => pages.boxed(),
                })
            }
        };
        let Some(page) = pages.next().await.transpose().map_err(failed)? else {
            return self.accept_end().map(|()| None);
        };
        let page = self.accept(page).await?;
        // Only the first page may be empty, or a liar could hold the reader with empty ones for ever.
        if self.next == from && !is_first {
            return Err(Lie::Gap.by(source));
        }
        Ok(Some(Served { page, from, barrier: self.barrier }))
    }

    fn accept_end(&self) -> Result<(), Error> {
        if self.request.follow || self.request.until > 0 {
            Err(Error::unavailable(self.source, "it ended the stream"))
        } else if self.must_be_current() && self.barrier.is_none_or(|slot| self.next < slot) {
            Err(Lie::Stale.by(self.source))
        } else {
            Ok(())
        }
    }

    fn must_be_current(&self) -> bool {
        self.request.current && self.request.proofs
    }

    async fn accept(&mut self, mut page: api::Page) -> Result<Page, Error> {
        let source = self.source;
        let (named, known, epochs) = (page.epoch, self.auditor.epoch(), &self.validators.epochs);
        if named > known {
            let node = NodeId(source.0);
            epochs.hear(node, &self.validators.connection(node), named).await;
            return Err(Error::OtherEpoch { validator: source, named, known });
        }
        epochs.committee()?;
        if named == known {
            self.auditor.payers(&page.payers).map_err(|lie| lie.by(source))?;
        }
        if self.must_be_current() {
            self.verify_barrier(&mut page).map_err(|lie| lie.by(source))?;
        }
        let (slots, (matches, lists_legacy)) = match self.request.topic.clone() {
            Some(topic) if self.attested.is_some() => {
                Ok((Vec::new(), self.accept_attested(&topic, &mut page).await?))
            }
            Some(topic) => self.accept_topic(&topic, &mut page).map(|it| (Vec::new(), it)),
            None => self.accept_slots(&mut page).map(|it| (it, Default::default())),
        }
        .map_err(|lie| lie.by(source))?;
        Ok(Page {
            is_before_cut_over: lists_legacy || slots.iter().any(|it| it.kind.is_legacy()),
            slots,
            matches,
            times: std::mem::take(&mut self.times),
            evidence: self.evidence.take(),
            landmark: self.landmark.take(),
            stream: self.id,
            next: self.next,
            next_index: 0,
            retrieved: Slot(page.retrieved),
            current: if self.request.proofs { self.barrier.is_some() } else { page.current },
            validator: source,
        })
    }

    /// What the page lists, and whether any of its slots is a legacy one.
    fn accept_topic(
        &mut self,
        topic: &[u8],
        page: &mut api::Page,
    ) -> Result<(Vec<Match>, bool), Lie> {
        let mut matches = Vec::new();
        let (next, has_legacy) = if self.request.proofs {
            let Some(proof) = page.topic.take() else { return Ok((matches, false)) };
            let end = Slot(if self.request.until == 0 { u64::MAX } else { self.request.until });
            let (proven, prefix) = self.auditor.topic((self.next, end), topic, proof)?;
            for (offset, slot) in (0..).zip(&proven.slots) {
                note(&mut self.times, self.next.plus(offset), slot.time);
                for (position, bytes) in slot.payments(self.next.plus(offset)) {
                    matches.push(Match { position, transaction: bytes.clone(), kind: slot.kind });
                }
            }
            let slot = prefix.slots.minus(1);
            let hash = proven.slots[(slot.0 - self.next.0) as usize].header;
            self.landmark = Some(Landmark { slot, hash, root: Some(prefix.root) });
            let has_legacy = proven.slots.iter().any(|it| it.kind.is_legacy());
            let next = self.next.plus(proven.slots.len() as u64);
            if self.kept_chain.is_some() {
                self.evidence =
                    Some(Box::new(StatementLine::Checkpointed { first: self.next, page: proven }));
            }
            (next, has_legacy)
        } else {
            for it in page.matches.drain(..) {
                let position = Position { slot: Slot(it.slot), index: it.index };
                note(&mut self.times, position.slot, api::slot_time(it.minute, it.exact)?);
                matches.push(Match { position, transaction: it.transaction, kind: kind(it.kind)? });
            }
            (Slot(page.next), page.before_cut_over)
        };
        self.next = self.next.max(next);
        Ok((matches, has_legacy))
    }

    /// The same, once the read's signers have attested to it.
    async fn accept_attested(
        &mut self,
        topic: &[u8],
        page: &mut api::Page,
    ) -> Result<(Vec<Match>, bool), Error> {
        let (mut matches, mut has_legacy) = (Vec::new(), false);
        let Some(((stream, vetting), page)) = self.attested.as_mut().zip(page.attested.take())
        else {
            return Ok((matches, has_legacy));
        };
        let page = AttestedPage::try_from(page).map_err(|it| Lie::from(it).by(self.source))?;
        let kept = self.kept_chain.as_mut().map(|chain| {
            if !page.blocks.is_empty() {
                *chain = (page.blocks.clone(), page.acks.clone());
            }
            AttestedPage {
                blocks: chain.0.clone(),
                acks: chain.1.clone(),
                parts: page.parts.clone(),
            }
        });
        let (mut first, mut attestations) = (self.next, Vec::new());
        let claims = self.auditor.claims(stream, self.next, topic, page);
        for claim in claims.map_err(|lie| lie.by(self.source))? {
            let (block, root) = (*claim.block(), claim.root());
            self.next = claim.end();
            self.landmark =
                Some(Landmark { slot: self.next.minus(1), hash: block.hash(), root: None });
            let slots = vetting.vet(NodeId(self.source.0), claim).await?;
            if slots.is_empty() {
                // Another source has given all slots so far, with their evidence.
                (first, attestations) = (self.next, Vec::new());
            } else if kept.is_some() {
                attestations.push(vetting.attestations(&block, root));
            }
            for ClaimedSlot { slot, kind, payments } in slots {
                note(&mut self.times, slot, block.slot_time());
                has_legacy |= kind.is_legacy();
                for Listed { index, transaction } in payments {
                    matches.push(Match { position: Position { slot, index }, transaction, kind });
                }
            }
        }
        if let Some(mut page) = kept.filter(|_| !attestations.is_empty()) {
            page.parts.drain(..page.parts.len() - attestations.len());
            self.evidence = Some(Box::new(StatementLine::Attested { first, page, attestations }));
        }
        Ok((matches, has_legacy))
    }

    fn accept_slots(&mut self, page: &mut api::Page) -> Result<Vec<SlotContent>, Lie> {
        let accept = |content: api::SlotContent| {
            let content = match self.request.proofs {
                true if content.slot != self.next.0 => return Err(Lie::Gap),
                true => self.auditor.slot(self.next, present(content.proof, "proof of a slot")?)?,
                false => unverified(content)?,
            };
            note(&mut self.times, content.slot, content.time);
            self.next = self.next.max(content.slot.next());
            Ok(content)
        };
        let slots = page.slots.drain(..).map(accept).collect::<Result<Vec<_>, _>>()?;
        let landmark =
            |slot| Some(Landmark { slot, hash: self.auditor.block_hash(slot)?, root: None });
        self.landmark = slots.last().and_then(|it| landmark(it.slot));
        Ok(slots)
    }

    fn verify_barrier(&mut self, page: &mut api::Page) -> Result<(), Lie> {
        let barrier = match (self.barrier, page.barrier.take()) {
            (Some(slot), _) => slot,
            (None, proof) => {
                self.auditor.barrier(proof.ok_or(Lie::Stale)?, &self.request.challenge)?
            }
        };
        self.barrier = Some(barrier);
        if page.retrieved < barrier.0 { Err(Lie::Stale) } else { Ok(()) }
    }
}

fn unverified(content: api::SlotContent) -> Result<SlotContent, Lie> {
    let (header, kind) = (digest(&content.header)?, kind(content.kind)?);
    let time = api::slot_time(content.minute, content.exact)?;
    Ok(SlotContent {
        time,
        ..SlotContent::new(Slot(content.slot), header, kind, content.valid, content.transactions)
    })
}

fn note(times: &mut Vec<(Slot, SlotTime)>, slot: Slot, time: SlotTime) {
    if times.last().map(|(_, last)| *last).unwrap_or_default() != time {
        times.push((slot, time));
    }
}
