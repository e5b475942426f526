//! One application, which pays through its own gateway over gRPC.
//!
//! It follows docs/gateway.md. It keeps sending without waiting for answers. When its stream
//! breaks, it sends all that was not answered again, with the same keys. When a payment has expired,
//! it pays under a new key. A payment is saved when the application has that answer.
//!
//! `Submit` answers requests in their order, so a slow payment delays the answers of all later ones.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::channel::mpsc;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tidelog_core::{Position, Slot};
use tidelog_gateway::api::gateway_client::GatewayClient;
use tidelog_gateway::api::{Outcome, Payment, State, SubmitRequest, SubmitResponse};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout_at};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};

use super::Scene;
use super::schedule::{MAX_GATHERED_BYTES, Schedule};
use super::traffic::{Arrival, Source, Traffic, topic_name};
use crate::record::Sum;

/// The most payments in one request.
const REQUEST_PAYMENTS: usize = 1000;
/// The wait between a stream that has broken and the next, and between retries of what was refused.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// The errors after which a retry cannot help.
const FINAL: [Code; 6] = [
    Code::DataLoss,
    Code::InvalidArgument,
    Code::OutOfRange,
    Code::PermissionDenied,
    Code::Unauthenticated,
    Code::Unimplemented,
];

/// A payment that is still to be saved. Its bytes follow from this, so a backlog takes little memory.
#[derive(Clone, Copy)]
struct Order {
    arrival: Arrival,
    /// How often it has expired.
    expiries: u16,
}

/// One call of `Submit`.
struct Call {
    requests: mpsc::UnboundedSender<Vec<Order>>,
    answers: BoxStream<'static, Result<SubmitResponse, Status>>,
    /// The requests that have no answer yet, oldest first.
    sent: VecDeque<Vec<Order>>,
}

struct Application<'a> {
    scene: &'a Scene,
    schedule: Schedule<'a>,
    gateway: GatewayClient<Channel>,
    /// What the gateway could not answer, and is sent again shortly.
    refused: Vec<Order>,
}

/// Pays all that `source` has to pay at the gateway at `address`, and returns when it is saved or
/// settling is over.
pub async fn pay(scene: &Scene, source: Source, address: SocketAddr) {
    let endpoint = Endpoint::try_from(format!("http://{address}")).expect("an address makes a URL");
    let gateway = GatewayClient::new(endpoint.connect_lazy());
    let mut application =
        Application { scene, schedule: Schedule::new(scene, source), gateway, refused: Vec::new() };
    if let Ok(Err(error)) = timeout_at(scene.deadline(), application.run()).await {
        let (load, node) = (&scene.stage.scenario.loads[source.load].name, source.node);
        scene.fail(format!("an application of \"{load}\" at node {node}: {error:#}"));
    }
    application.schedule.finish();
}

impl Application<'_> {
    async fn run(&mut self) -> Result<()> {
        let mut call = self.call();
        let mut retries = interval(RETRY_PAUSE);
        retries.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while !(self.schedule.is_over() && call.sent.is_empty() && self.refused.is_empty()) {
            tokio::select! {
                Some(arrivals) = self.schedule.next() => {
                    call.send(arrivals.into_iter().map(|arrival| Order { arrival, expiries: 0 }));
                }
                _ = retries.tick() => call.send(self.refused.drain(..)),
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
        Ok(())
    }

    fn call(&self) -> Call {
        let (requests, queued) = mpsc::unbounded::<Vec<Order>>();
        let (traffic, mut gateway) = (self.scene.traffic.clone(), self.gateway.clone());
        let messages = queued.map(move |it| SubmitRequest { payments: payments(&traffic, &it) });
        let answers =
            async move { gateway.submit(messages).await.map(tonic::Response::into_inner) };
        let answers = stream::once(answers).try_flatten().boxed();
        Call { requests, answers, sent: VecDeque::new() }
    }

    fn take(&mut self, call: &mut Call, outcomes: Vec<Outcome>) -> Result<()> {
        let (mut saved, mut positions) = (Vec::new(), Vec::new());
        let orders = call.sent.pop_front().filter(|orders| orders.len() == outcomes.len());
        let orders = orders.context("its gateway answered what was not asked")?;
        for (order, outcome) in orders.into_iter().zip(outcomes) {
            match outcome.state() {
                State::Saved => {
                    saved.push(order);
                    positions.push(Position { slot: Slot(outcome.slot), index: outcome.index });
                }
                State::Expired => {
                    let expiries =
                        order.expiries.checked_add(1).context("a payment always expires")?;
                    call.send([Order { expiries, ..order }]);
                }
                State::Unavailable => self.refused.push(order),
                state => bail!("its gateway answered {state:?}: {}", outcome.detail),
            }
        }
        if saved.is_empty() {
            return Ok(());
        }
        let sum = |(payment, position): (Payment, &Position)| {
            let topics = payment.topics.iter().map(String::as_str);
            Sum::of_answer(*position, payment.key.as_bytes(), topics, &payment.data)
        };
        let sums: Vec<_> =
            payments(&self.scene.traffic, &saved).into_iter().zip(&positions).map(sum).collect();
        let mut tally = self.scene.tally.lock();
        // Read under the lock, so that the tally's times never run backwards.
        let now_ms = self.scene.now_ms();
        let due_ms = saved.iter().map(|order| order.arrival.label.due_ms);
        tally.saved(self.schedule.group, None, now_ms, due_ms);
        positions.into_iter().zip(sums).for_each(|(at, sum)| tally.placed(now_ms, at, sum));
        Ok(())
    }
}

impl Call {
    fn send(&mut self, orders: impl IntoIterator<Item = Order>) {
        let mut orders = orders.into_iter().peekable();
        while orders.peek().is_some() {
            let (mut request, mut bytes) = (Vec::new(), 0);
            while request.len() < REQUEST_PAYMENTS
                && bytes < MAX_GATHERED_BYTES
                && let Some(order) = orders.next()
            {
                bytes += order.arrival.bytes;
                request.push(order);
            }
            self.sent.push_back(request.clone());
            // If the stream has broken, its answers end too, and these are then sent again.
            self.requests.unbounded_send(request).ok();
        }
    }
}

fn payments(traffic: &Traffic, orders: &[Order]) -> Vec<Payment> {
    let arrivals: Vec<_> = orders.iter().map(|order| order.arrival).collect();
    let payment = |(data, order): (_, &Order)| Payment {
        key: traffic.key(order.arrival.label, order.expiries),
        topics: traffic.topic(order.arrival.label).map(topic_name).into_iter().collect(),
        data,
    };
    traffic.make(&arrivals).into_iter().zip(orders).map(payment).collect()
}
