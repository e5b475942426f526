//! The task behind a pipeline. It carries out the router's commands on gRPC streams, and tells the
//! router what validators answer, once the auditor has verified it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use parking_lot::Mutex;
use rangemap::RangeSet;
use tidelog_api::submit_response::Outcome;
use tidelog_api::{
    Numbers, Placement, ReceiptKind, ReceiptWish, SubmitRequest, SubmitResponse, digests, present,
};
use tidelog_core::{Committee, NodeId, Position, ValidatorId};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};

use crate::audit::{Auditor, Claim, Proven};
use crate::connection::answered;
use crate::error::Lie;
use crate::members::Members;
use crate::renewal::{Acked, Renewal};
use crate::routing::{Command, Router, Run};
use crate::unsent::Unsent;
use crate::validators::{ATTEMPT_TIMEOUT, Validators};
use crate::{Error, Receipts, Saved};

/// Answers that may wait for the driver, over all streams. Beyond that, streams are not read.
const ANSWERS: usize = 16;
/// A liar can say for ever that an upload is arriving, so it is believed for as long as that would take at this rate.
const SLOWEST_BYTES_PER_S: usize = 1000;

enum News {
    Opened,
    /// With the keys by which it must be signed.
    Answer(Box<Outcome>, Arc<Committee>),
    Ended(Error),
}

/// News from the stream to a validator, with that stream's serial number.
type Report = (ValidatorId, u64, News);

struct Stream {
    serial: u64,
    requests: Unsent,
    task: AbortHandle,
}

pub struct Driver {
    validators: Validators,
    router: Router,
    auditor: Auditor,
    streams: BTreeMap<ValidatorId, Stream>,
    serial: u64,
    tasks: JoinSet<()>,
    /// The epoch whose holders the router and the sets below are about.
    members: Arc<Members>,
    denied_by: BTreeSet<ValidatorId>,
    /// Those that have refused its kind of receipt since anything was last saved.
    refused_by: BTreeSet<ValidatorId>,
    /// Whether it asks for page receipts, though compact ones were wanted.
    has_fallen_back: bool,
    /// Those that have not lied.
    hopeful: BTreeSet<ValidatorId>,
    /// See [`Saves::dead_end`](crate::Saves::dead_end).
    pub dead_end: Arc<OnceLock<Error>>,
    /// When an upload was last said to be arriving.
    pub uploaded_at: Arc<Mutex<Option<Instant>>>,
    /// The unsaved transactions that some validator was sent and has not refused.
    sent: RangeSet<u64>,
    /// Those that were sent again after that.
    resent: RangeSet<u64>,
    /// The unsaved transactions that have ever left. Refusals do not count here, since one says nothing
    /// of earlier sendings, and may be a lie.
    in_doubt: RangeSet<u64>,
    /// The node to which the last stream was opened.
    last_node: Option<NodeId>,
    /// Since when some of those have waited with no receipt for any.
    waiting_since: Instant,
    saved: mpsc::UnboundedSender<Result<Saved, Error>>,
    trouble: Arc<Mutex<Option<Error>>>,
}

impl Driver {
    pub fn new(
        validators: Validators,
        saved: mpsc::UnboundedSender<Result<Saved, Error>>,
        trouble: Arc<Mutex<Option<Error>>>,
    ) -> Self {
        let members = validators.epochs.members();
        let (now, candidates) = (Instant::now(), validators.candidates());
        Self {
            auditor: Auditor::new(members.committee.clone()),
            members,
            hopeful: BTreeSet::from_iter(candidates.clone()),
            dead_end: Arc::default(),
            uploaded_at: Arc::default(),
            router: Router::new(now, candidates, validators.options.retry_bytes),
            validators,
            streams: BTreeMap::new(),
            serial: 0,
            tasks: JoinSet::new(),
            denied_by: BTreeSet::new(),
            refused_by: BTreeSet::new(),
            has_fallen_back: false,
            sent: RangeSet::new(),
            resent: RangeSet::new(),
            in_doubt: RangeSet::new(),
            last_node: None,
            waiting_since: now,
            saved,
            trouble,
        }
    }

    pub async fn run(mut self, mut submitted: mpsc::UnboundedReceiver<Run>) {
        let (reporter, mut reports) = mpsc::channel(ANSWERS);
        let mut submitting = true;
        while submitting || !self.router.is_done() {
            let now = Instant::now();
            self.meet_newcomers(now);
            for command in self.router.poll(now) {
                if let Err(error) = self.perform(command, &reporter) {
                    let _ = self.saved.send(Err(self.ending(error)));
                    return;
                }
            }
            let deadline = self.router.deadline();
            tokio::select! {
                run = submitted.recv(), if submitting => match run {
                    Some(run) => self.router.submit(Instant::now(), run),
                    None => submitting = false,
                },
                Some(report) = reports.recv() => if let Err(error) = self.hear(report) {
                    let _ = self.saved.send(Err(self.ending(error)));
                    return;
                },
                () = tokio::time::sleep_until(deadline.unwrap_or(now).into()),
                    if deadline.is_some() => {}
                Some(_) = self.tasks.join_next() => {}
                () = self.saved.closed() => return,
            }
        }
    }

    fn meet_newcomers(&mut self, now: Instant) {
        if self.validators.epochs.newest() == self.members.epoch() {
            return;
        }
        let before = std::mem::replace(&mut self.members, self.validators.epochs.members());
        let holder = |it: &Members, seat| it.lists(seat).then(|| it.connection(seat).way().0);
        for seat in self.validators.candidates() {
            let source = NodeId(seat.0);
            if !self.router.knows(seat) || holder(&before, source) != holder(&self.members, source)
            {
                if self.validators.options.failover {
                    self.router.seated(now, seat);
                }
                self.hopeful.insert(seat);
                self.denied_by.remove(&seat);
                self.refused_by.remove(&seat);
            }
        }
    }

    /// A denial alone would tell the caller that nothing was submitted.
    fn ending(&self, denial: Error) -> Error {
        if self.in_doubt.is_empty() {
            return denial;
        }
        let after = Duration::from_millis(self.waiting_since.elapsed().as_millis() as u64);
        Error::Timeout { after, trouble: Some(Box::new(denial)) }
    }

    fn perform(&mut self, command: Command, reporter: &mpsc::Sender<Report>) -> Result<(), Error> {
        match command {
            Command::Open(validator) => {
                // Without failover the router's only route stands for home, which moves if its seat is removed.
                let seat = if self.validators.options.failover {
                    validator
                } else {
                    self.validators.home()
                };
                let connection = self.validators.connection(NodeId(seat.0));
                let node = connection.way().0;
                let is_other_node = self.last_node.replace(node).is_some_and(|last| last != node);
                // Only the node that was sent a transaction knows a retry of it.
                if is_other_node && !self.validators.options.failover && !self.sent.is_empty() {
                    return Err(Error::unavailable(validator, "its seat has changed hands"));
                }
                self.serial += 1;
                let (requests, feed) = Unsent::new();
                let (renewal, serial) =
                    (Renewal::new(self.validators.clone(), seat, connection), self.serial);
                let task =
                    self.tasks.spawn(relay(renewal, feed, validator, serial, reporter.clone()));
                self.streams.insert(validator, Stream { serial, requests, task });
            }
            Command::Send(validator, run) => {
                let Some(stream) = self.streams.get(&validator) else { return Ok(()) };
                if self.sent.overlaps(&run.numbers()) {
                    self.resent.insert(run.numbers());
                }
                self.sent.insert(run.numbers());
                if self.in_doubt.is_empty() {
                    self.waiting_since = Instant::now();
                }
                self.in_doubt.insert(run.numbers());
                stream.requests.push(SubmitRequest {
                    first: run.numbers().start,
                    transactions: run.transactions().to_vec(),
                    wish: Some(self.wish()),
                });
            }
            Command::Close(validator) => {
                if let Some(stream) = self.streams.remove(&validator) {
                    stream.task.abort();
                }
            }
        }
        Ok(())
    }

    fn wish(&self) -> ReceiptWish {
        let kind = match self.validators.options.receipts {
            Receipts::Compact if !self.has_fallen_back => ReceiptKind::Compact,
            Receipts::Compact | Receipts::Pages => ReceiptKind::Pages,
        };
        ReceiptWish { kind: kind.into() }
    }

    /// Fails only if no retry can help.
    fn hear(&mut self, (validator, serial, news): Report) -> Result<(), Error> {
        if self.streams.get(&validator).is_none_or(|stream| stream.serial != serial) {
            return Ok(());
        }
        let now = Instant::now();
        match news {
            News::Opened => {
                self.denied_by.remove(&validator);
                self.router.opened(now, validator);
            }
            News::Answer(outcome, committee) => {
                self.auditor.enter(committee);
                if let Err(lie) = self.handle_answer(now, validator, *outcome) {
                    let error = lie.by(validator);
                    if matches!(error, Error::OtherEpoch { .. }) {
                        return self.hear((validator, serial, News::Ended(error)));
                    }
                    self.router.lied(now, validator);
                    tracing::warn!(%error, "leaving a validator");
                    self.hopeful.remove(&validator);
                    if self.hopeful.is_empty() {
                        let _ = self.dead_end.set(error.clone());
                    }
                    *self.trouble.lock() = Some(error);
                }
            }
            News::Ended(error) => {
                self.streams.remove(&validator).inspect(|stream| stream.task.abort());
                self.router.broken(now, validator);
                let may_fall_back =
                    self.validators.options.falls_back_to_pages && !self.has_fallen_back;
                if matches!(error, Error::Refused { .. }) && may_fall_back {
                    self.has_fallen_back = true;
                } else if matches!(error, Error::Refused { .. }) {
                    self.refused_by.insert(validator);
                    if self.refused_by.len() >= self.validators.tries() {
                        return Err(error);
                    }
                }
                if matches!(error, Error::Denied { .. }) {
                    self.denied_by.insert(validator);
                    // Other firms' validators may admit only their own gateways, so give up only if
                    // home denies access too.
                    let home = self.denied_by.contains(&self.validators.home());
                    if home && self.denied_by.len() >= self.validators.tries() {
                        return Err(error);
                    }
                }
                tracing::debug!(%error, "a stream of submissions ended");
                *self.trouble.lock() = Some(error);
            }
        }
        Ok(())
    }

    fn handle_answer(
        &mut self,
        now: Instant,
        validator: ValidatorId,
        outcome: Outcome,
    ) -> Result<(), Lie> {
        match outcome {
            Outcome::Refused(refused) => {
                let numbers = self.answered_numbers(validator, refused.numbers)?;
                if self.router.owed(validator, numbers.clone()).is_some() {
                    self.sent.remove(numbers.clone());
                }
                self.router.refused(validator, numbers);
                *self.trouble.lock() = Some(Error::unavailable(validator, refused.reason));
            }
            Outcome::Window(window) => {
                self.router.window(now, validator, window);
                if window.bytes == 0 {
                    let why = "it is starting, recovering or halted";
                    *self.trouble.lock() = Some(Error::unavailable(validator, why));
                }
            }
            Outcome::Received(_) => {
                let longest = self.router.unaccepted(validator) / SLOWEST_BYTES_PER_S;
                if (now - self.waiting_since).as_secs() < longest as u64 {
                    *self.uploaded_at.lock() = Some(now);
                }
            }
            Outcome::Accepted(numbers) => self.router.accepted(now, validator, numbers.range()),
            Outcome::Compact(saved) => {
                let claims = self.claims(validator, saved.placements)?;
                let proven = self.auditor.compact(saved.log, &claims)?;
                self.deliver(now, validator, &claims, proven);
            }
            Outcome::Pages(saved) => {
                let claims = self.claims(validator, saved.placements)?;
                let proven = self.auditor.pages(saved.order, saved.pages, &claims)?;
                self.deliver(now, validator, &claims, proven);
            }
        }
        Ok(())
    }

    /// What a refusal or a receipt is about. The validator must have been sent all of it.
    fn answered_numbers(
        &self,
        validator: ValidatorId,
        numbers: Option<Numbers>,
    ) -> Result<Range<u64>, Lie> {
        let numbers = present(numbers, "numbers")?.range();
        let is_unsent =
            self.streams.get(&validator).is_some_and(|it| it.requests.overlaps(&numbers));
        if is_unsent { Err(Lie::Unasked) } else { Ok(numbers) }
    }

    /// Finds the bytes that `placements` are about. They must be in order, so that a liar cannot
    /// make work by naming the same transactions over and over.
    fn claims(
        &self,
        validator: ValidatorId,
        placements: Vec<Placement>,
    ) -> Result<Vec<Claim>, Lie> {
        let mut claims: Vec<Claim> = Vec::new();
        for placement in placements {
            let numbers = self.answered_numbers(validator, placement.numbers)?;
            if claims.last().is_some_and(|last| numbers.start < last.numbers.end) {
                return Err(Lie::Unasked);
            }
            let runs = self.router.owed(validator, numbers.clone()).ok_or(Lie::Unasked)?;
            let path = digests(&placement.path)?;
            claims.push(Claim { numbers, runs, index: placement.index, path });
        }
        if claims.is_empty() { Err(Lie::Unasked) } else { Ok(claims) }
    }

    fn deliver(&mut self, now: Instant, validator: ValidatorId, claims: &[Claim], proven: Proven) {
        let (slot, evidence) = proven;
        *self.trouble.lock() = None;
        self.refused_by.clear();
        self.waiting_since = now;
        let numbers = claims.iter().map(|claim| claim.numbers.clone());
        for run in self.router.saved(now, validator, numbers) {
            let numbers = run.numbers();
            let which = claims.partition_point(|claim| claim.numbers.end <= numbers.start);
            let index = claims[which].index + (numbers.start - claims[which].numbers.start) as u32;
            let (position, evidence) = (Position { slot, index }, evidence[which].clone());
            let resent = self.resent.overlaps(&numbers);
            self.sent.remove(numbers.clone());
            self.resent.remove(numbers.clone());
            self.in_doubt.remove(numbers.clone());
            let saved = Saved { numbers, position, validator, resent, run, evidence };
            let _ = self.saved.send(Ok(saved));
        }
    }
}

/// Opens one stream and reports all that comes of it.
async fn relay(
    renewal: Renewal,
    requests: impl futures::Stream<Item = SubmitRequest> + Send + 'static,
    validator: ValidatorId,
    serial: u64,
    reporter: mpsc::Sender<Report>,
) {
    let report = |news| reporter.send((validator, serial, news));
    let mut stub = renewal.stub();
    let error = match answered(validator, ATTEMPT_TIMEOUT, stub.submit(requests)).await {
        Err(error) => error,
        Ok(response) => {
            let mut answers = renewal.apply(response.into_inner(), acked).boxed();
            let _ = report(News::Opened).await;
            loop {
                match answers.next().await.unwrap_or(Err(Error::Stopped)) {
                    Ok((SubmitResponse { outcome: Some(outcome) }, committee)) => {
                        drop(report(News::Answer(outcome.into(), committee)).await)
                    }
                    // A later version may have other things to say.
                    Ok(_) => {}
                    Err(error) => break error,
                }
            }
        }
    };
    let _ = report(News::Ended(error)).await;
}

fn acked(answer: &mut SubmitResponse) -> Option<Acked<'_>> {
    match answer.outcome.as_mut()? {
        Outcome::Pages(saved) => saved.order.as_mut().map(Acked::Order),
        Outcome::Compact(saved) => Some(Acked::Fixed(&saved.log.as_ref()?.acks)),
        _ => None,
    }
}
