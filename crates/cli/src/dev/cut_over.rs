//! Takes a stopped `dev` folder of an earlier release to protocol 5, without that release (rule H16).
//!
//! The folder has every validator's key, so this signs the handover itself, on the highest block that
//! any node has stored. No proof that anybody holds is contradicted by that:
//!
//! - A receipt has the acks of f + 1 validators, each of which had stored its block. At most f
//!   folders may have lost their records, so one of those still has it.
//! - A block that was decided and stored nowhere has been shown to nobody. Its batches become void,
//!   and their owners seal them again, as after any handover (rule H6).
//! - Every folder is locked meanwhile, so no node can store a higher block.
//!
//! The stores are only looked at. The one write is that of the proof to the cluster file.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidelog_ceremony::charter::{self, Change, RetentionChange, append_handovers};
use tidelog_chain::retention_stated_by;
use tidelog_core::{
    Account, Ack, BlockNumber, Cluster, FullBlock, Handover, HandoverProof, KeyRetention, Keyring,
    Protocol, Signer, Statement,
};
use tidelog_node::Config;
use tidelog_node::config::KeyFile;
use tidelog_node::found::NODE_FILE;
use tidelog_store::{FolderDisk, Found, Store};

use super::members;

const BY_CHARTER: &str = "run the cluster with the release that it last ran with, and cut it over \
                          by a charter, as docs/upgrading.md says";

/// A node that is not running, and cannot start while this is kept.
struct Stopped {
    store: Store,
    has_its_records: bool,
    /// A mirror has none.
    keyring: Option<Keyring>,
}

/// Appends the handover to protocol 5 to `cluster`, and to its `file` in `dir`. Idempotency keys are
/// then kept for `seconds`, or for longer where an account's gateways have said so.
pub fn run(dir: &Path, file: &Path, cluster: &mut Cluster, seconds: Option<u32>) -> Result<()> {
    let open = |it: &members::Member| {
        stop(&it.folder, cluster).with_context(|| format!("cannot look at {}", it.child.name))
    };
    let nodes = members::find(dir, cluster)?.iter().map(open).collect::<Result<Vec<_>>>()?;
    let last = last_block(&nodes, cluster).with_context(|| {
        format!("{} is an earlier release's, and cannot be cut over by itself", dir.display())
    })?;

    let default = Some(seconds.unwrap_or(KeyRetention::default().seconds));
    let mut key_retention = RetentionChange { default, ..RetentionChange::default() };
    for (account, stated) in stated_retentions(&nodes, &last)? {
        stated.into_iter().for_each(|stated| key_retention.keep_at_least(account, stated));
    }
    let change = Change { protocol: Some(Protocol::CURRENT), key_retention, ..Change::default() };
    let next = charter::draft(cluster, file, &change)?.next;

    let statement = Statement::Handover { block: last.block.hash(), charter: next.hash() };
    let epoch = cluster.epoch();
    let sign = |it: &Keyring| Ack { signer: it.id(), signature: it.sign(&statement), epoch };
    let signers = nodes.iter().filter_map(|it| it.keyring.as_ref()).take(cluster.thresholds().q);
    let (block, charter, signatures) =
        (last.block, next.bytes().clone(), signers.map(sign).collect());
    let proof = HandoverProof { block, charter, signatures };
    cluster.follow(Arc::new(Handover { proof, accounts: last.accounts.clone() }))?;
    append_handovers(file, cluster)?;
    eprintln!("{} is cut over to protocol 5 after block {}.", dir.display(), block.number);
    Ok(())
}

fn stop(folder: &Path, cluster: &Cluster) -> Result<Stopped> {
    let config = Config::load(&folder.join(NODE_FILE))?;
    let disk = Arc::new(FolderDisk::open(config.data())?);
    let (store, found) = Store::peek(disk.clone(), config.archive(disk)?, config.store_opening())?;
    let keyring = match config.me().is_mirror() {
        true => None,
        false => KeyFile::read(config.key_path())?.keyring(&cluster.charter()),
    };
    Ok(Stopped { store, has_its_records: matches!(found, Found::Intact(_)), keyring })
}

/// The highest block of all, if no higher one can exist.
fn last_block(nodes: &[Stopped], cluster: &Cluster) -> Result<Arc<FullBlock>> {
    let size = cluster.thresholds();
    let validators = || nodes.iter().filter(|it| it.keyring.is_some());
    let (present, intact) = (validators().count(), validators().filter(|it| it.has_its_records));
    ensure!(
        present == size.n,
        "it holds only {present} of the {} validators\nremedy: move the others' folders into it, or {BY_CHARTER}",
        size.n
    );
    let lost = size.n - intact.count();
    ensure!(
        lost <= size.f,
        "{lost} validators have lost their records, so a saved block may be missing\nremedy: {BY_CHARTER}"
    );
    let newest =
        nodes.iter().map(|it| it.store.blocks().newest()).collect::<Result<Vec<_>, _>>()?;
    let highest = newest.into_iter().flatten().max_by_key(|it| it.block.number);
    let last = highest.unwrap_or_else(|| Arc::new(FullBlock::genesis(size)));
    ensure!(
        last.epoch() == cluster.epoch(),
        "it was stopped in the middle of a handover\nremedy: run it once more with the release that it last ran with"
    );
    Ok(last)
}

/// What the newest batch with payments of each account says, up to the `last` block.
fn stated_retentions(
    nodes: &[Stopped],
    last: &FullBlock,
) -> Result<BTreeMap<Account, Option<Duration>>> {
    let (mut stated, accounts) = (BTreeMap::new(), last.accounts.iter().count());
    let mut numbers = (1..=last.block.number.0).rev().map(BlockNumber);
    while let Some(number) = numbers.next().filter(|_| stated.len() < accounts) {
        let held = nodes.iter().find_map(|it| it.store.blocks().get(number).transpose());
        let Some(block) = held.transpose()? else { continue };
        let counted = block.counted.keys().rev().filter_map(|at| block.headers.get(*at as usize));
        for header in counted.filter_map(|it| it.payer()).filter(|it| it.count > 0) {
            stated.entry(header.part.account).or_insert(retention_stated_by(header.part.term));
        }
    }
    Ok(stated)
}
