//! The copy of the handover proofs in a node's data folder (rule H5).
//!
//! It tells a start who the node and its peers are before any store is opened, and a command can read it beside the
//! running node. Each proof is checked whenever it is read, and what is lost comes back from the journal or from peers.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::{Cluster, FileError, Handover, HandoverError, codec};
use tidelog_protocol::Orderer;
use tidelog_store::{Disk, Store, durable};

/// The name of the copy.
pub const FILE: &str = "handovers";

/// Takes `cluster` as far as the copy in the folder `data` goes. A missing or damaged one goes nowhere.
pub fn read(data: &Path, cluster: &mut Cluster) -> Result<(), FileError> {
    let path = data.join(FILE);
    match std::fs::read(&path) {
        Ok(bytes) => _ = follow(cluster, codec::decode(&bytes).unwrap_or_default()),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {}
        Err(error) => {
            let remedy = "try again, as a user who may read the data folder";
            return Err(FileError::new(&path, format!("cannot read it: {error}"), remedy));
        }
    }
    Ok(())
}

/// The proofs in the copy and in the journal on `disk`, by epoch and not yet checked.
pub(crate) fn stored(disk: &Arc<dyn Disk>) -> tidelog_store::Result<Vec<Arc<Handover>>> {
    let records = Store::peek_records(disk.clone())?;
    let copy = match Store::peek_file(disk.clone(), FILE) {
        // A validator's journal has every epoch that it has entered, so a copy on a bad sector is simply written again.
        Err(_) if !records.is_empty() => None,
        copy => copy?,
    };
    let mut proofs: Vec<Arc<Handover>> =
        codec::decode(&copy.unwrap_or_default()).unwrap_or_default();
    proofs.extend(Orderer::handovers_in(records));
    proofs.sort_by_key(|it| it.ends());
    Ok(proofs)
}

/// Takes `cluster` as far as the journal's `records` go too, and says whether the copy is as it was written. A crash
/// can leave it short or missing, which matters only if nothing else proves the `epoch` of the newest block.
pub fn check(
    disk: Arc<dyn Disk>,
    records: &[Bytes],
    epoch: u64,
    cluster: &mut Cluster,
) -> tidelog_store::Result<bool> {
    let mut journaled = Vec::from_iter(Orderer::handovers_in(records.to_vec()));
    journaled.sort_by_key(|it| it.ends());
    journaled.into_iter().for_each(|it| _ = cluster.follow(it));
    let (known, charters) = (cluster.handovers(), cluster.charters());
    let is_true = |(ends, it): (usize, &Handover)| {
        known.get(ends).is_some_and(|known| known.accounts == it.accounts)
            && it.proof.verify(&charters[ends]).is_ok()
    };
    let is_sound = |file: Bytes| {
        codec::decode::<Vec<Handover>>(&file).is_ok_and(|it| it.iter().enumerate().all(is_true))
    };
    Ok(cluster.epoch() >= epoch && Store::peek_file(disk, FILE)?.is_none_or(is_sound))
}

/// Makes the copy hold the proofs of `cluster`.
pub fn write(data: &Path, cluster: &Cluster) -> io::Result<()> {
    let (path, bytes) = (data.join(FILE), codec::encode(&cluster.handovers()));
    match std::fs::read(&path).is_ok_and(|found| found == bytes) {
        // Whoever wrote it may have been killed before its sync.
        true => durable::sync(data),
        false => durable::write_file(&path, &bytes, 0o666),
    }
}

/// Follows those of `handovers`, which begin with epoch 0, that `cluster` lacks.
pub(super) fn follow(cluster: &mut Cluster, handovers: Vec<Handover>) -> Result<(), HandoverError> {
    let mut later = handovers.into_iter().skip(cluster.handovers().len());
    later.try_for_each(|handover| cluster.follow(Arc::new(handover)))
}
