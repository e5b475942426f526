//! Damage that happens to fit its checksum. It can be served, but must not crash or hang a start.

use tidelog_core::Slot;
use tidelog_store::{Disk, Maintenance};

use crate::{history::decide, machine::Machine, workload::Workload};

/// Where each frame of a segment begins, and its payload.
fn frames(file: &[u8]) -> Vec<(usize, &[u8])> {
    let (mut frames, mut at) = (Vec::new(), 40);
    while let Some(length) = file[at..].first_chunk().map(|bytes| u32::from_le_bytes(*bytes)) {
        frames.push((at, &file[at + 24..][..length as usize]));
        at += 24 + length as usize;
    }
    frames
}

/// A frame as `docs/internals/storage.md` lays it out.
fn frame(path: &str, at: usize, payload: &[u8]) -> Vec<u8> {
    let fields = [payload.len() as u32, crc32fast::hash(payload)].map(u32::to_le_bytes).concat();
    let sum = crc32fast::hash(&[path.as_bytes(), &(at as u64).to_le_bytes(), &fields].concat());
    let head = [&fields[..], &sum.to_le_bytes()].concat();
    [&head[..], &head, payload].concat()
}

/// Writes a pack with good checksums at `to`, whose payloads `edit` makes of those at `from`.
pub fn forge_pack(
    machine: &Machine,
    (from, to): (&str, &str),
    edit: impl FnOnce(&mut Vec<Vec<u8>>),
) {
    let file = machine.disk.read(from, 0, usize::MAX).unwrap();
    let name = to.strip_prefix("archive/").unwrap_or(to);
    let mut payloads = Vec::from_iter(frames(&file).into_iter().map(|(_, it)| it.to_vec()));
    edit(&mut payloads);
    let mut forged = file[..40].to_vec();
    payloads.iter().for_each(|payload| forged.extend(frame(name, forged.len(), payload)));
    let length = (forged.len() as u64).to_le_bytes();
    for at in [16, 28] {
        let sum = crc32fast::hash(&[name.as_bytes(), &(at as u64).to_le_bytes(), &length].concat());
        forged[at..at + 12].copy_from_slice(&[&length[..], &sum.to_le_bytes()].concat());
    }
    machine.disk.remove(from).unwrap();
    machine.disk.write(to, 0, &forged).unwrap();
}

#[test]
fn any_number_in_any_frame_can_be_zero_or_huge() {
    let (workload, aged) = (Workload::new(), Machine::new(Workload::settings()));
    workload.run(&aged.open(), 0);
    let largest = |bytes: usize, last| [vec![0xff; bytes - 1], vec![last]].concat();
    let numbers = [vec![0], vec![0x7f], largest(5, 0x0f), largest(9, 0x7f), largest(10, 1)];

    let is_last = |folder: &&str| aged.files_in(folder).pop();
    let segments = ["own/0", "chunks/0", "blocks/0", "log/0", "archive/log", "archive/spilled"];
    let notes = aged.disk.files().into_keys().filter(|path| path.ends_with("manifest"));
    let others = ["safety/journal", "catalogue/root"].map(String::from);
    for path in segments.iter().filter_map(is_last).chain(notes).chain(others) {
        let file = aged.disk.read(&path, 0, usize::MAX).unwrap();
        let name = path.strip_prefix("archive/").unwrap_or(&path);
        let (at, payload) = frames(&file)[0];
        assert_eq!(frame(name, at, payload), file[at..][..24 + payload.len()]);
        for (place, number) in
            (0..payload.len().min(150)).flat_map(|p| numbers.iter().map(move |n| (p, n)))
        {
            let forged = [&payload[..place], number, &payload[place + 1..]].concat();
            let machine = aged.snapshot();
            machine.disk.write(&path, at as u64, &frame(name, at, &forged)).unwrap();
            let Ok((store, _)) = machine.try_open() else { continue };
            for (slot, batch) in (0..).map(Slot).zip(&workload.history.slots) {
                store.log().read(slot).ok();
                store.blocks().containing(slot).ok();
                store.chunk(&batch.header, slot).ok();
            }
            store.commit(&decide(&workload.history.blocks[1])).ok();
            store
                .log()
                .append(&workload.history.entries(0..workload.history.slots.len() as u64))
                .ok();
            for kind in Maintenance::ALL {
                store.maintain(kind).ok();
            }
        }
    }
}
