//! The tasks that take the operator's confirmations of the clock, store its count, and log its
//! troubles (rule T4).

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::spawn_blocking;

use crate::Config;
use crate::clock::{LOOK_EVERY, NOTE, read, read_note, trouble};
use crate::status::StatusBoard;

/// A doubt that the peers end within a few round trips is not logged.
const LOG_AFTER: Duration = Duration::from_secs(3);

/// Passes the operator's notes on to ordering, and deletes each once the clock is believed and a
/// restart would know that.
pub(crate) async fn keep_notes(config: Arc<Config>, board: Arc<StatusBoard>) {
    loop {
        let path = config.data().join(NOTE);
        let (note, path) = match spawn_blocking(move || (read_note(&path), path)).await {
            Ok((note, path)) => (note.filter(|it| it.covers(&read())), path),
            Err(_) => return,
        };
        if note.is_some() {
            board.confirmation.send_replace(note);
        }
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(summary) = board.summary() else { continue };
        // A halted validator's summary is from before the note.
        let confirmed = note
            .filter(|note| summary.clock_memory.is_some_and(|it| it.is_based_since(note.uptime)));
        let board = board.clone();
        let write = move || {
            board.clock_keeper.iter().for_each(|it| it.keep(&summary));
            if let Some(note) = confirmed {
                tracing::info!("its operator has confirmed its clock, which showed {}", note.wall);
                _ = fs::remove_file(path);
            }
        };
        _ = spawn_blocking(write).await;
    }
}

/// Logs when the clock begins and ceases to be doubted or off.
pub(crate) async fn log_troubles(board: Arc<StatusBoard>) {
    let (mut was_well_at, mut is_logged) = (Instant::now(), false);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(trouble) = board.summary().as_ref().and_then(trouble) else {
            if std::mem::take(&mut is_logged) {
                tracing::info!("its clock is in order again");
            }
            was_well_at = Instant::now();
            continue;
        };
        if was_well_at.elapsed() >= LOG_AFTER && !std::mem::replace(&mut is_logged, true) {
            tracing::warn!("{trouble}");
        }
    }
}
