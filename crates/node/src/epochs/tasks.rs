//! Starts the tasks that a node runs for the sake of epochs, on the current runtime.

use std::sync::Arc;

use tidelog_store::Store;

use super::known::Role;
use super::taking_on::TakingOn;
use super::tracker::Epochs;
use super::{answering, asking, files, inheriting};
use crate::port::Port;
use crate::reading::Inlet;
use crate::status::StatusBoard;

/// Those that need no store. A newcomer runs only these while it waits.
pub(crate) fn start(epochs: &Arc<Epochs>, board: &Arc<StatusBoard>, port: &Arc<Port>) {
    let taking_on = Arc::new(TakingOn::new(epochs.config.clone(), port.clone()));
    tokio::spawn(answering::run(epochs.clone(), board.clone(), taking_on, port.clone()));
    tokio::spawn(asking::run(epochs.clone(), board.clone()));
    tokio::spawn(files::run(epochs.clone(), board.clone()));
    tokio::spawn(log_membership(epochs.clone()));
}

pub(crate) fn start_with_stores(epochs: &Arc<Epochs>, store: &Arc<Store>, reading: Inlet) {
    tokio::spawn(inheriting::ask_removed_seats(epochs.clone(), Arc::downgrade(store), reading));
    tokio::spawn(inheriting::run(epochs.clone(), Arc::downgrade(store)));
}

async fn log_membership(epochs: Arc<Epochs>) {
    let (mut changes, mut logged) = (epochs.watch_known(), None);
    loop {
        let known = changes.borrow_and_update().clone();
        let (_, detail) = epochs.membership(&known);
        match (detail.as_ref().filter(|_| detail != logged), known.role) {
            (Some(detail), Role::Outdated | Role::Keyless) => tracing::error!("{detail}"),
            (Some(detail), _) => tracing::info!("{detail}"),
            (None, _) => {}
        }
        logged = detail;
        _ = changes.changed().await;
    }
}
