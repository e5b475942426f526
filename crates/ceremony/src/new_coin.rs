//! The ceremony, repeated among the validators of a drafted charter to give it a new key for the coin (rule H8).
//!
//! Nobody enrols: the charter lists the members, and shares are encrypted to their signing keys.

use std::io;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelog_core::{Charter, Digest, FileError, SecretKeys};
use tidelog_node::config::{KeyFile, coin_seed_file, read_secret, write_secret};
use tidelog_node::found::{NODE_FILE, cannot_write, edit_file};

use crate::charter::{NodeFiles, Proposal};
use crate::encryption::DecryptionKey;
use crate::exchange::Exchange;
use crate::roster::{Roster, Secrets};
use crate::steps::Founder;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Seed {
    dealing: Digest,
}

/// One validator's part in a repeated ceremony.
pub struct NewCoin {
    /// Takes the steps before the last.
    pub founder: Founder,
    /// Where it keeps its secrets between the steps. It can be deleted after the last.
    pub folder: PathBuf,
    charter_file: PathBuf,
    key_file: PathBuf,
    proposal: Proposal,
}

impl NewCoin {
    /// Reads the validator whose `node.toml` is in `folder`, and the charter. The rest is as in [`Founder::open`].
    pub fn open(
        folder: &Path,
        exchange: &Path,
        without: Vec<String>,
        charter_file: &Path,
    ) -> Result<Self, FileError> {
        let node = NodeFiles::open(&folder.join(NODE_FILE))?;
        let proposal = Proposal::open(charter_file, node.cluster.clone())?;
        if proposal.is_in_force() == Ok(true) {
            let remedy = "draft the next one, which need change nothing else";
            return Err(FileError::new(charter_file, "its epoch has begun", remedy));
        }
        let SecretKeys { signing, voting, .. } = node.secrets_under(&proposal.next)?;
        let roster = Roster::of_charter(proposal.next.terms()).ok_or_else(|| {
            FileError::new(charter_file, "it has a malformed key", "have it drafted again")
        })?;
        let exchange = Exchange::open(exchange.to_owned(), roster, without)?;

        let seed_file = folder.join(coin_seed_file(proposal.next.terms().epoch));
        let folder = seed_file.parent().expect("the file has a folder of its own").to_owned();
        if !seed_file.exists() {
            write_secret(&seed_file, &Seed { dealing: Digest(rand::random()) })?;
        }
        share_owner(&folder, &node.key_file).map_err(|error| cannot_write(&folder, error))?;
        let Seed { dealing: Digest(dealing) } = read_secret(&seed_file)?;
        let encryption = DecryptionKey::OfSigner(signing);
        let founder =
            Founder::new(&folder, Secrets { signing, voting, encryption, dealing }, exchange)?;
        Ok(Self {
            founder,
            folder,
            charter_file: charter_file.into(),
            key_file: node.key_file,
            proposal,
        })
    }

    /// The last step: adds this validator's share to its key file, and puts the coin's key into the charter's
    /// file. Returns the charter's new hash. It can be taken again.
    pub fn finish(&mut self) -> Result<Digest, FileError> {
        let (coin_key, share) = self.founder.sum_dealings()?;
        let mut terms = self.proposal.next.terms().clone();
        terms.coin_key = coin_key;
        for (number, member) in (0..).zip(self.founder.members()) {
            let seat = terms.seats.iter_mut().find(|it| it.keys == member.keys);
            seat.expect("the roster is made of these seats").coin_share = number;
        }
        let next = Charter::new(terms).map_err(|error| error.to_string());
        let proposal = next.and_then(|next| Proposal::new(self.proposal.cluster.clone(), next));
        let proposal = proposal
            .map_err(|why| FileError::new(&self.charter_file, why, "have it drafted again"))?;
        KeyFile::add_coin_share(&self.key_file, share)?;
        edit_file(&self.charter_file, || Ok(Some(proposal.text())))?;
        Ok(proposal.next.hash())
    }
}

/// The validator deletes the seed, and so its user must own the `folder` that root has made.
fn share_owner(folder: &Path, key_file: &Path) -> io::Result<()> {
    match (folder.metadata()?.uid(), key_file.metadata()?.uid()) {
        (0, user @ 1..) => lchown(folder, Some(user), None),
        _ => Ok(()),
    }
}
