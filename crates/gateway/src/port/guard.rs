//! The check that every request passes first: it finds the [`Caller`], or turns the request away.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::http::header;
use axum::http::uri::Authority;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidelog_listener::Permit;

use super::applications::Application;
use super::audit::{Action, Audit};
use super::caller::Caller;
use crate::Refusal;

/// The paths that need no credential.
const PUBLIC: [&str; 4] = ["/livez", "/readyz", "/openapi.json", "/grpc.health.v1.Health/Check"];
/// Strangers get no more lines in the audit log than this, or they could fill its disk and so stop payments.
const STRANGER_LINE_EVERY: Duration = Duration::from_secs(1);

pub struct Guard {
    audit: Option<Audit>,
    strangers: Counter,
    last_stranger_line: Mutex<Option<Instant>>,
}

impl Guard {
    /// It counts the requests that show no known credential as `strangers`.
    pub fn new(audit: Option<Audit>, strangers: Counter) -> Arc<Self> {
        Arc::new(Self { audit, strangers, last_stranger_line: Mutex::default() })
    }

    fn caller(&self, request: &Request) -> Result<Caller, Refusal> {
        let permit = Permit::<Application>::of(request.extensions())?;
        // A web page in a browser on this machine could reach a port without credentials under a name of
        // its own (DNS rebinding). Only HTTP/1 has this header, and browsers speak nothing else without TLS.
        let host = request.headers().get(header::HOST).and_then(|value| value.to_str().ok());
        if permit.role().is_anybody && !host.is_none_or(cannot_be_rebound) {
            return Err(Refusal::ForeignHost);
        }
        Ok(Caller {
            permit,
            address: request.extensions().get().copied(),
            audit: self.audit.clone(),
        })
    }

    async fn note_stranger(&self, address: Option<IpAddr>, why: &Refusal) {
        self.strangers.inc();
        let Some(audit) = &self.audit else { return };
        {
            let mut last = self.last_stranger_line.lock();
            if last.is_some_and(|last| last.elapsed() < STRANGER_LINE_EVERY) {
                return;
            }
            *last = Some(Instant::now());
        }
        let _ = audit
            .record(None, address, Action::Refused { reason: why.to_string(), keys: &[] })
            .await;
    }
}

/// Adds the caller to the extensions of `request`, unless its path is public.
pub async fn admit(
    State(guard): State<Arc<Guard>>,
    mut request: Request,
) -> Result<Request, Response> {
    if PUBLIC.contains(&request.uri().path()) {
        return Ok(request);
    }
    let why = match guard.caller(&request) {
        Ok(caller) => {
            request.extensions_mut().insert(caller);
            return Ok(request);
        }
        Err(why) => why,
    };
    if matches!(why, Refusal::NoToken | Refusal::ForeignHost) {
        guard.note_stranger(request.extensions().get().copied(), &why).await;
    }
    let kind = request.headers().get(header::CONTENT_TYPE);
    Err(match kind.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc")) {
        true => tonic::Status::from(why).into_http(),
        false => why.into_response(),
    })
}

fn cannot_be_rebound(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok()
    })
}
