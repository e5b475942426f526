//! Shows that neither the time to open a store nor its memory grows with the log.
//!
//! `cargo run --release -p tidelog-store --example long_log -- FOLDER SLOTS` lives as one of 128
//! validators, with tiny batches, until the log in FOLDER has that many slots. A day has about
//! 11,000,000, and takes 7 GB. Run it again with the same number to time a start.

use std::{error::Error, sync::Arc, time::Instant};

use bytes::Bytes;
use tidelog_core::{
    Batch, Counting, Digest, Encoding, FullBlock, Generation, Header, Leaf, Slot, SlotKind,
    SlotTime, Thresholds, Tip, ValidatorId,
};
use tidelog_store::{Commit, FolderArchive, FolderDisk, LogEntry, Maintenance, Settings, Store};

/// Blocks between syncs, so that a day takes minutes.
const BLOCKS_AT_ONCE: usize = 16;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, slots] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: long_log FOLDER SLOTS".into());
    };
    let settings = Settings {
        log_budget: Some(512_000_000),
        ..Settings::new(Digest::ZERO, ValidatorId(0), Thresholds::of(128))
    };
    let started = Instant::now();
    let disk = Arc::new(FolderDisk::open(folder)?);
    let (store, _) = Store::open(disk.clone(), Arc::new(FolderArchive::new(disk)), settings)?;
    println!("opened {} slots in {:.0?}", store.log().len(), started.elapsed());

    while store.log().len() < Slot(slots.parse()?) {
        live(&store, &settings)?;
    }
    let (len, started) = (store.log().len(), Instant::now());
    for slot in (0..1000).map(|step| Slot(len.0 * step / 1000)) {
        store
            .blocks()
            .containing(slot)?
            .zip(store.log().path(slot, len)?)
            .ok_or("a slot is lost")?;
    }
    println!("a slot's block and path among {len} in {:.0?}", started.elapsed() / 1000);
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    println!("peak memory {}", peak.unwrap_or_default().trim());
    Ok(())
}

/// Votes for, orders and retrieves a batch of every lane in each of a few blocks.
fn live(store: &Store, settings: &Settings) -> Result<(), Box<dyn Error>> {
    let batch = Batch::of([b"pay alice 10"]).ok_or("no batch")?;
    let encoding = Encoding::of(settings.thresholds, batch.bytes());
    let next = |tip: &Tip| {
        let parent = Tip { generation: Generation(1), ..*tip };
        Header::after(&parent, &batch, encoding.commitment(), Digest::ZERO)
    };
    let genesis = || Arc::new(FullBlock::genesis(settings.thresholds));
    let mut newest = store.blocks().newest()?.unwrap_or_else(genesis);
    let (mut commit, mut entries) = (Commit::default(), Vec::new());
    for _ in 0..BLOCKS_AT_ONCE {
        let headers: Vec<_> = newest.tips.iter().map(next).collect();
        let tips = headers.iter().map(Header::tip).collect();
        newest = Arc::new(newest.child(
            &Counting::NO_PAYERS,
            Digest::ZERO,
            None,
            headers,
            tips,
            Bytes::new(),
        ));
        commit.put_block(newest.clone());
        for (slot, &header) in newest.slots() {
            commit.put_chunk(header, encoding.chunk(settings.me.chunk()));
            commit.put_record(header.lane.0.to_be_bytes(), header.digest().0.to_vec());
            let leaf =
                Leaf::new(slot, &header, SlotKind::Legacy, SlotTime::Unknown, &Ok(batch.clone()));
            entries.push(LogEntry {
                leaf,
                recoding: None,
                chunks: Vec::new(),
                outline: Default::default(),
                header,
                bytes: batch.bytes().clone(),
            });
        }
    }
    store.commit(&commit)?;
    store.log().append(&entries)?;
    while store.maintain(Maintenance::Chunks)? | store.maintain(Maintenance::Archive)? {}
    Ok(())
}
