//! Reading JSON that a liar may have written.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Reads a receipt or another proof from JSON, in the one form that rule F11 allows.
///
/// Use this and not `serde_json`, which also takes an array for an object, a missing field for a
/// null one, and hex in upper case. A liar could hand out such a receipt on purpose, and its holder
/// would find out too late that other verifiers refuse it.
pub fn from_json<T: Serialize + DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    let value: T = serde_json::from_str(text)?;
    if serde_json::to_value(&value)? != serde_json::from_str::<serde_json::Value>(text)? {
        return Err(serde::de::Error::custom(
            "it has an array in place of an object, a missing field, or hex in upper case",
        ));
    }
    Ok(value)
}
