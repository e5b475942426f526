//! A validator's key file: its present secrets, and those that a coming charter may call for (rules H7 and H8).

use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_core::{
    Charter, Cluster, Committee, FileError, Keyring, Member, NodeId, SecretKeys, ValidatorId,
    read_secret,
};
use tidelog_store::durable::Turn;

use super::secret::replace_secret;

/// The contents of a validator's key file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile {
    #[serde(flatten)]
    present: SecretKeys,
    /// Whose the keys are, once they or the coin are not the founders'. An empty disk and an old cluster file cannot tell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) holder: Option<Holder>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    next: Vec<SecretKeys>,
}

/// What a validator keeps through all its keys (rule J2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Holder {
    pub node: NodeId,
    pub seat: ValidatorId,
}

impl KeyFile {
    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        read_secret(path)
    }

    /// The keys that were last in force, or a newcomer's first.
    pub fn present(&self) -> &SecretKeys {
        &self.present
    }

    /// Its present share of the coin's key, which a leaver hands to its successor.
    pub fn coin_share(&self) -> Option<[u8; 32]> {
        Some(self.present.coin).filter(|share| *share != SecretKeys::NO_COIN)
    }

    /// What it signs with under `charter`, if that lists any of its keys.
    pub fn keyring(&self, charter: &Charter) -> Option<Keyring> {
        Keyring::new(charter.signers().clone(), &self.secrets_in(charter.signers())?).ok()
    }

    /// Adds a share of the coin's key to the file at `path`: a leaver's, or one of a new ceremony.
    pub fn add_coin_share(path: &Path, coin: [u8; 32]) -> Result<(), FileError> {
        Self::edit(path, |file| {
            if file.coin_share().is_none() {
                file.present.coin = coin;
            } else if file.all().all(|it| it.coin != coin) {
                file.next.push(SecretKeys { coin, ..file.present.clone() });
            }
        })
    }

    /// Adds given `secrets` to the file at `path`, for a coming charter.
    pub fn add_keys(path: &Path, secrets: SecretKeys) -> Result<(), FileError> {
        Self::edit(path, |file| file.next.push(secrets))
    }

    /// Adds new keys to the file at `path`, and returns their public half. Those of an earlier call are never given
    /// again, since they may have leaked with the file. They stay in it, since a charter may have been approved with them.
    pub(crate) fn rotate(path: &Path, cluster: &Cluster) -> Result<Member, FileError> {
        Self::edit(path, |file| {
            let next = file.present.rotated(cluster.committee.id(), &mut rand::rng());
            file.next.push(next.clone());
            next.member()
        })
    }

    /// Destroys the secrets in the file at `path` that the newest charter of `cluster` has replaced, if it lists
    /// others of them, and the keys that were made before those and never used. Returns whether there were any.
    pub(crate) fn settle(path: &Path, cluster: &Cluster) -> Result<bool, FileError> {
        let charter = cluster.charter();
        Self::edit(path, |file| {
            let Some(listed) = file.secrets_in(charter.signers()) else { return false };
            // A share that does not fit is kept, since it may be of a coin that is still to come.
            let has_share = listed.coin != SecretKeys::NO_COIN;
            let coin = if has_share { listed.coin } else { file.present.coin };
            let former = std::mem::replace(&mut file.present, SecretKeys { coin, ..listed });
            let present = file.present.clone();
            let made = file.next.iter().position(|it| it.signing == present.signing);
            let made = made.filter(|_| former.signing != present.signing).unwrap_or(0);
            for (at, next) in file.next.iter_mut().enumerate() {
                if at < made || has_ever_listed(cluster, &next.member()) {
                    *next = SecretKeys { coin: next.coin, ..present.clone() };
                }
            }
            file.next.iter_mut().filter(|it| it.coin == former.coin).for_each(|it| it.coin = coin);
            file.next.retain(|it| (it.signing, it.coin) != (present.signing, coin));
            let founders = cluster.committee.membership();
            if !founders.members.contains(&present.member())
                || founders.coin_key != charter.terms().coin_key
            {
                file.holder = file.holder_in(&charter);
            }
            (former.signing, former.coin) != (present.signing, coin)
        })
    }

    /// The node and seat for which `charter` lists any of its keys.
    pub(crate) fn holder_in(&self, charter: &Charter) -> Option<Holder> {
        let members = Vec::from_iter(self.all().map(SecretKeys::member));
        let mut seats = (0..).map(ValidatorId).zip(&charter.terms().seats);
        let (seat, listed) = seats.find(|(_, it)| members.contains(&it.keys))?;
        Some(Holder { node: listed.node.id, seat })
    }

    /// The keys that `committee` lists, with the share that fits its coin, or else with none (rule H8).
    pub fn secrets_in(&self, committee: &Arc<Committee>) -> Option<SecretKeys> {
        let keys = self.all().find(|it| committee.membership().members.contains(&it.member()))?;
        let shares = self.all().map(|it| it.coin).chain([SecretKeys::NO_COIN]);
        shares
            .map(|coin| SecretKeys { coin, ..keys.clone() })
            .find(|secrets| Keyring::new(committee.clone(), secrets).is_ok())
    }

    /// All its secrets, the present ones first.
    pub fn all(&self) -> impl Iterator<Item = &SecretKeys> {
        std::iter::once(&self.present).chain(&self.next)
    }

    /// The validator and its operator's commands both write the file. A folder that is read-only
    /// matters only if there is a change.
    fn edit<T>(path: &Path, change: impl FnOnce(&mut Self) -> T) -> Result<T, FileError> {
        let failed = |error| {
            let remedy =
                "let this user write to the file and its folder, and be in the file's group";
            FileError::new(path, format!("cannot change it: {error}"), remedy)
        };
        let turn = Turn::at(path);
        let mut keys = Self::read(path)?;
        let before = toml::to_string(&keys);
        let result = change(&mut keys);
        if toml::to_string(&keys) != before {
            turn.and_then(|turn| replace_secret(turn, &keys)).map_err(failed)?;
        }
        Ok(result)
    }
}

fn has_ever_listed(cluster: &Cluster, keys: &Member) -> bool {
    cluster.charters().iter().any(|charter| charter.terms().seats.iter().any(|it| it.keys == *keys))
}
