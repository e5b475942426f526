//! A request's query. Whoever gives a parameter counts on it, so none is ever ignored or changed.

use std::str::FromStr;

use utoipa::ToSchema;

use crate::Refusal;

pub struct Parameters(Vec<(String, String)>);

/// The kinds of receipt. `pages` has up to about 10 KB. `compact` is smaller and simpler to verify, but
/// is fetched for each request, and waits until f + 1 validators have downloaded the payment.
#[derive(PartialEq, ToSchema)]
#[schema(rename_all = "lowercase")]
pub enum ReceiptKind {
    Pages,
    Compact,
}

impl FromStr for ReceiptKind {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "pages" => Ok(Self::Pages),
            "compact" => Ok(Self::Compact),
            _ => Err("it must be `pages` or `compact`"),
        }
    }
}

impl Parameters {
    /// Refuses all but `names`.
    pub fn new(query: Option<String>, names: &[&str]) -> Result<Self, Refusal> {
        let query = query.unwrap_or_default();
        if percent_encoding::percent_decode_str(&query).decode_utf8().is_err() {
            return Err(Refusal::Invalid("the query must be UTF-8, percent-encoded".into()));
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

    pub fn one<T: FromStr<Err: ToString>>(&self, name: &str) -> Result<Option<T>, Refusal> {
        let wrong = |problem: String| Refusal::Invalid(format!("parameter `{name}`: {problem}"));
        match &self.all(name)[..] {
            [] => Ok(None),
            [value] => value.parse().map(Some).map_err(|error: T::Err| wrong(error.to_string())),
            _ => Err(wrong("give it only once".into())),
        }
    }

    /// Whether it has `receipt=compact`.
    pub fn wants_compact(&self) -> Result<bool, Refusal> {
        Ok(self.one("receipt")? == Some(ReceiptKind::Compact))
    }
}
