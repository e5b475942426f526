//! Sees every request and its answer, and records what the audit log must have of them.
//!
//! A handler that pays or cancels puts the [`Subject`] and its [`Fate`] among its answer's extensions.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidelog_listener::{Caller, grpc};
use tokio::time::Instant;

use crate::Refusal;
use crate::audit::{AuditLog, Fate, Subject, Trail};

/// The paths that need no credential.
pub const PROBES: [&str; 3] = ["/livez", "/readyz", "/grpc.health.v1.Health/Check"];
/// The failed logins that get a line in one [`WINDOW`]. Strangers could otherwise fill the disk, and
/// so stop all payments.
const LOGIN_LINES: u64 = 600;
const WINDOW: Duration = Duration::from_secs(60);

pub struct Recorder {
    log: Option<AuditLog>,
    failed_logins: Counter,
    logins: Mutex<Logins>,
}

impl Recorder {
    pub fn new(log: Option<AuditLog>, failed_logins: Counter) -> Arc<Self> {
        Arc::new(Self { log, failed_logins, logins: Mutex::new(Logins::new()) })
    }
}

struct Logins {
    window_start: Instant,
    lines: u64,
    omitted: u64,
}

impl Logins {
    fn new() -> Self {
        Self { window_start: Instant::now(), lines: 0, omitted: 0 }
    }

    /// If one more gets a line, how many have had none since the last that did.
    fn count(&mut self) -> Option<u64> {
        if self.window_start.elapsed() >= WINDOW {
            (self.window_start, self.lines) = (Instant::now(), 0);
        }
        if self.lines == LOGIN_LINES {
            self.omitted += 1;
            return None;
        }
        self.lines += 1;
        Some(std::mem::take(&mut self.omitted))
    }
}

pub async fn record(
    State(recorder): State<Arc<Recorder>>,
    mut request: Request,
    next: Next,
) -> Response {
    let (uri, is_grpc) = (request.uri().clone(), grpc::is_call(&request));
    let caller = request.extensions_mut().remove::<Caller>().expect("the listener has added it");
    let trail = Trail { log: recorder.log.clone(), caller };
    request.extensions_mut().insert(trail.clone());
    let mut response = next.run(request).await;

    let (path, status) = (uri.path(), response.status());
    let refused = (status >= StatusCode::BAD_REQUEST).then(|| Fate::refused(status));
    let Some(fate) = response.extensions_mut().remove().or(refused) else { return response };
    let subject = match response.extensions_mut().remove::<Subject>() {
        Some(subject) => subject,
        None if PROBES.contains(&path) => return response,
        None if trail.caller.name.is_none() => {
            recorder.failed_logins.inc();
            let Some(omitted) = recorder.logins.lock().count() else { return response };
            Subject::login(path, omitted)
        }
        // That a key or a receipt is unknown is an answer, and no refusal.
        None if fate.status == Some(StatusCode::NOT_FOUND.as_u16()) => return response,
        None => Subject::request(path),
    };
    match trail.conclude([(&subject, fate)]).await {
        Err(unrecorded) if fate.status.is_none() => refuse(unrecorded, is_grpc),
        _ => response,
    }
}

/// The answer to a request that is refused as a whole.
pub fn refuse(refusal: Refusal, is_grpc: bool) -> Response {
    if !is_grpc {
        return refusal.into_response();
    }
    let fate = Fate::refused(refusal.status());
    let mut response = tonic::Status::from(refusal).into_http();
    response.extensions_mut().insert(fate);
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_failed_logins_gets_few_lines_and_the_next_line_counts_the_rest() {
        let mut logins = Logins::new();
        assert_eq!(
            (0..LOGIN_LINES + 50).filter_map(|_| logins.count()).count() as u64,
            LOGIN_LINES
        );
        tokio::time::advance(WINDOW).await;
        assert_eq!([logins.count(), logins.count()], [Some(50), Some(0)]);
    }
}
