//! A running node's secrets in every epoch.

use std::path::PathBuf;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tidelog_core::{Charter, Keychain, OwnKeys, SecretKeys, Signer, Verifier};

use crate::config::{Config, Holder, KeyFile, Secrets};

/// The key file as it was at the last change of epoch. An operator adds keys to it while the validator runs.
pub(crate) struct HeldKeys {
    founding: Arc<Charter>,
    path: PathBuf,
    holder: Option<Holder>,
    /// What was last read, for when the file cannot be read or has become another node's.
    secrets: Mutex<Secrets>,
}

impl HeldKeys {
    pub fn new(config: &Config) -> Self {
        Self {
            founding: Arc::new(Charter::founding(&config.cluster)),
            path: config.file.key.clone(),
            holder: config.me.holder(),
            secrets: config.me.secrets.clone().into(),
        }
    }

    /// Reads the file again.
    pub fn refresh(&self) {
        let (Some(_), Ok(fresh)) = (self.holder, KeyFile::read(&self.path)) else { return };
        // All keys of one validator have the same archive key.
        let owner = |file: &KeyFile| file.present().archive_key(self.founding.hash());
        if let Secrets::Validator(held) = &mut *self.secrets.lock()
            && owner(held) == owner(&fresh)
        {
            *held = fresh;
        }
    }

    /// A validator's secrets under `charter`, if that lists them for its seat.
    pub fn secrets_in(&self, charter: &Charter) -> Option<SecretKeys> {
        self.file().filter(|it| it.holder_in(charter) == self.holder)?.secrets_in(charter.signers())
    }

    /// What it proves to other nodes: the key that is listed latest in `charters`, or else its present one.
    pub fn signing_key(&self, charters: &[Arc<Charter>]) -> SigningKey {
        let listed = charters.iter().rev().find_map(|charter| self.secrets_in(charter));
        match &*self.secrets.lock() {
            Secrets::Mirror(key) => key.signing_key(),
            Secrets::Validator(file) => {
                SigningKey::from_bytes(&listed.as_ref().unwrap_or(file.present()).signing)
            }
        }
    }

    /// Any key that the file now has for a coming charter.
    pub fn any_coming_key(&self) -> Option<SigningKey> {
        let file = KeyFile::read(&self.path).ok()?;
        file.all().skip(1).choose(&mut rand::rng()).map(|it| SigningKey::from_bytes(&it.signing))
    }

    fn file(&self) -> Option<KeyFile> {
        match &*self.secrets.lock() {
            Secrets::Validator(file) => Some(file.clone()),
            Secrets::Mirror(_) => None,
        }
    }

    fn own(&self, secrets: Option<SecretKeys>) -> OwnKeys {
        OwnKeys { founding: self.founding.clone(), secrets: Vec::from_iter(secrets) }
    }
}

impl Keychain for HeldKeys {
    fn founding(&self) -> Arc<Charter> {
        self.founding.clone()
    }

    fn verifier(&self, charter: &Charter) -> Arc<dyn Verifier> {
        self.own(None).verifier(charter)
    }

    fn signer(&self, charter: &Charter) -> Option<Arc<dyn Signer>> {
        self.refresh();
        self.own(self.secrets_in(charter)).signer(charter)
    }
}
