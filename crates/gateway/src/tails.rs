//! A [`Tail`] as text, which an application takes from each page and sends with its next request.

use tidelog_client::Tail;
use tidelog_core::{Digest, Slot};

use crate::Refusal;

/// The most slots that one has, which is 4,096 for each block of the late check.
pub const MOST_SLOTS: u64 = 1 << 18;

/// It names its topic, so that one which is sent with another is not taken for a lie.
fn name(topic: &[u8]) -> String {
    Digest::of(topic).to_string()[..8].into()
}

pub fn print(Tail { from, until, digest }: Tail, topic: &[u8]) -> String {
    format!("{}.{from}.{until}.{digest}", name(topic))
}

/// An empty `text` stands for none.
pub fn parse(text: &str, topic: Option<&[u8]>) -> Result<Option<Tail>, Refusal> {
    let parse = || {
        let [of, from, until, digest] = Vec::from_iter(text.split('.'))[..] else { return None };
        let (from, until) = (Slot(from.parse().ok()?), Slot(until.parse().ok()?));
        let is_sound = of == name(topic?) && from < until && until.0 - from.0 <= MOST_SLOTS;
        is_sound.then_some(Tail {
            from,
            until,
            digest: serde_json::from_value(digest.into()).ok()?,
        })
    };
    let problem = "`tail` must be that of a page of the same topic, unchanged";
    (!text.is_empty()).then(|| parse().ok_or(Refusal::Invalid(problem.into()))).transpose()
}
