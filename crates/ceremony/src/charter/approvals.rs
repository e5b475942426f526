//! The `.approval` file: an operator's signature on a charter (rule H2), and from a leaver its share of
//! the coin, encrypted to its successor (rule H8).

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelog_core::{
    Ack, ApprovedCharter, Digest, FileError, Keyring, Protocol, SecretKeys, Signer, Statement,
    ValidatorId, Verifier,
};
use tidelog_node::config::{KeyFile, applicants};
use tidelog_node::found::{Armored, write_file};

use super::node_files::NodeFiles;
use super::proposal::Proposal;
use crate::encryption::{self, DecryptionKey, Encrypted};
use crate::listing::files_in;
use crate::mirrors::mirrors_fingerprint;

#[derive(Serialize, Deserialize)]
struct Approval {
    charter: Digest,
    ack: Ack,
    /// It needs no signature, since only the true share fits the coin's key.
    coin_share: Option<Encrypted>,
}

impl Armored for Approval {
    const LABEL: &str = "APPROVAL";
    const WRITER: &str = "tidelog charter approve";
}

/// Signs `proposal` with the present key of `node`, and returns the path of the file that it writes into `out`.
pub fn approve(proposal: &Proposal, node: &NodeFiles, out: &Path) -> Result<PathBuf, FileError> {
    let Proposal { present, next, .. } = proposal;
    let secrets = node.secrets_under(present)?;
    let keyring = node.keyring(present)?;
    let signer = keyring.id();
    let (old, new) =
        (&present.terms().seats[signer.index()], next.terms().seats.get(signer.index()));
    let path = out.join(format!("{}.approval", old.node.operator.name));

    let protocol = next.terms().protocol;
    if !Protocol::KNOWN.contains(&protocol) {
        let problem =
            format!("not written, since this release does not speak protocol {}", protocol.0);
        return Err(FileError::new(&path, problem, "upgrade this validator first"));
    }
    // Until the first charter, the mirrors are those of the drafter's file, which may be the founding one.
    let [known, listed] =
        [proposal.present_mirrors(), &next.terms().mirrors].map(mirrors_fingerprint);
    if proposal.is_cut_over() && known != listed {
        let problem = "not written, since this cut-over changes the mirrors or `agree` of this validator's cluster file";
        return Err(FileError::new(
            &path,
            problem,
            "have it drafted from a validator's cluster file",
        ));
    }
    let is_leaver = new.is_none_or(|it| it.node.id != old.node.id);
    if !is_leaver {
        check_can_stay(proposal, node, &secrets)?;
    }
    let charter = next.hash();
    let hands_over = is_leaver && !proposal.has_new_coin() && secrets.coin != SecretKeys::NO_COIN;
    let coin_share = new
        .and_then(|it| encryption::key_of_signer(&it.keys.signing_key))
        .filter(|_| hands_over)
        .and_then(|key| encryption::encrypt(&key, &charter.0, &secrets.coin));
    let signature = keyring.sign(&Statement::Approve { charter });
    let ack = Ack { signer, signature, epoch: present.terms().epoch };
    // A folder of keys that is mounted read-only must not stand in the way of a charter. One approver's note is enough.
    _ = applicants::note(&node.key_file, present, next);
    write_file(&path, Approval { charter, ack, coin_share }.armor())?;
    Ok(path)
}

/// Refuses a charter under which `node`, whose secrets are `present`, could not do its part.
fn check_can_stay(
    proposal: &Proposal,
    node: &NodeFiles,
    present: &SecretKeys,
) -> Result<(), FileError> {
    let next = node.secrets_under(&proposal.next).map_err(|_| {
        node.refuse(
            "the charter gives this validator new keys that are not in this file",
            "if your `tidelog charter rotate` did not make them, warn all members not to approve",
        )
    })?;
    if proposal.next_thresholds() != proposal.thresholds() {
        node.check_room_for(proposal.next_thresholds())?;
    }
    // A drafter could make up a key that some of the present shares fit, and no others.
    if proposal.has_new_coin() && [SecretKeys::NO_COIN, present.coin].contains(&next.coin) {
        return Err(node.refuse(
            "the charter has a new key for the coin, and this file has no share of it",
            "take the ceremony's last step: tidelog found finish --charter FILE",
        ));
    }
    Ok(())
}

/// What a set of `.approval` files amounts to.
pub struct Gathered {
    /// The charter with the approvals of a quorum, if there are so many.
    pub approved: Option<ApprovedCharter>,
    /// The seats without a true approval, each with what is the matter.
    pub lacking: BTreeMap<ValidatorId, String>,
    /// The files that hold no approval of any seat.
    pub unreadable: Vec<FileError>,
}

/// Checks the approvals at `paths`, which are files or folders of them. A bad file never hides a good one.
pub fn gather(proposal: &Proposal, paths: &[PathBuf]) -> Result<Gathered, FileError> {
    let (signers, thresholds) = (proposal.present.signers(), proposal.thresholds());
    let statement = Statement::Approve { charter: proposal.next.hash() };
    let (mut acks, mut unreadable) = (BTreeMap::new(), Vec::new());
    let mut lacking = BTreeMap::from_iter(thresholds.validators().map(|it| (it, "missing".into())));
    for path in approval_files(paths)? {
        let Ok(Approval { charter, ack, .. }) =
            Approval::load(&path).map_err(|it| unreadable.push(it))
        else {
            continue;
        };
        if ack.epoch == signers.epoch() && signers.verify(ack.signer, &statement, &ack.signature) {
            lacking.remove(&ack.signer);
            acks.insert(ack.signer, ack);
        } else if let Some(why) = lacking.get_mut(&ack.signer) {
            *why = match charter == proposal.next.hash() {
                true => format!("forged: {path:?} is not signed by its key"),
                false => format!("stale: {path:?} is for another charter, {charter}"),
            };
        }
    }
    let approved = (acks.len() >= thresholds.q).then(|| ApprovedCharter {
        charter: proposal.next.bytes().clone(),
        approvals: acks.into_values().take(thresholds.q).collect(),
    });
    Ok(Gathered { approved, lacking, unreadable })
}

/// Puts the share of the coin that a leaver's approval at `paths` holds into the key file of its successor,
/// `node`. It does nothing if that has its share already.
pub fn inherit(proposal: &Proposal, node: &NodeFiles, paths: &[PathBuf]) -> Result<(), FileError> {
    let (next, secrets) = (&proposal.next, node.secrets_under(&proposal.next)?);
    if secrets.coin != SecretKeys::NO_COIN {
        return Ok(());
    }
    let key = DecryptionKey::OfSigner(secrets.signing);
    let share_in = |Approval { charter, coin_share, .. }| {
        let coin = coin_share?.decrypt(&key, &charter.0)?.try_into().ok()?;
        Keyring::new(next.signers().clone(), &SecretKeys { coin, ..secrets.clone() }).ok()?;
        Some(coin).filter(|coin| *coin != SecretKeys::NO_COIN)
    };
    let (files, mut unreadable) = (approval_files(paths)?, None);
    let mut approvals = files
        .iter()
        .filter_map(|path| Approval::load(path).map_err(|it| unreadable = Some(it)).ok());
    // The share may be in the file that cannot be read.
    let share = approvals.find_map(share_in).ok_or_else(|| {
        unreadable.unwrap_or_else(|| {
            node.refuse(
            "none of those approvals holds a share of the coin for these keys",
            "get the approval of the seat's former holder. If that has no share to give, make a \
             new coin with `tidelog found deal --charter`",
        )
        })
    })?;
    KeyFile::add_coin_share(&node.key_file, share)
}

fn approval_files(paths: &[PathBuf]) -> Result<Vec<PathBuf>, FileError> {
    let files = |path: &PathBuf| match path.is_file() {
        true => Ok(vec![path.clone()]),
        false => files_in(path, "approval"),
    };
    Ok(paths.iter().map(files).collect::<Result<Vec<_>, _>>()?.concat())
}
