//! Tasks that warn, in the log and the status, of faults that are no reason to stop voting.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidelog_core::Thresholds;
use tidelog_net::Mesh;
use tidelog_store::{Archive, Store};
use tokio::task::spawn_blocking;

use crate::port::{Port, PortError};
use crate::status::StatusBoard;

const OBJECT: &str = "probe";
const RETRY: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Has a mirror say when its payers are not those of the validators. Up to f of them may lie about theirs.
pub(crate) async fn watch_payers(mesh: Mesh, thresholds: Thresholds, board: Arc<StatusBoard>) {
    const WARNING: &str = "it cannot follow the log, since the validators have other payers than its \
                           cluster file: copy their `[[payer]]` tables, and restart it";
    let own = mesh.hello().payers;
    loop {
        let others = thresholds.validators().filter_map(|seat| mesh.hello_of(seat));
        let is_odd = others.filter(|hello| hello.payers != own).count() > thresholds.f;
        if !board.set_warning("own payers", is_odd.then(|| WARNING.into())) && is_odd {
            tracing::error!("{WARNING}");
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Warns until `bucket` is this validator's and has taken an object. Its first real use may be days
/// away, and a wrong name, prefix or credential should show while the operator is still looking.
pub(crate) async fn probe_bucket(
    bucket: Arc<dyn Archive>,
    store: Weak<Store>,
    board: Arc<StatusBoard>,
) {
    let probe = move || {
        store.upgrade().map_or(Ok(()), |store| store.claim_archive()).map_err(io::Error::other)?;
        bucket.put(OBJECT, OBJECT.into())
    };
    while let Ok(Err(error)) = spawn_blocking(probe.clone()).await {
        let warning = "its bucket does not work: check `[archive]` and the AWS_* variables";
        if !board.set_warning("bucket", Some(warning.into())) {
            tracing::warn!("{warning}: {error}");
        }
        tokio::time::sleep(RETRY).await;
    }
    board.set_warning("bucket", None);
}

/// Warns whenever clients would reject the certificate of `port`, which may expire at any time.
pub(crate) async fn watch_certificate(port: Arc<Port>, board: Arc<StatusBoard>) {
    let report = |problem: Option<PortError>| {
        match &problem {
            Some(problem) => tracing::error!("{problem}"),
            None => tracing::info!("clients can accept `port.certificate` again"),
        }
        board.set_warning("certificate", problem.map(|problem| problem.to_string()));
    };
    match port.watch_certificate(report).await {}
}

/// Has the status say when `port` takes no submission, though the validator may well vote.
pub(crate) async fn watch_submissions(port: Arc<Port>, board: Arc<StatusBoard>) {
    loop {
        board.set_warning("submissions", port.why_submissions_wait().map(String::from));
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
