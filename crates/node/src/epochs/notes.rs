//! The small files in which a leaver and a member keep what a restart must not undo (rule H14).

use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_core::codec;
use tidelog_store::durable;
use tokio::task::spawn_blocking;

const AGAIN: Duration = Duration::from_secs(5);

/// A file that is lost or damaged counts as empty.
pub(super) async fn read<T: Default + DeserializeOwned>(path: &Path) -> T {
    let read = |path: &Path| match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        found => found,
    };
    codec::decode(&insist(path, read).await).unwrap_or_default()
}

pub(super) async fn write(path: &Path, note: &impl Serialize) {
    let bytes = codec::encode(note);
    insist(path, move |path| durable::write_file(path, &bytes, 0o666)).await
}

/// Repeats `step` until it succeeds, so that a failure decides nothing.
async fn insist<T: Send + 'static>(
    path: &Path,
    step: impl Fn(&Path) -> io::Result<T> + Clone + Send + 'static,
) -> T {
    loop {
        let (step, own) = (step.clone(), path.to_owned());
        match spawn_blocking(move || step(&own)).await.unwrap_or_else(|it| Err(it.into())) {
            Ok(done) => return done,
            Err(error) => tracing::warn!("handing on waits for {}: {error}", path.display()),
        }
        tokio::time::sleep(AGAIN).await;
    }
}
