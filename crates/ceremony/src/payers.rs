//! Who will pay (rule X1): each payer's keys, and everybody's `.payer` files.
//!
//! The first key of each account signs its payer's whole file. So whoever carries the file cannot rename
//! it or slip in a spare of their own, and a file that was replaced outright no longer lists the key
//! with which its payer's gateway starts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::codec::{self, fixed};
use tidelog_core::{
    Account, FileError, NumberedKey, Parties, Party, Payer, PayerPublicKey, Payers, Signature,
    ViewPublicKey, is_name, read_toml,
};
use tidelog_node::found::{AccountKeys, PAYER_KEY_FILE, add_view_keys, cannot_write, write_file};

use crate::listing::files_in;
use crate::parties::{self, account_folder, new_party};
use crate::signatures::{framed, is_signed, sign};

/// Sets the signature of a `.payer` file apart from all else that its key signs.
const NAMESPACE: &[u8] = b"tidelog/ceremony/1/payer";
const ASK_AGAIN: &str = "ask that payer for a new file, or delete it to go on without them";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PayerFile {
    view_key: ViewPublicKey,
    #[serde(default)]
    topics: Vec<String>,
    account: Vec<AccountEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AccountEntry {
    /// On the [`terms`], by the first of `key`.
    #[serde(with = "fixed")]
    signature: [u8; 64],
    key: Vec<NumberedKey>,
}

/// All that a payer's file says, with the name that it has.
fn terms(party: &Party, accounts: &[Vec<NumberedKey>]) -> Bytes {
    codec::encode(&(party, accounts))
}

/// What enrolling a payer has written.
pub struct EnrolledPayer {
    /// The public file, for all members.
    pub file: PathBuf,
    /// For each account, the key to pay with. Its spares and the payer's view key lie beside it.
    /// There is no such file where a device has the key.
    pub keys: Vec<PathBuf>,
}

/// An account's first key, where a device has made that and keeps it.
pub struct DeviceSigner<'a> {
    /// The half that the charter will list.
    pub public: PayerPublicKey,
    /// Signs a message by pure Ed25519, or says why it has not.
    pub sign: &'a dyn Fn(&[u8]) -> Result<Signature, String>,
}

/// Makes the keys of a payer in `folder`, and writes their public half to `exchange`. With several
/// `accounts`, each has a folder of its own in there. As a party it will own `topics`.
pub fn enrol_payer(
    folder: &Path,
    exchange: &Path,
    name: &str,
    accounts: u16,
    spares: u8,
    topics: &[String],
) -> Result<EnrolledPayer, FileError> {
    enrol(folder, exchange, name, &Vec::from_iter((0..accounts).map(|_| None)), spares, topics)
}

/// The same with one account for each of `devices`. Only the spares and the view key are files.
pub fn enrol_payer_with_devices(
    folder: &Path,
    exchange: &Path,
    name: &str,
    devices: &[DeviceSigner],
    spares: u8,
    topics: &[String],
) -> Result<EnrolledPayer, FileError> {
    enrol(folder, exchange, name, &Vec::from_iter(devices.iter().map(Some)), spares, topics)
}

/// It writes nothing unless every device has signed.
fn enrol(
    folder: &Path,
    exchange: &Path,
    name: &str,
    accounts: &[Option<&DeviceSigner>],
    spares: u8,
    topics: &[String],
) -> Result<EnrolledPayer, FileError> {
    if !is_name(name) {
        let remedy = "use 1 to 40 letters, digits, - and _";
        return Err(FileError::new(exchange, format!("{name:?} is no name for a payer"), remedy));
    }
    let file = exchange.join(format!("{name}.payer"));
    if file.try_exists().map_err(|error| cannot_write(&file, error))? {
        let remedy = "choose another name; one payer can have several --accounts";
        return Err(FileError::new(&file, "that name is taken", remedy));
    }
    let secrets =
        Vec::from_iter(accounts.iter().map(|_| AccountKeys::new(spares, &mut rand::rng())));
    let (view_key, party) = new_party(folder, name, topics)?;
    let mut public = Vec::from_iter(secrets.iter().map(AccountKeys::public));
    for (keys, device) in public.iter_mut().zip(accounts) {
        keys[0].public = device.map_or(keys[0].public, |it| it.public);
    }
    let terms = terms(&party, &public);
    let mut account = Vec::new();
    for ((key, secret), device) in public.into_iter().zip(&secrets).zip(accounts) {
        let failed = |why| FileError::new(&file, why, "see to the HSM, and run this again");
        let signature = match device {
            Some(device) => (device.sign)(&framed(NAMESPACE, &terms)).map_err(failed)?.0,
            None => sign(&secret.first().secret, NAMESPACE, &terms),
        };
        account.push(AccountEntry { signature, key });
    }

    let write = |(place, keys): (usize, &AccountKeys)| {
        let own = if accounts.len() == 1 { folder.into() } else { account_folder(folder, place) };
        match accounts[place] {
            Some(_) => keys.write_spares(&own)?,
            None => drop(keys.write(&own)?),
        }
        add_view_keys(&own, std::slice::from_ref(&view_key)).map(|_| own.join(PAYER_KEY_FILE))
    };
    let keys = secrets.iter().enumerate().map(write).collect::<Result<_, _>>()?;
    add_view_keys(folder, &[view_key])?;
    let Party { view_key, topics, .. } = party;
    let text = toml::to_string(&PayerFile { view_key, topics, account });
    write_file(&file, text.map_err(|error| cannot_write(&file, error))?)?;
    Ok(EnrolledPayer { file, keys })
}

/// The payers whose files are in `exchange`. Accounts are numbered in the order of their payers' names,
/// so all who have the same files get the same list. Each payer is a party, and so is the firm of each
/// `.party` file there.
pub fn gather_payers(exchange: &Path) -> Result<(Payers, Parties), FileError> {
    let (mut by_name, mut parties) = (BTreeMap::new(), Vec::new());
    let payers = files_in(exchange, "payer")?.into_iter().map(|it| Ok((load(&it)?, it)));
    let others = files_in(exchange, "party")?.into_iter();
    for found in payers.chain(others.map(|it| Ok(((parties::load(&it)?, Vec::new()), it)))) {
        let ((party, accounts), path) = found?;
        let name = party.name.clone();
        parties.push(party);
        if let Some((twin, _)) = by_name.insert(name.to_ascii_lowercase(), (name, accounts)) {
            let problem = format!("payees could take it for {twin}");
            return Err(FileError::new(&path, problem, ASK_AGAIN));
        }
    }
    let accounts = by_name
        .into_values()
        .flat_map(|(name, accounts)| accounts.into_iter().map(move |keys| (name.clone(), keys)));
    let payer = |(number, (name, keys))| Payer { account: Account(number), name, keys };
    let list = Vec::from_iter((0..=Payers::MAX_ACCOUNTS).zip(accounts).map(payer));
    let payers = Payers::new(list.clone()).map_err(|error| {
        let name = list.get(usize::from(error.account().0)).map_or("", |payer| &payer.name);
        FileError::new(&exchange.join(format!("{name}.payer")), error, ASK_AGAIN)
    })?;
    let parties = Parties::new(parties, false).and_then(|it| it.check(&payers).map(|()| it));
    Ok((payers, parties.map_err(|error| FileError::new(exchange, error, ASK_AGAIN))?))
}

/// The payer whose file this is as a party, and the keys of each of its accounts, if it has signed them.
pub(crate) fn load(path: &Path) -> Result<(Party, Vec<Vec<NumberedKey>>), FileError> {
    let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    let PayerFile { view_key, topics, account: entries } =
        read_toml(path, ASK_AGAIN).map_err(|it| FileError { remedy: ASK_AGAIN.into(), ..it })?;
    let accounts = Vec::from_iter(entries.iter().map(|entry| entry.key.clone()));
    let party = Party { name, view_key, topics };
    let terms = terms(&party, &accounts);
    let is_vouched_for = |entry: &AccountEntry| {
        entry
            .key
            .first()
            .is_some_and(|key| is_signed(&key.public.0, NAMESPACE, &terms, &entry.signature))
    };
    if entries.is_empty() || !entries.iter().all(is_vouched_for) {
        let problem = "it is not signed by its own keys, or was changed or renamed since";
        return Err(FileError::new(path, problem, ASK_AGAIN));
    }
    // A payer could otherwise use up its numbers, and so keep its keys from being replaced.
    if !accounts
        .iter()
        .all(|keys| (0..=u16::MAX).zip(keys).all(|(number, key)| key.number.0 == number))
    {
        return Err(FileError::new(path, "its keys are not numbered 0, 1, 2 and so on", ASK_AGAIN));
    }
    Ok((party, accounts))
}
