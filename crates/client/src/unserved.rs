//! Why a read could not be served, source by source.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_core::NodeId;

use crate::Error;
use crate::members::numbered;
use crate::meter::Arrived;
use crate::sources::{Failure, Role};
use crate::validators::Validators;

/// A message names no more different causes at validators than this, so that it fits in a gRPC status.
const MOST_CAUSES: usize = 8;

/// What has last gone wrong at each source, in the order of their first failures.
#[derive(Clone, Default)]
pub(crate) struct Causes(Vec<(NodeId, Error)>);

impl Causes {
    pub fn note(&mut self, source: NodeId, error: Error) {
        match self.0.iter_mut().find(|(it, _)| *it == source) {
            Some((_, known)) => *known = error,
            None => self.0.push((source, error)),
        }
    }

    /// A request to `source` was given up. Whatever it has said before tells more than that.
    pub fn note_slow(&mut self, source: NodeId, arrived: &Arrived) {
        if self.0.iter().all(|(it, _)| *it != source) {
            let rate = arrived.rate.get().map(|it| {
                format!(", and all reads of this client share a `read_bytes_per_s` of {it} there")
            });
            let why = format!("no answer in time{}", rate.unwrap_or_default());
            self.note(source, Error::unavailable(numbered(source), why));
        }
    }

    /// The error of the validator that was most expected to serve, with the causes at all other sources added to
    /// its reason. A mirror's error never decides the kind, since any number of mirrors may lie.
    pub fn summary(&mut self, validators: &Validators) -> Error {
        let mut all = std::mem::take(&mut self.0);
        let rank = |(source, error): &(NodeId, Error)| match validators.role(*source) {
            Role::Mirror => 2,
            _ if error.failure() == Failure::VoteOnly => 3,
            role => u8::from(role == Role::Stranger),
        };
        all.sort_by_key(rank);
        let Some(((_, first), others)) =
            all.split_first().filter(|((it, _), _)| validators.role(*it) != Role::Mirror)
        else {
            return Error::Unserved(list(&all, validators));
        };
        let mut first = first.clone();
        if let Error::Denied { reason, .. }
        | Error::Unavailable { reason, .. }
        | Error::NotFound { reason, .. }
        | Error::FalseAnswer { reason, .. } = &mut first
            && !others.is_empty()
        {
            *reason = format!("{reason}; {}", list(others, validators));
        }
        first
    }
}

/// Each mirror by its name, and then the validators that have the same cause together.
fn list(all: &[(NodeId, Error)], validators: &Validators) -> String {
    let (mut parts, mut groups) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for (source, error) in all {
        match validators.mirror_name(*source) {
            Some(name) => parts.push(format!("mirror {name}: {}", cause(error))),
            None => _ = groups.entry(cause(error)).or_default().insert(*source),
        }
    }
    for (cause, sources) in groups.into_iter().take(MOST_CAUSES) {
        let plural = if sources.len() > 1 { "s" } else { "" };
        let ids = Vec::from_iter(sources.iter().map(NodeId::to_string)).join(", ");
        parts.push(format!("validator{plural} {ids}: {cause}"));
    }
    parts.join("; ")
}

pub(crate) fn cause(error: &Error) -> String {
    match error {
        Error::Unavailable { reason, .. }
        | Error::NotFound { reason, .. }
        | Error::VoteOnly { reason, .. } => reason.clone(),
        Error::Denied { reason, .. } => format!("access is denied ({reason})"),
        Error::FalseAnswer { reason, .. } => format!("the answer does not verify ({reason})"),
        other => other.to_string(),
    }
}
