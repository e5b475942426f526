//! How a charter changes the time for which gateways remember idempotency keys (rule T6).

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use humantime::format_duration;
use tidelog_core::{Account, FileError, KeyRetention, Payer, Payers, Terms};

use super::payer_changes::{find, fits};

/// Changes to the retention of keys, in seconds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RetentionChange {
    /// That of every account which has none of its own.
    pub default: Option<u32>,
    /// Accounts, named as in a [`PayerChange`](super::PayerChange), each with its own.
    /// An account that is given the default has none of its own any more.
    pub accounts: Vec<(String, u32)>,
}

impl RetentionChange {
    /// Whether it gives the account of `payer` a retention of its own.
    pub fn names(&self, payer: &Payer) -> bool {
        self.accounts.iter().any(|(given, _)| fits(payer, given))
    }

    /// Gives `account` the retention that its gateways have `stated`, unless it sets a longer default.
    pub fn keep_at_least(&mut self, account: Account, stated: Duration) {
        let seconds = u32::try_from(stated.as_secs()).unwrap_or(u32::MAX);
        self.accounts.push((format!("#{}", account.0), seconds.max(self.default.unwrap_or(1))));
    }

    /// What it makes of `present`, for the `payers` of a charter drafted from `cluster_file`.
    pub(super) fn apply(
        &self,
        mut present: KeyRetention,
        payers: &Payers,
        cluster_file: &Path,
    ) -> Result<KeyRetention, FileError> {
        present.seconds = self.default.unwrap_or(present.seconds);
        let (mut list, mut named) = (Vec::from(payers.clone()), BTreeSet::new());
        for (account, seconds) in &self.accounts {
            let account = find(&mut list, account, cluster_file)?.account;
            if !named.insert(account) {
                let problem = format!("account {account} is given two retentions");
                return Err(FileError::new(cluster_file, problem, "leave one out"));
            }
            match *seconds == present.seconds {
                true => present.accounts.remove(&account),
                false => present.accounts.insert(account, *seconds),
            };
        }
        Ok(present)
    }
}

/// A line for the default if that changes, and one for each account with a retention of its own that
/// does. The first charter of protocol 5 states every account's, since no charter has before.
pub(super) fn differences(old: &Terms, new: &Terms) -> Vec<String> {
    if !new.protocol.has_timestamps() {
        return Vec::new();
    }
    let (before, after) = (old.settings().key_retention, new.settings().key_retention);
    let is_first = !old.protocol.has_timestamps();
    let line = |what: String, before: Duration, after: Duration| {
        let [from, to] = [before, after].map(format_duration);
        match is_first {
            true => Some(format!("{what} is {to}.")),
            false => (before != after).then(|| format!("{what} changes from {from} to {to}.")),
        }
    };
    let [from, to] = [&before, &after].map(|it| Duration::from_secs(it.seconds.into()));
    let has_own = |it: &&Payer| {
        is_first || [&before, &after].iter().any(|all| all.accounts.contains_key(&it.account))
    };
    let accounts =
        new.payers.iter().filter(has_own).filter_map(|Payer { account, name, .. }| {
            let what = format!("Account {account} ({name}): its retention of idempotency keys");
            line(what, before.of(*account), after.of(*account))
        });
    let default = line("The default retention of idempotency keys".into(), from, to);
    default.into_iter().chain(accounts).collect()
}

/// What a retention that is lower, or is stated for the first time, asks of the payers.
pub(super) fn cautions(old: &Terms, new: &Terms) -> Vec<String> {
    if !old.protocol.has_timestamps() {
        let line = "Each payer must confirm that its accounts' retention of idempotency keys is no \
                    less than its gateways' `--keep-hours`. A retry of an older key is a second payment.";
        let is_stated = new.protocol.has_timestamps() && !new.payers.is_empty();
        return Vec::from_iter(is_stated.then(|| line.into()));
    }
    let (before, after) = (old.settings().key_retention, new.settings().key_retention);
    let lowered = old.payers.iter().filter(|it| after.of(it.account) < before.of(it.account));
    let line = |Payer { account, name, .. }: &Payer| {
        format!(
            "Account {account} ({name}) may forget an idempotency key after {}, even one that it has \
             paid already, and no later charter brings that key back. A retry after that time is a \
             second payment, so {name} must first stop its applications from retrying for longer.",
            format_duration(after.of(*account))
        )
    };
    lowered.map(line).collect()
}
