//! The parameters in the query of an HTTP request.

use std::str::FromStr;

use tidelog_core::Timestamp;

use crate::Refusal;

/// A query. Unknown names are refused, since a mistyped `topic` or `current` would change an answer.
pub struct Parameters(Vec<(String, String)>);

impl Parameters {
    pub fn new(query: Option<String>, names: &[&str]) -> Result<Self, Refusal> {
        let query = query.unwrap_or_default();
        // The parser below would put a replacement character in, and so make one topic of two.
        if percent_encoding::percent_decode_str(&query).decode_utf8().is_err() {
            return Err(Refusal::Invalid("a parameter must be percent-encoded UTF-8".into()));
        }
        let pairs: Vec<_> = form_urlencoded::parse(query.as_bytes()).into_owned().collect();
        let Some((unknown, _)) = pairs.iter().find(|(name, _)| !names.contains(&&name[..])) else {
            return Ok(Self(pairs));
        };
        let names = names.join(", ");
        Err(Refusal::Invalid(format!("there is no parameter `{unknown}`; this path takes {names}")))
    }

    pub fn all(&self, name: &str) -> Vec<String> {
        self.0.iter().filter(|(it, _)| it == name).map(|(_, value)| value.clone()).collect()
    }

    /// A `+` that was not percent-encoded has become a space, and can only have been that of the zone.
    pub fn time(&self, name: &str) -> Result<Option<Timestamp>, Refusal> {
        let mend = |text: String| match text.rsplit_once(' ') {
            Some((start, zone)) if start.contains(':') => (name.into(), format!("{start}+{zone}")),
            _ => (name.into(), text),
        };
        Self(self.all(name).into_iter().map(mend).collect()).one(name)
    }

    pub fn one<T: FromStr<Err: ToString>>(&self, name: &str) -> Result<Option<T>, Refusal> {
        let wrong = |problem: String| Refusal::Invalid(format!("parameter `{name}`: {problem}"));
        match &self.all(name)[..] {
            [] => Ok(None),
            [value] => value.parse().map(Some).map_err(|error: T::Err| wrong(error.to_string())),
            _ => Err(wrong("give it only once".into())),
        }
    }
}
