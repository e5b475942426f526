//! A validator starts on bent files, and goes on in its cluster. Plain damage must cost only time.
//! Damage that fits its checksum may be believed, but must not crash or hang a start.
#![no_main]

use std::sync::Arc;

use arbitrary::Arbitrary;
use tidelog_core::{Digest, Slot, ValidatorId};
use tidelog_fuzz::{Edit, HOP, bend};
use tidelog_sim::{Cluster, Shape};
use tidelog_store::{Disk, FolderArchive, MemoryDisk, Settings, fsck};

const VICTIM: u16 = 3;
/// As `docs/internals/storage.md` lays a segment out.
const FIRST_FRAME: usize = 40;
const HEADS: usize = 24;

#[derive(Arbitrary, Debug)]
enum Harm {
    Damage(Vec<(u8, Vec<Edit>)>),
    Forge { file: u8, frame: u8, edits: Vec<Edit> },
}

fn rewrite(disk: &MemoryDisk, file: u8, change: impl FnOnce(&str, &[u8]) -> Vec<u8>) {
    let paths = Vec::from_iter(disk.files().into_keys());
    // The safety records are of the most kinds, and so get most of the attention.
    let path = paths.get(usize::from(file) % (2 * paths.len())).map_or("safety/journal", |it| it);
    let new = change(path, &disk.read(path, 0, usize::MAX).unwrap());
    disk.truncate(path, 0).and(disk.write(path, 0, &new)).unwrap();
}

/// The segment with one payload bent, and every checksum right again.
fn forge(path: &str, file: &[u8], frame: u8, edits: &[Edit]) -> Vec<u8> {
    let (opening, mut rest) = file.split_at(FIRST_FRAME.min(file.len()));
    let mut payloads = Vec::new();
    while let Some((heads, after)) = rest.split_first_chunk::<HEADS>()
        && let length = u32::from_le_bytes(*heads.first_chunk().unwrap())
        && let Some((payload, after)) = after.split_at_checked(length as usize)
    {
        payloads.push(payload.to_vec());
        rest = after;
    }
    // Mostly one of the last, since those are not yet overruled.
    let age = (usize::from(frame) >> (frame % 8)) % payloads.len().max(1);
    if let Some(payload) = payloads.iter_mut().nth_back(age) {
        *payload = bend(payload, edits);
    }
    payloads.into_iter().fold(opening.to_vec(), |file, payload| {
        let fields = [payload.len() as u32, crc32fast::hash(&payload)].map(u32::to_le_bytes);
        let (place, fields) = ((file.len() as u64).to_le_bytes(), fields.as_flattened());
        let sum = crc32fast::hash(&[path.as_bytes(), &place, fields].concat()).to_le_bytes();
        [file, [fields, &sum].concat().repeat(2), payload].concat()
    })
}

libfuzzer_sys::fuzz_target!(|harm: Harm| {
    // As a liar, the victim is not held to what a forged disk makes it say.
    let forged = matches!(harm, Harm::Forge { .. });
    let shape =
        Shape { liars: Vec::from_iter(forged.then_some(ValidatorId(VICTIM))), ..Shape::of(4) };
    let settings = Settings::new(Digest::ZERO, ValidatorId(VICTIM), shape.thresholds());
    let mut cluster = Cluster::of(shape);
    cluster.run_for_blocks(VICTIM, 3).submit_any(1, 100);
    cluster.submit_any(VICTIM, 100);
    cluster.run_for(4 * HOP).corrupt(VICTIM, "", 0);

    let disk = cluster.disk(VICTIM);
    match harm {
        Harm::Damage(each) => {
            each.iter().for_each(|(file, edits)| rewrite(disk, *file, |_, it| bend(it, edits)));
        }
        Harm::Forge { file, frame, edits } => {
            rewrite(disk, file, |path, it| forge(path, it, frame, &edits));
        }
    }
    let copy = Arc::new(disk.snapshot());
    fsck(copy.clone(), Arc::new(FolderArchive::new(copy)), settings, |_, _| {}).ok();

    cluster.start(VICTIM).run_for_blocks(1, 2).ask_for_proofs(VICTIM, Slot(1)).run_for(20 * HOP);
    if !forged {
        cluster.run_until_quiet().read_everything();
    }
});
