//! Parsing a proof in the one form that every verifier takes.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Serde would also take an array of an object's values for that object, and a default for a field that
/// is absent. Rule F11 takes neither.
pub fn parse<T: Serialize + DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    let proof = serde_json::from_str(text)?;
    let again = serde_json::to_string(&proof)?;
    // No string in a proof has a brace or a colon.
    let differs = |mark| text.matches(mark).count() != again.matches(mark).count();
    let problems = [
        ('{', "it has an array in place of an object"),
        (':', "it has a field that must be absent"),
    ];
    match problems.into_iter().find(|(mark, _)| differs(*mark)) {
        Some((_, problem)) => Err(serde::de::Error::custom(problem)),
        None => Ok(proof),
    }
}
