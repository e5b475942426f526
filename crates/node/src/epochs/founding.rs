//! When epoch 0 began, as far as a node can tell before the log has a time (rule X16).

use std::time::UNIX_EPOCH;

use tidelog_core::Minute;

use super::tracker::Epochs;

impl Epochs {
    /// When the node's cluster file was written.
    pub fn founded(&self) -> Option<Minute> {
        let written = self.config.file.cluster.metadata().and_then(|it| it.modified()).ok()?;
        written.duration_since(UNIX_EPOCH).ok().map(Minute::at)
    }
}
