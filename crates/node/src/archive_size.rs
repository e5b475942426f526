//! Finds the size of the archive after a start, for the status and the metrics. Nothing else depends on it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tidelog_store::{Archive, Census, Store};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// A bucket lists an object in about 300 bytes, so this takes at most 2.4 Mbps of a link that peers need too.
const PAUSE_PER_ENTRY: Duration = Duration::from_millis(1);
/// The stores raise their own alarm about an archive that fails.
const RETRY: Duration = Duration::from_secs(30);

pub(crate) async fn measure(archive: Arc<dyn Archive>, store: Weak<Store>) -> Option<()> {
    let mut census = Census::new(archive);
    loop {
        let listed;
        (listed, census) = spawn_blocking(move || (census.step(), census)).await.ok()?;
        if let Some(bytes) = census.bytes() {
            store.upgrade()?.learn_archive_size(bytes);
            return Some(());
        }
        sleep(listed.map_or(RETRY, |entries| PAUSE_PER_ENTRY * entries as u32)).await;
    }
}
