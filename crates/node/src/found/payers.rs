//! Writing payers' keys, and giving a cluster file its list of payers (rule X1).

use std::path::{Path, PathBuf};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use serde::Serialize;
use tidelog_core::{
    Account, Cluster, Excess, FileError, Hasher, KeyNumber, NumberedKey, Parties, Party, Payer,
    PayerKey, Payers, PayersError, Verifier, ViewKey, read_text,
};

use super::folder::{cannot_write, edit_file};
use super::view_keys::add_view_keys;
use crate::config::write_secret;

/// The key that a payer's gateways use until it is lost or stolen.
pub const PAYER_KEY_FILE: &str = "payer.key";

/// The secret keys of one account, by rising number.
pub struct AccountKeys(Vec<PayerKey>);

impl AccountKeys {
    /// A key to use, and `spares` more.
    pub fn new(spares: u8, rng: &mut impl rand::CryptoRng) -> Self {
        Self((0..=spares).map(|_| PayerKey { secret: rng.random() }).collect())
    }

    /// The one with number 0.
    pub fn first(&self) -> &PayerKey {
        &self.0[0]
    }

    /// Their public halves.
    pub fn public(&self) -> Vec<NumberedKey> {
        let public = |(number, key): (u16, &PayerKey)| NumberedKey {
            number: KeyNumber(number),
            public: key.public(),
        };
        (0..).zip(&self.0).map(public).collect()
    }

    /// Writes [`PAYER_KEY_FILE`], `spare-1.key` and so on, and returns the path of the first. It
    /// replaces no file.
    pub fn write(&self, folder: &Path) -> Result<PathBuf, FileError> {
        let path = folder.join(PAYER_KEY_FILE);
        write_secret(&path, self.first())?;
        self.write_spares(folder).map(|()| path)
    }

    /// The same without the first.
    pub fn write_spares(&self, folder: &Path) -> Result<(), FileError> {
        for (number, key) in self.0.iter().enumerate().skip(1) {
            write_secret(&folder.join(format!("spare-{number}.key")), key)?;
        }
        Ok(())
    }
}

/// Payers whose keys were all made in one place: for trials, tests and the lab. Payer I is called
/// `payer-I`, and has account I, with one spare key and a view key.
pub struct DealtPayers {
    keys: Vec<AccountKeys>,
    view_keys: Vec<ViewKey>,
    list: Payers,
}

impl DealtPayers {
    /// The keys follow from `seed` alone, so whoever knows it holds them all.
    pub fn new(count: u16, seed: [u8; 32]) -> Result<Self, PayersError> {
        // The same seed may deal the validators' keys.
        let seed = Hasher::new(b"tidelog/dealt-payers/").bytes(&seed).finish();
        let mut rng = ChaCha20Rng::from_seed(seed.0);
        let keys = Vec::from_iter((0..count).map(|_| AccountKeys::new(1, &mut rng)));
        let payer = |(number, keys): (u16, &AccountKeys)| Payer {
            account: Account(number),
            name: format!("payer-{number}"),
            keys: keys.public(),
        };
        let list = Payers::new((0..).zip(&keys).map(payer))?;
        let view_key = |it: &Payer| ViewKey { party: it.name.clone(), secret: rng.random() };
        Ok(Self { view_keys: list.iter().map(view_key).collect(), list, keys })
    }

    /// What the cluster's rules must list.
    pub fn list(&self) -> Payers {
        self.list.clone()
    }

    /// The view key of each account's payer.
    pub fn view_keys(&self) -> &[ViewKey] {
        &self.view_keys
    }

    /// What the cluster's rules must list for their payments to be sealed.
    pub fn parties(&self) -> Parties {
        let party = |key: &ViewKey| Party {
            name: key.party.clone(),
            view_key: key.public(),
            topics: Vec::new(),
        };
        Parties::new(self.view_keys.iter().map(party), false).expect("their names differ")
    }

    /// Writes the keys of `account` into `folder`, and returns the path of the one to pay with.
    ///
    /// # Panics
    /// If that account was not dealt.
    pub fn write(&self, account: Account, folder: &Path) -> Result<PathBuf, FileError> {
        let place = usize::from(account.0);
        let path = self.keys[place].write(folder)?;
        add_view_keys(folder, &self.view_keys[place..=place]).map(|_| path)
    }
}

/// Adds `payers` and `parties` to the end of a cluster file that lists none. A file that already lists just those is
/// left as it is. Only a charter can change any other list, since blocks depend on it.
pub fn add_payers(
    cluster_file: &Path,
    payers: &Payers,
    parties: &Parties,
) -> Result<(), FileError> {
    edit_file(cluster_file, || with_payers(cluster_file, payers, parties))
}

fn with_payers(
    cluster_file: &Path,
    payers: &Payers,
    parties: &Parties,
) -> Result<Option<String>, FileError> {
    #[derive(Serialize)]
    struct Addition<'a> {
        payer: &'a Payers,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        party: Vec<&'a Party>,
    }

    let cluster = Cluster::load(cluster_file)?;
    let rules = cluster.committee.rules();
    // A cluster from before sealing gets its parties from a charter.
    let party = Vec::from_iter(parties.iter().filter(|_| rules.protocol.has_timestamps()));
    if rules.payers == *payers && rules.parties.iter().eq(party.iter().copied()) {
        return Ok(None);
    }
    if cluster.epoch() > 0 {
        let problem = "since the first handover, charters list the payers";
        return Err(FileError::new(
            cluster_file,
            problem,
            "use `tidelog charter draft --add-payer`",
        ));
    }
    if !rules.payers.is_empty() || !rules.parties.is_empty() {
        let remedy = "add payers with `tidelog charter draft --add-payer`, or if no validator has \
                      started with that list, begin again from a copy of the file that has none";
        return Err(FileError::new(
            cluster_file,
            "it already lists other payers or parties",
            remedy,
        ));
    }
    let excess = Excess::beside(cluster.charter().terms(), &cluster.mirrors, payers, parties);
    let refuse = |excess| FileError::new(cluster_file, excess, Excess::REMEDY);
    excess.within(Excess::default()).map_err(refuse)?;
    let text = read_text(cluster_file).map_err(|error| cannot_write(cluster_file, error))?;
    let addition = toml::to_string(&Addition { payer: payers, party })
        .map_err(|error| cannot_write(cluster_file, error))?;
    Ok(Some(format!("{text}\n{addition}")))
}
