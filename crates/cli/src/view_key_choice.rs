//! The options that say with which view keys a command opens sealed payments.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tidelog_client::{Options, ViewKeys};
use tidelog_core::{Cluster, ViewKeyFile};

/// The keys of a verifier, which opens nothing unasked: a verdict must not depend on what
/// lies beside the cluster file.
pub fn only_named(cluster: &Cluster, files: &[PathBuf]) -> Result<ViewKeys> {
    let mut options = Options { sealed: true, ..Options::default() };
    for path in files {
        options.view_keys.extend(ViewKeyFile::read(path)?.keys);
    }
    Ok(ViewKeys::new(cluster, options.into())?)
}

#[derive(clap::Args)]
pub struct ViewKeyChoice {
    /// Open sealed payments with the keys in this file. It can be repeated [default: view.keys
    /// beside a gateway's --payer-key, or else beside the cluster file]
    #[arg(long, env = "TIDELOG_VIEW_KEYS", value_name = "FILE")]
    view_keys: Vec<PathBuf>,
    /// Go on without any view key, although no sealed payment can then be read
    // Gains the payers, times and positions of a topic for a firm that is no party. Off because a payee that has
    // mislaid its keys would pass over all its payments. Turn it on to audit what everybody can see. See
    // journal/decisions/reading/reading-sealed-payments.md.
    #[arg(long)]
    pub sealed: bool,
}

impl ViewKeyChoice {
    /// `options` with this choice. By default it is the first file beside one of these `others`.
    /// If there is none yet, it is each of them that appears later.
    pub fn apply<'a>(
        &self,
        others: impl IntoIterator<Item = &'a Path>,
        mut options: Options,
    ) -> Result<Options> {
        let mut files = self.view_keys.clone();
        // A client passes over a file that does not exist.
        files.iter().try_for_each(|path| ViewKeyFile::read(path).map(drop))?;
        if files.is_empty() {
            files.extend(others.into_iter().map(|it| it.with_file_name(ViewKeyFile::NAME)));
            if let [first, others @ ..] = &Vec::from_iter(files.iter().filter(|it| it.exists()))[..]
            {
                // New payer keys come with a new file, and the party's earlier keys may be in the other.
                let own = ViewKeyFile::read(first)?.keys;
                let others =
                    others.iter().flat_map(|it| ViewKeyFile::read(it)).flat_map(|it| it.keys);
                options
                    .view_keys
                    .extend(others.filter(|key| own.iter().any(|it| it.party == key.party)));
                files = vec![(*first).clone()];
            }
        }
        Ok(Options { view_key_files: files, sealed: self.sealed, ..options })
    }
}
