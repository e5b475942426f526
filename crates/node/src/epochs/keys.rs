//! A running node's secrets in every epoch.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tidelog_core::{Charter, Keychain, OwnKeys, Protocol, SecretKeys, Signer, Verifier};
use tokio::sync::watch;

use crate::config::{Config, Holder, KeyFile, Secrets};

const READ_AGAIN: Duration = Duration::from_millis(500);

/// The key file as it was at the last change of epoch. An operator adds keys to it while the validator runs.
pub(crate) struct HeldKeys {
    founding: Arc<Charter>,
    path: PathBuf,
    holder: Option<Holder>,
    /// What was last read, for when the file cannot be read or has become another node's.
    secrets: Mutex<Secrets>,
    /// The newest epoch for which it has taken up the file.
    epoch: AtomicU64,
    is_unreadable: AtomicBool,
    proven: watch::Sender<Arc<Charter>>,
}

impl HeldKeys {
    pub fn new(config: &Config) -> Self {
        Self {
            founding: Arc::new(Charter::founding(&config.cluster)),
            path: config.file.key.clone(),
            holder: config.me.holder(),
            secrets: config.me.secrets.clone().into(),
            epoch: config.cluster.epoch().into(),
            is_unreadable: false.into(),
            proven: watch::Sender::new(config.cluster.charter()),
        }
    }

    /// The newest charter that any part of the node has the proof of, also while that waits for the file.
    pub fn proven(&self) -> Arc<Charter> {
        self.proven.borrow().clone()
    }

    /// The same, as it changes.
    pub fn watch_proven(&self) -> watch::Receiver<Arc<Charter>> {
        self.proven.subscribe()
    }

    /// Reads the file again, once for each proven `charter`. If that fails, and the charter may call for secrets that it
    /// does not hold, this waits until the file can be read: an epoch that is entered without them stays so.
    pub fn take_up(&self, charter: &Charter) {
        self.proven.send_if_modified(|proven| {
            let is_later = charter.terms().epoch > proven.terms().epoch;
            is_later.then(|| *proven = Arc::new(charter.clone())).is_some()
        });
        let (Some(holder), terms) = (self.holder, charter.terms()) else { return };
        let may_lack_secrets = || {
            terms.seats.iter().any(|it| it.node.id == holder.node)
                && self.secrets_in(charter).is_none_or(|it| it.coin == SecretKeys::NO_COIN)
        };
        while self.epoch.load(SeqCst) < terms.epoch {
            match KeyFile::read(&self.path) {
                Ok(fresh) => self.replace(fresh),
                Err(error) if may_lack_secrets() => {
                    if !self.is_unreadable.swap(true, SeqCst) {
                        tracing::error!(
                            "it enters epoch {} once it can read its keys: {error}",
                            terms.epoch
                        );
                    }
                    std::thread::sleep(READ_AGAIN);
                    continue;
                }
                Err(_) => {}
            }
            self.epoch.fetch_max(terms.epoch, SeqCst);
        }
        self.is_unreadable.store(false, SeqCst);
    }

    /// Whether a handover waits for the file.
    pub fn is_unreadable(&self) -> bool {
        self.is_unreadable.load(SeqCst)
    }

    /// Whether the file shows that this node has entered an epoch with keys that are not the founders'.
    pub fn have_been_in_force(&self) -> bool {
        self.file().is_some_and(|it| it.holder.is_some())
    }

    fn replace(&self, fresh: KeyFile) {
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
        self.take_up(charter);
        // It passes through the epochs of earlier protocols by their proofs alone (rule H16).
        let secrets = self.secrets_in(charter);
        self.own(secrets.filter(|_| charter.terms().protocol == Protocol::CURRENT)).signer(charter)
    }
}
