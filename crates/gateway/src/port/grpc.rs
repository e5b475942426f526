//! The service of `proto/tidelog/gateway/v1/gateway.proto`, with standard health and reflection.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures::{StreamExt, TryStreamExt, stream};
use tidelog_core::{Position, Receipt, Slot};
use tidelog_listener::Messages;
use tidelog_listener::grpc::{
    SMALL_REQUEST_BYTES, decode, only_bytes, only_message, respond, respond_with,
};
use tidelog_verdict::is_statement;
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;

use super::failed::Failed;
use super::grpc_reads::{self, PAGE_BYTES, time};
use super::health::Health;
use super::intake::{self, without_position};
use super::key_state::state_of;
use super::listener::{Permit, require};
use super::room::{check_room, check_room_for_receipt, wait_for_room, with_room_for_payment};
use super::shared::Shared;
use crate::Refusal;
use crate::api::gateway_server::SERVICE_NAME;
use crate::api::{self, DESCRIPTORS};
use crate::audit::{Fate, Subject, Trail};
use crate::driver::Sequence;
use crate::payments::{Payments, Status};
use crate::proofs::{Proof, START_BYTES, VERDICT_BYTES};
use crate::rights::Right;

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
        .route(&method("Read"), post(grpc_reads::read))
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
        permit.role().unanswered.clone(),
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
    transaction(payments, &permit, &state_of(payments, &key, None).await?)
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
    let attempt = trail.attempt([Subject::cancellation(&key)]);
    let cancel = async {
        let status = state_of(payments, &key, Some(&attempt)).await?;
        let fate = Extension(Fate::of_status(&status));
        Ok::<_, Failed>((fate, transaction(payments, &permit, &status)?))
    };
    let answer = cancel.await;
    Ok((Extension(attempt), answer).into_response())
}

fn transaction(payments: &Payments, permit: &Permit, status: &Status) -> Result<Response, Failed> {
    let outcome = match status {
        Status::Pending => without_position(api::State::Pending, String::new()),
        Status::Saved(receipt) => intake::saved(receipt.position(), false),
        Status::Cancelled(reason, _) => intake::cancelled(*reason),
    };
    let answer = || {
        respond_with(api::Transaction {
            outcome: Some(api::Outcome {
                exposed: status.is_exposed(&payments.exposure),
                ..outcome
            }),
            receipt: status.receipt().map(json).unwrap_or_default(),
            time: status.time().unwrap_or_default(),
            not_after: status.not_after().unwrap_or_default(),
            readers: status.readers(&payments.readers),
        })
    };
    Ok(with_room_for_payment(permit, status.receipt(), answer)?)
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
    let receipt = shared.proofs_of(&permit).receipt(Position { slot: Slot(slot), index }).await?;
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
    let parts = shared.statement(&permit, topic, period).await?;
    Ok(respond(parts.map_ok(|text| api::StatementPart { text })))
}

async fn verify(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Result<Response, Failed> {
    require(&permit, Right::Read)?;
    let messages = Messages::new(body, permit.role().proof_bodies.clone(), "verdicts".into());
    let api::VerifyRequest { proof, sealed } = decode(only_bytes(messages, VERDICT_BYTES).await?)?;
    let proof = match is_statement(&proof[..proof.len().min(START_BYTES)]) {
        true => Proof::Statement(stream::iter([Ok(proof)]).boxed()),
        false => Proof::receipt(proof)?,
    };
    let turn = permit.role().begin_proof().await?;
    wait_for_room(&permit).await?;
    let verdict =
        shared.proofs_of(&permit).verify(proof, sealed, &permit.role().verdicts, turn).await?;
    Ok(respond_with(api::Verdict { json_lines: verdict.lines }))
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
