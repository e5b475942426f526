//! Has a running validator stop or resume downloading the log when a charter sets or clears `agree` (rule U6).

use std::sync::Arc;

use crate::Config;
use crate::epochs::Epochs;
use crate::reading::Reader;

pub(crate) async fn follow_charters(config: Arc<Config>, epochs: Arc<Epochs>, log: Reader) {
    let mut known = epochs.watch_known();
    warn_of_a_growing_archive(&config, &log);
    loop {
        let cluster = known.borrow_and_update().cluster.clone();
        let is_vote_only = config.is_vote_only_in(&cluster);
        // In epoch 0 each member edits its own file, and chooses the moment by a restart.
        if cluster.epoch() > 0 && is_vote_only != log.stores().is_vote_only() {
            tracing::info!(is_vote_only, "the charter has changed `agree`");
            log.set_vote_only(is_vote_only);
            warn_of_a_growing_archive(&config, &log);
        }
        if known.changed().await.is_err() {
            return;
        }
    }
}

/// It is no alarm, since a slow log may take years to fill the disk.
fn warn_of_a_growing_archive(config: &Config, log: &Reader) {
    if log.stores().is_vote_only() && config.file.archive.bucket.is_none() {
        tracing::warn!(
            "it only votes, so its archive grows by its chunk of every batch, and that archive is on its \
             own disk: set `archive.bucket`"
        );
    }
}
