//! The folder in which a client keeps handover proofs, so that a restart does not take it back (rule H9).
//!
//! Each proof has a file of its own, which is named after its cluster and its epoch and is written whole or not at
//! all. So any number of processes can share a folder, and none can undo what another has learned.
//!
//! Beside each is an empty *note*, whose name lists the nodes that its handover has removed or moved. So a client can
//! tell where its token may go while that proof is damaged.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use tidelog_core::{Charter, Cluster, NodeId, codec};
use tidelog_files::{PUBLIC, create_folders, write_file};

use crate::Error;

/// A folder of handover proofs, which may be of several clusters. It is made when the first is stored.
#[derive(Clone, Debug)]
pub struct ProofStore(pub PathBuf);

impl ProofStore {
    /// Takes `cluster` through the later epochs that are stored, and verifies each proof. It returns the newest
    /// epoch that has a file, which `cluster` falls short of only if a file is damaged or missing.
    ///
    /// It fails if the folder cannot be listed, since that may hide a handover which has retired the known keys.
    pub fn load(&self, cluster: &mut Cluster) -> Result<u64, Error> {
        let newest = self.newest(cluster).map_err(|error| {
            Error::Setup(format!(
                "cannot read the handover proofs in {}: {error}\n\
                 remedy: let this user read that folder, or name a state folder of its own; \
                 without those proofs it could trust retired keys",
                self.0.display()
            ))
        })?;
        while let Ok(bytes) = fs::read(self.path(cluster, cluster.epoch() + 1))
            && let Ok(handover) = codec::decode(&bytes)
            && cluster.follow(Arc::new(handover)).is_ok()
        {}
        Ok(newest)
    }

    /// Whether `node` is known to stay where it is through all stored epochs that `cluster` falls short of.
    pub fn leaves_in_place(&self, cluster: &Cluster, node: NodeId) -> bool {
        let (Ok(newest), Ok(names)) = (self.newest(cluster), self.names()) else { return false };
        (cluster.epoch() + 1..=newest).all(|epoch| {
            let prefix = note_prefix(cluster, epoch);
            let notes = Vec::from_iter(names.iter().filter_map(|it| it.strip_prefix(&prefix)));
            !notes.is_empty() && notes.concat().split('-').all(|it| it != node.to_string())
        })
    }

    pub(crate) fn newest(&self, cluster: &Cluster) -> io::Result<u64> {
        let prefix = prefix(cluster);
        let epoch = |name: &String| name.strip_prefix(&prefix)?.parse().ok();
        Ok(self.names()?.iter().filter_map(epoch).max().unwrap_or(0))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        // A link that leads nowhere may be one into a volume that is not mounted.
        let is_dangling = |it: &std::path::Path| it.is_symlink() && !it.exists();
        let files = match fs::read_dir(&self.0) {
            Err(error) if self.0.ancestors().any(is_dangling) => return Err(error),
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Ok(Vec::new());
            }
            listing => listing?.collect::<io::Result<Vec<_>>>()?,
        };
        Ok(files.iter().filter_map(|it| it.file_name().into_string().ok()).collect())
    }

    /// Makes the proofs of `cluster` durable, except those that are stored already.
    ///
    /// If that fails it leaves an empty file, for which a full disk mostly has room. That counts as a damaged proof.
    pub fn save(&self, cluster: &Cluster) -> io::Result<()> {
        self.write(cluster).inspect_err(|_| {
            let mark = File::create_new(self.path(cluster, cluster.epoch()));
            drop(mark.and_then(|_| File::open(&self.0)?.sync_all()));
        })
    }

    fn write(&self, cluster: &Cluster) -> io::Result<()> {
        let charters = cluster.charters();
        let places = |charter: &Charter| {
            let mirrors =
                cluster.mirrors.iter().filter(|_| charter.terms().epoch == 0).map(|it| &it.node);
            let nodes =
                charter.terms().nodes().map(|it| it.0).chain(mirrors).map(|it| cluster.locate(it));
            // A mirror also moves when a seat takes its number.
            let seats = &charter.terms().seats;
            let is_ousted = |id: NodeId| {
                usize::from(id.0) < seats.len() && seats.iter().all(|it| it.node.id != id)
            };
            BTreeSet::from_iter(nodes.map(|it| (it.id, (it.addresses.client, is_ousted(it.id)))))
        };
        if cluster.epoch() == 0 {
            return Ok(());
        }
        // This also syncs a proof that a killed process has left.
        create_folders(&self.0)?;
        // The notes come first, since a full disk mostly has room for them.
        for (epoch, [before, after]) in (1..).zip(charters.array_windows()) {
            let mut note = note_prefix(cluster, epoch);
            note.extend(places(before).difference(&places(after)).map(|(id, _)| format!("-{id}")));
            // Without its note, a handover counts as having changed every node.
            drop(File::create_new(self.0.join(note)));
        }
        for (epoch, handover) in (1..).zip(cluster.handovers()) {
            let (path, bytes) = (self.path(cluster, epoch), codec::encode(&**handover));
            if !fs::read(&path).is_ok_and(|stored| stored == bytes) {
                write_file(&path, &bytes, PUBLIC)?;
            }
        }
        Ok(())
    }

    fn path(&self, cluster: &Cluster, epoch: u64) -> PathBuf {
        self.0.join(format!("{}{epoch}", prefix(cluster)))
    }
}

fn note_prefix(cluster: &Cluster, epoch: u64) -> String {
    format!(".{}{epoch}-changes", prefix(cluster))
}

fn prefix(cluster: &Cluster) -> String {
    format!("{}-", cluster.committee.id())
}
