//! `former-acks/`: the acks of a history that was discarded, until the next one has them (rule X12).
//!
//! Whoever is asked for an order proof again may show other acks, and the folder's receipts would then change.
//! Each file has those of one segment, and is named after the last of its slots.

use std::collections::BTreeMap;

use tidelog_core::{Ack, Digest, OrderProof, Slot};

use super::frames::{Appender, Files};
use crate::Error;

const FOLDER: &str = "former-acks";

/// By their slot, and the hash of its block.
pub type Acks = BTreeMap<(Slot, Digest), Vec<Ack>>;

pub struct FormerAcks {
    files: Files,
    sizes: BTreeMap<Slot, u64>,
    loaded: Option<(Slot, Acks)>,
}

impl FormerAcks {
    pub fn open(files: &Files) -> Result<Self, Error> {
        let names = files.list(FOLDER)?.into_iter().filter_map(|name| name.parse().ok().map(Slot));
        let sizes = names.map(|last| Ok((last, files.size(&path(last))?)));
        Ok(Self { files: files.clone(), sizes: sizes.collect::<Result<_, Error>>()?, loaded: None })
    }

    pub fn bytes(&self) -> u64 {
        self.sizes.values().sum()
    }

    /// Stores the `acks` of some slots up to `last`.
    pub fn keep(&mut self, last: Slot, mut acks: Acks) -> Result<(), Error> {
        acks.extend(self.read(last)?);
        let mut file = Appender::open(&self.files, path(last), 0)?;
        acks.iter().for_each(|record| _ = file.push(&record));
        file.sync();
        self.sizes.insert(last, file.size());
        self.loaded = None;
        self.files.flush()
    }

    /// Gives `proof` the acks that it had before, if it had any.
    pub fn restore(&mut self, proof: &mut OrderProof) -> Result<(), Error> {
        let Some((&last, _)) = self.sizes.range(proof.slot..).next() else { return Ok(()) };
        if self.loaded.as_ref().is_none_or(|(loaded, _)| *loaded != last) {
            self.loaded = Some((last, self.read(last)?));
        }
        let name = (proof.slot, proof.block.hash());
        if let Some(acks) = self.loaded.as_ref().and_then(|(_, all)| all.get(&name)) {
            proof.acks.clone_from(acks);
        }
        Ok(())
    }

    /// Queues the removal of what the history has, which is synced up to `end` by then.
    pub fn forget_before(&mut self, end: Slot) {
        for (last, _) in self.sizes.extract_if(..end, |_, _| true) {
            self.files.remove_later(&path(last), 0);
            self.loaded = None;
        }
    }

    fn read(&self, last: Slot) -> Result<Acks, Error> {
        let path = path(last);
        let mut scan = self.files.scan(&path)?;
        Ok(std::iter::from_fn(|| scan.next()).flatten().collect())
    }
}

fn path(last: Slot) -> String {
    format!("{FOLDER}/{}", last.0)
}
