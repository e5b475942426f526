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

/// A validator, a mirror or a shard.
pub struct Member {
    /// Its seat, or a mirror's node id. Clients do not name a shard.
    pub number: Option<ValidatorId>,
    pub folder: PathBuf,
    pub child: Child,
}

#[derive(Clone, Copy)]
pub enum Role {
    Validator,
    Mirror,
    Shard,
}

impl Role {
    pub fn command(self) -> &'static str {
        match self {
            Self::Validator => "node",
            Self::Mirror | Self::Shard => "mirror",
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Validator => "validator",
            Self::Mirror => "mirror",
            Self::Shard => "shard",
        }
    }

    /// Where in `dir` the founding node `id` is made.
    pub fn folder(self, dir: &Path, id: impl std::fmt::Display) -> PathBuf {
        let name = if matches!(self, Self::Shard) { self.name() } else { self.command() };
        dir.join(format!("{name}-{id}"))
    }

    /// Runs the node `id` in `folder`.
    pub fn child(self, id: impl std::fmt::Display, folder: &Path) -> Child {
        Child {
            name: format!("{} {id}", self.name()),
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
    let validators = (0..)
        .zip(cluster.validators())
        .map(|(seat, node)| (Role::Validator, Some(ValidatorId(seat)), node));
    let mirrors = cluster.present_mirrors();
    let shards =
        mirrors.iter().flat_map(|it| &it.shards).map(|it| (Role::Shard, None, it.node.clone()));
    let mirrors = mirrors.iter().map(|it| {
        (Role::Mirror, Some(tidelog_client::mirror_number(cluster, it.node.id)), it.node.clone())
    });
    let listed = Vec::from_iter(validators.chain(mirrors).chain(shards));

    // Loading a configuration checks every validator's key, so folders with the usual names are spared that.
    let mut others = folders(dir)?;
    others.retain(|it| listed.iter().all(|(role, _, node)| *it != role.folder(dir, node.id)));
    let owned = |it: PathBuf| Some((Config::load(&it.join(NODE_FILE)).ok()?.me().node, it));
    let enrolled = BTreeMap::from_iter(others.into_iter().filter_map(owned));

    let member = |(role, number, Node { id, .. }): (Role, _, Node)| {
        let is_founder = id < NodeId(cluster.addresses.len() as u16);
        let usual = Some(role.folder(dir, id)).filter(|it| is_founder || it.exists());
        let folder = usual.or_else(|| enrolled.get(&id).cloned())?;
        Some(Member { number, child: role.child(id, &folder), folder })
    };
    Ok(listed.into_iter().filter_map(member).collect())
}

fn folders(dir: &Path) -> Result<Vec<PathBuf>> {
    dir.read_dir()?.map(|entry| Ok(entry?.path())).collect()
}
