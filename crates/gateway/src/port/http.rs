//! The HTTP/JSON routes. docs/gateway.md describes them for people, and `openapi.json` for programs.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, RawQuery, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Extension, Json};
use futures::{StreamExt, stream};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde_json::{Value, json};
use tidelog_core::{MAX_TRANSACTION_BYTES, Position, Receipt, Slot, Timestamp};
use tidelog_listener::problem_with;
use tidelog_verdict::is_statement;
use tokio::time::timeout;

use super::http_reads;
use super::key_state::{ANSWER_WAIT, state_of};
use super::listener::{Permit, require};
use super::parameters::Parameters;
use super::room::{
    check_room, check_room_for_receipt, parts, peek, receive, up_to, wait_for_room,
    with_room_for_payment,
};
use super::shared::Shared;
use crate::Refusal;
use crate::audit::{Fate, Subject, Trail};
use crate::key_header::idempotency_key;
use crate::payments::{Payments, Reason, SharedProof, Status, Wait};
use crate::proofs::{Proof, RECEIPT_BYTES, START_BYTES, VERDICT_BYTES, Verdict};
use crate::rights::Right;

const JSON_LINES: &str = "application/x-ndjson";
/// The header in which an answer names its key, with all but the unreserved characters of RFC 3986 percent-encoded.
const KEY_HEADER: &str = "tidelog-key";
const DEADLINE_HEADER: &str = "tidelog-not-after";
const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const OPENAPI: &str = include_str!("../../openapi.json");

fn described_routes() -> [(&'static str, MethodRouter<Arc<Shared>>); 11] {
    [
        ("/v1/transactions", post(submit).get(transaction_in_query).delete(transaction_in_query)),
        ("/v1/transactions/{*key}", get(transaction_in_path).delete(transaction_in_path)),
        ("/v1/log", get(http_reads::read)),
        ("/v1/receipts/{slot}/{index}", get(receipt)),
        ("/v1/statements", get(statement)),
        ("/v1/verify", post(verify)),
        ("/v1/handovers", get(handovers)),
        ("/livez", get(async || "alive\n")),
        ("/readyz", get(readyz)),
        ("/metrics", get(metrics)),
        ("/openapi.json", get(async || ([(header::CONTENT_TYPE, "application/json")], OPENAPI))),
    ]
}

pub fn routes(shared: Arc<Shared>) -> axum::Router {
    let lost = async || lost_key();
    described_routes()
        .into_iter()
        .fold(axum::Router::new(), |all, (path, route)| all.route(path, route))
        .route("/v1/transactions/", get(lost).delete(lost))
        .route("/v1/", get(lost).delete(lost))
        .method_not_allowed_fallback(async || Refusal::Method)
        .with_state(shared)
}

/// What has become of a key.
#[derive(Serialize)]
struct Transaction<'a> {
    /// The answer to a payment that is saved has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<&'static str>,
    #[serde(flatten)]
    position: Option<Position>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<Reason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    not_after: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    readers: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt: Option<&'a Receipt>,
}

impl<'a> Transaction<'a> {
    fn new(payments: &Payments, status: &'a Status) -> Self {
        let (state, position, reason) = match status {
            Status::Pending => ("pending", None, None),
            Status::Saved(receipt) => ("saved", Some(receipt.position()), None),
            Status::Cancelled(reason, _) => ("cancelled", None, Some(*reason)),
        };
        let (time, not_after, receipt) = (status.time(), status.not_after(), status.receipt());
        let readers = status.readers(&payments.readers);
        Self { state: Some(state), position, reason, time, not_after, readers, receipt }
    }
}

async fn submit(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    Extension(trail): Extension<Trail>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let body = parts(if_allowed(&permit, Right::Pay, body).await?);
    let (data, room) = receive(body, MAX_TRANSACTION_BYTES, &permit.role().bodies).await?;
    let payments = shared.payments_of(&permit)?;
    let key = idempotency_key(&headers, |text| payments.is_earlier_key(text))?;
    let attempt = trail.attempt(trail.subject(|| Subject::payment(&key, &data)));
    let draft = Parameters::new(query, &["to", "topic"]).and_then(|query| {
        payments.draft(&key, (&query.all("to"), &query.all("topic")), &data, not_after(&headers)?)
    });
    drop((data, headers));
    let draft = match draft {
        Ok(draft) => draft,
        Err(refusal) => return Ok((Extension(attempt), refusal).into_response()),
    };

    let pay = async {
        attempt.receive([true]).await?;
        let proof = SharedProof::default();
        let mut accepted = payments.accept(vec![draft], Wait::Briefly, None, &proof).await?;
        payments.compare(std::slice::from_mut(&mut accepted)).await;
        drop(room);
        let outcome = payments.outcomes(accepted).await?.remove(0).map_err(|refusal| *refusal)?;
        let status = payments.status_after(&key, outcome).await?;
        let reason = match status {
            Status::Pending => return Err(Refusal::Timeout),
            Status::Saved(_) => None,
            Status::Cancelled(reason, _) => Some(reason),
        };
        let answer = with_room_for_payment(&permit, status.receipt(), || {
            let answer = Transaction::new(payments, &status);
            let Some(reason) = reason else {
                return Json(Transaction { state: None, ..answer }).into_response();
            };
            let Value::Object(members) = json!(answer) else { unreachable!("it has fields") };
            problem_with(StatusCode::GONE, reason.detail(), members)
        });
        // It has its outcome, so the refusal must not say that nothing was done.
        let answer = answer.map_err(|_| Refusal::Timeout)?;
        Ok((Extension(Fate::of_status(&status)), exposure(payments, &status), answer))
    };
    let answer = timeout(ANSWER_WAIT, pay).await.unwrap_or(Err(Refusal::Timeout));
    Ok((Extension(attempt), about(&key, answer)).into_response())
}

async fn if_allowed(permit: &Permit, right: Right, body: Body) -> Result<Body, Refusal> {
    if let Err(refusal) = require(permit, right) {
        // A client that is still sending would see a broken connection, and not the refusal.
        let _ = permit.messages(body).discard().await;
        return Err(refusal);
    }
    Ok(body)
}

/// The deadline of the payment that has these `headers`, if it has one.
fn not_after(headers: &HeaderMap) -> Result<Option<Timestamp>, Refusal> {
    let mut values = headers.get_all(DEADLINE_HEADER).iter();
    let Some(value) = values.next() else { return Ok(None) };
    let text = value.to_str().ok().filter(|_| values.next().is_none());
    let problem = "`Tidelog-Not-After` must be one time in RFC 3339, with its seconds and its zone, \
                   as in 2027-01-09T23:14:12.000Z";
    let time = text.and_then(|it| Timestamp::parse_deadline(it).ok());
    time.map(Some).ok_or_else(|| Refusal::Invalid(problem.into()))
}

/// Only one gateway knows this, so it is no part of the body, which is the same at all.
fn exposure(payments: &Payments, status: &Status) -> Option<[(&'static str, &'static str); 1]> {
    status.is_exposed(&payments.exposure).then_some([("tidelog-exposed", "true")])
}

/// Names the `key` in its `answer`, so that a client can tell that from another server's, and from one about a key
/// that a proxy has rewritten.
fn about(key: &str, answer: Result<impl IntoResponse, Refusal>) -> Response {
    ([(KEY_HEADER, utf8_percent_encode(key, ENCODED).to_string())], answer).into_response()
}

async fn transaction_in_query(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    Extension(trail): Extension<Trail>,
    method: Method,
    RawQuery(query): RawQuery,
) -> Result<Response, Refusal> {
    require(&permit, Right::Pay)?;
    // An answer about the other key would call a paid one unknown, or cancelled.
    if query.as_deref().is_some_and(|it| it.contains('+')) {
        let problem = "a `+` in the query can mean itself or a space, and so names two keys; \
                       write `%2B` for a plus sign, and `%20` for a space";
        return Err(Refusal::Invalid(problem.into()));
    }
    let key = Parameters::new(query, &["key"])?.one::<String>("key")?.ok_or_else(lost_key)?;
    Ok(transaction(&shared, &permit, &trail, &method, &key).await)
}

async fn transaction_in_path(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    Extension(trail): Extension<Trail>,
    method: Method,
    uri: Uri,
    key: Result<Path<String>, PathRejection>,
) -> Result<Response, Refusal> {
    require(&permit, Right::Pay)?;
    let Path(key) = key.map_err(|error| Refusal::Invalid(error.body_text()))?;
    // A proxy that decodes slashes also merges them, and so turns one key into another.
    if uri.path().strip_prefix("/v1/transactions/").is_some_and(|it| it.contains('/')) {
        let problem = "the key has a slash that is not percent-encoded, so a proxy may have changed it; \
                       name it as in `/v1/transactions?key=K`";
        return Err(Refusal::Invalid(problem.into()));
    }
    Ok(transaction(&shared, &permit, &trail, &method, &key).await)
}

/// What has become of `key`, which the method `DELETE` cancels first.
async fn transaction(
    shared: &Shared,
    permit: &Permit,
    trail: &Trail,
    method: &Method,
    key: &str,
) -> Response {
    let attempt = (method == Method::DELETE).then(|| trail.attempt([Subject::cancellation(key)]));
    let answer = async {
        let payments = shared.payments_of(permit)?;
        let status = state_of(payments, key, attempt.as_ref()).await?;
        let fate = attempt.as_ref().map(|_| Extension(Fate::of_status(&status)));
        let body = || Json(Transaction::new(payments, &status)).into_response();
        let body = with_room_for_payment(permit, status.receipt(), body)?;
        Ok((fate, exposure(payments, &status), body).into_response())
    };
    let answer = about(key, answer.await);
    (attempt.map(Extension), answer).into_response()
}

/// Many HTTP libraries resolve the keys `.` and `..` in a path. A 404 would call those keys unknown.
fn lost_key() -> Refusal {
    Refusal::Invalid("the URL names no key; name it as in `/v1/transactions?key=K`".into())
}

async fn receipt(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    position: Result<Path<(u64, u32)>, PathRejection>,
) -> Result<Json<Receipt>, Refusal> {
    require(&permit, Right::Read)?;
    let Path((slot, index)) = position.map_err(|error| Refusal::Invalid(error.body_text()))?;
    let _turn = permit.role().begin_proof().await?;
    let receipt = shared.proofs_of(&permit).receipt(Position { slot: Slot(slot), index }).await?;
    check_room_for_receipt(&permit, &receipt).map(|()| Json(receipt))
}

async fn statement(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, Refusal> {
    require(&permit, Right::Read)?;
    let query = Parameters::new(query, &["topic", "since", "until"])?;
    let (Some(topic), Some(since), Some(until)) =
        (query.one("topic")?, query.time("since")?, query.time("until")?)
    else {
        return Err(Refusal::Invalid("a statement needs `topic`, `since` and `until`".into()));
    };
    let parts = shared.statement(&permit, topic, since..until).await?;
    Ok(([(header::CONTENT_TYPE, JSON_LINES)], Body::from_stream(parts)))
}

async fn verify(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    RawQuery(query): RawQuery,
    body: Body,
) -> Result<impl IntoResponse, Refusal> {
    let announced = body.size_hint().lower();
    let body = parts(if_allowed(&permit, Right::Read, body).await?);
    let (start, body) = peek(body, START_BYTES).await?;
    let is_of_statement = is_statement(&start[..start.len().min(START_BYTES)]);
    // One that is only a little too large is read to its end, so that any sender sees that.
    if !is_of_statement && announced > 2 * RECEIPT_BYTES as u64 {
        return Err(Refusal::ProofTooLarge);
    }
    let mut rest = body.fuse().boxed();
    let admit = async {
        let bodies = &permit.role().proof_bodies;
        let (head, room) =
            receive(up_to(&mut rest, RECEIPT_BYTES), 2 * RECEIPT_BYTES, bodies).await?;
        let is_whole = head.len() <= RECEIPT_BYTES;
        if !(is_whole || is_of_statement) {
            return Err(Refusal::ProofTooLarge);
        }
        // Off, and worth turning on, for the same reasons as the `--sealed` of `tidelog verify`.
        let may_stay_sealed = Parameters::new(query, &["sealed"])?.one("sealed")?.unwrap_or(false);
        let turn = async {
            let turn = permit.role().begin_proof().await?;
            wait_for_room(&permit).await.map(|()| turn)
        };
        // A body that waits unread would hold up all other requests of its connection.
        let patience = if is_whole { Duration::MAX } else { Duration::ZERO };
        let turn = timeout(patience, turn).await.map_err(|_| Refusal::Busy)??;
        Ok((room.attach(head.into()), may_stay_sealed, turn))
    };
    let (head, may_stay_sealed, turn) = match admit.await {
        Ok(admitted) => admitted,
        Err(refusal) => {
            // A client that is still sending would see a broken connection instead.
            up_to(&mut rest, VERDICT_BYTES).count().await;
            return Err(refusal);
        }
    };
    let proof = match is_of_statement {
        true => Proof::Statement(stream::iter([Ok(head)]).chain(rest).boxed()),
        false => Proof::receipt(head)?,
    };
    let (proofs, verdicts) = (shared.proofs_of(&permit), &permit.role().verdicts);
    let Verdict { lines, is_of_statement } =
        proofs.verify(proof, may_stay_sealed, verdicts, turn).await?;
    let media_type = if is_of_statement { JSON_LINES } else { "application/json" };
    Ok(([(header::CONTENT_TYPE, media_type)], lines))
}

async fn handovers(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, Refusal> {
    let after = Parameters::new(query, &["after"])?.one("after")?;
    check_room(&permit)?;
    let (epoch, tables) = shared.handovers(after.unwrap_or(0));
    Ok(Json(json!({"cluster": shared.cluster_id(), "epoch": epoch, "tables": tables})))
}

async fn readyz(State(shared): State<Arc<Shared>>) -> Result<&'static str, Refusal> {
    shared.readiness().await.map(|()| "ready\n")
}

async fn metrics(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
) -> Result<impl IntoResponse, Refusal> {
    require(&permit, Right::Monitor)?;
    let content_type = prometheus_client::encoding::prometheus_text::CONTENT_TYPE;
    Ok(([(header::CONTENT_TYPE, content_type)], shared.render_metrics()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// No request can find a path that the description lacks. The tests of the real port check all else.
    #[test]
    fn the_openapi_description_has_every_path() {
        let description: Value = serde_json::from_str(OPENAPI).unwrap();
        let described = description["paths"].as_object().unwrap().keys().cloned();
        let served = described_routes().map(|(path, _)| path.replace('*', ""));
        assert_eq!(BTreeSet::from_iter(described), BTreeSet::from(served));
    }
}
