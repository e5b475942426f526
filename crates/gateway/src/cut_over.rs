//! What a paying gateway does while it waits for the cut-over to protocol 5 (rule T6).
//!
//! For one retention after that, it needs every key of its account, since nothing proves an earlier
//! one old. So it fills an empty folder beforehand, and fails at once if its disk is too small. An
//! earlier release's folder is only looked at, since that release may still need it.

use std::convert::Infallible;
use std::fs;
use std::future::pending;
use std::path::Path;
use std::time::Duration;

use tidelog_chain::Role;
use tidelog_client::Client;

use crate::driver::State;
use crate::folder::{Glance, LABEL};
use crate::gateway::{lock, signer, start_paying};
use crate::metrics::Metrics;
use crate::{Error, Paying};

const MB: u64 = 1_000_000;
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// What a folder may have before any gateway has paid from it.
const OTHERS_FILES: [&str; 3] = ["handovers", "memos", "lost+found"];

/// Says how the folder of `paying` stands, and keeps one of this release up to date. It signs
/// nothing, and must be dropped once the cut-over has come.
pub async fn prepare_cut_over(client: &Client, paying: Paying) -> Result<Infallible, Error> {
    // Its cluster file may be from before a cut-over that is long past.
    while client.update().await.is_err()
        || client.cluster().charter().terms().protocol.has_timestamps()
    {
        tokio::time::sleep(ASK_AGAIN).await;
    }
    match fs::read(paying.folder.join(LABEL)).ok().and_then(Glance::of) {
        Some(Glance::Present) => return fill(client, paying).await,
        None if is_unused(&paying.folder) => return fill(client, paying).await,
        None => {}
        Some(Glance::Whole) => tracing::info!(
            "this folder has all keys of its account so far, and is ready for the cut-over"
        ),
        Some(Glance::Partial) => tracing::warn!(
            "this folder has forgotten keys, and is not ready for the cut-over. After that it would take \
             no new payment until it has read its account's whole chain, or for one retention if its disk \
             cannot hold that. Run this command on an empty --dir now, which fills that beforehand"
        ),
    }
    pending().await
}

fn is_unused(folder: &Path) -> bool {
    let mut files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.all(|file| OTHERS_FILES.iter().any(|it| file.file_name() == *it))
}

async fn fill(client: &Client, paying: Paying) -> Result<Infallible, Error> {
    let means = (signer(client, &paying.key).await?, lock(&paying.folder).await?);
    let limit = paying.disk_bytes;
    let (payments, _) = start_paying(client, paying, means, &Metrics::new(true, |_| ()))?;
    let mut is_ready = false;
    loop {
        let has_news = |it: &State| it.usage.is_full || (!is_ready && it.role != Role::Starting);
        let Ok(State { usage, next_slot, .. }) = payments.driver.wait_for(has_news).await else {
            tokio::time::sleep(ASK_AGAIN).await;
            continue;
        };
        let key_mb = (usage.earlier_bytes + usage.bytes - usage.batch_bytes).div_ceil(MB);
        if usage.is_full {
            return Err(Error::NoRoomForCutOver(key_mb, next_slot));
        }
        tracing::info!(
            "this folder has all keys of its account in {key_mb} MB, and is ready for the cut-over"
        );
        if usage.budget < limit {
            tracing::warn!(
                "its disk leaves only {} MB of --disk-mb, which must hold the new keys of one retention",
                usage.budget / MB
            );
        }
        is_ready = true;
    }
}
