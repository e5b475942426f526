//! What an application may do.

use serde::Deserialize;

/// Something that an application may be allowed to do. None implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// Pay from the account, and get the state and the receipt of any of its keys.
    Pay,
    /// Read the log.
    Read,
    /// Get the metrics.
    Monitor,
}

impl Right {
    /// As the list of applications spells it.
    pub(crate) fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}
