//! Logs what the status shows about the cluster, when it begins and when it ends.
//!
//! A lost quorum is the absence of events, so no other part of the validator would ever mention it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidelog_api::{Member, Membership, Overview, Status};

use crate::status::StatusBoard;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Validators are seldom started at the same moment, so at first a missing quorum is no fault.
const STARTING: Duration = Duration::from_secs(20);
/// A trouble has ended once it has been absent for this long. So one that comes and goes, perhaps
/// as a liar pleases, is logged only a few times a minute.
const ABSENT: Duration = Duration::from_secs(5);
/// The most validators that one line names.
const MOST_NAMED: usize = 10;

/// A trouble is remembered across handovers, which remove seats and give them to others. So it names a node, as
/// [`called`] does.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    NoQuorum,
    NoFeed,
    OwnKeyUsedTwice,
    KeyUsedTwice(String),
    AtQuota(String),
}

/// Watches `board` for ever.
pub(crate) async fn run(board: Arc<StatusBoard>) {
    let mut observer = Observer::new(Instant::now());
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        observer.look(&board.overview(), Instant::now());
    }
}

struct Observer {
    started: Instant,
    had_quorum: bool,
    /// When each trouble that has been logged was last seen.
    logged: BTreeMap<Trouble, Instant>,
}

impl Observer {
    fn new(started: Instant) -> Self {
        Self { started, had_quorum: false, logged: BTreeMap::new() }
    }

    fn look(&mut self, overview: &Overview, now: Instant) {
        let Some(own) = overview.own_status().filter(|it| it.membership() == Membership::Member)
        else {
            return;
        };
        let lacks_quorum = own.is_cut_off() || own.is_stalled();
        self.had_quorum |= !lacks_quorum;
        let mut troubles = Vec::new();
        if lacks_quorum && (self.had_quorum || now - self.started >= STARTING) {
            troubles.push(if own.mirror { Trouble::NoFeed } else { Trouble::NoQuorum });
        }
        for (seat, member) in (0..).zip(&overview.members) {
            if own.keys_used_twice.contains(&seat) {
                troubles.push(match member.id == overview.validator {
                    true => Trouble::OwnKeyUsedTwice,
                    false => Trouble::KeyUsedTwice(called(member)),
                });
            }
        }
        let lanes = overview.members.iter().zip(&own.quota_used_percent);
        let full = lanes.filter(|(_, percent)| Status::is_at_quota(**percent));
        troubles.extend(full.map(|(member, _)| Trouble::AtQuota(called(member))));

        for trouble in troubles {
            if self.logged.insert(trouble.clone(), now).is_none() {
                trouble.log_beginning(overview);
            }
        }
        let ended = self.logged.extract_if(.., |_, seen| now - *seen >= ABSENT);
        ended.for_each(|(trouble, _)| trouble.log_end());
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
            Self::OwnKeyUsedTwice => tracing::error!(
                "its peers see a second process with this validator's key: find it and stop it, and \
                 if it is not yours, the key is stolen"
            ),
            Self::KeyUsedTwice(who) => {
                tracing::error!("two processes use the key of {who}: tell its firm");
            }
            Self::AtQuota(who) => tracing::warn!("the lane of {who} is at its quota"),
        }
    }

    fn log_end(self) {
        match self {
            Self::NoQuorum => tracing::info!("it has a quorum again"),
            Self::NoFeed => tracing::info!("it follows the log again"),
            Self::OwnKeyUsedTwice | Self::KeyUsedTwice(_) => {}
            Self::AtQuota(who) => tracing::info!("the lane of {who} is below its quota again"),
        }
    }
}

fn no_quorum(Overview { members, quorum, .. }: &Overview) -> String {
    let votes = |member: &Member| member.fresh_status().is_some_and(Status::can_vote);
    let silent: Vec<_> =
        members.iter().filter(|it| it.fresh_status().is_none()).map(|it| &*it.name).collect();
    let (voting, n) = (members.iter().filter(|it| votes(it)).count(), members.len());
    let mut line = if voting < *quorum as usize {
        format!(
            "nothing can be saved here: it needs a quorum of {quorum}, and hears {voting} of {n} vote"
        )
    } else {
        format!(
            "nothing can be saved here: it hears {voting} of {n} vote, which is a quorum, but as far as it \
             sees they make no progress; if it votes itself, look for overloaded machines or links"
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

fn called(Member { id, name, contact, .. }: &Member) -> String {
    let separator = if contact.is_empty() { "" } else { ": " };
    format!("validator {id} ({name}{separator}{contact})")
}

#[cfg(test)]
mod tests {
    use tidelog_api::State;

    use super::*;

    #[test]
    fn the_trouble_of_a_removed_seat_ends_though_the_figures_still_have_its_lane() {
        let status = Status {
            quota_used_percent: vec![0, 0, 0, 0, 90],
            keys_used_twice: vec![4],
            ..Status::default()
        };
        let member = |id| Member { id, status: Some(status.clone()), ..Member::default() };
        let seats = |n| Overview { members: (0..n).map(member).collect(), ..Overview::default() };
        let now = Instant::now();
        let mut observer = Observer::new(now);
        observer.look(&seats(5), now);
        assert_eq!(observer.logged.len(), 2);
        observer.look(&seats(4), now + ABSENT);
        assert_eq!(observer.logged, BTreeMap::new());
    }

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
