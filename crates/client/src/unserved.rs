//! Why a read could not be served, source by source.

use tidelog_core::NodeId;

use crate::Error;
use crate::sources::{Failure, Role};
use crate::validators::numbered;

/// A message names no more different causes than this, so that it fits in a gRPC status.
const MOST_CAUSES: usize = 12;

/// What has last gone wrong at each source, in the order of their first failures.
#[derive(Default)]
pub(crate) struct Causes(Vec<(NodeId, Error)>);

impl Causes {
    pub fn note(&mut self, source: NodeId, error: Error) {
        match self.0.iter_mut().find(|(it, _)| *it == source) {
            Some((_, known)) => *known = error,
            None => self.0.push((source, error)),
        }
    }

    /// A request to `source` was given up. Whatever it has said before tells more than that.
    pub fn note_slow(&mut self, source: NodeId) {
        if self.0.iter().all(|(it, _)| *it != source) {
            self.note(source, Error::unavailable(numbered(source), "no answer in time"));
        }
    }

    /// The error of the source that was most expected to serve, with the causes at all others added to its reason.
    pub fn summary(&mut self, role: impl Fn(NodeId) -> Role) -> Error {
        let mut all = std::mem::take(&mut self.0);
        all.sort_by_key(|(source, error)| {
            (error.failure() == Failure::VoteOnly, role(*source) == Role::Stranger)
        });
        let mut all = all.into_iter();
        let Some((_, mut first)) = all.next() else { return Error::Stopped };
        let mut groups: Vec<((&str, String), Vec<NodeId>)> = Vec::new();
        for (source, error) in all {
            let noun = if role(source) == Role::Mirror { "mirror" } else { "validator" };
            let key = (noun, cause(&error));
            match groups.iter_mut().find(|(it, _)| *it == key) {
                Some((_, sources)) => sources.push(source),
                None => groups.push((key, vec![source])),
            }
        }
        if let Error::Denied { reason, .. }
        | Error::Unavailable { reason, .. }
        | Error::NotFound { reason, .. }
        | Error::FalseAnswer { reason, .. } = &mut first
        {
            for ((noun, cause), mut sources) in groups.into_iter().take(MOST_CAUSES) {
                sources.sort_unstable();
                let plural = if sources.len() > 1 { "s" } else { "" };
                let ids = Vec::from_iter(sources.iter().map(NodeId::to_string)).join(", ");
                reason.push_str(&format!("; {noun}{plural} {ids}: {cause}"));
            }
        }
        first
    }
}

fn cause(error: &Error) -> String {
    match error {
        Error::Unavailable { reason, .. } | Error::NotFound { reason, .. } => reason.clone(),
        Error::Denied { reason, .. } => format!("access is denied ({reason})"),
        Error::FalseAnswer { reason, .. } => format!("the answer does not verify ({reason})"),
        Error::VoteOnly { .. } => "only voting".into(),
        other => other.to_string(),
    }
}
