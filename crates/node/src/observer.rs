//! Logs what the status shows about the cluster, when it begins and when it ends.
//!
//! A lost quorum is the absence of events, so no other part of the validator would ever mention it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidelog_api::{Member, Membership, Overview, State, Status};

use crate::status::StatusBoard;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Validators are seldom started at the same moment, so at first a missing quorum is no fault.
const STARTING: Duration = Duration::from_secs(20);
/// A trouble has ended once it has been absent for this long. So one that comes and goes, perhaps
/// as a liar pleases, is logged only a few times a minute.
const ABSENT: Duration = Duration::from_secs(5);
/// The most validators that one line names.
const MOST_NAMED: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    NoQuorum,
    NoFeed,
    KeyUsedTwice(u32),
    AtQuota(u32),
}

/// Watches `board` for ever.
pub(crate) async fn run(board: Arc<StatusBoard>) {
    let (started, mut had_quorum) = (Instant::now(), false);
    // When each trouble that has been logged was last seen.
    let mut logged = BTreeMap::new();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (overview, now) = (board.overview(), Instant::now());
        let Some(own) = overview.own_status().filter(|it| it.membership() == Membership::Member)
        else {
            continue;
        };
        let lacks_quorum = own.is_cut_off() || own.is_stalled();
        had_quorum |= !lacks_quorum;
        let expects_quorum = had_quorum || now - started >= STARTING;
        let lanes = (0..).zip(&own.quota_used_percent).filter(|it| Status::is_at_quota(*it.1));
        let troubles = (lacks_quorum && expects_quorum)
            .then_some(if own.mirror { Trouble::NoFeed } else { Trouble::NoQuorum })
            .into_iter()
            .chain(own.keys_used_twice.iter().copied().map(Trouble::KeyUsedTwice))
            .chain(lanes.map(|(lane, _)| Trouble::AtQuota(lane)));
        for trouble in troubles {
            if logged.insert(trouble, now).is_none() {
                trouble.log_beginning(&overview);
            }
        }
        for (trouble, _) in logged.extract_if(.., |_, seen| now - *seen >= ABSENT) {
            trouble.log_end(&overview);
        }
    }
}

impl Trouble {
    fn log_beginning(self, overview: &Overview) {
        match self {
            Self::NoQuorum => tracing::warn!("{}", no_quorum(overview)),
            Self::NoFeed => tracing::warn!(
                "it cannot follow the log: see that the validators vote, list this mirror, and can reach \
                 its peer port"
            ),
            Self::KeyUsedTwice(id) if overview.members[id as usize].id == overview.validator => {
                tracing::error!(
                    "its peers see a second process with this validator's key: find it and stop it, and \
                 if it is not yours, the key is stolen"
                )
            }
            Self::KeyUsedTwice(id) => {
                tracing::error!(
                    "two processes use the key of {}: tell its firm",
                    called(overview, id)
                );
            }
            Self::AtQuota(id) => {
                tracing::warn!("the lane of {} is at its quota", called(overview, id))
            }
        }
    }

    fn log_end(self, overview: &Overview) {
        match self {
            Self::NoQuorum => tracing::info!("it has a quorum again"),
            Self::NoFeed => tracing::info!("it follows the log again"),
            Self::KeyUsedTwice(_) => {}
            Self::AtQuota(id) => {
                tracing::info!("the lane of {} is below its quota again", called(overview, id))
            }
        }
    }
}

fn no_quorum(Overview { members, quorum, .. }: &Overview) -> String {
    let votes =
        |member: &Member| member.fresh_status().is_some_and(|it| it.state() == State::Voting);
    let silent: Vec<_> =
        members.iter().filter(|it| it.fresh_status().is_none()).map(|it| &*it.name).collect();
    let (voting, n) = (members.iter().filter(|it| votes(it)).count(), members.len());
    let mut line = if voting < *quorum as usize {
        format!(
            "nothing can be saved here: it needs a quorum of {quorum}, and hears {voting} of {n} vote"
        )
    } else {
        format!(
            "nothing can be saved here: it hears {voting} of {n} vote, which is a quorum, but they make no \
             progress; look for overloaded machines or links"
        )
    };
    if !silent.is_empty() {
        line +=
            &format!("; it does not hear {}", silent[..silent.len().min(MOST_NAMED)].join(", "));
    }
    if silent.len() > MOST_NAMED {
        line += &format!(" and {} more", silent.len() - MOST_NAMED);
    }
    line
}

fn called(overview: &Overview, seat: u32) -> String {
    let Member { id, name, contact, .. } = &overview.members[seat as usize];
    let separator = if contact.is_empty() { "" } else { ": " };
    format!("validator {id} ({name}{separator}{contact})")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quorum_that_makes_no_progress_is_not_said_to_be_missing() {
        let status = Status { state: State::Voting.into(), ..Status::default() };
        let member = Member { connected: true, status: Some(status), ..Member::default() };
        let line = |voting| {
            no_quorum(&Overview {
                members: vec![member.clone(); voting],
                quorum: 3,
                ..Overview::default()
            })
        };
        assert!(line(2).contains("it needs a quorum of 3"), "{}", line(2));
        assert!(line(3).contains("they make no progress"), "{}", line(3));
    }
}
