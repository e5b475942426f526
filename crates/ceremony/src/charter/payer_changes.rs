//! How a charter changes who may pay (rule X1).

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use tidelog_core::{
    Account, Cluster, FileError, KeyNumber, NumberedKey, Party, Payer, PayerPublicKey, Payers,
    Terms,
};

use crate::payers::load;

/// Changes to the list of payers, which are made in the order of these fields. An account is given by its
/// number, or by the name of a payer that has only one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PayerChange {
    /// The `.payer` files whose accounts are added.
    pub add: Vec<PathBuf>,
    /// Accounts, each with the `.payer` file whose keys replace all of its own.
    pub replace: Vec<(String, PathBuf)>,
    /// Accounts, each with the number of a key to strike off, or `None` for all. That can also name a
    /// party without an account, which loses its view key.
    pub strike: Vec<(String, Option<KeyNumber>)>,
}

impl PayerChange {
    /// The list that it makes of the payers of `cluster`, which was read from `cluster_file`.
    pub(super) fn apply(
        &self,
        cluster: &Cluster,
        cluster_file: &Path,
    ) -> Result<Payers, FileError> {
        let (mut list, used) = (Vec::from(cluster.payers().clone()), used_keys(cluster));
        for path in &self.add {
            let (Party { name, .. }, accounts) = load(path)?;
            for keys in accounts {
                let account = Account(list.last().map_or(0, |it| it.account.0.saturating_add(1)));
                list.push(Payer { account, name: name.clone(), keys });
            }
        }
        let mut replaced = BTreeSet::new();
        for (account, path) in &self.replace {
            let payer = find(&mut list, account, cluster_file)?;
            if !replaced.insert(payer.account) {
                let problem = format!("account {} is given new keys twice", payer.account);
                return Err(FileError::new(path, problem, "give --payer-keys one file for each"));
            }
            replace_keys(payer, path)?;
        }
        let payees = self.struck_payees(cluster.charter().terms());
        for (account, number) in
            self.strike.iter().filter(|(it, number)| number.is_some() || !payees.contains(it))
        {
            let payer = find(&mut list, account, cluster_file)?;
            if number.is_none() && replaced.contains(&payer.account) {
                let problem = format!("account {} would lose its new keys too", payer.account);
                let remedy = "leave out --strike-key, since --payer-keys drops all former keys";
                return Err(FileError::new(cluster_file, problem, remedy));
            }
            strike(payer, *number, &used).map_err(|problem| {
                let numbers = Vec::from_iter(payer.keys.iter().map(|it| it.number.to_string()));
                FileError::new(cluster_file, problem, format!("name one of {}", numbers.join(", ")))
            })?;
        }
        let remedy = "use each .payer file once, and make new keys with `tidelog found payer`";
        Payers::new(list).map_err(|error| FileError::new(cluster_file, error, remedy))
    }

    /// The parties of `present` that have no account, and whose keys are all to be struck off.
    pub(super) fn struck_payees(&self, present: &Terms) -> Vec<String> {
        let parties = present.settings().parties;
        let is_payee = |name: &&String| {
            parties.get(name).is_some() && !present.payers.iter().any(|it| fits(it, name))
        };
        let wholly = self.strike.iter().filter(|(_, number)| number.is_none());
        wholly.map(|(name, _)| name).filter(is_payee).cloned().collect()
    }
}

/// Whether `given` is the number of the account of `payer`, its name, or both as `NAME#NUMBER`.
/// A name can be all digits, so only `#NUMBER` always fits just one account.
pub(super) fn fits(payer: &Payer, given: &str) -> bool {
    let number = payer.account.0.to_string();
    match given.split_once('#') {
        Some((name, given)) => given == number && (name.is_empty() || name == payer.name),
        None => payer.name == given || number == given,
    }
}

pub(super) fn find<'a>(
    list: &'a mut [Payer],
    given: &str,
    file: &Path,
) -> Result<&'a mut Payer, FileError> {
    match <[_; 1]>::try_from(Vec::from_iter(list.iter_mut().filter(|it| fits(it, given)))) {
        Ok([only]) => Ok(only),
        Err(all) => {
            let numbers = Vec::from_iter(all.iter().map(|it| it.account.0));
            let problem = match numbers.is_empty() {
                true => format!("no account is called {given:?}"),
                false => format!("{given:?} fits the accounts {numbers:?}"),
            };
            Err(FileError::new(file, problem, "name one account, if need be as NAME#NUMBER"))
        }
    }
}

fn replace_keys(payer: &mut Payer, path: &Path) -> Result<(), FileError> {
    let (Party { name, .. }, accounts) = load(path)?;
    let ([keys], true) = (&accounts[..], name == payer.name) else {
        let problem = format!("it is not the file of one account of {}", payer.name);
        let remedy = format!("make one with `tidelog found payer {}`", payer.name);
        return Err(FileError::new(path, problem, remedy));
    };
    let numbers = (payer.highest_number().0..=u16::MAX).skip(1).map(KeyNumber);
    payer.keys = numbers.zip(keys).map(|(number, key)| NumberedKey { number, ..*key }).collect();
    if payer.keys.len() < keys.len() {
        let problem = format!("account {} has too few key numbers left", payer.account);
        let remedy = "strike off all its keys, and give this file to --add-payer";
        return Err(FileError::new(path, problem, remedy));
    }
    Ok(())
}

/// An account's highest number may not fall, so a [void key](NumberedKey::void) takes the place of a highest key.
fn strike(
    payer: &mut Payer,
    number: Option<KeyNumber>,
    used: &BTreeSet<PayerPublicKey>,
) -> Result<(), String> {
    if let Some(number) = number.filter(|number| payer.keys.iter().all(|it| it.number != *number)) {
        return Err(format!("account {} has no key {number}", payer.account));
    }
    let highest = payer.highest_number();
    payer.keys.retain(|key| number.is_some_and(|number| number != key.number));
    if number.is_none_or(|number| number == highest) {
        let number =
            free_numbers(payer.account, highest, used).next().unwrap_or(KeyNumber(u16::MAX));
        payer.keys.push(NumberedKey::void(payer.account, number));
    }
    Ok(())
}

/// Every payer's key that a charter of `cluster` has listed.
pub(super) fn used_keys(cluster: &Cluster) -> BTreeSet<PayerPublicKey> {
    let charters = cluster.charters();
    let payers = charters.iter().flat_map(|it| it.terms().payers.iter());
    payers.flat_map(|it| &it.keys).map(|key| key.public).collect()
}

/// The numbers above `highest` whose void keys are not `used`. Those are public, so a payer can list one as its spare.
pub(super) fn free_numbers(
    account: Account,
    highest: KeyNumber,
    used: &BTreeSet<PayerPublicKey>,
) -> impl Iterator<Item = KeyNumber> {
    let numbers = (highest.0..=u16::MAX).skip(1).map(KeyNumber);
    numbers.filter(move |number| !used.contains(&NumberedKey::void(account, *number).public))
}
