//! One application, which pays through its own gateway over gRPC.
//!
//! It follows docs/gateway.md. It keeps sending without waiting for answers. When its stream
//! breaks, it sends all that was not answered again, with the same keys. A payment is saved when the
//! application has that answer.
//!
//! It also sends the load's `resent_share` of its keys twice, by turns before and after their first
//! answer. Both answers must name the same position.
//!
//! If the load has a deadline, a payment may be called late instead. That must not come before the
//! deadline. In the end the application fetches the receipts of some of those, and checks them.
//!
//! `Submit` answers requests in their order, so a slow payment delays the answers of all later ones.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::channel::mpsc;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tidelog_core::{Account, Meaning, Position, Receipt, Slot, Timestamp};
use tidelog_gateway::api::gateway_client::GatewayClient;
use tidelog_gateway::api::{
    Outcome, Payment, Reason, State, SubmitRequest, SubmitResponse, TransactionRequest,
};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout_at};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};

use super::Scene;
use super::schedule::{MAX_GATHERED_BYTES, Schedule};
use super::tally::second;
use super::traffic::{Arrival, Source, Traffic, topic_name};
use crate::record::{Fate, Sum};

/// The most payments in one request.
const REQUEST_PAYMENTS: usize = 1000;
/// The wait between a stream that has broken and the next, and between retries of what was refused.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How far the log's time may be ahead of a right clock (rule T1).
const MOST_AHEAD: Duration = Duration::from_millis(500);
/// The errors after which a retry cannot help.
const FINAL: [Code; 6] = [
    Code::DataLoss,
    Code::InvalidArgument,
    Code::OutOfRange,
    Code::PermissionDenied,
    Code::Unauthenticated,
    Code::Unimplemented,
];

/// One call of `Submit`.
struct Call {
    requests: mpsc::UnboundedSender<Vec<Arrival>>,
    answers: BoxStream<'static, Result<SubmitResponse, Status>>,
    /// The requests that have no answer yet, oldest first. A payment's bytes follow from its label, so
    /// a backlog takes little memory.
    sent: VecDeque<Vec<Arrival>>,
}

struct Application<'a> {
    scene: &'a Scene,
    schedule: Schedule<'a>,
    gateway: GatewayClient<Channel>,
    account: Account,
    resent_share: f64,
    /// The deadline of a payment that is due as the load starts.
    first_deadline: Option<Timestamp>,
    /// For each second, the last payment that was due in it and was called late.
    late_samples: BTreeMap<usize, Arrival>,
    /// What is sent again shortly, because the gateway could not answer it or for `resent_share`.
    again: Vec<Arrival>,
    /// The first answers for keys that are sent twice, by their numbers, until the second ones come.
    /// A payment that was called late has no position.
    answered_once: HashMap<u32, Option<Position>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Resend {
    BeforeAnswer,
    AfterAnswer,
}

/// Pays all that `source` has to pay at the gateway at `address`, and returns when it is saved or
/// settling is over.
pub async fn pay(scene: &Scene, source: Source, address: SocketAddr) {
    let endpoint = Endpoint::try_from(format!("http://{address}")).expect("an address makes a URL");
    let gateway = GatewayClient::new(endpoint.connect_lazy());
    let load = &scene.stage.scenario.loads[source.load];
    let mut application = Application {
        scene,
        schedule: Schedule::new(scene, source),
        gateway,
        account: source.account.expect("a client with a gateway has an account"),
        resent_share: load.payments.map_or(0.0, |terms| terms.resent_share),
        first_deadline: load.deadline().map(|it| scene.start_time().plus(it)),
        late_samples: BTreeMap::new(),
        again: Vec::new(),
        answered_once: HashMap::new(),
    };
    if let Ok(Err(error)) = timeout_at(scene.deadline(), application.run()).await {
        let (load, node) = (&load.name, source.node);
        scene.fail(format!("an application of \"{load}\" at node {node}: {error:#}"));
    }
    application.schedule.finish();
}

impl Application<'_> {
    async fn run(&mut self) -> Result<()> {
        let mut call = self.call();
        let mut retries = interval(RETRY_PAUSE);
        retries.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while !(self.schedule.is_over() && call.sent.is_empty() && self.again.is_empty()) {
            tokio::select! {
                Some(arrivals) = self.schedule.next() => {
                    let is_resent = |it: &&Arrival| self.resend(it.label.number) == Some(Resend::BeforeAnswer);
                    let resent = Vec::from_iter(arrivals.iter().filter(is_resent));
                    self.again.extend(resent);
                    call.send(arrivals);
                }
                _ = retries.tick() => call.send(self.again.drain(..)),
                response = call.answers.next() => match response {
                    Some(Ok(response)) => self.take(&mut call, response.outcomes)?,
                    Some(Err(status)) if FINAL.contains(&status.code()) => {
                        bail!("its gateway refused it for good: {status}");
                    }
                    Some(Err(_)) | None => {
                        sleep(RETRY_PAUSE).await;
                        let unanswered = std::mem::replace(&mut call, self.call()).sent;
                        call.send(unanswered.into_iter().flatten());
                    }
                },
            }
        }
        for payment in std::mem::take(&mut self.late_samples).into_values() {
            self.check_receipt_of_late(payment).await?;
        }
        Ok(())
    }

    /// The receipt must verify, and show this payment in a block after its deadline. The checker
    /// then looks for the same in the log.
    async fn check_receipt_of_late(&mut self, payment: Arrival) -> Result<()> {
        let payment = payments(&self.scene.traffic, self.first_deadline, &[payment]).remove(0);
        let (key, access) = (&payment.key, &self.scene.stage.accesses.direct);
        let answer = loop {
            match self.gateway.get_transaction(TransactionRequest { key: key.clone() }).await {
                Ok(answer) => break answer.into_inner(),
                Err(status)
                    if status.code() == Code::NotFound || FINAL.contains(&status.code()) =>
                {
                    bail!("its gateway has no receipt for the late key {key}: {status}");
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        };
        let receipt: Receipt = serde_json::from_str(&answer.receipt)
            .with_context(|| format!("the late key {key} has no receipt"))?;
        let client = access.client(tidelog_client::Options::default())?;
        let cluster = client.look_for(|it| it.epoch() >= receipt.epoch()).await?;
        cluster.verify(&receipt).with_context(|| format!("the receipt of the late key {key}"))?;
        let (position, time) = (receipt.position(), receipt.slot_time());
        let sum = self.sum(&payment, position, Fate::Expired);
        let Meaning::Expired(account, envelope) = receipt.disclosed(&cluster.committee.id())?
        else {
            bail!("the receipt of {position} discloses no late payment under the key {key}");
        };
        let shown = Sum::of_envelope(position, account, &envelope, Fate::of(&envelope, time));
        ensure!(
            shown == sum,
            "the receipt of {position} does not show that the key {key} was late"
        );
        let mut tally = self.scene.tally.lock();
        tally.placed(self.scene.now_ms(), position, sum);
        Ok(())
    }

    fn sum(&self, payment: &Payment, position: Position, fate: Fate) -> Sum {
        let topics = payment.topics.iter().map(String::as_bytes);
        let deadline = Timestamp::try_from(payment.not_after_ms).ok().and_then(Timestamp::known);
        Sum::of_payment(position, self.account, payment.key.as_bytes(), topics, &payment.data)
            .by(deadline, fate)
    }

    fn call(&self) -> Call {
        let (requests, queued) = mpsc::unbounded::<Vec<Arrival>>();
        let (traffic, mut gateway) = (self.scene.traffic.clone(), self.gateway.clone());
        let deadline = self.first_deadline;
        let messages =
            queued.map(move |it| SubmitRequest { payments: payments(&traffic, deadline, &it) });
        let answers =
            async move { gateway.submit(messages).await.map(tonic::Response::into_inner) };
        let answers = stream::once(answers).try_flatten().boxed();
        Call { requests, answers, sent: VecDeque::new() }
    }

    /// When the key with this `number` is sent a second time, if it is.
    fn resend(&self, number: u32) -> Option<Resend> {
        let resent_among = |keys: u32| (f64::from(keys) * self.resent_share) as u32;
        let turn = resent_among(number);
        let when = [Resend::BeforeAnswer, Resend::AfterAnswer][turn as usize % 2];
        (resent_among(number + 1) > turn).then_some(when)
    }

    /// Takes the word that `payment` is saved at `position` or is late, and says whether that is news.
    fn is_first_answer(&mut self, payment: Arrival, position: Option<Position>) -> Result<bool> {
        let number = payment.label.number;
        let Some(when) = self.resend(number) else { return Ok(true) };
        if let Some(first) = self.answered_once.remove(&number) {
            ensure!(first == position, "its gateway put one key at {first:?} and at {position:?}");
            return Ok(false);
        }
        self.answered_once.insert(number, position);
        self.again.extend((when == Resend::AfterAnswer).then_some(payment));
        Ok(true)
    }

    fn take(&mut self, call: &mut Call, outcomes: Vec<Outcome>) -> Result<()> {
        let (mut saved, mut positions) = (Vec::new(), Vec::new());
        let request = call.sent.pop_front().filter(|request| request.len() == outcomes.len());
        let request = request.context("its gateway answered what was not asked")?;
        for (payment, outcome) in request.into_iter().zip(outcomes) {
            match outcome.state() {
                State::Saved => {
                    let position = Position { slot: Slot(outcome.slot), index: outcome.index };
                    if self.is_first_answer(payment, Some(position))? {
                        saved.push(payment);
                        positions.push(position);
                    }
                }
                State::Cancelled if outcome.reason() == Reason::Late => self.take_late(payment)?,
                State::Unavailable => self.again.push(payment),
                state => bail!("its gateway answered {state:?}: {}", outcome.detail),
            }
        }
        if saved.is_empty() {
            return Ok(());
        }
        let paid = payments(&self.scene.traffic, self.first_deadline, &saved);
        let sum = |(payment, position): (_, &Position)| self.sum(payment, *position, Fate::Counts);
        let sums: Vec<_> = paid.iter().zip(&positions).map(sum).collect();
        let mut tally = self.scene.tally.lock();
        // Read under the lock, so that the tally's times never run backwards.
        let now_ms = self.scene.now_ms();
        let due_ms = saved.iter().map(|payment| payment.label.due_ms);
        tally.saved(self.schedule.group, None, now_ms, due_ms);
        positions.into_iter().zip(sums).for_each(|(at, sum)| tally.placed(now_ms, at, sum));
        Ok(())
    }

    fn take_late(&mut self, payment: Arrival) -> Result<()> {
        let (label, group) = (payment.label, self.schedule.group);
        let deadline = deadline_of(self.first_deadline, &payment);
        let deadline =
            deadline.context("its gateway called a payment late that has no deadline")?;
        let now = self.scene.start_time().plus(self.scene.stage.start.elapsed());
        ensure!(
            deadline <= now.plus(MOST_AHEAD),
            "its gateway said at {now} that {deadline} had passed"
        );
        if self.is_first_answer(payment, None)? {
            self.late_samples.insert(second(label.due_ms), payment);
            let key = self.scene.traffic.key(label);
            self.scene.tally.lock().expired(group, &key, label.due_ms);
        }
        Ok(())
    }
}

impl Call {
    fn send(&mut self, payments: impl IntoIterator<Item = Arrival>) {
        let mut payments = payments.into_iter().peekable();
        while payments.peek().is_some() {
            let (mut request, mut bytes) = (Vec::new(), 0);
            while request.len() < REQUEST_PAYMENTS
                && bytes < MAX_GATHERED_BYTES
                && let Some(payment) = payments.next()
            {
                bytes += payment.bytes;
                request.push(payment);
            }
            self.sent.push_back(request.clone());
            // If the stream has broken, its answers end too, and these are then sent again.
            self.requests.unbounded_send(request).ok();
        }
    }
}

fn deadline_of(first_deadline: Option<Timestamp>, arrival: &Arrival) -> Option<Timestamp> {
    Some(first_deadline?.plus(Duration::from_millis(arrival.label.due_ms.into())))
}

fn payments(
    traffic: &Traffic,
    first_deadline: Option<Timestamp>,
    arrivals: &[Arrival],
) -> Vec<Payment> {
    let payment = |(data, arrival): (_, &Arrival)| Payment {
        key: traffic.key(arrival.label),
        topics: traffic.topic(arrival.label).map(topic_name).into_iter().collect(),
        data,
        not_after_ms: deadline_of(first_deadline, arrival).map_or(0, Timestamp::millis),
        to: Vec::new(),
    };
    traffic.make(arrivals).into_iter().zip(arrivals).map(payment).collect()
}
