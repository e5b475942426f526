//! Making a statement (rule X20), line by line.
//!
//! It is a read by topic that keeps its proofs. Each line passes the offline checker before it is given out.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use tidelog_api::{Page, ReadRequest, StatusRequest, present};
use tidelog_core::{
    Ack, Block, Digest, Heading, MirrorList, Mirrors, Position, Sealed, Slot, SlotProof,
    StatedPayment, StatementChecker, StatementError, StatementLine, Timestamp, codec,
};
use tonic::Streaming;

use crate::audit::Auditor;
use crate::connection::{Stub, answered};
use crate::cross_check::CrossCheck;
use crate::error::Lie;
use crate::members::numbered;
use crate::race::first_answer;
use crate::read::Scope;
use crate::sources::Plan;
use crate::validators::Validators;
use crate::{Error, PeriodError, Read, Reader, period};

/// A statement in the making.
pub struct StatementWriter {
    validators: Validators,
    reader: Reader,
    /// The slot after those that it has given.
    next: Slot,
    /// The page from there on, until it is confirmed.
    unconfirmed: Option<crate::Page>,
    /// The line of a confirmed page, until the checker has taken it.
    unchecked: Option<StatementLine>,
    failure: Option<Error>,
    cross_check: CrossCheck,
    /// In the place of those, at an offline mirror: the lines that it has made from whole batches.
    offline: Option<Streaming<Page>>,
    checker: StatementChecker,
    unsent: VecDeque<StatementLine>,
    /// How many handovers it has so far. It has them all, so that the founders' cluster file is enough to check it.
    handovers: usize,
    /// The blocks of the last attested page that has any, with their acks.
    chain: (Vec<Block>, Vec<Ack>),
    /// The proof of who the mirrors of epoch 0 are, until a page needs it.
    mirrors: Option<MirrorList>,
    payments: u64,
}

impl StatementWriter {
    pub(crate) async fn start(
        mut validators: Validators,
        topic: Bytes,
        period: Range<Timestamp>,
    ) -> Result<Self, Error> {
        let Range { start: since, end: until } = period;
        if until <= since {
            return Err(PeriodError::Empty.into());
        }
        let (start, end) = tokio::try_join!(
            period::find(&validators, since, false),
            period::first_slot_showing(&validators, until)
        )?;
        // One slot on either side shows that the period is covered.
        let (from, end) = (Position { slot: start.slot()?.minus(1), index: 0 }, end.next());
        let mirrors = rely_on_listed_mirrors(&mut validators, until).await?;
        let offline = offline_lines(&validators, topic.clone(), from.slot..end).await?;
        let cluster = (*validators.epochs.members().cluster).clone();
        let heading =
            Heading { cluster: cluster.committee.id(), topic: topic.clone(), since, until };
        let scope = Scope {
            topic: Some(topic.clone()),
            keeps_evidence: true,
            until: Some(end),
            ..Scope::default()
        };
        Ok(Self {
            checker: StatementChecker::new(
                cluster,
                validators.options.signers.clone(),
                heading.clone(),
            )?,
            reader: Reader::new(validators.clone(), Read { from, ..Read::default() }, scope),
            next: from.slot,
            unconfirmed: None,
            unchecked: None,
            failure: None,
            offline,
            cross_check: CrossCheck::new(&validators, topic, end),
            unsent: [StatementLine::Statement(heading)].into(),
            handovers: 0,
            chain: Default::default(),
            mirrors,
            payments: 0,
            validators,
        })
    }

    /// The next line, or `None` once the statement is complete. Cancelling this loses nothing, and
    /// an error is final.
    pub async fn next(&mut self) -> Result<Option<StatementLine>, Error> {
        if self.failure.is_none() {
            self.failure = self.make_lines().await.err();
        }
        self.failure.clone().map_or_else(|| Ok(self.unsent.pop_front()), Err)
    }

    async fn make_lines(&mut self) -> Result<(), Error> {
        self.check_page().await?;
        while self.unsent.is_empty() && self.checker.finish().is_err() {
            let evidence = self.next_evidence().await?;
            let cluster = self.validators.epochs.members().cluster.clone();
            for handover in cluster.handovers().iter().skip(self.handovers) {
                self.add(StatementLine::Handover(codec::encode(&**handover)))?;
                self.handovers += 1;
            }
            if let Some(line) = evidence {
                self.unchecked = Some(self.shorten(line)?);
                self.check_page().await?;
            }
        }
        Ok(())
    }

    async fn next_evidence(&mut self) -> Result<Option<StatementLine>, Error> {
        if let Some((lines, past)) = self.offline.as_mut().zip(self.validators.past()) {
            let source = self.validators.home();
            let page = answered(source, self.validators.options.timeout, lines.message()).await?;
            let text = page.ok_or(StatementError::EarlyEnd)?.statement_line;
            let line = serde_json::from_slice(&text).map_err(|_| StatementError::Misplaced)?;
            let acks = match &line {
                StatementLine::Attested { page, .. } => &page.acks[..],
                StatementLine::Faulty { proof, .. } => {
                    proof.chain.as_ref().map_or(&[][..], |it| &it.acks)
                }
                StatementLine::Mirrors(_) => &[],
                _ => return Err(StatementError::Misplaced.into()),
            };
            acks.iter()
                .take(1)
                .try_for_each(|it| past.require_trusted(it.epoch))
                .map_err(|it| it.by(source))?;
            return Ok(Some(line));
        }
        let page = match &mut self.unconfirmed {
            Some(page) => page,
            none => none.insert(self.reader.next().await.ok_or(StatementError::EarlyEnd)??),
        };
        if let Some(StatementLine::Attested { .. }) = page.evidence.as_deref() {
            self.cross_check.confirm(&mut self.reader, self.next..page.next, page).await?;
        }
        self.next = page.next;
        Ok(self.unconfirmed.take().and_then(|it| it.evidence).map(|line| *line))
    }

    /// Closes its requests, whose untaken pages count against this client at their sources. It goes
    /// on with the next line.
    pub fn pause(&mut self) {
        self.reader.interrupt();
        self.cross_check.pause();
    }

    /// How many payments of the period it has so far.
    pub fn payments(&self) -> u64 {
        self.payments
    }

    /// Leaves out of `line` what earlier lines have, and adds the list of mirrors if it needs that.
    fn shorten(&mut self, mut line: StatementLine) -> Result<StatementLine, Error> {
        if let StatementLine::Attested { page, .. } = &mut line {
            if let Some(list) = self.mirrors.take_if(|_| page.acks.iter().any(|it| it.epoch == 0)) {
                self.add(StatementLine::Mirrors(list))?;
            }
            if (&page.blocks, &page.acks) == (&self.chain.0, &self.chain.1) {
                (page.blocks, page.acks) = Default::default();
            } else {
                self.chain = (page.blocks.clone(), page.acks.clone());
            }
        }
        Ok(line)
    }

    async fn check_page(&mut self) -> Result<(), Error> {
        // Each round proves another key faulty, or fails.
        while let Some(line) = self.unchecked.clone() {
            let slot = match self.add(line) {
                Err(StatementError::Disputed(slot)) if self.offline.is_none() => slot,
                outcome => {
                    self.unchecked = None;
                    return self.disclose(&outcome?);
                }
            };
            let proof = Box::new(whole_slot(&self.validators, slot).await?);
            self.add(StatementLine::Faulty { slot, proof })?;
        }
        Ok(())
    }

    /// Returns the period's payments in `line`.
    fn add(&mut self, line: StatementLine) -> Result<Vec<StatedPayment>, StatementError> {
        let payments = self.checker.take(line.clone())?;
        self.payments += payments.len() as u64;
        self.unsent.push_back(line);
        Ok(payments)
    }

    /// Puts what opens these `payments` before the last line, which has brought them. The checker
    /// returns none of the slots on either side of the period, so those stay sealed.
    fn disclose(&mut self, payments: &[StatedPayment]) -> Result<(), Error> {
        let mut opener = self.validators.view_keys.opener(self.checker.cluster());
        let mut disclosures = Vec::new();
        for StatedPayment { position, account, transaction, .. } in payments {
            if let Some(sealed) = Sealed::parse(transaction.clone())
                && let Ok(opened) = opener.open_wanted(*position, *account, &sealed)?
            {
                disclosures.push((*position, opened.disclosure));
            }
        }
        if !disclosures.is_empty() {
            self.unsent.insert(self.unsent.len() - 1, StatementLine::Disclosures(disclosures));
        }
        Ok(())
    }
}

/// Asks for the lines over these `slots`, if the client reads at an offline mirror.
async fn offline_lines(
    validators: &Validators,
    topic: Bytes,
    slots: Range<Slot>,
) -> Result<Option<Streaming<Page>>, Error> {
    if validators.options.offline.is_none() {
        return Ok(None);
    }
    let (source, from, until) = (validators.home(), slots.start.0, slots.end.0);
    let request =
        ReadRequest { from, until, topic: Some(topic), proofs: true, ..ReadRequest::default() };
    let mut stub = validators.stub(source).max_decoding_message_size(StatementLine::MAX_BYTES);
    Ok(Some(answered(source, validators.options.timeout, stub.read(request)).await?.into_inner()))
}

/// The verified proof of all that `slot` holds.
async fn whole_slot(validators: &Validators, slot: Slot) -> Result<SlotProof, Error> {
    let ask = |source, mut stub: Stub| async move {
        let (source, from, until) = (numbered(source), slot.0, slot.next().0);
        let request = ReadRequest { from, until, proofs: true, ..ReadRequest::default() };
        let failed = |status| Error::from_status(source, &status);
        let mut pages = stub.read(request).await.map_err(failed)?.into_inner();
        let mut content = None;
        // The first page is empty if the source has yet to download the slot.
        for _ in 0..2 {
            if content.is_none() {
                content = pages
                    .message()
                    .await
                    .map_err(failed)?
                    .and_then(|it| it.slots.into_iter().next());
            }
        }
        let mut auditor = Auditor::new(validators.epochs.committee()?);
        let verify = || {
            let proof = present(content.and_then(|it| it.proof), "proof of a slot")?;
            auditor.slot(slot, proof.clone())?;
            Ok(proof.try_into()?)
        };
        verify().map_err(|lie: Lie| lie.by(source))
    };
    first_answer(validators, || validators.readers(None), ask).await
}

/// Before the first charter, the cluster file may have other mirrors or another `agree` than the founders have now.
/// A statement is judged by their list, so this has `validators` read by it too, and returns it.
async fn rely_on_listed_mirrors(
    validators: &mut Validators,
    until: Timestamp,
) -> Result<Option<MirrorList>, Error> {
    let members = validators.epochs.members();
    if validators.options.signers.is_some()
        || validators.options.offline.is_some()
        || matches!(members.findings, Ok(None))
    {
        return Ok(None);
    }
    let Some(list) = validators.within(0, mirror_list(validators, until)).await.transpose()? else {
        return Ok(None);
    };
    let mut known = Vec::from_iter(members.cluster.mirrors.iter().cloned());
    known.retain(|it| list.keys.contains(&(it.node.id, Digest(it.signing_key))));
    let mirrors = Mirrors::new(known, list.agree).map_err(|_| {
        let agree = list.agree;
        Error::Setup(format!(
            "{agree} mirrors must now attest, and the cluster file has too few of them; get the members' present file"
        ))
    })?;
    if mirrors != members.cluster.mirrors {
        let (mut cluster, mut options) =
            ((*members.cluster).clone(), (*validators.options).clone());
        options.mirror.take_if(|name| mirrors.iter().all(|it| it.node.operator.name != *name));
        cluster.mirrors = mirrors;
        *validators = Validators::new(cluster, options)?;
    }
    Ok(Some(list))
}

/// The founders' word, from `until` or later, on who the mirrors are. Every node hears it from them.
async fn mirror_list(validators: &Validators, until: Timestamp) -> Result<MirrorList, Error> {
    let cluster = &validators.epochs.members().cluster.clone();
    let ask = |source, mut stub: Stub| async move {
        let validator = numbered(source);
        let overview = stub.get_overview(StatusRequest {}).await;
        let overview = overview.map_err(|status| Error::from_status(validator, &status))?;
        overview.get_ref().signed_mirrors(&*cluster.committee, until).ok_or_else(|| {
            let reason = "too few validators confirm who the mirrors are: see that they run and list the same mirrors";
            Error::Unavailable { validator, reason: reason.into() }
        })
    };
    // The signatures on the present time go round with the next bulletins, within two seconds.
    let deadline = Some(validators.options.timeout);
    first_answer(validators, || Plan { retries: true, deadline, ..validators.readers(None) }, ask)
        .await
}
