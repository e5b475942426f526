//! A former witness that an operator has declared gone, and that comes back all the same (rule X18).
//!
//! No start waits for it, so this only limits the harm of a mistake. It may hang, which may be just
//! why it was given up, so a thread of its own calls it.

use std::io;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{Lineage, Marked, Site, Witness};

use super::succession::reach;
use super::trailing::{INTERVAL, stops_within};

const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// Looks for such a witness until that is retired, or this is dropped.
pub(super) struct Lookout {
    _stop: Sender<()>,
}

impl Lookout {
    /// `note` is one that the `present` witness has covered.
    pub fn post(mut gone: Witness, present: Site, note: Marked<WitnessStamp>) -> Self {
        let (_stop, stopped) = mpsc::channel();
        thread::spawn(move || {
            let mut pause = INTERVAL;
            while !retire(&mut gone, &present, note).unwrap_or(false)
                && !stops_within(&stopped, pause)
            {
                pause = LONGEST_PAUSE.min(pause + INTERVAL);
            }
        });
        Self { _stop }
    }
}

/// Returns whether that is done. A folder without a note may only be waiting for its mount.
fn retire(gone: &mut Witness, present: &Site, note: Marked<WitnessStamp>) -> io::Result<bool> {
    let (stamps, lineage) = (gone.read()?, gone.read_lineage()?.unwrap_or_default());
    // It is retired already, or is the present witness under another name.
    if lineage.site.iter().chain(&lineage.successor).any(|it| it == present) {
        return Ok(true);
    }
    if stamps.is_empty() {
        return Ok(false);
    }
    if !reach(&stamps, note.stamp.counter) {
        gone.write_marked(&note)?;
    }
    // Nothing has been read of the witnesses that it leads to, so it goes on leading there.
    let former = lineage.links().cloned().collect();
    let (site, successor) = (Some(gone.site()), Some(present.clone()));
    gone.write_lineage(&Lineage {
        site,
        former,
        successor,
        has_had_note: true,
        ..Lineage::default()
    })?;
    tracing::warn!("has retired its former witness {}, which had been out of reach", gone.site());
    Ok(true)
}
