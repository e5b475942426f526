//! A gateway starts on a bent folder. Plain damage must make no key unknown. Damage that fits its
//! checksum may be believed, but must not crash or hang a start or a look-up.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/gateway/tests/folder/fixture.rs"]
mod fixture;

use std::sync::{Arc, LazyLock};

use arbitrary::Arbitrary;
use fixture::{Gateway, Log, SMALL, hash};
use tidelog_core::{Digest, codec};
use tidelog_fuzz::{Edit, bend, bend_one, head_of, rewrite};
use tidelog_gateway::Error;
use tidelog_gateway::folder::Evidence;
use tidelog_store::MemoryDisk;

const HEAD_BYTES: usize = 12;
/// A page of the index, of which the last four bytes are its checksum.
const PAGE_BYTES: usize = 4096;
const RUN_FORMAT: u8 = 2;

static USED: LazyLock<(Arc<MemoryDisk>, Log)> = LazyLock::new(fixture::used);

#[derive(Arbitrary, Debug)]
enum Harm {
    Damage(Vec<(u8, Vec<Edit>)>),
    Forge { file: u8, part: u8, edits: Vec<Edit> },
}

/// A file of records with one of them bent, and every checksum right again.
fn forge_records(path: &str, mut rest: &[u8], record: u8, edits: &[Edit]) -> Vec<u8> {
    let mut bodies = Vec::new();
    while let Some((head, after)) = rest.split_first_chunk::<HEAD_BYTES>() {
        let (body, after) = after.split_at(u32::from_le_bytes(head.as_chunks().0[0]) as usize);
        bodies.push(body.to_vec());
        rest = after;
    }
    bend_one(&mut bodies, record, edits);
    bodies.into_iter().fold(Vec::new(), |file, body| {
        let head = head_of(path, file.len(), &body);
        [file, head, body].concat()
    })
}

/// A run of the index with one page bent, and its checksum right again.
fn forge_run(run: &[u8], page: u8, edits: &[Edit]) -> Vec<u8> {
    let (_, _, before, after): (u32, u32, Digest, Digest) = codec::decode_start(run).unwrap();
    // The head and the filter come first, and have the most structure.
    let page = (usize::from(page) >> (page % 8)) % (run.len() / PAGE_BYTES);
    let (start, rest) = run.split_at(page * PAGE_BYTES);
    let used = rest[..PAGE_BYTES - 4].iter().rposition(|byte| *byte != 0).map_or(0, |it| it + 1);
    let mut body = bend(&rest[..used], edits);
    body.resize(PAGE_BYTES - 4, 0);
    let covered = [&before.0[..], &after.0, &[RUN_FORMAT], &(page as u64).to_le_bytes(), &body];
    [start, &body, &crc32fast::hash(&covered.concat()).to_le_bytes(), &rest[PAGE_BYTES..]].concat()
}

fn look_around(disk: &Arc<MemoryDisk>) -> Result<(), Error> {
    let mut gateway = Gateway::open(disk, SMALL)?;
    for key in 0..3020 {
        if let Some(record) = gateway.folder.get(hash(key))?.filter(|_| key % 300 == 0) {
            Evidence::new(disk.clone()).read(&record)?;
        }
    }
    // It takes no key while it has no history.
    gateway.folder.tip().map_or(Ok(()), |_| gateway.take(3010..3020, 100))
}

fn retry_all_keys(disk: &Arc<MemoryDisk>, log: &mut Log) -> Result<(), Error> {
    let mut gateway = Gateway::open(disk, SMALL)?;
    gateway.pay(log, 0..3020, 100).and_then(|()| gateway.check(log))
}

libfuzzer_sys::fuzz_target!(|harm: Harm| {
    let (disk, mut log) = (Arc::new(USED.0.snapshot()), USED.1.clone());
    let paths = Vec::from_iter(disk.files().into_keys());
    let path = |file: u8| &paths[usize::from(file) % paths.len()];
    match harm {
        Harm::Damage(each) => {
            each.iter().for_each(|(file, edits)| rewrite(&disk, path(*file), |it| bend(it, edits)));
            // Each damaged run of the index can cost one more start.
            let is_final = |it: &Result<(), Error>| !matches!(it, Err(Error::DamagedIndex(_)));
            let mut starts = (0..=each.len()).map(|_| retry_all_keys(&disk, &mut log));
            starts.find(is_final).unwrap().unwrap();
        }
        Harm::Forge { file, part, edits } => {
            rewrite(&disk, path(file), |it| match path(file).starts_with("keys/") {
                true => forge_run(it, part, &edits),
                false => forge_records(path(file), it, part, &edits),
            });
            look_around(&disk).ok();
        }
    }
});
