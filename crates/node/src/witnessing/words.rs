//! The commands with which an operator says what a validator cannot find out (rules X18 and X19).

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use tidelog_core::NodeId;
use tidelog_store::{Archive, ArchiveKey, Commit, Owner, Site, Store, Witness, durable};

use super::gate::Gate;
use super::place::Folder;
use super::sites::{Sites, first_witness, open_bucket};
use super::succession::{Appointment, Surroundings};
use crate::found::{Dealt, cannot_write};
use crate::{Config, Error};

/// `tidelog witness --check`: whether a start would accept the place of the witness. The validator
/// may be running, with any release. Only [`Error::Config`] says that the place is unfit.
pub fn check_witness(config: &Config) -> Result<(), Error> {
    if let Some(folder) = Folder::of(config)? {
        let fault = folder.fault().map_err(unusable)?;
        return fault.map_or(Ok(()), |it| Err(it.refusal(config).into()));
    }
    let url = config.file.witness.bucket.as_deref().or(config.file.archive.bucket.as_deref());
    let owner = config.store_settings().owner();
    let trial = open_bucket(config, url)?.map_or(Ok(()), |it| it.require_conditions(owner));
    trial.map_err(|cause| match cause.kind() {
        io::ErrorKind::Unsupported => {
            config.refuse(cause, "mend that before this release runs it").into()
        }
        _ => unusable(cause),
    })
}

/// `tidelog witness`: see [`Gate::appoint`] and [`Gate::awaits`]. It writes only to the witness, so
/// the validator may be running.
pub fn appoint(config: &Config, word: Appointment<String>) -> Result<(), Error> {
    let folder = Folder::of(config)?;
    // A running validator makes the trial of a bucket, which a second one would disturb.
    if folder.is_some() {
        check_witness(config)?;
    }
    let bucket = open_bucket(config, config.file.archive.bucket.as_deref())?;
    let sites = Arc::new(Sites::new(config, bucket)?);
    let present = sites.present(folder.as_ref());
    let (listed, witnessed) = Store::peek_witnesses(config.data());
    let known = &listed | &[present.site()].into();
    let named = |place: &str| sites.named(place).map(|it| as_known(it, &known)).map_err(unusable);
    let word = match word {
        Appointment::First if Store::has_had_a_witness(config.data()) => {
            let problem = "its data folder has had a witness, so this is not its first";
            let remedy =
                "name that witness with `--former`, or with `--gone` if it is lost for good";
            return Err(config.refuse(problem, remedy).into());
        }
        Appointment::First => Appointment::First,
        Appointment::Former(place) => Appointment::Former(named(&place)?),
        Appointment::Gone(place) => Appointment::Gone(named(&place)?),
    };
    let mut gate = Gate::new(present, sites.surroundings());
    if !gate.awaits(&word, listed, witnessed).map_err(unusable)? {
        let problem = format!(
            "its witness, {}, does not wait for this command, so nothing was changed",
            gate.site()
        );
        let remedy = "if it does not vote, its log names the place that it waits for. If its \
                      witness was put back from a backup, first delete its files there";
        return Err(config.refuse(problem, remedy).into());
    }
    gate.appoint(word).map_err(unusable)
}

/// Sites are compared as text, so a folder is spelt as the validator knows it, with or without a last slash.
fn as_known(site: Site, known: &BTreeSet<Site>) -> Site {
    let is_same = |it: &&Site| matches!((it, &site), (Site::Folder(one), Site::Folder(other)) if Path::new(one) == Path::new(other));
    known.get(&site).or(known.iter().find(is_same)).cloned().unwrap_or(site)
}

/// Says for `tidelog dev` that the validators which it has `dealt` have never voted. Their witnesses are
/// not named yet, so the word goes to a first one beside the `cluster_file`, which those take over from.
pub fn appoint_founders(dealt: &Dealt, cluster_file: &Path) -> Result<(), Error> {
    let (folder, cluster) = (first_witness(cluster_file)?, dealt.cluster.committee.id());
    let failed = |error| cannot_write(&folder, error);
    durable::create_folders(&folder).map_err(failed)?;
    for (node, secrets) in (0..).map(NodeId).zip(dealt.secrets()) {
        let (owner, key) = (Owner { cluster, node }, ArchiveKey::of(secrets, cluster));
        let witness = Witness::in_folder(folder.clone(), owner, key);
        Gate::new(witness, Surroundings::default()).appoint(Appointment::First).map_err(failed)?;
    }
    Ok(())
}

/// `tidelog node --moved`: see [`Gate::take_word`].
pub fn take_word(
    config: &Config,
    archive: Arc<dyn Archive>,
    store: &Store,
    last: u64,
    commit: &mut Commit,
) -> Result<(), Error> {
    let folder = Folder::of(config)?;
    let sites = Arc::new(Sites::new(config, Some(archive))?);
    sites.prepare(folder.as_ref(), store).map_err(unusable)?;
    let mut gate = Gate::new(sites.present(folder.as_ref()), sites.surroundings());
    // The word is about the disk alone, and does not say that a witness is gone.
    if !sites.is_rehearsal {
        gate.require_none_left_behind(store).map_err(unusable)?;
    }
    Ok(gate.take_word(store, last, commit)?)
}

fn unusable(cause: io::Error) -> Error {
    tidelog_store::Error::Witness(cause).into()
}
