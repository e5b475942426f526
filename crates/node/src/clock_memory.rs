//! Keeps what a validator has believed of its clock for the next process of this boot (rule T4).
//!
//! The note needs no checksum. A damaged one can only make the validator doubt its wall clock
//! until its peers name that time, or start as after a boot.

use std::path::PathBuf;
use std::{fs, io};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{ClockMemory, Summary};
use tidelog_store::durable;

use crate::Config;

const NOTE: &str = "clock-count";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Serialize, Deserialize)]
struct Note {
    boot: String,
    memory: ClockMemory,
}

/// The note in a validator's data folder.
pub(crate) struct Keeper {
    path: PathBuf,
    boot: String,
    /// What the note holds of this boot.
    stored: Mutex<Option<ClockMemory>>,
}

impl Keeper {
    /// There is none for a node that never doubts its clock, or on a machine that names no boot.
    pub fn open(config: &Config) -> Option<Self> {
        config.me().seat().filter(|_| !config.always_believes_clock())?;
        let boot = fs::read_to_string(BOOT_ID).inspect_err(|error| {
            tracing::warn!(
                "it takes each start for a boot, and so cannot notice a clock that was set \
                 meanwhile: let it read {BOOT_ID} ({error})"
            )
        });
        let (path, boot) = (config.data().join(NOTE), boot.ok()?.trim().to_owned());
        let note = fs::read(&path).ok().and_then(|it| serde_json::from_slice::<Note>(&it).ok());
        let stored = note.filter(|it| it.boot == boot).map(|it| it.memory);
        Some(Self { path, boot, stored: Mutex::new(stored) })
    }

    pub fn stored(&self) -> Option<ClockMemory> {
        *self.stored.lock()
    }

    /// Writes the note if the `summary` has news for it. The store reports a disk that takes no
    /// write, and the next call tries again.
    pub fn keep(&self, summary: &Summary) {
        let mut stored = self.stored.lock();
        let is_news = |it: &ClockMemory| stored.is_none_or(|old| !it.follows_from(&old));
        if let Some(memory) = summary.clock_memory.filter(is_news)
            && self.write(memory).is_ok()
        {
            *stored = Some(memory);
        }
    }

    fn write(&self, memory: ClockMemory) -> io::Result<()> {
        let note = serde_json::to_vec(&Note { boot: self.boot.clone(), memory })?;
        // A data folder that is missing must not be made.
        self.path.parent().map(fs::metadata).transpose()?;
        durable::write_file(&self.path, &note, durable::PUBLIC)
    }
}
