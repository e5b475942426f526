//! Which nodes `tidelog dev` runs: the present members whose folders are in its own. Whoever has enrolled a
//! node elsewhere runs it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tidelog_core::{Cluster, Node, NodeId, ValidatorId, read_toml};
use tidelog_node::Config;
use tidelog_node::config::{NodeFile, proofs};
use tidelog_node::found::NODE_FILE;

use super::children::Child;

/// A validator or a mirror.
pub struct Member {
    /// Its seat, or a mirror's node id.
    pub number: ValidatorId,
    pub folder: PathBuf,
    pub child: Child,
}

#[derive(Clone, Copy)]
pub enum Role {
    Validator,
    Mirror,
}

impl Role {
    pub fn command(self) -> &'static str {
        match self {
            Self::Validator => "node",
            Self::Mirror => "mirror",
        }
    }

    /// Where in `dir` the founding node `id` is made.
    pub fn folder(self, dir: &Path, id: impl std::fmt::Display) -> PathBuf {
        dir.join(format!("{}-{id}", self.command()))
    }

    /// Runs the node `id` in `folder`.
    pub fn child(self, id: impl std::fmt::Display, folder: &Path) -> Child {
        let role = if matches!(self, Self::Validator) { "validator" } else { "mirror" };
        Child {
            name: format!("{role} {id}"),
            arguments: vec![
                self.command().into(),
                "--config".into(),
                folder.join(NODE_FILE).into(),
            ],
            pid_file: folder.with_added_extension("pid"),
        }
    }
}

/// Takes `cluster` to the newest epoch that any node in `dir` has reached.
pub fn catch_up(dir: &Path, cluster: &mut Cluster) -> Result<()> {
    for folder in folders(dir)? {
        if let Ok(NodeFile { data, .. }) = read_toml(&folder.join(NODE_FILE), "") {
            // Any other folder may have them too.
            _ = proofs::read(&folder.join(data), cluster);
        }
    }
    Ok(())
}

/// The members of `cluster` in `dir`, validators first.
pub fn find(dir: &Path, cluster: &Cluster) -> Result<Vec<Member>> {
    let validators =
        (0..).zip(cluster.validators()).map(|(seat, node)| (Role::Validator, seat, node));
    let mirrors = cluster.present_mirrors();
    let mirrors = mirrors.iter().map(|it| {
        (Role::Mirror, tidelog_client::mirror_number(cluster, it.node.id).0, it.node.clone())
    });
    let listed = Vec::from_iter(validators.chain(mirrors));

    // Loading a configuration checks every validator's key, so folders with the usual names are spared that.
    let mut others = folders(dir)?;
    others.retain(|it| listed.iter().all(|(role, _, node)| *it != role.folder(dir, node.id)));
    let owned = |it: PathBuf| Some((Config::load(&it.join(NODE_FILE)).ok()?.me().node, it));
    let enrolled = BTreeMap::from_iter(others.into_iter().filter_map(owned));

    let member = |(role, number, Node { id, .. }): (Role, u16, Node)| {
        let is_founder = id < NodeId(cluster.addresses.len() as u16);
        let usual = Some(role.folder(dir, id)).filter(|it| is_founder || it.exists());
        let folder = usual.or_else(|| enrolled.get(&id).cloned())?;
        Some(Member { number: ValidatorId(number), child: role.child(id, &folder), folder })
    };
    Ok(listed.into_iter().filter_map(member).collect())
}

fn folders(dir: &Path) -> Result<Vec<PathBuf>> {
    dir.read_dir()?.map(|entry| Ok(entry?.path())).collect()
}
