//! A validator starts on bent files, and goes on in its cluster. Plain damage must cost only time.
//! Damage that fits its checksum may be believed, but must not crash or hang a start.
#![no_main]

use std::sync::Arc;

use arbitrary::Arbitrary;
use tidelog_core::{Digest, Slot, ValidatorId};
use tidelog_fuzz::{Edit, HOP, bend, forge_segment, rewrite};
use tidelog_sim::{Cluster, Shape};
use tidelog_store::{FolderArchive, MemoryDisk, Settings, fsck};

const VICTIM: u16 = 3;

#[derive(Arbitrary, Debug)]
enum Harm {
    Damage(Vec<(u8, Vec<Edit>)>),
    Forge { file: u8, frame: u8, edits: Vec<Edit> },
}

fn harm_file(disk: &MemoryDisk, file: u8, change: impl FnOnce(&str, &[u8]) -> Vec<u8>) {
    let paths = Vec::from_iter(disk.files().into_keys());
    // The safety records are of the most kinds, and so get most of the attention.
    let path = paths.get(usize::from(file) % (2 * paths.len())).map_or("safety/journal", |it| it);
    rewrite(disk, path, |file| change(path, file));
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
            each.iter().for_each(|(file, edits)| harm_file(disk, *file, |_, it| bend(it, edits)));
        }
        Harm::Forge { file, frame, edits } => {
            harm_file(disk, file, |path, it| forge_segment(path, it, frame, &edits));
        }
    }
    let copy = Arc::new(disk.snapshot());
    fsck(copy.clone(), Arc::new(FolderArchive::new(copy)), settings, |_, _| {}).ok();

    cluster.start(VICTIM).run_for_blocks(1, 2).ask_for_proofs(VICTIM, Slot(1)).run_for(20 * HOP);
    if !forged {
        cluster.run_until_quiet().read_everything();
    }
});
