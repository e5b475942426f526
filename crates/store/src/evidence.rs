//! The proofs of lies that a node keeps: the first against each seat in each epoch.
//!
//! A seat outlives its holder, so only the two together say which key has signed.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::ValidatorId;

use crate::{
    Result,
    disk::{Files, number_in},
    format::note,
};

pub(crate) const FOLDER: &str = "evidence";

/// The key that has signed a lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Accused {
    /// The seat that it held.
    pub seat: ValidatorId,
    /// The epoch in which it lied.
    pub epoch: u64,
}

impl Accused {
    /// The key with which `seat` was founded.
    pub const fn founder(seat: u16) -> Self {
        Self { seat: ValidatorId(seat), epoch: 0 }
    }

    fn path(self) -> String {
        match self.epoch {
            0 => format!("{FOLDER}/{:04}", self.seat.0),
            epoch => format!("{FOLDER}/{:04}-{epoch}", self.seat.0),
        }
    }

    fn of_file(name: &str) -> Option<Self> {
        let (seat, epoch) = name.split_once('-').unwrap_or((name, "0"));
        Some(Self { seat: ValidatorId(number_in(seat, 4)? as u16), epoch: epoch.parse().ok()? })
    }
}

pub(crate) struct Evidence {
    files: Files,
    /// Whether each proof has been found sound since the start. `status` reads this, so no wait for the disk holds it.
    kept: Mutex<BTreeMap<Accused, bool>>,
    writing: Mutex<()>,
}

impl Evidence {
    /// Lists the proofs against the first so many `seats`.
    pub fn open(files: &Files, seats: usize) -> Result<Self> {
        let names = files.list(FOLDER)?;
        let accused = names.iter().filter_map(|name| Accused::of_file(name));
        let kept = accused.filter(|it| it.seat.index() < seats).map(|it| (it, false)).collect();
        Ok(Self { files: files.clone(), kept: Mutex::new(kept), writing: Mutex::default() })
    }

    pub fn keep(&self, accused: Accused, proof: &[u8]) -> Result<bool> {
        let _in_turn = self.writing.lock();
        let is_sound = self.kept.lock().get(&accused).copied();
        // The liar chooses how large its proof is, and how often this is called. So it is read once.
        let is_new = match is_sound {
            None => true,
            Some(true) => false,
            // A proof that cannot be read now is not overwritten.
            Some(false) => matches!(self.read(accused), Ok(None)),
        };
        if is_new {
            note::write(&self.files, &accused.path(), &proof)?;
            self.kept.lock().insert(accused, true);
        }
        Ok(is_new)
    }

    pub fn read(&self, accused: Accused) -> Result<Option<Bytes>> {
        let proof = note::read(&self.files, &accused.path())?;
        self.kept.lock().entry(accused).and_modify(|is_sound| *is_sound = proof.is_some());
        Ok(proof)
    }

    pub fn accused(&self) -> Vec<Accused> {
        self.kept.lock().keys().copied().collect()
    }
}
