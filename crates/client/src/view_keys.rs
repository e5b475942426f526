//! The view keys with which a client opens sealed payments (rule Y5).
//!
//! Before it gives up on a payment, a client looks whether their files have changed. So neither a
//! rotation nor a further party's keys need a restart. A payment that opens never depends on the
//! files, since one may be half copied at any moment.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_core::{
    Account, Cluster, Digest, Meaning, Opened, PayerView, Position, Receipt, Sealed, Slot,
    Unreadable, ViewKey, ViewKeyFile, ViewKeyring,
};

use crate::{Error, Options};

/// Why a sealed payment is on a page without its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It is between other parties.
    Foreign,
    /// Its payer has not sealed it as the rules say, so it pays this reader's party nothing.
    Broken,
}

impl Reason {
    /// What commands and gateways call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Foreign => "foreign",
            Self::Broken => "broken",
        }
    }
}

/// What all clones of one client share.
pub struct ViewKeys {
    keyring: Arc<ViewKeyring>,
    options: Arc<Options>,
    loaded: Mutex<Loaded>,
    broken: Mutex<Broken>,
}

#[derive(Clone, Copy, Default)]
struct Loaded {
    /// The newest epoch when the files were last read, and a digest of what they held just before.
    epoch: u64,
    files: [u8; 32],
    /// How often that digest has changed.
    revision: u64,
    failed_reads: u64,
    /// Whether any key was of a party that the charter then listed.
    has_a_party: bool,
}

#[derive(Default)]
struct Broken {
    count: u64,
    /// The accounts that a warning has named. A payer can send any number of broken payments.
    reported: BTreeSet<Account>,
}

impl ViewKeys {
    /// Takes the keys that `options` give or name, and checks them against the charters of `cluster`.
    pub fn new(cluster: &Cluster, options: Arc<Options>) -> Result<Self, Error> {
        let keyring = Arc::new(ViewKeyring::new(cluster.committee.id(), []));
        let keys = Self { keyring, options, loaded: Mutex::default(), broken: Mutex::default() };
        keys.reload(cluster).map(|()| keys)
    }

    /// All keys that it has read so far.
    pub fn keyring(&self) -> &Arc<ViewKeyring> {
        &self.keyring
    }

    /// Whether it holds a key of any party that the charter lists.
    pub fn has_a_party(&self) -> bool {
        self.loaded.lock().has_a_party
    }

    /// How often it has met a broken payment.
    pub fn broken_payments(&self) -> u64 {
        self.broken.lock().count
    }

    /// Whether it takes every sealed payment for foreign, without having been told that it has no keys.
    pub fn is_shut_out(&self) -> bool {
        !self.options.sealed && !self.has_a_party()
    }

    /// It changes whenever the keys may have.
    pub(crate) fn revision(&self) -> u64 {
        self.loaded.lock().revision
    }

    /// How often a file could not be read.
    pub(crate) fn failed_reads(&self) -> u64 {
        self.loaded.lock().failed_reads
    }

    /// Reloads, if the files or the epoch have changed.
    pub(crate) fn refresh(&self, cluster: &Cluster) -> Result<(), Error> {
        let Loaded { epoch, files, .. } = *self.loaded.lock();
        let is_stale = epoch < cluster.epoch() || files != self.digest_of_files();
        if is_stale { self.reload(cluster) } else { Ok(()) }
    }

    /// Parsing the keys would take a multiplication on the curve for each.
    fn digest_of_files(&self) -> [u8; 32] {
        let digest = |path| std::fs::read(path).map_or(Digest::ZERO, |it| Digest::of(&it)).0;
        Digest::of(&Vec::from_iter(self.options.view_key_files.iter().flat_map(digest))).0
    }

    /// Reads the files again, which blocks for a moment.
    pub fn reload(&self, cluster: &Cluster) -> Result<(), Error> {
        let files = self.digest_of_files();
        let mut keys = self.options.view_keys.clone();
        for path in self.options.view_key_files.iter().filter(|it| it.try_exists().unwrap_or(true))
        {
            let file =
                ViewKeyFile::read(path).inspect_err(|_| self.loaded.lock().failed_reads += 1);
            keys.extend(file.map_err(|it| Error::Setup(it.to_string()))?.keys);
        }
        let lists = cluster.party_lists();
        // Under a false name, a party's next key would not be missed, and its payments would pass for foreign.
        for key @ ViewKey { party, .. } in &keys {
            let public = key.public();
            let mut listed = lists.all().flat_map(|it| it.iter());
            if let Some(holder) = listed.find(|it| it.view_key == public && it.name != *party) {
                return Err(Error::Setup(format!(
                    "the view key {public} is filed as that of {party:?}, and a charter lists it for {}\n\
                     remedy: correct its `party` in the file of view keys",
                    holder.name
                )));
            }
        }
        let has_a_party = keys.iter().any(|it| lists.newest().get(&it.party).is_some());
        self.keyring.add(keys);
        let mut loaded = self.loaded.lock();
        loaded.revision += u64::from(loaded.files != files);
        (loaded.epoch, loaded.files) = (cluster.epoch(), files);
        loaded.has_a_party |= has_a_party;
        Ok(())
    }

    /// What opens the payments of `cluster`. It keeps a little for each slot, so use one for a page.
    pub fn opener<'a>(&'a self, cluster: &'a Cluster) -> Opener<'a> {
        Opener { keys: self, cluster, payer: None, has_refreshed: false, loaded: Loaded::default() }
    }

    /// Gives a verified `receipt` its disclosure, if it is sealed and these keys open it.
    pub fn disclose(&self, cluster: &Cluster, receipt: &mut Receipt) -> Result<(), Error> {
        if let Ok(Meaning::Sealed(account, sealed, _)) = receipt.meaning() {
            let opened = self.opener(cluster).open(receipt.position(), account, &sealed)?;
            receipt.disclosure = opened.ok().map(|it| it.disclosure);
        }
        Ok(())
    }

    fn report_broken(&self, position: Position, account: Account, payer: &str) {
        let mut broken = self.broken.lock();
        broken.count += 1;
        if broken.reported.insert(account) {
            tracing::warn!(
                "the payment at {position} is broken, so it pays nothing. Tell {payer}: the key of \
                 its account {account} has signed what no gateway makes, and may be stolen"
            );
        }
    }
}

/// Opens payments in the order of the log.
pub struct Opener<'a> {
    keys: &'a ViewKeys,
    cluster: &'a Cluster,
    /// That of the last slot.
    payer: Option<(Slot, PayerView<'a>)>,
    has_refreshed: bool,
    /// As it was before that slot was opened. Another thread may have read the first key since.
    loaded: Loaded,
}

impl Opener<'_> {
    /// What `sealed` holds, or why it is not for this reader. It fails if the reader's own party
    /// could open it with a key that is missing.
    pub fn open(
        &mut self,
        position: Position,
        account: Account,
        sealed: &Sealed,
    ) -> Result<Result<Opened, Reason>, Error> {
        let (keys, cluster, slot) = (self.keys, self.cluster, position.slot);
        let name = cluster.payers().name(account).ok_or(Error::UnknownPayer(account))?;
        if self.payer.as_ref().is_none_or(|(last, _)| *last != slot) {
            self.loaded = *keys.loaded.lock();
            let parties = cluster.party_lists().at(slot);
            self.payer = Some((slot, keys.keyring.of_payer(parties, name, account)));
        }
        loop {
            let (_, payer) = self.payer.as_mut().expect("it has just been set");
            return match payer.open(sealed) {
                Ok(opened) => Ok(Ok(opened)),
                Err(_) if self.refresh()? => continue,
                Err(Unreadable::Foreign) => Ok(Err(Reason::Foreign)),
                Err(Unreadable::Broken { .. }) => {
                    keys.report_broken(position, account, name);
                    Ok(Err(Reason::Broken))
                }
                Err(Unreadable::LacksKey { party, public }) => {
                    Err(Error::LacksViewKey { party, public, slot })
                }
            };
        }
    }

    /// The same for a reader that is after these very payments. Without any key it fails, unless it
    /// has asked for [sealed](Options::sealed) payments.
    pub fn open_wanted(
        &mut self,
        position: Position,
        account: Account,
        sealed: &Sealed,
    ) -> Result<Result<Opened, Reason>, Error> {
        match self.open(position, account, sealed)? {
            Err(Reason::Foreign) if !self.keys.options.sealed && !self.loaded.has_a_party => {
                Err(Error::NoViewKeys(position))
            }
            opened => Ok(opened),
        }
    }

    /// The same for a verifier. Without any key it has no opinion, so every payment is foreign.
    pub fn judge(
        &mut self,
        position: Position,
        account: Account,
        sealed: &Sealed,
    ) -> Result<Result<Opened, Reason>, Error> {
        if self.keys.keyring.is_empty() {
            self.refresh()?;
        }
        match self.keys.keyring.is_empty() {
            true => Ok(Err(Reason::Foreign)),
            false => self.open(position, account, sealed),
        }
    }

    /// Looks at the files, unless it has done so before, and returns whether it has now.
    fn refresh(&mut self) -> Result<bool, Error> {
        if std::mem::replace(&mut self.has_refreshed, true) {
            return Ok(false);
        }
        self.keys.refresh(self.cluster)?;
        self.loaded = *self.keys.loaded.lock();
        Ok(true)
    }
}
