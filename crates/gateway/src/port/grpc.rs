//! The service of `proto/tidelog/gateway/v1/gateway.proto`, with standard health and reflection.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use tidelog_client::Select;
use tidelog_core::{Position, Receipt, Slot, Timestamp};
use tidelog_listener::Charge;
use tidelog_listener::grpc::{
    SMALL_REQUEST_BYTES, decode, encode, only_bytes, only_message, respond, respond_encoded,
    respond_with,
};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;

use super::health::Health;
use super::intake::{self, without_position};
use super::listener::{Permit, require};
use super::recorder::refuse;
use super::room::{check_room, check_room_for_receipt, wait_for_room};
use super::shared::Shared;
use crate::Refusal;
use crate::api::gateway_server::SERVICE_NAME;
use crate::api::{self, DESCRIPTORS};
use crate::audit::{Fate, Subject, Trail};
use crate::driver::Sequence;
use crate::payments::{Payments, Status};
use crate::proofs::PROOF_BYTES;
use crate::reads::{self, Cursor, PAUSE_AFTER, Page, Start, Wanted};
use crate::rights::Right;

/// The entries of one page. gRPC's libraries take messages of up to 4 MiB by default.
const PAGE_BYTES: usize = tidelog_chain::GRPC_PAGE_BYTES;

pub fn routes(shared: Arc<Shared>) -> axum::Router {
    let schemas = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(DESCRIPTORS)
    };
    let (method, built) = (|name| format!("/{SERVICE_NAME}/{name}"), "the schemas were compiled");
    let methods = axum::Router::new()
        .route(
            &method("Submit"),
            post(|shared, permit, trail, call| submit(shared, permit, trail, call, None)),
        )
        .route(
            &method("SubmitInOrder"),
            post(|shared, permit, trail, call| {
                submit(shared, permit, trail, call, Some(Sequence::default()))
            }),
        )
        .route(&method("GetTransaction"), post(get_transaction))
        .route(&method("CancelTransaction"), post(cancel_transaction))
        .route(&method("GetHandovers"), post(get_handovers))
        .route(&method("Read"), post(read))
        .route(&method("GetReceipt"), post(get_receipt))
        .route(&method("GetStatement"), post(get_statement))
        .route(&method("Verify"), post(verify))
        .route(&method("{*other}"), post(async || Failed(Refusal::Method)))
        .with_state(shared.clone());
    let limit = SMALL_REQUEST_BYTES;
    Routes::from(methods)
        .add_service(HealthServer::new(Health(shared)).max_decoding_message_size(limit))
        .add_service(schemas().build_v1().expect(built).max_decoding_message_size(limit))
        .add_service(schemas().build_v1alpha().expect(built).max_decoding_message_size(limit))
        .into_axum_router()
}

async fn submit(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    Extension(trail): Extension<Trail>,
    call: Request,
    sequence: Option<Sequence>,
) -> Result<Response, Failed> {
    require(&permit, Right::Pay)?;
    check_cluster(&shared, &call)?;
    let place = permit.role().streams.try_charge(1).ok_or(Refusal::Busy)?;
    Ok(respond(intake::respond_to(
        call.into_body(),
        shared.payments_of(&permit)?.clone(),
        trail,
        place,
        sequence,
    )))
}

fn check_cluster(shared: &Shared, call: &Request) -> Result<(), Refusal> {
    let own = shared.cluster_id().to_string();
    if call.headers().get_all(api::CLUSTER_METADATA).iter().any(|meant| *meant != own) {
        let problem = format!(
            "these payments are meant for another cluster than this gateway's, which is {own}; \
             send them to a gateway of that cluster"
        );
        return Err(Refusal::Invalid(problem));
    }
    Ok(())
}

async fn get_transaction(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Result<Response, Failed> {
    require(&permit, Right::Pay)?;
    let api::TransactionRequest { key } = only_message(permit.messages(body)).await?;
    let payments = &shared.payments_of(&permit)?;
    transaction(payments, &permit, &payments.status(&key).await?)
}

async fn cancel_transaction(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    Extension(trail): Extension<Trail>,
    call: Request,
) -> Result<Response, Failed> {
    require(&permit, Right::Pay)?;
    check_cluster(&shared, &call)?;
    let api::TransactionRequest { key } = only_message(permit.messages(call.into_body())).await?;
    let payments = &shared.payments_of(&permit)?;
    let subject = trail.subject(|| Subject::cancellation(&key));
    let cancel = async {
        trail.receive(&subject).await?;
        let status = payments.cancel(&key).await?;
        let fate = subject.as_ref().map(|_| Extension(Fate::of_status(&status)));
        Ok::<_, Failed>((fate, transaction(payments, &permit, &status)?))
    };
    let answer = cancel.await;
    Ok((subject.map(Extension), answer).into_response())
}

fn transaction(payments: &Payments, permit: &Permit, status: &Status) -> Result<Response, Failed> {
    status.receipt().map_or(Ok(()), |it| check_room_for_receipt(permit, it))?;
    let outcome = match status {
        Status::Pending => without_position(api::State::Pending, String::new()),
        Status::Saved(receipt) => intake::saved(receipt.position(), false),
        Status::Cancelled(reason, _) => intake::cancelled(*reason),
    };
    Ok(respond_with(api::Transaction {
        outcome: Some(outcome),
        receipt: status.receipt().map(json).unwrap_or_default(),
        time: status.time().unwrap_or_default(),
        not_after: status.not_after().unwrap_or_default(),
        readers: status.readers(&payments.readers),
    }))
}

fn json(receipt: &Receipt) -> String {
    serde_json::to_string(receipt).expect("a receipt can be JSON")
}

async fn get_receipt(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Result<Response, Failed> {
    require(&permit, Right::Read)?;
    let api::ReceiptRequest { slot, index } = only_message(permit.messages(body)).await?;
    let _turn = permit.role().begin_proof().await?;
    let receipt = shared.proofs.receipt(Position { slot: Slot(slot), index }).await?;
    check_room_for_receipt(&permit, &receipt)?;
    Ok(respond_with(api::Receipt { json: json(&receipt) }))
}

async fn get_statement(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Result<Response, Failed> {
    require(&permit, Right::Read)?;
    let api::StatementRequest { topic, since, until } = only_message(permit.messages(body)).await?;
    let period = time("since", &since)?..time("until", &until)?;
    wait_for_room(&permit).await?;
    let parts = shared.proofs.statement(topic, period, permit.role().begin_read()?).await?;
    Ok(respond(parts.map_ok(|text| api::StatementPart { text })))
}

async fn verify(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Result<Response, Failed> {
    require(&permit, Right::Read)?;
    let api::VerifyRequest { proof, sealed } =
        decode(only_bytes(permit.messages(body), PROOF_BYTES).await?)?;
    let turn = permit.role().begin_proof().await?;
    wait_for_room(&permit).await?;
    let verdict = shared.proofs.verify(proof, sealed, turn).await?;
    Ok(respond_with(api::Verdict { json_lines: verdict.lines }))
}

fn time(name: &str, text: &str) -> Result<Timestamp, Refusal> {
    text.parse().map_err(|why| Refusal::Invalid(format!("`{name}`: {why}")))
}

async fn get_handovers(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Result<Response, Failed> {
    let api::HandoversRequest { after } = only_message(permit.messages(body)).await?;
    check_room(&permit)?;
    let (epoch, tables) = shared.handovers(after);
    Ok(respond_with(api::Handovers { epoch, tables: first_page(&tables).into() }))
}

/// As many whole `[[handover]]` tables as gRPC's libraries take by default. No single one is larger.
fn first_page(tables: &str) -> &str {
    let ends = tables.match_indices("\n[[handover]]").map(|(at, _)| at).chain([tables.len()]);
    &tables[..ends.filter(|end| *end <= PAGE_BYTES).max().unwrap_or(0)]
}

async fn read(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Result<Response, Failed> {
    require(&permit, Right::Read)?;
    let api::ReadRequest {
        from,
        limit,
        topic,
        follow,
        current,
        parts,
        from_index,
        unsigned,
        since,
        until,
        payer,
        start,
    } = only_message(permit.messages(body)).await?;
    let topic = (!topic.is_empty()).then(|| topic.into());
    let time = |name, text: String| (!text.is_empty()).then(|| time(name, &text)).transpose();
    let (since, until) = (time("since", since)?, time("until", until)?);
    let start = match (api::Start::try_from(start), from, from_index) {
        (Ok(api::Start::Unspecified), ..) => Start::At(Slot(from)),
        (Ok(api::Start::Oldest), 0, 0) => Start::Oldest,
        (Ok(api::Start::Latest), 0, 0) => Start::Latest,
        _ => return Err(Refusal::Invalid("give either `from` or a known `start`".into()).into()),
    };
    let _place = permit.role().begin_read()?;
    let from = shared.reads.slot_of(start).await?;
    let select = Select { from, since, until, topic, follow, current, unsigned, verify: true };
    let wanted = Wanted { select, payer: (!payer.is_empty()).then_some(payer) };
    // An application that stops reading then holds up no connection but this read's own.
    let cursor = shared.reads.open(&shared.reads.client.separate(), wanted, from_index)?;
    let remaining = if limit == 0 { u64::MAX } else { limit };
    let read = Read {
        cursor,
        remaining,
        takes_parts: parts,
        follows: follow,
        has_begun: false,
        end: None,
        unsent: VecDeque::new(),
        shared,
        permit,
        _place,
    };
    // A stream is not polled while its application is slow, so only a task can notice that. It ends with the stream.
    let (sender, pages) = mpsc::channel(1);
    let task = JoinSet::from_iter([read.run(sender)]);
    Ok(respond_encoded(stream::unfold((pages, task), async |(mut pages, task)| {
        // The connection charges a page from here on.
        let page = pages.recv().await?.map(|(page, _charge)| page);
        Some((page, (pages, task)))
    })))
}

struct Read {
    cursor: Cursor,
    remaining: u64,
    takes_parts: bool,
    follows: bool,
    has_begun: bool,
    /// Where it would have ended when it was first paused. A slow read could otherwise chase the log for ever.
    end: Option<Slot>,
    /// Encoded pages. The application may be slow to take them, and as entries they could take ten times as much.
    unsent: VecDeque<(Bytes, Charge)>,
    shared: Arc<Shared>,
    permit: Permit,
    _place: Charge,
}

impl Read {
    async fn run(mut self, pages: mpsc::Sender<Result<(Bytes, Charge), Refusal>>) {
        let answers = self.permit.answers().clone();
        while self.wants_more() && !self.end.is_some_and(|end| self.cursor.has_reached(end)) {
            drop(self.wait_for_application(pages.reserve()).await);
            drop(self.wait_for_application(answers.charge(0)).await);
            match self.cursor.advance().await {
                Ok(true) => self.encode_all(),
                Ok(false) => return,
                Err(refusal) => return drop(pages.send(Err(refusal)).await),
            }
            self.has_begun = true;
            while let Some(page) = self.unsent.pop_front() {
                drop(self.wait_for_application(pages.send(Ok(page))).await);
            }
        }
    }

    async fn wait_for_application<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        if let Ok(outcome) = timeout(PAUSE_AFTER, &mut wait).await {
            return outcome;
        }
        let prefix = self.cursor.pause();
        self.end = self.end.or((self.has_begun && !self.follows).then_some(prefix));
        wait.await
    }

    fn wants_more(&self) -> bool {
        self.remaining > 0 || self.cursor.is_inside_batch()
    }

    /// Makes pages of what the cursor has read, and at least one.
    fn encode_all(&mut self) {
        loop {
            let page = encode(&self.page());
            let charge = self.permit.answers().overdraw(page.len());
            self.unsent.push_back((page, charge));
            if !(self.cursor.has_advanced() && self.wants_more()) {
                return;
            }
        }
    }

    fn page(&mut self) -> api::Page {
        let Page { entries, unreadable, next, retrieved, current } =
            self.cursor.page_within(self.remaining.max(1), PAGE_BYTES, self.takes_parts);
        self.remaining = self.remaining.saturating_sub((entries.len() + unreadable.len()) as u64);
        self.shared.metrics.entries_read.inc_by(entries.len() as u64);
        let entries = reads::with_times(&entries).map(|(entry, time)| {
            let (payer, key) = reads::payer_and_key(entry).unwrap_or_default();
            let (slot, index) = (entry.position.slot.0, entry.position.index);
            api::Entry {
                slot,
                index,
                data: entry.data(),
                topics: reads::topics(entry),
                payer,
                key,
                time: time.unwrap_or_default(),
                account: entry.account().map(|it| it.0.into()),
                not_after: entry.not_after().map(|it| it.to_string()).unwrap_or_default(),
                disclosure: entry.disclosure().map(|it| it.to_string()).unwrap_or_default(),
            }
        });
        let unreadable = reads::with_times(&unreadable).map(|(it, time)| api::Unreadable {
            slot: it.position.slot.0,
            index: it.position.index,
            time: time.unwrap_or_default(),
            payer: it.payer().unwrap_or_default().into(),
            account: it.account().map_or(0, |it| it.0.into()),
            topics: reads::topics(it),
            reason: it.reason().map_or("", |it| it.name()).into(),
        });
        api::Page {
            entries: entries.collect(),
            unreadable: unreadable.collect(),
            next: next.slot.0,
            next_index: next.index,
            retrieved: retrieved.0,
            current,
        }
    }
}

/// A refusal before the first message.
struct Failed(Refusal);

impl<T: Into<Refusal>> From<T> for Failed {
    fn from(why: T) -> Self {
        Self(why.into())
    }
}

impl IntoResponse for Failed {
    fn into_response(self) -> Response {
        refuse(self.0, true)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn handovers_beyond_4_mib_are_left_to_the_next_call() {
        let table = format!("\n[[handover]]\nepoch = 1\nproof = \"{}\"\n", "A".repeat(56_000));
        for (epochs, sent) in [(0, 0), (3, 3), (74, 74), (75, 74), (200, 74)] {
            assert!(super::first_page(&table.repeat(epochs)) == table.repeat(sent), "of {epochs}");
        }
    }
}
